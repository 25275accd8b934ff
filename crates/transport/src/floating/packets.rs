//! The packets that no ordinary socket can send: TCP segments of our own making, and ICMP.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};

use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader, TcpOptionElement};
use picket_log::Pass;
use socket2::{Domain, Protocol, Socket, Type};

use super::routes::Route;
use crate::backoff::{WINDOW, too_large, unreachable};
use crate::socket::Offsets;

/// Room for a burst of ACKs while the next hop's hardware address is being resolved.
const SEND_BUFFER_BYTES: usize = 8 << 20;
/// How far back a bare ACK starts: behind what the peer has received, so that it must answer, and
/// within the window that a stateful firewall on the way allows.
const BEHIND_BYTES: u32 = 4 << 10;

/// A peer that lacks more than that takes such an ACK for one in its window, and stays silent. So
/// repeats also try these in turn.
const FURTHER_BEHIND_BYTES: [u32; 4] = [48 << 10, 96 << 10, 256 << 10, 1 << 20];

pub struct Packets {
    addresses: Vec<Ipv4Addr>,
    ip: Socket,
    /// The host's own, which the kernel's packets have.
    time_to_live: u8,
}

impl Packets {
    pub fn open(addresses: &[Ipv4Addr]) -> io::Result<Self> {
        // With this protocol, the socket receives nothing. Routing rules see the address that it has,
        // and not the one in the packet, and all inner addresses lead to the one tunnel.
        let ip = raw_socket(addresses[0], libc::IPPROTO_RAW.into())?;
        ip.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        Ok(Self { addresses: addresses.to_vec(), time_to_live: ip.ttl_v4()? as u8, ip })
    }

    /// Sends by the [detour](crate::tunnel::Detour) from now on.
    pub fn take_detour(&self) -> io::Result<()> {
        self.ip.set_mark(crate::tunnel::MARK)
    }

    pub fn addresses(&self) -> &[Ipv4Addr] {
        &self.addresses
    }

    /// Our address on a connection.
    pub fn local(&self, route: Route) -> Ipv4Addr {
        route.inner.unwrap_or(self.addresses[0])
    }

    /// Sends an ACK from before the peer's window, which obliges the peer to state its sequence
    /// numbers (RFC 9293, 3.10.7.4). It does no harm to a connection that our kernel has.
    ///
    /// Without `offsets` its numbers are arbitrary, and a stateful firewall will probably drop it.
    /// So many have been sent `before`.
    pub fn provoke(
        &self,
        _pass: Pass<'_>,
        route: Route,
        (offsets, timestamp): (Option<Offsets>, Option<u32>),
        before: usize,
    ) -> io::Result<()> {
        let Offsets { sent, received } =
            offsets.unwrap_or_else(|| Offsets { sent: rand::random(), received: rand::random() });
        let further =
            before.checked_sub(1).map(|it| FURTHER_BEHIND_BYTES[it % FURTHER_BEHIND_BYTES.len()]);
        [BEHIND_BYTES].into_iter().chain(further).try_for_each(|behind| {
            self.send_acknowledging(route, (sent.wrapping_sub(behind), received), timestamp, &[])
        })
    }

    /// Resets the peer's end, if `sequence` is the next byte that it expects.
    pub fn reset(&self, _pass: Pass<'_>, route: Route, sequence: u32) -> io::Result<()> {
        self.send(route, self.segment(route, sequence).rst(), &[])
    }

    /// Has a peer that sent during the outage send again at once. Its wait has doubled at each
    /// timeout, and it undoes one doubling for each report that the address was unreachable when
    /// the segment that starts at `received` came (RFC 6069).
    pub fn hurry(
        &self,
        _pass: Pass<'_>,
        route: Route,
        received: u32,
        doublings: u32,
    ) -> io::Result<()> {
        let ours = SocketAddrV4::new(self.local(route), route.local_port);
        let report = unreachable(ours, route.remote, received)?;
        (0..doublings).try_for_each(|_| self.send_to(route.remote, &report))
    }

    /// The same for our own kernel, and its segment that starts at `sent`. These stay on this host.
    pub fn hurry_own(
        &self,
        _pass: Pass<'_>,
        route: Route,
        sent: u32,
        doublings: u8,
    ) -> io::Result<()> {
        let ours = SocketAddrV4::new(self.local(route), route.local_port);
        let report = unreachable(route.remote, ours, sent)?;
        (0..doublings).try_for_each(|_| self.send_to(ours, &report))
    }

    /// Has both kernels send small packets, from the bytes at which the streams are stuck.
    pub fn shrink(&self, _pass: Pass<'_>, route: Route, stuck: Offsets) -> io::Result<()> {
        let ours = SocketAddrV4::new(self.local(route), route.local_port);
        self.send_to(ours, &too_large(route.remote, ours, stuck.sent)?)?;
        self.send_to(route.remote, &too_large(ours, route.remote, stuck.received)?)
    }

    pub fn acknowledge(
        &self,
        pass: Pass<'_>,
        route: Route,
        (sequence, received): (u32, u32),
        timestamp: Option<u32>,
    ) -> io::Result<()> {
        self.resend(pass, route, (sequence, received), timestamp, &[])
    }

    /// Sends `data`, which must be what the log has for the place that begins at `sequence`.
    pub fn resend(
        &self,
        _pass: Pass<'_>,
        route: Route,
        numbers: (u32, u32),
        timestamp: Option<u32>,
        data: &[u8],
    ) -> io::Result<()> {
        self.send_acknowledging(route, numbers, timestamp, data)
    }

    fn send_acknowledging(
        &self,
        route: Route,
        (sequence, received): (u32, u32),
        timestamp: Option<u32>,
        data: &[u8],
    ) -> io::Result<()> {
        let options = timestamp.map(|now| TcpOptionElement::Timestamp(now, 0));
        let segment = self.segment(route, sequence).ack(received);
        self.send(route, segment.options(options.as_slice()).map_err(io::Error::other)?, data)
    }

    fn segment(&self, route: Route, sequence: u32) -> PacketBuilderStep<TcpHeader> {
        let ip = PacketBuilder::ipv4(
            self.local(route).octets(),
            route.remote.ip().octets(),
            self.time_to_live,
        );
        ip.tcp(route.local_port, route.remote.port(), sequence, WINDOW)
    }

    fn send(
        &self,
        route: Route,
        segment: PacketBuilderStep<TcpHeader>,
        data: &[u8],
    ) -> io::Result<()> {
        let mut packet = Vec::new();
        segment.write(&mut packet, data).map_err(io::Error::other)?;
        self.send_to(route.remote, &packet)
    }

    fn send_to(&self, end: SocketAddrV4, packet: &[u8]) -> io::Result<()> {
        self.ip.send_to(packet, &SocketAddrV4::new(*end.ip(), 0).into())?;
        Ok(())
    }
}

/// A socket that gets a copy of every TCP segment for `address`.
pub fn sniffer(address: Ipv4Addr) -> io::Result<Socket> {
    let sniffer = raw_socket(address, Protocol::TCP)?;
    crate::socket::make_room(&sniffer)?;
    Ok(sniffer)
}

fn raw_socket(address: Ipv4Addr, protocol: Protocol) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(protocol))?;
    socket.set_freebind_v4(true)?;
    socket.bind(&SocketAddrV4::new(address, 0).into())?;
    Ok(socket)
}
