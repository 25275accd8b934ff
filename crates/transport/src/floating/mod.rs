//! An address that moves with the epoch, and takes the peers' connections along.
//!
//! On one Ethernet segment it is announced by ARP. Elsewhere it is an inner address of the
//! [tunnel](crate::tunnel), or one for each entry, and the network never sees it.
//!
//! The active logs each connection's [`Routes`], and its successor takes over the address. A
//! session that the log shows at rest, or whose stream it has, is resumed, and its peer sees only a
//! pause.
//!
//! Any other connection is reset. Many peers refuse a second connection from a node id while they
//! still hold the first, and a host that loses power never closes that first one. So the successor
//! sends a bare ACK on it. The peer answers with its true sequence numbers, our kernel knows no such
//! connection and resets it, and the peer is free.

mod advances;
mod agenda;
mod arp;
mod device;
mod evidence;
mod hurrying;
mod inheritance;
mod keeper;
mod leaving;
mod logged;
mod packets;
mod paths;
mod phases;
mod phrases;
mod repair;
mod resting;
mod routes;
mod streams;
mod text;
pub(crate) mod tracking;
mod transcript;
mod trials;
mod tunnelled;
mod unanswered;

use std::collections::BTreeMap;
use std::io;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use crossbeam_channel::{Sender, unbounded};
use mio::Waker;
use parking_lot::{Mutex, RwLock};
use picket_log::{Epoch, Gate, Position};

pub use self::advances::{Advances, Bequest};
use self::arp::Arp;
use self::device::Device;
pub(crate) use self::device::strip;
pub(crate) use self::evidence::SHORTEST_UPDATE_BYTES;
use self::hurrying::Hurrying;
pub(crate) use self::inheritance::{Heirloom, Legacy, Restored};
use self::keeper::{AddressKeeper, Notice};
pub(crate) use self::leaving::Stage;
pub(crate) use self::logged::LoggedRoute;
use self::packets::Packets;
pub(crate) use self::paths::{Passage, Passages};
use self::phases::{Phase, Phases};
pub(crate) use self::phrases::{Phrasebook, Saying};
pub(crate) use self::resting::Resting;
pub(crate) use self::routes::Saved;
pub use self::routes::{BadRecord, Offered, Routes};
use self::routes::{Record, Route, RouteId};
pub use self::streams::Note;
pub(crate) use self::streams::{Advance, Piece, Place, Stream};
pub(crate) use self::transcript::Transcript;
pub(crate) use self::trials::{Demand, Ruling, SessionTrial, SessionVerdict};
pub use self::tunnelled::Carrier;
use self::tunnelled::Tunnelled;
use self::unanswered::Unanswered;
use crate::socket::{GatedSocket, Offsets};
use crate::tun::Tun;
use crate::tunnel::Detour;

/// A checkpoint logs this many connections at a time, about 16 KB, and this often.
const ROUTES_PER_IMAGE: usize = 64;
/// Or fewer, once their streams have this much.
const STREAM_BYTES_PER_IMAGE: usize = 32 << 10;
const IMAGE_EVERY: Duration = Duration::from_millis(2);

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
    arp: Option<Arp>,
    detour: Option<Arc<Tun>>,
    resumes: bool,
}

/// What a new holder of the lease starts from.
pub struct Succession {
    /// Its epoch.
    pub epoch: Epoch,
    /// The connections as of the last record before that epoch.
    pub routes: Routes,
    /// Whether the log may be old. Its nonces may then be spent, so nothing is resumed.
    pub is_in_doubt: bool,
    /// Whether the predecessor stalled while its kernel went on acknowledging input.
    pub follows_stall: bool,
    /// For addresses that were prepared [behind the tunnel](FloatingAddress::behind_tunnel).
    pub carrier: Option<Carrier>,
}

/// What became of the predecessor's connections. Those still on trial count as neither.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Inherited {
    /// They go on, and their peers saw only a pause.
    pub resumed: u64,
    /// Their peers had to connect again.
    pub reset: u64,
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
    inherited: Mutex<Unanswered>,
    packets: Packets,
    hurrying: Hurrying,
    arp: Option<Arp>,
    tunnelled: Option<Tunnelled>,
    /// In its place on a segment, if sessions are resumed.
    detour: Option<Detour>,
    log: Box<dyn RouteLog>,
    checkpoints: AtomicU64,
    stream_bytes: AtomicUsize,
    claimed: AtomicBool,
    wakers: Mutex<Vec<Arc<Waker>>>,

    resumes: bool,
    follows_stall: bool,
    heirlooms: Mutex<Vec<Heirloom>>,
    /// How many of those no worker has dealt with yet.
    unrestored: AtomicUsize,
    trials: Mutex<Vec<SessionTrial>>,
    resumed: AtomicU64,
    reset: AtomicU64,
    phases: Phases,

    /// One bit for each standby that would not take the address over.
    standbys_elsewhere: AtomicUsize,
    is_leaving: AtomicBool,
    stage: RwLock<Stage>,
    settled: Mutex<BTreeMap<usize, Option<Stage>>>,
}

impl FloatingAddress {
    /// Opens the device and the sockets that claiming takes, so that a missing privilege or a wrong
    /// address is reported at start and not in a takeover.
    ///
    /// Unless it `resumes`, no session's keys are logged, and a takeover resets every connection.
    pub fn prepare(address: Ipv4Addr, resumes: bool) -> io::Result<Self> {
        let open = || {
            let (arp, rest) = (Some(Arp::open(address)?), Self::open(&[address], resumes)?);
            Ok(Self { arp, detour: resumes.then(|| Detour::prepare(address)).transpose()?, ..rest })
        };
        open().map_err(|error| explain(&format!("the floating address {address}"), error))
    }

    /// The same for the tunnel's `inner` addresses, of which there is at least one.
    pub fn behind_tunnel(inner: &[Ipv4Addr], resumes: bool) -> io::Result<Self> {
        Self::open(inner, resumes).map_err(|error| explain("the tunnel", error))
    }

    fn open(addresses: &[Ipv4Addr], resumes: bool) -> io::Result<Self> {
        let (packets, mut device) = (Packets::open(addresses)?, Device::create(addresses)?);
        if resumes {
            device.outrank_sockets()?;
        }
        Ok(Self { device, packets, arp: None, detour: None, resumes })
    }

    /// Holds the address whenever `gate` is open, and resumes or resets the predecessor's
    /// connections. Call it before any channel's change is logged.
    pub fn claim(
        self,
        gate: Gate,
        Succession { epoch, mut routes, is_in_doubt, follows_stall, carrier }: Succession,
        log: impl RouteLog + 'static,
    ) -> io::Result<Floating> {
        let were_open = routes.iter().filter(|(_, entry)| entry.is_open).count();
        let silent = routes.silent_epochs(epoch).filter(|_| self.resumes && !is_in_doubt);
        let (resumes, silent) = (silent.is_some(), silent.unwrap_or(epoch.0..epoch.0));
        // The stall may have been before them.
        let follows_stall = follows_stall || !silent.is_empty();
        let tunnelled = carrier.map(|carrier| Tunnelled::new(carrier, self.packets.addresses()));
        if let Some(tunnelled) = &tunnelled {
            // Only channel peers' sessions are saved, if any are.
            let known = routes.iter().filter(|(_, entry)| entry.saved.is_some() || !self.resumes);
            for (stand_in, real) in routes.iter().filter_map(|(id, _)| routes.ipv6(id)) {
                tunnelled.stand_ins().pin(stand_in, real);
            }
            tunnelled.inherited.lock().extend(known.filter_map(|it| tunnelled.vouch(it.1.route)));
        }
        // A silent epoch may have probed the peers, so its timestamps are spent too.
        for epoch in (silent.start..=epoch.0).map(Epoch) {
            let taken_over = Record::TakenOver { epoch, resumes };
            log.append(&taken_over.encode());
            routes.change(taken_over);
        }

        let (mut heirlooms, mut inherited, mut forgotten, mut unfit) =
            (Vec::new(), Unanswered::default(), Vec::new(), Vec::new());
        for (id, entry) in routes.iter() {
            let is_ours = |inner| self.packets.addresses().contains(&inner);
            match Heirloom::of(id, entry) {
                // It was made in another layout, at an address that we cannot send from.
                _ if !entry.route.inner.map_or(tunnelled.is_none(), is_ours) => forgotten.push(id),
                Some(heirloom) => heirlooms.push(heirloom),
                // Of two connections between the same addresses and ports, the peer can hold only the later.
                None => {
                    unfit.extend(entry.is_open.then_some(id));
                    forgotten.extend(inherited.insert(entry.route, id));
                }
            }
        }
        tracing::info!(were_open, at_rest = heirlooms.len(), "inherited the peers' connections");
        let (notices, inbox) = unbounded();
        let detour = self.detour.map(|it| Detour::open(self.packets.addresses()[0], it, &gate));
        let shared = Arc::new(Shared {
            routes: Mutex::new(routes),
            inherited: Mutex::new(inherited),
            packets: self.packets,
            hurrying: Hurrying::default(),
            arp: self.arp,
            // Behind the tunnel, a stalled instance's kernel gets nothing to acknowledge.
            follows_stall: follows_stall && tunnelled.is_none(),
            tunnelled,
            detour: detour.transpose()?,
            log: Box::new(log),
            checkpoints: AtomicU64::new(0),
            stream_bytes: AtomicUsize::new(0),
            claimed: AtomicBool::new(false),
            wakers: Mutex::default(),
            resumes: self.resumes,
            unrestored: heirlooms.len().into(),
            trials: Mutex::default(),
            resumed: AtomicU64::new(0),
            reset: AtomicU64::new((were_open - heirlooms.len()) as u64),
            phases: Phases::begin(heirlooms.len()),
            heirlooms: Mutex::new(heirlooms),
            standbys_elsewhere: AtomicUsize::new(0),
            is_leaving: AtomicBool::new(false),
            stage: RwLock::default(),
            settled: Mutex::default(),
        });
        for id in unfit {
            shared.record(&mut shared.routes.lock(), Record::Ended(id));
        }
        if !forgotten.is_empty() {
            // Ahead of any change to a channel, since some of them may be at rest.
            shared.record(&mut shared.routes.lock(), Record::Forgotten(forgotten));
        }
        if shared.arp.is_some() {
            let (weak, gate) = (Arc::downgrade(&shared), gate.clone());
            let thread = std::thread::Builder::new().name("arp".into());
            thread.spawn(move || arp::keep_told(&weak, &gate))?;
        }
        let keeper = AddressKeeper::new(self.device, gate, shared.clone(), notices.clone());
        std::thread::Builder::new().name("floating".into()).spawn(move || keeper.run(&inbox))?;
        Ok(Floating(Arc::new(Owner { shared, notices })))
    }
}

fn explain(what: &str, error: io::Error) -> io::Error {
    let advice = match error.kind() {
        io::ErrorKind::PermissionDenied => {
            "; the node needs CAP_NET_ADMIN, CAP_NET_RAW and access to /dev/net/tun"
        }
        _ => "",
    };
    io::Error::new(error.kind(), format!("cannot use {what}: {error}{advice}"))
}

impl Floating {
    /// Whether the address is on this host now.
    pub fn is_claimed(&self) -> bool {
        self.0.shared.claimed.load(Ordering::Acquire)
    }

    /// The address itself, or the first of the inner ones.
    pub fn address(&self) -> Ipv4Addr {
        self.0.shared.packets.addresses()[0]
    }

    /// Says whether a standby is set up with another address, or none. Such a successor can neither
    /// resume nor reset our connections, so while there is one they are reset as this process ends.
    pub fn note_standby(&self, index: usize, is_elsewhere: bool) {
        let (bits, bit) = (&self.0.shared.standbys_elsewhere, 1 << index);
        if (bits.load(Ordering::SeqCst) & bit != 0) != is_elsewhere {
            bits.fetch_xor(bit, Ordering::SeqCst);
            self.0.shared.wake_workers();
        }
    }

    pub(crate) fn may_end_with_us(&self) -> bool {
        // The tunnel ends with the process, and carries no reset then.
        !self.is_tunnelled() && self.0.shared.standbys_elsewhere.load(Ordering::SeqCst) != 0
    }

    /// Whether a takeover would reset all connections, since this host has lately dropped their
    /// packets or routed them past the detour.
    pub fn is_astray(&self) -> bool {
        self.0.shared.detour.as_ref().is_some_and(Detour::is_astray)
    }

    /// What has become of the predecessor's connections so far.
    pub fn inherited(&self) -> Inherited {
        let Shared { resumed, reset, .. } = &*self.0.shared;
        Inherited { resumed: resumed.load(Ordering::SeqCst), reset: reset.load(Ordering::SeqCst) }
    }

    /// Appends an image of all routes for a checkpoint, a few at a time, and returns its size in
    /// bytes. Each few first `await_room`.
    pub fn append_image(&self, await_room: impl Fn()) -> u64 {
        let (mut next, mut bytes) = (Some(RouteId::default()), 0);
        self.0.shared.checkpoints.fetch_add(1, Ordering::SeqCst);
        while let Some(first) = next {
            std::thread::sleep(IMAGE_EVERY);
            await_room();
            let routes = self.0.shared.routes.lock();
            let (part, after) = routes.image(first, (ROUTES_PER_IMAGE, STREAM_BYTES_PER_IMAGE));
            for part in routes.image_of_ipv6(first, after).into_iter().chain([part]) {
                let part = part.encode();
                self.0.shared.log.append(&part);
                bytes += part.len() as u64;
            }
            next = after;
        }
        bytes
    }

    /// How much of an image would be the streams' notes and output now, at most.
    pub fn stream_bytes(&self) -> usize {
        self.0.shared.stream_bytes.load(Ordering::Relaxed)
    }

    /// One worker's part of that has changed.
    pub(crate) fn count_stream_bytes(&self, before: usize, now: usize) {
        self.0.shared.stream_bytes.fetch_add(now.wrapping_sub(before), Ordering::Relaxed);
    }

    /// How many images have been begun.
    pub(crate) fn checkpoints(&self) -> u64 {
        self.0.shared.checkpoints.load(Ordering::SeqCst)
    }

    pub(crate) fn resumes(&self) -> bool {
        self.0.shared.resumes
    }

    pub(crate) fn hurry_log(&self) {
        self.0.shared.log.hurry();
    }

    pub(crate) fn count_heard(&self) {
        self.0.shared.phases.note(Phase::Heard, 1);
    }

    pub(crate) fn count_resumed(&self) {
        self.0.shared.phases.note(Phase::Resumed, 1);
        self.0.shared.resumed.fetch_add(1, Ordering::SeqCst);
    }

    pub(crate) fn count_reset(&self) {
        self.0.shared.phases.note(Phase::Reset, 1);
        self.0.shared.reset.fetch_add(1, Ordering::SeqCst);
    }

    pub(crate) fn wake_when_claimed(&self, waker: Arc<Waker>) {
        self.0.shared.wakers.lock().push(waker);
    }

    /// Resets the connections that have ended once more, since a cut has swallowed their resets.
    pub(crate) fn repeat_resets(&self) {
        drop(self.0.notices.send(Notice::CutEnded));
    }

    /// Resets the predecessor's connections with `address` ahead of their turn, so that a dial that
    /// follows finds the peer free. A peer that called has the same IP address and another port.
    pub(crate) fn free_peer_at(&self, address: SocketAddrV4, gate: &Gate) {
        let due = self.0.shared.inherited.lock().take_at(address);
        for (route, offsets) in due.into_iter().filter_map(|id| self.0.shared.target(id)) {
            // The keeper repeats what is not sent here.
            if let Some(pass) = gate.enter() {
                _ = self.0.shared.packets.provoke(pass, route, (offsets, None), 0);
            }
        }
    }

    /// Logs a new connection with the peer at `address`, if it could be carried on or reset. Call it
    /// before the first write.
    pub(crate) fn log_route(
        &self,
        socket: &GatedSocket,
        local_port: u16,
        address: SocketAddr,
    ) -> io::Result<Option<LoggedRoute>> {
        let (remote, real) = match address {
            SocketAddr::V4(remote) => (remote, None),
            SocketAddr::V6(real) => match socket.peer_address()? {
                SocketAddr::V4(stand_in) => (stand_in, Some(*real.ip())),
                SocketAddr::V6(_) => return Ok(None),
            },
        };
        let captured = repair::capture(socket.descriptor())?;
        socket.set_offsets(captured.0);
        let route = Route { inner: socket.inner(), local_port, remote };
        Ok(Some(LoggedRoute::open(self, (route, real), captured)))
    }

    fn record(&self, record: Record) -> Position {
        self.0.shared.record(&mut self.0.shared.routes.lock(), record)
    }
}

impl Shared {
    /// What it takes to reset a connection. `None` once a later one has its ports: the peer cannot
    /// hold both, and a packet of the first would pass for one of the second.
    fn target(&self, id: RouteId) -> Option<(Route, Option<Offsets>)> {
        let routes = self.routes.lock();
        let entry = routes.get(id).filter(|it| routes.latest(it.route) == Some(id))?;
        Some((entry.route, entry.offsets))
    }

    fn passage(&self, inner: Option<Ipv4Addr>) -> Passage {
        match &self.tunnelled {
            Some(tunnelled) => tunnelled.passages.lock().of(inner),
            None if self.claimed.load(Ordering::Acquire) => Passages::default().of(inner),
            None => Passage::Dark,
        }
    }

    fn wake_workers(&self) {
        self.wakers.lock().iter().for_each(|waker| drop(waker.wake()));
    }

    /// Appending under the lock keeps the log in the order of the changes, images included.
    fn record(&self, routes: &mut Routes, record: Record) -> Position {
        let position = self.log.append(&record.encode());
        if let (Record::Forgotten(ids), Some(tunnelled)) = (&record, &self.tunnelled) {
            let over_ipv6 = ids.iter().filter_map(|&id| routes.ipv6(id));
            over_ipv6.for_each(|(stand_in, _)| tunnelled.stand_ins().release(stand_in));
        }
        routes.change(record);
        position
    }
}

impl Drop for Owner {
    fn drop(&mut self) {
        drop(self.notices.send(Notice::Stop));
    }
}
