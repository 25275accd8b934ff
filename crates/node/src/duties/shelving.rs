//! Copies the runs that this host lacks, scrubs the others, and says when they will fill its disk.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_config::{Config, kept_free_bytes};
use picket_log::Role;
use picket_store::DiskSpace;
use rand::seq::SliceRandom;

use crate::background;
use crate::health::Growth;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const RETRY_AFTER: Duration = Duration::from_secs(2);
const GATHER_EVERY: Duration = Duration::from_secs(10 * 60);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// A start has better uses for the disk.
const FIRST_SCRUB_AFTER: Duration = Duration::from_secs(30);
/// It reads a year at 400 payments a second in about 30 hours.
const SCRUB_BYTES_PER_S: f64 = 8e6;
const MOST_LAG_BATCHES: u64 = 100;

pub fn copy(instance: &Arc<Instance>) {
    let historian = &instance.history;
    let has_room = |bytes| room_bytes(&instance.config).is_none_or(|room| bytes <= room);
    loop {
        let (history, began) = (historian.snapshot(), Instant::now());
        match background::report(|| historian.archive.copy_runs(&history, &has_room)) {
            Ok(true) => {}
            Ok(false) => {
                let until = Instant::now() + RETRY_AFTER + 10 * began.elapsed();
                let is_same = || historian.look(|now| now.manifest() == history.manifest());
                while Instant::now() < until && is_same() {
                    sleep(LOOK_EVERY);
                }
            }
            Err(error) => {
                tracing::error!(%error, "this host's history is incomplete");
                sleep(RETRY_AFTER + began.elapsed());
            }
        }
    }
}

/// Finds the files that other hosts keep for penalties alone, so that this one has them too.
pub fn gather(instance: &Arc<Instance>) {
    let (historian, mut pause) = (&instance.history, RETRY_AFTER);
    let has_room = |bytes| room_bytes(&instance.config).is_none_or(|room| bytes <= room);
    loop {
        while !has_caught_up(instance) {
            sleep(LOOK_EVERY);
        }
        let history = historian.snapshot();
        // Copying reports a lost manifest and a full disk.
        match background::report(|| historian.archive.gather_unlisted(&history, &has_room)) {
            Ok(true) => pause = GATHER_EVERY,
            Ok(false) | Err(_) => pause = GATHER_EVERY.min(2 * pause),
        }
        sleep(pause);
    }
}

fn has_caught_up(instance: &Instance) -> bool {
    let status = instance.member.status();
    status.role != Role::Loading && status.lag_batches < MOST_LAG_BATCHES
}

/// What the history may take before this host is short of space.
pub fn room_bytes(config: &Config) -> Option<u64> {
    let disk = DiskSpace::under(&config.node_dir().join("history")).ok();
    let DiskSpace { free_bytes, total_bytes } = disk.filter(|disk| disk.total_bytes > 0)?;
    Some(free_bytes.saturating_sub(kept_free_bytes(total_bytes, config.store.quota_mb << 20)))
}

pub fn forecast(instance: &Arc<Instance>) {
    let mut growth = Growth::default();
    loop {
        sleep(RETRY_AFTER);
        // Catching up with the log is no growth.
        if has_caught_up(instance) {
            let bytes = instance.history.snapshot().bytes_to_date();
            let time_left = |room| growth.time_left(Instant::now(), bytes, room);
            let time_left = room_bytes(&instance.config).and_then(time_left);
            *instance.health.disk_full_in.lock() = time_left;
        }
    }
}

pub fn scrub(instance: &Arc<Instance>) {
    let (archive, shelf) = (&instance.history.archive, instance.history.archive.shelf());
    let pace = |bytes| sleep(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S));
    loop {
        sleep(FIRST_SCRUB_AFTER);
        let Ok(folded) = archive.folded(&instance.history.snapshot()) else { continue };
        let (mut runs, began) = (Vec::from_iter(folded.runs()), Instant::now());
        // So that restarts leave no file unread.
        runs.shuffle(&mut rand::rng());
        // What it cannot mend counts as missing, and copying reports that.
        let held = runs.iter().filter(|run| shelf.holds(run));
        background::report(|| held.for_each(|run| _ = shelf.scrub(run, pace)));
        if !runs.is_empty() {
            sleep(SCRUB_EVERY.saturating_sub(began.elapsed()));
        }
    }
}
