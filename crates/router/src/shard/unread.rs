//! On a busy shard a peer's signature waits in line, as if it were still on its way.
//!
//! Checking it costs a signature for every pending HTLC. Updates and a revocation wait behind it only
//! for the moment that a standby gets to check it. Any later or other message has it taken in first.

use std::sync::Weak;

use picket_channel::{Channel, ChannelKey, Env, Errand, Message, NodeId};
use picket_suspects::blame;

use super::Shard;
use super::notes::Heard;
use crate::Link;

const MOST_BEHIND: usize = 32;

pub(super) struct Unread {
    peer: NodeId,
    signature: Heard,
    behind: Vec<Heard>,
}

impl Unread {
    pub fn messages(&self) -> impl Iterator<Item = &Heard> {
        std::iter::once(&self.signature).chain(&self.behind)
    }
}

impl Shard {
    pub(super) fn receive(&mut self, peer: NodeId, key: ChannelKey, heard: Heard) {
        use Message::{AddHtlc, RemoveHtlc, RevokeAndAck};
        if let Some(unread) = self.unread.get_mut(&key).filter(|it| it.behind.len() < MOST_BEHIND)
            && self.scheduler.is_checked_elsewhere(key)
            && matches!(heard.message, AddHtlc(_) | RemoveHtlc { .. } | RevokeAndAck(_))
        {
            return unread.behind.push(heard);
        }
        self.take_in_unread(key);
        if self.session(peer).is_none() {
            return;
        }
        let wants_help = self.scheduler.wants_help();
        match heard.message {
            Message::CommitmentSigned(_) if wants_help || self.scheduler.has_backlog() => {
                if wants_help {
                    self.delegate(key, |channel, env| channel.delegate_check(env, &heard.message));
                }
                self.scheduler.wait_to_check(key, self.state.links[&key].channel.work());
                self.hurry_own_payments(key);
                self.unread.insert(key, Unread { peer, signature: heard, behind: Vec::new() });
            }
            RevokeAndAck(_) if self.scheduler.is_short_of_time() => {
                self.deliver(peer, key, heard);
                self.delegate(key, Channel::delegate_keys);
            }
            _ => self.deliver(peer, key, heard),
        }
    }

    fn delegate(
        &mut self,
        key: ChannelKey,
        ask: impl FnOnce(&mut Channel, &Env) -> Option<Weak<Errand>>,
    ) {
        let env = self.settings.env(&self.chain);
        let errand = self.state.links.get_mut(&key).and_then(|link| ask(&mut link.channel, &env));
        self.turn.output.errands.extend(errand);
    }

    pub(super) fn take_in_unread(&mut self, key: ChannelKey) {
        let Some(Unread { peer, signature, behind }) = self.unread.remove(&key) else { return };
        let _blamed = blame(self.suspect(peer));
        // A signature that this turn has decided on must leave ahead of the revocation.
        self.finish_signings();
        self.admission.storage.ration = self.ration(key);
        self.deliver(peer, key, signature);
        self.admission.storage.ration = None;
        self.scheduler.checked(key, self.state.link(key).map_or(0, Link::htlcs));
        behind.into_iter().for_each(|heard| self.receive(peer, key, heard));
    }

    /// Begins the line's turn, and takes in each signature that holds up other messages past its moment.
    pub(super) fn end_moments(&mut self) {
        let awaits_check = |key| self.state.link(key).is_some_and(|it| it.channel.awaits_check());
        for key in self.scheduler.begin_turn(awaits_check) {
            if self.unread.get(&key).is_some_and(|it| !it.behind.is_empty()) {
                self.take_in_unread(key);
            }
        }
    }

    /// In overload, how many onions the channel may hold once its waiting signature is taken in.
    fn ration(&mut self, key: ChannelKey) -> Option<usize> {
        let (channel, lag) = (&self.state.link(key)?.channel, self.scheduler.lag());
        let more = self.admission.intake.ration(channel, lag, self.now.online, &mut self.rng)?;
        Some(channel.incoming().len() + more)
    }
}
