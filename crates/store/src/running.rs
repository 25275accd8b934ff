//! Tends a running member: watches it, and does its upkeep.

use std::convert::Infallible;
use std::time::{Duration, Instant};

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
use crate::wal::Log;
use crate::{Phase, Vitals, catch_up, failover, leadership, revival};

/// After a chore, so that the reports show its effect before the next is chosen.
const REST: Duration = Duration::from_secs(1);

/// The longest that rewriting the database may take.
const REWRITE_DEADLINE: Duration = Duration::from_secs(300);

/// A member is behind once it has lacked an entry for this long after its leader committed it.
const TOLERATED_LAG: Duration = Duration::from_secs(2);

/// The member started on this log, if any.
pub async fn tend(host: &Host, log: Option<Log>) -> Infallible {
    select! {
        never = watch(host) => never,
        never = watch_lag(host) => never,
        never = work(host) => never,
        never = catch_up::tend(host) => never,
        never = failover::tend(host) => never,
        never = revival::tend(host, log) => never,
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

async fn watch_lag(host: &Host) -> Infallible {
    let (mut goal, mut set_at) = (0, Instant::now());
    loop {
        sleep(POLL).await;
        let mut memory = host.memory.lock();
        let Some(own) = memory.report.vitals else { continue };
        let mut others = memory.others.iter().flatten().filter_map(|report| report.vitals);
        let leader = others.find(|other| other.member_id == own.leader_id);
        if own.applied >= goal || own.is_leader {
            (goal, set_at) = (leader.map_or(0, |leader| leader.committed), Instant::now());
        }
        let is_behind = set_at.elapsed() > TOLERATED_LAG;
        if is_behind && !memory.report.is_behind {
            tracing::warn!(own.applied, goal, "the member is behind its leader");
        }
        memory.report.is_behind = is_behind;
    }
}

async fn work(host: &Host) -> Infallible {
    let mut founded = false;
    let mut back_off = REST;
    loop {
        sleep(POLL).await;
        let vitals = host.memory.lock().report.vitals;
        let Some(own) = vitals.filter(|own| !own.is_learner) else { continue };
        let outcome = if founded {
            do_upkeep(host, own).await
        } else {
            end_founding(host).await.map(|()| founded = true)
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

/// A member that has been part of a quorum never founds a cluster again.
async fn end_founding(host: &Host) -> Result<()> {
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
