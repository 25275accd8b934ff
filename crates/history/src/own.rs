//! The node's own payments and invoices, once they have ended.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Error, Wait};
use crate::entry::{self, Entry};
use crate::state::History;
use crate::summary::Summary;
use crate::tables::own::{self as table, Mark, Trace};

/// Which way the money was to go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

impl Own {
    pub(crate) fn is_paid(&self) -> bool {
        self.amount_msat > 0
    }
}

/// Which payments or invoices to list.
#[derive(Clone, Debug)]
pub struct OwnPage {
    /// Which of the two.
    pub kind: OwnKind,
    /// Their indices.
    pub indices: RangeInclusive<u64>,
    /// When they began.
    pub created_unix_s: RangeInclusive<u64>,
    /// Leave out those that were not paid.
    pub only_paid: bool,
    /// How many at most.
    pub limit: usize,
    /// Take the last so many, rather than the first.
    pub from_end: bool,
}

impl OwnPage {
    pub(crate) fn admits(&self, mark: &Mark, created_unix_s: u64) -> bool {
        mark.name.kind == self.kind
            && self.indices.contains(&mark.name.index)
            && self.created_unix_s.contains(&created_unix_s)
            && (mark.is_paid || !self.only_paid)
    }

    pub(crate) fn cut<T>(&self, admitted: &mut Vec<T>, index: impl Fn(&T) -> u64) {
        admitted.sort_by_key(index);
        if self.from_end {
            admitted.drain(..admitted.len().saturating_sub(self.limit));
        }
        admitted.truncate(self.limit);
    }
}

fn entries(bytes: &[u8]) -> impl Iterator<Item = Own> {
    entry::decode(bytes).filter_map(|entry| match entry {
        Entry::Own(own) => Some(*own),
        _ => None,
    })
}

/// Each with when it began. They are kept in memory, so that a query reads only the segments it needs.
pub(crate) fn marks(bytes: &[u8], segment: u64) -> impl Iterator<Item = (Mark, u64)> {
    entries(bytes).map(move |own| (Mark::of(&own, segment), own.created_unix_s))
}

/// The hashes of the invoices that the node paid itself. Each is logged ahead of its receipt's line.
pub(crate) fn rebalances(bytes: &[u8]) -> impl Iterator<Item = [u8; 32]> {
    entries(bytes).filter(|own| own.kind == OwnKind::Invoice && own.is_circular).map(|own| own.hash)
}

fn unfolded_marks(
    catalog: &[Arc<Summary>],
    history: &History,
) -> impl Iterator<Item = (Mark, u64)> {
    let sealed = catalog.iter().flat_map(|summary| summary.own.iter().copied());
    sealed.chain(marks(&history.open, history.tip.number + 1))
}

/// What the unfolded segments after `after` say of a hash. Those that `catalog` lacks are written off.
fn unfolded_trace(
    (catalog, after): (&[Arc<Summary>], u64),
    history: &History,
    (kind, hash): (OwnKind, [u8; 32]),
) -> Trace {
    let is_wanted = |mark: &Mark| (mark.name.kind, mark.name.hash) == (kind, hash);
    let marks = unfolded_marks(catalog, history).map(|(mark, _)| mark).filter(is_wanted).collect();
    let mut trace = Trace { marks, unknown: None };
    let read = catalog.iter().map(|summary| summary.tip.number);
    let numbers = [after].into_iter().chain(read).chain([history.tip.number + 1]);
    for segment in numbers.tuple_windows().flat_map(|(earlier, later)| earlier + 1..later) {
        match history.sealed(segment) {
            Some(sealed) => trace.marks.extend(sealed.marks(segment).filter(is_wanted)),
            None => trace.unknown = Some(segment),
        }
    }
    trace
}

impl Archive {
    /// That page, by index.
    pub fn own_page(&self, history: &History, page: &OwnPage) -> Result<Vec<Own>, Error> {
        let catalog = self.catalog(history)?;
        let marks =
            unfolded_marks(&catalog, history).filter(|(it, unix_s)| page.admits(it, *unix_s));
        let mut marks = Vec::from_iter(marks.map(|(mark, _)| mark));
        page.cut(&mut marks, |mark| mark.name.index);
        let mut found = self.unfolded_entries(history, &catalog, &marks)?;
        table::fill(&self.folded(history)?, page, &mut found)?;
        Ok(found)
    }

    /// The entries of `marks`, but for those that are written off. Both are by index.
    fn unfolded_entries(
        &self,
        history: &History,
        catalog: &[Arc<Summary>],
        marks: &[Mark],
    ) -> Result<Vec<Own>, Error> {
        let is_marked = |own: &Own| {
            let place = marks.binary_search_by_key(&own.index, |mark| mark.name.index);
            place.is_ok_and(|place| marks[place].name.kind == own.kind)
        };
        let mut found = Vec::new();
        for segment in marks.iter().map(|mark| mark.segment).unique() {
            if segment > history.tip.number {
                found.extend(entries(&history.open).filter(is_marked));
            } else if let Ok(place) = catalog.binary_search_by_key(&segment, |it| it.tip.number) {
                let read = self.read(catalog[place].tip, history)?;
                found.extend(entries(read.entries()).filter(is_marked));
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
        Ok(self.find_marked(history, (kind, hash), index)?.map(|(_, own)| own))
    }

    /// The payment that tells whether `hash` was paid. A failure does not, if the hashes of a later
    /// segment are unknown.
    pub fn last_payment(&self, history: &History, hash: [u8; 32]) -> Result<Option<Own>, Error> {
        let subject = (OwnKind::Payment, hash);
        let Some((mark, own)) = self.find_marked(history, subject, None)? else { return Ok(None) };
        if !mark.is_paid && self.unknown_segment(history, subject)? >= Some(mark.segment) {
            return Err(Error::OutcomeWrittenOff);
        }
        Ok(Some(own))
    }

    fn find_marked(
        &self,
        history: &History,
        (kind, hash): (OwnKind, [u8; 32]),
        index: Option<u64>,
    ) -> Result<Option<(Mark, Own)>, Error> {
        let last = |trace: Trace, read: &dyn Fn(Mark) -> Result<Option<Own>, Error>| {
            let marks =
                trace.marks.into_iter().filter(|it| index.is_none_or(|n| n == it.name.index));
            for mark in marks.sorted_by_key(|mark| mark.name.index).rev() {
                match read(mark)? {
                    Some(own) => return Ok(Some((mark, own))),
                    None if mark.is_paid => return Err(Error::PaidWrittenOff),
                    None => {}
                }
            }
            Ok(None)
        };
        let (catalog, trace, gap) = self.trace_after_gap(history, (kind, hash));
        let found = last(trace, &|it| Ok(self.unfolded_entries(history, &catalog, &[it])?.pop()))?;
        if found.is_some() {
            return Ok(found);
        }
        let folded = gap.map_or_else(|| self.folded(history), Err)?;
        let read = |it: Mark| table::get(&folded, (kind, it.name.index), (it.segment, it.segment));
        let trace = table::trace(&folded, kind, hash)?;
        let may_be_lost = trace.unknown.is_some() && (kind, index) == (OwnKind::Payment, None);
        let found = last(trace, &read)?;
        let is_paid = found.as_ref().is_some_and(|(mark, _)| mark.is_paid);
        if may_be_lost && !is_paid && self.remains_show_paid(&folded, hash)? {
            return Err(Error::PaidWrittenOff);
        }
        Ok(found)
    }

    /// The segments after the newest that cannot be had, what they say of a hash, and why it cannot.
    fn trace_after_gap(
        &self,
        history: &History,
        subject: (OwnKind, [u8; 32]),
    ) -> (Vec<Arc<Summary>>, Trace, Option<Error>) {
        let (mut catalog, mut after, mut gap) = (Vec::new(), history.folded(), None);
        for (number, step) in self.steps(history, Wait::Briefly) {
            match step.transpose() {
                Ok(step) => catalog.extend(step.map(|(summary, _)| summary)),
                Err(error) => {
                    (after, gap) = (number, Some(error));
                    break;
                }
            }
        }
        catalog.reverse();
        let trace = unfolded_trace((&catalog, after), history, subject);
        (catalog, trace, gap)
    }

    /// The last segment, after any gap, in which a hash may have been paid without a trace.
    fn unknown_segment(
        &self,
        history: &History,
        (kind, hash): (OwnKind, [u8; 32]),
    ) -> Result<Option<u64>, Error> {
        match self.trace_after_gap(history, (kind, hash)) {
            (_, Trace { unknown: None, .. }, None) => {
                Ok(table::trace(&self.folded(history)?, kind, hash)?.unknown)
            }
            (_, trace, _) => Ok(trace.unknown),
        }
    }

    /// When history was last written off, if that may have taken the record of this hash. **If it was
    /// known by then it may have been paid**, whatever [`find_own`](Self::find_own) says.
    pub fn forgotten_unix_ms(
        &self,
        history: &History,
        kind: OwnKind,
        hash: [u8; 32],
    ) -> Result<Option<u64>, Error> {
        let unix_ms = self.written_off_unix_ms(history)?.unwrap_or(u64::MAX);
        Ok(self.unknown_segment(history, (kind, hash))?.map(|_| unix_ms))
    }

    /// The latest time at which a payment can have begun that the history has lost. `None` if each of
    /// the first `count` is in it or among the `open` ones, whose indexes and starts these are.
    pub fn lost_payment_unix_s(
        &self,
        history: &History,
        count: u64,
        open: impl IntoIterator<Item = (u64, u64)>,
    ) -> Result<Option<u64>, Error> {
        let Some(lost_unix_ms) = self.written_off_unix_ms(history)? else { return Ok(None) };
        let (catalog, folded) = (self.catalog(history)?, self.folded(history)?);
        let ended =
            unfolded_marks(&catalog, history).filter(|it| it.0.name.kind == OwnKind::Payment);
        let starts =
            BTreeMap::from_iter(ended.map(|(it, unix_s)| (it.name.index, unix_s)).chain(open));
        let mut known = table::payment_indices(&folded)?;
        known.extend(starts.keys().map(|index| (*index, *index)));
        known.sort_unstable_by_key(|(_, last)| *last);
        let below = |lost: u64, &(first, last): &(u64, u64)| {
            if (first..=last).contains(&lost) { first.saturating_sub(1) } else { lost }
        };
        let lost @ 1.. = known.iter().rfold(count, below) else { return Ok(None) };
        // Payments are numbered in the order in which they begin.
        let next = table::get(&folded, (OwnKind::Payment, lost + 1), (0, u64::MAX))?;
        let next_unix_s = next.map(|own| own.created_unix_s).or(starts.get(&(lost + 1)).copied());
        Ok(Some(next_unix_s.unwrap_or(u64::MAX).min(lost_unix_ms / 1000)))
    }
}
