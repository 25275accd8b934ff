//! Keeps this host's disk up with the history, and tells the log when all hosts are.
//!
//! Each has a thread, so that neither a long check nor a hung disk keeps segments in the store.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::{deposits, saving, shelving};
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A look at each segment's file takes a small part of this.
const REST_PER_SEGMENT: Duration = Duration::from_micros(100);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

pub fn keep(instance: &Arc<Instance>) {
    instance.spawn("history-save", save);
    instance.spawn("history-mend", mend);
    instance.spawn("history-copy", shelving::copy);
    instance.spawn("history-gather", shelving::gather);
    instance.spawn("history-scrub", shelving::scrub);
    instance.spawn("history-growth", shelving::forecast);
    instance.spawn("deposits", |instance| deposits::keep(instance));
    instance.spawn("deposits-scrub", |instance| deposits::scrub(instance));
    saving::keep(instance);
}

fn save(instance: &Arc<Instance>) {
    let historian = &instance.history;
    loop {
        sleep(CHECK_EVERY / 2);
        if let Err(error) = historian.archive.save(&historian.snapshot()) {
            tracing::error!(%error, "this host cannot save new history");
            sleep(RETRY_AFTER);
        }
    }
}

fn mend(instance: &Arc<Instance>) {
    let historian = &instance.history;
    let mut scrubbed = Instant::now();
    loop {
        let history = historian.snapshot();
        let outcome = if scrubbed.elapsed() >= SCRUB_EVERY {
            scrubbed = Instant::now();
            historian.archive.scrub(&history)
        } else {
            historian.archive.mend(&history)
        };
        if let Err(error) = outcome {
            tracing::error!(%error, "this host's history is incomplete");
            sleep(RETRY_AFTER);
        }
        sleep(CHECK_EVERY + REST_PER_SEGMENT * (history.tip().number - history.folded()) as u32);
    }
}
