//! Settled forwards: once in the order of the log, and again under each of their two channels.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;

use itertools::{Either, Itertools};
use serde::{Deserialize, Serialize};

use crate::fold::Step;
use crate::run::{self, Label, Place, Span, Sums, Table, TableId, Times};
use crate::{Entry, Error, Folded, Forward, Part, Selection, Standing};

/// A run that has more of a query's channels than this is read whole, since each takes a leaf's memory.
const MOST_CHANNELS: usize = 128;

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    step.add::<Forwards>(step.rows::<Forwards>())?;
    step.add::<ByChannel>(step.rows::<ByChannel>())
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Earnings {
    pub(crate) unix_ms: Times,
    pub(crate) fees_msat: u64,
}

impl Earnings {
    fn of(forward: &Forward) -> Self {
        Self { unix_ms: Times::at(forward.unix_ms), fees_msat: forward.fee_msat }
    }
}

impl Sums for Earnings {
    fn add(&mut self, next: &Self) {
        self.unix_ms.add(&next.unix_ms);
        self.fees_msat = self.fees_msat.saturating_add(next.fees_msat);
    }
}

/// Moves a forward's place and time by those of the one before it.
fn shift(row: &mut (Place, Forward), previous: &(Place, Forward), by: fn(u64, u64) -> u64) {
    row.0.segment = by(row.0.segment, previous.0.segment);
    row.0.entry ^= previous.0.entry;
    row.1.unix_ms = by(row.1.unix_ms, previous.1.unix_ms);
}

pub(crate) struct Forwards;

impl Table for Forwards {
    const ID: TableId = TableId::Forwards;
    type Key = Place;
    type Row = (Place, Forward);
    type Sums = Earnings;

    fn key(row: &Self::Row) -> Place {
        row.0
    }

    fn sums(row: &Self::Row) -> Earnings {
        Earnings::of(&row.1)
    }

    fn make_relative(row: &mut Self::Row, previous: &Self::Row) {
        shift(row, previous, u64::wrapping_sub);
    }

    fn make_absolute(row: &mut Self::Row, previous: &Self::Row) {
        shift(row, previous, u64::wrapping_add);
    }
}

impl run::Folded for Forwards {
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row> {
        if let Entry::Forward(forward) = entry { Some((place, *forward)) } else { None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Side {
    Incoming,
    Outgoing,
}

/// A forward, as one of its channels saw it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Leg {
    scid: u64,
    side: Side,
    place: Place,
    unix_ms: u64,
    #[serde(with = "postcard::fixint::be")]
    other_scid: u64,
    amount_msat: u64,
    fee_msat: u64,
}

impl Leg {
    fn forward(&self) -> Forward {
        let Self { scid, side, unix_ms, other_scid, amount_msat, fee_msat, .. } = *self;
        let (incoming_scid, outgoing_scid) =
            if side == Side::Incoming { (scid, other_scid) } else { (other_scid, scid) };
        Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat }
    }

    fn shift(&mut self, previous: &Self, by: fn(u64, u64) -> u64) {
        self.scid = by(self.scid, previous.scid);
        self.place.segment = by(self.place.segment, previous.place.segment);
        self.unix_ms = by(self.unix_ms, previous.unix_ms);
    }
}

pub(crate) struct ByChannel;

impl Table for ByChannel {
    const ID: TableId = TableId::ByChannel;
    type Key = (u64, Side, Place);
    type Row = Leg;
    type Sums = Earnings;

    fn key(row: &Leg) -> Self::Key {
        (row.scid, row.side, row.place)
    }

    fn sums(row: &Leg) -> Earnings {
        Earnings::of(&row.forward())
    }

    fn make_relative(row: &mut Leg, previous: &Leg) {
        row.shift(previous, u64::wrapping_sub);
    }

    fn make_absolute(row: &mut Leg, previous: &Leg) {
        row.shift(previous, u64::wrapping_add);
    }
}

impl run::Folded for ByChannel {
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Leg> {
        Forwards::rows(place, entry).into_iter().flat_map(|(place, forward)| {
            let Forward { unix_ms, incoming_scid: from, outgoing_scid: to, amount_msat, fee_msat } =
                forward;
            [(from, Side::Incoming, to), (to, Side::Outgoing, from)].map(
                |(scid, side, other_scid)| Leg {
                    scid,
                    side,
                    place,
                    unix_ms,
                    other_scid,
                    amount_msat,
                    fee_msat,
                },
            )
        })
    }
}

/// Adds the selected forwards to `page` until it has `limit`, once `skip` is counted down.
pub(crate) fn fill(
    folded: &Folded,
    selection: &Selection,
    skip: &mut u64,
    (page, limit): (&mut Vec<Forward>, usize),
) -> Result<(), Error> {
    let skip = Cell::from_mut(skip);
    let skips = |rows| skip.get().checked_sub(rows).map(|left| skip.set(left)).is_some();
    let Selection { unix_ms: period, incoming, outgoing } = selection;
    let sides = [(Side::Incoming, incoming), (Side::Outgoing, outgoing)].into_iter();
    let sides = sides.filter(|(_, scids)| !scids.is_empty());
    let index = sides.min_by_key(|(_, scids)| scids.len());

    for part in folded.parts(if index.is_some() { ByChannel::ID } else { Forwards::ID }) {
        if page.len() == limit {
            break;
        }
        let whole = index.and_then(|index| instead_of_index(folded, part, index, period));
        let (part, index) = whole.map_or((part, index), |whole| (whole, None));
        // Lost rows are on no page, so they must not count towards an offset.
        let can_count =
            incoming.len() + outgoing.len() <= 1 && part.standing != Standing::WrittenOff;
        let is_wanted = |is_pure: bool, rows, unix_ms: Times| {
            unix_ms.overlap(period)
                && !(can_count && is_pure && unix_ms.are_within(period) && skips(rows))
        };
        let forwards = match index {
            Some((side, scids)) => {
                let of_channel = |scid: &u64| legs(folded, part, (*scid, side), &is_wanted);
                let place = |leg: &Result<Leg, Error>| leg.as_ref().ok().map(|leg| leg.place);
                let legs = match scids.iter().map(of_channel).exactly_one() {
                    // A merge looks one row ahead, and would count rows off out of turn.
                    Ok(legs) => Either::Left(legs),
                    Err(many) => Either::Right(many.kmerge_by(move |a, b| place(a) < place(b))),
                };
                Either::Left(legs.map_ok(|leg| leg.forward()))
            }
            None => {
                let is_wanted = |it: &Span<Forwards>| is_wanted(true, it.rows, it.sums.unix_ms);
                Either::Right(folded.scan(part, false, is_wanted).map_ok(|row| row.1))
            }
        };
        let wanted = forwards.filter_ok(|forward| selection.admits(forward) && !skips(1));
        wanted.take(limit - page.len()).process_results(|forwards| page.extend(forwards))?;
    }
    Ok(())
}

/// The same segments' forwards in the log's order, if `part` has too many of these channels to merge.
fn instead_of_index<'a>(
    folded: &'a Folded,
    part: &Part,
    (side, scids): (Side, &BTreeSet<u64>),
    period: &Range<u64>,
) -> Option<&'a Part> {
    if scids.len() <= MOST_CHANNELS {
        return None;
    }
    let is_wanted = |_, _, unix_ms: Times| unix_ms.overlap(period);
    let has_any = |scid: &&u64| legs(folded, part, (**scid, side), &is_wanted).next().is_some();
    scids.iter().filter(has_any).nth(MOST_CHANNELS)?;
    let label = Label { table: Forwards::ID, ..part.run.label };
    folded.parts(Forwards::ID).iter().find(|whole| whole.run.label == label)
}

/// One side of one channel. `is_wanted` learns whether some rows are all of it, their count and times.
fn legs<'a>(
    folded: &'a Folded,
    part: &'a Part,
    end: (u64, Side),
    is_wanted: &'a impl Fn(bool, u64, Times) -> bool,
) -> impl Iterator<Item = Result<Leg, Error>> {
    let is_wanted = move |span: &Span<ByChannel>| {
        let [first, last] = [span.first, span.last].map(|(scid, side, _)| (scid, side));
        (first..=last).contains(&end) && is_wanted(first == last, span.rows, span.sums.unix_ms)
    };
    folded.scan(part, false, is_wanted).filter_ok(move |leg| (leg.scid, leg.side) == end)
}

/// The fees of the forwards from `unix_ms` on.
pub(crate) fn earned_msat(folded: &Folded, unix_ms: u64) -> Result<u64, Error> {
    let (mut unread, mut read) = (0, 0);
    for part in folded.parts(Forwards::ID) {
        let is_wanted = |Span { sums, .. }: &Span<Forwards>| {
            let are_all_recent = sums.unix_ms.earliest >= unix_ms;
            unread += if are_all_recent { sums.fees_msat } else { 0 };
            !are_all_recent && sums.unix_ms.latest >= unix_ms
        };
        for row in folded.scan(part, false, is_wanted).filter_ok(|row| row.1.unix_ms >= unix_ms) {
            read += row?.1.fee_msat;
        }
    }
    Ok(unread + read)
}

/// The forwards of one segment.
pub(crate) fn of_segment(folded: &Folded, number: u64) -> Result<Vec<Forward>, Error> {
    let is_wanted = |it: &Span<Forwards>| (it.first.segment..=it.last.segment).contains(&number);
    let rows = folded.parts(Forwards::ID).iter().flat_map(|it| folded.scan(it, false, is_wanted));
    rows.filter_map_ok(|(place, forward)| (place.segment == number).then_some(forward)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_ledger_has_its_golden_bytes() {
        picket_golden::check::<(Leg, Earnings)>(include_str!("../../golden/ledger.txt"));
    }
}
