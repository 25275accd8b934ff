//! Peers' way into a routed network: the parent's relay, and the instance's tunnel to all three.

mod keys;
mod move_command;
mod mover;
mod service;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use picket_api::proto::picket as api;
use picket_config::{Config, HostId, Service};
use picket_entry::{Defect, Layout, Options};
use picket_format::{BelowLevel, ClusterLevel, Level};
use picket_log::Log;
use picket_transport::tunnel::{self, Tunnel};
use tokio::runtime::Handle;

use self::keys::Refusals;
pub use self::service::RelayService;

/// After this the active hands over all the same, and its parent goes on waiting.
const VACATED_WITHIN: Duration = Duration::from_secs(10);

/// An instance's tunnel, if the cluster has an `[entry]`.
#[derive(Clone, Default)]
pub struct Entry {
    pub tunnel: Option<Arc<Tunnel>>,
    refusals: Refusals,
}

impl Entry {
    /// Begins to greet the relays, so that a takeover has nothing to find out.
    pub fn start(config: &Config, holder: picket_log::HolderId, runtime: &Handle) -> Result<Self> {
        let Some(layout) = layout(config) else { return Ok(Self::default()) };
        let (own, timings) = (config.host.index(), config.timings());
        let options =
            Options { layout, own, lease: timings.lease, lost_after: timings.offline_after };
        let port = config.ports.of(Service::Peers);
        let tunnel = Arc::new(Tunnel::start(config.ip(config.host), port, options)?);
        config.shared_address_v6().into_iter().for_each(|address| tunnel.carry_ipv6(address));
        let entry = Self { tunnel: Some(tunnel.clone()), ..Self::default() };
        let applicant = keys::Applicant::new(config, holder, tunnel, entry.refusals.clone())?;
        HostId::ALL.into_iter().for_each(|host| drop(runtime.spawn(applicant.clone().keep(host))));
        Ok(entry)
    }

    /// Begins to carry the packets of `log`'s epoch.
    pub fn open(&self, config: &Config, log: &Log) -> Result<Option<Arc<Tunnel>>> {
        let Some(tunnel) = &self.tunnel else { return Ok(None) };
        check_level(config, log.level())?;
        tunnel.open(log.epoch(), log.gate()).context("cannot open the tunnel to the relays")?;
        Ok(Some(tunnel.clone()))
    }

    /// Asks for a move of the routed or anycast address. With no `host`, the latter is at all again.
    pub fn move_to(&self, config: &Config, host: Option<HostId>) -> Result<()> {
        let tunnel = config.shared_address().and(self.tunnel.as_ref());
        let tunnel = tunnel.context("the cluster has no routed address")?;
        let Some(host) = host else {
            return config.anycast_address().map(|_| tunnel.spread()).context("name a host");
        };
        tunnel.move_to(host.index()).map_err(|defect| {
            anyhow!("peers cannot enter at {host}: {}", self.explain(host, defect))
        })
    }

    /// Waits for the routed address to leave this host, which stops.
    pub fn vacate(&self) {
        let began = Instant::now();
        while self.tunnel.as_ref().is_some_and(|it| it.prepare_to_stop())
            && began.elapsed() < VACATED_WITHIN
        {
            sleep(Duration::from_millis(5));
        }
    }

    /// What the API shows.
    pub fn show(&self, is_active: bool) -> Option<api::Entry> {
        let (view, entered) = self.tunnel.as_ref().map(|it| (it.view(), it.entered()))?;
        let hosts = HostId::ALL.map(|host| api::EntryHost {
            name: host.to_string(),
            asks: view.asking[host.index()],
            carries: view.carrying[host.index()],
            packets: entered[host.index()],
            defect: view.defects[host.index()].map(|it| self.explain(host, it)).unwrap_or_default(),
        });
        let moving_ms = view.moving_for.map(|span| span.as_millis() as u64);
        Some(api::Entry {
            hosts: hosts.into(),
            is_active,
            moving_ms,
            slow_moves: view.slow_moves,
            hears_knocks: view.hears_knocks,
        })
    }

    fn explain(&self, host: HostId, defect: Defect) -> String {
        match (defect, &self.refusals.lock()[host.index()]) {
            (Defect::Silent, Some(refusal)) => format!("its relay grants no key: {refusal}"),
            (Defect::Silent, None) => {
                "its relay does not answer at the UDP port `ports.tunnel`".into()
            }
            (Defect::Narrow, _) => {
                "the network drops packets of 1,380 bytes to or from its relay".into()
            }
            (Defect::NoUplink, _) => "it reaches no peer".into(),
            (Defect::CallersOnly, _) => "it reaches no peer, except those that call it".into(),
            (Defect::Stalled, _) => {
                "packets, or the large ones, were lately lost between it and most of its peers"
                    .into()
            }
            (Defect::Lossy, _) => "it lately lost many packets to or from peers".into(),
            (Defect::LossyLink, _) => "many packets are lost between it and other hosts".into(),
            (Defect::Stopping, _) => "its service is stopping".into(),
        }
    }
}

/// Release 0.8.0 could not take over connections over IPv6.
pub fn check_level(config: &Config, level: &ClusterLevel) -> Result<(), BelowLevel> {
    config.shared_address_v6().map_or(Ok(()), |_| level.require(Level::FOUR, "`entry.address_v6`"))
}

/// The addresses of the active's sockets: none without an `[entry]`.
pub fn inner_addresses(config: &Config) -> Vec<Ipv4Addr> {
    layout(config).map(tunnel::inner_addresses).unwrap_or_default()
}

fn layout(config: &Config) -> Option<Layout> {
    use picket_config::Layout::{Anycast, Own, Proxy, Routed};
    config.entry.as_ref().map(|entry| match entry.layout {
        Routed => Layout::Routed { is_translated: entry.translated },
        Anycast => Layout::Anycast,
        Proxy | Own => Layout::Fixed,
    })
}
