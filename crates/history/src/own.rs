//! The node's own payments and invoices, once they have ended.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Error};
use crate::entry::{self, Entry};
use crate::loss::all_losses;
use crate::state::History;
use crate::summary::Summary;

/// Which way the money was to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnKind {
    /// Out.
    Payment,
    /// In.
    Invoice,
}

/// A payment or an invoice that has ended, paid or not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Own {
    /// Which of the two it is.
    pub kind: OwnKind,
    /// Its number among those of its kind, from 1, in the order in which they began.
    pub index: u64,
    /// Its payment hash.
    pub hash: [u8; 32],
    /// When it began.
    pub created_unix_s: u64,
    /// When it ended.
    pub unix_ms: u64,
    /// What reached the payee. Zero unless it was paid.
    pub amount_msat: u64,
    /// What we paid the nodes between, beyond that.
    pub fee_msat: u64,
    /// Whether this node was at both ends. There is then one entry of each kind.
    pub is_circular: bool,
    /// Each paid HTLC on a channel of ours: the short channel id, and the amount.
    pub channels: Vec<(u64, u64)>,
    /// All of it, as the router encodes it.
    #[serde(with = "serde_bytes")]
    pub detail: Vec<u8>,
}

/// What is kept in memory of an [`Own`], so that a query reads only the segments that it needs.
#[derive(Clone, Copy, Debug)]
pub struct OwnMark {
    /// As in [`Own`].
    pub index: u64,
    /// As in [`Own`].
    pub created_unix_s: u64,
    /// Whether it was paid.
    pub is_paid: bool,
    kind: OwnKind,
    hash_start: [u8; 6],
    /// Its number. The entries that are not sealed yet follow the last segment.
    segment: u64,
}

fn entries(bytes: &[u8]) -> impl Iterator<Item = Own> {
    entry::decode(bytes).filter_map(|entry| match entry {
        Entry::Own(own) => Some(*own),
        _ => None,
    })
}

pub(crate) fn marks(bytes: &[u8], segment: u64) -> impl Iterator<Item = OwnMark> {
    entries(bytes).map(move |own| OwnMark {
        index: own.index,
        created_unix_s: own.created_unix_s,
        is_paid: own.amount_msat > 0,
        kind: own.kind,
        hash_start: *own.hash.first_chunk().expect("a hash is longer"),
        segment,
    })
}

/// The hashes of the invoices that the node paid itself. Each is logged ahead of its receipt's line.
pub(crate) fn rebalances(bytes: &[u8]) -> impl Iterator<Item = [u8; 32]> {
    entries(bytes).filter(|own| own.kind == OwnKind::Invoice && own.is_circular).map(|own| own.hash)
}

fn wanted_marks(
    catalog: &[Arc<Summary>],
    history: &History,
    kind: OwnKind,
    is_wanted: impl Fn(&OwnMark) -> bool,
) -> Vec<OwnMark> {
    let sealed = catalog.iter().flat_map(|summary| summary.own.iter().copied());
    let all = sealed.chain(marks(&history.open, history.tip.number + 1));
    let mut found: Vec<_> = all.filter(|mark| mark.kind == kind && is_wanted(mark)).collect();
    found.sort_unstable_by_key(|mark| mark.index);
    found
}

impl Archive {
    /// The marks of one kind that are wanted, by index.
    pub fn own_marks(
        &self,
        history: &History,
        kind: OwnKind,
        is_wanted: impl Fn(&OwnMark) -> bool,
    ) -> Result<Vec<OwnMark>, Error> {
        Ok(wanted_marks(&self.catalog(history)?, history, kind, is_wanted))
    }

    /// The entries that [`own_marks`](Self::own_marks) gave these marks for, by index.
    pub fn own_entries(&self, history: &History, marks: &[OwnMark]) -> Result<Vec<Own>, Error> {
        let mut segments: Vec<_> = marks.iter().map(|mark| mark.segment).collect();
        segments.sort_unstable();
        segments.dedup();
        let is_marked = |own: &Own| {
            let place = marks.binary_search_by_key(&own.index, |mark| mark.index);
            place.is_ok_and(|place| marks[place].kind == own.kind)
        };
        let mut found = Vec::new();
        if segments.pop_if(|last| *last > history.tip.number).is_some() {
            found.extend(entries(&history.open).filter(is_marked));
        }
        let mut walk = self.walk(history);
        while let Some(wanted) = segments.last() {
            let tip = walk.next().expect("a mark's segment is in the history")?.0.tip;
            if tip.number == *wanted {
                found.extend(entries(self.read(tip, history)?.entries()).filter(is_marked));
                segments.pop();
            }
        }
        found.sort_unstable_by_key(|own| own.index);
        Ok(found)
    }

    /// The last one with this hash, or the one with this index too. Across a gap it never says that
    /// there is none, because the hash would then be paid again.
    pub fn find_own(
        &self,
        history: &History,
        kind: OwnKind,
        hash: [u8; 32],
        index: Option<u64>,
    ) -> Result<Option<Own>, Error> {
        Ok(self.find_marked(history, kind, hash, index)?.map(|(_, own)| own))
    }

    /// The payment that tells whether `hash` was paid. A failure from before a segment that is written
    /// off does not.
    pub fn last_payment(&self, history: &History, hash: [u8; 32]) -> Result<Option<Own>, Error> {
        let found = self.find_marked(history, OwnKind::Payment, hash, None)?;
        if let Some((failed, _)) = found.as_ref().filter(|(mark, _)| !mark.is_paid) {
            let (catalog, _) = self.catalog_after_gap(history);
            if all_losses(&catalog, history).any(|loss| loss.segment > failed.segment) {
                return Err(Error::OutcomeWrittenOff);
            }
        }
        Ok(found.map(|(_, own)| own))
    }

    fn find_marked(
        &self,
        history: &History,
        kind: OwnKind,
        hash: [u8; 32],
        index: Option<u64>,
    ) -> Result<Option<(OwnMark, Own)>, Error> {
        let may_be = |mark: &OwnMark| {
            hash.starts_with(&mark.hash_start) && index.is_none_or(|index| index == mark.index)
        };
        let (catalog, gap) = self.catalog_after_gap(history);
        for mark in wanted_marks(&catalog, history, kind, may_be).into_iter().rev() {
            if let Some(own) = self.own_entries(history, &[mark])?.pop().filter(|o| o.hash == hash)
            {
                return Ok(Some((mark, own)));
            }
        }
        gap.map_or(Ok(None), Err)
    }
}
