//! Folds the history on each host, and on the active, logs the steps that the hosts agree on.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use picket_config::Config;
use picket_history::{Change, FoldReport, Grace, Progress};
use tokio::task::block_in_place;

use super::{deposits, shelving};
use crate::background;
use crate::history::Historian;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(20);
const IDLE_FOR: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const SWEEP_EVERY: Duration = Duration::from_secs(60);
/// How long a step that is done waits for a slower host, which would otherwise have to copy it.
const PATIENCE: Duration = Duration::from_secs(60);
/// A step that is not adopted by then is done again, in case this host had a passing fault.
const REDO_AFTER: Duration = Duration::from_secs(600);

pub fn routes() -> Router<Arc<Instance>> {
    type Shared = State<Arc<Instance>>;
    let report = async |State(node): Shared| Json(block_in_place(|| node.history.fold_report()));
    Router::new().route("/folding", get(report))
}

pub fn start(instance: &Arc<Instance>) {
    instance.spawn("history-fold", |instance| fold(instance));
    instance.spawn("history-adopt", |instance| adopt(instance));
}

fn room_bytes(config: &Config) -> u64 {
    shelving::room_bytes(config).unwrap_or(u64::MAX)
}

fn megabytes(bytes: u64) -> u64 {
    bytes.div_ceil(1_000_000)
}

fn fold(instance: &Instance) {
    let historian = &instance.history;
    let mut swept = ((None, 0), Instant::now());
    let (mut folded_at, mut refolded_at) = (Instant::now(), Instant::now());
    loop {
        let (root, is_due) = historian.look(|it| (it.manifest_root(), it.is_fold_due()));
        let kept = (root, historian.look(|it| it.archived()));
        if kept != swept.0 || root.is_some() && swept.1.elapsed() >= SWEEP_EVERY {
            if let Err(error) = sweep(instance) {
                tracing::warn!(%error, "this host cannot delete history's replaced files");
            }
            swept = (kept, Instant::now());
        }
        if refolded_at.elapsed() >= RETRY_AFTER {
            // From an old backup this can take many steps, and none deletes a file.
            while room_bytes(&instance.config) > 0 && refold(historian) {}
            refolded_at = Instant::now();
        }
        let is_done =
            matches!(&*historian.last_step.lock(), Ok(Some(step)) if step.previous == root);
        if !is_due {
            *historian.last_step.lock() = Ok(None);
            sleep(IDLE_FOR);
        } else if is_done && folded_at.elapsed() < REDO_AFTER {
            sleep(LOOK_EVERY);
        } else if let Err(error) = step(&instance.config, historian) {
            tracing::error!(%error, "this host cannot fold history");
            *historian.last_step.lock() = Err(error.to_string());
            sleep(RETRY_AFTER);
        } else {
            folded_at = Instant::now();
        }
    }
}

fn step(config: &Config, historian: &Historian) -> Result<()> {
    let (archive, history) = (&historian.archive, historian.snapshot());
    let step = background::report(|| {
        let folded = archive.folded(&history)?;
        if !archive.holds_whole(&folded) {
            // It is copying, and its status says so.
            sleep(IDLE_FOR);
            return Ok(None);
        }
        let lacking = megabytes(folded.next_step_bytes().saturating_sub(room_bytes(config)));
        ensure!(lacking == 0, "its disk needs {lacking} MB more");
        Ok(archive.fold(&history)?)
    })?;
    *historian.last_step.lock() = Ok(step);
    Ok(())
}

/// Whether there are more runs to make again. Copying reports those that stay out of reach.
fn refold(historian: &Historian) -> bool {
    let (runs, history) = (historian.holding().runs, historian.snapshot());
    runs.missing + runs.lost > 0
        && background::report(|| historian.archive.refold(&history)).unwrap_or(false)
}

fn sweep(instance: &Instance) -> Result<()> {
    let (archive, mut history) = (&instance.history.archive, instance.history.snapshot());
    // A standby knows only what is committed, and no step is appended until the instance is active.
    if let Some(active) = instance.active.get() {
        history = instance.runtime.block_on(active.journal.confirm_change(history));
    }
    background::report(|| {
        let needed = archive.folded(&history)?.next_step_bytes();
        let spare_bytes = room_bytes(&instance.config).saturating_sub(needed) / 4;
        let grace = Grace { bytes: Grace::USUAL.bytes.min(spare_bytes), ..Grace::USUAL };
        Ok(archive.sweep(&history, grace)?)
    })
}

fn adopt(instance: &Instance) {
    let (journal, historian) = (&instance.active.wait().journal, &instance.history);
    if !historian.look(|history| history.is_folding()) {
        journal.change_history(Change::BeganFolding);
    }
    let mut first_done: Option<Instant> = None;
    loop {
        if !historian.look(|it| it.is_fold_due() || it.base() < it.folded()) {
            sleep(IDLE_FOR);
            continue;
        }
        let (asked, reports, history) = (Instant::now(), reports(instance), historian.snapshot());
        if let Some(base) = history.next_base(&reports) {
            journal.change_history(base);
        }
        first_done = history.agreed_step(&reports, false).and(first_done.or(Some(asked)));
        let is_patient = first_done.is_none_or(|since| since.elapsed() < PATIENCE);
        let is_willing = |report: &FoldReport| report.progress == Progress::Willing;
        match history.agreed_step(&reports, is_patient) {
            Some((step, hosts))
                if hosts == 3 || hosts + deposits::secure(instance, &history, &step) >= 2 =>
            {
                journal.change_history(Change::Adopted(step));
                first_done = None;
            }
            _ if history.is_fold_due() && reports.iter().flatten().any(is_willing) => {
                sleep(LOOK_EVERY + 4 * asked.elapsed());
            }
            _ => sleep(IDLE_FOR),
        }
    }
}

/// This host's, and those of the others that answer. A machine that was replaced meanwhile has none.
fn reports(instance: &Instance) -> [Option<FoldReport>; 3] {
    let Instance { config, hosts, history, .. } = instance;
    let machines = || config.host.others().map(|host| config.ip(host));
    let (own, asked) = (history.fold_report(), machines());
    let [second, third] = hosts.ask_both("/folding").map(|it| it.filter(|_| machines() == asked));
    [Some(own), second, third]
}
