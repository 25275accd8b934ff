//! The node's own payments and invoices: by index, and by hash.
//!
//! A paid hash outlasts its segment, since the log keeps it until it is [folded](Hashes).

use std::collections::HashSet;
use std::ops::RangeInclusive;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fold::Step;
use crate::run::{self, Blocks, Label, Place, Run, Span, Sums, Table, TableId, Times};
use crate::{Entry, Error, Folded, Own, OwnKind, OwnPage, Part, Standing};

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    step.add::<ByIndex>(step.rows::<ByIndex>())?;
    let mut hashes = Vec::from_iter(step.rows::<Hashes>());
    for (segment, sealed) in step.written_off() {
        match sealed {
            Some(sealed) => hashes.extend(sealed.marks(segment).map(Hashed::Ended)),
            None => hashes.push(Hashed::Unknown(segment)),
        }
    }
    step.add::<Hashes>(hashes)
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Outcomes {
    created_unix_s: Times,
    is_any_paid: bool,
}

impl Sums for Outcomes {
    fn add(&mut self, next: &Self) {
        self.created_unix_s.add(&next.created_unix_s);
        self.is_any_paid |= next.is_any_paid;
    }
}

pub(crate) struct ByIndex;

impl Table for ByIndex {
    const ID: TableId = TableId::Own;
    type Key = (OwnKind, u64);
    type Row = Own;
    type Sums = Outcomes;

    fn key(own: &Own) -> Self::Key {
        (own.kind, own.index)
    }

    fn sums(own: &Own) -> Outcomes {
        Outcomes { created_unix_s: Times::at(own.created_unix_s), is_any_paid: own.is_paid() }
    }
}

impl run::Folded for ByIndex {
    fn rows(_: Place, entry: &Entry) -> impl IntoIterator<Item = Own> {
        if let Entry::Own(own) = entry { Some(Own::clone(own)) } else { None }
    }
}

/// Names an [`Own`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Name {
    pub(crate) kind: OwnKind,
    pub(crate) hash: [u8; 32],
    pub(crate) index: u64,
}

/// Where an [`Own`] was logged, and how it ended.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub(crate) name: Name,
    /// The entries that are not sealed yet follow the last segment.
    pub(crate) segment: u64,
    pub(crate) is_paid: bool,
}

impl Mark {
    pub(crate) fn of(own: &Own, segment: u64) -> Self {
        let name = Name { kind: own.kind, hash: own.hash, index: own.index };
        Self { name, segment, is_paid: own.is_paid() }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Hashed<T> {
    Ended(T),
    /// This segment was written off, and the log did not know its paid hashes.
    Unknown(u64),
}

pub(crate) struct Hashes;

impl Table for Hashes {
    const ID: TableId = TableId::Hashes;
    type Key = Hashed<Name>;
    type Row = Hashed<Mark>;
    type Sums = ();

    fn key(row: &Self::Row) -> Self::Key {
        match row {
            Hashed::Ended(mark) => Hashed::Ended(mark.name),
            Hashed::Unknown(segment) => Hashed::Unknown(*segment),
        }
    }

    fn sums(_: &Self::Row) {}
}

impl run::Folded for Hashes {
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row> {
        let Entry::Own(own) = entry else { return None };
        Some(Hashed::Ended(Mark::of(own, place.segment)))
    }
}

/// What some segments say of one hash.
#[derive(Default)]
pub(crate) struct Trace {
    pub(crate) marks: Vec<Mark>,
    /// The last of them that is written off, and in which the hash may have been paid without a mark.
    pub(crate) unknown: Option<u64>,
}

fn keys(kind: OwnKind, hash: [u8; 32]) -> RangeInclusive<Hashed<Name>> {
    let [first, last] = [0, u64::MAX].map(|index| Hashed::Ended(Name { kind, hash, index }));
    first..=last
}

/// Whether what can be read of that run has a successful payment of `hash`.
pub(crate) fn shows_paid(run: &Run, blocks: &dyn Blocks, hash: [u8; 32]) -> bool {
    let mut rows = run.range::<Hashes>(blocks, keys(OwnKind::Payment, hash));
    rows.any(|row| matches!(row, Ok(Hashed::Ended(mark)) if mark.is_paid))
}

/// Those of the successful payments in the runs that overlap these segments.
pub(crate) fn paid_hashes(folded: &Folded, of: Label) -> Result<HashSet<[u8; 32]>, Error> {
    let parts =
        folded.parts(ByIndex::ID).iter().filter(|it| it.run.label.overlaps(of.first, of.last));
    let is_wanted =
        |span: &Span<ByIndex>| span.first.0 == OwnKind::Payment && span.sums.is_any_paid;
    let rows = parts.flat_map(|part| folded.scan(part, false, is_wanted));
    rows.filter_map_ok(|own| (own.kind == OwnKind::Payment && own.is_paid()).then_some(own.hash))
        .collect()
}

pub(crate) fn trace(folded: &Folded, kind: OwnKind, hash: [u8; 32]) -> Result<Trace, Error> {
    let mut trace = Trace::default();
    for part in folded.parts(Hashes::ID) {
        let is_written_off = part.standing == Standing::WrittenOff;
        match part.run.span::<Hashes>() {
            Some(Span { last: Hashed::Unknown(segment), .. }) => trace.unknown = Some(segment),
            // It may stand in for the runs of a lost manifest.
            None if is_written_off => trace.unknown = Some(part.run.label.last),
            _ => {}
        }
        for row in part.run.range::<Hashes>(folded.blocks(), keys(kind, hash)) {
            match row {
                Ok(Hashed::Ended(mark)) => trace.marks.push(mark),
                Err(Error::Gap(_)) if is_written_off => trace.unknown = Some(part.run.label.last),
                other => _ = other?,
            }
        }
    }
    Ok(trace)
}

/// The one with that index, unless it is written off. Only the runs of `segments` are read.
pub(crate) fn get(
    folded: &Folded,
    key: (OwnKind, u64),
    (first, last): (u64, u64),
) -> Result<Option<Own>, Error> {
    let parts = folded.parts(ByIndex::ID).iter();
    let parts = parts.filter(|part| part.run.label.first <= last && first <= part.run.label.last);
    let is_wanted = |span: &Span<ByIndex>| span.overlaps(&(key..=key));
    let rows = parts.flat_map(|part| folded.scan(part, false, is_wanted));
    rows.filter_ok(|own| ByIndex::key(own) == key).next().transpose()
}

/// Makes `found`, which is a page of the later segments, one of all.
pub(crate) fn fill(folded: &Folded, page: &OwnPage, found: &mut Vec<Own>) -> Result<(), Error> {
    let mut parts = Vec::from_iter(folded.parts(ByIndex::ID));
    if page.from_end {
        parts.reverse();
    }
    for part in parts {
        // What began early can end late, so any run may have some. Few get past a full page.
        let (mut first, mut last) = page.indices.clone().into_inner();
        match (found.first(), found.last()) {
            _ if found.len() < page.limit => {}
            (Some(least), _) if page.from_end => first = least.index,
            (_, Some(greatest)) => last = greatest.index,
            _ => {}
        }
        let is_wanted = |span: &Span<ByIndex>| {
            let Outcomes { created_unix_s: times, is_any_paid } = span.sums;
            span.overlaps(&((page.kind, first)..=(page.kind, last)))
                && times.earliest <= *page.created_unix_s.end()
                && times.latest >= *page.created_unix_s.start()
                && (is_any_paid || !page.only_paid)
        };
        let admitted = (folded.scan(part, page.from_end, is_wanted))
            .filter_ok(|own| page.admits(&Mark::of(own, 0), own.created_unix_s));
        admitted.take(page.limit).process_results(|rows| found.extend(rows))?;
        page.cut(found, |own| own.index);
    }
    Ok(())
}

/// The first and last index of each stretch of payments that a lookup by hash finds, in no order. Few
/// leaves are read.
pub(crate) fn payment_indices(folded: &Folded) -> Result<Vec<(u64, u64)>, Error> {
    let (mut unread, mut read) = (Vec::new(), Vec::new());
    let unhashed = folded.parts(Hashes::ID).iter().filter(|it| it.standing != Standing::Sound);
    let is_hashed = |part: &&Part| {
        let Label { first, last, .. } = part.run.label;
        unhashed.clone().all(|it| it.run.label.last < first || last < it.run.label.first)
    };
    for part in folded.parts(ByIndex::ID).iter().filter(is_hashed) {
        let is_wanted = |&Span::<ByIndex> { first, last, rows, .. }: &_| {
            let is_unbroken = last.0 == OwnKind::Payment && last.1 - first.1 + 1 == rows;
            let is_known = is_unbroken && part.standing == Standing::Sound;
            unread.extend(is_known.then_some((first.1, last.1)));
            first.0 == OwnKind::Payment && !is_known
        };
        for own in folded.scan(part, false, is_wanted).filter_ok(|it| it.kind == OwnKind::Payment) {
            read.push(own.map(|own| (own.index, own.index))?);
        }
    }
    Ok([unread, read].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_payments_have_their_golden_bytes() {
        picket_golden::check::<(Hashed<Mark>, Outcomes)>(include_str!("../../golden/own.txt"));
    }
}
