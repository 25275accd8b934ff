//! The log as Raft reads it, in memory, and the state that its committed entries lead to.

use std::collections::VecDeque;

use picket_kv::{MemberId, Members, Size, Voters};
use raft::prelude::{ConfState, Entry, HardState, RaftState, Snapshot, Storage};
use raft::{GetEntriesContext, StorageError};

use crate::command;
use crate::disk::raft_id;
use crate::{Damage, Image, LogId, Stored};

pub(crate) struct Log {
    pub applied: Image,
    founders: Voters,
    unread_voters: Option<Voters>,
    initial: HardState,
    /// The entry before the first one held.
    base: LogId,
    entries: VecDeque<Entry>,
    size_bytes: u64,
}

/// What an entry costs in memory or on the disk, roughly.
pub(crate) fn size_bytes(entry: &Entry) -> u64 {
    entry.data.len() as u64 + 100
}

impl Log {
    /// A write may have been cut short before its hard state, or a disk may have lost its last
    /// entries, so the hard state is fitted to the log.
    pub fn new(
        Stored { hard, image, entries, unread, unread_voters }: Stored,
        founders: Voters,
    ) -> Result<Self, Damage> {
        let base = unread.unwrap_or(image.at());
        let last = end_of(base, &entries)?;
        let initial = HardState {
            term: hard.term.max(last.term),
            vote: hard.vote.filter(|_| hard.term >= last.term).map_or(0, raft_id),
            commit: hard.commit.clamp(base.index, last.index),
            ..HardState::default()
        };
        let entries: VecDeque<_> = entries.into_iter().map(Entry::from).collect();
        let size_bytes = entries.iter().map(size_bytes).sum();
        Ok(Self { founders, unread_voters, initial, base, entries, size_bytes, applied: image })
    }

    /// Puts what was unread before the rest.
    pub fn prepend(&mut self, image: Image, entries: Vec<crate::Entry>) -> Result<(), Damage> {
        if end_of(image.at(), &entries)? != self.base {
            return Err(Damage::Entry(self.base.index));
        }
        for entry in entries.into_iter().rev().map(Entry::from) {
            self.size_bytes += size_bytes(&entry);
            self.entries.push_front(entry);
        }
        (self.base, self.applied) = (image.at(), image);
        Ok(())
    }

    pub fn base(&self) -> LogId {
        self.base
    }

    pub fn entry(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// Whom the last write up to `through` names, if `unstable` replaces the end of the log. With no write, the image tells.
    pub fn voters_at(&self, through: u64, unstable: &[Entry]) -> Option<Option<Voters>> {
        let end = unstable.first().map_or(u64::MAX, |entry| entry.index);
        let kept = self.entries.iter().filter(|entry| entry.index < end);
        match kept.chain(unstable).rfind(|entry| entry.index <= through && !entry.data.is_empty()) {
            Some(write) => Some(command::voters(&write.data)),
            None => (self.applied.at().index < self.base.index).then_some(self.unread_voters),
        }
    }

    pub fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first() else { return };
        let replaced = self.entries.drain((first.index - self.base.index - 1) as usize..);
        self.size_bytes -= replaced.map(|entry| size_bytes(&entry)).sum::<u64>();
        self.size_bytes += entries.iter().map(size_bytes).sum::<u64>();
        self.entries.extend(entries.iter().cloned());
    }

    pub fn install(&mut self, image: Image) {
        self.entries.clear();
        (self.base, self.applied, self.size_bytes) = (image.at(), image, 0);
    }

    /// Drops entries up to `through` for as long as the log is larger than `kept_bytes`.
    pub fn trim(&mut self, through: u64, kept_bytes: u64) {
        while self.size_bytes > kept_bytes
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index <= through)
        {
            self.size_bytes -= size_bytes(&entry);
            self.base = LogId { term: entry.term, index: entry.index };
        }
    }
}

/// The last of `entries`, which must follow on from `base`.
fn end_of(base: LogId, entries: &[crate::Entry]) -> Result<LogId, Damage> {
    entries.iter().try_fold(base, |last, entry| {
        let follows = entry.id.index == last.index + 1 && entry.id.term >= last.term;
        follows.then_some(entry.id).ok_or(Damage::Entry(last.index + 1))
    })
}

/// A snapshot as Raft sees it: only its place. Its state travels in frames of its own.
pub(crate) fn snapshot_at(at: LogId, voters: Voters) -> Snapshot {
    let mut snapshot = Snapshot::default();
    let metadata = snapshot.mut_metadata();
    (metadata.term, metadata.index) = (at.term, at.index);
    metadata.set_conf_state(configuration(voters));
    snapshot
}

/// The arbiters' seats are learners while they do not vote, so that Raft always tracks all five.
pub(crate) fn configuration(voters: Voters) -> ConfState {
    let learners = MemberId::ARBITERS.into_iter().filter(|_| voters.size == Size::Three);
    let outgoing = Members::THREE.iter().filter(|_| voters.size == Size::Joint);
    ConfState {
        voters_outgoing: outgoing.map(raft_id).collect(),
        ..ConfState::from((voters.members().iter().map(raft_id), learners.map(raft_id)))
    }
}

impl Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::new(self.initial.clone(), configuration(self.founders)))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let first = self.base.index + 1;
        if low < first {
            return Err(StorageError::Compacted.into());
        }
        let (limit, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let wanted = self.entries.range((low - first) as usize..(high - first) as usize);
        let fitting = wanted.take_while(|entry| {
            size += entry.data.len() as u64;
            entry.index == low || size <= limit
        });
        Ok(fitting.cloned().collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.entry(index) {
            Some(entry) => Ok(entry.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + self.entries.len() as u64)
    }

    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        match self.applied.at().index < self.base.index {
            true => Err(StorageError::SnapshotTemporarilyUnavailable.into()),
            false => Ok(snapshot_at(self.applied.at(), self.founders)),
        }
    }
}
