//! How long a forward waits for room: for a slot, for a limit on what is pending, or for cover.
//!
//! HTLCs that have just been offered are about to end, and those that have stayed may be held for
//! hours. So a line that stands still is failed, and its payers can try another route. An outage
//! piles up more than a channel takes in that time, so after one a line lasts for as long as it moves.

use std::time::Duration;

/// A line that has stood still for this long is failed.
const STANDSTILL: Duration = Duration::from_secs(10);
/// With no outage, a line for cover that moves lengthens a wait by so much at most.
const LONGEST_LINE_FOR_COVER: Duration = Duration::from_secs(30);
/// A line is tried at every tick, unless its channel can offer nothing.
const HELD_UP: Duration = Duration::from_secs(2);

/// The one bound on all that a forward waits for, given how long it waits for a peer.
pub(crate) fn longest_wait(reconnect_wait: Duration) -> Duration {
    reconnect_wait.max(STANDSTILL)
}

/// What is remembered of the line in one direction of one channel.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Pace {
    /// When it was last tried, if that left some waiting.
    tried_at: Option<Duration>,
    /// Those came no later than this.
    newest: Option<Duration>,
    waits_for_slots: bool,
    /// When the channel last took an HTLC with no older line for its slots.
    kept_up_at: Duration,
    /// When one that had waited last went on.
    moved_at: Duration,
    /// When an outage of the channel's own last ended.
    pub(super) resumed_at: Duration,
}

impl Pace {
    /// Whether it no longer bears on any wait.
    pub(super) fn is_over(&self, now: Duration, longest: Duration) -> bool {
        let last = self.tried_at.unwrap_or_default().max(self.kept_up_at).max(self.moved_at);
        now >= last + STANDSTILL && now >= self.resumed_at + longest
    }
}

/// One try of a line, from its oldest to its newest.
#[derive(Clone, Copy)]
pub(super) struct Wait {
    now: Duration,
    longest: Duration,
    /// When the last outage ended, of the node or of the peer. `None` in overload, which has no end.
    outage_at: Option<Duration>,
    before: Pace,
    pace: Pace,
}

impl Wait {
    pub(super) fn new(
        before: Pace,
        now: Duration,
        longest: Duration,
        outage_at: Option<Duration>,
    ) -> Self {
        let pace = Pace { tried_at: None, newest: None, waits_for_slots: false, ..before };
        Self { now, longest, outage_at, before, pace }
    }

    /// The oldest in the line came at `since`. If nobody could try it, that was an outage.
    pub(super) fn begin(&mut self, since: Duration) {
        self.before.waits_for_slots &= self.has_waited(since);
        if self.now >= since.max(self.before.tried_at.unwrap_or_default()) + HELD_UP {
            self.pace.resumed_at = self.now;
        }
    }

    /// One that came at `since` has gone on.
    pub(super) fn went(&mut self, since: Duration) {
        if self.has_waited(since) {
            self.pace.moved_at = self.now;
        }
    }

    fn has_waited(&self, since: Duration) -> bool {
        Some(since) <= self.before.newest
    }

    /// The channel has taken an outgoing HTLC.
    pub(super) fn took_slot(&mut self) {
        if !self.before.waits_for_slots {
            self.pace.kept_up_at = self.now;
        }
    }

    /// Whether a forward waits for one of the channel's HTLCs to end. The whole line has one clock,
    /// so that on a channel that is always short of slots no long line stands.
    pub(super) fn for_slot(&mut self) -> bool {
        let waits = self.outage_at.is_some()
            && self.waits(self.now, self.pace.kept_up_at, self.pace.moved_at);
        self.pace.waits_for_slots |= waits;
        waits
    }

    /// Whether one that came at `since` waits for a limit. If that is the cover, its line over all
    /// channels has `cover_moved_at`.
    pub(super) fn for_room(&mut self, since: Duration, cover_moved_at: Duration) -> bool {
        let from = since.max(cover_moved_at.min(since + LONGEST_LINE_FOR_COVER));
        self.now < since + self.outage_at.map_or(super::LONG, |_| self.longest)
            && self.waits(since, from, self.pace.moved_at.max(cover_moved_at))
    }

    /// When the line's last outage ended.
    fn resumed_at(&self) -> Duration {
        self.outage_at.unwrap_or_default().max(self.pace.resumed_at)
    }

    /// Whether an outage has lately ended, so that a line of any length may yet drain.
    pub(super) fn follows_outage(&self) -> bool {
        self.outage_at.is_some_and(|at| self.now < at.max(self.pace.resumed_at) + self.longest)
    }

    fn waits(&mut self, since: Duration, from: Duration, moved_at: Duration) -> bool {
        let moved_at = if self.follows_outage() { moved_at } else { Duration::ZERO };
        let waits = self.now < from.max(self.resumed_at()).max(moved_at) + STANDSTILL;
        if waits {
            (self.pace.tried_at, self.pace.newest) =
                (Some(self.now), self.pace.newest.max(Some(since)));
        }
        waits
    }

    /// What to remember, if that has changed.
    pub(super) fn end(mut self) -> Option<Pace> {
        // A line for slots that has drained leaves the channel as busy as one that never had a line.
        if !self.pace.waits_for_slots {
            self.pace.kept_up_at = self.pace.kept_up_at.max(self.pace.moved_at);
        }
        (self.pace != self.before).then_some(self.pace)
    }
}
