//! Keeps the state small enough that the store always has room for closes and claims.
//!
//! Only channels and the onions of pending HTLCs grow at a peer's wish. Past the budget, peers open
//! no more channels and each channel forwards a few HTLCs at a time. Further on none does.

use std::sync::Arc;

use picket_history::Reason;

use super::{Cause, Limit};
use crate::{Directory, ShardId, Store};

/// About the images of a channel and of its peer.
pub(crate) const CHANNEL_BYTES: usize = 1_300;
/// About an onion, both of its HTLCs, and the attribution data that its outcome logs on each.
const FORWARD_BYTES: usize = 3_600;
const ONIONS_WHEN_CROWDED: usize = 8;
/// The state is measured again whenever the node has logged about this fraction of its budget.
const MEASURES_PER_BUDGET: usize = 32;
/// But by one shard no more often than this.
const MEASURE_EVERY_BYTES: usize = 64 << 10;

/// One shard's ration of the store.
pub(crate) struct Storage {
    shard: ShardId,
    directory: Arc<Directory>,
    is_nearly_full: bool,
    /// How many onions a channel may keep, given the size of the whole state.
    max_onions: usize,
    /// In overload, how many the channel may keep whose signature is being checked.
    pub ration: Option<usize>,
    /// How many more the shard may take until it next hears of the store.
    spare_onions: usize,
    /// What it has logged since it last measured its state.
    unmeasured_bytes: usize,
}

impl Storage {
    pub(super) fn new(shard: ShardId, directory: Arc<Directory>) -> Self {
        let (max_onions, spare_onions) = (usize::MAX, usize::MAX);
        Self {
            shard,
            directory,
            is_nearly_full: false,
            max_onions,
            ration: None,
            spare_onions,
            unmeasured_bytes: 0,
        }
    }

    /// Takes this shard's share of what the state may grow by. One turn can bring an onion for every
    /// slot of every channel, and all shards take their turns at once.
    pub fn set_store(&mut self, store: Store) {
        let onions = |bytes| bytes / self.directory.shards() / FORWARD_BYTES;
        self.spare_onions = store.spare_bytes.map_or(usize::MAX, onions);
        self.is_nearly_full = store.is_short_of_room;
    }

    pub fn note_onions(&mut self, count: usize) {
        self.spare_onions = self.spare_onions.saturating_sub(count);
    }

    /// Returns whether to measure again, as a burst can fill a small store between two ticks.
    pub fn note_logged(&mut self, bytes: usize, budget: usize) -> bool {
        self.unmeasured_bytes += bytes;
        let share = budget / self.directory.shards();
        self.unmeasured_bytes > (share / MEASURES_PER_BUDGET).max(MEASURE_EVERY_BYTES)
    }

    /// Adds this shard's size to the node's, and rations onions by that.
    pub fn measure(&mut self, channels: usize, htlc_bytes: usize, budget: usize) {
        self.unmeasured_bytes = 0;
        self.directory.report_bytes(self.shard, channels * CHANNEL_BYTES + htlc_bytes);
        let bytes = self.directory.state_bytes();
        let max_onions = match bytes {
            _ if bytes <= budget => usize::MAX,
            _ if bytes <= budget + budget / 2 => ONIONS_WHEN_CROWDED,
            _ => 0,
        };
        if self.shard == 0 && max_onions < self.max_onions {
            tracing::error!(
                bytes,
                budget,
                "channels and pending HTLCs take too much of the store, so new ones are refused; \
                 close the channels that hold many, or raise `store.quota_mb`"
            );
        }
        self.max_onions = max_onions;
    }

    /// How many onions a channel with so many `incoming` HTLCs may keep. A nearly full store takes
    /// none, since their HTLCs would not be forwarded.
    pub fn onion_limit(&self, incoming: usize) -> usize {
        let most = self.max_onions.min(self.spare_onions.saturating_add(incoming));
        if self.is_nearly_full { 0 } else { most.min(self.ration.unwrap_or(most)) }
    }

    pub(super) fn is_nearly_full(&self) -> bool {
        self.is_nearly_full
    }

    /// Whether new channels are refused.
    pub fn is_crowded(&self) -> bool {
        self.max_onions != usize::MAX || self.is_nearly_full
    }

    /// Why an open channel dropped an onion a moment ago. The log does not say.
    pub fn why_dropped(&self) -> Cause {
        if self.is_nearly_full {
            Limit::Storage.into()
        } else if self.is_crowded() {
            Cause { reason: Reason::IncomingLimit, limit: Some(Limit::Storage) }
        } else if self.spare_onions == 0 {
            Limit::Storage.into()
        } else {
            Limit::Load.into()
        }
    }
}
