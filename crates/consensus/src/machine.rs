//! The keys and values. Each has a checksum, which is checked whenever the value is used.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use picket_kv::{Item, LARGEST_ANSWER_BYTES, Pair, Response, Revision, Txn};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Damage, LogId};

/// One key as it is saved and sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    key: Arc<str>,
    value: Bytes,
    /// The entry that put it, and which of that entry's puts it was.
    put_at: (u64, u32),
    puts: u64,
    checksum: u64,
}

impl Record {
    fn new(key: Arc<str>, value: Bytes, put_at: (u64, u32), puts: u64) -> Self {
        let record = Self { key, value, put_at, puts, checksum: 0 };
        Self { checksum: record.sum(), ..record }
    }

    fn sum(&self) -> u64 {
        let numbers = [self.put_at.0, self.put_at.1.into(), self.puts].map(u64::to_le_bytes);
        let parts = [numbers.as_flattened(), self.key.as_bytes(), &self.value];
        parts.into_iter().fold(0, |seed, part| xxh3_64_with_seed(part, seed))
    }

    fn checked(&self) -> Result<&Self, Damage> {
        let is_sound = self.checksum == self.sum() || sabotaged("no_record_checksum");
        is_sound.then_some(self).ok_or_else(|| Damage::Record(self.key.to_string()))
    }

    /// The bytes of its key and value.
    pub fn size_bytes(&self) -> u64 {
        (self.key.len() + self.value.len()) as u64
    }

    pub(crate) fn key(&self) -> &Arc<str> {
        &self.key
    }
}

/// The whole state after one entry. A clone shares the values. The default is that of an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Image {
    at: LogId,
    records: BTreeMap<Arc<str>, Arc<Record>>,
    size_bytes: u64,
    digest: u64,
}

impl Image {
    /// The image with which a store begins. Disks that are founded on different keys must be given
    /// different generations, and the highest then wins.
    pub fn founded(generation: u64, pairs: impl IntoIterator<Item = Pair>) -> Self {
        let mut image = Self { at: LogId { term: 1, index: 1 + generation }, ..Self::default() };
        image.put_all(pairs);
        image
    }

    /// Puts together an image that was saved or sent, and checks all of it.
    pub fn assemble(
        at: LogId,
        digest: u64,
        records: impl IntoIterator<Item = Record>,
    ) -> Result<Self, Damage> {
        let mut image = Self::default();
        records.into_iter().try_for_each(|record| image.add(record))?;
        image.complete(at, digest)
    }

    pub(crate) fn add(&mut self, record: Record) -> Result<(), Damage> {
        record.checked()?;
        self.insert(record);
        Ok(())
    }

    pub(crate) fn complete(self, at: LogId, digest: u64) -> Result<Self, Damage> {
        (self.digest == digest).then_some(Self { at, ..self }).ok_or(Damage::Image)
    }

    /// The last entry that it covers.
    pub fn at(&self) -> LogId {
        self.at
    }

    /// A checksum of all of its records.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// The bytes of its keys and values.
    pub fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// The index of the entry that last put `key`.
    pub(crate) fn put_at(&self, key: &str) -> Option<u64> {
        self.records.get(key).map(|record| record.put_at.0)
    }

    /// The keys in `range` and their values, each checked as it is taken.
    pub fn pairs<'a>(
        &'a self,
        range: &'a Range<String>,
    ) -> impl Iterator<Item = Result<(&'a str, &'a [u8]), Damage>> {
        self.range(range).map(|record| record.checked().map(|it| (&*it.key, &*it.value)))
    }

    /// The index of the last entry that put one of its records.
    pub(crate) fn last_put(&self) -> u64 {
        self.records.values().map(|record| record.put_at.0).max().unwrap_or(0)
    }

    /// Its records in key order, each checked as it is taken.
    pub fn records(&self) -> impl ExactSizeIterator<Item = Result<&Record, Damage>> {
        self.records.values().map(|record| record.checked())
    }

    pub(crate) fn records_after(
        &self,
        key: Option<&str>,
    ) -> impl Iterator<Item = Result<&Record, Damage>> {
        let rest = self.records.range::<str, _>((key.map_or(Unbounded, Excluded), Unbounded));
        rest.map(|(_, record)| record.checked())
    }

    /// Moves on to the entry `at`, before its transaction is applied.
    pub(crate) fn advance_to(&mut self, at: LogId) {
        self.at = at;
    }

    /// Applies `txn`, unless it would make the state larger and take it past `room_bytes`.
    pub(crate) fn apply(&mut self, txn: &Txn, room_bytes: u64) -> Result<Response, Damage> {
        if let Some(guard) = &txn.guard {
            let found = self.records.get(guard.key.as_str()).map(|it| it.checked()).transpose()?;
            let found = found.map(|record| &record.value);
            if found != guard.expected.as_ref() {
                return Ok(Response::Refused { found: found.cloned() });
            }
        }
        if let Some(key) = txn.absent.iter().find(|key| self.records.contains_key(key.as_str())) {
            return Ok(Response::Occupied { key: key.clone() });
        }
        let deleted = txn.delete.iter().flat_map(|range| self.range(range));
        let mut gone: BTreeMap<_, _> = deleted.map(|it| (&*it.key, it.size_bytes())).collect();
        let deleted: Vec<_> = gone.keys().map(|key| key.to_string()).collect();
        let replaced = txn.puts.iter().filter_map(|(key, _)| self.records.get(key.as_str()));
        gone.extend(replaced.map(|record| (&*record.key, record.size_bytes())));
        let added: u64 = txn.puts.iter().map(|(key, value)| (key.len() + value.len()) as u64).sum();
        let after = self.size_bytes - gone.values().sum::<u64>() + added;
        if after > self.size_bytes && after > room_bytes {
            return Ok(Response::Full);
        }
        deleted.iter().for_each(|key| _ = self.remove(key));
        self.put_all(txn.puts.iter().cloned());
        Ok(Response::Committed)
    }

    pub(crate) fn read(&self, range: &Range<String>) -> Result<Response, Damage> {
        let (mut items, mut bytes, mut rest) = (Vec::new(), 0, self.range(range).peekable());
        while let Some(record) = rest.next_if(|_| bytes <= LARGEST_ANSWER_BYTES as u64) {
            let Record { key, value, puts, .. } = record.checked()?;
            items.push(Item { key: key.to_string(), value: value.clone(), puts: *puts });
            bytes += record.size_bytes();
        }
        Ok(Response::Read { revision: Revision(self.at.index), items, more: rest.peek().is_some() })
    }

    /// What was put after a revision and is still there, oldest first, if it fits one answer.
    pub(crate) fn changes(
        &self,
        range: &Range<String>,
        after: Revision,
    ) -> Result<Option<Vec<Pair>>, Damage> {
        let mut changed: Vec<_> = self.range(range).filter(|it| it.put_at.0 > after.0).collect();
        if changed.iter().map(|it| it.size_bytes()).sum::<u64>() > LARGEST_ANSWER_BYTES as u64 {
            return Ok(None);
        }
        changed.sort_by_key(|record| record.put_at);
        let pair =
            |record: &Record| record.checked().map(|it| (it.key.to_string(), it.value.clone()));
        changed.into_iter().map(pair).collect::<Result<_, _>>().map(Some)
    }

    fn range(&self, Range { start, end }: &Range<String>) -> impl Iterator<Item = &Record> {
        let bounds = (Included(start.as_str()), Excluded(start.max(end).as_str()));
        self.records.range::<str, _>(bounds).map(|(_, record)| &**record)
    }

    fn put_all(&mut self, pairs: impl IntoIterator<Item = Pair>) {
        for (order, (key, value)) in (0..).zip(pairs) {
            let puts = 1 + self.records.get(key.as_str()).map_or(0, |record| record.puts);
            self.insert(Record::new(key.into(), value, (self.at.index, order), puts));
        }
    }

    fn insert(&mut self, record: Record) {
        self.remove(&record.key);
        self.size_bytes += record.size_bytes();
        self.digest = self.digest.wrapping_add(record.checksum);
        self.records.insert(record.key.clone(), Arc::new(record));
    }

    fn remove(&mut self, key: &str) -> Option<()> {
        let record = self.records.remove(key)?;
        self.size_bytes -= record.size_bytes();
        self.digest = self.digest.wrapping_sub(record.checksum);
        Some(())
    }
}
