//! When each channel checks its peer's signature and makes its own.
//!
//! This is policy alone. It touches no channel, and any answer that it gives is safe.

mod agenda;
mod line;
mod order;
mod pacing;

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use picket_channel::{ChannelKey, Work};

use self::line::Line;
pub(crate) use self::line::{BEHIND, Job};
use self::pacing::Pacing;
pub(crate) use self::pacing::Signed;
use crate::{Backlog, Store};

/// A store that is slow or silent for less piles up too little to put in order. Under a high load,
/// which is what makes single commits slow, that order would keep its own backlog alive.
const SHORTEST_OUTAGE: Duration = Duration::from_millis(500);

/// One shard's scheduling policy. Times are those of [`Now::online`](crate::Now::online).
pub(crate) struct Scheduler {
    now: Duration,
    /// Channels that may have something to sign when the turn ends.
    touched: BTreeSet<ChannelKey>,
    /// Channels that have had a signature checked in line, on their present connection.
    checked: HashSet<ChannelKey>,
    line: Line,
    pacing: Pacing,
    /// When the takeover was, the store was last slow, or no forward could leave.
    outage_at: Duration,
    /// For how long the store has now been slow, or the node parked.
    hindered_for: Duration,
    is_overloaded: bool,
    /// Whether an outage explains what has piled up, so that it will drain.
    follows_outage: bool,
    pub(crate) has_prompt_help: bool,
}

/// What the shard tells it.
impl Scheduler {
    /// The scheduler of one of so many `shards`.
    pub(crate) fn new(backlog: Backlog, shards: usize) -> Self {
        Self {
            now: Duration::ZERO,
            touched: BTreeSet::new(),
            checked: HashSet::new(),
            line: Line::new(backlog, shards),
            pacing: Pacing::default(),
            outage_at: Duration::ZERO,
            hindered_for: Duration::ZERO,
            is_overloaded: false,
            follows_outage: true,
            has_prompt_help: false,
        }
    }

    /// Since the last call, the node has also been `parked` for so long.
    pub(crate) fn set_time(&mut self, now: Duration, parked: Duration) {
        if self.line.store.is_slow || !parked.is_zero() {
            self.hindered_for += now.saturating_sub(self.now) + parked;
        } else {
            self.hindered_for = Duration::ZERO;
        }
        if self.hindered_for >= SHORTEST_OUTAGE {
            self.outage_at = now;
        }
        self.now = now;
    }

    pub(crate) fn set_store(&mut self, store: Store) {
        self.line.store = store;
    }

    /// No forward can leave at this moment, or none could until now.
    pub(crate) fn note_outage(&mut self) {
        (self.line.behind_at, self.outage_at) = (self.now, self.now);
    }

    /// A second has passed.
    pub(crate) fn tick(&mut self) {
        self.pacing.tick(self.now);
    }

    /// Gives the channels that no longer wait for a check elsewhere.
    pub(crate) fn begin_turn(
        &mut self,
        awaits_check: impl Fn(ChannelKey) -> bool,
    ) -> Vec<ChannelKey> {
        self.line.hasten(|key| !awaits_check(key));
        self.line.begin_turn(self.now)
    }

    /// These channels may have something to sign.
    pub(crate) fn touch(&mut self, keys: impl IntoIterator<Item = ChannelKey>) {
        self.touched.extend(keys);
    }

    /// The channel has signed all that it can.
    pub(crate) fn untouch(&mut self, key: ChannelKey) {
        self.touched.remove(&key);
    }

    /// A channel's pending HTLCs have changed in number.
    pub(crate) fn count_htlcs(&mut self, before: usize, after: usize) {
        self.line.htlcs = self.line.htlcs + after - before;
    }

    /// The channel waits to check its peer's signature.
    pub(crate) fn wait_to_check(&mut self, key: ChannelKey, work: Work) {
        let gives_way = self.gives_way(order::check(work, !self.checked.contains(&key)));
        if self.wants_help() {
            self.line.check_shortly(key, self.now, gives_way);
        } else {
            self.line.join(key, Job::Check, self.now, gives_way);
        }
    }

    /// The channel waits to sign, with so many `forwards` that it has yet to offer.
    pub(crate) fn wait_to_sign(
        &mut self,
        key: ChannelKey,
        work: Work,
        forwards: usize,
        is_cramped: bool,
    ) {
        let only_tidies = work.received + forwards == 0 && !is_cramped;
        let is_put_off = only_tidies && self.line.is_behind() && !self.is_draining();
        let arrival = if is_put_off { self.now + order::TIDYING } else { self.now };
        self.line.join(key, Job::Sign, arrival, self.gives_way(order::sign(work, forwards)));
    }

    /// Under a lasting load, taking offers in first would leave no time for the payments that are ending.
    fn gives_way(&self, in_a_backlog: Duration) -> Duration {
        if self.is_draining() { in_a_backlog } else { Duration::ZERO }
    }

    fn is_draining(&self) -> bool {
        self.line.is_behind() && self.follows_outage && !self.is_overloaded
    }

    /// The jobs that the channel has in line go ahead of all others.
    pub(crate) fn put_first(&mut self, key: ChannelKey) {
        self.line.put_first(key);
    }

    pub(crate) fn leave(&mut self, key: ChannelKey, job: Job) {
        self.line.leave(key, job);
    }

    /// The channel has checked a commitment of so many `htlcs`, in its turn or ahead of it.
    pub(crate) fn checked(&mut self, key: ChannelKey, htlcs: usize) {
        self.checked.insert(key);
        self.line.done(key, Job::Check, htlcs);
    }

    pub(crate) fn signed(&mut self, key: ChannelKey, signed: Signed) {
        // A long line gathers updates by itself, and rests would only upset its order.
        if !self.is_draining() {
            self.pacing.signed(key, signed, self.now);
        }
        self.line.done(key, Job::Sign, signed.htlcs);
    }

    /// The peer owes the channel no revocation.
    pub(crate) fn answered(&mut self, key: ChannelKey) {
        self.line.unanswered.remove(key);
    }

    pub(crate) fn set_load(&mut self, is_overloaded: bool, follows_outage: bool) {
        (self.is_overloaded, self.follows_outage) = (is_overloaded, follows_outage);
    }

    pub(crate) fn disconnected(&mut self, key: ChannelKey) {
        self.checked.remove(&key);
        self.pacing.disconnected(key);
    }
}

/// What the shard asks it.
impl Scheduler {
    pub(crate) fn pop_touched(&mut self) -> Option<ChannelKey> {
        self.touched.pop_first()
    }

    /// The next job, unless this turn has done its share or the log has no room.
    pub(crate) fn next_job(&self) -> Option<(ChannelKey, Job)> {
        self.line.first()
    }

    /// Whether the channel has rested enough, and waits for no check elsewhere.
    pub(crate) fn may_sign(&self, key: ChannelKey, is_urgent: bool) -> bool {
        self.pacing.may_sign(key, is_urgent) && !self.is_checked_elsewhere(key)
    }

    /// Whether a standby still has its moment to check the peer's signature.
    pub(crate) fn is_checked_elsewhere(&self, key: ChannelKey) -> bool {
        self.line.is_coming(key)
    }

    /// Takes `messages` if the channel is to stay silent for now.
    pub(crate) fn keep_back(&mut self, key: ChannelKey, messages: &mut Vec<Vec<u8>>) {
        self.pacing.keep_back(key, messages);
    }

    pub(crate) fn kept(&self, key: ChannelKey) -> &[Vec<u8>] {
        self.pacing.kept(key)
    }

    /// A channel whose silence or rest is over, and what it kept back.
    pub(crate) fn pop_rested(&mut self) -> Option<(ChannelKey, Vec<Vec<u8>>)> {
        self.pacing.pop_rested(self.now)
    }

    /// How long the first job has waited.
    pub(crate) fn lag(&self) -> Duration {
        self.line.lag(self.now)
    }

    /// Whether there is a backlog, and the line is long.
    pub(crate) fn is_behind(&self) -> bool {
        self.line.is_behind()
    }

    /// When the shard's last outage ended. `None` in overload, which has no end.
    pub(crate) fn caught_up_at(&self) -> Option<Duration> {
        (!self.is_overloaded).then_some(self.line.behind_at)
    }

    pub(crate) fn outage_at(&self) -> Duration {
        self.outage_at
    }

    pub(crate) fn store(&self) -> Store {
        self.line.store
    }

    /// Whether so many HTLCs are pending that channels wait in line.
    pub(crate) fn has_backlog(&self) -> bool {
        self.line.has_backlog()
    }

    /// Whether a signature is worth the wait for another host to verify it.
    pub(crate) fn wants_help(&self) -> bool {
        self.is_short_of_time() && (self.has_backlog() || self.has_prompt_help)
    }

    pub(crate) fn is_short_of_time(&self) -> bool {
        self.line.is_behind() || self.pacing.is_busy() || self.has_backlog() && self.has_prompt_help
    }

    /// Whether a few milliseconds matter less than the cost of each write to the store.
    pub(crate) fn is_loaded(&self) -> bool {
        self.pacing.is_busy() || self.line.is_crowded()
    }

    /// When there is something to do if no input comes.
    pub(crate) fn next_move(&self) -> Option<Duration> {
        self.pacing.next_end().into_iter().chain(self.line.next_move()).min()
    }

    /// How long to let input gather. Behind a backlog it has gathered already.
    pub(crate) fn shortest_turn(&self) -> Duration {
        if self.line.is_crowded() { Duration::ZERO } else { self.pacing.shortest_turn() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Under a lasting load, channel 0 has waited so long when 1 and a cramped 2 have only removals
    /// to sign, and 3 has a forward. Channel 4 has one over a second later.
    fn order_at(lag_ms: u64) -> Vec<u64> {
        let mut scheduler = Scheduler::new(Backlog { from_htlcs: 0, ..Backlog::default() }, 1);
        scheduler.set_load(false, false);
        let jobs = [(0, 1), (lag_ms, 0), (lag_ms, 0), (lag_ms, 1), (lag_ms + 1_001, 1)];
        for (key, (at_ms, forwards)) in (0..).zip(jobs) {
            scheduler.set_time(Duration::from_millis(at_ms), Duration::ZERO);
            scheduler.begin_turn(|_| false);
            scheduler.wait_to_sign(ChannelKey(key), Work::default(), forwards, key == 2);
        }
        let serve = || {
            let (key, job) = scheduler.next_job()?;
            scheduler.leave(key, job);
            Some(key.0)
        };
        std::iter::from_fn(serve).collect()
    }

    #[test]
    fn one_slow_commit_is_no_outage_but_a_lasting_one_is() {
        let ms = Duration::from_millis;
        for (slow_ms, parked_ms, is_outage) in [(200, 200, false), (500, 0, true), (0, 500, true)] {
            let mut scheduler = Scheduler::new(Backlog::default(), 1);
            for at_ms in [60_000, 70_000] {
                scheduler.set_time(ms(at_ms), Duration::ZERO);
                scheduler.set_store(Store { is_slow: slow_ms > 0, ..Store::default() });
                scheduler.set_time(ms(at_ms + slow_ms), ms(parked_ms));
                scheduler.set_store(Store::default());
            }
            assert_eq!(scheduler.outage_at() >= ms(70_000), is_outage);
        }
    }

    #[test]
    fn in_a_long_line_removals_let_payments_pass_for_a_second_unless_their_room_is_needed() {
        assert_eq!(order_at(100), [0, 1, 2, 3, 4]);
        assert_eq!(order_at(300), [0, 2, 3, 1, 4]);
    }
}
