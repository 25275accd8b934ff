//! Keeps this host's disk up with the history, and tells the log when all hosts are.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_history::{Archive, History, Saving};

use crate::hosts::Hosts;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

pub struct Historian {
    /// As of the last record applied or appended. `None` until the log has shown an image.
    pub state: Mutex<Option<History>>,
    pub archive: Archive,
}

impl Historian {
    pub fn new(folder: PathBuf, hosts: Hosts) -> Self {
        Self { state: Mutex::default(), archive: Archive::new(folder, Box::new(hosts)) }
    }

    /// A copy to query the archive with, so that no disk is read under the lock.
    pub fn snapshot(&self) -> History {
        self.state.lock().clone().unwrap_or_default()
    }
}

pub fn keep(instance: &Arc<Instance>) {
    let historian = &instance.history;
    let mut scrubbed = Instant::now();
    loop {
        sleep(CHECK_EVERY);
        let history = historian.snapshot();
        let mut outcome = historian.archive.catch_up(&history);
        if outcome.is_ok() && scrubbed.elapsed() >= SCRUB_EVERY {
            scrubbed = Instant::now();
            outcome = historian.archive.scrub(&history);
        }
        if let Err(error) = outcome {
            tracing::error!(%error, "this host's history is incomplete");
            sleep(10 * CHECK_EVERY);
        }
        let Some(active) = instance.active.get().filter(|_| history.unsaved_segments() > 0) else {
            continue;
        };
        let [second, third] = instance.hosts.history_held();
        match history.saving(&[Some(historian.archive.held()), second, third]) {
            Some(Saving::Everywhere(number)) => active.journal.history_saved(number),
            Some(Saving::OnMajority(number)) => {
                tracing::error!(number, "history is on two hosts only; bring back the third");
                active.journal.history_saved(number);
            }
            None => {}
        }
    }
}
