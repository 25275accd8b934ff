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

    /// A copy to query the archive with, so that no disk is read under the lock.
    pub fn snapshot(&self) -> History {
        self.state.lock().clone().unwrap_or_default()
    }
}
