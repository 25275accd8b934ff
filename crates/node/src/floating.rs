//! Ties the floating address to the configuration and the log.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, bail};
use picket_config::{Config, Service};
use picket_log::Position;
use picket_router::Item;
use picket_transport::Deathwatch;
use picket_transport::floating::{FloatingAddress, RouteLog};

use crate::journal::Journal;

/// Where this host meets peers once it is active, and the addresses that would come with the epoch.
pub fn prepare(config: &Config) -> Result<(SocketAddr, Option<FloatingAddress>)> {
    let own = config.listen(Service::Peers);
    if config.entry.is_some() {
        let inner = crate::entry::inner_addresses(config);
        return Ok((
            own,
            Some(FloatingAddress::behind_tunnel(&inner, config.node.resume_sessions)?),
        ));
    }
    match config.cluster.floating_address.map(|floating| floating.ip) {
        None => Ok((own, None)),
        Some(IpAddr::V4(ip)) => {
            let floating = FloatingAddress::prepare(ip, config.node.resume_sessions)?;
            Ok(((ip, own.port()).into(), Some(floating)))
        }
        Some(IpAddr::V6(_)) => bail!("`cluster.floating_address` must be an IPv4 address"),
    }
}

/// For the parent: refuses a host that could not be reached if it took over.
pub fn check(config: &Config) -> Result<()> {
    config.check_floating_certificate()?;
    let own = config.listen(Service::Peers);
    let ip = config.cluster.floating_address.map_or(own.ip(), |floating| floating.ip);
    picket_transport::try_port((ip, own.port()).into())
        .context("free the port for peers, or change `ports.peers`")
}

/// For the parent: sees that its `instance` falls silent as it dies, and tells when it has `stopped`.
pub fn watch(
    config: &Config,
    instance: u32,
    stopped: impl FnOnce() + Send + 'static,
) -> Result<Deathwatch> {
    Ok(Deathwatch::start(instance, (address(config), config.node.resume_sessions), stopped)?)
}

/// The floating address, if it is one that [`prepare`] takes.
pub fn address(config: &Config) -> Option<Ipv4Addr> {
    match config.cluster.floating_address?.ip {
        IpAddr::V4(ip) => Some(ip),
        IpAddr::V6(_) => None,
    }
}

impl RouteLog for Journal {
    fn append(&self, record: &[u8]) -> Position {
        Journal::append(self, &Item::Endpoints(record.to_vec()))
    }

    fn hurry(&self) {
        self.log.hurry();
    }
}
