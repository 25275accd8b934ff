//! Ties the floating address to the configuration and the log.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail};
use picket_config::{Config, Service};
use picket_log::Position;
use picket_router::Item;
use picket_transport::floating::{FloatingAddress, RouteLog};

use crate::journal::Journal;

/// Where this host meets peers once it is active, and the floating address if that is it.
pub fn prepare(config: &Config) -> Result<(SocketAddr, Option<FloatingAddress>)> {
    let own = config.listen(Service::Peers);
    match config.cluster.floating_address.map(|floating| floating.ip) {
        None => Ok((own, None)),
        Some(IpAddr::V4(ip)) => Ok(((ip, own.port()).into(), Some(FloatingAddress::prepare(ip)?))),
        Some(IpAddr::V6(_)) => bail!("`cluster.floating_address` must be an IPv4 address"),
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
