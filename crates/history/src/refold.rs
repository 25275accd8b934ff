//! Makes runs again that no machine in reach has, from an older manifest and the segments since.
//!
//! A host has those while replaced files stay, and after its store member has stood in for its instance.

use crate::archive::{Archive, Error};
use crate::fold::FOLD_SEGMENTS;
use crate::manifest::{Folded, Manifest};
use crate::run::{Blocks, Run, TableId};
use crate::state::History;

impl Archive {
    /// Does one such step, if one is needed and this disk has a manifest to start from, or segment 1.
    /// Returns whether more should follow.
    pub fn refold(&self, history: &History) -> Result<bool, Error> {
        if self.relist(history) || !self.is_any_run_out_of_reach(history) {
            return Ok(false);
        }
        let files =
            self.shelf().runs_of(TableId::Manifest).map_err(|source| self.failed(source))?;
        let is_whole = |file: &Run| {
            Folded::read(file, history, self.shelf()).is_ok_and(|it| self.holds_whole(&it))
        };
        let starts = files.into_iter().rev().filter(|file| file.label.last < history.folded());
        for start in starts.filter(is_whole).map(Some).chain([None]) {
            let tip = start.as_ref().and_then(Manifest::tip_of).unwrap_or_default();
            let folded = start.as_ref().map_or(0, |file| file.label.last);
            let mut earlier = self.cut_to_step(history, folded).unwrap_or_else(|| history.clone());
            earlier.folding_mut().manifest = start;
            let next = self.catalog(&earlier)?.into_iter().next();
            let is_of_another_history =
                next.is_some_and(|it| it.previous.number == tip.number && it.previous != tip);
            if !is_of_another_history {
                let step = self.fold(&earlier)?;
                return Ok(step.is_some_and(|step| step.manifest.label.last < history.folded()));
            }
        }
        Ok(false)
    }

    /// `history` up to the end of the step after segment `folded`, if the manifest vouches for each of that
    /// step's segments. No later one is needed then, and an old backup is enough.
    fn cut_to_step(&self, history: &History, folded: u64) -> Option<History> {
        let logged = self.folded(history).ok()?;
        let tips = (folded + 1..=folded + FOLD_SEGMENTS).map(|it| logged.segment(it).ok()?);
        let tip = tips.collect::<Option<Vec<_>>>()?.pop()?;
        let mut cut = History { tip, folding: history.folding.clone(), ..History::default() };
        cut.folding_mut().sealed.clear();
        Some(cut)
    }

    fn is_any_run_out_of_reach(&self, history: &History) -> bool {
        let shelf = self.shelf();
        let is_gone = |run: &Run| !shelf.holds(run) && shelf.get(run, &run.root).is_err();
        shelf.stock().lost > 0 || self.folded(history).map_or(true, |it| it.runs().any(is_gone))
    }
}
