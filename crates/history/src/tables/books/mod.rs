//! The books' three tables.
//!
//! A step works out what each of its bookings adds to the balance, so that rows can simply be summed.
//! A query does the same for the segments that are not folded yet.

pub(crate) mod booked;
pub(crate) mod memos;
pub(crate) mod postings;

use std::collections::{BTreeMap, BTreeSet, HashSet};

use self::booked::Booked;
use self::memos::{Carry, Memo, Memos};
use self::postings::{Fees, Posting, Postings};
use crate::fold::Step;
use crate::{Block, Booking, Entry, Error, Folded, Incoming, Kind, Line, OwnKind};

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    let (mut bookings, mut memos) = (Vec::new(), Vec::new());
    let mut days = BTreeMap::<_, Fees>::new();
    for (place, entry) in step.entries() {
        match entry {
            Entry::Forward(forward) => {
                let fees = Fees::of(&forward);
                days.entry((place.segment, fees.day()))
                    .and_modify(|it| it.add(&fees))
                    .or_insert(fees);
            }
            Entry::Own(own) if own.kind == OwnKind::Invoice && own.is_circular => {
                memos.push(Memo::Rebalance(own.hash));
            }
            entry => {
                if matches!(entry, Entry::Booking(Booking::Opening(_))) {
                    days.clear();
                }
                bookings.extend(entry.into_booking());
            }
        }
    }
    let Sequel { opening, lines, blocks, stranded, credits, carry } =
        Sequel::of(step.before(), bookings)?;

    let first = *step.segments().start();
    let postings = opening.map(Posting::Opening).into_iter();
    let postings = postings.chain(lines.into_iter().map(Posting::Line));
    let postings =
        postings.chain(days.into_iter().map(|((segment, _), it)| Posting::Fees(segment, it)));
    step.add::<Postings>((0..).map(|index| (first, index)).zip(postings))?;
    step.add::<Booked>(blocks)?;
    memos.push(Memo::Carry(carry));
    memos.extend(stranded.into_iter().map(Memo::Stranded));
    memos.extend(credits.into_iter().map(|(htlc, line)| Memo::Credit(htlc, line)));
    step.add::<Memos>(memos.into_iter().map(|memo| (first, memo)))
}

/// What some bookings add to the books that are folded.
#[derive(Default)]
pub(crate) struct Sequel {
    /// It takes the place of all earlier lines.
    pub(crate) opening: Option<Line>,
    pub(crate) lines: Vec<Line>,
    /// As in [`Booked`].
    pub(crate) blocks: BTreeMap<u64, Option<Block>>,
    pub(crate) stranded: HashSet<Incoming>,
    /// Those among the lines that a later [`Booking::Stranded`] would void.
    credits: Vec<(Incoming, Line)>,
    pub(crate) carry: Carry,
}

impl Sequel {
    pub(crate) fn of(
        before: &Folded,
        bookings: impl IntoIterator<Item = Booking>,
    ) -> Result<Self, Error> {
        let mut sequel = Self { carry: memos::carry(before), ..Self::default() };
        bookings.into_iter().try_for_each(|booking| sequel.book(before, booking))?;

        let voiding = sequel.credits.iter().map(|(htlc, _)| memos::Key::Stranded(*htlc));
        let voided = sequel.stranded.iter().copied().map(memos::Key::Credit);
        let mut stranded = sequel.stranded.clone();
        for memo in memos::find(before, &sequel.carry, &BTreeSet::from_iter(voiding.chain(voided)))?
        {
            match memo {
                Memo::Stranded(htlc) => _ = stranded.insert(htlc),
                Memo::Credit(_, line) => sequel.lines.push(Line {
                    change_msat: -line.change_msat,
                    note: "its incoming HTLC was failed".into(),
                    ..line
                }),
                _ => {}
            }
        }
        sequel.credits.retain(|(htlc, _)| !stranded.contains(htlc));
        sequel.lines.extend(sequel.credits.iter().map(|(_, line)| line.clone()));
        Ok(sequel)
    }

    fn book(&mut self, before: &Folded, booking: Booking) -> Result<(), Error> {
        match booking {
            Booking::Opening(line) => {
                (self.lines, self.stranded, self.credits) = Default::default();
                (self.opening, self.carry.opened_in) = (Some(line), before.last_segment() + 1);
            }
            Booking::Line(line) => {
                if line.kind == Kind::LostHistory {
                    self.carry.has_undone_unknown_block = false;
                    self.carry.unsure_blocks = self.carry.blocks;
                }
                self.lines.push(line);
            }
            Booking::Connected(block) => {
                self.lines.extend(block.lines.iter().cloned());
                self.blocks.insert(self.carry.blocks, Some(block));
                self.carry.blocks += 1;
            }
            Booking::Disconnected(height, unix_ms) => {
                let block = self.pop_block(before, height)?;
                self.carry.has_undone_unknown_block |=
                    block.is_none() || self.carry.blocks < self.carry.unsure_blocks;
                let lines = block.into_iter().flat_map(|block| block.lines);
                self.lines.extend(lines.map(|line| line.reversal(unix_ms)));
            }
            Booking::Undone(height, lines) => {
                self.pop_block(before, height)?;
                self.lines.extend(lines);
            }
            Booking::Credit(htlc, line) => self.credits.push((htlc, line)),
            Booking::Stranded(htlc) => _ = self.stranded.insert(htlc),
        }
        Ok(())
    }

    /// Takes out the last block, if it has that height.
    fn pop_block(&mut self, before: &Folded, height: u32) -> Result<Option<Block>, Error> {
        let Some(last) = self.carry.blocks.checked_sub(1) else { return Ok(None) };
        let block = match self.blocks.get(&last) {
            Some(block) => block.clone(),
            None => booked::get(before, last)?,
        };
        Ok(block.filter(|block| block.height == height).inspect(|_| {
            self.blocks.insert(last, None);
            self.carry.blocks = last;
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::Table;

    #[derive(serde::Serialize, serde::Deserialize)]
    enum Stored {
        Posting(<Postings as Table>::Row, <Postings as Table>::Sums),
        Memo(<Memos as Table>::Row),
        MemoSpan(memos::Key, <Memos as Table>::Sums),
    }

    #[test]
    fn the_books_have_their_golden_bytes() {
        picket_golden::check::<Stored>(include_str!("../../../golden/books.txt"));
    }
}
