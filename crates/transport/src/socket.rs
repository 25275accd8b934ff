//! TCP sockets that die with the process and that parking can reset.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, SocketAddr, SocketAddrV4};
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::Duration;

use mio::net::{TcpListener, TcpStream};
use mio::{Interest, Registry, Token};
use nix::sys::socket::{setsockopt, sockopt};
use picket_log::{Gate, Pass, Registration};
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};

/// The kernel caps this at `net.core.somaxconn`.
const BACKLOG: i32 = 65_535;
/// A slow reader's backlog beyond this stays in our queue, where it is seen and bounded.
const KERNEL_UNSENT_BYTES: u32 = 64 << 10;

/// It fits the least packet that every path must pass.
const SMALL_SEGMENT_BYTES: u32 = 536;

/// A peer's socket. Writing to it takes a [`Pass`].
pub struct GatedSocket(Stream, Cell<Offsets>);

enum Stream {
    /// What the kernel holds would leave by itself, so parking resets it.
    Direct(Registration<TcpStream>),
    /// At this inner address. Each of its packets passes the gate, so it outlasts parking.
    Tunnelled(TcpStream, Ipv4Addr),
}

impl Stream {
    fn new(stream: TcpStream, inner: Option<Ipv4Addr>, gate: &Gate) -> io::Result<Self> {
        let Some(inner) = inner else { return gate.register(stream).map(Self::Direct) };
        gate.enlist(&stream)?;
        Ok(Self::Tunnelled(stream, inner))
    }
}

impl Deref for Stream {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        match self {
            Self::Direct(stream) => stream,
            Self::Tunnelled(stream, _) => stream,
        }
    }
}

impl DerefMut for Stream {
    fn deref_mut(&mut self) -> &mut TcpStream {
        match self {
            Self::Direct(stream) => stream,
            Self::Tunnelled(stream, _) => stream,
        }
    }
}

/// TCP's sequence numbers of the next byte to write and of the next to read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offsets {
    #[serde(with = "postcard::fixint::le")]
    pub sent: u32,
    #[serde(with = "postcard::fixint::le")]
    pub received: u32,
}

/// Gives a socket room for the burst of a takeover.
pub fn make_room(socket: &impl AsFd) -> io::Result<()> {
    /// Room for every peer's answer and retransmission at once.
    const RECEIVE_BUFFER_BYTES: usize = 32 << 20;
    // In a user namespace only the lesser request is allowed.
    setsockopt(socket, sockopt::RcvBufForce, &RECEIVE_BUFFER_BYTES)
        .or_else(|_| SockRef::from(socket).set_recv_buffer_size(RECEIVE_BUFFER_BYTES))
}

/// The same for so many `bytes` of output.
pub fn set_send_room(socket: &impl AsFd, bytes: usize) -> io::Result<()> {
    setsockopt(socket, sockopt::SndBufForce, &bytes)
        .or_else(|_| SockRef::from(socket).set_send_buffer_size(bytes))
}

/// What the kernel has received on a TCP socket, and the program has not read.
pub fn unread_bytes(socket: BorrowedFd) -> io::Result<u32> {
    nix::ioctl_read_bad!(ask, libc::FIONREAD, libc::c_int);
    let mut unread = 0;
    // SAFETY: the descriptor is open, and the kernel writes one `int`.
    unsafe { ask(socket.as_raw_fd(), &mut unread) }?;
    Ok(unread as u32)
}

/// Every worker listens on the same address, and the kernel spreads callers over them.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = bound(address)?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}

/// Fails if another program has the port on which a takeover would listen.
pub fn try_port(address: SocketAddr) -> io::Result<()> {
    bound(address).map(drop)
}

fn bound(address: SocketAddr) -> io::Result<Socket> {
    let socket = configured(address)?;
    socket.set_reuse_address(true)?;
    socket.set_reuse_port(true)?;
    // A floating address comes and goes under its listener.
    socket.set_freebind_v4(true)?;
    socket.bind(&address.into()).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen for peers on {address}: {error}"))
    })?;
    Ok(socket)
}

/// Accepted sockets inherit these options from their listener.
fn configured(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    // BBR, which many kernels default to, paces even a forward's two packets by the little that the
    // connection has carried: `journal/own-waits.md`. Reno is in every kernel, and open to any user.
    socket.set_tcp_congestion(b"reno")?;
    socket.set_tcp_notsent_lowat(KERNEL_UNSENT_BYTES)?;
    Ok(socket)
}

fn outgoing(from: Option<IpAddr>, to: SocketAddr) -> io::Result<Socket> {
    let socket = configured(to)?;
    if let Some(from) = from.filter(|from| from.is_ipv4() == to.is_ipv4()) {
        // Choosing the port at `connect` lets different peers share one.
        setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
        socket.bind(&SocketAddr::new(from, 0).into())?;
    }
    Ok(socket)
}

fn in_tunnel(from: SocketAddrV4, to: SocketAddr) -> io::Result<Socket> {
    let socket = configured(to)?;
    socket.set_reuse_address(true)?;
    socket.bind(&from.into())?;
    Ok(socket)
}

fn narrowed(socket: Socket, is_narrow: bool) -> io::Result<Socket> {
    if is_narrow {
        socket.set_tcp_mss(SMALL_SEGMENT_BYTES)?;
    }
    Ok(socket)
}

impl GatedSocket {
    /// `inner` is the listener's address, if that is behind the tunnel.
    pub fn accept(
        listener: &TcpListener,
        inner: Option<Ipv4Addr>,
        gate: &Gate,
    ) -> io::Result<(Self, SocketAddr)> {
        let (stream, address) = listener.accept()?;
        Ok((Self(Stream::new(stream, inner, gate)?, Cell::default()), address))
    }

    /// If the path `is_narrow`, both ends send only small packets.
    pub fn dial(
        from: Option<IpAddr>,
        (to, is_narrow): (SocketAddr, bool),
        gate: &Gate,
    ) -> io::Result<Self> {
        Self::connect(narrowed(outgoing(from, to)?, is_narrow)?, None, to, gate)
    }

    /// Dials to different peers share the few ports of an inner address.
    pub fn dial_in_tunnel(
        from: SocketAddrV4,
        (to, is_narrow): (SocketAddr, bool),
        gate: &Gate,
    ) -> io::Result<Self> {
        Self::connect(narrowed(in_tunnel(from, to)?, is_narrow)?, Some(*from.ip()), to, gate)
    }

    /// Holds back the handshake's last ACK. Dropped at once, it resets a connection that the
    /// listening program never saw, and so has not logged.
    pub fn knock(from: Option<IpAddr>, to: SocketAddr, gate: &Gate) -> io::Result<Self> {
        let socket = outgoing(from, to)?;
        socket.set_tcp_quickack(false)?;
        Self::connect(socket, None, to, gate)
    }

    /// The same from an inner address.
    pub fn knock_in_tunnel(from: SocketAddrV4, to: SocketAddr, gate: &Gate) -> io::Result<Self> {
        let socket = in_tunnel(from, to)?;
        socket.set_tcp_quickack(false)?;
        Self::connect(socket, Some(*from.ip()), to, gate)
    }

    fn connect(
        socket: Socket,
        inner: Option<Ipv4Addr>,
        to: SocketAddr,
        gate: &Gate,
    ) -> io::Result<Self> {
        let stream = Stream::new(TcpStream::from_std(socket.into()), inner, gate)?;
        let pass = gate.enter().ok_or_else(|| io::Error::other("the gate is shut"))?;
        let started = SockRef::from(&*stream).connect(&to.into());
        drop(pass);
        match started {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Ok(Self(stream, Cell::default())),
        }
    }

    /// A socket that `repair` connects to `to` without sending anything.
    pub fn restore(
        (inner, to): (Option<Ipv4Addr>, SocketAddrV4),
        offsets: Offsets,
        gate: &Gate,
        repair: impl FnOnce(&Socket) -> io::Result<()>,
    ) -> io::Result<Self> {
        let stream = Stream::new(TcpStream::from_std(configured(to.into())?.into()), inner, gate)?;
        repair(&SockRef::from(&*stream))?;
        Ok(Self(stream, offsets.into()))
    }

    /// Whether it still sends, and so can reset its peer, once its address has left this host.
    pub fn outlast_address(&self, outlasts: bool) {
        if let Err(error) = SockRef::from(&*self.0).set_ip_transparent_v4(outlasts) {
            tracing::debug!(%error, "a connection may not be reset when this instance ends");
        }
    }

    /// Whether each of its packets passes the gate, where its ACKs can be held.
    pub fn is_held(&self) -> bool {
        !matches!(&self.0, Stream::Direct(stream) if !stream.is_spared())
    }

    /// Has a socket at the floating address send by the [detour](crate::tunnel::Detour), or no longer.
    pub fn set_held(&mut self, is_held: bool) -> io::Result<()> {
        let Stream::Direct(stream) = &mut self.0 else { return Ok(()) };
        // At no moment may it both send by itself and be spared.
        stream.set_spared(false);
        SockRef::from(&**stream).set_mark(if is_held { crate::tunnel::MARK } else { 0 })?;
        stream.set_spared(is_held);
        Ok(())
    }

    /// Its address, if it is behind the tunnel.
    pub fn inner(&self) -> Option<Ipv4Addr> {
        if let Stream::Tunnelled(_, inner) = self.0 { Some(inner) } else { None }
    }

    pub fn descriptor(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }

    /// They count from zero, unless they have been [set](Self::set_offsets).
    pub fn offsets(&self) -> Offsets {
        self.1.get()
    }

    pub fn set_offsets(&self, offsets: Offsets) {
        self.1.set(offsets);
    }

    /// Parking dissolves a socket's association with its peer, whereas the peer's reset leaves it.
    pub fn was_reset_by_gate(&self) -> bool {
        let mut family: libc::sa_family_t = 0;
        let mut size = size_of_val(&family) as libc::socklen_t;
        let (socket, value) = (self.0.as_raw_fd(), (&raw mut family).cast());
        // SAFETY: the descriptor is open, and the kernel writes no more than `size` bytes.
        unsafe {
            libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERNAME, value, &mut size) != 0
        }
    }

    /// The kernel's measure of the round trip, and how often it has doubled its wait to retransmit.
    pub fn timers(&self) -> io::Result<(Duration, u8)> {
        let info: libc::tcp_info = crate::tcp_options::get(self.descriptor(), libc::TCP_INFO)?;
        Ok((Duration::from_micros(info.tcpi_rtt.into()), info.tcpi_backoff))
    }

    /// The sequence number of the first byte that the peer has not acknowledged.
    pub fn first_unacknowledged(&self) -> io::Result<u32> {
        nix::ioctl_read_bad!(ask, libc::TIOCOUTQ, libc::c_int);
        let mut bytes = 0;
        // SAFETY: the descriptor is open, and the kernel writes one `int`.
        unsafe { ask(self.0.as_raw_fd(), &mut bytes) }?;
        Ok(self.offsets().sent.wrapping_sub(bytes as u32))
    }

    /// How often in a row output has gone unacknowledged, and whether the peer has reported later
    /// output. Then the keepalives since its last ACK. A reader's closed window does not count.
    pub fn timeouts(&self) -> io::Result<(u8, bool, u8)> {
        let info: libc::tcp_info = crate::tcp_options::get(self.descriptor(), libc::TCP_INFO)?;
        Ok((info.tcpi_retransmits, info.tcpi_sacked > 0, info.tcpi_probes))
    }

    /// How many the kernel has sent, with those that this host has dropped.
    pub fn segments_sent(&self) -> io::Result<u32> {
        let info: libc::tcp_info = crate::tcp_options::get(self.descriptor(), libc::TCP_INFO)?;
        Ok(info.tcpi_segs_out)
    }

    /// Has the kernel ask the peer's for an ACK after each second of silence, or no longer.
    pub fn keep_alive(&self, is_on: bool) -> io::Result<()> {
        /// The most that Linux allows. The endpoint's own limit on silence comes first.
        const UNANSWERED: u32 = 127;
        let (socket, second) = (SockRef::from(&*self.0), Duration::from_secs(1));
        let times = TcpKeepalive::new().with_time(second).with_interval(second);
        match is_on {
            true => socket.set_tcp_keepalive(&times.with_retries(UNANSWERED)),
            false => socket.set_keepalive(false),
        }
    }

    /// A peer that has timed out sends one segment, whose ACK the kernel would delay by 40 ms.
    pub fn acknowledge_at_once(&self) {
        _ = SockRef::from(&*self.0).set_tcp_quickack(true);
    }

    /// Whether the kernel holds input that cannot be read, because a packet before it is missing.
    pub fn has_gap(&self) -> io::Result<bool> {
        Ok(crate::tcp_options::input_memory(self.descriptor())? > 0
            && rustix::io::ioctl_fionread(self.descriptor())? == 0)
    }

    pub fn watch(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut *self.0, token, Interest::READABLE | Interest::WRITABLE)
    }

    pub fn unwatch(&mut self, registry: &Registry) -> io::Result<()> {
        registry.deregister(&mut *self.0)
    }

    pub fn is_connected(&self) -> bool {
        self.0.peer_addr().is_ok()
    }

    pub fn peer_address(&self) -> io::Result<SocketAddr> {
        self.0.peer_addr()
    }

    /// Our port, once a dial has been answered; otherwise why it failed.
    pub fn local_port(&self) -> io::Result<u16> {
        self.0.take_error()?.map_or(Ok(()), Err)?;
        Ok(self.0.local_addr()?.port())
    }

    pub fn read(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = (&*self.0).read(buffer)?;
        self.1.update(|at| Offsets { received: at.received.wrapping_add(length as u32), ..at });
        Ok(length)
    }

    pub fn peek(&self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.peek(buffer)
    }

    pub fn write(&self, _pass: Pass<'_>, bytes: &[u8]) -> io::Result<usize> {
        let length = (&*self.0).write(bytes)?;
        self.1.update(|at| Offsets { sent: at.sent.wrapping_add(length as u32), ..at });
        Ok(length)
    }

    pub fn finish_writing(&self, _pass: Pass<'_>) -> io::Result<()> {
        self.0.shutdown(Shutdown::Write)
    }
}
