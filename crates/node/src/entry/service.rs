//! The parent's relay, and what it tells the network. It outlives each instance.

use std::net::{SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use axum::routing::get;
use axum::{Json, Router};
use picket_config::{Config, HostId, Service};
use picket_entry::Request;
use picket_log::{Filter, HolderId};
use picket_mesh::listener::{self, Port};
use picket_mesh::{Client, StatusCode};
use picket_sabotage::sabotaged;
use picket_transport::tunnel::{self, Relay, RelayOptions};
use serde_json::json;
use tokio::runtime::{self, Runtime};

use super::{keys, mover};

/// How long a parent that stops waits for the routed address to leave.
const LEAVE_WITHIN: Duration = Duration::from_secs(30);
/// Set where the host's address ends with the service, as a pod's does. Elsewhere a restart keeps
/// the connections that enter here.
const ADDRESS_ENDS: &str = "PICKET_ADDRESS_ENDS";
/// The time for a successor to take those up, and then for its resets to leave.
const RESETS_TAKE: Duration = Duration::from_secs(1);
/// How long after a relay's end its host resets no connection.
const LONGEST_HUSH: Duration = Duration::from_secs(60);
/// A relay that is alone for so many leases withdraws an anycast address.
const ANYCAST_LEASES: u32 = 3;

pub struct RelayService {
    config: Config,
    mesh: Client,
    relay: Arc<Relay>,
    runtime: Runtime,
}

impl RelayService {
    /// `None` without an `[entry]`.
    pub fn start(config: &Config) -> Result<Option<Self>> {
        if config.entry.is_none() {
            return Ok(None);
        }
        let relay = Arc::new(start_relay(config).context("cannot start the relay of `[entry]`")?);
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (context, tls) = (runtime.enter(), config.tls()?);
        let routes = keys::routes(config, relay.clone());
        tokio::spawn(picket_mesh::serve(config.listen(Service::Tunnel), &tls, routes)?);
        // A pass-through balancer may send its checks to its own address.
        let own = config.listen(Service::Entry);
        let routed = config.arrival_address(config.host).filter(|&it| it != own.ip());
        for address in routed.map(|it| (it, own.port()).into()).into_iter().chain([own]) {
            tokio::spawn(listener::serve(address, health(relay.clone()))?);
        }
        mover::start(config, &relay)?;
        drop(context);
        Ok(Some(Self { config: config.clone(), mesh: Client::new(&tls), relay, runtime }))
    }

    /// Succeeds once no relay will send anything more for `holder`, which is dead.
    pub fn recall(&self, holder: HolderId) -> Result<()> {
        if sabotaged("no_recall") {
            return Ok(());
        }
        let [first, second, third] =
            HostId::ALL.map(|host| keys::recall(&self.config, &self.mesh, host, holder));
        self.runtime.block_on(async { tokio::try_join!(first, second, third) }).map(drop)
    }

    /// Goes on passing packets until they enter at other hosts.
    pub fn stop(self) {
        let (began, is_anycast) = (Instant::now(), self.config.anycast_address().is_some());
        let is_needed = || self.relay.prepare_to_stop() || is_anycast && self.relay.is_draining();
        while is_needed() && began.elapsed() < LEAVE_WITHIN {
            sleep(Duration::from_millis(20));
        }
        if std::env::var_os(ADDRESS_ENDS).is_some() && self.config.shared_address().is_none() {
            sleep(RESETS_TAKE);
            self.relay.prepare_to_vanish();
            sleep(RESETS_TAKE);
        }
    }
}

fn start_relay(config: &Config) -> Result<Relay> {
    let (Some(outer), SocketAddr::V4(listen)) =
        (config.arrival_address(config.host), config.listen(Service::Tunnel))
    else {
        bail!("this host has no IPv4 address");
    };
    let peers = config.ports.of(Service::Peers);
    let ports: Vec<_> = [peers].into_iter().chain(config.ports.dials()).collect();
    // Connections that cannot follow an address elsewhere are soon given up, and a reset frees their peers.
    let timings = config.timings();
    let hush =
        config.shared_address().map_or(timings.offline_after.min(LONGEST_HUSH), |_| LONGEST_HUSH);
    // A host that withdraws an anycast address ends no connection, and one that keeps it loses packets.
    let cut_off_after = match config.anycast_address() {
        Some(_) => timings.offline_after.min(ANYCAST_LEASES * timings.lease),
        None => timings.offline_after,
    };
    let outer_v6 = config.shared_address_v6();
    let filter = Filter::install_for_relay(listen.port(), (outer, outer_v6), &ports, hush);
    if let Some(fault) = filter.as_ref().map_or_else(|error| Some(error.to_string()), Filter::fault)
    {
        ensure!(config.node.allow_unfenced, "cannot set up its packet filter: {fault}");
    }
    for outer in mover::addresses(config) {
        tunnel::accept_packets_for(outer).with_context(|| format!("cannot add {outer}"))?;
    }
    Ok(Relay::start(RelayOptions {
        secret: keys::secret(config)?,
        host: config.host.index(),
        hosts: Box::new({
            let config = config.clone();
            move || HostId::ALL.map(|host| config.ip(host))
        }),
        listen,
        outer,
        outer_v6,
        ports,
        routed: config.routed_address().map(|address| SocketAddrV4::new(address, peers)),
        cut_off_after,
        filter: filter.ok(),
    })?)
}

fn health(relay: Arc<Relay>) -> Port {
    let check = async move || {
        let asks = relay.request() != Request::Withdraw;
        let status = if asks { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        (status, Json(json!({ "asks": asks })))
    };
    let router = Router::new().route("/health/entry", get(check));
    Port { tls: None, router, welcomes: Arc::new(|_| Some(0)), door: Default::default() }
}
