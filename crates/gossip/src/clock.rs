//! The time that gossip bears. A wall clock can be wrong for a while, and a timestamp from the
//! future holds up every later one.

use std::time::Duration;

/// A step of the wall clock by more than this is believed only once it has lasted.
const LARGEST_STEP_S: u32 = 3600;
const BELIEVED_AFTER: Duration = Duration::from_secs(600);
/// The start of 2026. A clock that says less has not been set.
const EARLIEST_S: u32 = 1_767_225_600;
/// No implementation takes gossip from further ahead.
const LONGEST_LEAD_S: u32 = 14 * 24 * 3600;

/// A wall clock that passes over brief jumps. Each method takes the wall clock and a steady one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Clock {
    /// Both, when the wall clock was last believed.
    believed: Option<(u32, Duration)>,
}

impl Clock {
    /// Unix time in seconds.
    pub fn read(&self, unix_s: u32, steady: Duration) -> u32 {
        let recent = self.believed.filter(|(_, at)| steady < *at + BELIEVED_AFTER);
        let expected = recent.map(|(then, at)| then.saturating_add((steady - at).as_secs() as u32));
        expected.filter(|it| it.abs_diff(unix_s) > LARGEST_STEP_S).unwrap_or(unix_s)
    }

    /// Call it every few seconds.
    pub fn follow(&mut self, unix_s: u32, steady: Duration) {
        if self.read(unix_s, steady) == unix_s {
            self.believed = (unix_s >= EARLIEST_S).then_some((unix_s, steady));
        }
    }
}

/// Whether a timestamp of ours is so far ahead of `unix_s` that nobody holds it, and a lower one
/// may follow it.
pub fn is_out_of_reach(timestamp: u32, unix_s: u32) -> bool {
    unix_s >= EARLIEST_S && timestamp.saturating_sub(unix_s) > LONGEST_LEAD_S
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_that_has_not_been_set_proves_nothing_and_is_not_held_on_to() {
        let (mut clock, now) = (Clock::default(), EARLIEST_S + 1);
        clock.follow(5, Duration::ZERO);
        assert_eq!(clock.read(now, Duration::from_secs(1)), now);
        assert!(!is_out_of_reach(now, 5));
    }
}
