//! The clock that dates the history. One host whose wall clock is wrong is outvoted by the other two,
//! so that its lines land in no period that is over, nor in one that is yet to come.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Instant, SystemTime};

/// A clock that is this close to the middle one is left alone.
const TOLERANCE_MS: u64 = 1_000;

/// What each other host's wall clock said at `START`, going by its last answer. Zero until it has.
static OTHERS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// This host's wall clock, as it is.
pub fn own_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Takes what the wall clock of the first or the second other host says now.
pub fn hear(other: usize, unix_ms: u64) {
    let at_start = unix_ms.saturating_sub(START.elapsed().as_millis() as u64);
    OTHERS[other].store(at_start.max(1), Ordering::Relaxed);
}

/// The time now.
pub fn unix_ms() -> u64 {
    let since_start = START.elapsed().as_millis() as u64;
    let heard = OTHERS.each_ref().map(|other| other.load(Ordering::Relaxed));
    agreed(own_unix_ms(), heard.map(|it| (it > 0).then(|| it.saturating_add(since_start))))
}

fn agreed(own: u64, others: [Option<u64>; 2]) -> u64 {
    let [Some(first), Some(second)] = others else { return own };
    let middle = own.clamp(first.min(second), first.max(second));
    if middle.abs_diff(own) > TOLERANCE_MS { middle } else { own }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_is_outvoted_whichever_host_has_it() {
        let now = 1_000_000;
        for wrong in [0, now - 600_000, now + 600_000] {
            assert!(agreed(wrong, [Some(now), Some(now + 5)]).abs_diff(now) <= 5);
            assert_eq!(agreed(now, [Some(wrong), Some(now + 5)]), now);
            assert_eq!(agreed(now, [Some(wrong), None]), now);
        }
    }
}
