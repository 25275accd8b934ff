//! Searches this disk for the HTLCs of runs that cannot be read.
//!
//! Nothing vouches for what it finds. A penalty needs no proof, since a wrong row matches no output.

use crate::run::{Label, TableId};
use crate::segment::Segment;
use crate::tables::penalty;
use crate::{Archive, entry};

impl Label {
    /// Whether it covers any of the segments from `first` to `last`.
    pub(crate) fn overlaps(&self, first: u64, last: u64) -> bool {
        self.first <= last && first <= self.last
    }
}

impl Archive {
    /// Reads each run and each segment that overlaps one of `gaps`, whether or not a manifest lists it.
    pub(crate) fn salvage_htlcs(
        &self,
        gaps: &[Label],
        commitments: &[(u64, u64)],
        visit: &mut impl FnMut(u64, &[u8]),
    ) {
        if gaps.is_empty() {
            return;
        }
        let is_wanted = |first, last| gaps.iter().any(|gap| gap.overlaps(first, last));
        let mut runs = self.shelf().runs_of(TableId::Penalty).unwrap_or_default();
        runs.retain(|run| is_wanted(run.label.first, run.label.last));
        for commitment in commitments {
            penalty::visit_runs(&runs, self.shelf(), *commitment, visit);
        }
        let numbers = self.disk.numbers().unwrap_or_default().into_iter();
        let read = |number| Segment::well_formed(number, self.disk.read(number).ok()?);
        for segment in numbers.filter(|it| is_wanted(*it, *it)).filter_map(read) {
            entry::visit_retired_htlcs(segment.entries(), visit);
        }
    }
}
