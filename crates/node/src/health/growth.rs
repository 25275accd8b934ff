//! When the history will have filled the disk.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Traffic has a daily rhythm.
const LONGEST_SPAN: Duration = Duration::from_secs(24 * 60 * 60);
const SHORTEST_SPAN: Duration = Duration::from_secs(10);
const KEEP_EVERY: Duration = Duration::from_secs(600);

/// How many bytes the history had at some moments, oldest first.
#[derive(Default)]
pub struct Growth(VecDeque<(Instant, u64)>);

impl Growth {
    /// Takes in its size now, and says how long `room_bytes` last at the pace of the last day.
    pub fn time_left(&mut self, now: Instant, bytes: u64, room_bytes: u64) -> Option<Duration> {
        self.0.retain(|(at, then)| now - *at <= LONGEST_SPAN && *then <= bytes);
        if self.0.back().is_none_or(|(at, _)| now - *at >= KEEP_EVERY) {
            self.0.push_back((now, bytes));
        }
        let (at, then) = self.0.front().filter(|(at, _)| now - *at >= SHORTEST_SPAN)?;
        let bytes_per_s = (bytes - then) as f64 / (now - *at).as_secs_f64();
        Duration::try_from_secs_f64(room_bytes as f64 / bytes_per_s).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_forecast_follows_the_last_day_and_there_is_none_without_growth() {
        let (mut growth, start, hour) = (Growth::default(), Instant::now(), LONGEST_SPAN / 24);
        let mut left = |hours, bytes| growth.time_left(start + hour * hours, bytes, 36_000);
        assert_eq!([left(0, 500), left(1, 500)], [None, None]);
        assert_eq!(left(2, 7_700), Some(hour * 10));
        assert_eq!(left(26, 7_700 + 24 * 36_000), Some(hour));
    }
}
