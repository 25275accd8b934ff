//! Who has which address in the lab's private network.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use crate::MemberId;

/// The lab's address on the hosts' subnet, and their gateway to the peers.
pub const LAB_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 254);
/// Where the simulated chain is to listen.
pub const CHAIN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(LAB_ADDRESS), 18443);
/// The address that follows the active instance, in runs that have one.
pub const FLOATING_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 100);
/// The address that the router sends to one host, in runs that have one. It is on no host's subnet.
pub const ROUTED_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 1, 1);
/// The proxy's address, and the source of health checks.
pub const BALANCER_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 1, 2);
/// The Lightning port, of the node and of the peers.
pub const PEER_PORT: u16 = 9735;
/// Where towers may listen, at the lab's address.
pub const TOWER_PORTS: [u16; 2] = [9741, 9742];

pub(crate) const SUBNET_PREFIX: u8 = 24;
pub(crate) const HOST_RANGE: &str = "10.9.0.0/29";
/// Every address in this range is local to the lab.
pub(crate) const PEER_RANGE: &str = "10.10.0.0/15";
/// How many peers have an address in it.
pub const PEER_ADDRESSES: usize = (1 << 17) - 2;
pub(crate) const BRIDGE: &str = "switch";
pub(crate) const LAB_MAC: &str = "02:00:00:00:00:fe";

/// The address of the peer numbered `index`, from 0. Each peer has its own.
pub fn peer_address(index: usize) -> SocketAddr {
    let first = u32::from(Ipv4Addr::new(10, 10, 0, 1));
    SocketAddr::from((Ipv4Addr::from(first + index as u32), PEER_PORT))
}

/// A machine's address in the lab's private network.
pub fn host_address(machine: impl Into<MemberId>) -> Ipv4Addr {
    Ipv4Addr::new(10, 9, 0, machine.into().into())
}

pub(crate) fn host_mac(machine: impl Into<MemberId>) -> [u8; 6] {
    [2, 0, 0, 0, 0, machine.into().into()]
}

/// The time to live that a host's kernel gives its packets. A relay passes them on unchanged, so
/// this tells on which host each was made.
pub(crate) fn host_ttl(host: impl Into<MemberId>) -> u8 {
    100 + u8::from(host.into())
}
