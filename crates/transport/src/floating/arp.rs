//! Keeps the local network told where the address is, for as long as it is claimed.
//!
//! The address is not on the interface where requests arrive, so the kernel answers them only if
//! `arp_ignore` is 0, and the packet filter drops those answers. And a router that has missed an
//! announcement may not ask for hours.

use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use etherparse::{ArpEthIpv4Packet, ArpOperation, ArpPacket, Ethernet2Header, PacketBuilder};
use nix::ifaddrs::{InterfaceAddress, getifaddrs};
use nix::net::if_::InterfaceFlags;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{LinkAddr, MsgFlags, bind, sendto};
use parking_lot::Mutex;
use picket_log::{Gate, Pass};
use socket2::{Domain, Protocol, Socket, Type};

use super::Shared;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);
const EVERYONE: [u8; 6] = [0xff; 6];

pub struct Arp {
    address: Ipv4Addr,
    link: Mutex<LinkAddr>,
    loopback: Option<LinkAddr>,
    ethernet: Socket,
}

impl Arp {
    pub fn open(address: Ipv4Addr) -> io::Result<Self> {
        let link = link_towards(address)?;
        let arp = Protocol::from(libc::c_int::from((libc::ETH_P_ARP as u16).to_be()));
        let ethernet = Socket::new(Domain::PACKET, Type::RAW.nonblocking(), Some(arp))?;
        bind(ethernet.as_raw_fd(), &link)?;
        let on_loopback =
            getifaddrs()?.filter(|it| it.flags.contains(InterfaceFlags::IFF_LOOPBACK));
        let loopback = on_loopback.filter_map(|it| it.address?.as_link_addr().copied()).next();
        Ok(Self { address, link: link.into(), loopback, ethernet })
    }

    /// Looks the interface up again, and says whether it has changed. A bond's failover gives it
    /// another hardware address, and a VLAN or a bridge that is brought up again is a new device.
    pub fn follow_link(&self) -> io::Result<bool> {
        let link = link_towards(self.address)?;
        // A new device can have the old one's number.
        bind(self.ethernet.as_raw_fd(), &link)?;
        let old = std::mem::replace(&mut *self.link.lock(), link);
        Ok((old.ifindex(), old.addr()) != (link.ifindex(), link.addr()))
    }

    /// Tells the local network that the address is at this host's interface (RFC 5227).
    pub fn announce(&self, _pass: Pass<'_>) -> io::Result<()> {
        let link = *self.link.lock();
        self.send_arp(link, EVERYONE, ArpOperation::REQUEST, ([0; 6], self.address.octets()))
    }

    /// Has the [packet filter](picket_log::Filter), if there is one, drop the kernel's own ARP replies
    /// for the address in the next seconds. Nothing leaves the host.
    pub fn hush_kernel(&self) {
        if let Some(loopback) = self.loopback {
            _ = self.send_arp(loopback, [0; 6], ArpOperation::REPLY, ([0; 6], [0; 4]));
        }
    }

    /// Waits up to `timeout` for one ARP packet, and returns it if it asks for the address.
    pub fn next_request(&self, timeout: Duration) -> Option<ArpEthIpv4Packet> {
        let readable = PollFd::new(self.ethernet.as_fd(), PollFlags::POLLIN);
        poll(&mut [readable], PollTimeout::try_from(timeout).ok()?).ok()?;
        let mut frame = [0; Ethernet2Header::LEN + ArpEthIpv4Packet::LEN];
        let length = (&self.ethernet).read(&mut frame).ok()?;
        let (_, body) = Ethernet2Header::from_slice(&frame[..length]).ok()?;
        let packet = ArpPacket::from_slice(body).ok()?.try_eth_ipv4().ok()?;
        let address = self.address.octets();
        // An announcement asks for its sender's own address, and is our successor's.
        let asks = packet.target_ipv4 == address && packet.sender_ipv4 != address;
        (asks && packet.operation == ArpOperation::REQUEST).then_some(packet)
    }

    pub fn reply(&self, _pass: Pass<'_>, request: &ArpEthIpv4Packet) -> io::Result<()> {
        let asker = (request.sender_mac, request.sender_ipv4);
        let link = *self.link.lock();
        self.send_arp(link, request.sender_mac, ArpOperation::REPLY, asker)
    }

    fn send_arp(
        &self,
        link: LinkAddr,
        to: [u8; 6],
        operation: ArpOperation,
        (target_mac, target_ipv4): ([u8; 6], [u8; 4]),
    ) -> io::Result<()> {
        let sender_mac = link.addr().ok_or(io::ErrorKind::Unsupported)?;
        let sender_ipv4 = self.address.octets();
        let packet =
            ArpEthIpv4Packet { operation, sender_mac, sender_ipv4, target_mac, target_ipv4 };
        let mut frame = Vec::new();
        let builder = PacketBuilder::ethernet2(sender_mac, to).arp(packet.into());
        builder.write(&mut frame).map_err(io::Error::other)?;
        sendto(self.ethernet.as_raw_fd(), &frame, &link, MsgFlags::empty())?;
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

pub(super) fn keep_told(shared: &Weak<Shared>, gate: &Gate) {
    let (mut due, mut was_failing) = (Instant::now(), false);
    while let Some(shared) = shared.upgrade()
        && let Some(arp) = &shared.arp
    {
        if Instant::now() >= due {
            due = Instant::now() + ANNOUNCE_EVERY;
            let outcome = announce(&shared, arp, gate);
            if let Err(error) = &outcome
                && !was_failing
            {
                tracing::error!(%error, "cannot announce the floating address; trying each second");
            }
            was_failing = outcome.is_err();
        }
        let left = due.saturating_duration_since(Instant::now()) + Duration::from_millis(1);
        if let Some(request) = arp.next_request(left)
            && let Some(pass) = enter(&shared, gate)
            && let Err(error) = arp.reply(pass, &request)
        {
            tracing::debug!(%error, "an ARP request was not answered");
        }
    }
}

fn announce(shared: &Shared, arp: &Arp, gate: &Gate) -> io::Result<()> {
    if arp.follow_link()? {
        tracing::info!("the interface that leads to the floating address has changed");
    }
    enter(shared, gate).map_or(Ok(()), |pass| arp.announce(pass))
}

fn enter<'a>(shared: &Shared, gate: &'a Gate) -> Option<Pass<'a>> {
    shared.claimed.load(Ordering::Acquire).then(|| gate.enter())?
}
