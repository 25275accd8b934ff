//! The supervisor's loop: wait for admission, run etcd, note what it left on the disk.

use std::future::pending;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use picket_config::{Config, Service};
use semver::Version;
use tokio::time::sleep;
use tokio::{join, select};

use crate::admission::{self, Founding, Member, Standoff, Step};
use crate::custody::Trust;
use crate::disk::Disk;
use crate::etcd::{self, Entry};
use crate::membership::Quorum;
use crate::mesh::{self, ANSWER_DEADLINE, Host, POLL};
use crate::quarantine::{self, Quarantine};
use crate::wal::Log;
use crate::{Grounds, Phase, Report, Waiting, leadership, running, seat, survey, version};

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// A member that dies sooner than this may be in a loop.
const SHORT_LIFE: Duration = Duration::from_secs(5);

/// A holder's word costs the absent member its seat, so comparing the three logs gets this long first.
const HOLDER_DELAY: Duration = Duration::from_millis(1500);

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

struct Admitted {
    grounds: Grounds,
    entry: Entry,
    log: Option<Log>,
    quarantine: Option<Quarantine>,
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
        let Admitted { grounds, entry, log, quarantine } = loop {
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
            () = seat::hold(host, log, grounds) => End::Removed,
            () = Box::pin(self.until_in_the_way()) => End::GaveWay,
            () = Box::pin(quarantine_ends) => End::LeftQuarantine,
            never = Box::pin(running::tend(host)) => match never {},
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
        let still_lacks_head = quarantine.is_some() && !quarantine::has_caught_up(host);
        self.seat_in_doubt = status.code().is_some() || end == End::Removed;
        self.crashes = if short && self.seat_in_doubt { self.crashes + 1 } else { 0 };
        {
            let mut memory = host.memory.lock();
            memory.custody.exited(log.unwrap_or(None));
            if was_swapped || still_lacks_head && trust_before == Trust::Forgot {
                memory.custody.condemn();
            } else if end == End::GaveWay || still_lacks_head {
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

    /// Takes one step towards starting. `None` asks for another.
    async fn try_admission(&mut self, stopped_at: Instant) -> Result<Option<Admitted>> {
        let host = self.host;
        let own = self.inspect().await?;
        let admit = |grounds| Admitted {
            grounds,
            entry: Entry::rejoin(&host.config),
            log: own.log,
            quarantine: None,
        };
        let vouched = own.trust == Trust::Vouched && own.log.is_some();
        if vouched && !own.failing && !self.seat_in_doubt {
            return Ok(Some(admit(Grounds::Vouched)));
        }

        // A founder that has agreed keeps its seat, though the other two may be ahead of it.
        let mut quorum = match own.founding {
            Founding::Agreed if self.crashes == 0 => None,
            _ => survey::quorum(host).await,
        };
        let step = match &quorum {
            Some(_) if self.crashes >= 2 => Step::Replace,
            Some(quorum) => {
                let seats = quorum.roster.seats(&host.config);
                let sightings = Vec::from_iter(host.memory.lock().sightings(host.config.host));
                admission::with_quorum(own, &seats, &sightings)
            }
            None => self.without_quorum(own, stopped_at).await,
        };
        // The survey took time, and the step holds only for the disk that it was about.
        if host.on_disk(Disk::log).await? != own.log {
            return Ok(None);
        }
        match step {
            Step::Start(Grounds::Founding) => {
                return Ok(Some(Admitted { entry: Entry::Found, ..admit(Grounds::Founding) }));
            }
            Step::Start(grounds) | Step::StartWithout(_, grounds) => {
                let entry = match own.log {
                    Some(_) => Entry::rejoin(&host.config),
                    None => self.borrow_roster().await?,
                };
                if let Step::StartWithout(absent, _) = step {
                    host.on_disk(move |disk| disk.set_eviction(Some(absent))).await?;
                }
                return Ok(Some(Admitted { entry, ..admit(grounds) }));
            }
            Step::Quarantine(absent) => {
                let quarantine = Some(Quarantine::prepare(host, absent).await?);
                host.on_disk(move |disk| disk.set_eviction(Some(absent))).await?;
                return Ok(Some(Admitted { quarantine, ..admit(Grounds::Holder) }));
            }
            Step::Replace => {
                let entry = self.replace(quorum.as_mut().expect("needs a quorum")).await?;
                return Ok(Some(Admitted { entry, log: None, ..admit(Grounds::Learner) }));
            }
            Step::AgreeToFound => host.memory.lock().founding = Founding::Agreed,
            Step::StandAside => host.memory.lock().custody.withdraw(),
            Step::Wait(reason) => host.set_phase(Phase::Waiting(reason)),
        }
        Ok(None)
    }

    /// Reads the disk, once no etcd can be writing to it.
    async fn inspect(&self) -> Result<Member> {
        let host = self.host;
        for service in [Service::EtcdClient, Service::EtcdPeer] {
            let address = host.config.listen(service);
            TcpListener::bind(address).with_context(|| {
                format!("cannot listen on {address} (is the system's own etcd.service running?)")
            })?;
        }
        host.on_disk(Disk::claim).await?;
        let log = host.on_disk(Disk::log).await?;
        // Founding writes one entry for each member, in term 1. Any more took an election.
        let unused = log.is_none_or(|log| log.term <= 1);
        let asked = unused && host.on_disk(Disk::is_founding).await?;
        let mut memory = host.memory.lock();
        memory.custody.inspected(log);
        memory.founding = match memory.founding {
            _ if !asked => Founding::No,
            Founding::No => Founding::Asked,
            further => further,
        };
        Ok(memory.member(log))
    }

    /// A start that counts on another member staying stopped is announced, and then decided again.
    /// Of two supervisors that do so at once, at least one sees the other.
    async fn without_quorum(&self, own: Member, stopped_at: Instant) -> Step {
        let decide = async || admission::without_quorum(&self.standoff(own, stopped_at).await);
        let step = decide().await;
        if step != Step::Start(Grounds::SafePartner) {
            return step;
        }
        self.host.memory.lock().may_start = true;
        decide().await
    }

    async fn standoff(&self, own: Member, stopped_at: Instant) -> Standoff {
        let host = self.host;
        let ask_holder = own.trust != Trust::Vouched && stopped_at.elapsed() > HOLDER_DELAY;
        let holder = async { if ask_holder { survey::holder(host).await } else { None } };
        let (others, holder) = join!(survey::others(host), holder);
        let overridden = host.memory.lock().overridden;
        Standoff { host: host.config.host, own, others, holder, overridden }
    }

    /// The disk is set aside only after its member has left, so that a failure between loses nothing.
    async fn replace(&mut self, quorum: &mut Quorum) -> Result<Entry> {
        let host = self.host;
        host.memory.lock().custody.condemn();
        quorum.evict(&host.config, host.config.host).await?;
        host.on_disk(Disk::set_member_aside).await?;
        self.crashes = 0;
        quorum.add_learner(&host.config).await
    }

    /// For an empty disk that an operator has let take its old seat.
    async fn borrow_roster(&self) -> Result<Entry> {
        // The member that was overridden first may still be starting, and show lists from its past.
        let (host, config) = (self.host, &self.host.config);
        for other in config.host.others().repeat(10) {
            let earlier = survey::roster(host, other).await.map(|roster| roster.seats(config));
            sleep(ANSWER_DEADLINE).await;
            let roster = survey::roster(host, other).await;
            if let Some(roster) = roster.filter(|roster| Some(roster.seats(config)) == earlier) {
                return Ok(roster.entry(config));
            }
        }
        self.host.memory.lock().overridden = false;
        anyhow::bail!(
            "the disk is empty and no other member runs; override on a host with data first"
        )
    }
}
