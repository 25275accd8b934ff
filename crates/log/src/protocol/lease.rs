//! The holder's side of the lease: how long it asks for, and when the gate is open.

use std::mem::{replace, take};
use std::time::Duration;

use super::health::Health;
use crate::{GateState, Gatekeeper, Time, Timings};

/// A holder whose epoch nobody has challenged keeps its peers so many times as long. Beyond that, a
/// peer's TCP would have backed off so far that a new connection is quicker.
const UNCHALLENGED_PATIENCE: u32 = 4;

/// How long a late renewal keeps the lease at its wary length.
const WARY_FOR: Duration = Duration::from_secs(3_600);

/// A batch releases messages in proportion to its size. The peers, and four cores of ours, need about
/// this long for the answers to each byte of it.
const ANSWERING_PER_BYTE: Duration = Duration::from_nanos(125);

/// What a write may take that meets a sync under way, on a store with this `pace`.
pub(super) fn two_syncs(pace: Duration) -> Duration {
    pace * 9 / 4
}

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
    /// Whether other hosts answer, and know of no later epoch.
    pub is_unchallenged: bool,
    /// Whether the gate has been shut for so long that the holder counts as offline.
    pub is_long_parked: bool,
    /// Until when the lease has at least its wary length.
    pub wary_until: Time,
    /// The size of the latest write's batch.
    pub batch_bytes: usize,
    timings: Timings,
    deadline: Time,
    /// On a store that crawls, standbys see each head seconds after it was sent, and count its lease from then.
    unprobed_until: Time,
    /// `None` while the gate is open.
    parked_since: Option<Time>,
    health: Health,
    advanced: Time,
    /// The longest that this thread went without running, since the last renewal.
    longest_pause: Duration,
}

impl Lease {
    pub fn new(now: Time, timings: Timings, keeper: Gatekeeper) -> Self {
        let (deadline, parked_since) = (Time::default(), Some(now));
        Self {
            keeper,
            parkings: 0,
            is_unchallenged: false,
            is_long_parked: false,
            timings,
            deadline,
            unprobed_until: Time::default(),
            parked_since,
            health: Health::default(),
            wary_until: Time::default(),
            batch_bytes: 0,
            advanced: now,
            longest_pause: Duration::ZERO,
        }
    }

    /// Takes up the term of the swap. If that was slow, so is the store still, at its `pace` or worse.
    pub fn begin(&mut self, now: Time, first_sent: Time, term: Term, pace: Duration) {
        self.renew(now, first_sent, term);
        if self.is_store_slow() && !pace.is_zero() {
            self.health = Health::inherited(pace.min(now.since(first_sent)), now);
        }
    }

    pub fn state(&self) -> GateState {
        self.keeper.gate().state()
    }

    /// The term for a head that is first sent now. It never ends before that of the head which it replaces,
    /// since the holder may be acting on that one when a standby sees the new head.
    pub fn next_term(&self, now: Time, in_flight: Option<Term>) -> Term {
        let length = self.timings.lease_for(self.health.term() + self.answering());
        let length =
            if now < self.wary_until { length.max(self.timings.wary_lease) } else { length };
        Term::new(now, in_flight.map_or(self.deadline, |it| it.deadline).max(now + length))
    }

    /// The time that the latest commit shows a slow store to need, and zero on a healthy one.
    pub fn pace(&self) -> Duration {
        let longest = (self.timings.longest_lease / 4).max(self.health.steady());
        if self.is_store_slow() { self.health.likely().min(longest) } else { Duration::ZERO }
    }

    /// How much longer a slow store's next write waits, for the answers to a large batch.
    fn answering(&self) -> Duration {
        (ANSWERING_PER_BYTE * self.batch_bytes as u32).min(self.pace() / 3)
    }

    /// Until when the holder may hold back the write that follows one that it sent at `sent`.
    pub fn unhurried_until(&self, sent: Time) -> Time {
        sent + self.spare(sent).min(self.pace() * 5 / 4 + self.answering())
    }

    /// Until when it holds back that one's copies. Sent before a crowded write has committed, they would
    /// crowd the next, and so on.
    pub fn uncopied_until(&self, sent: Time) -> Time {
        let spare = self.spare(sent).max(self.unprobed_until.since(sent));
        sent + spare.min(two_syncs(self.pace()))
    }

    /// The time from `sent` until standbys may begin to probe. They then count on the usual resends.
    fn spare(&self, sent: Time) -> Duration {
        self.deadline.since(sent + self.timings.probed_before_deadline())
    }

    /// What the next commit probably takes.
    pub fn commit_time(&self) -> Duration {
        self.health.likely()
    }

    pub fn is_store_slow(&self) -> bool {
        self.health.is_slow()
    }

    /// Takes up the term of a head that has committed. A late commit leaves the gate shut.
    pub fn renew(&mut self, now: Time, first_sent: Time, term: Term) {
        if !self.health.has_counted_stall_of(first_sent) {
            self.note_if_late(now, first_sent);
            self.health.committed(now, first_sent);
        }
        self.deadline = term.deadline;
        let length = Duration::from_millis(term.length_ms.into());
        self.unprobed_until =
            if self.health.crawls() { now + length * 7 / 8 } else { Time::default() };
        if !self.is_running_out(now) {
            if let Some(since) = self.parked_since.take() {
                tracing::info!(shut_ms = now.since(since).as_millis() as u64, "gate open");
            }
            self.is_long_parked = false;
            self.keeper.open_until(self.deadline);
        }
    }

    /// The pause tells a host that did not run this thread from a slow store.
    fn note_if_late(&mut self, now: Time, first_sent: Time) {
        self.note_running(now);
        let (left, paused) = (self.deadline.since(now), take(&mut self.longest_pause));
        if left < self.timings.close_call() && self.deadline != Time::default() {
            self.wary_until = self.wary_until.max(now + WARY_FOR);
            let [left_ms, commit_ms, paused_ms] =
                [left, now.since(first_sent), paused].map(|span| span.as_millis() as u64);
            tracing::info!(left_ms, commit_ms, paused_ms, "a renewal was late");
        }
    }

    fn note_running(&mut self, now: Time) {
        self.longest_pause = self.longest_pause.max(now.since(replace(&mut self.advanced, now)));
    }

    /// Parks in time, if no renewal has come.
    pub fn advance(&mut self, now: Time) {
        self.note_running(now);
        if self.parked_since.is_none() && self.is_running_out(now) {
            self.park(now);
            self.parkings += 1;
            tracing::warn!("parked: the lease could not be renewed in time");
        } else if self.parked_since.is_some() {
            self.park(now);
        }
    }

    pub fn park(&mut self, now: Time) {
        let parked = now.since(*self.parked_since.get_or_insert(now));
        let patience = if self.is_unchallenged { UNCHALLENGED_PATIENCE } else { 1 };
        self.is_long_parked = parked >= self.timings.offline_after;
        if parked < patience * self.timings.offline_after {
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
        let term = lease.next_term(at(sent_ms), None);
        lease.advance(at(answered_ms));
        lease.renew(at(answered_ms), at(sent_ms), term);
        (term.length_ms, lease.state() == GateState::Open)
    }

    /// Commits quickly every 75 ms, and returns the last length.
    fn renewals(lease: &mut Lease, from_ms: u64, until_ms: u64) -> u32 {
        let lengths = (from_ms..until_ms).step_by(75).map(|ms| write(lease, ms, ms + 2).0);
        lengths.last().unwrap()
    }

    #[test]
    fn one_stall_parks_the_holder_and_lengthens_the_lease_only_a_little_and_briefly() {
        let lease = &mut lease();
        assert_eq!(write(lease, 0, 2), (500, true));
        assert_eq!(write(lease, 2, 30_000), (500, false));
        assert_eq!(write(lease, 30_000, 30_002), (1_650, true));
        assert_eq!(renewals(lease, 30_075, 32_300), 500);
    }

    #[test]
    fn a_late_renewal_lengthens_the_shortest_lease_for_an_hour() {
        let timings = Timings::with_lease(Timings::SHORTEST_LEASE);
        let lease = &mut Lease { timings, ..lease() };
        assert_eq!(renewals(lease, 0, 1_000), 200);
        assert_eq!(write(lease, 1_100, 1_102), (200, true));
        assert_eq!(renewals(lease, 1_150, 3_600_000), 300);
        assert_eq!(renewals(lease, 3_600_050, 3_602_000), 200);
    }

    #[test]
    fn a_successor_keeps_a_long_lease_only_if_its_swap_was_slow_too() {
        for (swap_ms, next) in [(400, (2_150, true)), (2, (500, false))] {
            let lease = &mut lease();
            lease.renew(at(swap_ms), at(0), Term::new(at(0), at(900)));
            assert_eq!(lease.state(), GateState::Open);
            assert_eq!(write(lease, 400, 800), next);
        }
    }

    #[test]
    fn the_first_slow_commit_lengthens_the_lease_until_the_store_is_fast_again() {
        let lease = &mut lease();
        assert_eq!(write(lease, 0, 400), (500, false));
        assert_eq!(write(lease, 400, 800), (2_150, true));
        assert_eq!(write(lease, 800, 1_900), (1_750, true));
        assert_eq!(write(lease, 1_900, 3_000).0, 2_390);
        assert_eq!(write(lease, 3_000, 4_100), (3_450, true));
        assert_eq!(write(lease, 4_100, 4_102), (3_450, true));
        assert_eq!(renewals(lease, 4_175, 5_100), 2_546, "it covers the last deadline");
        assert_eq!(renewals(lease, 5_150, 7_600), 500);
    }

    #[test]
    #[should_panic(expected = "known bug stack 2")]
    fn the_gate_opens_although_each_commit_takes_three_syncs_of_2_s() {
        let lease = &mut lease();
        let mut opens = (0..9).map(|it| write(lease, it * 6_000, (it + 1) * 6_000).1);
        assert!(opens.any(|is_open| is_open), "known bug stack 2");
    }

    #[test]
    fn a_store_that_crawls_gets_copies_only_just_before_the_probes_and_no_lease_over_5_s() {
        let lease = &mut lease();
        let waits_ms = [0, 4_000, 8_000].map(|sent_ms| {
            assert!(write(lease, sent_ms, sent_ms + 4_000).0 <= 5_000);
            let now = at(sent_ms + 4_000);
            assert!(lease.next_term(now, None).length_ms <= 5_000, "a successor waits it out");
            lease.uncopied_until(now).since(now).as_millis()
        });
        assert_eq!(waits_ms, [0, 0, 4_375]);
    }

    #[test]
    fn commits_that_keep_taking_seconds_get_a_lease_that_outlasts_them() {
        for took_ms in [1_600, 2_000, 3_000, 4_500] {
            let lease = &mut lease();
            let opens = (0..9).map(|it| write(lease, it * took_ms, (it + 1) * took_ms).1);
            assert!(opens.skip(2).all(|is_open| is_open), "with commits of {took_ms} ms");
        }
    }

    #[test]
    fn a_slow_store_waits_for_the_answers_to_a_large_batch_and_the_lease_covers_that() {
        let wait_and_length_ms = |took_ms: u64, batch_bytes| {
            let lease = &mut Lease { batch_bytes, ..lease() };
            let lengths = (0..9).map(|it| write(lease, it * took_ms, (it + 1) * took_ms).0);
            let length_ms = lengths.last().unwrap();
            (lease.unhurried_until(at(8 * took_ms)).since(at(9 * took_ms)).as_millis(), length_ms)
        };
        assert_eq!(wait_and_length_ms(300, 0), (75, 1_050));
        assert_eq!(wait_and_length_ms(300, 400_000), (125, 1_100));
        assert_eq!(wait_and_length_ms(300, 1_400_000), (175, 1_150));
        assert_eq!(wait_and_length_ms(20, 1_400_000), (0, 500));
    }

    /// While a write is late by the last head, the standbys' probes keep the disk busy, and the next
    /// write waits for two syncs.
    #[test]
    fn a_disk_that_turns_slow_parks_the_holder_once_and_its_probes_do_not_double_the_lease() {
        for sync_ms in [200, 300, 400, 500] {
            let timings = Timings::with_lease(Timings::SHORTEST_LEASE);
            let lease = &mut Lease { timings, ..lease() };
            write(lease, 0, 2);
            let (mut sent_ms, mut is_probed, mut lengths_ms) = (2, false, Vec::new());
            for _ in 0..8 {
                let answered_ms = sent_ms + if is_probed { 2 * sync_ms + 40 } else { sync_ms };
                is_probed = at(answered_ms) + timings.probed_before_deadline() >= lease.deadline;
                lengths_ms.push(u64::from(write(lease, sent_ms, answered_ms).0));
                sent_ms = answered_ms;
            }
            assert_eq!(lease.parkings, 1, "{lengths_ms:?}");
            assert!(lengths_ms[3..].iter().all(|&ms| ms == 3 * sync_ms + 60), "{lengths_ms:?}");
        }
    }

    #[test]
    fn a_parked_holder_keeps_its_peers_longer_while_nobody_has_challenged_it() {
        for (is_unchallenged, offline_at_ms) in [(false, 3_000), (true, 12_000)] {
            let mut lease = Lease { is_unchallenged, ..lease() };
            lease.advance(at(offline_at_ms - 1));
            assert_eq!((lease.state(), lease.is_long_parked), (GateState::Parked, is_unchallenged));
            lease.advance(at(offline_at_ms));
            assert_eq!((lease.state(), lease.is_long_parked), (GateState::Offline, true));
        }
    }
}
