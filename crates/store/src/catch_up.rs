//! Tells etcd's leader where the log of a follower that has fallen behind agrees with its own.
//!
//! A deposed leader's log ends in entries that never committed. etcd 3.4 searches back through them
//! one at a time, and sends a megabyte with each try and again with each heartbeat. Once heartbeats
//! ask for more than the link carries, each try queues longer than the last, and the search stalls.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use picket_config::{HostId, Service};
use tokio::time::sleep;

use crate::custody::Sighting;
use crate::mesh::Host;
use crate::raft::{self, Lead, Message};
use crate::{Report, Vitals};

/// Longer than a sighting of a healthy follower takes to arrive.
const LOOK_EVERY: Duration = Duration::from_millis(300);

/// Runs beside the member.
pub async fn tend(host: &Host) -> Infallible {
    loop {
        let earlier = host.memory.lock().last_vitals.filter(|own| own.is_leader);
        sleep(LOOK_EVERY).await;
        let Some(own) = earlier else { continue };
        for follower in host.config.host.others() {
            let seen = host.memory.lock().sightings(follower).max_by_key(|seen| seen.index);
            if let Some(seen) = seen.filter(|seen| seen.index < own.committed)
                && let Err(error) = end_search(host, own, follower, seen).await
            {
                tracing::debug!(%follower, "cannot help it to catch up: {error:#}");
            }
        }
    }
}

/// What the follower knew to be committed is in both logs.
async fn end_search(host: &Host, own: Vitals, follower: HostId, seen: Sighting) -> Result<()> {
    let lead: Lead = raft::status(host, host.config.host).await?;
    let Some(progress) = lead.progress(seen.member_id) else { return Ok(()) };
    if progress.synced == 0 && progress.next > seen.index + 1 && is_up(host, follower).await {
        let refusal = Message::refuse(&lead, seen.member_id, progress.next, seen.index);
        refusal.send(host, host.config.host, own.cluster_id).await?;
    }
    Ok(())
}

/// Entries for a silent host block their stream for 10 s, and removing that member meanwhile stops
/// the leader until then. Its last report outlives it for a moment, so it is asked afresh.
async fn is_up(host: &Host, other: HostId) -> bool {
    let has_reported = host.memory.lock().others[other.index()].is_some();
    has_reported && host.ask::<Report>(other, Service::StoreMesh, "/v1/report").await.is_some()
}
