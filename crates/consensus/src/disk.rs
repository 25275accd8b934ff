//! What goes to a member's disk, and what comes back from it.

use bytes::Bytes;
use picket_kv::{MemberId, Voters};
use serde::{Deserialize, Serialize};

use crate::command::{Command, voters};
use crate::{Damage, Image};

/// Names an entry. Ordered as Raft orders logs in an election.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct LogId {
    /// The term of the leader that made the entry.
    pub term: u64,
    /// Its place in the log.
    pub index: u64,
}

/// The term of [what founds a store](Image::founded). No leader has it.
pub(crate) const FOUNDING_TERM: u64 = 1;

impl LogId {
    /// Whether a leader has written to a log that ends here.
    pub(crate) fn is_past_founding(self) -> bool {
        self.term > FOUNDING_TERM
    }
}

/// One entry of the Raft log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its term and place.
    pub id: LogId,
    /// A transaction, or nothing in a leader's first entry.
    pub data: Bytes,
}

/// What Raft must remember beside its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    /// The current term.
    pub term: u64,
    /// Whom this member voted for in it.
    pub vote: Option<MemberId>,
    /// An index up to which the log is committed.
    pub commit: u64,
}

/// What a disk holds. The default is an empty disk.
#[derive(Clone, Debug, Default)]
pub struct Stored {
    /// The last hard state written.
    pub hard: HardState,
    /// The latest image.
    pub image: Image,
    /// The entries after the image, in order.
    pub entries: Vec<Entry>,
    /// If only the end of the log has been read: the committed entry that `entries` follow. The image
    /// is then the default, until [`Member::handle_loaded`](crate::Member::handle_loaded).
    pub unread: Option<LogId>,
    /// Who counted at that entry, unless the founders did.
    pub unread_voters: Option<Voters>,
}

impl Stored {
    /// The end of a log, from the first committed write among `entries`. Only a write tells who counts.
    pub fn tail(hard: HardState, mut entries: Vec<Entry>) -> Option<Self> {
        let place = entries.iter().position(|it| !it.data.is_empty() && it.id.index <= hard.commit);
        let Entry { id, data } = entries.drain(..=place?).next_back()?;
        let (unread, unread_voters) = (Some(id), voters(&data));
        Some(Self { hard, image: Image::default(), entries, unread, unread_voters })
    }

    /// The state after all of its entries, whether or not they were committed. No member may act on it.
    pub fn replayed(self) -> Result<Image, Damage> {
        let mut image = self.image;
        for Entry { id, data } in self.entries.iter().filter(|entry| !entry.data.is_empty()) {
            let (Command { room_bytes, txn, .. }, _) =
                Command::decode(data).ok_or(Damage::Entry(id.index))?;
            image.advance_to(*id);
            image.apply(&txn, room_bytes)?;
        }
        Ok(image)
    }

    /// Whether it holds [the first image](Image::founded), and no member has written to it.
    pub(crate) fn is_founding(&self) -> bool {
        self.image.at().term == 1 && self.entries.is_empty() && self.hard == HardState::default()
    }
}

/// Names a [`Write`]. Later ones have higher numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteNumber(pub(crate) u64);

/// One change to the disk. Writes must become durable in order, and each one's parts in the order
/// of these fields. Any number of them may share a sync.
#[derive(Clone, Debug)]
pub struct Write {
    /// What to tell [`Member::handle_synced`](crate::Member::handle_synced).
    pub number: WriteNumber,
    /// Replaces the image and all entries, also those with a higher index.
    pub image: Option<Image>,
    /// Replace all entries from the first one's index on.
    pub entries: Vec<Entry>,
    /// Replaces the hard state.
    pub hard: HardState,
}

impl From<&raft::prelude::Entry> for Entry {
    fn from(entry: &raft::prelude::Entry) -> Self {
        Self { id: LogId { term: entry.term, index: entry.index }, data: entry.data.clone() }
    }
}

impl From<Entry> for raft::prelude::Entry {
    fn from(Entry { id, data }: Entry) -> Self {
        Self { term: id.term, index: id.index, data, ..Self::default() }
    }
}

pub(crate) fn raft_id(id: MemberId) -> u64 {
    u8::from(id).into()
}

pub(crate) fn member_id(raft_id: u64) -> Option<MemberId> {
    u8::try_from(raft_id).ok()?.try_into().ok()
}
