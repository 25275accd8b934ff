//! Searches and copies the HTLCs in files that the log's manifest does not list.
//!
//! Nothing vouches for what it finds. A penalty needs no proof, since a wrong row matches no output.

use std::io::ErrorKind;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::archive::Wait;
use crate::run::{Label, Run, TableId};
use crate::segment::{SEGMENT_BYTES, Segment};
use crate::tables::penalty;
use crate::{Archive, Error, Folded, History, entry};

/// The files on one host that a penalty may need, beside those of the log's manifest.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unlisted {
    /// The runs of HTLCs that overlap the segments that were asked about.
    runs: Vec<Run>,
    /// Which of those segments it has.
    segments: Vec<u64>,
    /// Each manifest of another history, followed by the runs that a penalty reads.
    strays: Vec<Vec<Run>>,
}

impl Unlisted {
    /// Each file once, of those that `list` gives for the span of `gaps`, and that overlap one of them.
    fn within(gaps: &[Label], list: impl FnOnce(u64, u64) -> Vec<Self>) -> Self {
        let first = gaps.iter().map(|gap| gap.first).min().unwrap_or(1);
        let all = list(first, gaps.iter().map(|gap| gap.last).max().unwrap_or(0));
        let is_wanted = |first, last| gaps.iter().any(|gap| gap.overlaps(first, last));
        let runs = all.iter().flat_map(|it| &it.runs).unique();
        let segments = all.iter().flat_map(|it| &it.segments).copied().unique();
        Self {
            runs: runs.filter(|run| is_wanted(run.label.first, run.label.last)).cloned().collect(),
            segments: segments.filter(|it| is_wanted(*it, *it)).collect(),
            strays: all.iter().flat_map(|it| it.strays.clone()).collect(),
        }
    }
}

impl Label {
    /// Whether it covers any of the segments from `first` to `last`.
    pub(crate) fn overlaps(&self, first: u64, last: u64) -> bool {
        self.first <= last && first <= self.last
    }
}

impl History {
    /// Whether that manifest could be of a step that is yet to be adopted.
    fn may_adopt(&self, manifest: &Run) -> bool {
        (self.folded() + 1..=self.tip.number).contains(&manifest.label.last)
    }
}

impl Archive {
    /// What this disk has of the segments from `first` to `last`, and of other histories than `history`.
    pub fn unlisted(&self, history: &History, first: u64, last: u64) -> Unlisted {
        let for_penalties = |stray: &Folded| {
            let tables = [TableId::Manifest, TableId::Penalty, TableId::Spans];
            Vec::from_iter(stray.runs().filter(|run| tables.contains(&run.label.table)).cloned())
        };
        let mut strays = Vec::from_iter(self.strays(history).iter().map(for_penalties));
        strays.retain(|files| history.is_folding() && !history.may_adopt(&files[0]));
        Unlisted { strays, ..self.overlapping(first, last) }
    }

    fn overlapping(&self, first: u64, last: u64) -> Unlisted {
        if first > last {
            return Unlisted::default();
        }
        let mut runs = self.shelf().runs_of(TableId::Penalty).unwrap_or_default();
        runs.retain(|run| run.label.overlaps(first, last));
        let mut segments = self.disk.numbers().unwrap_or_default();
        segments.retain(|number| (first..=last).contains(number));
        Unlisted { runs, segments, strays: Vec::new() }
    }

    /// Asks the other hosts what they keep for penalties alone. It copies such segments, and leaves such
    /// runs to [`copy_runs`](Self::copy_runs). Returns whether both have answered.
    pub fn gather_unlisted(
        &self,
        history: &History,
        has_room: &dyn Fn(u64) -> bool,
    ) -> Result<bool, Error> {
        let (logged, mut answers) = (self.folded(history)?, 0);
        let gaps = Vec::from_iter(logged.lost_htlcs());
        let Unlisted { runs, segments, mut strays } = Unlisted::within(&gaps, |first, last| {
            let all = self.others.unlisted(first, last);
            answers = all.len();
            all
        });
        let is_foreign = |manifest: &Run| !history.may_adopt(manifest) && !logged.covers(manifest);
        strays.retain(|files| files.first().is_some_and(is_foreign));
        self.shelf().want_unlisted(strays.into_iter().flatten().chain(runs).unique().collect());

        let held = self.disk.numbers().unwrap_or_default();
        let lacking = segments.into_iter().filter(|number| !held.contains(number));
        for segment in lacking.filter_map(|number| self.unverified_copy(number, history)) {
            let room =
                has_room(SEGMENT_BYTES as u64).then_some(()).ok_or(ErrorKind::StorageFull.into());
            room.and_then(|()| self.disk.write(&segment)).map_err(|source| self.failed(source))?;
        }
        Ok(answers == 2)
    }

    /// Reads each run and each segment that overlaps one of `gaps`, on any host, whether or not a manifest
    /// lists it.
    pub(crate) fn salvage_htlcs(
        &self,
        history: &History,
        gaps: &[Label],
        commitments: &[(u64, u64)],
        visit: &mut impl FnMut(u64, &[u8]),
    ) {
        if gaps.is_empty() {
            return;
        }
        let Unlisted { runs, segments, .. } = Unlisted::within(gaps, |first, last| {
            [vec![self.overlapping(first, last)], self.others.unlisted(first, last)].concat()
        });
        for commitment in commitments {
            penalty::visit_runs(&runs, self.shelf(), *commitment, visit);
        }
        for segment in segments.into_iter().filter_map(|it| self.unverified_copy(it, history)) {
            entry::visit_retired_htlcs(segment.entries(), visit);
        }
    }

    /// The first file of that number that decodes, here or on another machine.
    pub(crate) fn unverified_copy(&self, number: u64, history: &History) -> Option<Segment> {
        Some(self.find(number, None, history, Wait::Briefly).ok()?.segment)
    }
}
