//! What a supervisor shares with the other hosts, and how they ask for it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use parking_lot::Mutex;
use picket_config::{Config, HostId, Service, Tls};
use picket_mesh::{Client, Error};
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::admission::{Founding, Member};
use crate::custody::{Custody, Sighting, Trust};
use crate::disk::Disk;
use crate::wal::{Changes, Log};
use crate::{Phase, Report, Vitals, quarantine};

/// How often a supervisor looks at its member and at the other hosts.
pub const POLL: Duration = Duration::from_millis(100);

/// Within this, a live host answers from memory, and from its disk.
pub const ANSWER_DEADLINE: Duration = Duration::from_millis(500);
const DISK_DEADLINE: Duration = Duration::from_secs(3);

/// One supervisor's settings, connections and memory.
pub struct Host {
    pub config: Config,
    pub tls: Tls,
    pub client: Client,
    pub disk: Disk,
    pub memory: Mutex<Memory>,
}

#[derive(Default)]
pub struct Memory {
    pub report: Report,
    /// The other hosts' latest reports, by host index, while they answer.
    pub others: [Option<Report>; 3],
    /// The running member's last answer, however long ago. A slow disk holds answers up.
    pub last_vitals: Option<Vitals>,
    pub custody: Custody,
    pub founding: Founding,
    /// How many times in a row etcd has died soon after starting.
    pub short_lives: u32,
    pub overridden: bool,
    /// The member may be about to start, so the others must count it as running.
    pub may_start: bool,
}

impl Memory {
    pub fn member(&self, log: Option<Log>) -> Member {
        let failing = self.short_lives >= 2;
        Member { log, trust: self.custody.trust(), founding: self.founding, failing }
    }

    /// The host of etcd's leader, and the answer that named it. A member that is catching up may
    /// know none, and then another's word counts.
    pub fn leader(&self, own_host: HostId) -> Option<(HostId, Vitals)> {
        if let Some(own) = self.last_vitals.filter(|own| own.is_leader) {
            return Some((own_host, own));
        }
        let others = self.others.iter().flatten().filter_map(|report| report.vitals);
        let known = self.last_vitals.into_iter().chain(others).find(Vitals::has_leader)?;
        let leads = |host: &HostId| {
            let seen = self.report.sightings[host.index()];
            seen.is_some_and(|seen| seen.member_id == known.leader_id)
        };
        Some((HostId::ALL.into_iter().find(leads)?, known))
    }

    /// The latest answer of any host's member, while it answers.
    pub fn vitals_of(&self, host: HostId, own_host: HostId) -> Option<Vitals> {
        if host == own_host {
            self.report.vitals
        } else {
            self.others[host.index()].as_ref()?.vitals
        }
    }

    /// How far each supervisor that answers saw this host's member get.
    pub fn sightings(&self, of: HostId) -> impl Iterator<Item = Sighting> {
        let reports = self.others.iter().flatten().chain([&self.report]);
        reports.filter_map(move |report| report.sightings[of.index()])
    }

    /// The other hosts whose members could commit a write.
    pub fn healthy_others(&self) -> Vec<(HostId, Report)> {
        let reports = HostId::ALL.into_iter().zip(self.others.clone());
        reports
            .filter_map(|(host, report)| Some((host, report.filter(Report::is_healthy)?)))
            .collect()
    }
}

impl Host {
    pub fn set_phase(&self, phase: Phase) {
        let report = &mut self.memory.lock().report;
        if report.phase != phase {
            match phase {
                Phase::Waiting(_) | Phase::Failed(_) => tracing::warn!("the member is {phase}"),
                _ => tracing::info!("the member is {phase}"),
            }
            report.phase = phase;
        }
    }

    /// Runs disk work off the thread that answers the other hosts.
    pub async fn on_disk<T: Send + 'static, E: Into<anyhow::Error> + Send + 'static>(
        &self,
        work: impl FnOnce(&Disk) -> Result<T, E> + Send + 'static,
    ) -> Result<T> {
        let disk = self.disk.clone();
        spawn_blocking(move || work(&disk)).await?.map_err(Into::into)
    }

    pub async fn ask<T: DeserializeOwned>(
        &self,
        host: HostId,
        service: Service,
        path: &str,
    ) -> Option<T> {
        self.client.get_json(self.config.address(host, service), path, ANSWER_DEADLINE).await.ok()
    }

    /// Reads another host's disk, as it is now.
    pub async fn ask_member(&self, host: HostId) -> Option<Member> {
        self.memory.lock().others[host.index()].as_ref()?;
        let address = self.config.address(host, Service::StoreMesh);
        self.client.get_json(address, "/v1/member", DISK_DEADLINE).await.ok()
    }

    pub async fn ask_changes(&self, host: HostId) -> Option<Changes> {
        let address = self.config.address(host, Service::StoreMesh);
        self.client.get_json(address, "/v1/changes", DISK_DEADLINE).await.ok()
    }

    pub async fn ask_holds(&self, host: HostId, text: &str) -> bool {
        let address = self.config.address(host, Service::StoreMesh);
        let answers = host == self.config.host || self.memory.lock().others[host.index()].is_some();
        answers
            && self
                .client
                .post_json(address, "/v1/holds", &text, DISK_DEADLINE)
                .await
                .unwrap_or(false)
    }

    /// Keeps one other host's report fresh, and remembers how far its member got.
    pub async fn watch(&self, other: HostId) {
        loop {
            let report: Option<Report> = self.ask(other, Service::StoreMesh, "/v1/report").await;
            {
                let mut memory = self.memory.lock();
                if let Some(vitals) = report.as_ref().and_then(|report| report.vitals) {
                    memory.report.sightings[other.index()] = Some(vitals.sighting());
                }
                memory.others[other.index()] = report;
            }
            sleep(POLL).await;
        }
    }
}

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

pub fn router(host: Arc<Host>) -> Router {
    Router::new()
        .route("/v1/report", get(report))
        .route("/v1/member", get(member))
        .route("/v1/holds", post(holds))
        .route("/v1/changes", get(changes))
        .route(quarantine::CERTIFICATE_PATH, get(certificate))
        .route("/v1/override", post(accept_override))
        .with_state(host)
}

async fn report(State(host): State<Arc<Host>>) -> Json<Report> {
    Json(host.memory.lock().report.clone())
}

async fn member(State(host): State<Arc<Host>>) -> Answer<Member> {
    host.on_disk(Disk::check_identity).await.map_err(internal)?;
    let log = host.on_disk(Disk::log).await.map_err(internal)?;
    let memory = host.memory.lock();
    let member = memory.member(log);
    Ok(Json(if memory.may_start { Member { trust: Trust::Vouched, ..member } } else { member }))
}

async fn holds(State(host): State<Arc<Host>>, Json(text): Json<String>) -> Answer<bool> {
    host.on_disk(move |disk| disk.holds(text.as_bytes())).await.map(Json).map_err(internal)
}

async fn changes(State(host): State<Arc<Host>>) -> Answer<Changes> {
    host.on_disk(Disk::changes).await.map(Json).map_err(internal)
}

/// As it is on the disk, where etcd reads it for each connection.
async fn certificate(State(host): State<Arc<Host>>) -> Answer<String> {
    let path = host.config.files.certificate.clone();
    host.on_disk(|_| std::fs::read_to_string(path)).await.map(Json).map_err(internal)
}

async fn accept_override(State(host): State<Arc<Host>>) -> Answer<()> {
    let mut memory = host.memory.lock();
    let phase = &memory.report.phase;
    if !matches!(phase, Phase::Waiting(_)) {
        return Err((StatusCode::CONFLICT, format!("there is no wait to override: it is {phase}")));
    }
    memory.overridden = true;
    Ok(Json(()))
}

fn internal(error: anyhow::Error) -> (StatusCode, String) {
    (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}"))
}

/// Asks the three supervisors at once. The answers are in host order.
pub async fn reports(config: &Config, client: &Client) -> [Result<Report, Error>; 3] {
    let [a, b, c] = HostId::ALL.map(|host| report_of(config, client, host));
    tokio::join!(a, b, c).into()
}

/// Asks one host's supervisor about its member.
pub async fn report_of(config: &Config, client: &Client, host: HostId) -> Result<Report, Error> {
    client.get_json(config.address(host, Service::StoreMesh), "/v1/report", DISK_DEADLINE).await
}

/// Tells this host's supervisor to start its waiting member, whatever its disk has forgotten.
pub async fn override_wait(config: &Config, client: &Client) -> Result<(), Error> {
    client.post_json(config.listen(Service::StoreMesh), "/v1/override", &(), DISK_DEADLINE).await
}
