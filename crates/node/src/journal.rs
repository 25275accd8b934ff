//! The active's way into the log. It keeps the history in memory in the log's own order, so that
//! this host seals the same segments as the standbys do.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use picket_channel::{ChannelKey, CommitmentNumber};
use picket_history::{Change, Entry, History};
use picket_log::{Held, Log, Position};
use picket_router::{Item, Record};
use tokio::sync::Notify;

use crate::history::Historian;

/// The commitments that peers have revoked in one record.
type Revoked = Vec<(ChannelKey, CommitmentNumber)>;

#[derive(Clone)]
pub struct Journal {
    pub log: Log,
    history: Arc<Historian>,
    /// What a checkpoint would take beside the channels and the streams.
    other_bytes: Arc<AtomicUsize>,
    /// Of the records that may not have committed.
    revoked: Arc<Mutex<VecDeque<(Position, Revoked)>>>,
}

impl Journal {
    pub fn new(log: Log, history: Arc<Historian>) -> Self {
        let journal = Self { log, history, other_bytes: Arc::default(), revoked: Arc::default() };
        if journal.history.state.lock().is_none() {
            journal.checkpoint_history();
        }
        journal
    }

    /// Appends a shard's record, which holds `entries` among its items.
    pub fn append_turn(&self, record: &[u8], entries: Vec<Entry>, is_barrier: bool) -> Position {
        let append = if is_barrier { Log::append_barrier } else { Log::append };
        if entries.is_empty() {
            return append(&self.log, record);
        }
        let mut history = self.history.state.lock();
        entries.into_iter().for_each(|entry| History::apply(&mut history, Change::Add(entry)));
        append(&self.log, record)
    }

    /// Takes note of what peers have revoked in the record at `position`.
    pub fn note_revoked(&self, position: Position, revoked: Revoked) {
        if !revoked.is_empty() {
            let (committed, mut all) = (self.log.gate().committed(), self.revoked.lock());
            while all.pop_front_if(|(position, _)| *position <= committed).is_some() {}
            all.push_back((position, revoked));
        }
    }

    /// Each channel's oldest commitment whose secret the shards have, and that has not committed.
    pub fn uncommitted_secrets(&self) -> HashMap<ChannelKey, CommitmentNumber> {
        let (committed, all) = (self.log.gate().committed(), self.revoked.lock());
        let newest_first = all.iter().rev().filter(|(position, _)| *position > committed);
        newest_first.flat_map(|(_, revoked)| revoked.iter().rev().copied()).collect()
    }

    /// Appends `record` with `entries` added to it.
    pub fn append_with(&self, mut record: Record, entries: Vec<Entry>) {
        entries.iter().for_each(|entry| record.push(&Item::History(Change::Add(entry.clone()))));
        self.append_turn(record.bytes(), entries, false);
    }

    /// Appends one item that its caller has applied.
    pub fn append(&self, item: &Item) -> Position {
        self.log.append(Record::of(item).bytes())
    }

    /// Lets the log forget the history's segments up to `number`.
    pub fn history_saved(&self, number: u64) {
        self.change_history(Change::Saved(number));
    }

    /// Appends `change`, and applies it.
    pub fn change_history(&self, change: Change) {
        self.change_history_at_once(vec![change]);
    }

    /// The same for several, in one record, so that a crash leaves all or none.
    pub fn change_history_at_once(&self, changes: Vec<Change>) {
        let mut record = Record::default();
        changes.iter().for_each(|change| record.push(&Item::History(change.clone())));
        let mut history = self.history.state.lock();
        self.log.append(record.bytes());
        changes.into_iter().for_each(|change| History::apply(&mut history, change));
    }

    /// Measures the history, and takes the size of the images that nothing measures.
    pub fn measure_others(&self, unmeasured_bytes: usize) {
        let history_bytes = self.history.state.lock().as_ref().map_or(0, History::image_bytes);
        self.other_bytes.store(history_bytes + unmeasured_bytes, Ordering::Relaxed);
    }

    /// Tells the log what a checkpoint would take now, given the size of those.
    pub fn set_measured_bytes(&self, bytes: usize) {
        self.log.set_state_bytes((bytes + self.other_bytes.load(Ordering::Relaxed)) as u64);
    }

    /// Appends an image of the history, and returns its size.
    pub fn checkpoint_history(&self) -> usize {
        let mut history = self.history.state.lock();
        let image = history.get_or_insert_default().image();
        let record = Record::of(&Item::History(image));
        self.log.append(record.bytes());
        record.bytes().len()
    }

    /// Gives back `answer`, which was read from memory, once a later write has committed and the
    /// gate is open. That proves it committed, and the latest. It waits while the node is parked.
    pub async fn confirm<T>(&self, answer: T) -> T {
        self.log.append(&[]);
        self.confirm_change(answer).await
    }

    /// The same for an answer that came with a record of its own, which is then the later write.
    pub async fn confirm_change<T>(&self, answer: T) -> T {
        self.confirm_at(self.log.tail(), answer).await
    }

    /// The same for a change that protects funds, and so may use the room that a full store keeps
    /// back. It does not wait for what is appended afterwards, which may not.
    pub async fn confirm_vital(&self) {
        self.log.append(&[]);
        self.confirm_at(self.log.insist(), ()).await;
    }

    async fn confirm_at<T>(&self, position: Position, answer: T) -> T {
        self.log.hurry();
        let (gate, woken) = (self.log.gate(), Arc::new(Notify::new()));
        let wake = woken.clone();
        let subscription = gate.subscribe(Arc::new(move || wake.notify_one()));
        subscription.wake_at(position);
        let mut held = Held::new(position, answer);
        loop {
            match gate.release(held) {
                Ok(released) => return released.into_inner(),
                Err(still_held) => held = still_held,
            }
            woken.notified().await;
        }
    }
}
