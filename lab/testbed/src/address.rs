//! Who has which address in the lab's private network.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};

/// The lab's address on the hosts' subnet, and their gateway to the peers.
pub const LAB_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 254);
/// Where the simulated chain is to listen.
pub const CHAIN_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(LAB_ADDRESS), 18443);
/// The address that follows the active instance, in runs that have one.
pub const FLOATING_ADDRESS: Ipv4Addr = Ipv4Addr::new(10, 9, 0, 100);
/// The Lightning port, of the node and of the peers.
pub const PEER_PORT: u16 = 9735;

pub(crate) const SUBNET_PREFIX: u8 = 24;
/// Every address in this range is local to the lab.
pub(crate) const PEER_RANGE: &str = "10.10.0.0/16";
pub(crate) const BRIDGE: &str = "switch";
pub(crate) const LAB_MAC: &str = "02:00:00:00:00:fe";

/// The address of the peer numbered `index`, from 0. Past 65,000 peers, addresses are shared and
/// ports differ.
pub fn peer_address(index: usize) -> SocketAddr {
    const ADDRESSES: usize = 65_000;
    let [high, low] = ((index % ADDRESSES + 1) as u16).to_be_bytes();
    SocketAddr::from(([10, 10, high, low], PEER_PORT + (index / ADDRESSES) as u16))
}

/// One of the three hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Host {
    /// `host-1`.
    #[serde(rename = "host-1")]
    One,
    /// `host-2`.
    #[serde(rename = "host-2")]
    Two,
    /// `host-3`.
    #[serde(rename = "host-3")]
    Three,
}

impl Host {
    /// All hosts, in order.
    pub const ALL: [Host; 3] = [Host::One, Host::Two, Host::Three];

    /// This host's place in [`Host::ALL`].
    pub fn index(self) -> usize {
        self as usize
    }

    /// This host's address in the lab's private network.
    pub fn address(self) -> Ipv4Addr {
        Ipv4Addr::new(10, 9, 0, self as u8 + 1)
    }

    /// The other two hosts.
    pub fn others(self) -> impl Iterator<Item = Host> + Clone {
        Host::ALL.into_iter().filter(move |other| *other != self)
    }
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "host-{}", self.index() + 1)
    }
}
