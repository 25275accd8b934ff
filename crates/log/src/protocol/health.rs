//! The one measure of the store's health: how long the next commit may take.
//!
//! The lease's length, the pace of writes, their size and the log's length all follow from it.

use std::time::Duration;

use crate::Time;

/// A slow commit counts half as much after this long.
const HALF_LIFE: Duration = Duration::from_secs(1);
/// A disk that takes this long at its best has slower commits every second or two, whenever a file
/// grows or another is synced. The lease must still cover the next of those.
const UNEVEN_COMMIT: Duration = Duration::from_millis(60);
const UNEVEN_HALF_LIFE: Duration = Duration::from_secs(4);
/// One commit raises the measure to this, or fourfold, at most. A lone stall says little about the
/// next commit, and a successor would have to wait out the long lease that followed from it. What two
/// commits in a row have taken is no surprise.
const LARGEST_SURPRISE: Duration = Duration::from_millis(500);

/// From here on commits gather updates by themselves.
pub(super) const SLOW_COMMIT: Duration = Duration::from_millis(117);
/// The commit with which a store turns slow is late, so the standbys probe until the next one shows
/// them a longer lease. So many writes then wait for a sync of those probes as well as their own.
const CROWDED_WRITES: u32 = 2;
/// A first slow commit that takes longer is a stall, or more than the next lease could cover.
const LONGEST_SYNC: Duration = Duration::from_millis(600);

/// So many commits in a row that each take this long are no stalls.
const CRAWLING: (u32, Duration) = (3, Duration::from_millis(1_500));

#[derive(Default)]
pub(super) struct Health {
    /// The slowest recent commit, faded to the time of the last one.
    expected: Duration,
    likely: Duration,
    last_took: Duration,
    /// The shorter of the last two commits.
    steady: Duration,
    last_at: Time,
    /// How many of the next writes may wait for two syncs.
    crowded_writes: u32,
    /// How many commits in a row have been [`CRAWLING`].
    crawled: u32,
}

impl Health {
    /// For a successor, on a store whose commits take so long. Its first writes may wait for a sync of
    /// the other standby's probes or swap.
    pub fn inherited(took: Duration, now: Time) -> Self {
        let (expected, likely, last_took, steady) = (took, took, took, took);
        let crowded_writes = if took.is_zero() { 0 } else { CROWDED_WRITES };
        let crawled = if took >= CRAWLING.1 { CRAWLING.0 - 1 } else { 0 };
        Self { expected, likely, last_took, steady, last_at: now, crowded_writes, crawled }
    }

    /// A write that was first sent at `sent` has committed.
    pub fn committed(&mut self, now: Time, sent: Time) {
        let (took, was_slow) = (now.since(sent), self.is_slow());
        let is_uneven = (UNEVEN_COMMIT..self.expected / 2).contains(&took);
        let half_life = if is_uneven { UNEVEN_HALF_LIFE } else { HALF_LIFE };
        let fading = 0.5f64.powf(now.since(self.last_at).div_duration_f64(half_life));
        let faded = self.expected.mul_f64(fading);
        self.likely = took.min(LARGEST_SURPRISE.max(4 * faded).max(self.last_took));
        (self.steady, self.last_took, self.last_at) = (took.min(self.last_took), took, now);
        self.crawled = if took >= CRAWLING.1 { self.crawled.saturating_add(1) } else { 0 };
        if self.crowded_writes > 0 && (SLOW_COMMIT..=self.expected * 5 / 2).contains(&took) {
            self.crowded_writes -= 1;
            self.expected = faded.max(self.likely.min(self.expected));
        } else {
            self.expected = faded.max(self.likely);
            let turns_slow = !was_slow && (SLOW_COMMIT..=LONGEST_SYNC).contains(&took);
            self.crowded_writes = if turns_slow { CROWDED_WRITES } else { 0 };
        }
    }

    /// Whether a write that was sent at `sent` has waited behind the last commit, and that was slow. The
    /// two show one stall, and not a store that keeps being slow.
    pub fn has_counted_stall_of(&self, sent: Time) -> bool {
        sent < self.last_at && self.last_took >= SLOW_COMMIT
    }

    /// What the next term must outlast: its own commit and the next, with one more to spare.
    pub fn term(&self) -> Duration {
        (3 + self.crowded_writes) * self.expected
    }

    pub fn crawls(&self) -> bool {
        self.crawled >= CRAWLING.0
    }

    pub fn is_slow(&self) -> bool {
        self.expected >= SLOW_COMMIT
    }

    /// What commits keep taking, as a lone stall does not show.
    pub fn steady(&self) -> Duration {
        self.steady
    }

    /// What the next commit probably takes.
    pub fn likely(&self) -> Duration {
        self.likely
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_commit_is_remembered_until_the_next_on_a_disk_that_is_never_quick() {
        let expected_ms = |usual_ms| {
            let (mut health, mut now) = (Health::default(), Time::default());
            for took_ms in [700, 700].into_iter().chain([usual_ms; 8]) {
                now = now + Duration::from_millis(175);
                health.committed(now + Duration::from_millis(took_ms), now);
                now = now + Duration::from_millis(took_ms.saturating_sub(175));
            }
            health.expected.as_millis()
        };
        assert!(expected_ms(140) > 500 && expected_ms(2) < 320);
    }
}
