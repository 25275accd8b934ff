//! As much of etcd's Raft as admission depends on. An exchange between two members is one step.

use arrayvec::ArrayVec;
use picket_config::HostId;

use crate::admission::Seat;
use crate::wal::{self, Changes, Log, LogEnd};

/// A member's id, from 3 up. Its host's index is the remainder by three.
pub type Id = u8;

/// A vote for any member but the one that casts it.
pub const ANOTHER: Id = 1;

/// The entries that found a cluster.
pub const FOUNDING: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Content {
    /// Nobody relies on it: a new leader's first entry, or a write whose answer is lost.
    Blank,
    /// Acknowledged as it commits. The number tells it from others with the same term and index.
    Write(u8),
    Remove(Id),
    AddLearner(Id),
    AddVoter(Id),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    pub content: Content,
}

/// A set of member ids, or of writes' numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Set(u32);

impl Set {
    pub fn has(self, item: u8) -> bool {
        self.0 >> item & 1 == 1
    }

    pub fn includes(self, other: Set) -> bool {
        other.0 & !self.0 == 0
    }

    pub fn len(self) -> u32 {
        self.0.count_ones()
    }

    pub fn add(&mut self, other: Set) {
        self.0 |= other.0;
    }

    fn put(&mut self, item: u8, present: bool) {
        self.0 = self.0 & !(1 << item) | u32::from(present) << item;
    }
}

/// What applying some entries leaves.
#[derive(Clone, Copy, Default)]
pub struct Applied {
    pub writes: Set,
    pub voters: Set,
    pub removed: Set,
    pub seats: [Option<Id>; 3],
}

impl Applied {
    pub fn of(entries: &[Entry]) -> Applied {
        let mut applied = Applied::default();
        for entry in entries {
            match entry.content {
                Content::Blank => {}
                Content::Write(number) => applied.writes.put(number, true),
                Content::Remove(id) => {
                    applied.seats[usize::from(id % 3)] = None;
                    applied.voters.put(id, false);
                    applied.removed.put(id, true);
                }
                Content::AddLearner(id) | Content::AddVoter(id) => {
                    applied.seats[usize::from(id % 3)] = Some(id);
                    applied.voters.put(id, entry.content == Content::AddVoter(id));
                }
            }
        }
        applied
    }

    pub fn lists(&self, id: Id) -> bool {
        self.seats.contains(&Some(id))
    }

    pub fn votes(&self, host: usize) -> bool {
        self.seats[host].is_some_and(|id| self.voters.has(id))
    }

    pub fn roster(&self) -> Vec<Seat> {
        let seat = |id: Id| Seat {
            host: Some(HostId::ALL[usize::from(id % 3)]),
            member_id: id.into(),
            learner: !self.voters.has(id),
        };
        self.seats.into_iter().flatten().map(seat).collect()
    }
}

/// A member's data folder.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Disk {
    pub id: Id,
    pub term: u8,
    /// 0 if it has not voted in that term.
    pub vote: Id,
    pub entries: ArrayVec<Entry, 24>,
    /// The index of the last change of membership that it knows to be committed. etcd's membership
    /// changes when such an entry is applied, not when it is logged.
    pub commit: u8,
}

impl Disk {
    pub fn empty(id: Id) -> Disk {
        Disk { id, term: 0, vote: 0, entries: ArrayVec::new(), commit: 0 }
    }

    pub fn founded(id: Id) -> Disk {
        let entries = (3..6).map(|id| Entry { term: 1, content: Content::AddVoter(id) }).collect();
        Disk { term: 1, entries, commit: FOUNDING as u8, ..Disk::empty(id) }
    }

    /// What this host's folder may have held before: each start of its log, in the first or the last
    /// term that it can have ended there, with or without a vote, and knowing of its commit or not.
    pub fn earlier_copies(&self) -> Vec<Disk> {
        let mut copies = Vec::new();
        for length in FOUNDING..=self.entries.len() {
            let entries = &self.entries[..length];
            let Some(id) = Applied::of(entries).seats[self.host()] else { continue };
            let last_term = self.entries.get(length).map_or(self.term, |next| next.term);
            for term in [entries[length - 1].term, last_term] {
                let cast = if term == self.term { self.vote } else { ANOTHER };
                for (vote, known) in
                    [(cast, length), (cast, length - 1), (0, length), (0, length - 1)]
                {
                    let mut copy = Disk { term, vote, ..Disk::founded(id) };
                    copy.entries = entries.iter().copied().collect();
                    copy.learn_commit(known.min(self.commit.into()));
                    if copy != *self && !copies.contains(&copy) {
                        copies.push(copy);
                    }
                }
            }
        }
        copies
    }

    pub fn host(&self) -> usize {
        usize::from(self.id % 3)
    }

    /// Until it has applied its removal, it can commit such entries with one of the two others.
    pub fn led_past_its_removal(&self) -> bool {
        self.entries.iter().rev().skip(1).any(|entry| entry.content == Content::Remove(self.id))
    }

    pub fn applied(&self) -> Applied {
        Applied::of(&self.entries[..self.commit.into()])
    }

    pub fn writes(&self) -> Set {
        Applied::of(&self.entries).writes
    }

    pub fn end(&self) -> LogEnd {
        let term = self.entries.last().map_or(0, |entry| entry.term);
        LogEnd { term: term.into(), index: self.entries.len() as u64 }
    }

    pub fn log(&self) -> Log {
        Log {
            member_id: self.id.into(),
            end: self.end(),
            term: self.term.into(),
            vote: self.vote.into(),
        }
    }

    pub fn changes(&self) -> Changes {
        let changes = (1..).zip(&self.entries).filter_map(|(index, entry)| {
            let (kind, id) = match entry.content {
                Content::Remove(id) => (wal::REMOVE, id),
                Content::AddVoter(id) => (wal::ADD_VOTER, id),
                _ => return None,
            };
            Some((index, wal::Change { kind, member_id: id.into() }))
        });
        Changes::of(changes, self.commit.into())
    }

    /// The index of the last change of membership among the first `length` entries.
    pub fn last_change(&self, length: usize) -> u8 {
        let changes = |entry: &Entry| !matches!(entry.content, Content::Blank | Content::Write(_));
        self.entries[..length].iter().rposition(changes).map_or(0, |place| place as u8 + 1)
    }

    pub fn learn_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.vote) = (term, 0);
        }
    }

    pub fn learn_commit(&mut self, index: usize) {
        self.commit = self.commit.max(self.last_change(index));
    }

    /// Whether these two are a majority, as this one sees the cluster.
    pub fn has_quorum_with(&self, other: &Disk) -> bool {
        let voters = self.applied().voters;
        voters.has(self.id) && voters.has(other.id)
    }

    /// Takes the leader's next entry. Gives the length up to which Raft now takes the two logs to
    /// agree, or `None` if this member refuses.
    pub fn follow(&mut self, leader: &Disk) -> Option<usize> {
        let pairs = self.entries.iter().zip(&leader.entries);
        let mut agreed = pairs.take_while(|(own, theirs)| own.term == theirs.term).count();
        if leader.term < self.term {
            return None;
        }
        if agreed < leader.entries.len() {
            // etcd panics rather than overwrite what it has applied.
            if agreed < self.commit.into() {
                return None;
            }
            let next = FOUNDING.max(agreed + 1);
            self.entries.truncate(agreed);
            self.entries.extend(leader.entries[agreed..next].iter().copied());
            agreed = next;
        }
        self.learn_term(leader.term);
        self.learn_commit(agreed.min(leader.commit.into()));
        Some(agreed)
    }
}
