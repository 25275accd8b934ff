//! The holder of an epoch. Each of its writes commits a batch, renews the lease, or both.

#[cfg(test)]
mod tests;
mod writing;

use std::collections::VecDeque;
use std::time::Duration;

use picket_sabotage::sabotaged;

use super::batch_size::BatchSize;
use super::batcher::{Batcher, Sealed};
use super::hedge::{HedgedWrite, Outcome};
use super::lease::{Lease, Term};
use super::others::Others;
use super::pipeline::{InFlight, Pipeline, Progress};
use super::queue::Leave;
use super::reader::Found;
use super::{
    Answer, Call, CallId, Config, Description, Outbox, Proof, Remembered, Room, TICK, Txn,
};
use crate::{
    Callback, Cause, Counters, Ended, GateState, Gatekeeper, Halt, Head, Log, Mark, Offline,
    Report, Role, Status, Takeovers, Time,
};

/// How long a holder that is leaving tries to say so. Its lease runs out anyway.
const LEAVE_PATIENCE: Duration = Duration::from_secs(2);

/// A member that is back sooner is sent only what it has missed. And a takeover is over by then.
const LONG_AWAY: Duration = Duration::from_secs(10);

/// What a standby brings along from its swap.
pub(super) struct Won {
    pub log: Description,
    pub found: Found,
    pub began: Time,
    pub term: Term,
    /// What a commit takes on a store that was slow already, or zero.
    pub pace: Duration,
    pub follows_stall: bool,
    pub member: usize,
}

/// The instance that holds an epoch.
pub struct Holder {
    config: Config,
    outbox: Outbox,
    others: Others,
    /// The log as of the last committed write.
    committed: Description,
    log: Log,
    lease: Lease,
    batcher: Batcher,
    batch_size: BatchSize,
    /// When the swap was first sent.
    began: Time,
    last_sent: Time,
    /// The member that gets the first copy of each write.
    member: usize,
    /// The batches that have not committed, in order. Each is sealed only once, since its sequence is its nonce.
    sealed: VecDeque<Sealed>,
    pipeline: Pipeline,
    /// How many writes were in flight when the last that has committed was sent.
    committed_behind: usize,
    /// Whether the store counted as slow when the last write was sent.
    was_slow: bool,
    /// When another write may follow those in flight, if only time stands in its way.
    next_due: Option<Time>,
    /// The writes from one whose batch found no room, while a renewal of the same head is in flight in their
    /// place. Copies of them may still commit first.
    displaced: Pipeline,
    /// When to offer the next batch again, if it has found no room.
    retry_at: Option<Time>,
    was_short_of_room: bool,
    /// Since when the store has had only two members.
    bare_since: Option<Time>,
    eligible: bool,
    leaving: Option<(Leave, Time)>,
    doubt: Option<Doubt>,
    /// How many notices of doubt it has met.
    doubt_round: u64,
    has_committed_halt: bool,
    ended: Option<Ended>,
    counters: Counters,
}

/// The store may have lost a write. It still has this holder's last, but a whole later epoch may be gone.
enum Doubt {
    /// The write that sets the store's notice apart.
    Noticed(Box<HedgedWrite>),
    /// Since when the other hosts are asked.
    Asking(Time),
    /// The next write takes that notice away.
    Dispelled,
    /// The holder leaves, and nothing that it has queued may commit.
    Stands,
}

impl Holder {
    pub(super) fn new(
        now: Time,
        config: Config,
        won: Won,
        (outbox, others): (Outbox, Others),
        keeper: Gatekeeper,
        wake: Callback,
    ) -> (Self, Log) {
        let takeover = won.log.takeovers.values().last().expect("this epoch has its record");
        tracing::info!(
            epoch = takeover.epoch.0,
            cause = %takeover.cause,
            outage_ms = takeover.outage_ms,
            follows_stall = won.follows_stall,
            "took over"
        );
        let level = won.log.head.as_ref().expect("the swap has committed").level;
        let log = Log::new(
            takeover,
            level,
            won.follows_stall,
            keeper.gate(),
            8 * config.batch_bytes,
            wake,
        );
        log.with_queue(|queue| queue.size = won.found.size);
        let mut lease = Lease::new(now, config.timings, keeper);
        lease.begin(now, won.began, won.term, won.pace);
        let holder = Self {
            batcher: Batcher::new(&config.key, won.found),
            batch_size: BatchSize::new(config.batch_bytes, config.timings.quick_commit()),
            config,
            outbox,
            others,
            committed: won.log,
            log: log.clone(),
            lease,
            began: won.began,
            last_sent: won.began,
            member: won.member,
            sealed: VecDeque::new(),
            pipeline: Pipeline::default(),
            committed_behind: 0,
            was_slow: false,
            next_due: None,
            displaced: Pipeline::default(),
            retry_at: None,
            was_short_of_room: false,
            bare_since: None,
            eligible: true,
            leaving: None,
            doubt: None,
            doubt_round: 0,
            has_committed_halt: false,
            ended: None,
            counters: Counters::default(),
        };
        (holder, log)
    }

    /// The next call to make.
    pub fn poll_call(&mut self) -> Option<Call> {
        self.outbox.pop()
    }

    /// When `advance` should next be called, if that is before the next [`TICK`].
    pub fn next_due(&self) -> Option<Time> {
        self.next_due
    }

    /// Why the epoch is over, if it is. The gate is then shut for good.
    pub fn ended(&self) -> Option<&Ended> {
        self.ended.as_ref()
    }

    /// Says whether this host can serve, which only its status shows.
    pub fn set_eligible(&mut self, eligible: bool) {
        self.eligible = eligible;
    }

    /// Says that other work can delay this holder, so that the shortest lease would not be safe.
    pub fn expect_pauses(&mut self) {
        self.lease.wary_until = Time::NEVER;
    }

    /// Says which member leads the store. Writes sent to it skip a hop. On a slow store they
    /// stay with the member that last answered first, since the leader's may be the slow disk.
    pub fn set_store_leader(&mut self, member: usize) {
        if self.lease.pace().is_zero() {
            self.member = member;
        }
    }

    /// Says whether only two of the store's members are up. The log is then kept short, for the third to fetch.
    pub fn set_bare_quorum(&mut self, now: Time, is_bare: bool) {
        self.bare_since = is_bare.then(|| self.bare_since.unwrap_or(now));
        let is_away = self.bare_since.is_some_and(|since| now.since(since) >= LONG_AWAY);
        self.log.with_queue(|queue| queue.is_member_away = is_away);
    }

    /// Says how full the store is.
    pub fn set_room(&mut self, room: Room) {
        self.log.with_queue(|queue| queue.room = Some(room));
        self.note_fullness();
        let (size_mb, quota_mb) = (room.size_bytes >> 20, room.quota_bytes >> 20);
        let is_short = self.log.is_short_of_room();
        match (std::mem::replace(&mut self.was_short_of_room, is_short), is_short) {
            (false, true) => tracing::error!(
                size_mb,
                quota_mb,
                "the store is nearly full, so no new payment is taken; raise `store.quota_mb`"
            ),
            (true, false) => tracing::info!(size_mb, quota_mb, "the store has room again"),
            _ => {}
        }
    }

    /// Vital records commit into a full store, and that must not let others in after them.
    fn note_fullness(&self) {
        self.log.with_queue(|queue| {
            queue.is_full &= queue.room.is_some_and(|room| !room.fits(0));
            queue.is_full |= self.retry_at.is_some();
        });
    }

    fn head(&self) -> &Head {
        self.committed.head.as_ref().expect("a holder has committed a head")
    }

    /// Takes in the answer to a call.
    pub fn handle_answer(&mut self, now: Time, call: CallId, answer: Answer) {
        self.others.handle(call, &answer, &self.outbox);
        if let Some(Doubt::Noticed(write)) = &mut self.doubt {
            match write.handle(call, &answer, &mut self.outbox) {
                None => {}
                Some(Outcome::Lost(head)) => self.lose_to(head),
                // A copy is turned down only after another has committed.
                Some(_) => self.doubt = Some(Doubt::Asking(now)),
            }
        }
        let progress = self.pipeline.handle(call, &answer, &mut self.member, &mut self.outbox);
        let committed = match progress {
            None => return,
            Some(Progress::Doubted) => return self.weigh_doubt(now, call.to),
            Some(Progress::Committed(writes)) => writes,
            Some(Progress::Lost(head)) => {
                let Some(writes) = self.displaced.commit_to(head.as_ref(), true) else {
                    return self.lose_to(head);
                };
                self.pipeline = std::mem::take(&mut self.displaced);
                self.batcher.trim_afresh();
                writes
            }
        };
        committed.into_iter().for_each(|write| self.handle_commit(now, write));
    }

    /// None of the writes in flight can commit any more, since the notice stays until there is another head.
    fn weigh_doubt(&mut self, now: Time, member: usize) {
        self.doubt_round += 1;
        let head = self.head().clone();
        let txn = Txn::weigh_doubt(&head, self.doubt_round);
        let heads = (Some(&head), head.clone());
        let write = HedgedWrite::send(now, heads, txn, member, &self.config, &mut self.outbox);
        (self.pipeline, self.displaced) = Default::default();
        self.doubt = Some(Doubt::Noticed(write.into()));
        self.batcher.trim_afresh();
    }

    fn lose_to(&mut self, head: Option<Head>) {
        let later = head.map(|head| head.epoch).filter(|epoch| *epoch > self.head().epoch);
        self.end(later.map_or(Ended::Forked, Ended::Superseded));
    }

    fn handle_commit(&mut self, now: Time, landed: InFlight) {
        let InFlight { write, term, behind, ahead_bytes, .. } = landed;
        let batch = self.sealed.pop_front_if(|batch| batch.sequence == write.next.sequence);
        self.displaced = Pipeline::default();
        self.doubt.take_if(|doubt| matches!(doubt, Doubt::Dispelled));
        self.retry_at.take_if(|_| batch.is_some());
        let committed = self.log.gate().committed();
        self.log.with_queue(|queue| {
            queue.stored = batch.as_ref().map_or(queue.stored, |batch| batch.position);
            queue.is_full &= batch.is_none() || committed < queue.vital_to;
            queue.room.iter_mut().for_each(|room| room.size_bytes += write.size_bytes() as u64);
        });
        self.note_fullness();
        let (took, bytes) = (now.since(write.first_sent), write.size_bytes());
        tracing::trace!(?took, bytes, lease_ms = term.length_ms, "committed");
        self.counters.commits += 1;
        self.counters.commit_time_us += took.as_micros() as u64;
        self.counters.written_bytes += bytes as u64;
        self.batch_size.committed(ahead_bytes + bytes, took);
        (self.committed.head, self.committed_behind) = (Some(write.next.clone()), behind);
        self.log.level().raise_to(write.next.level);

        // A host that was out of reach at the takeover may know better than the store.
        let is_lost = |&(mark, known_after): &(Mark, CallId)| {
            write.follows(known_after) && !self.committed.contains(mark)
        };
        if let Some((mark, _)) = self.others.marks().find(is_lost) {
            self.log.halt(&Offline::StoreBehind(mark).to_string());
        }
        self.take_up_leave(now);
        if let Some(release) = &write.next.released {
            self.has_committed_halt = release.cause == Cause::Halt;
            self.end(Ended::HandedOver);
        } else if self.leaving.is_none() {
            self.lease.renew(now, write.first_sent, term);
            self.lease.keeper.commit(batch.map(|batch| batch.position).unwrap_or_default());
        }
    }

    /// Does what is due.
    pub fn advance(&mut self, now: Time) {
        if self.ended.is_some() {
            return;
        }
        self.lease.is_unchallenged = self.others.leave_unchallenged(self.head().epoch);
        self.lease.advance(now);
        self.heed_others(now);
        if !self.awaits_loans(now) {
            self.settle_doubt(now);
        }
        self.take_up_leave(now);
        if self.leaving.as_ref().is_some_and(|(_, since)| now.since(*since) > LEAVE_PATIENCE) {
            return self.end(Ended::HandedOver);
        }
        let may_write = !self.awaits_loans(now);
        if may_write {
            self.make_way_for_renewal(now);
        }
        self.pipeline.advance(now, self.member, &mut self.outbox);
        self.next_due = None;
        if may_write {
            self.write_if_due(now);
        }
    }

    /// Whether the next write would release the lease while a relay may still send.
    fn awaits_loans(&self, now: Time) -> bool {
        let margin = self.config.timings.margin;
        self.leaving.is_some() && self.log.gate().lent_until().is_some_and(|it| now < it + margin)
    }

    fn heed_others(&mut self, now: Time) {
        let fresh_from = match self.doubt {
            Some(Doubt::Asking(since)) => since,
            _ => Time::default(),
        };
        self.others.advance(now, fresh_from, &mut self.outbox);
        if let Some(halt) = self.others.halts().find(|halt| !self.committed.is_cleared(halt.by)) {
            self.log.halt(&halt.reason);
        }
    }

    fn settle_doubt(&mut self, now: Time) {
        if let Some(Doubt::Noticed(write)) = &mut self.doubt {
            write.advance(now, &mut self.outbox);
        }
        let Some(Doubt::Asking(since)) = &self.doubt else { return };
        // Its swap may have committed ahead of the notice, so this process may have begun after the loss.
        let has_run_throughout = self.counters.commits > 0;
        let are_ruled_out =
            self.others.rule_out_successor(*since, self.head(), self.committed_behind);
        match are_ruled_out.map(|by_others| by_others && has_run_throughout) {
            None => {}
            // The head must differ from the last one.
            Some(true) if now.since(self.last_sent) < TICK => {}
            Some(true) => {
                let batch = self.sealed.front().filter(|_| self.retry_at.is_none()).cloned();
                self.doubt = Some(Doubt::Dispelled);
                self.write(now, batch);
            }
            Some(false) => {
                tracing::error!(
                    "the store restarted with only its disks to go by, and may have lost a later \
                     epoch; handing over, so that every channel is in doubt until its peer agrees"
                );
                self.doubt = Some(Doubt::Stands);
                self.log.hand_over(Cause::Handover, None);
            }
        }
    }

    /// Parks for good if asked to leave. Only then may a head say that the lease is released.
    fn take_up_leave(&mut self, now: Time) {
        if let Some(leave) = self.leave() {
            self.lease.park(now);
            self.lease.keeper.recall_loans();
            self.leaving = Some((leave, self.leaving.as_ref().map_or(now, |(_, since)| *since)));
        }
    }

    fn leave(&self) -> Option<Leave> {
        self.log.with_queue(|queue| queue.leave.clone())
    }

    fn end(&mut self, ended: Ended) {
        self.leaving = self.leave().map(|leave| (leave, Time::default()));
        self.lease.keeper.go_offline();
        (self.pipeline, self.displaced, self.doubt) = Default::default();
        self.ended = Some(self.halt().map_or(ended, |halt| Ended::Halted(halt.reason)));
    }

    /// The halt that the other hosts must heed.
    fn halt(&self) -> Option<Halt> {
        self.wanted_halt().filter(|_| self.proof().is_none() || sabotaged("any_proof_halts"))
    }

    fn proof(&self) -> Option<Proof> {
        let evidence = self.leaving.as_ref()?.0.evidence.clone()?;
        Some(Proof { halt: self.wanted_halt()?, evidence }).filter(|_| !self.has_committed_halt)
    }

    fn wanted_halt(&self) -> Option<Halt> {
        let reason = self.leaving.as_ref()?.0.halt_reason.clone()?;
        Some(Halt { by: self.config.holder, reason })
    }

    /// What the host's disk should hold.
    pub fn remembered(&self) -> Remembered {
        Remembered {
            mark: Some(self.head().into()),
            unchecked_mark: None,
            halt: self.halt(),
            proof: self.proof(),
        }
    }

    /// The takeovers that the store keeps.
    pub fn takeovers(&self) -> Takeovers {
        self.committed.takeovers.clone()
    }

    /// This instance's view of the cluster.
    pub fn status(&self) -> Status {
        let gate = self.lease.state();
        let obstacle = self.pipeline.oldest().and_then(|write| write.obstacle.clone());
        let is_full = self.log.with_queue(|queue| queue.is_full);
        let obstacle = obstacle.or(is_full.then_some(Offline::StoreFull));
        let offline = (self.halt().map(|halt| Offline::Halted(halt.reason)))
            .or(obstacle.clone())
            .or((self.lease.is_long_parked && self.ended.is_none()).then_some(Offline::NoQuorum));
        Status {
            role: match gate {
                _ if self.ended.is_some() => Role::Ended,
                GateState::Open => Role::Active,
                GateState::Parked | GateState::Offline => Role::Parked,
            },
            head: Some(self.head().clone()),
            lag_batches: 0,
            quorum: gate == GateState::Open || obstacle.is_some() || self.leaving.is_some(),
            offline,
            mark: Some(self.head().into()),
            eligible: self.eligible,
            counters: Counters { parkings: self.lease.parkings, ..self.counters },
            ..Status::default()
        }
    }

    /// What to tell other hosts.
    pub fn report(&self) -> Report {
        let Remembered { mark, unchecked_mark, halt, .. } = self.remembered();
        Report {
            host: self.config.host.clone(),
            mark,
            unchecked_mark,
            halt,
            ready: false,
            witness: true,
            saw_one_write: false,
            later_writes: 0,
        }
    }
}
