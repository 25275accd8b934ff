//! What a penalty needs: retired HTLCs by channel, and the eras in which each channel has any.

use std::collections::BTreeSet;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::fold::ERA_SEGMENTS;
use crate::run::{self, Blocks, Place, Run, Span, Sums, Table, TableId};
use crate::{Entry, Error, Folded, Standing};

/// The channel's encoding of a retired HTLC. A test of the chain's keeps the two alike.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Htlc {
    direction: u8,
    hash160: [u8; 20],
    expiry: u32,
    first: u64,
    last: u64,
}

/// The least first commitment of some HTLCs.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Since(u64);

impl Sums for Since {
    fn add(&mut self, next: &Self) {
        self.0 = self.0.min(next.0);
    }
}

/// Two HTLCs that are alike in all of this have one script, and so need one row.
pub(crate) struct Penalty;

impl Table for Penalty {
    const ID: TableId = TableId::Penalty;
    /// The channel, the last commitment, and the rest.
    type Key = (u64, u64, Htlc);
    type Row = (u64, Htlc);
    type Sums = Since;

    fn key(&(channel, htlc): &Self::Row) -> Self::Key {
        (channel, htlc.last, htlc)
    }

    fn sums((_, htlc): &Self::Row) -> Since {
        Since(htlc.first)
    }

    fn make_relative((channel, htlc): &mut Self::Row, previous: &Self::Row) {
        *channel ^= previous.0;
        htlc.expiry ^= previous.1.expiry;
        htlc.first ^= previous.1.first;
        htlc.last ^= previous.1.last;
    }

    fn make_absolute(row: &mut Self::Row, previous: &Self::Row) {
        Self::make_relative(row, previous);
    }
}

impl run::Folded for Penalty {
    fn rows(_: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row> {
        let Entry::RetiredHtlc { channel, htlc } = entry else { return None };
        Some((*channel, postcard::from_bytes(htlc).ok()?))
    }
}

/// One channel's HTLCs in one era.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stretch {
    pub(super) channel: u64,
    pub(super) era: u64,
    /// The least of their first commitments.
    first: u64,
    /// The greatest of their last.
    last: u64,
    pub(super) htlcs: u64,
}

pub(super) fn era_of(segment: u64) -> u64 {
    (segment - 1) / ERA_SEGMENTS
}

/// Saves a penalty from opening every era.
pub(crate) struct Spans;

impl Table for Spans {
    const ID: TableId = TableId::Spans;
    type Key = (u64, u64);
    type Row = Stretch;
    type Sums = ();

    fn key(row: &Stretch) -> Self::Key {
        (row.channel, row.era)
    }

    fn sums(_: &Stretch) {}

    fn combine(earlier: &mut Stretch, later: Stretch) {
        earlier.first = earlier.first.min(later.first);
        earlier.last = earlier.last.max(later.last);
        earlier.htlcs += later.htlcs;
    }

    fn make_relative(row: &mut Stretch, previous: &Stretch) {
        row.channel ^= previous.channel;
    }

    fn make_absolute(row: &mut Stretch, previous: &Stretch) {
        Self::make_relative(row, previous);
    }
}

impl run::Folded for Spans {
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Stretch> {
        let era = era_of(place.segment);
        let stretch = move |(channel, Htlc { first, last, .. })| Stretch {
            channel,
            era,
            first,
            last,
            htlcs: 1,
        };
        Penalty::rows(place, entry).into_iter().map(stretch)
    }
}

/// Shows `visit` all that can be had of the HTLCs of a channel's commitment `number`, and returns why
/// any cannot.
pub(crate) fn visit(
    folded: &Folded,
    (channel, number): (u64, u64),
    visit: &mut impl FnMut(u64, &[u8]),
) -> Vec<Error> {
    let eras = eras(folded, channel, number);
    let runs = folded.parts(Penalty::ID).iter().map(|part| &part.run);
    let runs =
        runs.filter(|run| eras.as_ref().is_none_or(|it| it.contains(&era_of(run.label.first))));
    visit_runs(runs, folded.blocks(), (channel, number), visit)
}

/// The same for any runs.
pub(crate) fn visit_runs<'a>(
    runs: impl IntoIterator<Item = &'a Run>,
    blocks: &dyn Blocks,
    (channel, number): (u64, u64),
    visit: &mut impl FnMut(u64, &[u8]),
) -> Vec<Error> {
    let is_wanted = |span: &Span<Penalty>| {
        span.first.0 <= channel
            && (span.last.0, span.last.1) >= (channel, number)
            && span.sums.0 <= number
    };
    let mut gaps = Vec::new();
    for row in runs.into_iter().flat_map(|run| run.scan(blocks, is_wanted)) {
        match row {
            Ok((owner, htlc)) if owner == channel && (htlc.first..=htlc.last).contains(&number) => {
                visit(channel, &postcard::to_stdvec(&htlc).expect("an HTLC encodes"));
            }
            Ok(_) => {}
            Err(gap) => gaps.push(gap),
        }
    }
    gaps
}

/// The eras that can have that commitment's HTLCs. Where spans are missing, any can.
fn eras(folded: &Folded, channel: u64, number: u64) -> Option<BTreeSet<u64>> {
    let parts = folded.parts(Spans::ID);
    if parts.iter().any(|part| part.standing != Standing::Sound) {
        return None;
    }
    let keys = (channel, 0)..=(channel, u64::MAX);
    let rows = parts.iter().flat_map(|part| part.run.range::<Spans>(folded.blocks(), keys.clone()));
    let eras = rows.filter_map_ok(|it| (it.first..=it.last).contains(&number).then_some(it.era));
    eras.try_collect().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn penalty_data_has_its_golden_bytes() {
        picket_golden::check::<(Htlc, Since, Stretch)>(include_str!("../../golden/penalty.txt"));
    }
}
