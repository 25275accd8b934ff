//! A store with the real one's promises and no more: one order of commits, and three members whose copies
//! lag. Writes get lost, land late, land twice, and land although they are answered with an error.
//! Watches drop and repeat events.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use picket_log::protocol::{Answer, Call, CallId, Pair, Request, Txn};
use picket_log::{Head, keys};
use rand::Rng;

use crate::Violation;
use crate::members::Members;
use crate::schedule::{Event, ProcessId, Schedule, Stimulus, ms};

pub const MEMBERS: usize = 3;

/// Who waits for an answer. A parent waits for none.
pub type Caller = Option<(ProcessId, CallId)>;

pub enum StoreEvent {
    Arrive(ProcessId, Call),
    Commit { caller: Caller, txn: Arc<Txn>, era: u32 },
    CatchUp { member: usize },
}

#[derive(Default)]
pub struct Store {
    /// The production members, if they do the work. Only `latest` is then kept here.
    pub real: Option<Members>,
    pub members: [Member; MEMBERS],
    /// Nothing commits before this.
    pub stalled_until: Duration,
    /// Until this time, writes are swallowed as during an election.
    pub swallows_until: Duration,
    /// Until this time, each commit takes this much longer.
    pub slow: (Duration, Duration),
    pub full_until: Duration,
    /// Until this time, only the reserve has room.
    pub nearly_full_until: Duration,
    /// Whether single writes and watch events go astray.
    pub is_erratic: bool,
    latest: BTreeMap<String, Vec<u8>>,
    revisions: Vec<Change>,
    /// Counts restores from an old copy. Writes under way do not survive one.
    era: u32,
    watches: BTreeMap<ProcessId, Watch>,
}

#[derive(Default)]
pub struct Member {
    pub frozen_until: Duration,
    pub down_until: Duration,
    pub lags_until: Duration,
    copy: BTreeMap<String, Vec<u8>>,
    revision: usize,
}

struct Change {
    delete: Option<Range<String>>,
    puts: Vec<Pair>,
}

impl Change {
    fn apply(&self, copy: &mut BTreeMap<String, Vec<u8>>) {
        if let Some(range) = self.delete.clone() {
            copy.extract_if(range, |_, _| true).for_each(drop);
        }
        copy.extend(self.puts.iter().cloned());
    }
}

struct Watch {
    call: CallId,
    revision: usize,
    last_delivery: Duration,
}

impl Store {
    pub fn head(&self) -> Option<Head> {
        self.latest.get(keys::HEAD).map(|head| Head::parse(head).expect("heads are well formed"))
    }

    /// Some revision that lacks a batch committed a while ago.
    pub fn revision_without_a_batch(&self, schedule: &mut Schedule) -> Option<usize> {
        let has_batch =
            |change: &Change| change.puts.iter().any(|(key, _)| key.starts_with(keys::BATCHES));
        let last = self.revisions[..self.revisions.len().saturating_sub(20)]
            .iter()
            .rposition(has_batch)?;
        Some(schedule.rng.random_range(0..=last))
    }

    /// Returns the transaction if this event committed one.
    pub fn handle(&mut self, event: StoreEvent, schedule: &mut Schedule) -> Option<Arc<Txn>> {
        match event {
            StoreEvent::Arrive(from, call) => self.arrive(from, call, schedule),
            StoreEvent::CatchUp { member } => self.catch_up(member, schedule),
            StoreEvent::Commit { caller, era, .. } if era != self.era => {
                answer(caller, Answer::Failed, schedule.now, schedule);
            }
            StoreEvent::Commit { .. } if schedule.now < self.stalled_until => {
                let resumed = self.stalled_until + (schedule.soon(0..=20) - schedule.now);
                schedule.at(resumed, Event::Store(event));
            }
            StoreEvent::Commit { caller, txn, .. } => return self.commit(caller, txn, schedule),
        }
        None
    }

    /// Returns the transactions that the production members have committed.
    pub fn run_members(&mut self, schedule: &mut Schedule) -> Result<Vec<Arc<Txn>>, Violation> {
        let commits = self.real.as_mut().map_or(Ok(Vec::new()), |real| real.run(schedule))?;
        for txn in &commits {
            Change { delete: txn.delete.clone(), puts: txn.puts.clone() }.apply(&mut self.latest);
        }
        Ok(commits)
    }

    fn arrive(&mut self, from: ProcessId, call: Call, schedule: &mut Schedule) {
        let (member, caller) = (&self.members[call.id.to], Some((from, call.id)));
        if let Some(real) = &mut self.real
            && !matches!(call.request, Request::Write(_))
        {
            let request = call.request.for_store().expect("reports are asked of hosts");
            return real.ask(caller, request, None, schedule);
        }
        if schedule.now < member.down_until {
            return answer(caller, Answer::Failed, schedule.now, schedule);
        }
        if schedule.now < member.frozen_until {
            return schedule.at(member.frozen_until, Event::Store(StoreEvent::Arrive(from, call)));
        }
        match call.request {
            Request::Write(txn) => self.propose(caller, txn, schedule),
            Request::Read(range) => {
                let pairs = member.copy.range(range).map(|(k, v)| (k.clone(), v.clone())).collect();
                let read = Answer::Read { revision: member.revision as u64, pairs };
                answer(caller, read, schedule.now, schedule);
            }
            Request::Watch { after_revision } => {
                let (revision, last_delivery) = (after_revision as usize, schedule.now);
                if self.watches.get(&from).is_none_or(|other| other.call < call.id) {
                    self.watches.insert(from, Watch { call: call.id, revision, last_delivery });
                    self.feed_watches(call.id.to, schedule);
                }
            }
            Request::Report => unreachable!("reports are asked of hosts"),
        }
    }

    pub fn propose(&mut self, mut caller: Caller, txn: Arc<Txn>, schedule: &mut Schedule) {
        if let Some(real) = &mut self.real {
            let request = picket_kv::Request::Write(txn.for_store());
            return real.ask(caller, request, Some(txn), schedule);
        }
        let timeout = schedule.now + ms(6_000);
        if schedule.now < self.swallows_until || self.is_erratic && schedule.one_in(100) {
            return answer(caller, Answer::Failed, timeout, schedule);
        }
        let is_nearly_full = schedule.now < self.nearly_full_until && !txn.may_use_reserve;
        if is_nearly_full {
            schedule.coverage.note("batches turned down while renewals had room");
        }
        if schedule.now < self.full_until || is_nearly_full {
            answer(caller.take(), Answer::Full, schedule.now, schedule);
            if !schedule.one_in(20) {
                return;
            }
        }
        let commit =
            |caller| Event::Store(StoreEvent::Commit { caller, txn: txn.clone(), era: self.era });
        if self.is_erratic && schedule.one_in(50) {
            schedule.coverage.note("writes that arrived late or again");
            schedule.within(0..=5_000, commit(None));
            if schedule.one_in(2) {
                return answer(caller, Answer::Failed, schedule.soon(0..=100), schedule);
            }
        }
        let slowness = if schedule.now < self.slow.0 { self.slow.1 } else { Duration::ZERO };
        let committed = schedule.soon(1..=4) + slowness;
        schedule.at(committed, commit(caller));
    }

    fn commit(
        &mut self,
        caller: Caller,
        txn: Arc<Txn>,
        schedule: &mut Schedule,
    ) -> Option<Arc<Txn>> {
        let head = self.latest.get(keys::HEAD);
        let mut outcome = match txn.absent.iter().find(|key| self.latest.contains_key(*key)) {
            _ if !txn.is_fenced() => Answer::Committed,
            _ if head != txn.expected_head.as_ref() => Answer::Refused { head: head.cloned() },
            Some(key) => Answer::Occupied(key.clone()),
            None => Answer::Committed,
        };
        let commits = matches!(outcome, Answer::Committed);
        if commits {
            self.write(Change { delete: txn.delete.clone(), puts: txn.puts.clone() }, schedule);
        } else {
            schedule.coverage.note("writes refused by the fence");
        }
        if let Some((_, call)) = caller {
            let member = &mut self.members[call.to];
            member.lags_until = Duration::ZERO;
            if schedule.now < member.down_until || self.is_erratic && schedule.one_in(100) {
                outcome = Answer::Failed;
            }
            let answered = member.frozen_until.max(schedule.now);
            self.catch_up(call.to, schedule);
            answer(caller, outcome, answered, schedule);
        }
        commits.then_some(txn)
    }

    fn write(&mut self, change: Change, schedule: &mut Schedule) {
        change.apply(&mut self.latest);
        let is_probe = change.puts.iter().all(|(key, _)| key == keys::PROBE);
        self.revisions.push(change);
        for member in (0..MEMBERS).filter(|_| !is_probe) {
            schedule.within(0..=3, Event::Store(StoreEvent::CatchUp { member }));
        }
    }

    fn catch_up(&mut self, index: usize, schedule: &mut Schedule) {
        let member = &mut self.members[index];
        let awake = member.frozen_until.max(member.down_until).max(member.lags_until);
        if schedule.now < awake {
            return schedule.at(awake, Event::Store(StoreEvent::CatchUp { member: index }));
        }
        self.revisions[member.revision..].iter().for_each(|change| change.apply(&mut member.copy));
        member.revision = self.revisions.len();
        self.feed_watches(index, schedule);
    }

    fn feed_watches(&mut self, member: usize, schedule: &mut Schedule) {
        let (watched, revision) = (keys::watched(), self.members[member].revision);
        self.watches.retain(|&process, watch| {
            if watch.call.to != member || watch.revision >= revision {
                return true;
            }
            let changes = &self.revisions[watch.revision..revision];
            let puts = changes.iter().flat_map(|change| &change.puts);
            let mut pairs: Vec<_> =
                puts.filter(|(key, _)| watched.contains(key)).cloned().collect();
            if !(self.is_erratic && schedule.one_in(100)) {
                watch.revision = revision;
            }
            if self.is_erratic && schedule.one_in(50) {
                schedule.coverage.note("watches that dropped events");
                pairs.retain(|_| schedule.one_in(2));
            }
            let is_compacted = self.is_erratic && schedule.one_in(300);
            let news = if is_compacted { Answer::Failed } else { Answer::Changed(pairs) };
            if !matches!(&news, Answer::Changed(pairs) if pairs.is_empty()) {
                watch.last_delivery = watch.last_delivery.max(schedule.soon(0..=2));
                let event = Event::Stimulus(process, Stimulus::Answer(watch.call, news));
                schedule.at(watch.last_delivery, event);
            }
            !is_compacted
        });
    }

    pub fn end_watch(&mut self, process: ProcessId) {
        self.watches.remove(&process);
        self.real.iter_mut().for_each(|real| real.end_watch(process));
    }

    /// What a leader does that is not sure.
    pub fn put_notice(&mut self, schedule: &mut Schedule) {
        self.write(Change { delete: None, puts: vec![(keys::DOUBT.into(), Vec::new())] }, schedule);
    }

    /// What a leader leaves behind once all three members have been upgraded. This store is like one
    /// that has since gone back to 0.5.0: it vouches for nothing.
    pub fn put_declaration(&mut self, schedule: &mut Schedule) {
        let puts = vec![(keys::REPORTS_DOUBT.into(), Vec::new())];
        self.write(Change { delete: None, puts }, schedule);
    }

    pub fn has_notice(&self) -> bool {
        [keys::DOUBT, keys::DOUBT_WEIGHED].iter().any(|key| self.latest.contains_key(*key))
    }

    /// What the operator's command does.
    pub fn clear_halts(&mut self, schedule: &mut Schedule) {
        let halts = self.latest.iter().filter(|(key, _)| key.starts_with(keys::HALTS));
        let cleared = halts.filter_map(|(key, record)| {
            let standing = str::from_utf8(record).ok()?.strip_suffix("false}")?;
            Some((key.clone(), format!("{standing}true}}").into_bytes()))
        });
        let puts: Vec<_> = cleared.collect();
        if !puts.is_empty() {
            schedule.coverage.note("halts cleared");
            let Some(real) = &mut self.real else {
                return self.write(Change { delete: None, puts }, schedule);
            };
            let puts = puts.into_iter().map(|(key, value)| (key, value.into())).collect();
            let txn = picket_kv::Txn { puts, ..picket_kv::Txn::default() };
            real.ask(None, picket_kv::Request::Write(txn), None, schedule);
        }
    }

    /// Puts every member back to an old copy.
    pub fn restore(&mut self, revision: usize, schedule: &mut Schedule) {
        self.era += 1;
        self.revisions.truncate(revision);
        self.latest.clear();
        self.revisions.iter().for_each(|change| change.apply(&mut self.latest));
        for member in &mut self.members {
            (member.copy, member.revision) = (self.latest.clone(), revision);
        }
        for (process, watch) in std::mem::take(&mut self.watches) {
            answer(Some((process, watch.call)), Answer::Failed, schedule.now, schedule);
        }
    }
}

pub fn answer(caller: Caller, answer: Answer, from: Duration, schedule: &mut Schedule) {
    if let Some((process, call)) = caller {
        let arrival = from + (schedule.soon(0..=2) - schedule.now);
        schedule.at(arrival, Event::Stimulus(process, Stimulus::Answer(call, answer)));
    }
}
