//! Behind a backlog a peer's signature waits in line, as if it were still on its way.
//!
//! Checking it costs a signature for every pending HTLC. Any further message on the channel has it
//! taken in first, so nothing else waits, and a revocation is logged as soon as it is read.

use std::sync::Arc;

use picket_channel::{ChannelKey, Message, NodeId};

use super::Shard;
use crate::{Link, Verification};

pub(super) struct Unread {
    peer: NodeId,
    signature: Message,
    verification: Option<Arc<Verification>>,
}

impl Shard {
    pub(super) fn receive(&mut self, peer: NodeId, key: ChannelKey, message: Message) {
        self.take_in_unread(key);
        if self.session(peer).is_none() {
            return;
        }
        if matches!(message, Message::CommitmentSigned(_)) && self.scheduler.has_backlog() {
            let channel = &self.state.links[&key].channel;
            let claim = self.scheduler.wants_help().then(|| channel.claim(&message)).flatten();
            let verification = claim.map(|claim| Arc::new(Verification::new(claim)));
            self.turn.output.verifications.extend(verification.iter().map(Arc::downgrade));
            self.scheduler.wait_to_check(key, channel.work());
            self.unread.insert(key, Unread { peer, signature: message, verification });
        } else {
            self.deliver(peer, key, message);
        }
    }

    pub(super) fn take_in_unread(&mut self, key: ChannelKey) {
        let Some(Unread { peer, signature, verification }) = self.unread.remove(&key) else {
            return;
        };
        let claim = verification.as_deref().and_then(Verification::confirmed);
        if let Some((claim, link)) = claim.zip(self.state.links.get_mut(&key)) {
            link.channel.take_as_true(claim.clone());
        }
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
