//! A peer that answers pings while a channel with it is stuck.
//!
//! A new connection restarts the peer's side of the channel. Without one, a stuck peer keeps its
//! HTLCs until they expire, and the channel is force-closed. Each new one comes twice as late as
//! the last, because the peer's other channels may be working.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use picket_channel::{Awaited, Channel, ChannelKey, Owed};

use super::Shard;
use super::quarrels::Quarrels;

/// After so many ticks with its peer connected, a stalled channel first gets a new connection.
const UNANSWERED_TICKS: u32 = 120;
const DEAD_TICKS: u32 = 40;
/// The wait doubles up to this multiple of the first, which makes about an hour.
const LONGEST_UNANSWERED: u32 = 32;
const LONGEST_DEAD: u32 = 128;
/// A connection that carries nothing is pinged after 30 s and ends after 60 s. One that lasts longer
/// shows that the trouble is the channel's, and not an outage that payments should wait out.
const SILENT_TICKS: u32 = 70;
/// A channel that is not reestablished has had its first new connection by then.
const HOPELESS_TICKS: u32 = DEAD_TICKS + 5;

#[derive(Default)]
pub(super) struct Stalls {
    unanswered: BTreeMap<ChannelKey, Unanswered>,
    /// For how many ticks each channel has been down with its peer connected, since it last worked.
    pub(super) dead: BTreeMap<ChannelKey, u32>,
    /// What our proposal of a close has waited for, and for how many ticks.
    closing: BTreeMap<ChannelKey, (Awaited, u32)>,
    pub(super) quarrels: Quarrels,
}

/// A message that the peer owes.
#[derive(Clone, Copy)]
struct Unanswered {
    owed: Owed,
    /// Counted while the channel is live, over all connections.
    ticks: u32,
    /// Counted in a row on one connection, while the node keeps up with its input. It stays once
    /// it is full.
    silent_ticks: u32,
    /// When that connection began.
    since: Duration,
}

impl Stalls {
    /// Silence during an outage of our own says nothing about a channel.
    pub(super) fn excuse_silence(&mut self) {
        self.unanswered.values_mut().for_each(|it| it.silent_ticks = 0);
        self.dead.clear();
    }
}

/// Whether `ticks` is `first` times a power of two, or a multiple of the `longest` of those.
fn is_due(ticks: u32, first: u32, longest: u32) -> bool {
    ticks.is_multiple_of(first)
        && (ticks / first).is_multiple_of((ticks / first).next_power_of_two().min(longest))
}

impl Shard {
    /// Whether the peer has long been connected and done nothing about the channel. LND gives no
    /// other sign of one that it has force-closed.
    pub fn is_stalled(&self, channel: &Channel) -> bool {
        let (key, stalls) = (channel.key(), &self.peers.stalls);
        let is_silent = |it: &Unanswered| {
            it.silent_ticks >= SILENT_TICKS && Some(it.owed) == channel.owed_by_peer()
        };
        stalls.unanswered.get(&key).is_some_and(is_silent)
            || self.paused_s(channel) >= SILENT_TICKS
            || !channel.is_reestablished() && stalls.dead.get(&key) >= Some(&HOPELESS_TICKS)
    }

    pub(super) fn hang_up_on_stalls(&mut self) {
        self.end_quarrels();
        self.propose_overdue_closes();
        self.force_disallowed_closes();
        let unanswered = self.count_unanswered().into_iter();
        let unanswered = unanswered.map(|key| (key, "a signature or a close has had no answer"));
        let dead = self.count_dead().into_iter();
        let dead = dead.map(|key| (key, "the channel is not reestablished on this connection"));
        for (key, reason) in unanswered.chain(dead) {
            let channel = &self.state.links[&key].channel;
            let (peer, id, is_unnamed) = (channel.peer(), channel.id(), channel.is_unnamed());
            self.peers.stalls.quarrels.entry(key).and_modify(|it| it.is_retried = true);
            match self.session(peer) {
                None => {}
                // Two nodes that both wait to hear of it would never meet.
                Some(_) if is_unnamed => self.name_channel(key),
                Some(_) => self.disconnect(peer, id, reason),
            }
        }
    }

    /// Returns the channels that are due a new connection.
    fn count_unanswered(&mut self) -> Vec<ChannelKey> {
        let (before, mut due) = (mem::take(&mut self.peers.stalls.unanswered), Vec::new());
        let keeps_up = !self.scheduler.has_backlog() && !self.scheduler.store().is_congested;
        for channel in self.state.links().map(|link| &link.channel) {
            let (key, Some(owed)) = (channel.key(), channel.owed_by_peer()) else { continue };
            // The signature may have come, and wait in our own line.
            if matches!(owed, Owed::Signature(_)) && self.unread.contains_key(&key) {
                continue;
            }
            let known = before.get(&key).copied().filter(|it| it.owed == owed);
            let since = self.away_at(channel.peer());
            let mut count = known.unwrap_or(Unanswered { owed, ticks: 0, silent_ticks: 0, since });
            if count.silent_ticks < SILENT_TICKS {
                let is_silent = channel.is_live() && keeps_up && count.since == since;
                count.since = since;
                count.silent_ticks = if is_silent { count.silent_ticks + 1 } else { 0 };
            }
            if channel.is_live() {
                count.ticks += 1;
                due.extend(
                    is_due(count.ticks, UNANSWERED_TICKS, LONGEST_UNANSWERED).then_some(key),
                );
            }
            self.peers.stalls.unanswered.insert(key, count);
        }
        due
    }

    /// Likewise.
    fn count_dead(&mut self) -> Vec<ChannelKey> {
        let (before, mut due) = (mem::take(&mut self.peers.stalls.dead), Vec::new());
        for channel in self.state.links().map(|link| &link.channel) {
            let key = channel.key();
            let has_quarrel = self.peers.stalls.quarrels.contains_key(&key);
            // LND reestablishes a channel only once it has confirmed.
            let is_expected = channel.is_ready() || has_quarrel && channel.usable_id().is_some();
            let is_up = channel.is_reestablished();
            if !is_expected || is_up && !has_quarrel || channel.is_closed() || channel.is_stopped()
            {
                continue;
            }
            let is_dead = !is_up && self.session(channel.peer()).is_some();
            let ticks = before.get(&key).unwrap_or(&0) + u32::from(is_dead);
            self.peers.stalls.dead.insert(key, ticks);
            due.extend((is_dead && is_due(ticks, DEAD_TICKS, LONGEST_DEAD)).then_some(key));
        }
        due
    }

    /// A new connection brings only the answer to a raise.
    fn propose_overdue_closes(&mut self) {
        let (before, mut due) = (mem::take(&mut self.peers.stalls.closing), Vec::new());
        for channel in self.state.links().map(|link| &link.channel) {
            let (key, Some(awaited)) = (channel.key(), channel.close_awaits()) else { continue };
            let known = before.get(&key).filter(|(last, _)| *last == awaited);
            let ticks = known.map_or(1, |(_, ticks)| ticks + 1);
            self.peers.stalls.closing.insert(key, (awaited, ticks));
            let patience = match awaited {
                Awaited::Revocation | Awaited::Repetition | Awaited::Offer => 3,
                // Many round trips, as LDK force-closes if its signature is still on its way.
                Awaited::Signature | Awaited::Answer => 10,
            };
            due.extend((ticks >= patience).then_some((key, channel.peer(), awaited)));
        }
        for (key, peer, awaited) in due {
            if awaited == Awaited::Answer {
                self.reconnect(peer);
                continue;
            }
            self.take_in_unread(key);
            self.finish_signings();
            self.decide(key, |channel, env, effects| channel.propose_close_anyway(env, effects));
        }
    }
}
