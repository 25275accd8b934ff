//! Behind a backlog, channels wait in line to check the peer's signature and to make their own.
//!
//! A backlog takes as long as its commitments cost, and each costs a signature for every pending
//! HTLC. A channel that waits here goes on gathering updates, and so does its peer, which cannot
//! sign again until it has our revocation. [`order`](super::order) says who goes first.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::ChannelKey;

use super::agenda::Agenda;
use crate::{Backlog, Store};

/// A shard is behind once its first job has waited this long.
pub(crate) const BEHIND: Duration = Duration::from_millis(250);
/// What a commitment costs by itself, in HTLCs.
pub(super) const COMMITMENT_COST: usize = 4;
const CROWD_JOBS: usize = 12;
/// Time for another host to verify a signature. It gets as long as the line's lag, within these
/// bounds: a hub's offers alone take more than the first, and a secret stays unlogged for that time.
const SHORTLY: Duration = Duration::from_millis(40);
const LONGEST_MOMENT: Duration = Duration::from_millis(400);

/// With so many signatures unanswered the peers are the bottleneck, and no job goes ahead of its
/// turn. The queue then forms here, where it is in order and gathers updates.
const MOST_UNANSWERED: usize = 100;
/// A silent peer counts for no longer.
const UNANSWERED_FOR: Duration = Duration::from_secs(1);

/// What a channel waits to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Job {
    Check,
    Sign,
}

#[derive(Default)]
pub(super) struct Line {
    /// The HTLCs on this shard's channels.
    pub(super) htlcs: usize,
    pub(super) store: Store,
    /// When payments last piled up: in this line, on a slow store, in an outage or in the takeover.
    pub(super) behind_at: Duration,
    /// This shard's share.
    backlog: Backlog,
    /// Every job, by its arrival.
    arrivals: Agenda<(ChannelKey, Job)>,
    /// The jobs that may be done now, by their turn.
    ready: Agenda<(ChannelKey, Job)>,
    /// The others, which are checks: when each is ready at the latest, and its turn.
    coming: BTreeMap<ChannelKey, (Duration, Duration)>,
    /// When each signature stops counting as unanswered.
    pub(super) unanswered: Agenda,
    now: Duration,
    spent_this_turn: usize,
}

impl Line {
    /// The line of one of so many shards.
    pub(super) fn new(backlog: Backlog, shards: usize) -> Self {
        let backlog = Backlog { from_htlcs: backlog.from_htlcs / shards, ..backlog };
        Self { backlog, ..Self::default() }
    }

    /// A channel has one place for each job, however much it owes, and never moves back.
    pub(super) fn join(&mut self, key: ChannelKey, job: Job, at: Duration, gives_way: Duration) {
        self.arrivals.insert((key, job), at);
        self.ready.insert((key, job), at + gives_way);
    }

    /// As [`join`](Self::join), for a check that another host gets a moment to make.
    pub(super) fn check_shortly(&mut self, key: ChannelKey, now: Duration, gives_way: Duration) {
        self.arrivals.insert((key, Job::Check), now);
        let moment = self.lag(now).clamp(SHORTLY, LONGEST_MOMENT);
        self.coming.insert(key, (now + moment, now + gives_way));
    }

    /// The jobs that the channel has in line go ahead of all others.
    pub(super) fn put_first(&mut self, key: ChannelKey) {
        for job in [Job::Check, Job::Sign].map(|job| (key, job)) {
            if self.ready.contains(job) {
                self.ready.insert(job, Duration::ZERO);
            }
        }
        self.coming.entry(key).and_modify(|(_, turn)| *turn = Duration::ZERO);
    }

    pub(super) fn is_coming(&self, key: ChannelKey) -> bool {
        self.coming.contains_key(&key)
    }

    /// Ends that moment with the next turn, for the checks that have been made.
    pub(super) fn hasten(&mut self, is_made: impl Fn(ChannelKey) -> bool) {
        let made = self.coming.iter_mut().filter(|(key, _)| is_made(**key));
        made.for_each(|(_, (ready_at, _))| *ready_at = Duration::ZERO);
    }

    /// Gives the checks whose moment has ended.
    pub(super) fn begin_turn(&mut self, now: Duration) -> Vec<ChannelKey> {
        (self.now, self.spent_this_turn) = (now, 0);
        while self.unanswered.pop(now).is_some() {}
        if self.store.is_slow || self.lag(now) > BEHIND {
            self.behind_at = now;
        }
        let ended = self.coming.extract_if(.., |_, (ready_at, _)| *ready_at <= now);
        let make_ready = |(key, (_, turn))| {
            self.ready.insert((key, Job::Check), turn);
            key
        };
        ended.map(make_ready).collect()
    }

    /// The next job, unless this turn has done its share or the log has no room.
    pub(super) fn first(&self) -> Option<(ChannelKey, Job)> {
        let is_spent = self.has_backlog() && self.spent_this_turn >= self.backlog.htlcs_per_turn;
        self.ready
            .first()
            .filter(|_| !is_spent && !self.is_held() && self.waits_for_peers().is_none())
    }

    pub(super) fn leave(&mut self, key: ChannelKey, job: Job) {
        self.arrivals.remove((key, job));
        self.ready.remove((key, job));
        if job == Job::Check {
            self.coming.remove(&key);
        }
    }

    /// The channel has done `job`, in its turn or ahead of it, on a commitment of so many `htlcs`.
    pub(super) fn done(&mut self, key: ChannelKey, job: Job, htlcs: usize) {
        self.leave(key, job);
        self.spent_this_turn += COMMITMENT_COST + htlcs;
        if job == Job::Sign && self.has_backlog() {
            self.unanswered.insert(key, self.now + UNANSWERED_FOR);
        }
    }

    /// How long the first job has waited.
    pub(super) fn lag(&self, now: Duration) -> Duration {
        now.saturating_sub(self.arrivals.earliest().unwrap_or(now))
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.htlcs >= self.backlog.from_htlcs
    }

    /// Whether there is a backlog, and the line is long.
    pub(super) fn is_behind(&self) -> bool {
        self.has_backlog() && self.lag(self.now) > BEHIND
    }

    /// Whether there is a backlog, on more than a few channels.
    pub(super) fn is_crowded(&self) -> bool {
        self.has_backlog() && !self.store.is_slow && self.arrivals.len() >= CROWD_JOBS
    }

    /// When the line moves if the store stays as it is.
    pub(super) fn next_move(&self) -> Option<Duration> {
        let coming = self.coming.values().map(|(ready_at, _)| *ready_at).min();
        let ready = self.waits_for_peers().or(self.ready.first().map(|_| self.now));
        ready.into_iter().chain(coming).min().filter(|_| !self.is_held())
    }

    /// Until when the first job waits, unless peers answer sooner. On a slow store they cannot.
    fn waits_for_peers(&self) -> Option<Duration> {
        let turn = self.ready.earliest().filter(|turn| *turn > self.now)?;
        let must_wait = self.unanswered.len() >= MOST_UNANSWERED && !self.store.is_slow;
        must_wait.then(|| self.unanswered.earliest().map_or(turn, |at| at.min(turn)))
    }

    fn is_held(&self) -> bool {
        self.has_backlog() && self.store.is_congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;
    const SECOND: Duration = Duration::from_secs(1);

    /// A shard with a backlog, where a hundred channels wait to sign.
    fn line() -> Line {
        let mut line = Line::new(Backlog::default(), 4);
        line.htlcs = line.backlog.from_htlcs;
        (0..100).for_each(|key| line.join(ChannelKey(key), Job::Sign, START, Duration::ZERO));
        line
    }

    /// Takes one turn, in which each commitment has so many HTLCs.
    fn turn(line: &mut Line, htlcs: usize, now: Duration) -> Vec<u64> {
        line.begin_turn(now);
        let serve = || {
            let (key, job) = line.first()?;
            line.done(key, job, htlcs);
            Some(key.0)
        };
        std::iter::from_fn(serve).collect()
    }

    #[test]
    fn nobody_waits_without_a_backlog() {
        let mut quiet = line();
        quiet.htlcs -= 1;
        assert_eq!(turn(&mut quiet, 966, START).len(), 100);
    }

    #[test]
    fn nothing_is_added_to_a_congested_log() {
        let mut line = Line { store: Store { is_congested: true, ..Store::default() }, ..line() };
        assert_eq!((turn(&mut line, 0, START), line.next_move()), (vec![], None));
    }

    #[test]
    fn a_turn_ends_after_its_share_and_asks_for_the_next_at_once() {
        let mut line = line();
        assert_eq!(turn(&mut line, 966, START), [0]);
        assert_eq!(line.next_move(), Some(START));
    }

    #[test]
    fn a_hot_channel_goes_to_the_back_after_each_signature_and_a_waiting_one_keeps_its_place() {
        let (mut line, later) = (line(), Duration::from_millis(1));
        assert_eq!(turn(&mut line, 966, START), [0]);
        [0, 1]
            .into_iter()
            .for_each(|key| line.join(ChannelKey(key), Job::Sign, later, Duration::ZERO));
        let order: Vec<u64> = (0..100).flat_map(|_| turn(&mut line, 966, later)).collect();
        assert_eq!(order, (1..100).chain([0]).collect::<Vec<_>>());
    }

    #[test]
    fn a_job_gives_way_to_later_ones_only_for_its_time() {
        let mut line = Line { htlcs: usize::MAX, ..Line::new(Backlog::default(), 1) };
        for (key, (at, gives_way)) in (0..).zip([(0, 3), (1, 0), (4, 0)]) {
            line.join(ChannelKey(key), Job::Sign, at * SECOND, gives_way * SECOND);
        }
        assert_eq!(turn(&mut line, 0, 4 * SECOND), [1, 0, 2]);
    }

    #[test]
    fn a_signature_that_is_verified_elsewhere_is_left_alone_for_a_moment() {
        let mut line = Line::default();
        line.check_shortly(ChannelKey(0), START, Duration::ZERO);
        assert_eq!((turn(&mut line, 0, START), line.next_move()), (vec![], Some(SHORTLY)));
        line.check_shortly(ChannelKey(1), START, Duration::ZERO);
        line.hasten(|key| key == ChannelKey(1));
        assert_eq!(turn(&mut line, 0, START), [1]);
        assert_eq!(turn(&mut line, 0, SHORTLY), [0]);
    }

    #[test]
    fn that_moment_grows_with_the_lag_up_to_a_bound() {
        for (lag_ms, moment_ms) in [(10, 40), (300, 300), (5_000, 400)] {
            let (mut line, ms) = (line(), Duration::from_millis);
            line.check_shortly(ChannelKey(100), ms(lag_ms), Duration::ZERO);
            assert_eq!(line.begin_turn(ms(lag_ms + moment_ms - 1)), []);
            assert_eq!(line.begin_turn(ms(lag_ms + moment_ms)), [ChannelKey(100)]);
        }
    }

    #[test]
    fn a_channel_that_is_put_first_passes_the_line_with_the_jobs_that_it_has() {
        let mut line = Line { htlcs: usize::MAX, ..Line::new(Backlog::default(), 1) };
        (0..3).for_each(|key| line.join(ChannelKey(key), Job::Sign, SECOND, Duration::ZERO));
        line.check_shortly(ChannelKey(3), SECOND, Duration::ZERO);
        [2, 3, 4].into_iter().for_each(|key| line.put_first(ChannelKey(key)));
        assert_eq!(turn(&mut line, 0, 2 * SECOND), [2, 3, 0, 1]);
    }

    #[test]
    fn slow_peers_hold_jobs_back_until_they_answer_or_for_a_second_and_never_past_their_turn() {
        let backlog = Backlog { from_htlcs: 0, htlcs_per_turn: usize::MAX, allowance: 0 };
        let mut line = Line::new(backlog, 1);
        (0..999).for_each(|key| line.join(ChannelKey(key), Job::Sign, START, 3 * SECOND));
        assert_eq!(turn(&mut line, 0, SECOND).len(), MOST_UNANSWERED);
        assert_eq!(line.next_move(), Some(2 * SECOND));
        line.unanswered.remove(ChannelKey(0));
        assert_eq!(turn(&mut line, 0, SECOND).len(), 1);
        assert_eq!(turn(&mut line, 0, 2 * SECOND).len(), MOST_UNANSWERED);
        turn(&mut line, 0, 3 * SECOND);
        assert_eq!(line.next_move(), None);
    }

    #[test]
    fn a_long_wait_is_remembered() {
        let (mut line, late) = (line(), 20 * SECOND);
        assert_eq!(line.behind_at, START);
        assert_eq!(line.lag(late), late);
        while !turn(&mut line, 0, late).is_empty() {}
        turn(&mut line, 0, 2 * late);
        assert_eq!(line.behind_at, late);
    }
}
