//! The holder keeps one write in flight. Each commits a batch, renews the lease, or both.

use std::time::Duration;

use picket_sabotage::sabotaged;

use super::batch_size::BatchSize;
use super::batcher::{Batcher, Sealed};
use super::hedge::{HedgedWrite, Outcome};
use super::lease::{Lease, Term};
use super::others::Others;
use super::queue::Leave;
use super::reader::Found;
use super::{
    Answer, Call, CallId, Config, Description, Outbox, Proof, Remembered, Room, TICK, Txn,
};
use crate::{
    Callback, Cause, Counters, Ended, GateState, Gatekeeper, Halt, Head, Log, Mark, Offline,
    Report, Role, Status, Takeovers, Time, keys,
};

/// How long records that nobody hurries wait for company.
const LINGER: Duration = Duration::from_millis(15);
/// How long a holder that is leaving tries to say so. Its lease runs out anyway.
const LEAVE_PATIENCE: Duration = Duration::from_secs(2);

/// How often a batch is offered again to a store that had no room for it.
const FULL_RETRY: Duration = Duration::from_millis(500);

/// What a standby brings along from its swap.
pub(super) struct Won {
    pub log: Description,
    pub found: Found,
    pub began: Time,
    pub term: Term,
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
    in_flight: Option<InFlight>,
    /// A write whose batch found no room, while a renewal of the same head is in flight in its
    /// place. A copy of it may still commit first.
    displaced: Option<InFlight>,
    /// The next batch, if it has found no room, and when to offer it again.
    turned_down: Option<(Sealed, Time)>,
    was_short_of_room: bool,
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
    /// The write that sets the store's notice apart, and the batch that was turned down.
    Noticed(Box<HedgedWrite>, Option<Sealed>),
    /// Since when the other hosts are asked, and that batch.
    Asking(Time, Option<Sealed>),
    /// The next write takes that notice away.
    Dispelled,
    /// The holder leaves, and nothing that it has queued may commit.
    Stands,
}

struct InFlight {
    write: HedgedWrite,
    term: Term,
    batch: Option<Sealed>,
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
        lease.renew(now, won.began, won.term);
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
            in_flight: None,
            displaced: None,
            turned_down: None,
            was_short_of_room: false,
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
            queue.is_full |= self.turned_down.is_some();
        });
    }

    fn head(&self) -> &Head {
        self.committed.head.as_ref().expect("a holder has committed a head")
    }

    /// Takes in the answer to a call.
    pub fn handle_answer(&mut self, now: Time, call: CallId, answer: Answer) {
        self.others.handle(call, &answer, &self.outbox);
        if let Some(Doubt::Noticed(write, batch)) = &mut self.doubt {
            match write.handle(call, &answer, &mut self.outbox) {
                None => {}
                Some(Outcome::Lost(head)) => self.lose_to(head),
                // A copy is turned down only after another has committed.
                Some(_) => self.doubt = Some(Doubt::Asking(now, batch.take())),
            }
        }
        let Some(in_flight) = &mut self.in_flight else { return };
        match in_flight.write.handle(call, &answer, &mut self.outbox) {
            None => {}
            Some(Outcome::Committed) => {
                self.member = call.to;
                self.handle_commit(now);
            }
            Some(Outcome::Lost(Some(head)))
                if self.displaced.as_ref().is_some_and(|other| other.write.next == head) =>
            {
                self.in_flight = self.displaced.take();
                self.batcher.trim_afresh();
                self.handle_commit(now);
            }
            Some(Outcome::Lost(head)) => self.lose_to(head),
            Some(Outcome::Doubted) => {
                let batch = self.in_flight.take().and_then(|in_flight| in_flight.batch);
                self.doubt_round += 1;
                let head = self.head().clone();
                let txn = Txn::weigh_doubt(&head, self.doubt_round);
                let heads = (Some(&head), head.clone());
                let write =
                    HedgedWrite::send(now, heads, txn, call.to, &self.config, &mut self.outbox);
                (self.displaced, self.doubt) = (None, Some(Doubt::Noticed(write.into(), batch)));
                self.batcher.trim_afresh();
            }
        }
    }

    fn lose_to(&mut self, head: Option<Head>) {
        let later = head.map(|head| head.epoch).filter(|epoch| *epoch > self.head().epoch);
        self.end(later.map_or(Ended::Forked, Ended::Superseded));
    }

    fn handle_commit(&mut self, now: Time) {
        let InFlight { write, term, batch } = self.in_flight.take().expect("one was in flight");
        self.displaced = None;
        self.doubt.take_if(|doubt| matches!(doubt, Doubt::Dispelled));
        self.turned_down.take_if(|_| batch.is_some());
        let committed = self.log.gate().committed();
        self.log.with_queue(|queue| {
            queue.is_writing = false;
            queue.is_full &= batch.is_none() || committed < queue.vital_to;
            queue.room.iter_mut().for_each(|room| room.size_bytes += write.size_bytes() as u64);
        });
        self.note_fullness();
        let (took, bytes) = (now.since(write.first_sent), write.size_bytes());
        tracing::trace!(?took, bytes, lease_ms = term.length_ms, "committed");
        self.counters.commits += 1;
        self.counters.commit_time_us += took.as_micros() as u64;
        self.counters.written_bytes += bytes as u64;
        self.batch_size.committed(bytes, took);
        self.committed.head = Some(write.next.clone());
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
        match &mut self.in_flight {
            Some(in_flight) => in_flight.write.advance(now, &mut self.outbox),
            None if may_write => self.write_if_due(now),
            None => {}
        }
    }

    /// Whether the next write would release the lease while a relay may still send.
    fn awaits_loans(&self, now: Time) -> bool {
        let margin = self.config.timings.margin;
        self.leaving.is_some() && self.log.gate().lent_until().is_some_and(|it| now < it + margin)
    }

    /// A batch that finds no room must not cost the lease. A tick passes first, so that the renewal's
    /// head differs from the last one.
    fn make_way_for_renewal(&mut self, now: Time) {
        let is_stuck = |InFlight { write, batch, .. }: &mut InFlight| {
            batch.is_some()
                && write.obstacle == Some(Offline::StoreFull)
                && now.since(write.first_sent) >= TICK
        };
        if let Some(stuck) = self.in_flight.take_if(is_stuck) {
            self.turned_down = stuck.batch.clone().map(|batch| (batch, now + FULL_RETRY));
            self.displaced = Some(stuck);
            self.note_fullness();
            self.batcher.trim_afresh();
            self.write(now, None);
        }
    }

    fn heed_others(&mut self, now: Time) {
        let fresh_from = match self.doubt {
            Some(Doubt::Asking(since, _)) => since,
            _ => Time::default(),
        };
        self.others.advance(now, fresh_from, &mut self.outbox);
        if let Some(halt) = self.others.halts().find(|halt| !self.committed.is_cleared(halt.by)) {
            self.log.halt(&halt.reason);
        }
    }

    fn settle_doubt(&mut self, now: Time) {
        if let Some(Doubt::Noticed(write, _)) = &mut self.doubt {
            write.advance(now, &mut self.outbox);
        }
        let Some(Doubt::Asking(since, batch)) = &self.doubt else { return };
        // Its swap may have committed ahead of the notice, so this process may have begun after the loss.
        let has_run_throughout = self.counters.commits > 0;
        let are_ruled_out = self.others.rule_out_successor(*since, self.head());
        match are_ruled_out.map(|by_others| by_others && has_run_throughout) {
            None => {}
            // The head must differ from the last one.
            Some(true) if now.since(self.last_sent) < TICK => {}
            Some(true) => {
                let batch = batch.clone();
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

    fn write_if_due(&mut self, now: Time) {
        match self.doubt {
            Some(Doubt::Noticed(..) | Doubt::Asking(..)) => return,
            // What was decided on a state that may be old must not commit with the halt.
            _ if self.wanted_halt().is_some() => return self.write(now, None),
            Some(Doubt::Stands) => return self.write(now, None),
            Some(Doubt::Dispelled) | None => {}
        }
        let idle = now.since(self.last_sent);
        let must_write = idle >= self.config.timings.renew || self.leaving.is_some();
        let is_slow = self.lease.is_store_slow();
        let limit_bytes = self.batch_size.limit_bytes(is_slow);
        let is_full = self.log.with_queue(|queue| {
            (queue.is_store_slow, queue.batch_bytes) = (is_slow, Some(limit_bytes));
            queue.waiting_bytes() >= self.batch_size.full_bytes(is_slow)
        });
        // On a slow store, answers to what was just released would miss this write by a moment, and
        // wait for two. A quarter of a commit, and more after a large batch, lets them join it.
        if now < self.lease.unhurried_until(self.last_sent) && !is_full && self.leaving.is_none() {
            return;
        }
        if let Some((batch, retry_at)) = &self.turned_down {
            if must_write {
                // A parked holder has no time to lose: the standbys' probes have room.
                let is_due = now >= *retry_at && self.lease.state() == GateState::Open;
                self.write(now, is_due.then(|| batch.clone()));
            }
            return;
        }
        let was_congested = self.log.is_congested();
        let piece = self.log.with_queue(|queue| {
            let is_due = must_write || idle >= LINGER || queue.hurried || is_full;
            (is_due && queue.has_work()).then(|| queue.take(limit_bytes))
        });
        if piece.is_none() && !must_write {
            return;
        }
        let head = self.head().clone();
        let batch = piece.map(|piece| self.batcher.seal(&piece, head));
        self.write(now, batch);
        if was_congested && !self.log.is_congested() {
            self.lease.keeper.wake_all();
        }
    }

    fn write(&mut self, now: Time, batch: Option<Sealed>) {
        self.lease.batch_bytes = batch.as_ref().map_or(0, Sealed::size_bytes);
        let term = self.lease.next_term(now);
        let mut next = Head {
            level: self.log.with_queue(|queue| queue.wanted_level).max(self.head().level),
            lease_ms: term.length_ms,
            renewed_ms: now.since(self.began).as_millis() as u64,
            released: self.leaving.as_ref().map(|(leave, _)| leave.release.clone()),
            ..self.head().clone()
        };
        if let Some(batch) = &batch {
            (next.sequence, next.start, next.hash) = (batch.sequence, batch.start, batch.hash);
        }
        let halt = self.wanted_halt().map(|halt| halt.to_pair(false));
        let puts = batch.iter().map(Sealed::pair).chain(halt).collect();
        let mut txn = Txn::swap(Some(self.head()), &next, puts);
        match self.doubt {
            None => {
                txn.forbid_doubt();
                let trimmed = self.batcher.trim(self.head().start);
                txn.delete = trimmed.or_else(|| Some(keys::only(keys::GAP)));
            }
            Some(Doubt::Dispelled) => txn.dispel_doubt(self.doubt_round),
            Some(Doubt::Noticed(..) | Doubt::Asking(..) | Doubt::Stands) => {}
        }
        let (room, vital_to) = self.log.with_queue(|queue| {
            (queue.size, queue.is_writing) = (self.batcher.size(), true);
            (queue.room, queue.vital_to)
        });
        let (bytes, is_vital) = (txn.size_bytes() as u64, self.log.gate().committed() < vital_to);
        let fits = |room: Room| room.fits(bytes) || is_vital && room.fits_vital(bytes);
        txn.may_use_reserve = batch.is_none() || room.is_some_and(fits);
        let heads = (self.committed.head.as_ref(), next);
        let write = HedgedWrite::send(now, heads, txn, self.member, &self.config, &mut self.outbox)
            .not_before(self.lease.unhurried_until(now));
        (self.in_flight, self.last_sent) = (Some(InFlight { write, term, batch }), now);
    }

    fn end(&mut self, ended: Ended) {
        self.leaving = self.leave().map(|leave| (leave, Time::default()));
        self.lease.keeper.go_offline();
        (self.in_flight, self.displaced, self.doubt) = (None, None, None);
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
        let obstacle =
            self.in_flight.as_ref().and_then(|in_flight| in_flight.write.obstacle.clone());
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
        }
    }
}
