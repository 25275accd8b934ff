//! The way out for streams at a floating address, on which their ACKs are [held](super::holds).
//!
//! Peers' packets reach the active's kernel by themselves there, so it takes no relay. A socket that has
//! the [`MARK`] sends into a device, from which each packet passes the gate, as behind the tunnel.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::RwLock;
use picket_log::priority::Mutex;
use picket_log::{Gate, GateState, Time};
use socket2::Socket;

use super::holding::{Hold, Holding};
use super::holds::Start;
use super::packets::{self, Way};
use super::pump::{End, PACKETS_PER_TURN, Pump, Ready, Turn, wait_for_any};
use super::{MTU, aliases, open_raw, routing};
use crate::tun::Tun;

pub(crate) const MARK: u32 = picket_log::DETOUR_MARK;

/// A detour that packets have missed is tried again after so long. That holds peers up for about 3 s.
const ASTRAY_FOR: Duration = Duration::from_secs(600);

/// Carries packets until it is dropped.
pub(crate) struct Detour {
    shared: Arc<Shared>,
    /// This host's addresses. The kernel routes packets for them ahead of any rule.
    local: RwLock<Vec<Ipv4Addr>>,
    /// Until when it is not used, in nanoseconds.
    astray_until: AtomicU64,
    /// The one peer's end that it is not used for meanwhile, and until when.
    suspect: RwLock<Option<(SocketAddrV4, Time)>>,
    _pump: Pump,
}

struct Shared {
    address: Ipv4Addr,
    device: Mutex<Arc<Tun>>,
    /// A device that was deleted is always ready.
    is_deleted: AtomicBool,
    emptied: AtomicU64,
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
        let (is_deleted, gate) = (false.into(), gate.clone());
        let shared = Arc::new(Shared {
            address,
            device,
            is_deleted,
            emptied: 0.into(),
            exit,
            holding,
            gate,
        });
        let _pump = Pump::start("detour", shared.clone())?;
        let (local, astray_until, suspect) = Default::default();
        let detour = Self { shared, local, astray_until, suspect, _pump };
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

    /// How often its device has been read to the end.
    pub fn emptied(&self) -> u64 {
        self.shared.emptied.load(SeqCst)
    }

    /// The packets for `theirs` have not come this way. A firewall may have a rule for that peer alone,
    /// so the fault is the host's only once a second stream has it, or if there is no other.
    pub fn find_astray(&self, theirs: SocketAddrV4) {
        let (now, mut suspect) = (Time::now(), self.suspect.write());
        let is_second = suspect.is_some_and(|(other, until)| other != theirs && now < until);
        if is_second || self.shared.holding.count() <= 1 {
            self.astray_until.store((now + ASTRAY_FOR).ns, Relaxed);
        }
        *suspect = Some((theirs, now + ASTRAY_FOR));
    }

    pub fn is_astray_for(&self, theirs: SocketAddrV4) -> bool {
        let is_suspect = |(end, until)| end == theirs && Time::now() < until;
        self.is_astray() || self.suspect.read().is_some_and(is_suspect)
    }

    pub fn is_astray(&self) -> bool {
        Time::now().ns < self.astray_until.load(Relaxed)
    }

    /// As [`Tunnel::hold`](super::Tunnel::hold).
    pub fn hold(&self, ours: SocketAddrV4, theirs: SocketAddrV4, start: Start) -> Hold {
        self.shared.holding.hold(ours, theirs, start)
    }
}

fn open_device() -> io::Result<Arc<Tun>> {
    routing::open_device(picket_log::DETOUR_DEVICE).map(Arc::new)
}

impl End for Shared {
    fn wait(&self, patience: Duration) -> Ready {
        if self.gate.state() != GateState::Open {
            return wait_for_any([], patience);
        }
        let device = self.device.lock().clone();
        let device = (!self.is_deleted.load(Relaxed)).then(|| device.file.as_fd());
        wait_for_any(device.into_iter().chain([self.holding.bell()]), patience)
    }

    /// Input takes no detour.
    fn unpack(&self, _: Ready) -> Turn {
        Turn::default()
    }

    /// Packets wait in the device while the gate is shut.
    fn pack(&self, _: Ready) -> Turn {
        if self.gate.state() != GateState::Open {
            return Turn::default();
        }
        let (device, mut buffer, mut packets) = (self.device.lock().clone(), [0; 2 * MTU], 0);
        let mut send = |packet: &mut _| packets += self.send(packet).iter().len();
        let read = (0..PACKETS_PER_TURN).try_for_each(|_| {
            (&device.file).read(&mut buffer).map(|length| send(&mut buffer[..length]))
        });
        self.holding.poll_acks(Time::now()).iter_mut().for_each(|ack| send(ack));
        let is_deleted = read.as_ref().is_err_and(|it| it.kind() != io::ErrorKind::WouldBlock);
        self.is_deleted.store(is_deleted, Relaxed);
        self.emptied.fetch_add((read.is_err() && !is_deleted).into(), SeqCst);
        Turn { packets, has_more: read.is_ok(), keeps_acks: false }
    }
}

impl Shared {
    fn send(&self, packet: &mut [u8]) -> Option<()> {
        self.holding.handle_output(packet).then_some(())?;
        packets::translate(packet, Way::Outbound, self.address)?;
        let (peer, _pass) =
            (SocketAddrV4::new(packets::destination(packet)?, 0), self.gate.enter()?);
        self.exit.send_to(packet, &peer.into()).ok().map(drop)
    }
}
