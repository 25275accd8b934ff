//! Trouble on one channel stays on that channel.
//!
//! A new connection heals a passing fault, so the first answer to one is to hang up. But both sides
//! repeat on every connection what they have signed, and hanging up each time would cut off the
//! peer's other channels. So a channel whose trouble comes back sits out the connection, until the
//! [check for stalls](super::stalls) tries it again. Only a resting session's memo has any of this:
//! otherwise a successor finds out within two connections.

use std::collections::BTreeMap;

use picket_channel::{Channel, ChannelKey, CommitmentNumber, NodeId};
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::Connection;

/// A quarrel is over once its channel has been up and idle for so many ticks. Core Lightning takes
/// five seconds to hang up.
const CALM_TICKS: u32 = 10;
/// On so many connections in a row a peer may warn about a channel before that is left out.
const MAX_WARNED: u32 = 2;

pub(super) type Quarrels = BTreeMap<ChannelKey, Quarrel>;

/// What has gone wrong with a channel since it last worked.
#[derive(Default)]
pub(super) struct Quarrel {
    /// Our commitment when it began. A later one ends it.
    at: Option<CommitmentNumber>,
    calm_ticks: u32,
    has_declined: bool,
    has_refused: bool,
    /// Why the channel would have been force-closed, had it not been in doubt.
    owed_close: Option<String>,
    has_peer_failed: bool,
    warned: u32,
    last_warned_on: Option<Connection>,
    /// Whether the channel takes part in the next connection, whatever the peer has warned of.
    pub(super) is_retried: bool,
}

/// What a successor needs to keep a channel out of a connection that it carries on. It is stored.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct SetAside {
    /// How far its wait for a new connection had come.
    dead_ticks: u32,
    has_refused: bool,
    has_peer_failed: bool,
    warned: u32,
}

impl Shard {
    /// `None` unless the channel sits out its connection over a quarrel.
    pub(super) fn set_aside(&self, key: ChannelKey) -> Option<SetAside> {
        let &Quarrel { has_refused, has_peer_failed, warned, ref owed_close, .. } =
            self.peers.stalls.quarrels.get(&key)?;
        let dead_ticks = self.peers.stalls.dead.get(&key).copied().unwrap_or_default();
        let is_parked = self.channel(key).is_some_and(|it| it.is_parked() && !it.is_closed());
        (is_parked && owed_close.is_none()).then_some(SetAside {
            dead_ticks,
            has_refused,
            has_peer_failed,
            warned,
        })
    }

    pub(super) fn keep_aside(&mut self, key: ChannelKey, before: SetAside) {
        let SetAside { dead_ticks, has_refused, has_peer_failed, warned } = before;
        let at = self.channel(key).map(Channel::local_number);
        let quarrel = Quarrel { at, has_refused, has_peer_failed, warned, ..Quarrel::default() };
        self.peers.stalls.quarrels.insert(key, quarrel);
        self.peers.stalls.dead.insert(key, dead_ticks);
        self.decide(key, |channel, _, _| channel.park());
    }

    fn quarrel(&mut self, key: ChannelKey) -> &mut Quarrel {
        let at = self.channel(key).map(Channel::local_number);
        let quarrel = self.peers.stalls.quarrels.entry(key).or_default();
        if quarrel.at != at {
            *quarrel = Quarrel { at, ..Quarrel::default() };
        }
        quarrel.calm_ticks = 0;
        quarrel
    }

    pub(super) fn end_quarrels(&mut self) {
        self.peers.stalls.quarrels.retain(|key, quarrel| {
            let Some(channel) = self.state.link(*key).map(|link| &link.channel) else {
                return false;
            };
            let is_calm = channel.is_reestablished() && !channel.awaits_revocation();
            quarrel.calm_ticks = if is_calm { quarrel.calm_ticks + 1 } else { 0 };
            quarrel.at == Some(channel.local_number())
                && quarrel.calm_ticks < CALM_TICKS
                && !channel.is_closed()
        });
    }

    /// Decides what part the channel has in its peer's new connection.
    pub(super) fn join_connection(&mut self, key: ChannelKey) {
        if self.state.link(key).is_some_and(|link| link.hears_peer_first()) {
            return;
        }
        let at = self.channel(key).map(Channel::local_number);
        let Some(quarrel) = self.peers.stalls.quarrels.get_mut(&key).filter(|it| it.at == at)
        else {
            return self.name_channel(key);
        };
        if !std::mem::take(&mut quarrel.is_retried) && quarrel.warned >= MAX_WARNED {
            self.decide(key, |channel, _, _| channel.park());
        // Core Lightning hangs up whenever a channel that it has dropped is named. A peer that
        // still has the channel names it first.
        } else if !quarrel.has_peer_failed {
            self.name_channel(key);
        }
    }

    /// Sends `channel_reestablish`.
    pub(super) fn name_channel(&mut self, key: ChannelKey) {
        // It waits for a write of its own. A superseded instance whose clock has stopped would
        // otherwise show the peer an old state, and the peer would close.
        self.turn.record.begin();
        let may_splice = self.channel(key).is_some_and(|it| self.will_splice(it.peer()));
        self.decide(key, |channel, _, effects| channel.connected_to(may_splice, effects));
        if !self.directory.has_confirmed_close(key) {
            self.decide(key, |channel, _, effects| channel.connected_to_raise(effects));
        }
    }

    /// Answers a message without which the channel cannot go on. The next signature would cover it.
    pub(super) fn refuse_message(&mut self, peer: NodeId, key: ChannelKey, reason: &str) {
        let Some(channel) = self.channel(key) else { return };
        let id = channel.id();
        if channel.is_closed() || channel.is_parked() {
            return;
        }
        if !std::mem::replace(&mut self.quarrel(key).has_refused, true) {
            return self.disconnect(peer, id, reason);
        }
        tracing::warn!(%peer, channel = %id, reason, "set a channel aside");
        self.decide(key, |channel, _, _| channel.park());
        self.send_all(peer, [picket_channel::warning(id, reason)]);
    }

    /// Answers a message that the channel can do without.
    pub(super) fn decline(&mut self, peer: NodeId, key: ChannelKey, reason: &str) {
        let Some(id) = self.channel(key).map(Channel::id) else { return };
        if !std::mem::replace(&mut self.quarrel(key).has_declined, true) {
            tracing::warn!(%peer, channel = %id, reason, "refused a message");
        }
        self.send_all(peer, [picket_channel::warning(id, reason)]);
    }

    /// The peer has given a reason to force-close a channel that is in doubt.
    pub(super) fn hold_back_close(&mut self, peer: NodeId, key: ChannelKey, reason: String) {
        let Some(channel) = self.channel(key).map(Channel::name) else { return };
        if self.quarrel(key).owed_close.is_none() {
            tracing::error!(
                %peer, %channel, reason,
                "a channel should be force-closed, but its state may be old; vouch for it if it is \
                 the latest"
            );
        }
        self.quarrel(key).owed_close = Some(reason);
        self.decide(key, |channel, _, _| channel.park());
    }

    /// Makes a close that was held back, once the channel is out of doubt. The peer may have
    /// agreed with our state since.
    pub(super) fn close_if_owed(&mut self, key: ChannelKey) {
        let owed = self.peers.stalls.quarrels.get_mut(&key).and_then(|it| it.owed_close.take());
        if let Some(reason) = owed
            && self.channel(key).is_some_and(|channel| !channel.is_reestablished())
        {
            self.force_close(key, &reason);
        }
    }

    pub(super) fn note_error(&mut self, peer: NodeId, key: ChannelKey, text: &str) {
        if let Some(channel) = self.channel(key).filter(|it| !it.is_closed()) {
            if !channel.is_failed_by_peer() && !channel.is_parked() {
                tracing::warn!(%peer, channel = %channel.name(), ?text, "a peer sent an error");
            }
            self.quarrel(key).has_peer_failed = true;
        }
    }

    /// A peer that refuses a message of ours warns and hangs up, and will be sent it again.
    pub(super) fn note_warning(&mut self, peer: NodeId, key: ChannelKey, text: &str) {
        let connection = self.session(peer).map(|session| session.connection);
        let Some(id) = self.channel(key).filter(|it| it.is_reestablished()).map(Channel::id) else {
            return;
        };
        let quarrel = self.quarrel(key);
        if std::mem::replace(&mut quarrel.last_warned_on, connection) != connection {
            quarrel.warned += 1;
            tracing::warn!(%peer, channel = %id, ?text, "a peer sent a warning");
        }
    }
}
