//! Folds a made-up history on many cores, so that the lab can build one of many gigabytes.
//!
//! Stretches of segments are folded apart, each as if nothing came before it, and are then joined. That
//! gives a node's runs as long as no entry books anything, and no era is worth rewriting.

use std::collections::HashSet;
use std::sync::mpsc;
use std::thread::{available_parallelism, scope};

use itertools::Itertools;

use crate::manifest::Manifest;
use crate::run::Run;
use crate::sealed::Sealed;
use crate::segment::Segment;
use crate::{Archive, Entry, Error, FOLD_SEGMENTS, Folded, History};

impl Archive {
    /// The history of the entries that `next` gives, in stretches of so many segments, a power of eight.
    /// The segments after its last fold are yet to be saved.
    pub fn fold_in_bulk(
        &self,
        stretch_segments: u64,
        mut next: impl FnMut(&History) -> Option<Entry>,
    ) -> Result<History, Error> {
        let (mut history, mut is_over) = (History::default(), false);
        let manifest = scope(|threads| {
            let (started, stretches) =
                mpsc::sync_channel(available_parallelism().map_or(0, |it| it.get() / 2));
            let joining = threads.spawn(|| self.join(stretches));
            while !is_over {
                let start = history.tip.number;
                while !is_over && history.tip.number < start + stretch_segments {
                    is_over = next(&history).map(|entry| history.add(&entry)).is_none();
                }
                let end = history.tip.number - history.tip.number % FOLD_SEGMENTS;
                let mut apart = Vec::from_iter(history.unsaved.drain(..(end - start) as usize));
                // Such a stretch's last step merges the runs of earlier ones.
                let is_merged = end > start && end.is_multiple_of(stretch_segments * FOLD_SEGMENTS);
                let rest = apart
                    .split_off(apart.len() - if is_merged { FOLD_SEGMENTS as usize } else { 0 });
                let folding =
                    threads.spawn(move || self.fold_onto(Manifest::default(), start, apart));
                is_over |= started
                    .send((|| folding.join().expect("folding does not panic"), rest))
                    .is_err();
            }
            drop(started);
            joining.join().expect("joining does not panic")
        })?;
        let (last, sealed) =
            (manifest.tip.number, history.unsaved.iter().map(Sealed::of).collect());
        history.folding = Some(Default::default());
        let folding = history.folding_mut();
        folding.manifest = (last > 0).then(|| self.keep_manifest(manifest, last)).transpose()?;
        folding.sealed = sealed;
        Ok(history)
    }

    fn join(
        &self,
        stretches: impl IntoIterator<Item = (impl FnOnce() -> Result<Manifest, Error>, Vec<Segment>)>,
    ) -> Result<Manifest, Error> {
        stretches.into_iter().try_fold(Manifest::default(), |mut all, (folded, rest)| {
            let Manifest { tip, runs, .. } = folded()?;
            all.tip = if runs.is_empty() { all.tip } else { tip };
            all.runs.extend(runs);
            let last = all.tip.number;
            self.fold_onto(all, last, rest)
        })
    }

    /// Folds the `segments` after number `last`. It leaves no manifest's file, and no run that it replaced.
    fn fold_onto(
        &self,
        mut manifest: Manifest,
        mut last: u64,
        segments: Vec<Segment>,
    ) -> Result<Manifest, Error> {
        for read in &segments.into_iter().chunks(FOLD_SEGMENTS as usize) {
            let (file, read) = (self.keep_manifest(manifest, last)?, Vec::from_iter(read));
            let before = Folded::unlogged(&file, self.shelf())?;
            manifest = self.fold_tables(&History::default(), &before, &read)?;
            last += FOLD_SEGMENTS;
            let stay = HashSet::<&Run>::from_iter(manifest.runs.values().map(|(run, _)| run));
            let mut replaced = before.runs().filter(|run| !stay.contains(run));
            replaced
                .try_for_each(|run| self.shelf().remove(run))
                .map_err(|source| self.failed(source))?;
        }
        Ok(manifest)
    }
}
