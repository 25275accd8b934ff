//! How many pieces to ask one machine for at once: enough to fill the way, and too few to queue on it.
//!
//! The store's commits share that machine's disk and link. A queue on either shows as delay long
//! before TCP loses a packet, so the window follows the delay.

use std::time::Duration;

/// Each piece under way takes a connection.
const MOST_PIECES: usize = 96;
/// The queue that is allowed, beside an eighth of the round trip.
const QUEUE: Duration = Duration::from_micros(1_500);
/// Fewer late answers in a row may be chance.
const FEWEST_LATE: usize = 24;

pub(super) struct Window {
    limit: usize,
    under_way: usize,
    has_queued: bool,
    quickest: Duration,
    /// The answers of this round, and the quickest of them. A queue delays that too, and noise does not.
    round: (usize, Duration),
}

impl Window {
    pub(super) fn new() -> Self {
        let quickest = Duration::MAX;
        Self { limit: 1, under_way: 0, has_queued: false, quickest, round: (0, quickest) }
    }

    pub(super) fn has_room(&self) -> bool {
        self.under_way < self.limit
    }

    pub(super) fn asked(&mut self) {
        self.under_way += 1;
    }

    /// `took` is known if the answer was a whole piece.
    pub(super) fn answered(&mut self, took: Option<Duration>) {
        self.under_way -= 1;
        let Some(took) = took else { return };
        self.quickest = self.quickest.min(took);
        self.round = (self.round.0 + 1, self.round.1.min(took));
        let is_queued = self.round.1 > self.quickest + self.quickest / 8 + QUEUE;
        if self.round.0 >= self.limit.max(if is_queued { FEWEST_LATE } else { 0 }) {
            self.has_queued |= is_queued;
            let limit = match (is_queued, self.has_queued) {
                (true, _) => self.limit * 7 / 8,
                (false, true) => self.limit + 1,
                (false, false) => self.limit + self.limit.div_ceil(2),
            };
            (self.limit, self.round) = (limit.clamp(1, MOST_PIECES), (0, Duration::MAX));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;
    use crate::shelf::copying::PIECE_BYTES;

    /// The share of a link that five seconds of copying use, and the mean queue ahead of a piece. A busy
    /// machine or a cold disk delays each answer by up to `noise_ms`.
    fn use_and_queue_ms(mbit_s: f64, round_trip_ms: f64, noise_ms: f64) -> (f64, f64) {
        let piece_ms = PIECE_BYTES as f64 * 8e-3 / mbit_s;
        let (mut window, mut under_way) = (Window::new(), VecDeque::new());
        let (mut now, mut free_at, mut pieces, mut queued) = (0.0, 0_f64, 0.0, 0.0);
        while now < 5_000.0 {
            while window.has_room() {
                window.asked();
                queued += (free_at - now).max(0.0);
                free_at = free_at.max(now) + piece_ms;
                let share = f64::from(crate::segment::hash(&free_at.to_le_bytes())[0]) / 255.0;
                under_way.push_back((now, free_at + round_trip_ms + share * noise_ms));
            }
            under_way.make_contiguous().sort_by(|a, b| a.1.total_cmp(&b.1));
            let (asked, answered) = under_way.pop_front().unwrap();
            (now, pieces) = (answered, pieces + 1.0);
            window.answered(Some(Duration::from_secs_f64((answered - asked) / 1e3)));
        }
        (pieces * piece_ms / now, queued / pieces)
    }

    #[test]
    fn a_copy_fills_a_link_and_leaves_a_short_queue_on_it() {
        // At 100 Mbit/s one piece takes 5 ms.
        for (mbit_s, round_trip_ms, noise_ms, most_ms) in [
            (100.0, 2.0, 0.0, 8.0),
            (1e3, 0.2, 0.0, 3.0),
            (1e3, 2.0, 0.0, 3.0),
            (1e3, 35.0, 0.0, 9.0),
            (1e4, 2.0, 0.0, 3.0),
            (100.0, 2.0, 20.0, 8.0),
            (1e3, 2.0, 5.0, 3.0),
            (1e3, 2.0, 20.0, 3.0),
        ] {
            let (share, queue_ms) = use_and_queue_ms(mbit_s, round_trip_ms, noise_ms);
            let is_good = share > 0.7 && queue_ms < most_ms;
            assert!(is_good, "{mbit_s} Mbit/s, {round_trip_ms} ms: {share}, {queue_ms} ms");
        }
    }
}
