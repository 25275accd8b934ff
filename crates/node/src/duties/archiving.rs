//! Archives old forwards on each host, and on the active, logs that all three have.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::Duration;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use picket_history::clock;

use crate::background;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_secs(2);
const RETRY_AFTER: Duration = Duration::from_secs(600);
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// More than the file of an era that has only forwards.
const ROOM_BYTES: u64 = 500_000_000;

pub fn routes() -> Router<Arc<Instance>> {
    let report = async |State(node): State<Arc<Instance>>| Json(node.history.archived.load(SeqCst));
    Router::new().route("/archived", get(report))
}

pub fn start(instance: &Arc<Instance>) {
    if let Some(days) = instance.config.node.archive_forwards_after_days {
        instance.spawn("history-archive", move |instance| {
            loop {
                sleep(LOOK_EVERY);
                if let Err(error) = step(instance, days) {
                    tracing::error!(%error, "this host cannot archive old forwards");
                    sleep(RETRY_AFTER);
                }
            }
        });
    }
}

fn step(instance: &Instance, days: u64) -> anyhow::Result<()> {
    let Instance { config, hosts, history: historian, .. } = instance;
    let (history, own) = (historian.snapshot(), historian.archived.load(SeqCst));
    if own <= history.archived() {
        let room = super::shelving::room_bytes(config).unwrap_or(u64::MAX);
        anyhow::ensure!(room >= ROOM_BYTES, "its disk has under 500 MB to spare");
        let before_unix_ms = clock::unix_ms().saturating_sub(days * DAY_MS);
        let folder = config.data_dir.join("node/archive");
        let archive = || historian.archive.archive_era(&history, before_unix_ms, &folder);
        if let Some(segment) = background::report(archive)? {
            tracing::info!(segment, "archived old forwards; they leave once all three hosts have");
            historian.archived.store(segment, SeqCst);
        }
    } else if let Some(active) = instance.active.get() {
        let [second, third] = hosts.ask_both("/archived");
        if let Some(change) = history.next_archived([Some(own), second, third]) {
            active.journal.change_history(change);
        }
    }
    Ok(())
}
