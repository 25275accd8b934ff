//! Whether the active's link to the other hosts is too thin for its load.

use crate::as_active::{LINK_ADVANTAGE, SLOW_MS};

/// On a sound link the transfer takes up to so many round trips, with TCP's slow start.
const ROUND_TRIPS: u32 = 5;

/// What one transfer took over the links between the hosts, all at the same time.
#[derive(Clone, Copy, Debug)]
pub struct LinkTrial {
    /// Over the active's better link, in its worse direction.
    ours_ms: u32,
    /// Between the standbys, in the worse direction.
    theirs_ms: u32,
}

impl LinkTrial {
    /// For the active and the two hosts after it: the times from the next host, and from the last.
    pub fn of([own, next, last]: [[u32; 2]; 3]) -> Self {
        let (inward, outward) = (own[0].min(own[1]), next[1].min(last[0]));
        Self { ours_ms: inward.max(outward), theirs_ms: next[0].max(last[1]) }
    }

    /// Whether both of the active's links are slow, and the standbys' is much quicker.
    pub fn blames_active(&self) -> bool {
        self.ours_ms >= SLOW_MS && self.theirs_ms <= self.ours_ms / LINK_ADVANTAGE
    }

    /// A host that is only busy, or far away, is as slow with small answers.
    pub(crate) fn shows_thin_link(&self, round_trip_ms: u32) -> bool {
        self.blames_active() && round_trip_ms <= self.ours_ms / ROUND_TRIPS
    }
}
