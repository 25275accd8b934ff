//! This host's copy of the history: in memory, and in segments on its disk.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use picket_history::{Adopted, Archive, FoldReport, History, Holding, Progress};

use crate::hosts::Hosts;

pub struct Historian {
    /// As of the last record applied or appended. `None` until the log has shown an image.
    pub state: Mutex<Option<History>>,
    pub archive: Archive,
    /// The last segment of the era whose forwards this process has last written to a file.
    pub archived: AtomicU64,
    /// The last step of folding that this process has done, or why it has failed.
    pub last_step: Mutex<Result<Option<Adopted>, String>>,
}

impl Historian {
    pub fn new(folder: PathBuf, hosts: Hosts) -> Self {
        let archive = Archive::new(folder, Box::new(hosts));
        Self {
            state: Mutex::default(),
            archived: 0.into(),
            archive,
            last_step: Mutex::new(Ok(None)),
        }
    }

    /// Answers a quick question, under the lock.
    pub fn look<T>(&self, question: impl FnOnce(&History) -> T) -> T {
        question(self.state.lock().as_ref().unwrap_or(&History::default()))
    }

    pub fn fold_report(&self) -> FoldReport {
        let last = match self.last_step.lock().clone() {
            Ok(step) => step.map_or(Progress::Willing, Progress::Done),
            Err(_) => Progress::Unable,
        };
        self.archive.fold_report(&self.snapshot(), last)
    }

    pub fn holding(&self) -> Holding {
        let fold_fault = self.last_step.lock().clone().err();
        Holding { fold_fault, ..self.archive.holding(&self.snapshot()) }
    }

    /// Repeats a query that fails while the history is folded further, since a disk with little room
    /// deletes replaced files at once. Each `attempt` takes its own snapshot.
    pub fn despite_folding<T, E>(
        &self,
        attempt: impl FnMut(&Archive) -> Result<T, E>,
    ) -> Result<T, E> {
        self.repeat(attempt, Result::is_ok)
    }

    /// Repeats even one that succeeds. A write-off would take the files that were replaced under it for lost.
    pub fn between_folds<T>(&self, attempt: impl FnMut(&Archive) -> T) -> T {
        self.repeat(attempt, |_| false)
    }

    fn repeat<T>(&self, mut attempt: impl FnMut(&Archive) -> T, holds: impl Fn(&T) -> bool) -> T {
        loop {
            let (before, outcome) = (self.look(History::manifest_root), attempt(&self.archive));
            if holds(&outcome) || self.look(History::manifest_root) == before {
                return outcome;
            }
        }
    }

    /// A copy to query the archive with, so that no disk is read under the lock.
    pub fn snapshot(&self) -> History {
        self.state.lock().clone().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use picket_history::{Change, Entry, Forward, Grace, OtherHosts};

    use super::*;

    struct Alone;

    impl OtherHosts for Alone {
        fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
            Box::new(std::iter::empty())
        }
    }

    /// Eight of these are merged.
    fn fold_and_sweep(historian: &Historian) {
        let apply = |change| History::apply(&mut historian.state.lock(), change);
        let filler = Entry::RetiredHtlc { channel: 0, htlc: vec![0xff; 1 << 20] };
        let forward =
            Forward { unix_ms: 1, incoming_scid: 2, outgoing_scid: 3, amount_msat: 4, fee_msat: 5 };
        apply(Change::Add(Entry::Forward(forward)));
        std::iter::repeat_n(Change::Add(filler), 8).for_each(apply);
        historian.archive.save(&historian.snapshot()).unwrap();
        let saved = Change::Saved(historian.look(History::tip).number);
        [saved, Change::BeganFolding].into_iter().for_each(apply);
        apply(Change::Adopted(historian.archive.fold(&historian.snapshot()).unwrap().unwrap()));
        historian.archive.sweep(&historian.snapshot(), Grace::NONE).unwrap();
    }

    /// Gives a query, the first time, a history whose files a fold has just replaced.
    fn overtaken() -> (tempfile::TempDir, Historian, impl FnMut(&Historian) -> History) {
        let folder = tempfile::tempdir().unwrap();
        let historian = Historian {
            state: Some(History::default()).into(),
            archive: Archive::new(folder.path().into(), Box::new(Alone)),
            archived: 0.into(),
            last_step: Ok(None).into(),
        };
        (0..7).for_each(|_| fold_and_sweep(&historian));
        let mut is_first = true;
        let snapshot = move |historian: &Historian| {
            let history = historian.snapshot();
            if std::mem::take(&mut is_first) {
                fold_and_sweep(historian);
            }
            history
        };
        (folder, historian, snapshot)
    }

    #[test]
    fn a_query_whose_files_are_deleted_under_it_is_answered_from_their_successors() {
        let ((_folder, historian, mut snapshot), mut failures) = (overtaken(), 0);
        let earned = historian.despite_folding(|archive| {
            archive.earned_msat(&snapshot(&historian), 0).inspect_err(|_| failures += 1)
        });
        assert_eq!((earned.unwrap(), failures), (40, 1));
    }

    #[test]
    fn a_write_off_that_a_fold_overtakes_gives_up_nothing() {
        let (_folder, historian, mut snapshot) = overtaken();
        let write_off =
            historian.between_folds(|archive| archive.write_off(&snapshot(&historian), 0, |_| 0));
        assert_eq!(write_off.unwrap().losses, []);
    }
}
