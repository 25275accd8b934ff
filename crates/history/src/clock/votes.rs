//! How the hosts' clocks and the chain's tip make one time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

const HOUR_MS: i64 = 3_600_000;
/// This host's clock is left alone if it is this close to the chosen one.
const TOLERANCE_MS: u64 = 1_000;
/// Less is drift, or the delay of an answer.
const SMALLEST_STEP_MS: u64 = 2_000;
/// All hosts can step together, since they may share a time server.
const BELIEVE_STEP_AFTER: Duration = Duration::from_secs(3_600);
/// Bitcoin takes no block from further in the future, and hardly ever waits longer for one.
const TIP_AGE_MS: RangeInclusive<i64> = -2 * HOUR_MS..=3 * HOUR_MS;
/// The start of 2026, which has passed whatever any clock says.
pub const EARLIEST_MS: u64 = 1_767_225_600_000;

/// The time at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reading {
    /// The best guess. It dates what happens, and decides what can be undone.
    pub unix_ms: u64,
    /// A time that has passed even if a clock is wrong. It decides what cannot be undone.
    pub passed_unix_ms: u64,
}

/// One host's wall clock, as its lead over our steady one.
#[derive(Clone, Copy, Debug, Default)]
struct Vote {
    lead_ms: i64,
    /// The lead before any step that has yet to last.
    believed_lead_ms: i64,
    believed_from: Duration,
    is_cast: bool,
}

impl Vote {
    fn hear(&mut self, unix_ms: u64, steady: Duration) {
        let lead_ms = (unix_ms as i64).saturating_sub(steady.as_millis() as i64);
        if self.is_cast && lead_ms.abs_diff(self.lead_ms) >= SMALLEST_STEP_MS {
            self.believed_from = steady + BELIEVE_STEP_AFTER;
        } else if steady >= self.believed_from {
            self.believed_lead_ms = lead_ms;
        }
        (self.lead_ms, self.is_cast) = (lead_ms, true);
    }
}

/// What is known of the time. `steady` is always from one clock that never steps.
#[derive(Clone, Debug, Default)]
pub struct Clock {
    own: Vote,
    /// A host that is gone keeps its last vote.
    others: BTreeMap<usize, Vote>,
    tip_unix_ms: Option<i64>,
}

impl Clock {
    /// Takes what another host's wall clock says.
    pub fn hear(&mut self, other: usize, unix_ms: u64, steady: Duration) {
        self.others.entry(other).or_default().hear(unix_ms, steady);
    }

    /// Drops the vote of a machine that was removed.
    pub fn forget(&mut self, other: usize) {
        self.others.remove(&other);
    }

    /// Whether it has any vote but this host's.
    pub fn is_seconded(&self) -> bool {
        !self.others.is_empty()
    }

    /// Takes the time of a chain source's newest block.
    pub fn hear_tip(&mut self, unix_s: u64) {
        self.tip_unix_ms = self.tip_unix_ms.max(unix_s.saturating_mul(1000).try_into().ok());
    }

    /// The time, when this host's wall clock says `own_unix_ms`.
    pub fn read(&mut self, own_unix_ms: u64, steady: Duration) -> Reading {
        self.own.hear(own_unix_ms, steady);
        let at = |lead_ms: i64| lead_ms.saturating_add(steady.as_millis() as i64).max(0);
        let mut votes = Vec::from_iter(self.others.values().chain([&self.own]));
        // The tip only breaks a tie. One that is old, as on regtest, fits neither clock.
        let fits = |vote: &Vote| {
            self.tip_unix_ms.is_some_and(|tip| TIP_AGE_MS.contains(&(at(vote.lead_ms) - tip)))
        };
        if matches!(votes[..], [first, second] if fits(first) != fits(second)) {
            votes.retain(|vote| fits(vote));
        }
        // Of two, the later dates no line into a period that is over, and the earlier ends nothing early.
        votes.sort_by_key(|vote| vote.lead_ms);
        let middle = at(votes[votes.len() / 2].lead_ms) as u64;
        let unix_ms =
            if middle.abs_diff(own_unix_ms) > TOLERANCE_MS { middle } else { own_unix_ms };
        let least_lead = |vote: &&Vote| vote.lead_ms.min(vote.believed_lead_ms);
        votes.sort_by_key(least_lead);
        let passed = at(least_lead(&votes[(votes.len() - 1) / 2])) as u64;
        let passed = if self.is_seconded() { passed } else { 0 };
        Reading { unix_ms, passed_unix_ms: passed.max(EARLIEST_MS).min(unix_ms) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: i64 = 1_800_000_000;
    const DAY_S: i64 = 86_400;

    /// The errors of a reading after `seconds`, given those of the clocks, with ours first.
    fn errors(clock: &mut Clock, seconds: i64, wrong_by_s: &[i64]) -> [i64; 2] {
        let steady = Duration::from_secs(seconds as u64);
        let unix_ms = |host: usize| 1000 * (NOW_S + seconds + wrong_by_s[host]) as u64;
        (1..wrong_by_s.len()).for_each(|host| clock.hear(host, unix_ms(host), steady));
        let reading = clock.read(unix_ms(0), steady);
        [reading.unix_ms, reading.passed_unix_ms].map(|ms| ms as i64 / 1000 - NOW_S - seconds)
    }

    fn with_tip(age_s: i64) -> Clock {
        let mut clock = Clock::default();
        clock.hear_tip((NOW_S - age_s) as u64);
        clock
    }

    #[test]
    fn one_wrong_clock_is_outvoted_whichever_host_has_it() {
        for wrong in [-NOW_S, -600, 600, 365 * DAY_S] {
            for clocks in [[wrong, 0, 0], [0, wrong, 0], [0, 0, wrong]] {
                assert_eq!(errors(&mut with_tip(-wrong), 0, &clocks), [0, 0]);
            }
        }
    }

    #[test]
    fn a_slow_clock_dates_no_line_while_only_one_other_host_has_answered() {
        for clocks in [[-600, 0], [0, -600]] {
            assert_eq!(errors(&mut Clock::default(), 0, &clocks), [0, -600]);
        }
    }

    #[test]
    fn no_time_has_passed_on_one_clocks_word() {
        for clocks in [&[600][..], &[600, 0], &[0, 600]] {
            assert!(errors(&mut with_tip(0), 0, clocks)[1] <= 0);
        }
    }

    /// The same readings come from a slow clock, ten minutes later.
    #[test]
    #[should_panic(expected = "known bug books 14")]
    fn a_clock_that_is_minutes_fast_dates_no_line_while_only_one_other_host_has_answered() {
        assert_eq!(errors(&mut with_tip(0), 0, &[600, 0])[0], 0, "known bug books 14");
    }

    #[test]
    fn a_recent_tip_decides_between_two_clocks_and_an_old_one_does_not() {
        for wrong in [-NOW_S, -DAY_S, 4 * 3_600, 10 * DAY_S] {
            for clocks in [[wrong, 0], [0, wrong]] {
                assert_eq!(errors(&mut with_tip(600), 0, &clocks), [0, 0]);
                let without = errors(&mut Clock::default(), 0, &clocks);
                assert_eq!(errors(&mut with_tip(5_000 * DAY_S), 0, &clocks), without);
            }
        }
    }

    #[test]
    fn a_step_of_every_clock_must_last_an_hour_before_its_time_has_passed() {
        let mut clock = Clock::default();
        let steps = [
            (0, 0),
            (1, 60),
            (3_000, 0),
            (3_001, DAY_S),
            (6_600, DAY_S),
            (6_601, DAY_S),
            (6_602, -60),
        ];
        let passed = steps.map(|(seconds, wrong)| errors(&mut clock, seconds, &[wrong; 3])[1]);
        assert_eq!(passed, [0, 0, 0, 0, 0, DAY_S, -60]);
    }
}
