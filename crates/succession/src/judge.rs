//! The evidence on all three hosts, and the verdicts.

use std::array::from_fn;
use std::time::Duration;

use picket_log::Time;

use crate::as_active::{PEERS_ADVANTAGE, SLOW_MS, Served};
use crate::as_entry::Entries;
use crate::stalls::{MOST_PEERS, SOME_PEERS};
use crate::timers::{HEARING, KEPT_FOR, PROMISED, SILENCE, WELL_FOR};
use crate::{
    Complaints, Connection, Count, Defect, HOSTS, Hearing, LinkTrial, Relays, Seen, Test, Turn,
};

/// Tests in a row that make an active unfit, or a standby fit again.
const CONTRARY_TESTS: u32 = 6;

/// What is found of one host.
#[derive(Clone, Debug, Default)]
pub struct HostVerdict {
    /// Why peers' packets should not enter there.
    pub defect: Option<Defect>,
    /// Whether its relay is of no use, whatever the peers see.
    pub lacks_relay: bool,
    /// The counts on which it would serve better than the active, each with whether the fault is known
    /// not to have come with the lease. For the active: one on which any host might.
    pub betters: Vec<(Count, bool)>,
    /// Whether its links lose packets, the third host is further along the chain, or reaches many more peers.
    pub shortcomings: [bool; 3],
    /// Whether it is the active, and holds output that is about to get out. A successor may lack that.
    pub is_mending: bool,
}

/// A measurement of all hosts, which is made only on suspicion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostTrial {
    /// See [`Hearing`].
    Hearing,
    /// See [`LinkTrial`].
    Links,
    /// It takes the standbys' cores for a moment, which may be shared with whatever starves the active.
    Cpu,
}

/// One instance's judge. Whoever measures one of its public fields keeps that up to date.
#[derive(Default)]
pub struct Judge {
    /// This instance's host.
    pub own: usize,
    /// Once it holds the lease.
    pub turn: Option<Turn>,
    /// Since when its gate has been shut, if it is.
    pub parked_since: Option<Time>,
    /// What the active finds of its own threads.
    pub complaints: Complaints,
    /// The active's connections with its largest peers.
    pub connections: Vec<Connection>,
    /// If peers' packets come through relays, and so take the same way to any active.
    pub relays: Option<Relays>,
    /// When a peer last answered a test.
    pub peer_answered: Time,
    /// The last hearing's end, and what each host found.
    pub hearing: (Time, [Option<Hearing>; HOSTS]),
    /// The same, of a link trial that confirmed another.
    pub link_trial: (Time, Option<LinkTrial>),
    /// The same, of the share of a core that each host's threads get.
    pub cpu_trial: (Time, [Option<f64>; HOSTS]),
    /// Each host's tests, and when they were that old. Our own are dated from the latest.
    pub(crate) hosts: [(Time, Seen); HOSTS],
    pub(crate) entries: Entries,
    pub(crate) served: Served,
    next_trials: [Time; 3],
    is_unfit: bool,
    contrary_tests: u32,
}

impl Judge {
    /// Takes in a test of this host's own. A standby is unfit at its first failure and slow to be fit
    /// again, and the active the other way round.
    pub fn handle_test(&mut self, now: Time, began: Time, test: Test) {
        let mut seen = self.seen(now, self.own);
        // A test that passes ends sooner than one that fails.
        let place = seen.tests.partition_point(|(age, _)| *age < now.since(began));
        seen.tests.insert(place, (now.since(began), test));
        self.hosts[self.own] = (now, seen);
        self.note_service(began, test);

        let is_blind = self.others().iter().any(|&it| self.seen(now, it).shows_peers_closed());
        let passed = test.passes() || is_blind && test.has_source;
        self.contrary_tests = if passed == self.is_unfit { self.contrary_tests + 1 } else { 0 };
        let needed = if self.turn.is_some() != self.is_unfit { CONTRARY_TESTS } else { 1 };
        if self.contrary_tests >= needed {
            (self.is_unfit, self.contrary_tests) = (!passed, 0);
        }
    }

    /// Takes in the answer of `host`, if there was one, to a question that was `asked` then.
    pub fn handle_answer(&mut self, now: Time, asked: Time, host: usize, seen: Option<Seen>) {
        self.hosts[host] = match seen {
            Some(seen) => (now, Seen { round_trip: Some(now.since(asked)), ..seen }),
            None => (self.hosts[host].0, Seen::default()),
        };
    }

    /// The latest tests of `host`. Nothing is known of one that is silent.
    pub fn seen(&self, now: Time, host: usize) -> Seen {
        let (at, seen) = &self.hosts[host];
        let aged = seen.tests.iter().map(|(age, test)| (*age + now.since(*at), *test));
        let seen = Seen { tests: aged.filter(|it| it.0 <= KEPT_FOR).collect(), ..*seen };
        if host != self.own && self.is_silent(now, host) { Seen::default() } else { seen }
    }

    pub(crate) fn is_silent(&self, now: Time, host: usize) -> bool {
        now >= self.hosts[host].0 + SILENCE
    }

    /// The other hosts, the next one first.
    pub fn others(&self) -> [usize; 2] {
        [1, 2].map(|step| (self.own + step) % HOSTS)
    }

    /// The round trip to the nearer of them, if one answers.
    pub fn round_trip_ms(&self, now: Time) -> Option<u32> {
        let trips = self.others().into_iter().filter_map(|host| self.seen(now, host).round_trip);
        trips.min().map(|trip| trip.as_millis() as u32)
    }

    /// Whether this host could serve if it took over.
    pub fn is_fit(&self, now: Time) -> bool {
        !self.is_unfit && self.entries.lossy_for(now, self.own).is_none()
    }

    /// The share that a test may repeat if its first peer answers, without trying the rest.
    ///
    /// A standby must not win the lease with a share that it has not measured. Against a host that
    /// reaches no peer at all, the one answer is proof enough.
    pub fn presumed_share(&self, now: Time) -> Option<f32> {
        let latest = |host| self.seen(now, host).tests.first().map(|(_, test)| *test);
        let ours = latest(self.own).filter(|test| test.stalls.any <= SOME_PEERS)?;
        let last = ours.peers.filter(|last| *last > MOST_PEERS)?;
        let beats = |theirs: Test| {
            theirs.peers.filter(|share| *share > 0.0).is_some_and(|share| {
                last > PEERS_ADVANTAGE * share
                    || theirs.stalls.any > SOME_PEERS && ours.reaches_more_than(share)
            })
        };
        let would_win = self.others().into_iter().filter_map(latest).any(beats);
        (self.turn.is_some() || !would_win).then_some(last)
    }

    /// A trial that the active should begin now. A suspicion that lasts gets ever fewer hearings.
    pub fn poll_trial(&mut self, now: Time) -> Option<HostTrial> {
        let may_yield = self.turn?.is_free(now) || self.complaints.are_new(self.turn?);
        let slow = self.seen(now, self.own).run(|test| test.commit_ms >= SLOW_MS);
        let is_slow = slow.is_some_and(|run| run.first > run.last)
            || self.parked_for(now) >= Duration::from_millis(SLOW_MS.into());
        let pauses = [
            self.entries.suspected_for(now).map(|span| WELL_FOR.min(HEARING + span / 2)),
            is_slow.then_some(SILENCE - HEARING),
            self.complaints.cpu_share.filter(|_| may_yield).map(|_| PROMISED),
        ];
        let due = (0..3).find(|&it| pauses[it].is_some() && now >= self.next_trials[it])?;
        self.next_trials[due] = now + pauses[due]?;
        Some([HostTrial::Hearing, HostTrial::Links, HostTrial::Cpu][due])
    }

    pub(crate) fn hear_again(&mut self, now: Time) {
        self.next_trials[0] = now;
    }

    pub(crate) fn parked_for(&self, now: Time) -> Duration {
        now.since(self.parked_since.unwrap_or(now))
    }

    /// Weighs all that is known. Call it at [each look](crate::timers::LOOK_EVERY).
    pub fn judge(&mut self, now: Time) -> [HostVerdict; HOSTS] {
        let (seen, mut verdicts) = (from_fn(|host| self.seen(now, host)), Default::default());
        self.judge_as_entries(now, &seen, &mut verdicts);
        self.judge_as_actives(now, &seen, &mut verdicts);
        verdicts
    }
}

/// What a trial found, while that counts.
pub(crate) fn lately<T>(now: Time, (at, found): &(Time, T)) -> Option<&T> {
    (now < *at + SILENCE).then_some(found)
}
