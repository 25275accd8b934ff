//! The books: every change to the node's balance since their opening, read from the history.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use crate::archive::{Archive, Error};
use crate::booking::{Block, Booking, Incoming, Kind, Line};
use crate::entry::{self, Entry, Forward};
use crate::own;
use crate::state::History;
use crate::summary::Summary;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// The books as of one position in the log.
#[derive(Debug, Default)]
pub struct Books {
    /// Oldest first. Forwards have one line for each UTC day.
    pub lines: Vec<Line>,
    /// The blocks of the best chain that concern the node, oldest first.
    pub blocks: Vec<Block>,
    /// See [`Booking::Stranded`].
    pub stranded: HashSet<Incoming>,
    /// Since the last write-off, a block that these books may not have has left the chain.
    pub has_undone_unknown_block: bool,
}

impl Books {
    /// What the node owns, if the books are right.
    pub fn total_msat(&self) -> i64 {
        self.lines.iter().map(|line| line.change_msat).sum()
    }

    /// All but the forwards.
    pub fn of(bookings: impl IntoIterator<Item = Booking>) -> Self {
        let (mut books, mut credits) = (Self::default(), Vec::new());
        // A lost segment may have undone any block from before the last write-off.
        let mut unsure_blocks = 0;
        for booking in bookings {
            match booking {
                Booking::Opening(line) => {
                    (books.lines, credits) = (vec![line], Vec::new());
                    books.stranded.clear();
                }
                Booking::Line(line) => {
                    if line.kind == Kind::LostHistory {
                        (books.has_undone_unknown_block, unsure_blocks) =
                            (false, books.blocks.len());
                    }
                    books.lines.push(line);
                }
                Booking::Connected(block) => {
                    books.lines.extend(block.lines.iter().cloned());
                    books.blocks.push(block);
                }
                Booking::Disconnected(height, unix_ms) => {
                    let block = books.blocks.pop_if(|block| block.height == height);
                    books.has_undone_unknown_block |=
                        block.is_none() || books.blocks.len() < unsure_blocks;
                    let lines = block.into_iter().flat_map(|block| block.lines);
                    books.lines.extend(lines.map(|line| line.reversal(unix_ms)));
                }
                Booking::Undone(height, lines) => {
                    books.blocks.pop_if(|block| block.height == height);
                    books.lines.extend(lines);
                }
                Booking::Credit(htlc, line) => credits.push((htlc, line)),
                Booking::Stranded(htlc) => _ = books.stranded.insert(htlc),
            }
        }
        credits.retain(|(htlc, _)| !books.stranded.contains(htlc));
        books.lines.extend(credits.into_iter().map(|(_, line)| line));
        books
    }
}

/// Names the lines of the hashes that the node paid to itself. A hash that it has both paid and
/// received need not be one: anybody who knows its preimage can make an invoice for it.
fn name_rebalances(lines: &mut [Line], hashes: impl Iterator<Item = [u8; 32]>) {
    let circular: HashSet<_> = hashes.map(Some).collect();
    for line in lines.iter_mut().filter(|line| circular.contains(&line.reference)) {
        line.kind = match line.kind {
            Kind::Payment | Kind::Receipt => Kind::Rebalance,
            Kind::PaymentFee => Kind::RebalanceFee,
            other => other,
        };
    }
}

/// Forwards, summed by UTC day and by which side of a period's ends they are on.
struct Days {
    period: Range<u64>,
    /// The last time, the count and the fees.
    sums: BTreeMap<(u64, bool, bool), (u64, u64, u64)>,
}

impl Days {
    fn key(&self, unix_ms: u64) -> (u64, bool, bool) {
        (unix_ms / DAY_MS, unix_ms >= self.period.start, unix_ms >= self.period.end)
    }

    fn add(&mut self, last_unix_ms: u64, forwards: u64, fees_msat: u64) {
        let sum = self.sums.entry(self.key(last_unix_ms)).or_default();
        *sum = (sum.0.max(last_unix_ms), sum.1 + forwards, sum.2 + fees_msat);
    }

    fn read(&mut self, entries: &[u8]) {
        for entry in entry::decode(entries) {
            match entry {
                Entry::Booking(Booking::Opening(_)) => self.sums.clear(),
                Entry::Forward(Forward { unix_ms, fee_msat, .. }) => self.add(unix_ms, 1, fee_msat),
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
    /// The books. No line of forwards spans an end of `period`, and only a segment that spans one,
    /// or a midnight, is read.
    pub fn books(&self, history: &History, period: Range<u64>) -> Result<Books, Error> {
        let catalog = self.catalog(history)?;
        let mut days = Days { period, sums: BTreeMap::new() };
        for summary in &catalog {
            let (first, last) = (*summary.unix_ms.start(), *summary.unix_ms.end());
            let opens = summary.bookings.iter().any(|it| matches!(it, Booking::Opening(_)));
            if opens || summary.forwards > 0 && days.key(first) != days.key(last) {
                days.read(self.read(summary.tip, history)?.entries());
            } else if summary.forwards > 0 {
                days.add(last, summary.forwards, summary.fees_msat);
            }
        }
        days.read(&history.open);

        let mut books = Books::of(bookings(&catalog, history));
        let sealed = catalog.iter().flat_map(|summary| summary.rebalances.iter().copied());
        name_rebalances(&mut books.lines, sealed.chain(own::rebalances(&history.open)));
        books.lines.extend(days.sums.into_values().map(|(unix_ms, forwards, fees_msat)| Line {
            note: format!("forwards: {forwards}"),
            ..Line::new(unix_ms, Kind::ForwardFees, fees_msat as i64)
        }));
        books.lines.sort_by_key(|line| line.unix_ms);
        Ok(books)
    }

    /// The blocks of the best chain that concern the node, oldest first, and any that only a segment
    /// that is written off had undone. No segment is read.
    pub fn blocks(&self, history: &History) -> Result<Vec<Block>, Error> {
        let catalog = self.catalog(history)?;
        let is_about_blocks = |it: &Booking| {
            matches!(it, Booking::Connected(_) | Booking::Disconnected(..) | Booking::Undone(..))
        };
        Ok(Books::of(bookings(&catalog, history).filter(is_about_blocks)).blocks)
    }
}
