//! Connections that have no claim on the node, and which of them gives way when room runs out.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv6Addr};
use std::time::Instant;

use crate::ConnId;

#[derive(Default)]
pub struct Crowd {
    by_arrival: BTreeMap<(Instant, ConnId), IpAddr>,
    per_source: HashMap<IpAddr, usize>,
}

/// The connection that should give way first.
pub struct Surplus {
    pub conn: ConnId,
    pub arrived: Instant,
    /// How many connections its source has.
    pub from_source: usize,
}

impl Crowd {
    pub fn len(&self) -> usize {
        self.by_arrival.len()
    }

    pub fn count_from(&self, address: IpAddr) -> usize {
        self.per_source.get(&source_of(address)).copied().unwrap_or(0)
    }

    pub fn add(&mut self, arrived: Instant, conn: ConnId, address: IpAddr) {
        let source = source_of(address);
        self.by_arrival.insert((arrived, conn), source);
        *self.per_source.entry(source).or_default() += 1;
    }

    /// Does nothing for a connection that is not in the crowd.
    pub fn remove(&mut self, arrived: Instant, conn: ConnId) {
        let Some(source) = self.by_arrival.remove(&(arrived, conn)) else { return };
        match self.per_source.get_mut(&source) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.per_source.remove(&source)),
        }
    }

    /// The oldest connection of the source that has the most.
    pub fn surplus(&self) -> Option<Surplus> {
        let most = *self.per_source.values().max()?;
        let (&(arrived, conn), _) =
            self.by_arrival.iter().find(|(_, source)| self.per_source[source] == most)?;
        Some(Surplus { conn, arrived, from_source: most })
    }
}

/// An IPv6 site has a whole /64 to call from.
fn source_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
