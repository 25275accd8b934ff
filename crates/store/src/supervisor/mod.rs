//! The supervisor's loop: wait for admission, run etcd, note what it left on the disk.

mod admitting;

use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use picket_config::{Config, Service};
use semver::Version;
use tokio::time::sleep;
use tokio::{join, select};

use self::admitting::Admitted;
use crate::admission::Member;
use crate::custody::Trust;
use crate::disk::Disk;
use crate::mesh::{self, ANSWER_DEADLINE, Host, POLL};
use crate::{Phase, Report, Waiting, etcd, leadership, quarantine, running, seat, version};

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// A member that dies sooner than this may be in a loop.
const SHORT_LIFE: Duration = Duration::from_secs(5);

/// Runs this host's member until `stop` completes. Dropping the future kills it, as a crash would.
pub async fn supervise(config: Config, stop: impl Future<Output = ()>) -> Result<()> {
    let (tls, disk) = (config.tls()?, Disk::new(&config));
    let version = version::check(&config.store.etcd).await?;
    disk.check_identity()?;
    let client = picket_mesh::Client::new(&tls);
    let host = Arc::new(Host { config, tls, client, disk, memory: Default::default() });
    host.memory.lock().report.version = version.to_string();

    // Holding this port is what keeps a second supervisor off the disk.
    let address = host.config.listen(Service::StoreMesh);
    let server = picket_mesh::serve(address, &host.tls, mesh::router(host.clone()))?;
    let [a, b] = host.config.host.others().map(|other| host.watch(other));
    let supervisor = Supervisor { host: &host, version, crashes: 0, seat_in_doubt: false };
    // Unoptimised builds copy a future at each level, and this one would overflow a thread's stack.
    let run = Box::pin(supervisor.run());
    select! {
        served = server => Ok(served?),
        _ = async { join!(a, b, run) } => unreachable!("these never end"),
        () = async { stop.await; leadership::step_down(&host).await } => Ok(()),
    }
}

struct Supervisor<'a> {
    host: &'a Host,
    version: Version,
    /// How many times in a row etcd has exited by itself soon after starting.
    crashes: u32,
    /// etcd was last removed, or exited by itself as it does when it learns that.
    seat_in_doubt: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Exited,
    Removed,
    GaveWay,
    LeftQuarantine,
}

impl Supervisor<'_> {
    async fn run(mut self) {
        // The first answers from the other hosts carry their sightings of this disk.
        let heard = || self.host.memory.lock().others.iter().flatten().count() == 2;
        let began = Instant::now();
        while !heard() && began.elapsed() < ANSWER_DEADLINE {
            sleep(POLL / 10).await;
        }
        loop {
            let end = self.run_once().await;
            self.host.memory.lock().may_start = false;
            match end {
                Ok(End::Removed | End::GaveWay | End::LeftQuarantine) => continue,
                Ok(End::Exited) => {}
                Err(error) => self.host.set_phase(Phase::Failed(format!("{error:#}"))),
            }
            sleep(RESTART_DELAY).await;
        }
    }

    async fn run_once(&mut self) -> Result<End> {
        let host = self.host;
        let stopped_at = Instant::now();
        let Admitted { grounds, entry, log, quarantine, raised_to } = loop {
            match self.try_admission(stopped_at).await? {
                Some(admitted) => break admitted,
                None => host.memory.lock().may_start = false,
            }
            sleep(POLL).await;
        };
        let was_swapped = host.on_disk(|disk| anyhow::Ok(disk.watch_for_swap())).await?;
        tracing::info!("starting the member: {grounds}");
        let peer_trust =
            quarantine.as_ref().map_or(&host.config.files.ca_certificate, |q| &q.trusted);
        let mut child = etcd::spawn(&host.config, &self.version, entry, peer_trust)
            .context("cannot run etcd")?;
        let started_at = Instant::now();
        let trust_before = host.memory.lock().custody.trust();
        {
            let mut memory = host.memory.lock();
            memory.custody.admitted(log);
            (memory.overridden, memory.may_start) = (false, false);
            (memory.report.grounds, memory.report.pid) = (Some(grounds), child.id());
        }
        host.set_phase(Phase::Silent);
        let quarantine_ends = async {
            let Some(quarantine) = &quarantine else { return pending().await };
            quarantine.until_over(host).await;
        };
        let end = select! {
            _ = child.wait() => End::Exited,
            () = seat::hold(host, log, grounds, raised_to) => End::Removed,
            () = Box::pin(self.until_in_the_way()) => End::GaveWay,
            () = Box::pin(quarantine_ends) => End::LeftQuarantine,
            never = Box::pin(running::tend(host, log)) => match never {},
        };
        match end {
            End::Exited => {}
            End::Removed => tracing::warn!("the member has been removed"),
            End::GaveWay => tracing::warn!("the member gives way to one that can make a quorum"),
            End::LeftQuarantine => tracing::info!("the member's quarantine is over"),
        }
        if end != End::Exited {
            child.start_kill()?;
        }
        let status = child.wait().await?;

        let log = host.on_disk(Disk::log).await;
        let was_swapped = host.on_disk(move |_| anyhow::Ok(was_swapped())).await?;
        tracing::warn!(%status, "etcd exited");
        let short = started_at.elapsed() < SHORT_LIFE && end != End::LeftQuarantine;
        let still_lags = quarantine.is_some() && !quarantine::has_caught_up(host);
        self.seat_in_doubt = status.code().is_some() || end == End::Removed;
        self.crashes = if short && self.seat_in_doubt { self.crashes + 1 } else { 0 };
        {
            let mut memory = host.memory.lock();
            memory.custody.exited(log.unwrap_or(None));
            if was_swapped || still_lags && trust_before == Trust::Forgot {
                memory.custody.condemn();
            } else if end == End::GaveWay || still_lags {
                memory.custody.withdraw();
            }
            memory.short_lives = if short { memory.short_lives + 1 } else { 0 };
            (memory.report.vitals, memory.report.pid, memory.last_vitals) = (None, None, None);
            (memory.report.silent_leader, memory.report.is_behind) = (None, false);
        }
        host.set_phase(Phase::Stopped);
        Ok(end)
    }

    /// Returns once the running member has held back a more useful one for some time.
    async fn until_in_the_way(&self) {
        let host = self.host;
        let is_in_the_way = async || {
            let is_held = |other: &Report| other.phase == Phase::Waiting(Waiting::HeldBack);
            host.memory.lock().others.iter().flatten().any(is_held).then_some(())?;
            let own = Member { log: host.on_disk(Disk::log).await.ok()?, ..Member::default() };
            self.standoff(own, Instant::now()).await.gives_way().then_some(())
        };
        let mut in_a_row = 0;
        while in_a_row < 3 {
            sleep(3 * POLL).await;
            in_a_row = is_in_the_way().await.map_or(0, |()| in_a_row + 1);
        }
    }
}
