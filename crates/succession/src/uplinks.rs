//! Which hosts reach no peer by their own tests. Peers that no host reaches say nothing of any host.

use std::array::from_fn;
use std::time::Duration;

use picket_log::Time;

use crate::Seen;

/// So many tests in a row,
const TESTS: usize = 4;
/// which are known after this long.
const TESTS_TAKE: Duration = Duration::from_secs(3);
/// An instance that has handed over makes tests again by then.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);

/// For each host whose last known test failed: when that run of tests began, and when its last did.
#[derive(Default)]
pub struct Uplinks([Option<(Time, Time)>; 3]);

impl Uplinks {
    /// Takes in each host's latest tests, and returns those that keep failing where another succeeds.
    ///
    /// A host whose instance ends makes no tests for some seconds, and its last stands for them.
    pub fn judge(&mut self, now: Time, hosts: [Option<&Seen>; 3]) -> [bool; 3] {
        let shares = hosts.map(|seen| {
            let tests = seen.into_iter().flat_map(|seen| &seen.tests).take(TESTS);
            Vec::from_iter(tests.filter_map(|(_, test)| test.peers))
        });
        let all = |shares: &[f32], such: fn(&f32) -> bool| {
            shares.len() == TESTS && shares.iter().all(such)
        };
        let is_any_up = shares.iter().any(|shares| all(shares, |&share| share > 0.0));
        from_fn(|host| {
            let failed = &mut self.0[host];
            failed.take_if(|(_, last)| now >= *last + REMEMBERED_FOR);
            if let Some(seen) = hosts[host].filter(|seen| !seen.tests.is_empty()) {
                let run = seen.run(|test| test.peers == Some(0.0));
                let first = |age| failed.map_or(now - age, |(first, _)| first);
                *failed = run.map(|run| (first(run.first), now - run.last));
            }
            let is_presumed = shares[host].len() < TESTS
                && failed.is_some_and(|(first, _)| now >= first + TESTS_TAKE);
            is_any_up && (is_presumed || all(&shares[host], |&share| share == 0.0))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Test;

    fn seen(shares: &[f32]) -> Seen {
        let test = |&share| (Duration::ZERO, Test { peers: Some(share), ..Test::default() });
        Seen { tests: shares.iter().map(test).collect(), ..Seen::default() }
    }

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn a_host_lacks_its_uplink_if_it_keeps_failing_where_another_succeeds() {
        let [up, down, failing] = [[1.0; 4], [0.0; 4], [0.0, 0.0, 0.0, 1.0]].map(|it| seen(&it));
        let lacking = |hosts| Uplinks::default().judge(at(0), hosts);
        assert_eq!(lacking([&up, &down, &failing].map(Some)), [false, true, false]);
        assert_eq!(lacking([None, Some(&down), Some(&failing)]), [false; 3]);
    }

    #[test]
    fn a_failed_test_stands_while_its_host_restarts_and_until_one_passes() {
        let [up, failing, new, well] =
            [&[1.0; 4][..], &[0.0, 1.0, 1.0, 1.0], &[], &[1.0]].map(seen);
        for last in [(4, Some(&well)), (15, None)] {
            let mut uplinks = Uplinks::default();
            let lacks = [(0, Some(&failing)), (2, None), (3, Some(&new)), last]
                .map(|(s, host)| uplinks.judge(at(s), [host, Some(&up), None])[0]);
            assert_eq!(lacks, [false, false, true, false]);
        }
    }
}
