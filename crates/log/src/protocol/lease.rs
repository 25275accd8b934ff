//! The holder's side of the lease: how long it asks for, and when the gate is open.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{GateState, Gatekeeper, Time, Timings};

/// What one head asks for.
#[derive(Clone, Copy)]
pub(super) struct Term {
    /// The holder's deadline, if that head commits.
    pub deadline: Time,
    /// The length in the head. It covers all the time from the first send to the deadline.
    pub length_ms: u32,
}

impl Term {
    pub fn new(first_sent: Time, deadline: Time) -> Self {
        let length_ms = deadline.since(first_sent).as_nanos().div_ceil(1_000_000);
        Self { deadline, length_ms: length_ms.try_into().expect("leases last seconds") }
    }
}

pub(super) struct Lease {
    pub keeper: Gatekeeper,
    pub parkings: u64,
    timings: Timings,
    deadline: Time,
    /// `None` while the gate is open.
    parked_since: Option<Time>,
    /// The end and the duration of each recent commit that was too slow for the usual length.
    slow_commits: VecDeque<(Time, Duration)>,
    last_commit_time: Duration,
}

impl Lease {
    pub fn new(now: Time, timings: Timings, keeper: Gatekeeper) -> Self {
        let (deadline, parked_since) = (Time::default(), Some(now));
        Self {
            keeper,
            parkings: 0,
            timings,
            deadline,
            parked_since,
            slow_commits: VecDeque::new(),
            last_commit_time: Duration::ZERO,
        }
    }

    pub fn state(&self) -> GateState {
        self.keeper.gate().state()
    }

    /// The term for a head that is first sent now. It never ends before the current one, which
    /// the holder may still be acting on when a standby sees the new head.
    pub fn next_term(&self, now: Time) -> Term {
        let length = self
            .length_for(self.slow_commit_time())
            .clamp(self.timings.lease, self.timings.longest_lease);
        Term::new(now, self.deadline.max(now + length))
    }

    /// How long a commit takes on a slow store, and zero on a healthy one.
    fn slow_commit_time(&self) -> Duration {
        // One slow commit is a stall that is over. Only a second one shows a slow store.
        let mut times: Vec<_> = self.slow_commits.iter().map(|&(_, time)| time).collect();
        times.sort_unstable();
        times.iter().rev().nth(1).copied().unwrap_or_default()
    }

    /// The time that the latest commit shows a slow store to need, and zero on a healthy one.
    pub fn pace(&self) -> Duration {
        self.last_commit_time.min(self.slow_commit_time()).min(self.timings.longest_lease / 4)
    }

    /// Until when the holder may hold back what would follow a write that it sent at `sent`. This
    /// ends before standbys begin to probe, because they count on the usual resends.
    pub fn unhurried_until(&self, sent: Time) -> Time {
        let spare = self.deadline.since(sent + self.timings.probed_before_deadline());
        sent + spare.min(self.pace() * 5 / 4)
    }

    /// A term must outlast its own commit and the next, with one more to spare.
    fn length_for(&self, commit_time: Duration) -> Duration {
        3 * commit_time + self.timings.park_ahead
    }

    fn is_slow(&self, commit_time: Duration) -> bool {
        self.length_for(commit_time) > self.timings.lease
    }

    pub fn is_store_slow(&self) -> bool {
        !self.slow_commits.is_empty()
    }

    /// Takes up the term of the swap. If that was long, the last holder had found the store slow,
    /// and a slow swap is already the second slow commit.
    pub fn begin(&mut self, now: Time, first_sent: Time, term: Term) {
        let commit_time = now.since(first_sent);
        let was_slow = Duration::from_millis(term.length_ms.into()) > self.timings.lease;
        if was_slow && self.is_slow(commit_time) {
            self.slow_commits.push_back((now, commit_time));
        }
        self.renew(now, first_sent, term);
    }

    /// Takes up the term of a head that has committed. A late commit leaves the gate shut.
    pub fn renew(&mut self, now: Time, first_sent: Time, term: Term) {
        let commit_time = now.since(first_sent);
        self.last_commit_time = commit_time;
        self.slow_commits.retain(|&(at, _)| now.since(at) < self.timings.longest_lease);
        if self.is_slow(commit_time) {
            self.slow_commits.push_back((now, commit_time));
        }
        self.deadline = term.deadline;
        if !self.is_running_out(now) {
            if let Some(since) = self.parked_since.take() {
                tracing::info!(shut_ms = now.since(since).as_millis() as u64, "gate open");
            }
            self.keeper.open_until(self.deadline);
        }
    }

    /// Parks in time, if no renewal has come.
    pub fn advance(&mut self, now: Time) {
        if self.parked_since.is_none() && self.is_running_out(now) {
            self.park(now);
            self.parkings += 1;
            tracing::warn!("parked: the lease could not be renewed in time");
        } else if self.parked_since.is_some() {
            self.park(now);
        }
    }

    pub fn park(&mut self, now: Time) {
        if now.since(*self.parked_since.get_or_insert(now)) < self.timings.offline_after {
            self.keeper.park();
        } else {
            self.keeper.go_offline();
        }
    }

    fn is_running_out(&self, now: Time) -> bool {
        now + self.timings.park_ahead >= self.deadline
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Gate;

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn lease() -> Lease {
        let (_, mut keeper) = Gate::detached();
        keeper.park();
        Lease::new(at(0), Timings::default(), keeper)
    }

    /// Commits one write, and returns its length and whether the gate is then open.
    fn write(lease: &mut Lease, sent_ms: u64, answered_ms: u64) -> (u32, bool) {
        let term = lease.next_term(at(sent_ms));
        lease.advance(at(answered_ms));
        lease.renew(at(answered_ms), at(sent_ms), term);
        (term.length_ms, lease.state() == GateState::Open)
    }

    #[test]
    fn one_stall_parks_the_holder_and_leaves_the_length_alone() {
        let lease = &mut lease();
        assert_eq!(write(lease, 0, 2), (500, true));
        assert_eq!(write(lease, 2, 3_000), (500, false));
        assert_eq!(write(lease, 3_000, 3_002), (500, true));
    }

    #[test]
    fn a_successor_keeps_a_long_lease_only_if_its_swap_was_slow_too() {
        for (swap_ms, next) in [(400, (1_350, true)), (2, (500, false))] {
            let lease = &mut lease();
            lease.begin(at(swap_ms), at(0), Term::new(at(0), at(900)));
            assert_eq!(lease.state(), GateState::Open);
            assert_eq!(write(lease, 400, 800), next);
        }
    }

    #[test]
    fn a_slow_store_lengthens_the_lease_until_it_is_fast_again() {
        let lease = &mut lease();
        assert_eq!(write(lease, 0, 400), (500, false));
        assert_eq!(write(lease, 400, 800), (500, false));
        assert_eq!(write(lease, 800, 1_200), (1_350, true));
        assert_eq!(write(lease, 1_200, 1_600), (1_350, true));
        assert_eq!(write(lease, 6_500, 6_502), (1_350, true));
        assert_eq!(write(lease, 6_800, 6_802), (1_050, true), "it covers the last deadline");
        assert_eq!(write(lease, 7_500, 7_502), (500, true));
    }
}
