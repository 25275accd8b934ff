//! The clock that leases are measured on.

use std::ops::{Add, Sub};
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// A reading of one machine's `CLOCK_BOOTTIME`, which never steps and counts suspended time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    /// Nanoseconds since the machine started.
    pub ns: u64,
}

impl Time {
    /// Later than every reading.
    pub const NEVER: Self = Self { ns: u64::MAX };

    /// Reads this machine's clock.
    pub fn now() -> Self {
        let reading = clock_gettime(ClockId::CLOCK_BOOTTIME).expect("Linux has CLOCK_BOOTTIME");
        Self::default() + Duration::from(reading)
    }

    /// The time that has passed since `earlier`, or zero if that is still ahead.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.ns.saturating_sub(earlier.ns))
    }
}

fn nanos(duration: Duration) -> u64 {
    duration.as_nanos().try_into().unwrap_or(u64::MAX)
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self { ns: self.ns.saturating_add(nanos(duration)) }
    }
}

impl Sub<Duration> for Time {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self { ns: self.ns.saturating_sub(nanos(duration)) }
    }
}
