//! On a busy shard a peer's signature waits in line, as if it were still on its way.
//!
//! Checking it costs a signature for every pending HTLC. Any further message on the channel has it
//! taken in first, so nothing else waits, and a revocation is logged as soon as it is read.

use std::sync::Weak;

use picket_channel::{Channel, ChannelKey, Errand, Message, NodeId};

use super::Shard;
use crate::Link;

pub(super) struct Unread {
    peer: NodeId,
    signature: Message,
}

impl Shard {
    pub(super) fn receive(&mut self, peer: NodeId, key: ChannelKey, message: Message) {
        self.take_in_unread(key);
        if self.session(peer).is_none() {
            return;
        }
        let wants_help = self.scheduler.wants_help();
        match message {
            Message::CommitmentSigned(_) if wants_help || self.scheduler.has_backlog() => {
                if wants_help {
                    self.delegate(key, |channel| channel.delegate_check(&message));
                }
                self.scheduler.wait_to_check(key, self.state.links[&key].channel.work());
                self.unread.insert(key, Unread { peer, signature: message });
            }
            Message::RevokeAndAck(_) if self.scheduler.is_short_of_time() => {
                self.deliver(peer, key, message);
                self.delegate(key, Channel::delegate_keys);
            }
            _ => self.deliver(peer, key, message),
        }
    }

    fn delegate(
        &mut self,
        key: ChannelKey,
        ask: impl FnOnce(&mut Channel) -> Option<Weak<Errand>>,
    ) {
        let errand = self.state.links.get_mut(&key).and_then(|link| ask(&mut link.channel));
        self.turn.output.errands.extend(errand);
    }

    pub(super) fn take_in_unread(&mut self, key: ChannelKey) {
        let Some(Unread { peer, signature }) = self.unread.remove(&key) else { return };
        // A signature that this turn has decided on must leave ahead of the revocation.
        self.finish_signings();
        self.admission.storage.ration = self.ration(key);
        self.deliver(peer, key, signature);
        self.admission.storage.ration = None;
        self.scheduler.checked(key, self.state.link(key).map_or(0, Link::htlcs));
    }

    /// In overload, how many onions the channel may hold once its waiting signature is taken in.
    fn ration(&mut self, key: ChannelKey) -> Option<usize> {
        let (channel, lag) = (&self.state.link(key)?.channel, self.scheduler.lag());
        let more = self.admission.intake.ration(channel, lag, self.now.online, &mut self.rng)?;
        Some(channel.incoming().len() + more)
    }
}
