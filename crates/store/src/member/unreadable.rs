//! A read error is no evidence of damage. It may pass, and on shared storage it strikes all three.
//!
//! So the disk is left as it is, unless the error lasts and the other members have all that it holds.

use std::time::{Duration, Instant};

use anyhow::Result;
use picket_config::Config;
use picket_consensus::Memory;
use picket_kv::{MemberId, Phase, Status};
use picket_mesh::Client;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::LOAD_AGAIN_AFTER;
use crate::disk::{Folder, Trouble};

const LASTING: Duration = Duration::from_secs(3);

/// Returns once the disk can be read, or has been set aside.
pub async fn outlast(config: &Config, memory: Memory) -> Result<()> {
    let (began, client) = (Instant::now(), Client::new(&config.tls()?));
    loop {
        sleep(LOAD_AGAIN_AFTER).await;
        let folder = Folder::of(config);
        let Err(trouble @ Trouble::Unreadable(..)) =
            spawn_blocking(move || folder.read_through()).await?
        else {
            return Ok(());
        };
        if began.elapsed() < LASTING {
            continue;
        }
        let reports = crate::reports(config, &client).await;
        let others = reports.into_iter().filter_map(|report| report.ok()?.status);
        if hold_all(others.collect(), MemberId::ALL[config.host.index()], memory) {
            let folder = Folder::of(config);
            return Ok(spawn_blocking(move || folder.set_aside(&trouble.to_string())).await??);
        }
    }
}

/// Whether `others` have every write that `id` helped to commit.
fn hold_all(mut others: Vec<Status>, id: MemberId, memory: Memory) -> bool {
    others.retain(|other| other.id != id && other.phase == Phase::Whole);
    let has_all = |other: &Status| {
        other.vouches_for.contains(&id)
            || memory.floor().is_some_and(|floor| other.revision.0 >= floor.last.index)
    };
    others.len() == 2 || others.iter().any(has_all)
}
