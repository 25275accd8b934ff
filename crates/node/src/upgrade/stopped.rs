//! `picket upgrade stopped`: the migration of a cluster that is below the oldest live format level.
//!
//! Only the head's level changes. All older records are still read, and checkpoints replace them.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use picket_config::Config;
use picket_format::Level;
use picket_log::Observer;

use super::STORE_WITHIN;

/// A standby that runs takes over within this time of a lease's end.
const TAKEOVER_WITHIN: Duration = Duration::from_secs(2);

/// Returns the level that the cluster then has, unless no instance has ever been active.
pub fn raise(config: &Config) -> Result<Option<Level>> {
    let store = picket_store::store_options(config)?;
    let head = Observer::start(&store, |_, _| ())?.read_head(STORE_WITHIN);
    let Some(head) = head.context("start `picket-store` on every machine first")? else {
        return Ok(None);
    };
    if head.level >= Level::OLDEST_LIVE {
        return Ok(Some(head.level));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = picket_mesh::Client::new(&config.tls()?);
    // A machine that is away may be lost for good. If it returns with an older release, that is refused.
    for (id, report) in runtime.block_on(picket_store::reports(&config.member(), &client)) {
        ensure!(
            report.ok().is_none_or(|it| it.reads_level >= Level::NEWEST),
            "the format level stays at {}: picket-store on {id} runs an older release",
            head.level
        );
    }
    // The write expects this very head, which a cluster that runs has replaced by then.
    sleep(head.lease() + TAKEOVER_WITHIN);
    ensure!(
        picket_log::raise_stopped(&store, &head)?,
        "the format level stays at {}: the cluster runs; stop `picket-node` on every host",
        head.level
    );
    Ok(Some(Level::OLDEST_LIVE))
}
