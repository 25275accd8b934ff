//! A standby follows the log, and probes the store when the holder falls silent.

mod status;
mod swap;
mod unchecked;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use picket_format::Level;
use picket_sabotage::sabotaged;

use super::hedge::Outcome;
use super::others::Others;
use super::probes::Probes;
use super::silence::Silence;
use super::{
    Answer, Call, CallId, Config, Observed, Outbox, Proof, Remembered, Request, Tail, Txn, stop,
};
use crate::format::keys;
use crate::{Error, Halt, Head, Mark, Offline, Time};
use swap::Swap;

/// How often a standby probes while it may not take over whatever the probes show.
const IDLE_PROBES: Duration = Duration::from_millis(500);
const MOST_OVERTAKEN: usize = 1_000;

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
    /// Until it has joined, the probes of earlier heads, each with its head. On a slow store a newer head
    /// comes before any answer.
    overtaken: VecDeque<(Probes, Option<Head>)>,
    /// When this standby began to doubt the holder of `newest`.
    doubting_since: Option<Time>,
    /// What the first of our writes to be answered found: the head as this process joined.
    joined_at: Option<Option<Head>>,
    /// How often the head has moved again since this process became a witness.
    further_writes: usize,
    /// The member that last answered a write.
    member: usize,
    started: Option<Time>,
    quorum_seen: Option<Time>,
    found_full: bool,
    /// Whether the store has turned down a swap of `newest`, because it may have lost a write.
    found_doubt: bool,
    swap: Option<Swap>,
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
            overtaken: VecDeque::new(),
            doubting_since: None,
            joined_at: None,
            further_writes: 0,
            member: 0,
            started: None,
            quorum_seen: None,
            found_full: false,
            found_doubt: false,
            swap: None,
            config,
        }
    }

    /// Whether it has yet to reach any head of a log that may exist. Until then it makes no use of
    /// the application's state, which may lag behind [`poll_observed`](Self::poll_observed).
    pub fn is_loading(&self) -> bool {
        self.tail.is_loading()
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

    /// Settles a proof that this host has kept, once the application has a state that was the latest
    /// after this process began. `lacks` says whether that state lacks what the evidence shows.
    /// Call it before each `advance`.
    pub fn judge_proof(&mut self, lacks: impl FnOnce(&[u8]) -> bool) {
        let is_latest =
            self.joined_at.is_some() && self.is_current() && self.tail.observed.is_empty();
        // The host has room for one halt, and clearing another's must not lose this.
        let may_judge = is_latest && self.remembered.halt.is_none();
        let Some(Proof { halt, evidence }) = self.remembered.proof.take_if(|_| may_judge) else {
            return;
        };
        if lacks(&evidence) {
            self.remembered.halt = Some(halt);
            self.remember();
        } else {
            tracing::info!(
                "the proof that stopped this host's last active was about that instance only; the store is not behind"
            );
        }
    }

    /// Says whether this host could serve if it took over.
    pub fn set_eligible(&mut self, eligible: bool) {
        self.eligible = eligible;
    }

    /// Says whether this host's member is fetching the log, which is then read only from that one.
    pub fn spare_link(&mut self, spares_link: bool) {
        self.tail.spare_link(spares_link);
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
                Outcome::Doubted => {
                    (self.swap, self.found_doubt) = (None, true);
                    self.probes.break_run();
                }
                Outcome::Lost(head) => self.handle_other_head(now, call, head),
            }
        } else if let Some(sent) = self.probes.take(call) {
            self.handle_probe(now, call, sent, answer)?;
        } else if let Some(expected) = self.take_overtaken(call) {
            self.handle_overtaken_probe(now, call, expected, answer);
        } else {
            self.tail.handle(now, call, answer, &mut self.outbox)?;
            if let Some(head) = &self.tail.description.head
                && self.newest.as_ref().is_none_or(|newest| head.is_after(newest))
            {
                self.set_newest(now, Some(head.clone()));
            }
            self.remember();
        }
        // Until a write has been answered, the head may be that of one member's old disk.
        match self.old_level().filter(|_| self.joined_at.is_some()) {
            Some(level) => Err(Error::OldLevel(level)),
            None => Ok(()),
        }
    }

    fn old_level(&self) -> Option<Level> {
        self.newest.as_ref().map(|head| head.level).filter(|level| *level < Level::OLDEST_LIVE)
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

    fn take_overtaken(&mut self, call: CallId) -> Option<Option<Head>> {
        self.overtaken.iter_mut().find_map(|(probes, head)| probes.take(call).map(|_| head.clone()))
    }

    /// It joins at the later of that answer's head and the newest, so no sooner than had the answer come first.
    fn handle_overtaken_probe(
        &mut self,
        now: Time,
        call: CallId,
        expected: Option<Head>,
        answer: Answer,
    ) {
        let Answer::Refused { head: Some(found) } = answer else { return };
        let is_later = |found: &Head| expected.is_none_or(|it| found.is_after(&it));
        match Head::parse(&found).filter(is_later) {
            Some(found) if self.newest.as_ref().is_none_or(|it| found.is_after(it)) => {
                self.handle_other_head(now, call, Some(found))
            }
            Some(_) => self.saw_quorum(now, call),
            None => {}
        }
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
        self.overtaken.clear();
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
        let moves = head.as_ref().zip(self.newest.as_ref()).is_some_and(|(to, at)| to.is_after(at));
        self.further_writes += usize::from(moves && self.is_witness());
        self.found_doubt = false;
        if self.joined_at.is_none() {
            self.overtaken.push_front((std::mem::take(&mut self.probes), self.newest.take()));
            self.overtaken.truncate(MOST_OVERTAKEN);
        }
        (self.newest, self.probes, self.doubting_since) = (head, Probes::default(), None);
    }

    /// Moves the mark on, unless the store has left it: then the mark is the evidence.
    fn remember(&mut self) {
        self.settle_unchecked_mark();
        let (log, Remembered { mark, unchecked_mark, .. }) =
            (&self.tail.description, &self.remembered);
        if self.tail.is_loaded() && mark.or(*unchecked_mark).is_none_or(|mark| log.contains(mark)) {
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
        } else if let Some(interval) = self.probe_interval(now) {
            self.probe(now, interval);
        }
    }

    /// How often to probe, if at all. On a slow store, the one probe that a silent holder calls for
    /// goes while its lease still runs, and no other, so that the swap finds the disks idle. Nor does
    /// a standby that joins keep them busy.
    fn probe_interval(&self, now: Time) -> Option<Duration> {
        let (timings, pace) = (&self.config.timings, self.pace());
        let is_waited_out = |head: &&Head| {
            head.released.is_none()
                && self.others.holder_silent_since(head).is_some()
                && now < self.silence.expiry(head, timings)
        };
        match self.newest.as_ref().filter(is_waited_out) {
            _ if self.joined_at.is_none() && self.doubting_since.is_none() => {
                Some(timings.resend.max(pace))
            }
            Some(head) if !pace.is_zero() => {
                let is_overdue = now >= self.silence.sent_by + head.lease() / 2;
                (is_overdue && !self.probes.confirm_head_after(CallId::default())).then_some(pace)
            }
            _ => self.doubting_since.map(|_| timings.resend),
        }
    }

    /// Probes begin soon after a renewal is overdue, so that they end no later than the lease.
    /// A longer lease means a slow store, which needless probes would slow further.
    fn doubt_at(&self) -> Time {
        let timings = &self.config.timings;
        match &self.newest {
            Some(head) if head.released.is_none() => {
                self.silence.sent_by + head.lease().saturating_sub(timings.probed_before_deadline())
            }
            _ => Time::default(),
        }
    }

    fn probe(&mut self, now: Time, interval: Duration) {
        let is_refusing = self.halt().is_some() || self.objection().is_some() || self.is_stopped();
        let interval = if is_refusing { IDLE_PROBES } else { interval };
        if self.probes.is_due(now, interval) {
            let mut probe = Txn::probe(self.newest.as_ref());
            // An operator can clear only a halt that the store records.
            let is_unrecorded =
                |halt: &&Halt| self.is_current() && !self.tail.description.records_halt(halt.by);
            let halts = self.halts().filter(is_unrecorded).map(|halt| halt.to_pair(false));
            let halts = BTreeMap::from_iter(halts);
            // A probe that comes late must not undo the clearing.
            probe.absent.extend(halts.keys().cloned());
            probe.puts.extend(halts);
            self.probes.send(now, probe, self.config.members, &mut self.outbox);
            self.confirm_stop();
        }
    }

    /// No answer is needed: the head shows the outcome.
    fn confirm_stop(&mut self) {
        let Some(txn) = self.newest.as_ref().and_then(stop::confirm).map(Arc::new) else { return };
        for member in 0..self.config.members {
            self.outbox.send(member, Request::Write(txn.clone()));
        }
    }

    fn is_stopped(&self) -> bool {
        self.newest.as_ref().and_then(Head::stop).is_some() && !sabotaged("stop_unheeded")
    }

    fn is_current(&self) -> bool {
        self.tail.is_loaded() && self.tail.description.head == self.newest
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

    /// What the hosts' marks say against the store.
    fn objection(&self) -> Option<Offline> {
        let is_proven = self.is_current() && self.probes.confirm_head_after(CallId::default());
        (self.lost_mark().map(Offline::StoreBehind))
            .or_else(|| self.unchecked_objection().filter(|_| is_proven))
    }

    fn halt(&self) -> Option<&Halt> {
        self.halts().next()
    }

    fn halts(&self) -> impl Iterator<Item = &Halt> {
        let log = &self.tail.description;
        let halts =
            self.remembered.halt.iter().chain(log.standing_halts()).chain(self.others.halts());
        halts.filter(|halt| !log.is_cleared(halt.by))
    }

    /// Whether a living holder has written since this process joined.
    fn is_witness(&self) -> bool {
        let Some((joined_at, newest)) = self.joined_at.as_ref().zip(self.newest.as_ref()) else {
            return false;
        };
        joined_at.as_ref().is_none_or(|joined_at| newest.is_after(joined_at))
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::protocol::TICK;
    use crate::{Gate, HolderId, Report, Timings, keys};

    fn head(renewed_ms: u64) -> String {
        let (holder, hash) = ("0".repeat(16), "A".repeat(22));
        format!("v3 epoch=1 holder=a/{holder} seq=0 from=1 lease=200 at={renewed_ms} hash={hash}")
    }

    fn standby() -> Standby {
        let config = Config {
            cluster: "test".into(),
            key: [0; 32],
            host: "b".into(),
            holder: HolderId([1; 8]),
            members: 1,
            other_hosts: 0,
            timings: Timings::with_lease(Timings::SHORTEST_LEASE),
            batch_bytes: 1_000,
            first_level: Level::NEWEST,
            unix_ms: || 0,
        };
        Standby::new(config, Remembered::default())
    }

    /// Whether a holder takes a notice away on the word of a standby whose probes found so many heads,
    /// if its last write was sent `behind` so many.
    fn dispels(heads: usize, behind: usize) -> bool {
        let (mut standby, mut now) = (standby(), Time::default());
        for count in 1..=heads as u64 {
            now = now + Duration::from_secs(1);
            standby.advance(now);
            let mut calls = std::iter::from_fn(|| standby.poll_call());
            let probe = calls.find(|call| matches!(call.request, Request::Write(_))).unwrap();
            let refusal = Answer::Refused { head: Some(head(30 * count).into()) };
            standby.handle_answer(now, probe.id, refusal).unwrap();
        }
        let head = standby.newest.clone().unwrap();
        let report = Report { mark: Some((&head).into()), ..standby.report(&standby.status(now)) };
        let (mut others, mut outbox) = (Others::new(1), Outbox::default());
        others.advance(now, now, &mut outbox);
        others.handle(outbox.pop().unwrap().id, &Answer::Report(report), &outbox);
        others.rule_out_successor(now, &head, behind).unwrap()
    }

    #[test]
    fn one_write_does_not_show_that_a_process_ran_before_the_store_lost_others() {
        assert!(!dispels(1, 0));
        assert!(!dispels(2, 0), "the write that was under way dispels the doubt");
        assert!(dispels(3, 0));
    }

    #[test]
    fn nor_does_a_whole_pipeline_of_them() {
        assert!(!dispels(7, 5), "the writes that were under way dispel the doubt");
        assert!(dispels(8, 5));
    }

    #[test]
    fn a_standby_joins_although_a_newer_head_comes_before_each_answer() {
        let parsed = |at| Head::parse(head(at).as_bytes());
        // The last is from a store that has gone back.
        for (found, joined_at) in [(40, Some(60)), (90, Some(90)), (10, None)] {
            let (mut standby, now) = (standby(), Time::default());
            standby.set_newest(now, parsed(30));
            standby.advance(now);
            let mut calls = std::iter::from_fn(|| standby.poll_call());
            let probe = calls.find(|call| matches!(call.request, Request::Write(_))).unwrap();
            standby.set_newest(now, parsed(60));
            let refusal = Answer::Refused { head: Some(head(found).into()) };
            standby.handle_answer(now, probe.id, refusal).unwrap();
            assert_eq!(standby.joined_at, joined_at.map(parsed));
            assert!(!standby.is_witness());
        }
    }

    #[test]
    fn an_old_level_is_never_taken_over_and_is_refused_only_on_a_writes_word() {
        let old = head(30).replace("v3", "v2") + " released=shutdown";
        let raise = Txn::raise_stopped(&Head::parse(old.as_bytes()).unwrap()).unwrap();
        let raised = raise.puts.last().unwrap().1.clone();
        let refused = Answer::Refused { head: Some(raised) };
        for (answer, is_refused) in [(Answer::Committed, true), (refused, false)] {
            let (mut standby, now) = (standby(), Time::default());
            let identity = (keys::CLUSTER.into(), crate::format::to_json(&standby.tail.identity));
            let takeover = crate::Takeover {
                epoch: crate::Epoch(1),
                host: "a".into(),
                holder: HolderId([0; 8]),
                after: crate::Sequence(0),
                cause: crate::Cause::FirstStart,
                at_unix_ms: 0,
                outage_ms: None,
                memory_survived: true,
            };
            let takeover = (keys::epoch(takeover.epoch), crate::format::to_json(&takeover));
            let store =
                BTreeMap::from([identity, takeover, (keys::HEAD.into(), old.clone().into())]);
            while !standby.is_current() {
                standby.tail.advance(now, &mut standby.outbox);
                let Call { id, request } = standby.poll_call().unwrap();
                let Request::Read(range) = request else { continue };
                let pairs = store.range(range).map(|(key, it)| (key.clone(), it.clone())).collect();
                standby.handle_answer(now, id, Answer::Read { revision: 1, pairs }).unwrap();
            }
            while standby.poll_observed().is_some() {}
            standby.advance(now);
            assert!(standby.swap.is_none());
            let mut calls = std::iter::from_fn(|| standby.poll_call());
            let probe = calls.find(|call| matches!(call.request, Request::Write(_))).unwrap();
            let outcome = standby.handle_answer(now, probe.id, answer);
            assert_eq!(matches!(outcome, Err(Error::OldLevel(Level::TWO))), is_refused);
            assert!(!standby.is_witness(), "a raise is no sign of a living holder");
        }
    }

    #[test]
    fn a_probe_records_every_halt_that_is_known_and_undoes_no_clearing() {
        let [own, theirs] = [2, 3].map(|it| Halt { by: HolderId([it; 8]), reason: "why".into() });
        let (mut standby, mut probe) = (standby(), None);
        (standby.others, standby.remembered.halt) = (Others::new(1), Some(own.clone()));
        for now in (0..4).map(|it| Time::default() + Duration::from_secs(it)) {
            standby.advance(now);
            while let Some(Call { id, request }) = standby.poll_call() {
                let answer = match request {
                    Request::Read(_) => Answer::Read { revision: 1, pairs: Vec::new() },
                    Request::Report => {
                        let report = standby.report(&standby.status(now));
                        Answer::Report(Report { halt: Some(theirs.clone()), ..report })
                    }
                    Request::Write(txn) => {
                        probe = Some(txn);
                        Answer::Committed
                    }
                    _ => continue,
                };
                standby.handle_answer(now, id, answer).unwrap();
            }
        }
        let probe = probe.unwrap();
        for pair in [theirs, own].map(|halt| halt.to_pair(false)) {
            assert!(probe.puts.contains(&pair), "a clear would miss {}", pair.0);
            assert!(probe.absent.contains(&pair.0), "a late probe would undo a clear");
        }
    }

    #[test]
    fn probes_do_not_show_that_a_holder_is_gone_if_doubt_has_refused_its_renewals() {
        let (mut standby, mut now) = (standby(), Time::default());
        while !standby.probes.show_holder_gone(&standby.config.timings) {
            now = now + standby.config.timings.resend;
            standby.probe(now, standby.config.timings.resend);
            while let Some(probe) = standby.poll_call() {
                standby.handle_answer(now, probe.id, Answer::Committed).unwrap();
            }
        }
        standby.send_swap(now);
        let swap = standby.poll_call().unwrap();
        standby.handle_answer(now, swap.id, Answer::Occupied(keys::DOUBT.into())).unwrap();
        assert!(!standby.probes.show_holder_gone(&standby.config.timings));
    }

    /// The first of a new store, whose swap was sent at time zero and answered `now`.
    pub fn holder(now: Time, other_hosts: usize) -> (crate::protocol::Holder, crate::Log) {
        let mut standby = standby();
        standby.others = Others::new(other_hosts);
        standby.send_swap(Time::default());
        let swap = standby.poll_call().unwrap();
        standby.handle_answer(now, swap.id, Answer::Committed).unwrap();
        standby.into_holder(now, Gate::detached().1, std::sync::Arc::new(|| {}))
    }

    /// Whether the successor of a holder that began in doubt is in doubt, once so many batches have committed
    /// of a first record that fills three.
    fn inherits_doubt(batches: u64) -> bool {
        let (mut store, mut now) =
            (BTreeMap::from([(keys::REPORTS_DOUBT.into(), vec![])]), Time::default());
        let mut serve = |request| match request {
            Request::Write(txn) => {
                store.extend(txn.puts.clone());
                Answer::Committed
            }
            Request::Read(range) => {
                let pairs = store.range(range).map(|(key, it)| (key.clone(), it.clone())).collect();
                Answer::Read { revision: 1, pairs }
            }
            _ => Answer::Changed(Vec::new()),
        };
        let mut is_in_doubt = false;
        for (found_doubt, batches) in [(false, 0), (true, batches), (false, 0)] {
            let mut standby = standby();
            while !standby.has_won() {
                standby.tail.advance(now, &mut standby.outbox);
                if standby.is_current() {
                    standby.found_doubt = found_doubt;
                    standby.send_swap(now);
                }
                while let Some(Call { id, request }) = standby.poll_call() {
                    standby.handle_answer(now, id, serve(request)).unwrap();
                }
            }
            let (mut holder, log) = standby.into_holder(now, Gate::detached().1, Arc::new(|| {}));
            is_in_doubt = !log.memory_survived();
            log.append(&[0; 7_000]);
            for _ in 0..batches {
                now = now + TICK;
                holder.advance(now);
                let Call { id, request } = holder.poll_call().unwrap();
                holder.handle_answer(now, id, serve(request));
            }
        }
        is_in_doubt
    }

    #[test]
    fn a_doubt_passes_on_until_the_whole_of_its_record_has_committed() {
        assert_eq!([0, 1, 2, 3].map(inherits_doubt), [true, true, true, false]);
    }

    /// Whether a holder that meets a notice after so many renewals hands over, with no other host against it.
    fn hands_over(renewals: usize) -> bool {
        let ((mut holder, _log), mut now) = (holder(Time::default(), 0), Time::default());
        // The write after the notice sets it apart, and the next shows what the holder has decided.
        let mut answers = std::iter::repeat_n(Answer::Committed, renewals)
            .chain([Answer::Occupied(keys::DOUBT.into()), Answer::Committed]);
        loop {
            now = now + TICK;
            holder.advance(now);
            let Some(Call { id, request: Request::Write(txn) }) = holder.poll_call() else {
                continue;
            };
            let Some(answer) = answers.next() else {
                let (_, head) = txn.puts.iter().find(|(key, _)| key == keys::HEAD).unwrap();
                return Head::parse(head).unwrap().released.is_some();
            };
            holder.handle_answer(now, id, answer);
        }
    }

    #[test]
    fn a_swap_alone_does_not_show_that_its_process_ran_before_the_store_lost_others() {
        assert!(hands_over(0), "the swap that was under way dispels the doubt");
        assert!(!hands_over(1));
    }
}
