//! A run's stored form. All is postcard, by position.
//!
//! | Block | Bytes |
//! |---|---|
//! | Leaf | Its rows, each but the first [relative](Table::make_relative) to the one before |
//! | Index | Its [`Children`], then a [`Span`] for each |
//! | Root | An index, then a [`Trailer`], then its length and the root's, in four big-endian bytes each |
//!
//! Each block follows its children, and nothing lies between blocks.

use std::fmt;
use std::ops::{Bound, RangeBounds};

use serde::{Deserialize, Serialize};

use super::{Sums, Table};

/// Names a table. Only a new last variant is safe.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    strum::Display,
    strum::VariantArray,
)]
#[strum(serialize_all = "kebab-case")]
pub enum TableId {
    /// The list of all other runs.
    Manifest,
    /// Which eras hold a channel's retired HTLCs.
    Spans,
    /// Retired HTLCs, by channel.
    Penalty,
    /// Own payments and invoices, by hash.
    Hashes,
    /// Own payments and invoices, by index.
    Own,
    /// Closed channels.
    Closes,
    /// The lines of the books.
    Books,
    /// What operators did.
    Actions,
    /// The hashes of the segments that were folded.
    Segments,
    /// Forwards, in the order of the log.
    Forwards,
    /// Forwards, under each of their channels.
    ByChannel,
    /// The blocks that concern the node.
    Booked,
    /// What later lines of the books may depend on.
    Memos,
}

/// Where an entry is in the log's order. It needs no count of what earlier segments hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// Its segment's number.
    pub segment: u64,
    /// How many entries precede it there.
    pub entry: u32,
}

/// What a run covers. It is hashed with the root, so two runs with the same rows differ in name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Label {
    /// Whose rows it has.
    pub table: TableId,
    /// The first segment that they are from.
    pub first: u64,
    /// The last.
    pub last: u64,
}

impl fmt::Display for Label {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "the `{}` table of history segments {} to {}", self.table, self.first, self.last)
    }
}

/// Finds a block in its run's file, and vouches for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pointer {
    /// Where it begins.
    pub offset: u64,
    /// In bytes.
    pub length: u32,
    /// Its SHA-256.
    pub hash: [u8; 32],
}

/// Names a run, and vouches for every byte of its file.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Run {
    /// What it covers.
    pub label: Label,
    /// The file's last block.
    pub root: Pointer,
    /// How many rows it has.
    pub rows: u64,
    /// Their [`Span`], unless there are none, so that a query can pass over the run unread.
    #[serde(with = "serde_bytes")]
    pub(super) span: Vec<u8>,
}

impl Run {
    /// The size of its file.
    pub fn bytes(&self) -> u64 {
        self.root.offset + u64::from(self.root.length)
    }

    /// What is known of all its rows together, if it has any.
    pub fn span<T: Table>(&self) -> Option<Span<T>> {
        assert_eq!(self.label.table, T::ID, "a run is read as its own table");
        (self.rows > 0).then(|| postcard::from_bytes(&self.span).expect("a run's span decodes"))
    }

    /// What a file of `file_bytes` that ends with `tail` says that it is. Its last megabyte is enough.
    /// **Nothing vouches for the answer,** so compare its root's hash with one that is known.
    pub fn from_tail(file_bytes: u64, tail: &[u8]) -> Option<Self> {
        let (rest, length) = tail.split_last_chunk()?;
        let (rest, trailer_length) = rest.split_last_chunk()?;
        let length = u32::from_be_bytes(*length);
        let trailer = rest.len().checked_sub(u32::from_be_bytes(*trailer_length) as usize)?;
        let Trailer { label, rows, span } = postcard::from_bytes(&rest[trailer..]).ok()?;
        let hash = crate::segment::hash(&tail[tail.len().checked_sub(length as usize)?..]);
        let root = Pointer { offset: file_bytes.checked_sub(length.into())?, length, hash };
        Some(Self { label, root, rows, span })
    }
}

/// What the index says of the rows below one of its entries.
#[derive(Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Span<T: Table> {
    /// The least key.
    pub first: T::Key,
    /// The greatest.
    pub last: T::Key,
    /// How many rows there are. Never none.
    pub rows: u64,
    /// Their sums.
    pub sums: T::Sums,
}

impl<T: Table> Span<T> {
    pub(super) fn of(row: &T::Row) -> Self {
        Self { first: T::key(row), last: T::key(row), rows: 1, sums: T::sums(row) }
    }

    pub(super) fn followed_by(mut self, next: Self) -> Self {
        self.sums.add(&next.sums);
        Self { last: next.last, rows: self.rows + next.rows, ..self }
    }

    /// Whether any of `keys` may be among them.
    pub fn overlaps(&self, keys: &impl RangeBounds<T::Key>) -> bool {
        (keys.start_bound(), Bound::Unbounded).contains(&self.last)
            && (Bound::Unbounded, keys.end_bound()).contains(&self.first)
    }
}

/// The part of an index block that is the same for all tables.
#[derive(Serialize, Deserialize)]
pub(super) struct Children {
    pub(super) are_leaves: bool,
    pub(super) pointers: Vec<Pointer>,
}

/// Lets a file say which [`Run`] it is.
#[derive(Serialize, Deserialize)]
pub(super) struct Trailer {
    pub(super) label: Label,
    pub(super) rows: u64,
    #[serde(with = "serde_bytes")]
    pub(super) span: Vec<u8>,
}
