//! The one back-off. A fault that only an active meets looks like none on a standby. This keeps such
//! a fault from passing the lease round, and gives slow work the time to finish in the end.

use std::time::Duration;

use picket_log::{Cause, Takeover};

/// Once every host has had its turn, each keeps the lease for twice as long as the one before.
pub(crate) const FIRST_HOLD: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: usize = 4;
/// Yields that are further apart have different causes. It is over three of the longest holds.
pub(crate) const APART: Duration = Duration::from_secs(3_600);

/// For how long the latest of `takeovers` keeps the lease, if its fault may have come with it.
pub fn hold(takeovers: &[Takeover]) -> Duration {
    let yields = takeovers.iter().rev().take_while(|it| it.cause == Cause::Unreachable);
    let times: Vec<u64> = yields.map(|it| it.at_unix_ms).collect();
    // Hosts' clocks may differ by any amount. Each then still dates its own turns.
    let mut count = times.len().min(1);
    for (index, time) in times.iter().enumerate() {
        if times[..count].iter().any(|later| Duration::from_millis(later.abs_diff(*time)) < APART) {
            count = index + 1;
        }
    }
    count.checked_sub(2).map_or(Duration::ZERO, doubled)
}

/// The same, if it has lost only a few of the peers. They may be shutting out whichever host is active.
pub fn long_hold(takeovers: &[Takeover]) -> Duration {
    let follows_yield = takeovers.last().is_some_and(|it| it.cause == Cause::Unreachable);
    if follows_yield { APART } else { Duration::ZERO }
}

pub(crate) fn doubled(doublings: usize) -> Duration {
    FIRST_HOLD * (1 << doublings.min(MOST_DOUBLINGS))
}
