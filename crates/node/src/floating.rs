//! Ties the floating address to the configuration and the log.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, bail};
use picket_config::{Config, Service};
use picket_log::{Cause, Position};
use picket_router::Item;
use picket_transport::floating::{Floating, FloatingAddress, RouteLog};

use crate::active::Active;
use crate::journal::Journal;

/// Where this host meets peers once it is active, and the floating address if that is it.
pub fn prepare(config: &Config) -> Result<(SocketAddr, Option<FloatingAddress>)> {
    let own = config.listen(Service::Peers);
    match config.cluster.floating_address.map(|floating| floating.ip) {
        None => Ok((own, None)),
        Some(IpAddr::V4(ip)) => {
            let floating = FloatingAddress::prepare(ip, config.node.resume_sessions)?;
            Ok(((ip, own.port()).into(), Some(floating)))
        }
        Some(IpAddr::V6(_)) => bail!("`cluster.floating_address` must be an IPv4 address"),
    }
}

impl Active {
    /// Brings the peers' sessions to rest, and then gives up the lease. Returns at once.
    pub fn hand_over(&self, cause: Cause, to: Option<String>) {
        let Self { floating, journal, .. } = self.clone();
        std::thread::spawn(move || {
            floating.iter().for_each(Floating::leave);
            journal.log.hand_over(cause, to.as_deref());
        });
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
