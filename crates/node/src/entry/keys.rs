//! Only the cluster's present hosts can use the tunnel.
//!
//! A key is made of the seed, which an arbiter lacks, and of a relay's grant. That is given over mutual
//! TLS and soon lapses, so the seed is of no use to a machine that was replaced.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::Path;
use axum::routing::post;
use axum::{Json, Router};
use parking_lot::Mutex;
use picket_config::{Config, HostId, Service};
use picket_entry::{Defect, HOSTS};
use picket_log::HolderId;
use picket_mesh::{Bytes, Client, StatusCode};
use picket_transport::tunnel::{Access, GRANTED_FOR, Key, Relay, Tunnel};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

const RENEW_EVERY: Duration = Duration::from_secs(5);
/// A relay that is silent may have restarted, and then knows no key.
const RETRY_EVERY: Duration = Duration::from_millis(50);
const GRANT_WITHIN: Duration = Duration::from_secs(2);

/// Why each host's relay last granted no key.
pub type Refusals = Arc<Mutex<[Option<String>; HOSTS]>>;

/// A relay's answer. 0.8.0 knows only the first kind.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Granted {
    Plain([u8; 32]),
    /// From a host with a `bind`, whose peers' packets arrive for an address that the others do not know.
    At([u8; 32], Ipv4Addr),
}

pub fn secret(config: &Config) -> Result<[u8; 32]> {
    Ok(config.seed()?.derive("tunnel"))
}

/// What must be the same at both ends of a link.
fn settings(config: &Config) -> String {
    let entry = config.entry.as_ref().map(|it| (it.layout, it.address, it.translated));
    format!("{entry:?} {} {:?}", config.ports.of(Service::Peers), config.ports.dials())
}

/// What a relay answers the hosts.
pub fn routes(config: &Config, relay: Arc<Relay>) -> Router {
    let (ours, recalling) = (settings(config), relay.clone());
    let outer = config.bind.and(config.arrival_address(config.host));
    let answer = move |it| outer.map_or(Granted::Plain(it), |outer| Granted::At(it, outer));
    let grant = async move |Path((host, holder)): Path<(HostId, HolderId)>, theirs: String| {
        let differ = "the two hosts differ in `[entry]` or `[ports]`";
        (theirs == ours)
            .then(|| Json(answer(relay.grant(holder, host.index()))))
            .ok_or((StatusCode::CONFLICT, differ))
    };
    Router::new()
        .route("/grant/{host}/{holder}", post(grant))
        .route("/recall/{holder}", post(async move |Path(holder)| recalling.recall(holder)))
}

/// Succeeds once the relay of `host` will send nothing more for `holder`.
pub async fn recall(config: &Config, mesh: &Client, host: HostId, holder: HolderId) -> Result<()> {
    let (path, within) = (format!("/recall/{holder}"), config.timings().lease);
    ask(config, mesh, host, &path, within).await.map(drop)
}

/// On a new connection each time, so that each certificate is judged anew.
async fn ask(
    config: &Config,
    mesh: &Client,
    host: HostId,
    path: &str,
    within: Duration,
) -> Result<Bytes> {
    let (to, headers) = (config.address(host, Service::Tunnel), [("connection", "close".into())]);
    Ok(mesh.post_with_headers(to, path, &headers, settings(config), within).await?)
}

/// Keeps an instance's keys.
pub struct Applicant {
    config: Config,
    mesh: Client,
    secret: [u8; 32],
    holder: HolderId,
    tunnel: Arc<Tunnel>,
    refusals: Refusals,
}

impl Applicant {
    pub fn new(
        config: &Config,
        holder: HolderId,
        tunnel: Arc<Tunnel>,
        refusals: Refusals,
    ) -> Result<Arc<Self>> {
        let (mesh, secret) = (Client::new(&config.tls()?), secret(config)?);
        Ok(Arc::new(Self { config: config.clone(), mesh, secret, holder, tunnel, refusals }))
    }

    /// Keeps the key for the relay of `host`, for ever.
    pub async fn keep(self: Arc<Self>, host: HostId) {
        let (index, mut granted) = (host.index(), Instant::now());
        loop {
            let access = self.apply(host).await.inspect(|_| granted = Instant::now());
            self.refusals.lock()[index] = access.as_ref().err().map(ToString::to_string);
            if access.is_ok() || granted.elapsed() >= GRANTED_FOR {
                self.tunnel.set_access(index, access.ok());
            }
            let (asked, machine) = (Instant::now(), self.config.ip(host));
            while asked.elapsed() < RENEW_EVERY {
                sleep(RETRY_EVERY).await;
                if self.config.ip(host) != machine {
                    self.tunnel.set_access(index, None);
                }
                if self.tunnel.view().defects[index] == Some(Defect::Silent) {
                    break;
                }
            }
        }
    }

    async fn apply(&self, host: HostId) -> Result<Access> {
        let Self { config, holder, .. } = self;
        let relay = config.address(host, Service::Tunnel);
        let outer = config.arrival_address(host).context("`[entry]` needs IPv4 addresses")?;
        let path = format!("/grant/{}/{holder}", u8::from(config.host));
        let answer = ask(config, &self.mesh, host, &path, GRANT_WITHIN).await?;
        let (granted, outer) = match serde_json::from_slice(&answer)? {
            Granted::Plain(granted) => (granted, outer),
            Granted::At(granted, outer) => (granted, outer),
        };
        Ok(Access { relay, outer, key: Key::new(*holder, &self.secret, &granted) })
    }
}
