//! Has the member with the most advanced log stand as soon as a leaderless quorum can vote.
//!
//! Left alone, it would wait for etcd's own timeout. Each supervisor decides for its own member.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result};
use picket_config::HostId;
use tokio::join;
use tokio::time::sleep;

use crate::admission::Seat;
use crate::disk::Disk;
use crate::election::{self, RaftState, Readiness, Voter};
use crate::failover::{PROBE_EVERY, answers};
use crate::mesh::Host;
use crate::raft::{self, Message};
use crate::survey;
use crate::wal::{Changes, Log, Standing};

/// Comparing logs reads them from the disks, so it is not done back to back.
const COMPARE_EVERY: Duration = Duration::from_millis(250);
/// How many probes long a member gets to go through its log's changes of membership.
const REPLAY_LOOKS: u32 = 20;

/// Runs beside the member, which started on this log, if any.
pub async fn tend(host: &Host, started_on: Option<Log>) -> Infallible {
    // This is read while etcd loads.
    let start = started_on.zip(host.on_disk(Disk::changes).await.ok());
    loop {
        sleep(PROBE_EVERY).await;
        if let Err(error) = revive(host, start.as_ref()).await {
            tracing::debug!("cannot revive the quorum: {error:#}");
        }
    }
}

async fn revive(host: &Host, start: Option<&(Log, Changes)>) -> Result<()> {
    let own_host = host.config.host;
    let serving = host.memory.lock().last_vitals;
    // A member that is starting may be named as the leader that it was before.
    let former_self = start.filter(|_| serving.is_none()).map(|(log, _)| log.member_id);
    let is_leaderless = || {
        let memory = host.memory.lock();
        let mut all = HostId::ALL.into_iter().filter_map(|of| memory.vitals_of(of, own_host));
        all.all(|vitals| !vitals.has_leader() || Some(vitals.leader_id) == former_self)
    };
    // On slow disks, a second election would only prolong one that is under way.
    let is_idle = async || {
        serving.is_none() || raft::status(host, own_host).await.is_ok_and(RaftState::is_idle)
    };
    if !is_leaderless() {
        return Ok(());
    }
    let present = present_others(host).await;
    if present.is_empty() || !is_idle().await {
        return Ok(());
    }
    let reviver = election::reviver(&voters(host, &own_seats(host).await?, &present).await);
    if let Some((Voter { log, .. }, term)) = reviver.filter(|(voter, _)| voter.host == own_host) {
        let cluster_id = match serving {
            Some(vitals) => Some(vitals.cluster_id),
            None => may_stand_unannounced(host, log, start).await?,
        };
        if let Some(cluster_id) = cluster_id
            && is_idle().await
            && is_leaderless()
        {
            tracing::info!("a quorum has no leader, and the member stands");
            Message::stand(log.member_id, term, log.member_id)
                .send(host, own_host, cluster_id)
                .await?;
        }
    }
    sleep(COMPARE_EVERY).await;
    Ok(())
}

async fn own_seats(host: &Host) -> Result<Vec<Seat>> {
    let roster = survey::roster(host, host.config.host).await;
    Ok(roster.context("the member is silent")?.seats(&host.config))
}

/// The other hosts whose members can be asked for a vote.
async fn present_others(host: &Host) -> Vec<HostId> {
    let [a, b] = host.config.host.others().map(async |other| {
        host.memory.lock().others[other.index()].as_ref()?.pid?;
        answers(host, other).await.then_some(other)
    });
    <[_; 2]>::from(join!(a, b)).into_iter().flatten().collect()
}

/// Those of this host's member and the `present` ones that have a vote among these seats.
async fn voters(host: &Host, seats: &[Seat], present: &[HostId]) -> Vec<Voter> {
    let [a, b, c] = HostId::ALL.map(async |of| {
        let log = match of {
            _ if of == host.config.host => host.on_disk(Disk::log).await.ok()??,
            _ if present.contains(&of) => host.ask_member(of).await?.log?,
            _ => return None,
        };
        seats.iter().find(|seat| seat.member_id == log.member_id && !seat.learner)?;
        let readiness = match host.memory.lock().vitals_of(of, host.config.host) {
            Some(vitals) if vitals.has_leader() => Readiness::Following,
            Some(_) => Readiness::Leaderless,
            None => Readiness::Starting,
        };
        Some(Voter { host: of, log, readiness })
    });
    <[_; 3]>::from(join!(a, b, c)).into_iter().flatten().collect()
}

/// A member that serves no client shows no Raft state, so its disk must tell. Gives the cluster's id.
async fn may_stand_unannounced(
    host: &Host,
    log: Log,
    start: Option<&(Log, Changes)>,
) -> Result<Option<u64>> {
    let changes = match start {
        Some((first, changes)) if *first == log => changes,
        // A vote since its start means that an election is under way, or was won.
        _ if log.vote != 0 => return Ok(None),
        _ => &host.on_disk(Disk::changes).await?,
    };
    // The replay follows the first answers by a moment.
    for _ in 0..REPLAY_LOOKS {
        if has_replayed(changes, &own_seats(host).await?) {
            return Ok(Some(changes.cluster_id));
        }
        sleep(PROBE_EVERY).await;
    }
    Ok(None)
}

/// Whether a member that lists these seats has come to its log's last membership. If it is told to
/// stand before that, Raft 3.4 lets it count votes by one from its past.
fn has_replayed(changes: &Changes, seats: &[Seat]) -> bool {
    changes.replayed.iter().all(|(&member_id, &last)| {
        last == match seats.iter().find(|seat| seat.member_id == member_id) {
            Some(seat) if seat.learner => Standing::Learner,
            Some(_) => Standing::Voter,
            None => Standing::Removed,
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_has_replayed_a_replacement_only_once_it_lists_the_new_voter() {
        let replayed = [(3, Standing::Removed), (4, Standing::Voter)].into();
        let changes = Changes { replayed, ..Changes::default() };
        let has_replayed = |third: Option<(u64, bool)>| {
            let listed = [(1, false), (2, false)].into_iter().chain(third);
            let seats = listed.map(|(member_id, learner)| Seat { host: None, member_id, learner });
            has_replayed(&changes, &Vec::from_iter(seats))
        };
        let stages = [Some((3, false)), None, Some((4, true)), Some((4, false))];
        assert_eq!(stages.map(has_replayed), [false, false, false, true]);
    }
}
