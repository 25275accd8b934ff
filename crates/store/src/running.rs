//! Tends a running member: watches it, promotes it, and does its upkeep.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use etcd_client::{AlarmAction, AlarmOptions, AlarmType, Client, CompactionOptions};
use picket_config::Service;
use tokio::select;
use tokio::time::{sleep, timeout};

use crate::admission::Founding;
use crate::disk::Disk;
use crate::membership::{self, Quorum};
use crate::mesh::{ANSWER_DEADLINE, Host, POLL};
use crate::upkeep::{self, Chore};
use crate::{Phase, Vitals, failover, leadership, survey};

/// After a chore, so that the reports show its effect before the next is chosen.
const REST: Duration = Duration::from_secs(1);

/// The longest that rewriting the database may take.
const REWRITE_DEADLINE: Duration = Duration::from_secs(300);

pub async fn tend(host: &Host) -> Infallible {
    select! {
        never = watch(host) => never,
        never = work(host) => never,
        never = failover::tend(host) => never,
        never = leadership::tend(host) => never,
    }
}

async fn connect(host: &Host) -> Client {
    let options = membership::options(&host.tls).with_timeout(REWRITE_DEADLINE);
    let url = host.config.url(host.config.host, Service::EtcdClient);
    Client::connect([url], Some(options)).await.expect("it dials lazily, with checked settings")
}

async fn watch(host: &Host) -> Infallible {
    let mut client = connect(host).await;
    loop {
        let status = timeout(ANSWER_DEADLINE, client.status()).await.ok().and_then(Result::ok);
        let vitals = status.map(|status| {
            let member_id = status.header().map_or(0, |header| header.member_id());
            Vitals {
                member_id,
                is_learner: status.is_learner(),
                cluster_id: status.header().map_or(0, |header| header.cluster_id()),
                leader_id: status.leader(),
                is_leader: status.leader() == member_id,
                committed: status.raft_index(),
                applied: status.raft_applied_index(),
                size_bytes: status.db_size().unsigned_abs(),
                used_bytes: status.raft_used_db_size().unsigned_abs(),
                quota_bytes: host.config.store.quota_mb << 20,
                is_full: status.errors().iter().any(|error| error.contains("NOSPACE")),
            }
        });
        let busy = {
            let mut memory = host.memory.lock();
            memory.report.vitals = vitals;
            memory.last_vitals = vitals.or(memory.last_vitals);
            vitals.inspect(|vitals| memory.custody.sighted(vitals.sighting()));
            memory.report.phase == Phase::Defragmenting
        };
        match vitals {
            _ if busy => {}
            None => host.set_phase(Phase::Silent),
            Some(vitals) if vitals.is_learner => host.set_phase(Phase::Learning),
            Some(_) => host.set_phase(Phase::Voting),
        }
        sleep(POLL).await;
    }
}

async fn work(host: &Host) -> Infallible {
    let mut settled = false;
    let mut back_off = REST;
    loop {
        sleep(POLL).await;
        let Some(own) = host.memory.lock().report.vitals else { continue };
        let outcome = if own.is_learner {
            promote(host, own).await
        } else if !settled {
            settle(host, own).await.map(|()| settled = true)
        } else {
            do_upkeep(host, own).await
        };
        match outcome {
            Ok(()) => back_off = REST,
            Err(error) => {
                tracing::warn!("{error:#}");
                sleep(back_off).await;
                // Reclaiming a store that stays full rewrites all of it each time.
                if own.is_full {
                    back_off = (back_off * 2).min(30 * REST);
                }
            }
        }
    }
}

/// etcd would promote a learner at 90% of the leader's index, which on an old cluster is far behind.
async fn promote(host: &Host, own: Vitals) -> Result<()> {
    let others = host.memory.lock().healthy_others();
    let Some(goal) = others.iter().filter_map(|(_, r)| r.vitals).map(|v| v.committed).max() else {
        return Ok(());
    };
    while host.memory.lock().report.vitals.is_none_or(|now| now.applied < goal) {
        sleep(POLL / 4).await;
    }
    let mut quorum = survey::quorum(host).await.context("no quorum to promote the learner")?;
    let seats = quorum.roster.seats(&host.config);
    if seats.iter().any(|seat| seat.member_id == own.member_id && seat.learner) {
        quorum.promote(own.member_id).await.context("cannot promote the learner")?;
    }
    Ok(())
}

/// Finishes what the member's admission left for its first quorum.
async fn settle(host: &Host, own: Vitals) -> Result<()> {
    if let Some(absent) = host.on_disk(Disk::eviction).await? {
        let client = membership::connect(&host.config, &host.tls, host.config.host).await?;
        let mut quorum = Quorum::prove(client).await?;
        // If it came back in time to win the election, the quorum has all that it applied.
        // Only this member's word counts: one that was paused may still take itself for the leader.
        let leader = host.memory.lock().leader(host.config.host);
        if !leader.is_some_and(|(leader, by)| leader == absent && by.member_id == own.member_id) {
            quorum.evict(&host.config, absent).await?;
        }
        host.on_disk(|disk| disk.set_eviction(None)).await?;
    }
    host.on_disk(Disk::end_founding).await?;
    host.memory.lock().founding = Founding::No;
    Ok(())
}

async fn do_upkeep(host: &Host, own: Vitals) -> Result<()> {
    let others = host.memory.lock().others.clone();
    let Some(chore) = upkeep::choose(host.config.host, own, &others) else { return Ok(()) };
    let mut client = connect(host).await;
    match chore {
        Chore::PassOnLeadership => leadership::step_down(host).await,
        Chore::Defragment => defragment(host, &mut client).await.context("cannot defragment")?,
        Chore::Reclaim => reclaim(host, &mut client, own).await.context("the store is full")?,
        Chore::Disarm => disarm(&mut client).await.context("cannot clear the alarm")?,
    }
    sleep(REST).await;
    Ok(())
}

async fn defragment(host: &Host, client: &mut Client) -> Result<()> {
    // Once the member has applied a fresh write, it has no snapshot left to apply.
    Quorum::prove(membership::connect(&host.config, &host.tls, host.config.host).await?).await?;
    host.set_phase(Phase::Defragmenting);
    let outcome = client.defragment().await;
    host.set_phase(Phase::Voting);
    Ok(outcome.map(drop)?)
}

async fn reclaim(host: &Host, client: &mut Client, own: Vitals) -> Result<()> {
    let revision = client.status().await?.header().map_or(0, |header| header.revision());
    match client.compact(revision, Some(CompactionOptions::new().with_physical())).await {
        Err(error) if !error.to_string().contains("has been compacted") => Err(error)?,
        _ => defragment(host, client).await?,
    }
    let size_bytes = client.status().await?.db_size().unsigned_abs();
    ensure!(
        upkeep::has_room(Vitals { size_bytes, ..own }),
        "{} MB remain after compaction; if that lasts, raise `store.quota_mb` and restart \
         `picket store` on one host at a time",
        size_bytes >> 20
    );
    Ok(())
}

async fn disarm(client: &mut Client) -> Result<()> {
    for alarm in client.alarm(AlarmAction::Get, AlarmType::Nospace, None).await?.alarms() {
        let mut of_member = AlarmOptions::new();
        of_member.with_member(alarm.member_id());
        client.alarm(AlarmAction::Deactivate, AlarmType::Nospace, Some(of_member)).await?;
    }
    tracing::info!("the store has room again");
    Ok(())
}
