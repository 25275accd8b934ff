//! This instance as all the API's handlers see it, and its picture of the cluster.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::{OptionFuture, join_all};
use picket_config::{Config, HostId, Machine, MemberId, Service};
use picket_format::Level;
use picket_log::{Counters, Offline, Role, Status};
use picket_mesh::listener::Door;

use crate::Member;
use crate::active::Active;
use crate::callers::Callers;
use crate::pooled::Pooled;
use crate::proto::picket::{Activity, Cluster, Host, LastKnown, Stopped, Takeover};
use crate::shared::Outage;
use crate::verdict::HealthVerdict;

/// Where the other hosts ask this one for its [`Host`].
pub const HOST_PATH: &str = "/api/host";

/// The role of a machine that runs no instance.
pub const ARBITER: &str = "arbiter";

const ACTIVITY_WITHIN: Duration = Duration::from_millis(500);
const ACTIVITY_IS_OLD_AFTER: Duration = Duration::from_secs(2);
/// Each scrape must find the measurement that the one before it began.
const ACTIVITY_COUNTS_FOR: Duration = Duration::from_secs(300);
const PUBLIC_SURVEY_AGE: Duration = Duration::from_millis(100);
const VOTERS_AGE: Duration = Duration::from_secs(2);
const VOTERS_WITHIN: Duration = Duration::from_millis(25);
const HOST_WITHIN: Duration = Duration::from_millis(900);
/// A firewall may keep hosts from each other's health ports.
const SEALED_WITHIN: Duration = Duration::from_millis(300);
/// A caller may have to wait for another's survey, and then for its own.
pub const CLUSTER_WITHIN: Duration = HOST_WITHIN.saturating_mul(2);

pub struct Instance {
    pub config: Config,
    pub member: Box<dyn Member>,
    pub mesh: picket_mesh::Client,
    pub attached: OnceLock<Active>,
    /// Of the gRPC port.
    pub door: Door,
    pub surveys: Surveys,
    pub callers: Callers,
}

/// Surveys cost the stores' time. Callers without a token have their own, and hold up no operator.
#[derive(Default)]
pub struct Surveys {
    for_operators: Pooled<Vec<Host>>,
    for_anyone: Pooled<Vec<Host>>,
    own_store: Pooled<Option<picket_store::Report>>,
    host_stores: Pooled<()>,
    others_voting: AtomicU64,
    arbiters: Pooled<Vec<Option<picket_store::Report>>>,
}

impl Instance {
    pub fn level(&self) -> Level {
        self.member.status().head.map_or(Level::OLDEST_LIVE, |head| head.level)
    }

    /// The one order in which an instance leaves. Only the lease's holder can finish the calls in
    /// progress, and whatever takes long belongs before this, while tools can still call.
    pub async fn leave(&self, give_up_lease: impl FnOnce()) {
        self.door.close().await;
        give_up_lease();
    }

    pub fn active(&self) -> Result<&Active, tonic::Status> {
        self.attached.get().ok_or_else(|| tonic::Status::unavailable("this host is not active"))
    }

    pub fn is_serving(&self, status: &Status) -> bool {
        status.role == Role::Active && self.attached.get().is_some()
    }

    pub fn verdict(&self) -> HealthVerdict {
        let is_attached = self.attached.get().is_some();
        HealthVerdict { status: self.member.status(), health: self.member.health(), is_attached }
    }

    /// The node's counts and alerts, or the last that it gave if it is slow, and a remark if those
    /// are old or missing.
    pub async fn activity(&self, verdict: &HealthVerdict) -> (Option<Activity>, Option<String>) {
        let Some(active) = self.attached.get().filter(|_| verdict.speaks_for_node()) else {
            return (None, None);
        };
        _ = tokio::time::timeout(ACTIVITY_WITHIN, active.measure_activity()).await;
        let latest = active.latest_activity().filter(|(_, age)| *age < ACTIVITY_COUNTS_FOR);
        let Some((activity, age)) = latest else {
            return (None, Some("it is slow to answer, so its alerts are not known".into()));
        };
        let remark = (age >= ACTIVITY_IS_OLD_AFTER)
            .then(|| format!("it is slow to answer, so its alerts are {} s old", age.as_secs()));
        let Counters { commits, commit_time_us, .. } = verdict.status.counters;
        (Some(Activity { commits, commit_time_us, ..activity }), remark)
    }

    pub async fn host(&self) -> Host {
        let verdict = self.verdict();
        let (reason, (activity, remark)) = (verdict.reason(), self.activity(&verdict).await);
        let (stopped, last_known) = (Stopped::of(&verdict), LastKnown::of(&verdict));
        let protects = Some(verdict.is_ready() && verdict.disk_shortfall().is_none());
        let HealthVerdict { status, health, .. } = verdict;
        let remarks = health.history.remarks().chain(health.disk.clone()).chain(health.unfenced);
        let failing = |fault| format!("a chain source keeps failing: {fault}");
        let remarks =
            remarks.chain(health.source_faults.iter().map(failing)).chain(health.undeposited);
        let remarks = remarks.chain(picket_suspects::alerts());
        let remarks = remarks.chain(health.entry.iter().flat_map(|entry| entry.remarks()));
        Host {
            role: role_name(status.role).to_owned(),
            epoch: status.head.as_ref().map_or(0, |head| head.epoch.0),
            lag_batches: status.lag_batches,
            quorum: status.quorum,
            reason: reason.unwrap_or_default() + &own_mark(&status, self.config.host),
            warnings: remarks.chain(health.warnings).chain(remark).collect(),
            eligible: status.eligible,
            version: env!("CARGO_PKG_VERSION").to_owned(),
            format_level: status.head.as_ref().map_or(0, |head| head.level.number().into()),
            reads_level: self.member.reads_level().number().into(),
            activity,
            stopped,
            last_known,
            protects,
            disk_full_in_s: health.disk_full_in.map(|time| time.as_secs()),
            entry: health.entry,
            ..self.unreachable(self.config.host, String::new())
        }
    }

    /// The cluster as it is now.
    pub async fn cluster(self: &Arc<Self>) -> Cluster {
        self.cluster_by(&self.surveys.for_operators, Duration::ZERO).await
    }

    /// The same for the health port, which shows no amount.
    pub async fn public_cluster(self: &Arc<Self>) -> Cluster {
        let mut cluster = self.cluster_by(&self.surveys.for_anyone, PUBLIC_SURVEY_AGE).await;
        for known in cluster.hosts.iter_mut().flat_map(|host| &mut host.last_known) {
            (known.incoming_sat, known.outgoing_sat) = (None, None);
        }
        cluster
    }

    async fn cluster_by(self: &Arc<Self>, pool: &Pooled<Vec<Host>>, age: Duration) -> Cluster {
        let this = self.clone();
        let survey = async move {
            let machines = Vec::from_iter(this.config.cluster.machines().iter());
            let mut answers =
                join_all(machines.iter().map(|machine| this.survey(machine.id))).await;
            picket_store::Report::note_cuts(answers.iter_mut().flat_map(|(_, store)| store));
            machines
                .into_iter()
                .zip(answers)
                .map(|(it, (instance, store))| Self::describe(it, instance, store))
                .collect()
        };
        let mut hosts = name_mark(pool.get(age, survey).await);
        crate::upgrade::remind(&mut hosts);
        let (arbiters, machines) =
            (hosts.split_off(HostId::ALL.len()), self.config.cluster.machines());
        let takeover = |takeover: picket_log::Takeover| Takeover {
            epoch: takeover.epoch.0,
            host: takeover.host,
            cause: takeover.cause.to_string(),
            at_unix_ms: takeover.at_unix_ms,
            outage_ms: takeover.outage_ms,
            in_doubt: !takeover.memory_survived,
        };
        let outage = |Outage { epoch, host, cause, at_unix_ms, outage_ms }| Takeover {
            epoch,
            host,
            cause,
            at_unix_ms,
            outage_ms: Some(outage_ms),
            in_doubt: false,
        };
        Cluster {
            outages: self.member.outages().into_iter().map(outage).collect(),
            alias: self.config.node.alias.clone(),
            network: self.config.network.name().to_owned(),
            hosts,
            arbiters,
            survives: machines
                .roster()
                .unfinished()
                .into_iter()
                .fold(machines.survives(), |layout, change| format!("{layout} For now, {change}.")),
            zone_warning: machines.warning().unwrap_or_default(),
            takeovers: self.member.takeovers().into_iter().map(takeover).collect(),
        }
    }

    pub async fn own_store(self: &Arc<Self>) -> Option<picket_store::Report> {
        let this = self.clone();
        let ask = async move { this.store(this.config.host.into()).await };
        self.surveys.own_store.get(Duration::ZERO, ask).await
    }

    /// How many of the other hosts' store members vote, whether or not their instances run. A silent
    /// host holds up no caller: that gets the count from before.
    pub async fn others_voting(self: &Arc<Self>) -> u64 {
        let this = self.clone();
        let count = async move {
            let reports =
                join_all(this.config.host.others().map(|host| this.store(host.into()))).await;
            let voting = reports.iter().flatten().filter(|it| it.is_healthy()).count();
            this.surveys.others_voting.store(voting as u64, Relaxed);
        };
        _ = tokio::time::timeout(VOTERS_WITHIN, self.surveys.host_stores.get(VOTERS_AGE, count))
            .await;
        self.surveys.others_voting.load(Relaxed)
    }

    /// What each arbiter says, if it answers.
    pub async fn arbiters(self: &Arc<Self>) -> Vec<Option<picket_store::Report>> {
        let (this, ids) = (self.clone(), self.config.cluster.arbiter_ids().to_vec());
        let ask = async move { join_all(ids.into_iter().map(|id| this.store(id))).await };
        self.surveys.arbiters.get(Duration::ZERO, ask).await
    }

    /// What a store member says, if it answers.
    async fn store(&self, id: MemberId) -> Option<picket_store::Report> {
        let report = picket_store::report_of(&self.config, &self.mesh, id);
        tokio::time::timeout(HOST_WITHIN, report).await.ok()?.ok()
    }

    async fn survey(&self, id: MemberId) -> (Option<Host>, Option<picket_store::Report>) {
        let instance = OptionFuture::from(HostId::of(id).map(|host| self.ask(host)));
        tokio::join!(instance, self.store(id))
    }

    fn describe(
        Machine { id, address, zone }: Machine,
        instance: Option<Host>,
        store: Option<picket_store::Report>,
    ) -> Host {
        let machine = instance.unwrap_or_else(|| {
            let version = store.as_ref().and_then(|it| Some(it.status.as_ref()?.version.clone()));
            let (name, address, role) = (id.to_string(), address.to_string(), ARBITER.to_owned());
            Host {
                name,
                address,
                role,
                version: version.unwrap_or_default(),
                protects: Some(true),
                ..Host::default()
            }
        });
        let store_reads_level = store.as_ref().map_or(0, |it| it.reads_level.number().into());
        let votes = store.as_ref().is_some_and(|it| it.is_healthy() && it.cut_from.count() == 0);
        let protects = machine.protects.map(|own_word| own_word && votes);
        let store = store.map_or_else(|| "unreachable".to_owned(), |store| store.to_string());
        Host { store, store_reads_level, protects, zone: zone.unwrap_or_default(), ..machine }
    }

    pub async fn ask(&self, host: HostId) -> Host {
        if host == self.config.host {
            return self.host().await;
        }
        let address = self.config.address(host, Service::NodeMesh);
        let began = Instant::now();
        let error = match self.mesh.get_json(address, HOST_PATH, HOST_WITHIN).await {
            Ok(answer) => return answer,
            Err(error) => error,
        };
        let left = HOST_WITHIN.saturating_sub(began.elapsed()).min(SEALED_WITHIN);
        let reason = crate::watch::sealed_reason(self, host, left).await;
        self.unreachable(host, reason.unwrap_or_else(|| error.to_string()))
    }

    fn unreachable(&self, host: HostId, reason: String) -> Host {
        let (name, address) =
            (host.to_string(), self.config.cluster.machines().address_of(host.into()).to_string());
        Host { name, address, role: "unreachable".to_owned(), reason, ..Host::default() }
    }
}

const OWN_MARK: &str = ". That batch is named by node/mark on ";

/// What to add to the reason if it is this host's mark that the store lacks.
fn own_mark(status: &Status, host: HostId) -> String {
    match status.offline {
        Some(Offline::StoreBehind(mark)) if status.mark == Some(mark) => {
            format!("{OWN_MARK}{host}: see \"An old store\" in the runbooks")
        }
        _ => String::new(),
    }
}

/// Only the host that has the mark knows whose it is. The others give the same reason.
fn name_mark(mut hosts: Vec<Host>) -> Vec<Host> {
    let reasons: Vec<_> = hosts.iter().map(|host| host.reason.clone()).collect();
    for host in &mut hosts {
        let says_more =
            |it: &&String| it.split_once(OWN_MARK).is_some_and(|it| it.0 == host.reason);
        if let Some(fuller) = reasons.iter().find(says_more) {
            host.reason.clone_from(fuller);
        }
    }
    hosts
}

pub fn role_name(role: Role) -> &'static str {
    match role {
        Role::Loading => "loading",
        Role::Standby => "standby",
        Role::Active => "active",
        Role::Parked => "parked",
        Role::Ended => "ended",
    }
}

/// Says why an instance could not take over now.
pub fn check_ready(host: &Host) -> Result<(), String> {
    let obstacle = if !host.reason.is_empty() {
        &host.reason
    } else if host.role != role_name(Role::Standby) || !host.quorum {
        "it is not a standby yet; try again in a moment"
    } else if !host.eligible {
        "it reaches no peer or no chain source"
    } else {
        return Ok(());
    };
    Err(format!("{} cannot take over: {obstacle}", host.name))
}

#[cfg(test)]
mod tests {
    use picket_log::{Epoch, HolderId, Mark, Sequence};

    use super::*;

    #[test]
    fn every_host_names_the_one_whose_mark_the_store_lacks() {
        let mark = Mark { epoch: Epoch(3), holder: HolderId::random(), sequence: Sequence(9) };
        let offline = Offline::StoreBehind(mark);
        let hosts = HostId::ALL.map(|host| {
            let mark = Some(mark).filter(|_| host == HostId::ALL[2]);
            let status = Status { offline: Some(offline.clone()), mark, ..Status::default() };
            Host { reason: offline.to_string() + &own_mark(&status, host), ..Host::default() }
        });
        for Host { reason, .. } in name_mark(hosts.into()) {
            assert!(reason.contains("node/mark on host-3"), "{reason}");
        }
    }
}
