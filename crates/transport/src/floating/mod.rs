//! An address that moves with the epoch, and frees the peers of a host that went silent.
//!
//! Many peers refuse a second connection from a node id while they still hold the first. A host
//! that loses power never closes that first one. So the active logs each connection's [`Routes`],
//! and its successor takes over the address and sends a bare ACK on each. The peer answers with its
//! true sequence numbers, our kernel knows no such connection and resets it, and the peer is free.

mod device;
mod keeper;
mod packets;
mod routes;

use std::collections::BTreeSet;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crossbeam_channel::{Sender, unbounded};
use mio::Waker;
use parking_lot::Mutex;
use picket_log::{Gate, Position};

use device::Device;
use keeper::{Keeper, Notice};
use packets::Packets;
pub use routes::{BadRecord, Routes};
use routes::{Record, Route, RouteId};

/// Many peers may share an IP address. A dial to one frees at most this many.
const FREED_PER_DIAL: usize = 4;

/// Where the floating address keeps its records. A successor passes them to [`Routes::apply`].
pub trait RouteLog: Send + Sync {
    /// Appends a record to the fenced log.
    fn append(&self, record: &[u8]) -> Position;
    /// Output is waiting for what was appended.
    fn hurry(&self);
}

/// A floating address that this instance is ready to claim. It sends nothing.
pub struct FloatingAddress {
    device: Device,
    packets: Packets,
}

/// A floating address under an epoch: on this host while the gate is open, and gone otherwise.
#[derive(Clone)]
pub struct Floating(Arc<Owner>);

/// Stops the keeper when the last handle goes.
struct Owner {
    shared: Arc<Shared>,
    notices: Sender<Notice>,
}

struct Shared {
    routes: Mutex<Routes>,
    /// The predecessor's connections that have had no ACK yet.
    inherited: Mutex<BTreeSet<(SocketAddrV4, u16)>>,
    packets: Packets,
    log: Box<dyn RouteLog>,
    claimed: AtomicBool,
    wakers: Mutex<Vec<Arc<Waker>>>,
}

/// A connection's entry in the log. Dropping it has the peer's end reset, then removes the entry.
pub(crate) struct LoggedRoute {
    id: RouteId,
    position: Position,
    closed_by_peer: bool,
    notices: Sender<Notice>,
}

impl FloatingAddress {
    /// Opens the device and the sockets that claiming takes, so that a missing privilege or a wrong
    /// address is reported at start and not in a takeover.
    pub fn prepare(address: Ipv4Addr) -> io::Result<Self> {
        let explain = |error: io::Error| {
            let advice = match error.kind() {
                io::ErrorKind::PermissionDenied => {
                    "; the node needs CAP_NET_ADMIN, CAP_NET_RAW and access to /dev/net/tun"
                }
                _ => "",
            };
            let message = format!("cannot use the floating address {address}: {error}{advice}");
            io::Error::new(error.kind(), message)
        };
        Ok(Self {
            packets: Packets::open(address).map_err(explain)?,
            device: Device::create(address).map_err(explain)?,
        })
    }

    /// Holds the address whenever `gate` is open, and resets the connections in `inherited`.
    pub fn claim(
        self,
        gate: Gate,
        inherited: Routes,
        log: impl RouteLog + 'static,
    ) -> io::Result<Floating> {
        let (notices, inbox) = unbounded();
        let shared = Arc::new(Shared {
            inherited: Mutex::new(
                inherited.iter().map(|(_, r)| (r.remote, r.local_port)).collect(),
            ),
            routes: Mutex::new(inherited),
            packets: self.packets,
            log: Box::new(log),
            claimed: AtomicBool::new(false),
            wakers: Mutex::default(),
        });
        let keeper = Keeper::new(self.device, gate, shared.clone(), notices.clone());
        std::thread::Builder::new().name("floating".into()).spawn(move || keeper.run(&inbox))?;
        Ok(Floating(Arc::new(Owner { shared, notices })))
    }
}

impl Floating {
    /// Whether the address is on this host now.
    pub fn is_claimed(&self) -> bool {
        self.0.shared.claimed.load(Ordering::Acquire)
    }

    /// Appends an image of all routes, for a checkpoint, and returns its size in bytes.
    pub fn append_image(&self) -> u64 {
        let routes = self.0.shared.routes.lock();
        let image = routes.image().encode();
        self.0.shared.log.append(&image);
        image.len() as u64
    }

    pub(crate) fn wake_when_claimed(&self, waker: Arc<Waker>) {
        self.0.shared.wakers.lock().push(waker);
    }

    /// Resets the predecessor's connections with `address` ahead of their turn, so that a dial that
    /// follows finds the peer free. A peer that called has the same IP address and another port.
    pub(crate) fn free_peer_at(&self, address: SocketAddr, gate: &Gate) {
        let SocketAddr::V4(address) = address else { return };
        let on_port = |port| SocketAddrV4::new(*address.ip(), port);
        let mut inherited = self.0.shared.inherited.lock();
        let mut due = Vec::new();
        for (first, last) in [(address, address), (on_port(0), on_port(u16::MAX))] {
            let found = inherited.extract_if((first, 0)..=(last, u16::MAX), |_| true);
            due.extend(found.take(FREED_PER_DIAL - due.len()));
        }
        drop(inherited);
        for (remote, local_port) in due {
            // The keeper repeats what is not sent here.
            if let Some(pass) = gate.enter() {
                _ = self.0.shared.packets.provoke(pass, Route { local_port, remote });
            }
        }
    }

    /// Returns `None` for an IPv6 peer, whose connection does not use the floating address.
    pub(crate) fn log_route(&self, local_port: u16, remote: SocketAddr) -> Option<LoggedRoute> {
        let SocketAddr::V4(remote) = remote else { return None };
        let shared = &self.0.shared;
        let mut routes = shared.routes.lock();
        let id = routes.unused_id();
        let position = shared.record(&mut routes, Record::Opened(id, Route { local_port, remote }));
        drop(routes);
        shared.log.hurry();
        Some(LoggedRoute { id, position, closed_by_peer: false, notices: self.0.notices.clone() })
    }
}

impl Shared {
    /// Appending under the lock keeps the log in the order of the changes, images included.
    fn record(&self, routes: &mut Routes, record: Record) -> Position {
        let position = self.log.append(&record.encode());
        routes.change(record);
        position
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        drop(self.notices.send(Notice::Stop));
    }
}

impl LoggedRoute {
    pub fn position(&self) -> Position {
        self.position
    }

    /// The peer's end is known to be gone, so there is nothing to reset.
    pub fn closed_by_peer(mut self) {
        self.closed_by_peer = true;
    }
}

impl Drop for LoggedRoute {
    fn drop(&mut self) {
        let notice = if self.closed_by_peer { Notice::Closed } else { Notice::Abandoned };
        drop(self.notices.send(notice(self.id)));
    }
}
