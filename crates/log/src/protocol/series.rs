//! When a checkpoint that has only what changed is worth its writes.
//!
//! A holder's first checkpoint is whole. Each partial one after it keeps the batches of those before,
//! and frees only the log between them. They make a *series*, which the next whole one ends.

use super::queue::{QUICK_LOG_BYTES, SMALLEST_LOG_BYTES};
use crate::Position;

/// A load makes a request or two for each.
const MOST_CHECKPOINTS: usize = 32;

/// How much of the state a checkpoint has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// All of it.
    Whole,
    /// What has changed since the mark of the one before.
    Partial,
}

/// The finished checkpoints since this holder's last whole one.
#[derive(Clone, Copy)]
pub(super) struct Series {
    began: Position,
    ended: Position,
    kept_bytes: u64,
    checkpoints: usize,
}

impl Series {
    pub fn new(mark: Position) -> Self {
        Self { began: mark, ended: mark, kept_bytes: 0, checkpoints: 0 }
    }

    pub fn add(&mut self, mark: Position, end: Position) {
        (self.ended, self.kept_bytes) = (end, self.kept_bytes + (end.0 - mark.0));
        self.checkpoints += 1;
    }

    /// The checkpoint that is due at `tail`, given what a partial one and a whole one would take.
    pub fn due(self, tail: Position, partial_bytes: u64, whole_bytes: u64) -> Option<Extent> {
        // As for whole ones. A standby that misses a checkpoint loads all again, so they are not too frequent.
        let wished_bytes = (12 * partial_bytes).clamp(SMALLEST_LOG_BYTES, QUICK_LOG_BYTES);
        let least_bytes = wished_bytes.max(3 * partial_bytes).max(whole_bytes / 4);
        if tail.0 - self.ended.0 <= least_bytes || partial_bytes > whole_bytes / 2 {
            None
        } else if self.kept_bytes < 2 * whole_bytes && self.checkpoints < MOST_CHECKPOINTS {
            Some(Extent::Partial)
        } else {
            (tail.0 - self.began.0 > 4 * self.kept_bytes).then_some(Extent::Whole)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The MB of images in one series, and of all writes, if so many MB of the state keep changing.
    fn run(changed_mb: u64, state_mb: u64) -> Option<(u64, u64)> {
        let (mut series, mut tail) = (Series::new(Position(0)), Position(state_mb << 20));
        series.add(Position(0), tail);
        while tail.0 < 1 << 36 {
            match series.due(tail, changed_mb << 20, state_mb << 20) {
                None => tail.0 += 1 << 20,
                Some(Extent::Whole) => return Some((series.kept_bytes >> 20, tail.0 >> 20)),
                Some(Extent::Partial) => {
                    series.add(tail, Position(tail.0 + (changed_mb << 20)));
                    tail = series.ended;
                }
            }
        }
        None
    }

    #[test]
    fn a_series_keeps_about_twice_the_state_and_its_images_are_at_most_a_quarter_of_the_writes() {
        assert_eq!(run(10, 300), Some((600, 3_607)));
        assert_eq!(run(100, 300), Some((600, 2_401)));
        assert_eq!(run(1, 300), Some((331, 2_763)));
        assert_eq!(run(151, 300), None);
    }
}
