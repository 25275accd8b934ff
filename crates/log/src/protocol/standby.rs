//! A standby resumes only from the latest committed state.
//!
//! It takes over by swapping the very head that it has applied for the next epoch's. If anything
//! was committed after that head, the swap fails.

use std::time::Duration;

use picket_sabotage::sabotaged;

use super::description::TAKEOVERS_KEPT;
use super::hedge::{HedgedWrite, Outcome};
use super::holder::{Holder, Won};
use super::lease::Term;
use super::others::Others;
use super::probes::Probes;
use super::silence::Silence;
use super::{Answer, Call, CallId, Config, Observed, Outbox, Remembered, Tail, Txn};
use crate::format::{keys, to_json};
use crate::{
    Callback, Cause, Epoch, Error, Gatekeeper, Halt, Head, Log, Mark, Offline, Report, Role,
    Sequence, Status, Takeover, Takeovers, Time,
};

/// How long a standby leaves the lease to a better one.
const TURN: Duration = Duration::from_secs(1);
/// How often a standby probes while it may not take over whatever the probes show.
const IDLE_PROBES: Duration = Duration::from_millis(500);
/// How long no write is seen to commit before the quorum counts as lost.
const QUORUM_PATIENCE: Duration = Duration::from_secs(2);

/// An instance that follows the log, and takes the lease when its holder is gone.
pub struct Standby {
    config: Config,
    outbox: Outbox,
    tail: Tail,
    others: Others,
    remembered: Remembered,
    eligible: bool,
    /// The newest head that a watch, a read or a write has shown.
    newest: Option<Head>,
    silence: Silence,
    probes: Probes,
    /// When this standby began to doubt the holder of `newest`.
    doubting_since: Option<Time>,
    /// What the first of our writes to be answered found: the head as this process joined.
    joined_at: Option<Option<Head>>,
    /// The member that last answered a write.
    member: usize,
    started: Option<Time>,
    quorum_seen: Option<Time>,
    found_full: bool,
    swap: Option<Swap>,
}

struct Swap {
    write: HedgedWrite,
    takeover: Takeover,
    term: Term,
    committed: bool,
}

impl Standby {
    /// A standby with nothing loaded, and with what its host's disk remembers.
    pub fn new(config: Config, remembered: Remembered) -> Self {
        Self {
            outbox: Outbox::default(),
            tail: Tail::new(&config.cluster, &config.key, config.members),
            others: Others::new(config.other_hosts),
            remembered,
            eligible: true,
            newest: None,
            silence: Silence::default(),
            probes: Probes::default(),
            doubting_since: None,
            joined_at: None,
            member: 0,
            started: None,
            quorum_seen: None,
            found_full: false,
            swap: None,
            config,
        }
    }

    /// The next call to make.
    pub fn poll_call(&mut self) -> Option<Call> {
        self.outbox.pop()
    }

    /// The next change to the application's state. Apply them all before each `advance`.
    pub fn poll_observed(&mut self) -> Option<Observed> {
        let newest = self.tail.sequence();
        self.tail.observed.pop_front_if(|observed| {
            let is_newest =
                matches!(observed, Observed::Record { sequence, .. } if *sequence == newest);
            !(is_newest && sabotaged("resume_behind"))
        })
    }

    /// Says whether this host could serve if it took over.
    pub fn set_eligible(&mut self, eligible: bool) {
        self.eligible = eligible;
    }

    /// Takes in the answer to a call.
    pub fn handle_answer(&mut self, now: Time, call: CallId, answer: Answer) -> Result<(), Error> {
        if self.has_won() {
            return Ok(());
        }
        self.others.handle(call, &answer, &self.outbox);
        if let Some(swap) = &mut self.swap
            && let Some(outcome) = swap.write.handle(call, &answer, &mut self.outbox)
        {
            match outcome {
                Outcome::Committed => (swap.committed, self.member) = (true, call.to),
                Outcome::Lost(head) => self.handle_other_head(now, call, head),
            }
        } else if let Some(sent) = self.probes.take(call) {
            self.handle_probe(now, call, sent, answer)?;
        } else {
            self.tail.handle(now, call, answer, &mut self.outbox)?;
            if let Some(head) = &self.tail.description.head
                && self.newest.as_ref().is_none_or(|newest| head.is_after(newest))
            {
                self.set_newest(now, Some(head.clone()));
            }
            self.remember();
        }
        Ok(())
    }

    fn handle_probe(
        &mut self,
        now: Time,
        call: CallId,
        sent: Time,
        answer: Answer,
    ) -> Result<(), Error> {
        match answer {
            Answer::Committed => {
                self.probes.committed(now, call, sent, &self.config.timings, &self.outbox);
                self.saw_quorum(now, call);
            }
            Answer::Refused { head } => {
                let parse =
                    |head: Vec<u8>| Head::parse(&head).ok_or(Error::Unreadable(keys::HEAD.into()));
                self.handle_other_head(now, call, head.map(parse).transpose()?);
            }
            Answer::Full => {
                self.found_full = true;
                self.probes.break_run();
            }
            _ => {}
        }
        Ok(())
    }

    /// A write that expected the newest head has found `head` in its place.
    fn handle_other_head(&mut self, now: Time, call: CallId, head: Option<Head>) {
        if self
            .newest
            .as_ref()
            .is_some_and(|newest| head.as_ref().is_none_or(|head| !head.is_after(newest)))
        {
            tracing::error!("the store has gone back to an earlier head");
            self.tail.start_over();
        }
        self.tail.catch_up_from(now, call.to);
        self.set_newest(now, head);
        self.saw_quorum(now, call);
    }

    fn saw_quorum(&mut self, now: Time, call: CallId) {
        (self.quorum_seen, self.found_full, self.member) = (Some(now), false, call.to);
        self.joined_at.get_or_insert_with(|| self.newest.clone());
    }

    fn set_newest(&mut self, now: Time, head: Option<Head>) {
        match &mut self.swap {
            Some(swap) if head.as_ref() == Some(&swap.write.next) => swap.committed = true,
            swap => *swap = None,
        }
        if let Some(head) = &head {
            self.silence.saw(now, self.newest.as_ref(), head);
        }
        if self.joined_at.is_some() {
            (self.quorum_seen, self.found_full) = (Some(now), false);
        }
        (self.newest, self.probes, self.doubting_since) = (head, Probes::default(), None);
    }

    /// Moves the mark on, unless the store has left it: then the mark is the evidence.
    fn remember(&mut self) {
        let log = &self.tail.description;
        if self.tail.is_loaded() && self.remembered.mark.is_none_or(|mark| log.contains(mark)) {
            self.remembered.mark = log.head.as_ref().map(Mark::from);
        }
        self.remembered.halt = self.halt().cloned();
    }

    /// Does what is due.
    pub fn advance(&mut self, now: Time) {
        if self.has_won() {
            return;
        }
        self.started.get_or_insert(now);
        self.tail.advance(now, &mut self.outbox);
        if self.doubting_since.is_none() && now >= self.doubt_at() {
            self.doubting_since = Some(now);
        }
        self.others.advance(now, self.doubting_since.unwrap_or_default(), &mut self.outbox);
        if let Some(swap) = &mut self.swap {
            swap.write.advance(now, &mut self.outbox);
        } else if self.may_take_over(now) {
            self.send_swap(now);
        } else if self.doubting_since.is_some() || self.joined_at.is_none() {
            self.probe(now);
        }
    }

    /// Probes begin soon after a renewal is overdue, so that they end no later than the lease.
    /// A longer lease means a slow store, which needless probes would slow further.
    fn doubt_at(&self) -> Time {
        let timings = &self.config.timings;
        match &self.newest {
            Some(head) if head.released.is_none() => {
                self.silence.sent_by
                    + 2 * timings.renew
                    + head.lease().saturating_sub(timings.lease)
            }
            _ => Time::default(),
        }
    }

    fn probe(&mut self, now: Time) {
        let is_refusing = self.halt().is_some() || self.lost_mark().is_some();
        let interval = if is_refusing { IDLE_PROBES } else { self.config.timings.resend };
        if self.probes.is_due(now, interval) {
            let mut probe = Txn::probe(self.newest.as_ref());
            // An operator can clear only a halt that the store records.
            let is_unrecorded =
                |halt: &&Halt| self.is_current() && !self.tail.description.records_halt(halt.by);
            probe.puts.extend(self.halt().filter(is_unrecorded).map(|halt| halt.to_pair(false)));
            self.probes.send(now, probe, self.config.members, &mut self.outbox);
        }
    }

    fn is_current(&self) -> bool {
        self.tail.is_loaded() && self.tail.description.head == self.newest
    }

    fn may_take_over(&self, now: Time) -> bool {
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
            Some(head) if head.released.is_none() && self.probes.show_holder_gone(timings) => {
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
            && self.others.have_answered_since(now, doubting_since, self.newest.as_ref())
            && self.marks().all(|(mark, _)| log.contains(mark))
            && self.halt().is_none()
    }

    fn marks(&self) -> impl Iterator<Item = (Mark, CallId)> {
        let own = self.remembered.mark.map(|mark| (mark, CallId::default()));
        own.into_iter().chain(self.others.marks())
    }

    /// A mark that the store lacks although a write, sent after we knew the mark, has committed.
    fn lost_mark(&self) -> Option<Mark> {
        let is_lost = |&(mark, known_after): &(Mark, CallId)| {
            self.is_current()
                && !self.tail.description.contains(mark)
                && self.probes.confirm_head_after(known_after)
        };
        self.marks().find(is_lost).map(|(mark, _)| mark)
    }

    fn halt(&self) -> Option<&Halt> {
        let log = &self.tail.description;
        let halts =
            self.remembered.halt.iter().chain(log.standing_halts()).chain(self.others.halts());
        halts.into_iter().find(|halt| !log.is_cleared(halt.by))
    }

    /// Whether a living holder has written since this process joined.
    fn is_witness(&self) -> bool {
        let Some((joined_at, newest)) = self.joined_at.as_ref().zip(self.newest.as_ref()) else {
            return false;
        };
        joined_at.as_ref().is_none_or(|joined_at| newest.is_after(joined_at))
    }

    fn memory_survived(&self) -> bool {
        let Some(head) = &self.newest else { return true };
        // A holder that began in doubt has said so in its first batch, or else the doubt is ours.
        let last = &self.tail.description.takeovers[&head.epoch];
        (self.is_witness() || self.others.include_a_witness())
            && (last.memory_survived || head.sequence > last.after)
    }

    fn send_swap(&mut self, now: Time) {
        let Config { host, holder, timings, .. } = &self.config;
        let previous = self.newest.as_ref();
        let term = Term::new(now, now + timings.lease);
        let next = Head {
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
        let outage = now.since(self.silence.sent_by);
        let takeover = Takeover {
            epoch: next.epoch,
            host: host.clone(),
            holder: *holder,
            after: next.sequence,
            cause: previous.map_or(Cause::FirstStart, |head| {
                head.released.as_ref().map_or(Cause::LeaseExpired, |release| release.cause)
            }),
            at_unix_ms: (self.config.unix_ms)(),
            outage_ms: self.is_witness().then_some(outage.as_millis() as u64),
            memory_survived: self.memory_survived(),
        };
        let mut puts = vec![(keys::epoch(next.epoch), to_json(&takeover))];
        if previous.is_none() {
            puts.insert(0, (keys::CLUSTER.into(), to_json(&self.tail.identity)));
        }
        let mut txn = Txn::swap(previous, &next, puts);
        txn.delete = (next.epoch.0.checked_sub(TAKEOVERS_KEPT))
            .map(|forgotten| keys::EPOCHS.into()..keys::epoch(Epoch(forgotten + 1)));
        let write = HedgedWrite::send(
            now,
            (previous, next),
            txn,
            self.member,
            &self.config,
            &mut self.outbox,
        );
        self.swap = Some(Swap { write, takeover, term, committed: false });
    }

    /// Whether the swap has committed, so that [`into_holder`](Self::into_holder) may be called.
    pub fn has_won(&self) -> bool {
        self.swap.as_ref().is_some_and(|swap| swap.committed)
    }

    /// Begins the epoch that was won. The log runs `wake` when the holder has work to do.
    pub fn into_holder(self, now: Time, keeper: Gatekeeper, wake: Callback) -> (Holder, Log) {
        let swap = self.swap.filter(|swap| swap.committed).expect("the standby has won");
        let size = self.tail.size();
        let mut log = self.tail.description;
        log.head = Some(swap.write.next);
        log.add_takeover(swap.takeover);
        let won =
            Won { log, size, began: swap.write.first_sent, term: swap.term, member: self.member };
        Holder::new(now, self.config, won, (self.outbox, self.others), keeper, wake)
    }

    /// What the host's disk should hold.
    pub fn remembered(&self) -> Remembered {
        self.remembered.clone()
    }

    /// The takeovers that the store keeps.
    pub fn takeovers(&self) -> Takeovers {
        self.tail.description.takeovers.clone()
    }

    /// This instance's view of the cluster.
    pub fn status(&self, now: Time) -> Status {
        let is_recent = |time| now.since(time) < QUORUM_PATIENCE;
        let quorum = self.quorum_seen.is_some_and(is_recent);
        // A process that has only just asked does not know yet.
        let lacks_quorum = !quorum && !self.started.is_none_or(is_recent);
        let is_full = self.swap.as_ref().map_or(self.found_full, |swap| swap.write.found_full);
        let offline = (self.halt().map(|halt| Offline::Halted(halt.reason.clone())))
            .or_else(|| self.lost_mark().map(Offline::StoreBehind))
            .or_else(|| self.tail.damage.clone().map(Offline::Damaged))
            .or(is_full.then_some(Offline::StoreFull))
            .or(lacks_quorum.then_some(Offline::NoQuorum));
        let committed = self.newest.as_ref().map_or(0, |head| head.sequence.0);
        Status {
            role: if self.tail.has_loaded() { Role::Standby } else { Role::Loading },
            head: self.newest.clone(),
            lag_batches: committed.saturating_sub(self.tail.sequence().0),
            quorum,
            offline,
            mark: self.remembered.mark,
            eligible: self.eligible,
            counters: Default::default(),
        }
    }

    /// What to tell other hosts, given this instance's [`status`](Self::status).
    pub fn report(&self, status: &Status) -> Report {
        Report {
            host: self.config.host.clone(),
            mark: self.remembered.mark,
            halt: self.remembered.halt.clone(),
            ready: self.eligible
                && status.role == Role::Standby
                && status.quorum
                && status.offline.is_none(),
            witness: self.is_witness(),
        }
    }
}
