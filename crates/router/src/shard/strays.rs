//! Channels that a peer names, and the node does not have.
//!
//! Most are openings of ours that were cut before `funding_signed` arrived, and will never be
//! funded. But if the store has gone back in time one may be real, and an `error` would close it.

use std::collections::BTreeSet;

use bitcoin::OutPoint;
use picket_channel::{ChannelId, Message, NodeId};

use super::Shard;
use super::opening::INTERRUPTED;

/// As many as a peer may have unfunded.
const MAX_ANSWERED: usize = 128;

/// What is known of one peer's.
#[derive(Default)]
pub(super) struct Strays {
    /// Those that were reestablished on the present connection.
    pub(super) answered: BTreeSet<ChannelId>,
    /// Whether one of those has turned out to be funded.
    has_real: bool,
}

impl Shard {
    pub(super) fn answer_stray(&mut self, peer: NodeId, id: ChannelId, message: &Message) {
        // A takeover has ended its opening, by a temporary id that LDK has forgotten by now.
        if let Message::FundingCreated(created) = message
            && self.is_resumed(peer)
        {
            let funding = OutPoint::new(created.funding_txid, created.funding_output_index.into());
            return self.refuse_opening(peer, ChannelId::of_funding(funding), INTERRUPTED);
        }
        let contact = self.peers.contacts.get_mut(&peer).expect("the peer is connected");
        let (has_channels, strays) = (!contact.channels.is_empty(), &mut contact.strays);
        let answer = match message {
            Message::Error(_) => return,
            // Until LDK has an answer it hangs up every two minutes, on its other channels too.
            // Agreeing that nothing has happened on a channel gives nothing away.
            Message::Reestablish(theirs)
                if has_channels && !strays.has_real && strays.answered.len() < MAX_ANSWERED =>
            {
                picket_channel::unused_too(theirs).filter(|_| strays.answered.insert(id))
            }
            // The peer must not take it for usable.
            Message::ChannelReady(_) if strays.answered.contains(&id) => {
                strays.has_real = true;
                return self.disconnect(peer, id, "a funded channel is unknown");
            }
            _ => None,
        };
        self.send_all(
            peer,
            [answer.unwrap_or_else(|| picket_channel::warning(id, "unknown channel"))],
        );
    }
}
