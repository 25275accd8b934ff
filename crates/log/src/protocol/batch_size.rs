//! How much the writes in flight carry together. This bounds the rate on a distant store.

use std::time::Duration;

pub(super) struct BatchSize {
    usual_bytes: usize,
    /// A batch grows only as far as it would commit within this.
    quick_commit: Duration,
    /// What would have committed in that time, at the pace of the last write.
    quick_bytes: usize,
}

impl BatchSize {
    pub fn new(usual_bytes: usize, quick_commit: Duration) -> Self {
        Self { usual_bytes, quick_commit, quick_bytes: 0 }
    }

    /// So much is sent without waiting for more.
    pub fn full_bytes(&self, is_store_slow: bool) -> usize {
        if is_store_slow { self.usual_bytes * 23 / 4 } else { self.usual_bytes }
    }

    /// The most that the next batch may hold.
    pub fn limit_bytes(&self, is_store_slow: bool) -> usize {
        self.quick_up_to(4, is_store_slow)
    }

    /// The most that the writes in flight may hold together.
    pub fn window_bytes(&self, is_store_slow: bool) -> usize {
        self.quick_up_to(if is_store_slow { 4 } else { 16 }, is_store_slow)
    }

    fn quick_up_to(&self, batches: usize, is_store_slow: bool) -> usize {
        self.full_bytes(is_store_slow).max(self.quick_bytes.min(batches * self.usual_bytes))
    }

    /// A write has committed in `time`, and so many bytes with it: its own, and those that were ahead
    /// of it. By its own alone, many small writes would make a quick store look like a thin link.
    pub fn committed(&mut self, size_bytes: usize, time: Duration) {
        self.quick_bytes = (size_bytes as f64 * self.quick_commit.div_duration_f64(time)) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::BATCH_BYTES;
    use crate::protocol::health::Health;
    use crate::{Time, Timings};

    fn timings(lease_ms: u64) -> Timings {
        Timings::with_lease(Duration::from_millis(lease_ms))
    }

    /// The size and the commit time of each batch behind an endless backlog.
    fn batches(lease_ms: u64, round_trip_ms: f64, mb_per_s: f64) -> Vec<(usize, Duration)> {
        let mut size = BatchSize::new(BATCH_BYTES, timings(lease_ms).quick_commit());
        let write = |_| {
            let bytes = size.limit_bytes(false);
            let time = Duration::from_secs_f64(round_trip_ms / 1e3 + bytes as f64 / mb_per_s / 1e6);
            size.committed(bytes, time);
            (bytes, time)
        };
        (0..20).map(write).collect()
    }

    #[test]
    fn a_batch_grows_fourfold_where_the_round_trip_is_the_cost() {
        for (lease_ms, round_trip_ms) in [(200, 15.0), (200, 30.0), (300, 30.0), (500, 45.0)] {
            let batches = batches(lease_ms, round_trip_ms, 100.0);
            assert_eq!((batches[0].0, batches[19].0), (BATCH_BYTES, 4 * BATCH_BYTES));
        }
    }

    #[test]
    fn growth_makes_no_renewal_late_and_no_store_slow() {
        for (lease_ms, bound_ms) in [(200, 48.0), (300, 48.0), (500, 80.0)] {
            let timings = timings(lease_ms);
            for (round_trip_ms, mb_per_s) in [(1.0, 7.0), (5.0, 10.0), (bound_ms - 10.0, 100.0)] {
                let batches = batches(lease_ms, round_trip_ms, mb_per_s);
                assert!(batches[19].0 > BATCH_BYTES);
                let longest = batches.iter().map(|(_, time)| *time).max().unwrap();
                assert!(longest <= Duration::from_secs_f64(bound_ms / 1e3), "{longest:?}");
                assert!(2 * longest + timings.close_call() < timings.lease);
                let mut health = Health::default();
                health.committed(Time::default() + longest, Time::default());
                assert!(!health.is_slow());
            }
            assert!(batches(lease_ms, 1.0, 3.0).iter().all(|(bytes, _)| *bytes == BATCH_BYTES));
        }
    }

    #[test]
    fn no_commit_time_takes_a_batch_past_the_stores_limit() {
        let mut size = BatchSize::new(BATCH_BYTES, timings(200).quick_commit());
        for time in [Duration::ZERO, Duration::MAX] {
            size.committed(1 << 20, time);
            assert!((BATCH_BYTES..=1 << 20).contains(&size.limit_bytes(false)));
            assert_eq!(size.limit_bytes(true), 1_472 << 10);
        }
    }
}
