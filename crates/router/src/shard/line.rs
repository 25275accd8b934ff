//! Behind a backlog, channels wait in line to check the peer's signature and to make their own.
//!
//! A backlog takes as long as its commitments cost, and each costs a signature for every pending
//! HTLC. A channel that waits here goes on gathering updates, and so does its peer, which cannot
//! sign again until it has our revocation. After an outage a payment's early steps go ahead of its
//! late ones, so the backlog passes through all channels in a few rounds.

use std::time::Duration;

use picket_channel::ChannelKey;

use super::agenda::Agenda;
use crate::{Backlog, Store};

/// For how long a job of each later stage lets new offers go ahead of it.
const FORWARD_WAIT: Duration = Duration::from_millis(1_500);
const FINISH_WAIT: Duration = Duration::from_secs(6);
/// Stages count for this long after a takeover or a slow commit, which ends every parking. Any
/// other backlog comes of too high a rate, and taking in more offers first would only deepen it.
const RECOVERY: Duration = Duration::from_secs(10);
/// One job in so many is taken from the back, so that some payments end while the rounds go on.
const EXPRESS_EVERY: usize = 16;
/// Signatures unanswered at a time, over all shards. More would only queue at the peers.
const ROOM: usize = 768;
/// A peer that has not answered by then stops taking up room.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// Nor does a job wait for room for longer than this past its place, however slow the peers are.
const ROOM_WAIT: Duration = Duration::from_millis(1_500);
/// What a commitment costs by itself, in HTLCs.
const COMMITMENT_COST: usize = 4;
const CROWD_CHANNELS: usize = 12;

/// What a channel waits to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Job {
    Check,
    Sign,
}

/// The earliest step of a payment that a job would take.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    /// Taking in the peer's offers.
    Admit,
    /// Signing for offers, the peer's or ours.
    Forward,
    /// Acknowledgements and outcomes.
    Finish,
}

#[derive(Default)]
pub(super) struct Line {
    /// The HTLCs on this shard's channels.
    pub(super) htlcs: usize,
    pub(super) store: Store,
    /// When the store was last slow, or else the takeover.
    troubled_at: Duration,
    /// This shard's share.
    backlog: Backlog,
    room: usize,
    checks: Agenda,
    signatures: Agenda,
    unanswered: Agenda,
    served: usize,
    spent_this_turn: usize,
}

impl Line {
    /// The line of one of so many shards.
    pub(super) fn new(backlog: Backlog, shards: usize) -> Self {
        let backlog = Backlog { from_htlcs: backlog.from_htlcs / shards, ..backlog };
        Self { backlog, room: ROOM.div_ceil(shards), ..Self::default() }
    }

    /// A channel has one place for each job, however much it owes, and never moves back.
    pub(super) fn join(&mut self, key: ChannelKey, job: Job, stage: Stage, now: Duration) {
        let wait = match stage {
            Stage::Forward if self.is_recovering(now) => FORWARD_WAIT,
            Stage::Finish if self.is_recovering(now) => FINISH_WAIT,
            _ => Duration::ZERO,
        };
        self.waiting(job).insert(key, now + wait);
    }

    pub(super) fn set_store(&mut self, store: Store, now: Duration) {
        self.store = store;
        if store.is_slow {
            self.troubled_at = now;
        }
    }

    pub(super) fn is_recovering(&self, now: Duration) -> bool {
        now < self.troubled_at + RECOVERY
    }

    pub(super) fn begin_turn(&mut self) {
        self.spent_this_turn = 0;
    }

    /// The next job, unless this turn has done its share or the line has to wait.
    pub(super) fn pop(&mut self, now: Duration) -> Option<(ChannelKey, Job)> {
        while self.unanswered.pop(now).is_some() {}
        let is_spent = self.spent_this_turn >= self.backlog.htlcs_per_turn;
        let is_shut = self.lacks_room() && self.overdue_at()? > now;
        if self.has_backlog() && (is_spent || self.store.is_congested || is_shut) {
            return None;
        }
        let is_express = (self.served + 1).is_multiple_of(EXPRESS_EVERY);
        let ((_, key), job) = if is_express {
            self.ends(Agenda::last).max()
        } else {
            self.ends(Agenda::first).min()
        }?;
        self.served += 1;
        self.waiting(job).remove(key);
        Some((key, job))
    }

    /// The channel has checked a commitment of so many `htlcs`.
    pub(super) fn checked(&mut self, key: ChannelKey, htlcs: usize) {
        self.checks.remove(key);
        self.spent_this_turn += COMMITMENT_COST + htlcs;
    }

    /// The channel has signed a commitment of so many `htlcs`.
    pub(super) fn signed(&mut self, key: ChannelKey, htlcs: usize, now: Duration) {
        self.signatures.remove(key);
        self.spent_this_turn += COMMITMENT_COST + htlcs;
        self.unanswered.insert(key, now + ANSWER_WAIT);
    }

    pub(super) fn answered(&mut self, key: ChannelKey) {
        self.unanswered.remove(key);
    }

    pub(super) fn has_backlog(&self) -> bool {
        self.htlcs >= self.backlog.from_htlcs
    }

    /// Whether there is a backlog, on more than a few channels.
    pub(super) fn is_crowded(&self) -> bool {
        let channels = self.checks.len() + self.signatures.len() + self.unanswered.len();
        self.has_backlog() && !self.store.is_slow && channels >= CROWD_CHANNELS
    }

    /// When the line moves even if no peer answers and the store stays as it is.
    pub(super) fn next_move(&self) -> Option<Duration> {
        let overdue_at = self.overdue_at()?;
        if self.has_backlog() && self.store.is_congested {
            self.unanswered.earliest()
        } else if self.has_backlog() && self.lacks_room() {
            self.unanswered.earliest().map(|freed_at| freed_at.min(overdue_at))
        } else {
            Some(Duration::ZERO)
        }
    }

    /// A slow store leaves every signature long unanswered, which then says nothing of the peers.
    fn lacks_room(&self) -> bool {
        !self.store.is_slow && self.unanswered.len() >= self.room
    }

    /// When the first job stops waiting for room.
    fn overdue_at(&self) -> Option<Duration> {
        self.ends(Agenda::first).map(|((place, _), _)| place + ROOM_WAIT).min()
    }

    fn ends<T>(&self, end: impl Fn(&Agenda) -> Option<T>) -> impl Iterator<Item = (T, Job)> {
        let ends = [(end(&self.checks), Job::Check), (end(&self.signatures), Job::Sign)];
        ends.into_iter().filter_map(|(place, job)| Some((place?, job)))
    }

    fn waiting(&mut self, job: Job) -> &mut Agenda {
        match job {
            Job::Check => &mut self.checks,
            Job::Sign => &mut self.signatures,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;
    const SHARDS: usize = 32;
    const SHARD_ROOM: usize = ROOM / SHARDS;

    /// A shard with a backlog, where a hundred channels wait to sign outcomes.
    fn line() -> Line {
        let mut line = Line::new(Backlog::default(), SHARDS);
        line.htlcs = line.backlog.from_htlcs;
        (0..100).for_each(|key| line.join(ChannelKey(key), Job::Sign, Stage::Finish, START));
        line
    }

    /// Takes one turn, in which each commitment has so many HTLCs.
    fn turn(line: &mut Line, htlcs: usize, now: Duration) -> Vec<u64> {
        line.begin_turn();
        let serve = || {
            let (key, job) = line.pop(now)?;
            match job {
                Job::Check => line.checked(key, htlcs),
                Job::Sign => line.signed(key, htlcs, now),
            }
            Some(key.0)
        };
        std::iter::from_fn(serve).collect()
    }

    fn turns(line: &mut Line, now: Duration) -> Vec<u64> {
        (0..100).flat_map(|_| turn(line, 0, now)).collect()
    }

    #[test]
    fn nobody_waits_without_a_backlog_or_for_room_on_a_slow_store() {
        let mut quiet = line();
        quiet.htlcs -= 1;
        assert_eq!(turn(&mut quiet, 966, START).len(), 100);
        let mut slow = Line { store: Store { is_slow: true, ..Store::default() }, ..line() };
        assert_eq!(turns(&mut slow, START).len(), 100);
    }

    #[test]
    fn nothing_is_added_to_a_congested_log() {
        let mut line = Line {
            store: Store { is_slow: true, is_congested: true, ..Store::default() },
            ..line()
        };
        line.join(ChannelKey(100), Job::Check, Stage::Admit, START);
        assert_eq!((turns(&mut line, START), line.next_move()), (vec![], None));
    }

    #[test]
    fn a_turn_ends_after_its_share_and_asks_for_the_next_at_once() {
        let mut line = line();
        assert_eq!(turn(&mut line, 966, START), [0]);
        assert_eq!(line.next_move(), Some(START));
    }

    #[test]
    fn each_answer_lets_one_channel_sign_and_forwards_go_first() {
        let mut line = line();
        assert_eq!(turns(&mut line, START).len(), SHARD_ROOM);
        line.join(ChannelKey(50), Job::Sign, Stage::Forward, START);
        line.answered(ChannelKey(0));
        assert_eq!(turns(&mut line, START), [50]);
    }

    #[test]
    fn offers_go_first_but_not_ahead_of_what_has_waited_long() {
        let mut line = line();
        line.join(ChannelKey(100), Job::Check, Stage::Admit, FINISH_WAIT / 2);
        line.join(ChannelKey(101), Job::Check, Stage::Admit, FINISH_WAIT * 3 / 2);
        assert_eq!(turns(&mut line, FINISH_WAIT * 3 / 2)[..3], [100, 0, 1]);
    }

    #[test]
    fn offers_go_first_only_after_a_takeover_or_a_slow_commit() {
        let late = 10 * RECOVERY;
        for (slow_at, now, first) in [
            (None, START, 1),
            (None, late, 0),
            (Some(late - RECOVERY / 2), late, 1),
            (Some(late - RECOVERY), late, 0),
        ] {
            let mut line = Line::new(Backlog::default(), SHARDS);
            if let Some(at) = slow_at {
                line.set_store(Store { is_slow: true, ..Store::default() }, at);
            }
            line.set_store(Store::default(), now);
            line.join(ChannelKey(0), Job::Check, Stage::Finish, now);
            line.join(ChannelKey(1), Job::Check, Stage::Admit, now);
            assert_eq!(turns(&mut line, now)[0], first);
        }
    }

    #[test]
    fn some_outcomes_pass_a_flood_of_offers() {
        let mut line = line();
        (100..1_000).for_each(|key| line.join(ChannelKey(key), Job::Check, Stage::Admit, START));
        assert_eq!(turns(&mut line, START).iter().position(|key| *key < 100), Some(15));
    }

    #[test]
    fn a_hot_channel_goes_to_the_back_after_each_signature() {
        let (mut line, hot, later) = (line(), ChannelKey(0), Duration::from_millis(1));
        turns(&mut line, START);
        line.answered(hot);
        line.join(hot, Job::Sign, Stage::Finish, later);
        assert_eq!(turns(&mut line, later), [SHARD_ROOM as u64 - 1]);
    }

    #[test]
    fn peers_that_never_answer_hold_up_the_others_for_a_bounded_time() {
        for (stage, bound) in [(Stage::Admit, ROOM_WAIT), (Stage::Finish, FINISH_WAIT + ROOM_WAIT)]
        {
            let mut line = line();
            (0..1_000).for_each(|key| line.join(ChannelKey(key), Job::Sign, stage, START));
            let (mut signed, mut now) = (0, START);
            while let Some(next) = line.next_move() {
                now = now.max(next);
                signed += turns(&mut line, now).len();
            }
            assert_eq!((signed, now), (1_000, bound));
        }
    }
}
