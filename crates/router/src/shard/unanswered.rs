//! Counts the blocks for which each peer has left a preimage unanswered.
//!
//! The count is not logged. A successor starts it again, and so closes later, but never too late.

use picket_channel::{Channel, Closure, Source};
use picket_onchain::deadlines::{margin, must_close};

use super::Shard;

impl Shard {
    /// Call it at each new tip. Blocks that come together count as one, as the node may have been away.
    pub(super) fn age_preimages(&mut self) {
        let before = std::mem::take(&mut self.deadlines.unanswered);
        for channel in self.deadlines.busy.iter().map(|key| &self.state.links[key].channel) {
            let paid = channel.incoming().filter(|htlc| htlc.preimage().is_some());
            for htlc in paid.filter(|htlc| htlc.amount.floor() >= channel.dust_limit()) {
                let source = Source { channel: channel.key(), htlc: htlc.id };
                let blocks = before.get(&source).unwrap_or(&0) + u32::from(self.chain.is_fresh);
                self.deadlines.unanswered.insert(source, blocks);
            }
        }
    }

    /// Whether neither our commitment nor a confirmed close is there to decide the channel's HTLCs.
    pub(super) fn is_undefended(&self, channel: &Channel) -> bool {
        channel.closure().is_none_or(|closure| {
            *closure != Closure::Forced && !self.directory.has_confirmed_close(channel.key())
        })
    }

    /// Whether an HTLC of the channel is to be settled on the chain, and that takes our commitment.
    pub(super) fn is_overdue(&self, channel: &Channel) -> bool {
        let (tip, counts) = (self.chain.height, &self.deadlines.unanswered);
        let has_had_its_time = channel.incoming().any(|htlc| {
            let blocks = counts.get(&Source { channel: channel.key(), htlc: htlc.id });
            blocks.is_some_and(|blocks| htlc.expiry <= tip.plus(margin(*blocks)))
        });
        (has_had_its_time || must_close(channel, tip)) && self.is_undefended(channel)
    }
}
