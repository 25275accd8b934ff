//! While the member is stopped: gathers the facts, and carries out what `admission` decides.

use std::net::TcpListener;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use picket_config::Service;
use tokio::join;
use tokio::time::sleep;

use super::Supervisor;
use crate::admission::{self, Founding, Member, Standoff, Step};
use crate::custody::Trust;
use crate::disk::Disk;
use crate::etcd::Entry;
use crate::membership::Quorum;
use crate::mesh::{ANSWER_DEADLINE, POLL};
use crate::quarantine::Quarantine;
use crate::raft::Message;
use crate::wal::Log;
use crate::{Grounds, Phase, survey};

/// A holder's word costs the absent member its seat, so comparing the three logs gets this long first.
const HOLDER_DELAY: Duration = Duration::from_millis(1500);

/// More elections than two members hold without an acknowledged write.
const TERM_LEAP: u64 = 1000;

pub struct Admitted {
    pub grounds: Grounds,
    pub entry: Entry,
    pub log: Option<Log>,
    pub quarantine: Option<Quarantine>,
    /// The term to which the partner was moved on.
    pub raised_to: Option<u64>,
}

struct Decision {
    step: Step,
    quorum: Option<Quorum>,
    raised_to: Option<u64>,
}

impl Supervisor<'_> {
    /// Takes one step towards starting. `None` asks for another.
    pub(super) async fn try_admission(&mut self, stopped_at: Instant) -> Result<Option<Admitted>> {
        let host = self.host;
        let own = self.inspect().await?;
        let admit = |grounds| Admitted {
            grounds,
            entry: Entry::rejoin(&host.config),
            log: own.log,
            quarantine: None,
            raised_to: None,
        };
        let vouched = own.trust == Trust::Vouched && own.log.is_some();
        if vouched && !own.failing && !self.seat_in_doubt {
            return Ok(Some(admit(Grounds::Vouched)));
        }

        let Decision { step, mut quorum, raised_to } = self.decide(own, stopped_at).await?;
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
                return Ok(Some(Admitted { entry, raised_to, ..admit(grounds) }));
            }
            Step::Quarantine(absent) => {
                let quarantine = Some(Quarantine::prepare(host, absent).await?);
                host.on_disk(move |disk| disk.set_eviction(Some(absent))).await?;
                return Ok(Some(Admitted { quarantine, raised_to, ..admit(Grounds::Holder) }));
            }
            Step::Replace => {
                let entry = self.replace(quorum.as_mut().expect("needs a quorum")).await?;
                return Ok(Some(Admitted { entry, log: None, ..admit(Grounds::Learner) }));
            }
            Step::RaiseTerm(..) => unreachable!("it is part of deciding"),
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

    /// Others count on a stopped member staying stopped. So a start is announced, and then decided
    /// again. Of two supervisors that do so at once, at least one sees the other.
    async fn decide(&self, own: Member, stopped_at: Instant) -> Result<Decision> {
        let host = self.host;
        let (mut announced, mut raised_to) = (false, None);
        loop {
            let decision = self.survey(own, stopped_at, raised_to).await;
            let raises = matches!(decision.step, Step::RaiseTerm(..));
            if announced && matches!(decision.step, Step::Wait(_)) {
                // If each saw the other, they must not try again in step.
                host.memory.lock().may_start = false;
                sleep(POLL * host.config.host.index() as u32).await;
            }
            if !raises && (announced || !decision.step.starts()) {
                return Ok(decision);
            }
            (announced, host.memory.lock().may_start) = (true, true);
            if let Step::RaiseTerm(partner, log) = decision.step {
                let term = *raised_to.get_or_insert_with(|| fresh_term([own.log, Some(log)]));
                let cluster_id = host.on_disk(Disk::changes).await?.cluster_id;
                let raised =
                    Message::raise_term(log.member_id, term).send(host, partner, cluster_id);
                raised.await.with_context(|| format!("cannot move {partner} on to a new term"))?;
                sleep(POLL / 2).await;
            }
            if raises
                || matches!(
                    decision.step,
                    Step::StartWithout(_, Grounds::Holder) | Step::Quarantine(_)
                )
            {
                sleep(HOLDER_DELAY.saturating_sub(stopped_at.elapsed())).await;
            }
        }
    }

    async fn survey(&self, own: Member, stopped_at: Instant, raised_to: Option<u64>) -> Decision {
        let host = self.host;
        // A founder that has agreed keeps its seat, though the other two may be ahead of it.
        let quorum = match own.founding {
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
            None => {
                let facts = Standoff { raised_to, ..self.standoff(own, stopped_at).await };
                admission::without_quorum(&facts)
            }
        };
        Decision { step, quorum, raised_to }
    }

    pub(super) async fn standoff(&self, own: Member, stopped_at: Instant) -> Standoff {
        let host = self.host;
        // With a silent host, the survey that comes before the announcement takes this long itself.
        let is_due = stopped_at.elapsed() + ANSWER_DEADLINE > HOLDER_DELAY;
        let ask_holder = own.trust != Trust::Vouched && is_due;
        let holder = async { if ask_holder { survey::holder(host).await } else { None } };
        let (others, holder) = join!(survey::others(host), holder);
        let overridden = host.memory.lock().overridden;
        Standoff { host: host.config.host, own, others, holder, raised_to: None, overridden }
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

/// A term that the absent member has not reached. The clock outdoes even a leap that these logs forgot.
fn fresh_term(logs: [Option<Log>; 2]) -> u64 {
    let now_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    logs.into_iter().flatten().map(|log| log.term + TERM_LEAP).fold(now_ms, u64::max)
}
