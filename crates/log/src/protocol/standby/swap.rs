//! A standby resumes only from the latest committed state.
//!
//! It takes over by swapping the very head that it has applied for the next epoch's. If anything
//! was committed after that head, the swap fails.

use std::time::Duration;

use picket_sabotage::sabotaged;

use super::Standby;
use crate::format::{keys, to_json};
use crate::protocol::description::TAKEOVERS_KEPT;
use crate::protocol::health::SLOW_COMMIT;
use crate::protocol::hedge::HedgedWrite;
use crate::protocol::holder::{Holder, Won};
use crate::protocol::lease::{Term, two_syncs};
use crate::protocol::{CallId, Config, Txn};
use crate::{Callback, Cause, Epoch, Gatekeeper, Head, Log, Sequence, Takeover, Time};

/// How long a standby leaves the lease to a better one.
const TURN: Duration = Duration::from_secs(1);

pub(super) struct Swap {
    pub write: HedgedWrite,
    takeover: Takeover,
    term: Term,
    pace: Duration,
    follows_stall: bool,
    pub committed: bool,
}

impl Standby {
    pub(super) fn may_take_over(&self, now: Time) -> bool {
        let Some(doubting_since) = self.doubting_since else { return false };
        let log = &self.tail.description;
        let timings = &self.config.timings;
        let (free_at, named) = match &self.newest {
            None if self.probes.confirm_head_after(CallId::default()) => (doubting_since, None),
            Some(Head { released: Some(release), holder, .. })
                if release.cause != Cause::Halt || log.is_cleared(*holder) =>
            {
                (self.silence.seen, release.to.as_deref())
            }
            Some(head) if head.released.is_none() && self.is_holder_gone(now, head) => {
                (self.silence.expiry(head, timings), None)
            }
            _ => return false,
        };
        // Our word of a named host may be older than its start, so its turn does not depend on it.
        let another_goes_first = match named {
            Some(host) => host != self.config.host,
            None => !self.eligible && self.others.one_may_be_ready(),
        };
        now >= free_at + if another_goes_first { TURN } else { Duration::ZERO }
            && self.is_current()
            && (self.tail.observed.is_empty() || sabotaged("resume_behind"))
            && self.others.have_answered_since(now, doubting_since, self.newest.as_ref(), timings)
            && self.marks().all(|(mark, _)| log.contains(mark))
            && self.unchecked_objection().is_none()
            && self.halt().is_none()
            && !self.is_stopped()
            && self.old_level().is_none()
            && self.remembered.proof.is_none()
    }

    /// A holder that a stall keeps from renewing still answers its host's port. If it does not, one
    /// probe is enough, where a run of them would take seconds on a slow store.
    fn is_holder_gone(&self, now: Time, head: &Head) -> bool {
        self.probes.show_holder_gone(&self.config.timings)
            || self.probes.confirm_head_after(CallId::default())
                && self.others.miss_holder(now, head)
    }

    /// What a commit takes, if the holder's lease shows that it found the store slow. Otherwise zero.
    pub(super) fn pace(&self) -> Duration {
        let (timings, lease) = (&self.config.timings, self.newest.as_ref().map(Head::lease));
        let Some(lease) = lease.filter(|it| *it > timings.lease.max(timings.wary_lease)) else {
            return Duration::ZERO;
        };
        let pace = self.probes.quickest.map_or(lease / 3, |took| took.min(lease / 2));
        if pace >= SLOW_COMMIT { pace } else { Duration::ZERO }
    }

    /// Members of 0.5.0 report nothing. An instance that saw some write is then the best sign.
    fn has_witness(&self) -> bool {
        self.is_witness() || self.others.include_a_witness()
    }

    fn memory_survived(&self) -> bool {
        let Some(head) = &self.newest else { return true };
        let log = &self.tail.description;
        let would_know = log.reports_doubt || self.has_witness();
        // A holder that began in doubt has said so in its first record, or else the doubt is ours.
        let last = &log.takeovers[&head.epoch];
        let is_settled = last.memory_survived || self.tail.has_record_after(last.after);
        would_know && !self.found_doubt && is_settled
    }

    /// The time since the last renewal. A process that did not see it has only wall clocks to go by.
    fn outage_ms(&self, now: Time, unix_ms: u64) -> Option<u64> {
        let head = self.newest.as_ref()?;
        // The steps of a start move the head too.
        let was_stopped = head.released.as_ref().is_some_and(|it| it.cause == Cause::Stop);
        if self.is_witness() && !was_stopped {
            return Some(now.since(self.silence.sent_by).as_millis() as u64);
        }
        let began_unix_ms = self.tail.description.takeovers[&head.epoch].at_unix_ms;
        unix_ms.checked_sub(began_unix_ms)?.checked_sub(head.renewed_ms)
    }

    pub(super) fn send_swap(&mut self, now: Time) {
        let Config { host, holder, timings, .. } = &self.config;
        let (previous, pace) = (self.newest.as_ref(), self.pace());
        // On a store that the last holder found slow, the usual length would not outlast the swap
        // and the first write.
        let length = previous.map_or(timings.lease, Head::lease);
        let length = timings.lease_for(2 * two_syncs(pace)).max(length.min(timings.longest_lease));
        let term = Term::new(now, now + length);
        // Only a probe shows that the store is slow still.
        let copied_after = self.probes.quickest.map_or(Duration::ZERO, |_| two_syncs(pace));
        let next = Head {
            level: previous.map_or(self.config.first_level, |head| head.level),
            epoch: Epoch(previous.map_or(0, |head| head.epoch.0) + 1),
            host: host.clone(),
            holder: *holder,
            sequence: previous.map_or(Sequence(0), |head| head.sequence),
            start: previous.map_or(Sequence(1), |head| head.start),
            lease_ms: term.length_ms,
            renewed_ms: 0,
            hash: previous.map(|head| head.hash).unwrap_or_default(),
            released: None,
        };
        let at_unix_ms = (self.config.unix_ms)();
        let takeover = Takeover {
            epoch: next.epoch,
            host: host.clone(),
            holder: *holder,
            after: next.sequence,
            cause: previous.map_or(Cause::FirstStart, |head| {
                head.released.as_ref().map_or(Cause::LeaseExpired, |release| release.cause)
            }),
            at_unix_ms,
            outage_ms: self.outage_ms(now, at_unix_ms),
            memory_survived: self.memory_survived(),
        };
        let mut puts = vec![(keys::epoch(next.epoch), to_json(&takeover))];
        if previous.is_none() {
            puts.insert(0, (keys::CLUSTER.into(), to_json(&self.tail.identity)));
        }
        let mut txn = Txn::swap(previous, &next, puts);
        if previous.is_some() && takeover.memory_survived {
            txn.forbid_doubt();
            if !self.has_witness() {
                txn.forbid_gap();
            }
        }
        let forgotten = next.epoch.0.saturating_sub(TAKEOVERS_KEPT);
        txn.delete = Some(keys::DOUBT.into()..keys::epoch(Epoch(forgotten + 1)));
        let write = HedgedWrite::send(
            now,
            (previous, next),
            txn,
            self.member,
            &self.config,
            &mut self.outbox,
        )
        .not_before(now + copied_after);
        let follows_stall =
            takeover.cause == Cause::LeaseExpired && self.probes.show_hosts_up(self.config.members);
        self.swap = Some(Swap { write, takeover, term, pace, follows_stall, committed: false });
    }

    /// Whether the swap has committed, so that [`into_holder`](Self::into_holder) may be called.
    pub fn has_won(&self) -> bool {
        self.swap.as_ref().is_some_and(|swap| swap.committed)
    }

    /// Begins the epoch that was won. The log runs `wake` when the holder has work to do.
    pub fn into_holder(mut self, now: Time, keeper: Gatekeeper, wake: Callback) -> (Holder, Log) {
        self.discard_unchecked_mark();
        let swap = self.swap.filter(|swap| swap.committed).expect("the standby has won");
        let found = self.tail.found();
        let mut log = self.tail.description;
        log.head = Some(swap.write.next);
        log.add_takeover(swap.takeover);
        let won = Won {
            log,
            found,
            began: swap.write.first_sent,
            term: swap.term,
            pace: swap.pace,
            follows_stall: swap.follows_stall,
            member: self.member,
        };
        Holder::new(now, self.config, won, (self.outbox, self.others), keeper, wake)
    }
}
