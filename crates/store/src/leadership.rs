//! Watches etcd's leader, and acts on what `election` decides.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use picket_config::{HostId, Service};
use prost::Message;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio::{join, select};

use crate::disk::Disk;
use crate::election::{self, Contender, RaftState};
use crate::membership::{self, COMMIT_DEADLINE};
use crate::mesh::{ANSWER_DEADLINE, Host, POLL};
use crate::testimony::{self, Testimony};
use crate::{Report, Vitals};

/// How often a follower's supervisor asks whether the leader's process answers.
const PROBE_EVERY: Duration = Duration::from_millis(25);
/// How often it looks at an election that is needed or under way.
const ELECTION_STEP: Duration = Duration::from_millis(5);
/// How many syncs back a slow one is remembered.
const SYNCS_REMEMBERED: usize = 30;
/// The lead follows an active only after this long, so that it does not move during the takeover.
const ACTIVE_SETTLES: Duration = Duration::from_secs(3);

/// Runs beside the member.
pub async fn tend(host: &Host) -> Infallible {
    select! {
        never = probe_leader(host) => never,
        never = call_elections(host) => never,
        never = time_syncs(host) => never,
        never = watch_instance(host) => never,
        never = place_leader(host) => never,
    }
}

/// The probe touches no disk and no lock, so only a process that is not running fails it.
async fn is_running(host: &Host, member: HostId) -> bool {
    let address = host.config.address(member, Service::EtcdPeer);
    let probe = || host.client.get(address, "/raft/probing", ANSWER_DEADLINE);
    // The first try may fail only because a kept connection was closed.
    let answers = async { probe().await.is_ok() || probe().await.is_ok() };
    timeout(host.config.store.failover(), answers).await.unwrap_or(false)
}

async fn probe_leader(host: &Host) -> Infallible {
    loop {
        sleep(PROBE_EVERY).await;
        let leader = host
            .memory
            .lock()
            .leader(host.config.host)
            .filter(|(leader, _)| *leader != host.config.host);
        let mut silent = None;
        if let Some((leader, _)) = leader {
            silent = (!is_running(host, leader).await).then_some(leader);
        }
        host.memory.lock().report.silent_leader = silent;
    }
}

/// Of the two followers' supervisors, the one after the leader acts for both.
async fn call_elections(host: &Host) -> Infallible {
    loop {
        sleep(PROBE_EVERY / 2).await;
        let lost = {
            let memory = host.memory.lock();
            memory
                .leader(host.config.host)
                .filter(|(leader, _)| memory.report.silent_leader == Some(*leader))
        };
        if let Some((leader, own)) = lost.filter(|(l, _)| l.others()[0] == host.config.host)
            && let Ok(Err(error)) = timeout(COMMIT_DEADLINE, elect(host, leader, own)).await
        {
            tracing::debug!("cannot call an election: {error:#}");
            sleep(POLL).await;
        }
    }
}

async fn elect(host: &Host, leader: HostId, own: Vitals) -> Result<()> {
    let followers = leader.others();
    // A host that is cut off by itself must not depose a working leader when it returns.
    let other: Option<Report> = host.ask(followers[1], Service::StoreMesh, "/v1/report").await;
    if other.context("the other follower is silent too")?.silent_leader != Some(leader) {
        return Ok(());
    }
    while host.memory.lock().report.silent_leader == Some(leader) || !has_leader(host) {
        let [a, b] = followers.map(|follower| raft_state(host, follower));
        let (a, b) = join!(a, b);
        let states = [a?, b?];
        if let Some(index) = election::candidate(own.leader_id, states) {
            tracing::info!(%leader, candidate = %followers[index], "etcd's leader is silent");
            stand(host, followers[index], states[index], own).await?;
        }
        sleep(ELECTION_STEP).await;
    }
    Ok(())
}

fn has_leader(host: &Host) -> bool {
    host.memory.lock().report.vitals.is_some_and(|vitals| vitals.has_leader())
}

async fn raft_state(host: &Host, of: HostId) -> Result<RaftState> {
    #[derive(Deserialize)]
    struct Published {
        #[serde(rename = "raft.status")]
        raft: RaftState,
    }
    let address = host.config.address(of, Service::EtcdClient);
    let published: Published =
        host.client.get_json(address, "/debug/vars", ANSWER_DEADLINE).await?;
    Ok(published.raft)
}

/// Raft's `MsgTimeoutNow`, with which a leader that steps down has a follower stand at once.
#[derive(Message)]
struct TimeoutNow {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    /// A member that has moved on to a later term ignores the message.
    #[prost(uint64, tag = "4")]
    term: u64,
}

/// Sends that message in the silent leader's stead. If it fails, etcd's own timeout still holds.
async fn stand(host: &Host, candidate: HostId, state: RaftState, own: Vitals) -> Result<()> {
    let message = TimeoutNow { kind: 14, to: state.id, from: own.leader_id, term: state.term };
    let version = host.memory.lock().report.version.clone();
    let headers =
        [("X-Etcd-Cluster-ID", format!("{:x}", own.cluster_id)), ("X-Server-Version", version)];
    let address = host.config.address(candidate, Service::EtcdPeer);
    let body = message.encode_to_vec();
    host.client.post_with_headers(address, "/raft", &headers, body, ANSWER_DEADLINE).await?;
    Ok(())
}

async fn time_syncs(host: &Host) -> Infallible {
    let mut times = VecDeque::from([Duration::ZERO; SYNCS_REMEMBERED]);
    loop {
        sleep(POLL).await;
        let began = Instant::now();
        let mut probe = pin!(host.on_disk(Disk::probe_sync));
        times.pop_back();
        times.push_front(Duration::ZERO);
        // A disk that fails is etcd's to report.
        let mut finished = false;
        while !finished {
            finished = timeout(PROBE_EVERY, &mut probe).await.is_ok();
            times[0] = began.elapsed();
            let report = &mut host.memory.lock().report;
            report.sync = if finished { times[0] } else { times[0].max(times[1]) };
            report.worst_sync = times.iter().copied().max().unwrap_or_default();
        }
    }
}

async fn watch_instance(host: &Host) -> Infallible {
    let mut active_since = None;
    loop {
        sleep(5 * POLL).await;
        let account: Option<Testimony> =
            host.ask(host.config.host, Service::NodeMesh, testimony::PATH).await;
        let is_active = account.is_some_and(|account| account.active);
        active_since = is_active.then(|| active_since.unwrap_or_else(Instant::now));
        host.memory.lock().report.beside_active =
            active_since.is_some_and(|since| since.elapsed() > ACTIVE_SETTLES);
    }
}

async fn place_leader(host: &Host) -> Infallible {
    let contender = |report: &Report| Contender {
        sync: report.sync,
        worst_sync: report.worst_sync,
        // A member that is about to defragment would pass the lead straight on.
        beside_active: report.beside_active
            && !report.vitals.is_some_and(crate::upkeep::is_bloated),
    };
    let successor = || {
        let memory = host.memory.lock();
        memory.last_vitals.filter(|vitals| vitals.is_leader)?;
        let others = memory.healthy_others();
        let followers: Vec<_> = others.iter().map(|(_, report)| contender(report)).collect();
        let (id, report) = &others[election::better_leader(contender(&memory.report), &followers)?];
        Some((*id, report.vitals?))
    };
    loop {
        sleep(PROBE_EVERY).await;
        if successor().is_some() {
            // The followers' reports are older than ours, and may be about to show slow disks too.
            sleep(2 * POLL).await;
            if let Some(successor) = successor() {
                move_leader(host, successor).await;
                sleep(10 * POLL).await;
            }
        }
    }
}

/// Spares the cluster an election, if this member leads and another could.
pub async fn step_down(host: &Host) {
    let successor = {
        let memory = host.memory.lock();
        let leads = memory.last_vitals.is_some_and(|vitals| vitals.is_leader);
        let others = memory.healthy_others().into_iter().filter(|_| leads);
        others
            .max_by_key(|(_, report)| report.beside_active)
            .and_then(|(id, report)| Some((id, report.vitals?)))
    };
    if let Some(successor) = successor {
        move_leader(host, successor).await;
    }
}

async fn move_leader(host: &Host, (successor_host, successor): (HostId, Vitals)) {
    // A report outlives its host for a moment, and a leader that is passing the lead to a silent
    // member drops every write for an election timeout.
    if !is_running(host, successor_host).await {
        return;
    }
    let moved = async {
        let mut client = membership::connect(&host.config, &host.tls, host.config.host).await?;
        anyhow::Ok(client.move_leader(successor.member_id).await?)
    };
    let moved = moved.await.is_ok();
    tracing::info!(
        moved,
        to = format!("{:x}", successor.member_id),
        "passing on etcd's leadership"
    );
}
