//! The promises about the log, checked against what the store really committed.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use picket_log::protocol::{Reader, Txn};
use picket_log::{Cause, Epoch, Head, Log, Observed, Sequence, keys};

use crate::Violation;
use crate::apps::App;
use crate::schedule::Schedule;

pub const KEY: [u8; 32] = [7; 32];

/// Some of each holder's appends stand for force closes.
pub fn is_barrier(append: u64) -> bool {
    append.is_multiple_of(10)
}

pub struct Audit<A: App> {
    pub head: Option<Head>,
    /// Built from every record since the first, with no checkpoint's help.
    pub state: A::State,
    reader: Reader,
    epochs: BTreeMap<Epoch, Tenure>,
}

#[derive(Default)]
struct Tenure {
    /// The committed state when the epoch began.
    began_with: Vec<u8>,
    uncommitted: VecDeque<Vec<u8>>,
    committed_count: u64,
    /// For each batch, the last that had committed when it was first sent.
    sent_after: BTreeMap<Sequence, Sequence>,
    /// The batch that ended the last barrier.
    barrier: Sequence,
}

impl<A: App> Audit<A> {
    pub fn new() -> Self {
        let (state, reader) = (A::State::default(), Reader::new(&KEY, Sequence(1)));
        Self { head: None, state, reader, epochs: BTreeMap::new() }
    }

    pub fn epoch(&self) -> Epoch {
        self.head.as_ref().map_or(Epoch(0), |head| head.epoch)
    }

    /// Notes a holder's append, and returns how many it has made.
    pub fn appended(&mut self, epoch: Epoch, record: &[u8]) -> u64 {
        let tenure = self.epochs.get_mut(&epoch).expect("a holder's epoch was committed");
        tenure.uncommitted.push_back(record.to_vec());
        tenure.committed_count + tenure.uncommitted.len() as u64
    }

    /// Has `log` begin a partial checkpoint, which is an append too.
    pub fn begin_partial(&mut self, log: &Log, outdated: &[u8]) -> picket_log::Checkpoint {
        let count = self.appended(log.epoch(), outdated);
        let checkpoint = log.begin_partial_checkpoint(outdated);
        if is_barrier(count) {
            log.end_batch();
        }
        checkpoint
    }

    /// A write leaves its holder.
    pub fn sent(&mut self, txn: &Txn, schedule: &mut Schedule) {
        let expected = txn.expected_head.as_deref().and_then(Head::parse);
        let Some((expected, stored)) = expected.zip(self.head.as_ref()) else { return };
        let tenure = self.epochs.get_mut(&expected.epoch).expect("a holder's epoch was committed");
        for batch in txn.puts.iter().filter_map(|(key, _)| keys::sequence_of(key)) {
            tenure.sent_after.entry(batch).or_insert(stored.sequence);
        }
        if expected.is_after(stored) {
            schedule.coverage.note("writes sent before the last had committed");
        }
    }

    /// The log must be each holder's appends, in order, up to some point.
    pub fn committed(&mut self, txn: &Txn, schedule: &mut Schedule) -> Result<(), Violation> {
        for (key, value) in &txn.puts {
            let mut fingerprint = DefaultHasher::new();
            (schedule.coverage.fingerprint, schedule.now, value).hash(&mut fingerprint);
            schedule.coverage.fingerprint = fingerprint.finish();
            if key == keys::HEAD {
                self.handle_head(Head::parse(value).expect("heads are well formed"), schedule)?;
            } else if key.starts_with(keys::BATCHES) {
                self.handle_batch(value)?;
            }
        }
        Ok(())
    }

    fn handle_batch(&mut self, value: &[u8]) -> Result<(), Violation> {
        if let Some(tenure) = self.epochs.get(&self.epoch())
            && tenure.sent_after.get(&self.reader.next).is_some_and(|it| *it < tenure.barrier)
        {
            return Err(Violation::Overlapped);
        }
        let mut records = VecDeque::new();
        self.reader.read(value, &mut records).map_err(Violation::BrokenLog)?;
        for record in records {
            let Observed::Record { epoch, bytes, sequence } = record else { continue };
            let tenure = self.epochs.get_mut(&epoch).expect("a batch's epoch was committed");
            if tenure.uncommitted.pop_front().as_ref() != Some(&bytes) {
                return Err(Violation::BrokenLog("a record is not the next one appended".into()));
            }
            tenure.committed_count += 1;
            if is_barrier(tenure.committed_count) {
                tenure.barrier = sequence;
            }
            A::apply(&mut self.state, &bytes);
        }
        Ok(())
    }

    fn handle_head(&mut self, head: Head, schedule: &mut Schedule) -> Result<(), Violation> {
        tracing::info!(ms = schedule.now.as_millis() as u64, "committed {head}");
        let previous = self.head.replace(head.clone());
        let goes_back = |last: &Head| !head.is_after(last) || head.level < last.level;
        if !self.reader.ends_at(&head) || previous.as_ref().is_some_and(goes_back) {
            return Err(Violation::BrokenLog(format!("the head went to {head}")));
        }
        self.epochs
            .entry(head.epoch)
            .or_insert_with(|| Tenure { began_with: A::summary(&self.state), ..Tenure::default() });
        match previous {
            Some(previous) if previous.epoch != head.epoch && previous.stop().is_some() => {
                return Err(Violation::RanWhileStopped);
            }
            Some(previous) if previous.epoch != head.epoch => {
                schedule.coverage.note(match previous.released.map(|release| release.cause) {
                    None => "takeovers after silence",
                    Some(Cause::Crash) => "takeovers after a parent's release",
                    Some(Cause::Unreachable) => "takeovers from an ineligible holder",
                    Some(_) => "takeovers after a handover or halt",
                });
            }
            Some(previous) if previous.level != head.level => {
                schedule.coverage.note("raised levels")
            }
            Some(previous) if previous.start != head.start => schedule.coverage.note("checkpoints"),
            _ => {}
        }
        Ok(())
    }

    /// A new holder must have exactly what was committed before its epoch.
    pub fn took_over(&self, epoch: Epoch, state: &A::State) -> Result<(), Violation> {
        let is_latest = self.epochs[&epoch].began_with == A::summary(state);
        is_latest.then_some(()).ok_or(Violation::StaleResume)
    }

    /// No holder may count on a format level that has not committed.
    pub fn check_level(&self, log: &Log) -> Result<(), Violation> {
        let is_committed = self.head.as_ref().is_some_and(|head| head.level >= log.level().get());
        is_committed.then_some(()).ok_or(Violation::Uncommitted)
    }

    /// Output that follows from its holder's first `appends` records is leaving now.
    pub fn check_committed(&self, epoch: Epoch, appends: u64) -> Result<(), Violation> {
        (self.epochs[&epoch].committed_count >= appends).then_some(()).ok_or(Violation::Uncommitted)
    }
}
