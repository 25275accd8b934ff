//! The one back-off. A fault that only an active meets looks like none on a standby. This keeps such
//! a fault from passing the lease round, and gives slow work the time to finish in the end.

use std::time::Duration;

use picket_log::{Cause, Takeover};

/// Once every host has had its turn, each keeps the lease for twice as long as the one before.
const FIRST_HOLD: Duration = Duration::from_secs(60);
const MOST_DOUBLINGS: usize = 4;
/// Yields that are further apart have different causes. It is over three of the longest holds.
const APART_MS: u64 = 3_600_000;

/// For how long the latest of `takeovers` keeps the lease, if its fault may have come with it.
pub fn hold(takeovers: &[Takeover]) -> Duration {
    let yields = takeovers.iter().rev().take_while(|it| it.cause == Cause::Unreachable);
    let times: Vec<u64> = yields.map(|it| it.at_unix_ms).collect();
    // Hosts' clocks may differ by any amount. Each then still dates its own turns.
    let mut count = times.len().min(1);
    for (index, time) in times.iter().enumerate() {
        if times[..count].iter().any(|later| later.abs_diff(*time) < APART_MS) {
            count = index + 1;
        }
    }
    let doubled = |doublings: usize| FIRST_HOLD * (1 << doublings.min(MOST_DOUBLINGS));
    count.checked_sub(2).map_or(Duration::ZERO, doubled)
}
