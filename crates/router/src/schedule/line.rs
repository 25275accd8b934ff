//! Behind a backlog, channels wait in line to check the peer's signature and to make their own.
//!
//! A backlog takes as long as its commitments cost, and each costs a signature for every pending
//! HTLC. A channel that waits here goes on gathering updates, and so does its peer, which cannot
//! sign again until it has our revocation. The line is in order of arrival: `journal/overload.md`
//! compares that with priorities.

use std::time::Duration;

use picket_channel::ChannelKey;

use super::agenda::Agenda;
use crate::{Backlog, Store};

/// A shard is behind once its first job has waited this long.
pub(super) const BEHIND: Duration = Duration::from_millis(250);
/// The payments of a backlog may go on ending for this long after the line has caught up.
const AFTERMATH: Duration = Duration::from_secs(10);
/// What a commitment costs by itself, in HTLCs.
const COMMITMENT_COST: usize = 4;
const CROWD_JOBS: usize = 12;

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
    /// When the shard was last behind or the store slow, or else the takeover.
    behind_at: Duration,
    /// This shard's share.
    backlog: Backlog,
    jobs: Agenda<(ChannelKey, Job)>,
    spent_this_turn: usize,
}

impl Line {
    /// The line of one of so many shards.
    pub(super) fn new(backlog: Backlog, shards: usize) -> Self {
        let backlog = Backlog { from_htlcs: backlog.from_htlcs / shards, ..backlog };
        Self { backlog, ..Self::default() }
    }

    /// A channel has one place for each job, however much it owes, and never moves back.
    pub(super) fn join(&mut self, key: ChannelKey, job: Job, now: Duration) {
        self.jobs.insert((key, job), now);
    }

    pub(super) fn begin_turn(&mut self, now: Duration) {
        self.spent_this_turn = 0;
        if self.store.is_slow || self.lag(now) > BEHIND {
            self.behind_at = now;
        }
    }

    /// The next job, unless this turn has done its share or the log has no room.
    pub(super) fn first(&self) -> Option<(ChannelKey, Job)> {
        let is_spent = self.has_backlog() && self.spent_this_turn >= self.backlog.htlcs_per_turn;
        self.jobs.first().filter(|_| !is_spent && !self.is_held())
    }

    pub(super) fn leave(&mut self, key: ChannelKey, job: Job) {
        self.jobs.remove((key, job));
    }

    /// The channel has done `job`, in its turn or ahead of it, on a commitment of so many `htlcs`.
    pub(super) fn done(&mut self, key: ChannelKey, job: Job, htlcs: usize) {
        self.leave(key, job);
        self.spent_this_turn += COMMITMENT_COST + htlcs;
    }

    /// How long the first job has waited.
    pub(super) fn lag(&self, now: Duration) -> Duration {
        now.saturating_sub(self.jobs.earliest().unwrap_or(now))
    }

    /// Whether payments have lately piled up: in this line, on a slow store or during a takeover.
    pub(super) fn was_behind(&self, now: Duration) -> bool {
        now < self.behind_at + AFTERMATH
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.htlcs >= self.backlog.from_htlcs
    }

    /// Whether there is a backlog, on more than a few channels.
    pub(super) fn is_crowded(&self) -> bool {
        self.has_backlog() && !self.store.is_slow && self.jobs.len() >= CROWD_JOBS
    }

    /// When the line moves if the store stays as it is.
    pub(super) fn next_move(&self) -> Option<Duration> {
        self.jobs.earliest().filter(|_| !self.is_held())
    }

    fn is_held(&self) -> bool {
        self.has_backlog() && self.store.is_congested
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    /// A shard with a backlog, where a hundred channels wait to sign.
    fn line() -> Line {
        let mut line = Line::new(Backlog::default(), 4);
        line.htlcs = line.backlog.from_htlcs;
        (0..100).for_each(|key| line.join(ChannelKey(key), Job::Sign, START));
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
        [0, 1].into_iter().for_each(|key| line.join(ChannelKey(key), Job::Sign, later));
        let order: Vec<u64> = (0..100).flat_map(|_| turn(&mut line, 966, later)).collect();
        assert_eq!(order, (1..100).chain([0]).collect::<Vec<_>>());
    }

    #[test]
    fn a_long_wait_is_remembered_for_a_while() {
        let (mut line, late) = (line(), 2 * AFTERMATH);
        assert!(line.was_behind(START) && !line.was_behind(late));
        turn(&mut line, 0, late);
        assert_eq!(line.lag(late), late);
        assert!(line.was_behind(late + AFTERMATH / 2) && !line.was_behind(late + AFTERMATH));
    }
}
