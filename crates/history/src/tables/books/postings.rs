//! The lines of the books, and the forwards' fees by day. The index holds their sums, so the manifest
//! alone gives the balance.

use std::cell::RefCell;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::run::{Span, Sums, Table, TableId, Times};
use crate::{Error, Folded, Forward, Kind, Line, Standing};

pub(crate) const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// What some forwards earned.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Fees {
    pub(crate) unix_ms: Times,
    pub(crate) forwards: u64,
    pub(crate) msat: u64,
}

impl Fees {
    pub(crate) fn of(forward: &Forward) -> Self {
        Self { unix_ms: Times::at(forward.unix_ms), forwards: 1, msat: forward.fee_msat }
    }

    pub(crate) fn add(&mut self, more: &Self) {
        self.unix_ms.add(&more.unix_ms);
        self.forwards += more.forwards;
        self.msat = self.msat.saturating_add(more.msat);
    }

    /// The UTC day of the earliest.
    pub(crate) fn day(&self) -> u64 {
        self.unix_ms.earliest / DAY_MS
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Posting {
    /// The books begin with this line. What came before is part of it.
    Opening(Line),
    Line(Line),
    /// Of one UTC day's forwards in this segment, but for any before the opening.
    Fees(u64, Fees),
}

/// Of some postings, from the opening on if that is among them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Subtotal {
    pub(crate) opens: bool,
    pub(crate) unix_ms: Times,
    pub(crate) change_msat: i64,
}

impl Sums for Subtotal {
    fn add(&mut self, next: &Self) {
        if next.opens {
            *self = *next;
        } else {
            self.unix_ms.add(&next.unix_ms);
            self.change_msat = self.change_msat.wrapping_add(next.change_msat);
        }
    }
}

pub(crate) struct Postings;

impl Table for Postings {
    const ID: TableId = TableId::Books;
    /// The first segment of its step, and its number there.
    type Key = (u64, u32);
    type Row = (Self::Key, Posting);
    type Sums = Subtotal;

    fn key(row: &Self::Row) -> Self::Key {
        row.0
    }

    fn sums((_, posting): &Self::Row) -> Subtotal {
        let (unix_ms, change_msat) = match posting {
            Posting::Opening(line) | Posting::Line(line) => {
                (Times::at(line.unix_ms), line.change_msat)
            }
            Posting::Fees(_, fees) => (fees.unix_ms, fees.msat as i64),
        };
        Subtotal { opens: matches!(posting, Posting::Opening(_)), unix_ms, change_msat }
    }
}

/// A stretch of the books.
pub(crate) enum Stretch {
    Read(Posting),
    /// All of it is before the period, or all after.
    Unread(Subtotal),
}

/// All that is folded, in order. Only what touches `period` is read.
pub(crate) fn around(folded: &Folded, period: &Range<u64>) -> Result<Vec<Stretch>, Error> {
    let stretches = RefCell::new(Vec::new());
    for part in folded.parts(Postings::ID) {
        let entered = RefCell::new(None);
        let is_wanted = |&Span { sums, .. }: &Span<Postings>| {
            let Times { earliest, latest } = sums.unix_ms;
            let is_wanted = latest >= period.start && earliest < period.end.max(period.start);
            stretches.borrow_mut().extend((!is_wanted).then_some(Stretch::Unread(sums)));
            entered.replace(Some(sums));
            is_wanted
        };
        for row in part.run.scan(folded.blocks(), is_wanted) {
            let posting = match row {
                Err(Error::Gap(gap)) if part.standing == Standing::WrittenOff => {
                    let Subtotal { opens, unix_ms, change_msat } =
                        entered.take().expect("it was wanted");
                    let note = format!("segments {} to {}", gap.label.first, gap.label.last);
                    let line =
                        Line { note, ..Line::new(unix_ms.latest, Kind::LostHistory, change_msat) };
                    if opens { Posting::Opening(line) } else { Posting::Line(line) }
                }
                row => row?.1,
            };
            stretches.borrow_mut().push(Stretch::Read(posting));
        }
    }
    Ok(stretches.into_inner())
}
