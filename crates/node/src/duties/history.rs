//! Keeps this host's disk up with the history, and tells the log when all hosts are.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_history::Saving;

use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(500);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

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
