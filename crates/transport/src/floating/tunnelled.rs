//! Connections behind the [tunnel](crate::tunnel), whose inner addresses move with the epoch.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use picket_log::{Position, Time};
use rand::seq::{IndexedRandom, IteratorRandom};

use super::routes::{Record, Route};
use super::{Floating, Passages};
use crate::tunnel::{StandIns, Tunnel, Voucher, is_stand_in};

/// The tunnel of an epoch, and what its connections must know of it.
pub struct Carrier {
    /// Its paths are those of the inner addresses, in their order.
    pub tunnel: Arc<Tunnel>,
    /// The ports that relays keep for our dials.
    pub dial_ports: RangeInclusive<u16>,
    /// The length of the lease.
    pub lease: Duration,
}

pub(super) struct Tunnelled {
    pub carrier: Carrier,
    pub passages: Mutex<Passages>,
    changes: AtomicU64,
    /// For the predecessor's connections, until packets pass. Those that are reset show a move too.
    pub inherited: Mutex<Vec<Voucher>>,
}

impl Tunnelled {
    pub fn new(carrier: Carrier, inner: &[Ipv4Addr]) -> Self {
        let passages = Passages::dark(inner, Time::now()).into();
        Self { carrier, passages, changes: 1.into(), inherited: Mutex::default() }
    }

    pub fn stand_ins(&self) -> &StandIns {
        self.carrier.tunnel.stand_ins()
    }

    pub fn vouch(&self, route: Route) -> Option<Voucher> {
        let ours = SocketAddrV4::new(route.inner?, route.local_port);
        Some(self.carrier.tunnel.vouch(ours, route.remote))
    }

    /// Returns whether a passage has changed.
    pub fn follow(&self) -> bool {
        let (paths, mut passages) = (self.carrier.tunnel.paths(), self.passages.lock());
        let before = passages.clone();
        passages.follow(&paths, self.carrier.lease, Time::now());
        if passages.open().next().is_some() {
            self.inherited.lock().clear();
        }
        self.changes.fetch_add((*passages != before).into(), SeqCst);
        *passages != before
    }
}

impl Floating {
    /// Whether its connections are behind the tunnel.
    pub fn is_tunnelled(&self) -> bool {
        self.0.shared.tunnelled.is_some()
    }

    /// Whether peers over IPv6 are too.
    pub fn carries_ipv6(&self) -> bool {
        self.0.shared.tunnelled.as_ref().is_some_and(|it| it.stand_ins().are_used())
    }

    /// What a socket at our address takes for the peer at `address`, if it can reach that.
    pub(crate) fn remote_for(&self, address: SocketAddr) -> Option<SocketAddrV4> {
        match address {
            SocketAddr::V4(address) => Some(address).filter(|it| !is_stand_in(*it.ip())),
            SocketAddr::V6(address) => {
                let tunnelled = self.0.shared.tunnelled.as_ref().filter(|_| self.carries_ipv6())?;
                Some(SocketAddrV4::new(tunnelled.stand_ins().of(*address.ip()), address.port()))
            }
        }
    }

    /// The reverse of that.
    pub(crate) fn real_address(&self, remote: SocketAddr) -> SocketAddr {
        let (SocketAddr::V4(seen), Some(tunnelled)) = (remote, &self.0.shared.tunnelled) else {
            return remote;
        };
        tunnelled.stand_ins().real(*seen.ip()).map_or(remote, |real| (real, seen.port()).into())
    }

    /// As [`Tunnel::vouch`].
    pub(crate) fn vouch(&self, ours: SocketAddrV4, theirs: SocketAddrV4) -> Option<Voucher> {
        Some(self.0.shared.tunnelled.as_ref()?.carrier.tunnel.vouch(ours, theirs))
    }

    /// As [`Tunnel::is_translated`].
    pub(crate) fn is_translated(&self) -> bool {
        self.0.shared.tunnelled.as_ref().is_some_and(|it| it.carrier.tunnel.is_translated())
    }

    /// A position that follows all that has been logged, and that commits soon.
    pub(crate) fn mark_log(&self) -> Position {
        let position = self.record(Record::Forgotten(Vec::new()));
        self.hurry_log();
        position
    }

    /// The addresses of our sockets behind the tunnel. There are none on a segment.
    pub(crate) fn inner_addresses(&self) -> &[Ipv4Addr] {
        if self.is_tunnelled() { self.0.shared.packets.addresses() } else { &[] }
    }

    /// The passages, if they have changed since this was last called with `seen`.
    pub(crate) fn changed_passages(&self, seen: &mut u64) -> Option<Passages> {
        let tunnelled = self.0.shared.tunnelled.as_ref()?;
        let changes = tunnelled.changes.load(SeqCst);
        (std::mem::replace(seen, changes) != changes).then(|| tunnelled.passages.lock().clone())
    }

    /// Where a dial to `remote` comes from, behind the tunnel.
    ///
    /// Dials are spread over the entries, so that a lost host ends only its share. They avoid the
    /// ports of a connection that the peer may still hold: its kernel would ignore the first SYN.
    pub(crate) fn source_for(&self, remote: SocketAddrV4) -> Option<SocketAddrV4> {
        let (shared, rng) = (&self.0.shared, &mut rand::rng());
        let Tunnelled { carrier, passages, .. } = shared.tunnelled.as_ref()?;
        let passages = passages.lock().clone();
        let open = passages.for_dials().choose(rng).or_else(|| passages.open().choose(rng));
        let inner = open.or_else(|| shared.packets.addresses().choose(rng).copied());
        let routes = shared.routes.lock();
        let is_free = |&local_port: &u16| !routes.lists(Route { inner, local_port, remote });
        let free = carrier.dial_ports.clone().filter(is_free).choose(rng);
        Some(SocketAddrV4::new(inner?, free.or_else(|| carrier.dial_ports.clone().choose(rng))?))
    }
}
