//! Keeps the state small enough that the store always has room for closes and claims.
//!
//! Only channels and the onions of pending HTLCs grow at a peer's wish. Past the budget, peers open
//! no more channels and each channel forwards a few HTLCs at a time. Further on none does.

use picket_channel::Channel;

use super::Shard;

/// About the images of a channel and of its peer.
const CHANNEL_BYTES: usize = 1_300;
/// About an onion and both of its HTLCs.
const FORWARD_BYTES: usize = 1_700;
const ONIONS_WHEN_CROWDED: usize = 8;
/// The state is measured again whenever the node has logged about this fraction of its budget.
const MEASURES_PER_BUDGET: usize = 32;
/// But by one shard no more often than this.
const MEASURE_EVERY_BYTES: usize = 64 << 10;

impl Shard {
    /// Takes this shard's share of what the state may grow by. One turn can bring an onion for every
    /// slot of every channel, and all shards take their turns at once.
    pub(super) fn share_out(&mut self, spare_bytes: Option<usize>) {
        let onions = |bytes| bytes / self.directory.shards() / FORWARD_BYTES;
        self.spare_onions = spare_bytes.map_or(usize::MAX, onions);
    }

    /// A burst can fill a small store between two ticks.
    pub(super) fn note_logged(&mut self, bytes: usize) {
        self.unmeasured_bytes += bytes;
        let share = self.settings.state_bytes / self.directory.shards();
        if self.unmeasured_bytes > (share / MEASURES_PER_BUDGET).max(MEASURE_EVERY_BYTES) {
            self.measure_state();
        }
    }

    /// Adds this shard's size to the node's, and rations onions by that.
    pub(super) fn measure_state(&mut self) {
        self.unmeasured_bytes = 0;
        let busy = self.deadlines.busy.iter().filter_map(|key| self.channel(*key));
        let own =
            self.state.links.len() * CHANNEL_BYTES + busy.map(Channel::htlc_bytes).sum::<usize>();
        self.directory.report_bytes(self.id, own);
        let (bytes, budget) = (self.directory.state_bytes(), self.settings.state_bytes);
        let max_onions = match bytes {
            _ if bytes <= budget => usize::MAX,
            _ if bytes <= budget + budget / 2 => ONIONS_WHEN_CROWDED,
            _ => 0,
        };
        if self.id == 0 && max_onions < self.max_onions {
            tracing::error!(
                bytes,
                budget,
                "channels and pending HTLCs take too much of the store, so new ones are refused; \
                 close the channels that hold many, or raise `store.quota_mb`"
            );
        }
        self.max_onions = max_onions;
    }

    /// A nearly full store takes no onion, since its HTLC would not be forwarded.
    pub(super) fn onion_limit(&self) -> usize {
        if self.scheduler.store().is_short_of_room { 0 } else { self.max_onions }
    }

    /// Whether new channels are refused.
    pub(super) fn is_crowded(&self) -> bool {
        self.max_onions != usize::MAX || self.scheduler.store().is_short_of_room
    }
}
