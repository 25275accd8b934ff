//! The one measure of the store's health: how long the next commit may take.
//!
//! The lease's length, the pace of writes, their size and the log's length all follow from it.

use std::time::Duration;

use crate::Time;

/// A slow commit counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// One commit raises the measure to this, or fourfold, at most. A lone stall says little about the
/// next commit, and a successor would have to wait out the long lease that followed from it.
const LARGEST_SURPRISE: Duration = Duration::from_millis(500);

/// From here on commits gather updates by themselves.
const SLOW_COMMIT: Duration = Duration::from_millis(117);

#[derive(Default)]
pub(super) struct Health {
    /// The slowest recent commit, faded to the time of the last one.
    expected: Duration,
    last: Duration,
    last_at: Time,
}

impl Health {
    /// A write that was first sent at `sent` has committed.
    pub fn committed(&mut self, now: Time, sent: Time) {
        let fading = 0.5f64.powf(now.since(self.last_at).div_duration_f64(HALF_LIFE));
        let faded = self.expected.mul_f64(fading);
        (self.last, self.last_at) = (now.since(sent), now);
        self.expected = faded.max(self.last.min(LARGEST_SURPRISE.max(4 * faded)));
    }

    /// What the next commit may take.
    pub fn expected(&self) -> Duration {
        self.expected
    }

    pub fn is_slow(&self) -> bool {
        self.expected >= SLOW_COMMIT
    }

    /// What the next commit probably takes.
    pub fn likely(&self) -> Duration {
        self.last.min(self.expected)
    }
}
