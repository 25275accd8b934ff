//! Keeps etcd's lead on a quick disk, and beside the active.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::time::{Duration, Instant};

use picket_config::{HostId, Service};
use tokio::select;
use tokio::time::{sleep, timeout};

use crate::disk::Disk;
use crate::election::{self, Contender};
use crate::failover::{self, PROBE_EVERY};
use crate::membership;
use crate::mesh::{Host, POLL};
use crate::testimony::{self, Testimony};
use crate::{Report, Vitals};

/// How many syncs back a slow one is remembered.
const SYNCS_REMEMBERED: usize = 30;
/// The lead follows an active only after this long, so that it does not move during the takeover.
const ACTIVE_SETTLES: Duration = Duration::from_secs(3);

/// Runs beside the member.
pub async fn tend(host: &Host) -> Infallible {
    select! {
        never = time_syncs(host) => never,
        never = watch_instance(host) => never,
        never = place_leader(host) => never,
    }
}

async fn time_syncs(host: &Host) -> Infallible {
    let mut times = VecDeque::from([Duration::ZERO; SYNCS_REMEMBERED]);
    loop {
        // A disk that stays slow is needed for etcd's own syncs, so this takes a tenth of its time.
        sleep((9 * times[0].min(times[1])).clamp(POLL, 50 * POLL)).await;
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
    if timeout(host.config.store.failover(), failover::answers(host, successor_host)).await
        != Ok(true)
    {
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
