//! A running member's place among the three: gaining its vote, and noticing that it was removed.
//!
//! Until these are done there are only two voters, so none waits for the member to serve clients.
//! etcd does that only after announcing itself, and it retries a lost announcement after 7 s.

use anyhow::{Context, Result};
use picket_config::HostId;
use tokio::join;
use tokio::time::sleep;

use crate::admission::Seat;
use crate::disk::Disk;
use crate::membership::{self, Quorum, Roster};
use crate::mesh::{Host, POLL};
use crate::raft::{self, Lead};
use crate::survey;

/// Runs beside the member until it has been removed. An empty disk has no `member_id`.
pub async fn hold(host: &Host, member_id: Option<u64>) {
    let own = |roster: &Roster| {
        let is_own = |seat: &Seat| match member_id {
            Some(id) => seat.member_id == id,
            None => seat.host == Some(host.config.host),
        };
        roster.seats(&host.config).into_iter().find(is_own)
    };
    let take = async {
        join!(until_done(|| evict_absent(host)), until_done(|| gain_vote(host, own)));
        std::future::pending().await
    };
    let lose = async {
        while !is_removed(host, own).await {
            sleep(2 * POLL).await;
        }
    };
    tokio::select! {
        () = take => {}
        () = lose => {}
    }
}

/// Repeats a step until it gives `true`.
async fn until_done<F: Future<Output = Result<bool>>>(step: impl Fn() -> F) {
    loop {
        match step().await {
            Ok(true) => return,
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("{error:#}");
                sleep(2 * POLL).await;
            }
        }
        sleep(POLL / 2).await;
    }
}

/// Removes the member that this one's admission did without, as soon as the other two commit.
async fn evict_absent(host: &Host) -> Result<bool> {
    let Some(absent) = host.on_disk(Disk::eviction).await? else { return Ok(true) };
    let has_leader = |present: &HostId| {
        let vitals = host.memory.lock().vitals_of(*present, host.config.host);
        vitals.is_some_and(|vitals| vitals.has_leader())
    };
    let Some(present) = absent.others().into_iter().find(has_leader) else { return Ok(false) };
    let client = membership::connect(&host.config, &host.tls, present).await?;
    let mut quorum = Quorum::prove(client).await?;
    // If it came back in time to win the election, the quorum has all that it applied.
    // Its own word would not count: one that was paused may still take itself for the leader.
    if quorum.leader(&host.config).await? != Some(absent) {
        quorum.evict(&host.config, absent).await?;
    }
    host.on_disk(|disk| disk.set_eviction(None)).await?;
    Ok(true)
}

/// etcd would promote a learner at 90% of the leader's index, which on an old cluster is far behind.
async fn gain_vote(host: &Host, own: impl Fn(&Roster) -> Option<Seat>) -> Result<bool> {
    let Some(mut quorum) = survey::quorum(host).await else { return Ok(false) };
    let Some(seat) = own(&quorum.roster).filter(|seat| seat.learner) else { return Ok(true) };
    let leader = quorum.leader(&host.config).await?.context("no leader to promote the learner")?;
    let mut goal = None;
    loop {
        let lead: Lead = raft::status(host, leader).await?;
        let Some(progress) = lead.progress(seat.member_id) else { return Ok(false) };
        if progress.synced >= *goal.get_or_insert(lead.commit) {
            quorum.promote(seat.member_id).await.context("cannot promote the learner")?;
            tracing::info!("the member has caught up, and has a vote");
            return Ok(true);
        }
        sleep(POLL / 2).await;
    }
}

/// Another member's list is only a hint, since that member may be behind.
async fn is_removed(host: &Host, own: impl Fn(&Roster) -> Option<Seat>) -> bool {
    let Some((other, _)) = host.memory.lock().healthy_others().pop() else { return false };
    survey::roster(host, other).await.is_some_and(|roster| own(&roster).is_none())
        && survey::quorum(host).await.is_some_and(|quorum| own(&quorum.roster).is_none())
}
