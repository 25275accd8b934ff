//! Room for long failures, and for long payloads that come with a preimage.
//!
//! A failure is logged on both channels, and kept until the payer's side takes it. Its forward was
//! admitted with room for an onion, and BOLT 4 lets the next peer answer with 24 times that. So what
//! is beyond an onion's length is rationed. A failure that is cut still fails the payment, but its
//! payer cannot read it. An ordinary outcome fits with its attribution data.

use picket_channel::{Channel, ChannelKey, Extras, Failure, Onion, Outcome};

use super::Shard;

/// What the node holds at a time, and takes in during one tick.
const NODE_BYTES: usize = 1 << 20;
/// Enough for the longest failure, so that a payer who leaves cannot use up the node's room.
const CHANNEL_BYTES: usize = 32 << 10;

fn excess(bytes: usize) -> usize {
    bytes.saturating_sub(Onion::LENGTH)
}

fn held_by(channel: &Channel) -> usize {
    channel.outcomes().map(|(_, bytes)| excess(bytes)).sum()
}

impl Shard {
    pub(super) fn ration_failures(&mut self) {
        let busy = self.deadlines.busy.iter().filter_map(|key| self.channel(*key));
        // Both channels of a forward may be here.
        let share = (NODE_BYTES / self.directory.shards()).max(2 * CHANNEL_BYTES);
        self.spare_failure_bytes = share.saturating_sub(busy.map(held_by).sum());
    }

    /// Takes room for an outcome that this channel is about to hold, or cuts it.
    pub(super) fn fit_failure(
        &mut self,
        key: ChannelKey,
        outcome: &mut Outcome,
        extras: &mut Extras,
    ) {
        let bytes @ 1.. = excess(extras.relayed_bytes(outcome)) else { return };
        if bytes <= self.spare_failure_bytes
            && bytes + self.channel(key).map_or(0, held_by) <= CHANNEL_BYTES
            && !self.admission.storage.is_crowded()
        {
            self.spare_failure_bytes -= bytes;
            return;
        }
        *extras = Extras::default();
        if let Outcome::Failed(Failure::Downstream(packet)) = outcome {
            packet.truncate(Onion::LENGTH);
            packet.shrink_to_fit();
        }
    }
}
