//! What later bookings, and the names of lines, may depend on.

use std::collections::{BTreeSet, HashSet};

use serde::{Deserialize, Serialize};

use crate::run::{Span, Sums, Table, TableId};
use crate::{Error, Folded, Incoming, Line, Standing};

/// What one step hands on to the next.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Carry {
    /// The first segment of the step that opened the books.
    pub(super) opened_in: u64,
    /// How many blocks are [booked](super::booked::Booked).
    pub(super) blocks: u64,
    /// How many were at the last write-off. A lost segment may have undone any of them.
    pub(super) unsure_blocks: u64,
    /// As in [`Books`](crate::Books).
    pub(crate) has_undone_unknown_block: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Memo {
    Carry(Carry),
    Stranded(Incoming),
    Credit(Incoming, Line),
    /// The node paid this hash to itself.
    Rebalance([u8; 32]),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Carry,
    Stranded(Incoming),
    Credit(Incoming),
    Rebalance([u8; 32]),
}

/// What every query needs of a run, and so finds in the manifest.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Gist {
    carry: Option<Carry>,
    has_stranded: bool,
}

impl Sums for Gist {
    fn add(&mut self, next: &Self) {
        self.carry = self.carry.or(next.carry);
        self.has_stranded |= next.has_stranded;
    }
}

pub(crate) struct Memos;

impl Table for Memos {
    const ID: TableId = TableId::Memos;
    type Key = Key;
    /// After the first segment of its step.
    type Row = (u64, Memo);
    type Sums = Gist;

    fn key(row: &Self::Row) -> Key {
        match row.1 {
            Memo::Carry(_) => Key::Carry,
            Memo::Stranded(htlc) => Key::Stranded(htlc),
            Memo::Credit(htlc, _) => Key::Credit(htlc),
            Memo::Rebalance(hash) => Key::Rebalance(hash),
        }
    }

    fn sums((_, memo): &Self::Row) -> Gist {
        let carry = if let Memo::Carry(carry) = memo { Some(*carry) } else { None };
        Gist { carry, has_stranded: matches!(memo, Memo::Stranded(_)) }
    }
}

pub(super) fn carry(folded: &Folded) -> Carry {
    let last = folded.parts(Memos::ID).last();
    last.and_then(|part| part.run.span::<Memos>()?.sums.carry).unwrap_or_default()
}

/// The memos that have these keys, but for those of HTLCs from before the opening.
pub(crate) fn find(
    folded: &Folded,
    carry: &Carry,
    keys: &BTreeSet<Key>,
) -> Result<Vec<Memo>, Error> {
    let may_have = |span: &Span<Memos>| keys.range(&span.first..=&span.last).next().is_some();
    select(folded, carry, may_have, |key| keys.contains(key))
}

/// The HTLCs that were stranded since the opening.
pub(crate) fn stranded(folded: &Folded, carry: &Carry) -> Result<HashSet<Incoming>, Error> {
    let memos = select(folded, carry, |span| span.sums.has_stranded, |_| true)?.into_iter();
    Ok(memos
        .filter_map(|it| if let Memo::Stranded(htlc) = it { Some(htlc) } else { None })
        .collect())
}

/// It leaves out runs that are written off: hosts must fold alike, whatever they can still read of those.
fn select(
    folded: &Folded,
    carry: &Carry,
    may_have: impl Fn(&Span<Memos>) -> bool,
    is_wanted: impl Fn(&Key) -> bool,
) -> Result<Vec<Memo>, Error> {
    let mut memos = Vec::new();
    for part in folded.parts(Memos::ID).iter().filter(|part| part.standing == Standing::Sound) {
        for row in part.run.scan(folded.blocks(), &may_have) {
            let row = row?;
            let holds = row.0 >= carry.opened_in || matches!(row.1, Memo::Rebalance(_));
            memos.extend((holds && is_wanted(&Memos::key(&row))).then_some(row.1));
        }
    }
    Ok(memos)
}
