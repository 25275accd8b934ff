//! The two packets that no ordinary socket can send: an ARP announcement and a bare ACK.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsRawFd;

use etherparse::{ArpEthIpv4Packet, ArpOperation, PacketBuilder};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::sys::socket::{LinkAddr, MsgFlags, sendto};
use picket_log::Pass;
use socket2::{Domain, Protocol, Socket, Type};

use super::routes::Route;

const EVERYONE: [u8; 6] = [0xff; 6];
const TIME_TO_LIVE: u8 = 64;
/// Room for a burst of ACKs while the next hop's hardware address is being resolved.
const SEND_BUFFER_BYTES: usize = 8 << 20;

pub struct Packets {
    address: Ipv4Addr,
    link: LinkAddr,
    ethernet: Socket,
    ip: Socket,
}

impl Packets {
    pub fn open(address: Ipv4Addr) -> io::Result<Self> {
        let link = link_towards(address)?;
        // With these protocols, neither socket receives anything.
        let raw = Type::RAW.nonblocking();
        let ethernet = Socket::new(Domain::PACKET, raw, None)?;
        let ip = Socket::new(Domain::IPV4, raw, Some(Protocol::from(libc::IPPROTO_RAW)))?;
        ip.set_send_buffer_size(SEND_BUFFER_BYTES)?;
        Ok(Self { address, link, ethernet, ip })
    }

    /// Tells the local network that the address is at this host's interface (RFC 5227).
    pub fn announce(&self, _pass: Pass<'_>) -> io::Result<()> {
        let ours = self.link.addr().ok_or(io::ErrorKind::Unsupported)?;
        let announcement = ArpEthIpv4Packet {
            operation: ArpOperation::REQUEST,
            sender_mac: ours,
            sender_ipv4: self.address.octets(),
            target_mac: [0; 6],
            target_ipv4: self.address.octets(),
        };
        let mut frame = Vec::new();
        let builder = PacketBuilder::ethernet2(ours, EVERYONE).arp(announcement.into());
        builder.write(&mut frame).map_err(io::Error::other)?;
        sendto(self.ethernet.as_raw_fd(), &frame, &self.link, MsgFlags::empty())?;
        Ok(())
    }

    /// Sends an ACK with arbitrary sequence numbers, which obliges the peer to state the right
    /// ones (RFC 9293, 3.10.7.4). It does no harm to a connection that our kernel has.
    pub fn provoke(&self, _pass: Pass<'_>, route: Route) -> io::Result<()> {
        let mut packet = Vec::new();
        PacketBuilder::ipv4(self.address.octets(), route.remote.ip().octets(), TIME_TO_LIVE)
            .tcp(route.local_port, route.remote.port(), rand::random(), 0)
            .ack(rand::random())
            .write(&mut packet, &[])
            .map_err(io::Error::other)?;
        self.ip.send_to(&packet, &SocketAddrV4::new(*route.remote.ip(), 0).into())?;
        Ok(())
    }
}

/// The interface whose subnet contains `address`.
fn link_towards(address: Ipv4Addr) -> io::Result<LinkAddr> {
    let interfaces: Vec<InterfaceAddress> = getifaddrs()?.collect();
    let is_on_subnet = |interface: &&InterfaceAddress| {
        let ipv4 = [interface.address, interface.netmask]
            .map(|address| Some(address?.as_sockaddr_in()?.ip()));
        matches!(ipv4, [Some(own), Some(mask)] if own != address && own & mask == address & mask)
    };
    let link = interfaces.iter().filter(is_on_subnet).find_map(|on_subnet| {
        let mut same = interfaces.iter().filter(|i| i.interface_name == on_subnet.interface_name);
        same.find_map(|interface| interface.address?.as_link_addr().copied())
    });
    link.ok_or_else(|| io::Error::other("no network interface of this host is on its subnet"))
}
