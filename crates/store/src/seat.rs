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
use crate::wal::{Log, LogEnd};
use crate::{Grounds, survey};

/// Runs beside the member until it has been removed. It started on this `log`, if any, perhaps
/// after its partner's term was raised.
pub async fn hold(host: &Host, log: Option<Log>, grounds: Grounds, raised_to: Option<u64>) {
    let member_id = log.map(|log| log.member_id);
    let did_without = matches!(grounds, Grounds::Holder | Grounds::Operator);
    let first_term = log.filter(|_| did_without).map(|log| raised_to.unwrap_or(log.end.term) + 1);
    let own = |roster: &Roster| {
        let is_own = |seat: &Seat| match member_id {
            Some(id) => seat.member_id == id,
            None => seat.host == Some(host.config.host),
        };
        roster.seats(&host.config).into_iter().find(is_own)
    };
    let take = async {
        join!(until_done(|| evict_absent(host, first_term)), until_done(|| gain_vote(host, own)));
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
/// No election since that admission can have been for a term before `first_term`.
async fn evict_absent(host: &Host, first_term: Option<u64>) -> Result<bool> {
    let Some(absent) = host.on_disk(Disk::eviction).await? else { return Ok(true) };
    let has_leader = |present: &HostId| {
        let vitals = host.memory.lock().vitals_of(*present, host.config.host);
        vitals.is_some_and(|vitals| vitals.has_leader())
    };
    let Some(present) = absent.others().into_iter().find(has_leader) else { return Ok(false) };
    let client = membership::connect(&host.config, &host.tls, present).await?;
    let mut quorum = Quorum::prove(client).await?;
    // If it came back in time to win the first election, the quorum has all that it applied.
    // Its own word would not count: one that was paused may still take itself for the leader.
    let (leader, committed) = quorum.leader(&host.config).await?;
    if leader != Some(absent) || Some(committed.term) > first_term {
        // If it came back later, it may be half of the quorum, and have one of a write's two copies.
        let seats = quorum.roster.seats(&host.config);
        let votes = |voter| seats.iter().any(|seat| seat.host == Some(voter) && !seat.learner);
        let [a, b] = absent.others();
        let can_go_on = votes(a)
            && votes(b)
            && join!(keeps_up(host, a, committed), keeps_up(host, b, committed)) == (true, true);
        if votes(absent) && !can_go_on {
            return Ok(false);
        }
        quorum.evict(&host.config, absent).await?;
    }
    host.on_disk(|disk| disk.set_eviction(None)).await?;
    Ok(true)
}

/// Whether a member runs and has all that is `committed`, which one that has diverged never does.
async fn keeps_up(host: &Host, of: HostId, committed: LogEnd) -> bool {
    let runs = host.memory.lock().others[of.index()].as_ref().is_some_and(|r| r.pid.is_some());
    let log = match of {
        _ if of == host.config.host => host.on_disk(Disk::log).await.ok().flatten(),
        _ if runs => host.ask_member(of).await.and_then(|member| member.log),
        _ => None,
    };
    log.is_some_and(|log| log.end >= committed)
}

/// etcd would promote a learner at 90% of the leader's index, which on an old cluster is far behind.
async fn gain_vote(host: &Host, own: impl Fn(&Roster) -> Option<Seat>) -> Result<bool> {
    let Some(mut quorum) = survey::quorum(host).await else { return Ok(false) };
    let Some(seat) = own(&quorum.roster).filter(|seat| seat.learner) else { return Ok(true) };
    let leader =
        quorum.leader(&host.config).await?.0.context("no leader to promote the learner")?;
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
