//! An imported channel is on probation until an HTLC has been paid over it in each direction.
//!
//! No signature covers its limits or the number of its next HTLC, so until then a broken rule may be
//! the import's fault, and closes nothing. An HTLC's deadline still does, and so can the operator.

use picket_channel::{ChannelKey, Message, Violation};

use super::Shard;
use crate::Link;

impl Link {
    /// Whether it is imported, and has yet to carry a payment each way.
    pub fn is_on_probation(&self) -> bool {
        let now = self.channel.counters();
        self.probation.is_some_and(|(received, sent)| received == now.received || sent == now.sent)
    }

    /// Whether the peer must name the channel first. It would close on hearing of an old state.
    pub(super) fn hears_peer_first(&self) -> bool {
        self.in_doubt && self.is_on_probation() && self.channel.is_unnamed()
    }
}

impl Shard {
    /// Checks a message on such a channel. Says whether the channel may now take it.
    pub(super) fn hear_first(&self, key: ChannelKey, message: &Message) -> Result<bool, Violation> {
        let Some(link) = self.state.link(key).filter(|link| link.hears_peer_first()) else {
            return Ok(true);
        };
        match message {
            Message::Reestablish(theirs) => {
                link.channel.check_agreement(&self.settings.env(&self.chain), theirs).map(|()| true)
            }
            other => Ok(matches!(other, Message::Error(_))),
        }
    }
}
