//! A disk that keeps every state that it has had.

use std::collections::VecDeque;
use std::time::Duration;

use picket_consensus::change::roster_in;
use picket_consensus::{Entry, Image, Record, Stored, Write};
use picket_sabotage::sabotaged;
use rand::Rng;
use rand::seq::IteratorRandom;

/// One of the parts in which a write becomes durable.
#[derive(Clone)]
enum Change {
    Replace(Stored),
    Save(Image),
    Truncate(u64),
    Append(Entry),
    Hard(picket_consensus::HardState),
}

pub(crate) struct Medium {
    changes: Vec<Change>,
    pub unsynced: VecDeque<Write>,
    /// How many of those the sync under way covers.
    pub syncing: usize,
    /// Until this time, each sync takes this much longer.
    pub slow: (Duration, Duration),
    /// No sync ends before this.
    pub hung_until: Duration,
    /// Until this time, syncs and attempts to open it fail.
    pub fails_until: Duration,
    /// What a failed sync has left in the page cache, where it looks as if it were written.
    cached: Vec<Write>,
    /// The count of changes after which some are only in the cache, with later ones behind them.
    hole: Option<usize>,
}

/// What `picket store init` writes.
pub(crate) fn founded() -> Stored {
    Stored { image: Image::founded(0, []), ..Stored::default() }
}

impl Default for Medium {
    fn default() -> Self {
        let changes = vec![Change::Replace(founded())];
        let (unsynced, slow, hung_until, fails_until, cached) = Default::default();
        Self { changes, unsynced, syncing: 0, slow, hung_until, fails_until, cached, hole: None }
    }
}

impl Medium {
    pub fn load(&self) -> Stored {
        self.state_after(self.changes.len())
    }

    pub fn persist(&mut self, Write { image, entries, hard, .. }: Write) {
        if let Some(image) = image {
            // The old commit index is at most the image's.
            self.changes.push(Change::Replace(Stored {
                image,
                entries: Vec::new(),
                ..self.load()
            }));
        }
        self.changes.extend(entries.first().map(|first| Change::Truncate(first.id.index)));
        self.changes.extend(entries.into_iter().map(Change::Append));
        self.changes.push(Change::Hard(hard));
    }

    pub fn save(&mut self, image: Image) {
        self.changes.push(Change::Save(image));
    }

    pub fn fail_sync(&mut self) {
        self.cached.extend(self.unsynced.drain(..));
    }

    /// Stands for what `picket-store` does at every start: it writes the last append again, and syncs it.
    /// Returns whether the cache held more than the disk.
    pub fn open(&mut self) -> bool {
        let cached = std::mem::take(&mut self.cached);
        let has_cached = !cached.is_empty();
        if has_cached && sabotaged("cache_is_trusted") {
            self.hole.get_or_insert(self.changes.len());
        }
        cached.into_iter().for_each(|write| self.persist(write));
        has_cached
    }

    /// Comes before [`Medium::interrupt`], which decides how much of it had reached the disk.
    pub fn drop_cache(&mut self) {
        self.changes.truncate(self.hole.take().unwrap_or(usize::MAX));
        self.unsynced.extend(self.cached.drain(..));
    }

    /// Keeps some first part of what was not synced, and returns whether that tore a write.
    pub fn interrupt(&mut self, rng: &mut impl Rng) -> bool {
        let synced = self.changes.len();
        std::mem::take(&mut self.unsynced).into_iter().for_each(|write| self.persist(write));
        self.changes.truncate(rng.random_range(synced..=self.changes.len()));
        self.syncing = 0;
        self.changes.len() > synced && !matches!(self.changes.last(), Some(Change::Hard(_)))
    }

    /// Goes back to an earlier state, more often a recent one.
    pub fn go_back(&mut self, rng: &mut impl Rng) {
        let most = 1 << rng.random_range(1..14);
        let back = rng.random_range(1..=most).min(self.changes.len() - 1);
        self.changes.push(Change::Replace(self.state_after(self.changes.len() - back)));
    }

    pub fn wipe(&mut self) {
        self.replace(Stored::default());
    }

    pub fn replace(&mut self, stored: Stored) {
        self.changes.push(Change::Replace(stored));
    }

    /// Flips one bit of a saved record. A member that finds the damage starts with an empty disk.
    pub fn flip_bit(&mut self, rng: &mut impl Rng) {
        let stored = self.load();
        let image = &stored.image;
        let pack = |record: Result<&Record, _>| postcard::to_stdvec(record.expect("it is sound"));
        let mut packed: Vec<_> = image.records().flat_map(pack).collect();
        if let Some(byte) = packed.iter_mut().flatten().choose(rng) {
            *byte ^= 1 << rng.random_range(0..8);
        }
        let records = packed.iter().flat_map(|bytes| postcard::from_bytes(bytes));
        match Image::assemble(image.at(), image.digest(), records) {
            Ok(image) => self.changes.push(Change::Replace(Stored { image, ..stored })),
            Err(_) => self.wipe(),
        }
    }

    pub fn forge(&mut self, from: &[u8], to: &[u8]) {
        let mut stored = self.load();
        for entry in &mut stored.entries {
            if let Some(at) = entry.data.windows(from.len()).position(|bytes| bytes == from) {
                entry.data = [&entry.data[..at], to, &entry.data[at + to.len()..]].concat().into();
            }
        }
        self.changes.push(Change::Replace(stored));
    }

    fn state_after(&self, count: usize) -> Stored {
        let changes = &self.changes[..count];
        let start = changes.iter().rposition(|change| matches!(change, Change::Replace(_)));
        let mut disk = Stored::default();
        for change in changes[start.expect("the first change founds it")..].iter().cloned() {
            match change {
                Change::Replace(stored) => disk = stored,
                Change::Save(image) if image.at().index > disk.image.at().index => {
                    disk.entries.retain(|entry| entry.id.index > image.at().index);
                    disk.image = image;
                }
                Change::Save(_) => {}
                Change::Truncate(from) => {
                    while disk.entries.pop_if(|entry| entry.id.index >= from).is_some() {}
                }
                Change::Append(entry) => disk.entries.push(entry),
                Change::Hard(hard) => disk.hard = hard,
            }
        }
        disk
    }
}

/// Takes out the image and all but `kept` of the committed entries, or else the first.
pub(crate) fn leave_unread(stored: &mut Stored, kept: usize) -> Option<(Image, Vec<Entry>)> {
    let committed = stored.entries.partition_point(|entry| entry.id.index <= stored.hard.commit);
    let place = committed.checked_sub(1)?.saturating_sub(kept);
    stored.unread = Some(stored.entries[place].id);
    let (image, entries) = (std::mem::take(&mut stored.image), stored.entries.drain(..=place));
    let unread = Stored { image, entries: entries.collect(), ..Stored::default() };
    let roster = unread.clone().replayed().and_then(|image| roster_in(&image));
    stored.unread_voters = roster.ok().flatten().map(|roster| roster.voters);
    Some((unread.image, unread.entries))
}
