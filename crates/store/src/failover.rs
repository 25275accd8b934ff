//! Notices that etcd's leader is gone, and has the follower that `election` picks stand at once.

use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_config::{HostId, Service};
use tokio::time::{sleep, timeout};
use tokio::{join, select};

use crate::election::{self, Patience, RaftState};
use crate::membership::COMMIT_DEADLINE;
use crate::mesh::{ANSWER_DEADLINE, Host};
use crate::raft::{self, Message};
use crate::{Report, Vitals};

/// How often a follower's supervisor asks whether the leader's process answers.
pub const PROBE_EVERY: Duration = Duration::from_millis(25);
/// How often it looks at an election that is needed or under way.
const ELECTION_STEP: Duration = Duration::from_millis(5);
/// How long a starting member first gets to vote, before it is asked again.
const VOTE_PATIENCE: Duration = Duration::from_millis(500);

/// Runs beside the member.
pub async fn tend(host: &Host) -> Infallible {
    select! {
        never = probe_leader(host) => never,
        never = call_elections(host) => never,
    }
}

/// The probe touches no disk and no lock, so only a process that is not running fails it.
pub async fn answers(host: &Host, member: HostId) -> bool {
    let address = host.config.address(member, Service::EtcdPeer);
    let probe = || host.client.get(address, "/raft/probing", ANSWER_DEADLINE);
    // The first try may fail only because a kept connection was closed.
    probe().await.is_ok() || probe().await.is_ok()
}

async fn probe_leader(host: &Host) -> Infallible {
    let mut patience = Patience::new(host.config.store.failover());
    let report = |silent| host.memory.lock().report.silent_leader = silent;
    loop {
        sleep(PROBE_EVERY).await;
        let leader = host.memory.lock().leader(host.config.host);
        let Some((leader, _)) = leader.filter(|(leader, _)| *leader != host.config.host) else {
            report(None);
            continue;
        };
        let (began, mut probe) = (Instant::now(), pin!(answers(host, leader)));
        let answered = match timeout(patience.get(), &mut probe).await {
            Ok(answered) => answered,
            Err(_) => {
                report(Some(leader));
                probe.await
            }
        };
        if answered {
            patience.answered_in(began.elapsed());
        }
        report((!answered).then_some(leader));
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
        if let Some((leader, known)) = lost.filter(|(l, _)| l.others()[0] == host.config.host)
            && let Ok(Err(error)) = timeout(COMMIT_DEADLINE, elect(host, leader, known)).await
        {
            tracing::debug!("cannot call an election: {error:#}");
        }
    }
}

async fn elect(host: &Host, leader: HostId, known: Vitals) -> Result<()> {
    let followers = leader.others();
    // A host that is cut off by itself must not depose a working leader when it returns.
    let other: Option<Report> = host.ask(followers[1], Service::StoreMesh, "/v1/report").await;
    if other.context("the other follower is silent too")?.silent_leader != Some(leader) {
        return Ok(());
    }
    let is_needed = || {
        let memory = host.memory.lock();
        let named = memory.leader(host.config.host).map(|(named, _)| named);
        named.is_none_or(|named| named == leader && memory.report.silent_leader == Some(leader))
    };
    let (mut called_at, mut patience) = (Instant::now(), VOTE_PATIENCE);
    while is_needed() {
        let [a, b] = followers.map(|follower| raft_state(host, follower));
        let (a, b) = join!(a, b);
        let members = [a?, b?];
        let again = election::second_try(members).filter(|_| called_at.elapsed() > patience);
        if again.is_some() {
            patience *= 2;
        }
        if let Some((index, state)) = election::candidate(known.leader_id, members).or(again) {
            called_at = Instant::now();
            tracing::info!(%leader, candidate = %followers[index], "etcd's leader is silent");
            Message::stand(state.id, state.term, known.leader_id)
                .send(host, followers[index], known.cluster_id)
                .await?;
        }
        sleep(ELECTION_STEP).await;
    }
    Ok(())
}

/// `None` for a member that does not serve clients. After a start it votes long before it does.
async fn raft_state(host: &Host, of: HostId) -> Result<Option<RaftState>> {
    if host.memory.lock().vitals_of(of, host.config.host).is_none() {
        // A candidate asks for each vote once.
        ensure!(answers(host, of).await, "{of}'s member cannot be asked for its vote yet");
        return Ok(None);
    }
    raft::status(host, of).await.map(Some)
}
