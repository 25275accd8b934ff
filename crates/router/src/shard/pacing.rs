//! A channel with many HTLCs rests between signatures, so that each covers more updates.
//!
//! A commitment costs both sides a signature for every pending HTLC, however few of them are new.
//! Without a rest, a hot channel signs as fast as the peer answers and takes a whole core at each
//! end, and the delay that this causes leaves still more HTLCs pending.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use picket_channel::ChannelKey;

/// About four times the work that an HTLC adds to a round of signatures.
const REST_PER_HTLC: Duration = Duration::from_micros(250);
const FEWEST_HTLCS: usize = 8;
const LONGEST_REST: Duration = Duration::from_millis(40);

#[derive(Default)]
pub(super) struct Pacing {
    resting: HashSet<ChannelKey>,
    ends: BTreeSet<(Duration, ChannelKey)>,
}

impl Pacing {
    pub(super) fn signed(&mut self, key: ChannelKey, htlcs: usize, now: Duration) {
        if htlcs >= FEWEST_HTLCS && self.resting.insert(key) {
            self.ends.insert((now + LONGEST_REST.min(REST_PER_HTLC * htlcs as u32), key));
        }
    }

    pub(super) fn is_resting(&self, key: ChannelKey) -> bool {
        self.resting.contains(&key)
    }

    pub(super) fn next_end(&self) -> Option<Duration> {
        self.ends.first().map(|(end, _)| *end)
    }

    /// A channel whose rest is over.
    pub(super) fn pop_rested(&mut self, now: Duration) -> Option<ChannelKey> {
        self.next_end().filter(|end| *end <= now)?;
        let (_, key) = self.ends.pop_first()?;
        self.resting.remove(&key);
        Some(key)
    }
}
