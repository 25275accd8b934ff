//! A read error is no evidence of damage. It may pass, and on shared storage it strikes them all.
//!
//! So the disk is left as it is, unless the error lasts and the other members have all that it holds.

use std::time::{Duration, Instant};

use anyhow::Result;
use picket_config::MemberConfig;
use picket_consensus::Memory;
use picket_kv::{MemberId, Members, Phase, Status};
use picket_mesh::Client;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::LOAD_AGAIN_AFTER;
use crate::disk::{Folder, Trouble};

const LASTING: Duration = Duration::from_secs(3);

/// Returns once the disk can be read, or has been set aside.
pub async fn outlast(config: &MemberConfig, memory: Memory) -> Result<()> {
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
        let others = reports.into_iter().filter_map(|(_, report)| report.ok()?.status);
        if hold_all(others.collect(), config.id, config.members(), memory) {
            let folder = Folder::of(config);
            return Ok(spawn_blocking(move || folder.set_aside(&trouble.to_string())).await??);
        }
    }
}

/// Whether `others` have every write that `id` helped to commit.
fn hold_all(mut others: Vec<Status>, id: MemberId, members: Members, memory: Memory) -> bool {
    others.retain(|other| other.id != id && other.phase == Phase::Whole);
    let has_all = |other: &Status| {
        other.vouches_for.contains(&id)
            || memory.floor().is_some_and(|floor| other.revision.0 >= floor.last.index)
    };
    others.len() >= members.quorum()
        || others.iter().filter(|it| has_all(it)).count() >= members.minority()
}
