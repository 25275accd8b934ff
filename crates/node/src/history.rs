//! This host's copy of the history: in memory, and in segments on its disk.

use std::path::PathBuf;

use parking_lot::Mutex;
use picket_history::{Archive, History, Holding};

use crate::hosts::Hosts;

pub struct Historian {
    /// As of the last record applied or appended. `None` until the log has shown an image.
    pub state: Mutex<Option<History>>,
    pub archive: Archive,
}

impl Historian {
    pub fn new(folder: PathBuf, hosts: Hosts) -> Self {
        Self { state: Mutex::default(), archive: Archive::new(folder, Box::new(hosts)) }
    }

    pub fn holding(&self) -> Holding {
        self.archive.holding(&self.snapshot())
    }

    /// A copy to query the archive with, so that no disk is read under the lock.
    pub fn snapshot(&self) -> History {
        self.state.lock().clone().unwrap_or_default()
    }
}
