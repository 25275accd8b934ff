//! The books: every change to the node's balance since their opening, read from the history.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use crate::archive::{Archive, Error};
use crate::booking::{Block, Booking, Incoming, Kind, Line};
use crate::entry::{self, Entry};
use crate::run::Times;
use crate::state::History;
use crate::summary::Summary;
use crate::tables::books::memos::{self, Key, Memo};
use crate::tables::books::postings::{self, DAY_MS, Fees, Posting, Stretch};
use crate::tables::books::{Sequel, booked};
use crate::tables::ledger;
use crate::{Folded, own};

/// The books as of one position in the log.
#[derive(Debug, Default)]
pub struct Books {
    /// Oldest first: all of the period that was asked for, and maybe others. Forwards have one line for
    /// each UTC day.
    pub lines: Vec<Line>,
    /// The sum of the lines before the period that are not listed.
    pub earlier_msat: i64,
    /// And of those after it.
    pub later_msat: i64,
    /// The blocks of the best chain that concern the node, oldest first. Only [`Books::of`] lists them.
    pub blocks: Vec<Block>,
    /// See [`Booking::Stranded`].
    pub stranded: HashSet<Incoming>,
    /// Since the last write-off, a block that these books may not have has left the chain.
    pub has_undone_unknown_block: bool,
}

impl Books {
    /// The period to ask for if only the total matters.
    pub const NO_LINES: Range<u64> = u64::MAX..u64::MAX;

    /// What the node owns, if the books are right.
    pub fn total_msat(&self) -> i64 {
        let listed_msat: i64 = self.lines.iter().map(|line| line.change_msat).sum();
        self.earlier_msat + listed_msat + self.later_msat
    }

    /// Those of a node that has forwarded nothing.
    pub fn of(bookings: impl IntoIterator<Item = Booking>) -> Self {
        let Sequel { opening, lines, blocks, stranded, carry, .. } =
            Sequel::of(&Folded::empty(), bookings).expect("no run is read");
        Self {
            lines: opening.into_iter().chain(lines).collect(),
            blocks: blocks.into_values().flatten().collect(),
            stranded,
            has_undone_unknown_block: carry.has_undone_unknown_block,
            ..Self::default()
        }
    }
}

/// What a line is called if the node paid its hash to itself. A hash that it has both paid and received
/// need not be one: anybody who knows its preimage can make an invoice for it.
fn as_rebalance(line: &Line) -> Option<([u8; 32], Kind)> {
    match line.kind {
        Kind::Payment | Kind::Receipt => Some((line.reference?, Kind::Rebalance)),
        Kind::PaymentFee => Some((line.reference?, Kind::RebalanceFee)),
        _ => None,
    }
}

/// The books of a period, while they are read.
struct Reading {
    period: Range<u64>,
    books: Books,
    /// By UTC day, and by which side of the period's ends they are on.
    fees: BTreeMap<(u64, bool, bool), Fees>,
}

impl Reading {
    fn key(&self, unix_ms: u64) -> (u64, bool, bool) {
        (unix_ms / DAY_MS, unix_ms >= self.period.start, unix_ms >= self.period.end)
    }

    fn fit_one_line(&self, fees: &Fees) -> bool {
        self.key(fees.unix_ms.earliest) == self.key(fees.unix_ms.latest)
    }

    fn add_fees(&mut self, fees: Fees) {
        self.fees
            .entry(self.key(fees.unix_ms.latest))
            .and_modify(|it| it.add(&fees))
            .or_insert(fees);
    }

    fn open(&mut self) {
        (self.books, self.fees) = Default::default();
    }

    fn add_folded(&mut self, folded: &Folded, stretch: Stretch) -> Result<(), Error> {
        match stretch {
            Stretch::Unread(subtotal) => {
                if subtotal.opens {
                    self.open();
                }
                match subtotal.unix_ms.latest < self.period.start {
                    true => self.books.earlier_msat += subtotal.change_msat,
                    false => self.books.later_msat += subtotal.change_msat,
                }
            }
            Stretch::Read(Posting::Opening(line)) => {
                self.open();
                self.books.lines.push(line);
            }
            Stretch::Read(Posting::Line(line)) => self.books.lines.push(line),
            Stretch::Read(Posting::Fees(_, fees)) if self.fit_one_line(&fees) => {
                self.add_fees(fees)
            }
            Stretch::Read(Posting::Fees(segment, fees)) => {
                let mut each =
                    Vec::from_iter(ledger::of_segment(folded, segment)?.iter().map(Fees::of));
                each.retain(|it| it.day() == fees.day());
                match each.len().checked_sub(fees.forwards as usize) {
                    Some(before_opening) => {
                        each.drain(before_opening..).for_each(|it| self.add_fees(it))
                    }
                    // Some are written off.
                    None => self.add_fees(fees),
                }
            }
        }
        Ok(())
    }

    fn add_forwards(&mut self, entries: &[u8]) {
        for entry in entry::decode(entries) {
            match entry {
                Entry::Booking(Booking::Opening(_)) => self.open(),
                Entry::Forward(forward) => self.add_fees(Fees::of(&forward)),
                _ => {}
            }
        }
    }
}

fn bookings(catalog: &[Arc<Summary>], history: &History) -> impl Iterator<Item = Booking> {
    let sealed = catalog.iter().flat_map(|summary| summary.bookings.iter().cloned());
    sealed.chain(entry::bookings(&history.open))
}

impl Archive {
    /// The books. No line of forwards spans an end of `period`. Single forwards are read only from a
    /// segment that spans one, or that spans a midnight and is not folded.
    pub fn books(&self, history: &History, period: Range<u64>) -> Result<Books, Error> {
        let (folded, catalog) = (&self.folded(history)?, self.catalog(history)?);
        let stretches = postings::around(folded, &period)?;
        let mut reading = Reading { period, books: Books::default(), fees: BTreeMap::new() };
        stretches.into_iter().try_for_each(|stretch| reading.add_folded(folded, stretch))?;
        for summary in &catalog {
            let unix_ms =
                Times { earliest: *summary.unix_ms.start(), latest: *summary.unix_ms.end() };
            let fees = Fees { unix_ms, forwards: summary.forwards, msat: summary.fees_msat };
            let opens = summary.bookings.iter().any(|it| matches!(it, Booking::Opening(_)));
            if opens || fees.forwards > 0 && !reading.fit_one_line(&fees) {
                reading.add_forwards(self.read(summary.tip, history)?.entries());
            } else if fees.forwards > 0 {
                reading.add_fees(fees);
            }
        }
        reading.add_forwards(&history.open);

        let (mut books, sequel) = (reading.books, Sequel::of(folded, bookings(&catalog, history))?);
        books.lines.extend(sequel.opening.into_iter().chain(sequel.lines));
        books.stranded = &memos::stranded(folded, &sequel.carry)? | &sequel.stranded;
        books.has_undone_unknown_block = sequel.carry.has_undone_unknown_block;

        let sealed = catalog.iter().flat_map(|summary| summary.rebalances.iter().copied());
        let mut circular: HashSet<_> = sealed.chain(own::rebalances(&history.open)).collect();
        let within = books.lines.iter().filter(|line| reading.period.contains(&line.unix_ms));
        let asked =
            BTreeSet::from_iter(within.filter_map(as_rebalance).map(|it| Key::Rebalance(it.0)));
        for memo in memos::find(folded, &sequel.carry, &asked)? {
            circular.extend(if let Memo::Rebalance(hash) = memo { Some(hash) } else { None });
        }
        for line in &mut books.lines {
            line.kind = as_rebalance(line)
                .filter(|it| circular.contains(&it.0))
                .map_or(line.kind, |it| it.1);
        }

        books.lines.extend(reading.fees.into_values().map(|fees| Line {
            note: format!("forwards: {}", fees.forwards),
            ..Line::new(fees.unix_ms.latest, Kind::ForwardFees, fees.msat as i64)
        }));
        books.lines.sort_by_key(|line| line.unix_ms);
        Ok(books)
    }

    /// Shows `visit` the blocks of the best chain that concern the node, oldest first, and any that only
    /// history that is written off had undone.
    pub fn blocks(&self, history: &History, visit: impl FnMut(Block)) -> Result<(), Error> {
        let (folded, catalog) = (&self.folded(history)?, self.catalog(history)?);
        let is_about_blocks = |it: &Booking| {
            matches!(it, Booking::Connected(_) | Booking::Disconnected(..) | Booking::Undone(..))
        };
        let newest =
            Sequel::of(folded, bookings(&catalog, history).filter(is_about_blocks))?.blocks;
        itertools::process_results(booked::all(folded, newest), |blocks| blocks.for_each(visit))
    }
}
