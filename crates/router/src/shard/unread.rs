//! Behind a backlog a peer's signature waits in line, as if it were still on its way.
//!
//! Checking it costs a signature for every pending HTLC, and only the peer's offers need that soon.
//! So during a recovery our forwards do not wait for the check, and the revocation that answers
//! them waits briefly behind it. Any other message has both taken in first, which bounds what is kept.

use std::time::Duration;

use picket_channel::{Channel, ChannelKey, Message, NodeId};

use super::Shard;
use super::line::{Job, Stage};
use crate::Link;

/// A secret punishes nothing until it is logged, so it waits no longer, whatever the line does.
const REVOCATION_WAIT: Duration = Duration::from_millis(400);

pub(super) struct Unread {
    peer: NodeId,
    signature: Message,
    revocation: Option<Message>,
}

impl Shard {
    pub(super) fn receive(&mut self, peer: NodeId, key: ChannelKey, message: Message) {
        let now = self.now.online;
        if matches!(message, Message::RevokeAndAck(_))
            && self.line.is_recovering(now)
            && let Some(Unread { revocation: place @ None, .. }) = self.unread.get_mut(&key)
        {
            *place = Some(message);
            self.revocations.insert(key, now + REVOCATION_WAIT);
            self.line.answered(key);
            self.touched.insert(key);
            if self.channel(key).is_some_and(Channel::is_accepting) {
                self.line.join(key, Job::Check, Stage::Admit, now);
            }
            return;
        }
        self.take_in_unread(key);
        if self.session(peer).is_none() {
            return;
        }
        if matches!(message, Message::CommitmentSigned(_)) && self.line.has_backlog() {
            let has_offers = self.channel(key).is_some_and(Channel::may_have_offers);
            let stage = if has_offers { Stage::Admit } else { Stage::Finish };
            self.line.join(key, Job::Check, stage, now);
            self.unread.insert(key, Unread { peer, signature: message, revocation: None });
        } else {
            self.deliver(peer, key, message);
        }
    }

    pub(super) fn take_in_unread(&mut self, key: ChannelKey) {
        let Some(Unread { peer, signature, revocation }) = self.unread.remove(&key) else { return };
        self.revocations.remove(key);
        // A signature that this turn has decided on must leave ahead of the revocation.
        self.finish_signings();
        self.deliver(peer, key, signature);
        self.line.checked(key, self.state.link(key).map_or(0, Link::htlcs));
        if let Some(revocation) = revocation.filter(|_| self.session(peer).is_some()) {
            self.deliver(peer, key, revocation);
        }
    }

    pub(super) fn has_unread_revocation(&self, key: ChannelKey) -> bool {
        self.revocations.contains(key)
    }

    /// The secret may never be sent again once the connection or the channel has ended.
    pub(super) fn save_revocation(&mut self, key: ChannelKey) {
        if self.has_unread_revocation(key) {
            self.take_in_unread(key);
        }
    }
}
