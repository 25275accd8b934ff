//! The way out for streams at a floating address, on which their ACKs are [held](super::holds).
//!
//! Peers' packets reach the active's kernel by themselves there, so it takes no relay. A socket that has
//! the [`MARK`] sends into a device, from which each packet passes the gate, as behind the tunnel.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::sync::Arc;

use parking_lot::RwLock;
use picket_log::priority::Mutex;
use picket_log::{Gate, GateState};
use socket2::Socket;

use super::holding::{Hold, Holding};
use super::holds::Start;
use super::packets::{self, Way};
use super::{MTU, PACKETS_PER_TURN, Pump, aliases, open_raw, routing, wait_for_any};
use crate::tun::Tun;

/// In the lowest byte, which Kubernetes, Calico and Tailscale leave alone.
pub(crate) const MARK: u32 = 97;

/// Carries packets until it is dropped.
pub(crate) struct Detour {
    shared: Arc<Shared>,
    /// This host's addresses. The kernel routes packets for them ahead of any rule.
    local: RwLock<Vec<Ipv4Addr>>,
    _pump: Pump,
}

struct Shared {
    address: Ipv4Addr,
    device: Mutex<Arc<Tun>>,
    exit: Socket,
    holding: Arc<Holding>,
    gate: Gate,
}

impl Detour {
    /// Its device, to which nothing is routed yet. It fails on a host that cannot have a detour.
    pub fn prepare(address: Ipv4Addr) -> io::Result<Arc<Tun>> {
        routing::add_dead_end(address, MARK)?;
        open_device()
    }

    /// For the sockets at `address`.
    pub fn open(address: Ipv4Addr, device: Arc<Tun>, gate: &Gate) -> io::Result<Self> {
        let exit = open_raw(libc::IPPROTO_RAW.into())?;
        exit.set_freebind_v4(true)?;
        exit.bind(&SocketAddrV4::new(address, 0).into())?;
        gate.enlist(&exit)?;
        let (device, holding) = (device.into(), Holding::new(gate.clone())?);
        let shared = Arc::new(Shared { address, device, exit, holding, gate: gate.clone() });
        let pumped = shared.clone();
        let _pump = Pump::start("detour", move || pumped.turn())?;
        let detour = Self { shared, local: RwLock::default(), _pump };
        detour.restore_routes().map(|()| detour)
    }

    /// A network manager may remove the routing rules that it does not know, or the device.
    pub fn restore_routes(&self) -> io::Result<()> {
        let Shared { address, device, .. } = &*self.shared;
        let local = aliases::local_addresses()?;
        *self.local.write() = local;
        let index = device.lock().index;
        routing::add_dead_end(*address, MARK)?;
        match routing::add_detour(index) {
            Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {
                let new = open_device()?;
                *device.lock() = new.clone();
                routing::add_detour(new.index)
            }
            outcome => outcome,
        }
    }

    /// Whether packets for `peer` would come this way.
    pub fn leads_to(&self, peer: Ipv4Addr) -> bool {
        peer != self.shared.address && !self.local.read().contains(&peer)
    }

    /// As [`Tunnel::hold`](super::Tunnel::hold).
    pub fn hold(&self, ours: SocketAddrV4, theirs: SocketAddrV4, start: Start) -> Hold {
        self.shared.holding.hold(ours, theirs, start)
    }
}

fn open_device() -> io::Result<Arc<Tun>> {
    routing::open_device("picket-out").map(Arc::new)
}

impl Shared {
    /// Packets wait in the device while the gate is shut.
    fn turn(&self) {
        if self.gate.state() != GateState::Open {
            return wait_for_any([]);
        }
        let (device, mut buffer) = (self.device.lock().clone(), [0; 2 * MTU]);
        let read = (0..PACKETS_PER_TURN).try_for_each(|_| {
            (&device.file).read(&mut buffer).map(|length| _ = self.send(&mut buffer[..length]))
        });
        self.holding.poll_acks().iter_mut().for_each(|ack| _ = self.send(ack));
        if let Err(error) = read {
            // A device that was deleted is always ready.
            let is_there = error.kind() == io::ErrorKind::WouldBlock;
            wait_for_any(
                is_there.then(|| device.file.as_fd()).into_iter().chain([self.holding.bell()]),
            );
        }
    }

    fn send(&self, packet: &mut [u8]) -> Option<()> {
        self.holding.handle_output(packet).then_some(())?;
        packets::translate(packet, Way::Outbound, self.address)?;
        let (peer, _pass) =
            (SocketAddrV4::new(packets::destination(packet)?, 0), self.gate.enter()?);
        self.exit.send_to(packet, &peer.into()).ok().map(drop)
    }
}
