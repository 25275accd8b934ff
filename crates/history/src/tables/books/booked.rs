//! The blocks of the best chain that concern the node.

use std::collections::BTreeMap;

use itertools::{Either, Itertools};

use crate::run::{self, Table, TableId};
use crate::{Block, Error, Folded, Standing};

/// By how many such blocks precede each. A block that is undone leaves its place empty, for the next.
pub(crate) struct Booked;

impl Table for Booked {
    const ID: TableId = TableId::Booked;
    type Key = u64;
    type Row = (u64, Option<Block>);
    type Sums = ();

    fn key(row: &Self::Row) -> u64 {
        row.0
    }

    fn sums(_: &Self::Row) {}
}

/// The block in that place, unless a run that is written off may have it. Hosts must fold alike, whatever
/// they can still read of such a run.
pub(super) fn get(folded: &Folded, place: u64) -> Result<Option<Block>, Error> {
    for part in folded.parts(Booked::ID).iter().rev() {
        if part.standing == Standing::Sound {
            if let Some((_, block)) = part.run.get::<Booked>(folded.blocks(), &place)? {
                return Ok(block);
            }
        } else if part.run.span::<Booked>().is_some_and(|span| span.overlaps(&(place..=place))) {
            break;
        }
    }
    Ok(None)
}

/// The blocks, oldest first, with one leaf of each run in memory. `newest` are the places that changed after the runs.
pub(crate) fn all<'a>(
    folded: &'a Folded,
    newest: BTreeMap<u64, Option<Block>>,
) -> impl Iterator<Item = Result<Block, Error>> + 'a {
    let runs = folded
        .parts(Booked::ID)
        .iter()
        .map(|part| Either::Left(folded.scan::<Booked>(part, false, |_| true)));
    let sources = runs.chain([Either::Right(newest.into_iter().map(Ok))]);
    run::merge_rows::<Booked>(sources).filter_map_ok(|(_, block)| block)
}
