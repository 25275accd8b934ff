//! Behind a backlog, channels wait in line to sign.
//!
//! A backlog takes as long as its commitments cost, and one more signature would only queue behind
//! those that are unanswered. A channel that waits here instead goes on gathering updates, so that
//! fewer commitments are needed. Each channel has one place in the line, however much it owes.

use std::time::Duration;

use picket_channel::ChannelKey;

use super::agenda::Agenda;

/// Over all shards. With fewer, unanswered signatures show only that the peers are far away.
const BACKLOG_HTLCS: usize = 6_000;
/// Enough to keep a worker busy.
const ROOM: usize = 24;
/// A peer that has not answered by then stops taking up room.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// After this long a channel signs, room or not. The difference lets forwards go ahead.
const LONGEST_WAIT_WITH_FORWARDS: Duration = Duration::from_millis(750);
const LONGEST_WAIT: Duration = Duration::from_millis(1_500);

pub(super) struct Line {
    /// The HTLCs on this shard's channels.
    pub(super) htlcs: usize,
    /// Slow commits gather updates by themselves, and leave every signature long unanswered.
    pub(super) is_store_slow: bool,
    backlog_htlcs: usize,
    waiting: Agenda,
    unanswered: Agenda,
}

impl Line {
    /// The line of one of so many shards.
    pub(super) fn new(shards: usize) -> Self {
        Self {
            htlcs: 0,
            is_store_slow: false,
            backlog_htlcs: BACKLOG_HTLCS / shards,
            waiting: Agenda::default(),
            unanswered: Agenda::default(),
        }
    }

    pub(super) fn join(&mut self, key: ChannelKey, has_forwards: bool, now: Duration) {
        let wait = if has_forwards { LONGEST_WAIT_WITH_FORWARDS } else { LONGEST_WAIT };
        self.waiting.insert(key, now + wait);
    }

    /// The next channel to sign, if there is room or it has waited long enough.
    pub(super) fn pop(&mut self, now: Duration) -> Option<ChannelKey> {
        while self.unanswered.pop(now).is_some() {}
        let is_full = self.has_backlog() && self.unanswered.len() >= ROOM;
        self.waiting.pop(if is_full { now } else { Duration::MAX })
    }

    pub(super) fn signed(&mut self, key: ChannelKey, now: Duration) {
        self.waiting.remove(key);
        self.unanswered.insert(key, now + ANSWER_WAIT);
    }

    pub(super) fn answered(&mut self, key: ChannelKey) {
        self.unanswered.remove(key);
    }

    /// Whether there is a backlog, on more than a few channels.
    pub(super) fn is_crowded(&self) -> bool {
        self.has_backlog() && self.unanswered.len() >= ROOM / 2
    }

    /// When the line moves even if nobody answers.
    pub(super) fn next_move(&self) -> Option<Duration> {
        let due = self.waiting.earliest()?;
        Some(self.unanswered.earliest().map_or(due, |room| room.min(due)))
    }

    fn has_backlog(&self) -> bool {
        self.htlcs >= self.backlog_htlcs && !self.is_store_slow
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: Duration = Duration::ZERO;

    /// A line of a hundred channels on a shard with so many HTLCs.
    fn line(htlcs: usize) -> Line {
        let mut line = Line { htlcs, ..Line::new(1) };
        (0..100).for_each(|key| line.join(ChannelKey(key), false, START));
        line
    }

    fn sign(line: &mut Line, now: Duration) -> Vec<ChannelKey> {
        std::iter::from_fn(|| line.pop(now).inspect(|key| line.signed(*key, now))).collect()
    }

    #[test]
    fn nobody_waits_without_a_backlog_or_on_a_slow_store() {
        assert_eq!(sign(&mut line(BACKLOG_HTLCS - 1), START).len(), 100);
        let mut slow = Line { is_store_slow: true, ..line(BACKLOG_HTLCS) };
        assert_eq!(sign(&mut slow, START).len(), 100);
    }

    #[test]
    fn each_answer_lets_one_channel_sign_and_forwards_go_first() {
        let mut line = line(BACKLOG_HTLCS);
        assert_eq!(sign(&mut line, START).len(), ROOM);
        line.join(ChannelKey(99), true, START);
        line.answered(ChannelKey(0));
        assert_eq!(sign(&mut line, START), [ChannelKey(99)]);
    }

    #[test]
    fn a_hot_channel_goes_to_the_back_after_each_signature() {
        let (mut line, hot, later) = (line(BACKLOG_HTLCS), ChannelKey(0), Duration::from_millis(1));
        sign(&mut line, START);
        line.answered(hot);
        line.join(hot, false, later);
        assert_eq!(sign(&mut line, later), [ChannelKey(ROOM as u64)]);
    }

    #[test]
    fn peers_that_never_answer_hold_up_the_others_for_a_bounded_time() {
        let mut line = line(BACKLOG_HTLCS);
        let (mut signed, mut last) = (sign(&mut line, START).len(), START);
        while let Some(now) = line.next_move() {
            (signed, last) = (signed + sign(&mut line, now).len(), now);
        }
        assert_eq!((signed, last), (100, LONGEST_WAIT));
    }
}
