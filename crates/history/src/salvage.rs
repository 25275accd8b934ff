//! Searches and copies the HTLCs in files that the log's manifest does not list.
//!
//! Nothing vouches for what it finds. A penalty needs no proof, since a wrong row matches no output.

use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering::Relaxed;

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
    /// The names of the segments of other histories.
    foreign: Vec<String>,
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
            foreign: all.iter().flat_map(|it| &it.foreign).unique().cloned().collect(),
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
        let strays = self.strays(history);
        // To a host that has yet to read the log, every segment would look foreign.
        let has_read_log = *history != History::default();
        let foreign =
            if has_read_log { self.foreign_segments(history, &strays) } else { Vec::new() };
        let mut strays = Vec::from_iter(strays.iter().map(for_penalties));
        strays.retain(|files| history.is_folding() && !history.may_adopt(&files[0]));
        Unlisted { strays, foreign, ..self.overlapping(first, last) }
    }

    fn overlapping(&self, first: u64, last: u64) -> Unlisted {
        if first > last {
            return Unlisted::default();
        }
        let mut runs = self.shelf().runs_of(TableId::Penalty).unwrap_or_default();
        runs.retain(|run| run.label.overlaps(first, last));
        let mut segments = self.disk.numbers().unwrap_or_default();
        segments.retain(|number| (first..=last).contains(number));
        Unlisted { runs, segments, ..Unlisted::default() }
    }

    /// Asks the other hosts what they keep for penalties alone. It copies such segments, and leaves such
    /// runs to [`copy_runs`](Self::copy_runs). Returns whether both have answered, and this disk has it all.
    pub fn gather_unlisted(
        &self,
        history: &History,
        has_room: &dyn Fn(u64) -> bool,
    ) -> Result<bool, Error> {
        let (logged, mut answers) = (self.folded(history)?, 0);
        let gaps = Vec::from_iter(logged.lost_htlcs());
        let Unlisted { runs, segments, mut strays, foreign } =
            Unlisted::within(&gaps, |first, last| {
                let all = self.others.unlisted(first, last);
                answers = all.len();
                all
            });
        let is_foreign = |manifest: &Run| !history.may_adopt(manifest) && !logged.covers(manifest);
        strays.retain(|files| files.first().is_some_and(is_foreign));
        let runs = Vec::from_iter(strays.into_iter().flatten().chain(runs).unique());
        let mut has_all = answers == 2 && runs.iter().all(|run| self.shelf().holds(run));
        self.has_gathered.store(false, Relaxed);
        self.shelf().want_unlisted(runs);

        let keep = |write: &dyn Fn() -> io::Result<()>| {
            let full = || Err(ErrorKind::StorageFull.into());
            let outcome = has_room(SEGMENT_BYTES as u64).then(write).unwrap_or_else(full);
            outcome.map_err(|source| self.failed(source))
        };
        let held = self.disk.numbers().unwrap_or_default();
        let lacking = segments.into_iter().filter(|number| !held.contains(number));
        for segment in lacking.filter_map(|number| self.unverified_copy(number, history)) {
            keep(&|| self.disk.write(&segment))?;
        }
        for name in foreign.iter().filter(|name| self.foreign_segment(name).is_err()) {
            match self.others.foreign_segment(name) {
                Some(bytes) => keep(&|| self.disk.write_aside(name, &bytes))?,
                None => has_all = false,
            }
        }
        self.has_gathered.store(has_all, Relaxed);
        Ok(has_all)
    }

    /// Reads the files of other histories, since the log may be an old one, and each file that overlaps one
    /// of `gaps`. It asks the other hosts only if there is a gap, or if they may have more of the former.
    pub(crate) fn salvage_htlcs(
        &self,
        history: &History,
        gaps: &[Label],
        commitments: &[(u64, u64)],
        visit: &mut impl FnMut(u64, &[u8]),
    ) {
        let own_strays = self.strays(history);
        let foreign = self.foreign_segments(history, &own_strays);
        let Unlisted { runs, segments, strays, foreign } = Unlisted::within(gaps, |first, last| {
            let mut all = vec![Unlisted { foreign, ..self.overlapping(first, last) }];
            if !gaps.is_empty() || !self.has_gathered.load(Relaxed) {
                all.extend(self.others.unlisted(first, last));
            }
            if !gaps.is_empty() {
                let (runs, segments) = self.deposited(first, last);
                all.push(Unlisted { runs, segments, ..Unlisted::default() });
            }
            all
        });
        let manifests = strays.iter().filter_map(|files| files.first()).unique();
        let uncopied = manifests.filter(|file| !self.shelf().holds(file));
        let uncopied = uncopied.filter_map(|file| Folded::unlogged(file, self.shelf()).ok());
        let strays = Vec::from_iter(own_strays.into_iter().chain(uncopied));
        for commitment in commitments {
            strays.iter().for_each(|stray| _ = penalty::visit(stray, *commitment, visit));
            penalty::visit_runs(&runs, self.shelf(), *commitment, visit);
        }
        let foreign = foreign.iter().filter_map(|name| {
            let file =
                self.foreign_segment(name).ok().or_else(|| self.others.foreign_segment(name));
            Segment::well_formed(0, file?)
        });
        let segments = segments.into_iter().filter_map(|it| self.unverified_copy(it, history));
        segments.chain(foreign).for_each(|it| entry::visit_retired_htlcs(it.entries(), visit));
    }

    /// The first file of that number that decodes, here or on another machine.
    pub(crate) fn unverified_copy(&self, number: u64, history: &History) -> Option<Segment> {
        Some(self.find(number, None, history, Wait::Briefly).ok()?.segment)
    }
}
