//! A knock is a packet from one host to the routed address. Where it arrives, the address is.

use std::io;
use std::net::SocketAddrV4;

use etherparse::{PacketBuilder, TcpHeaderSlice};
use nix::ifaddrs::getifaddrs;
use ring::digest::{SHA256, digest};
use socket2::Socket;

/// A knock is the first segment of a connection, so that it passes wherever a peer would.
pub(super) struct Knocker {
    socket: Socket,
    to: SocketAddrV4,
    /// What tells it from a stranger's, since the network may rewrite its address and its port.
    sequence: u32,
    packet: Vec<u8>,
}

impl Knocker {
    pub fn new(secret: &[u8; 32], from: SocketAddrV4, to: SocketAddrV4) -> io::Result<Self> {
        let socket = super::open_raw(libc::IPPROTO_RAW.into())?;
        // This host may have the address too, and the knock must leave it all the same.
        let own = getifaddrs()?.find(|interface| {
            interface.address.and_then(|it| Some(it.as_sockaddr_in()?.ip())) == Some(*from.ip())
        });
        socket.bind_device(own.as_ref().map(|it| it.interface_name.as_bytes()))?;
        let hash = digest(&SHA256, secret);
        let sequence = u32::from_be_bytes(*hash.as_ref().first_chunk().expect("a hash is longer"));
        let (ip, mut packet) =
            (PacketBuilder::ipv4(from.ip().octets(), to.ip().octets(), 64), Vec::new());
        let segment = ip.tcp(from.port(), to.port(), sequence, 512).syn();
        segment.write(&mut packet, &[]).expect("a vector has room");
        Ok(Self { socket, to, sequence, packet })
    }

    pub fn knock(&self) {
        _ = self.socket.send_to(&self.packet, &self.to.into());
    }

    pub fn knows(&self, segment: &TcpHeaderSlice) -> bool {
        segment.syn() && segment.sequence_number() == self.sequence
    }
}
