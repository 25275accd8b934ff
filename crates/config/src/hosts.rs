//! Names for the three hosts and for what they serve.

use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;

use picket_kv::MemberId;
use serde::{Deserialize, Serialize};

/// One of the three hosts. Written 1, 2 or 3, and shown as `host-1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "u8", into = "u8")]
pub struct HostId(u8);

impl HostId {
    /// Every host, in order.
    pub const ALL: [HostId; 3] = [HostId(1), HostId(2), HostId(3)];

    /// The position in [`HostId::ALL`].
    pub fn index(self) -> usize {
        usize::from(self.0 - 1)
    }

    /// The host on which a member runs, unless it is an arbiter.
    pub fn of(member: MemberId) -> Option<HostId> {
        u8::from(member).try_into().ok()
    }

    /// The other two hosts, starting with the next.
    pub fn others(self) -> [HostId; 2] {
        [1, 2].map(|step| Self::ALL[(self.index() + step) % 3])
    }
}

impl TryFrom<u8> for HostId {
    type Error = &'static str;

    fn try_from(number: u8) -> Result<Self, Self::Error> {
        (1..=3).contains(&number).then_some(HostId(number)).ok_or("a host is 1, 2 or 3")
    }
}

impl From<HostId> for u8 {
    fn from(host: HostId) -> u8 {
        host.0
    }
}

impl From<HostId> for MemberId {
    fn from(host: HostId) -> MemberId {
        host.0.try_into().expect("each host has a member")
    }
}

impl FromStr for HostId {
    type Err = &'static str;

    /// Reads `2` or `host-2`.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.strip_prefix("host-").unwrap_or(text).parse().unwrap_or(0).try_into()
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "host-{}", self.0)
    }
}

/// A listener on every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Service {
    /// Lightning peers.
    Peers,
    /// The store's clients.
    StoreClient,
    /// The store's other members.
    StorePeer,
    /// The gRPC API.
    Api,
    /// Health, metrics and the status page.
    Health,
    /// Requests to the instance from the other hosts.
    NodeMesh,
    /// Requests for the store member's report, and operators' orders to it.
    StoreMesh,
    /// The relay's health check, for a balancer.
    Entry,
    /// The relay: datagrams over UDP, and their keys over TCP.
    Tunnel,
}

/// The address that follows the active instance, with its network's prefix length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FloatingAddress {
    /// The address that peers use.
    pub ip: IpAddr,
    /// Leading bits that name its network.
    pub prefix_len: u8,
}

impl FromStr for FloatingAddress {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let net: ipnet::IpNet = text
            .parse()
            .map_err(|_| "expected an address with its prefix length, such as 192.0.2.10/24")?;
        Ok(FloatingAddress { ip: net.addr(), prefix_len: net.prefix_len() })
    }
}

impl fmt::Display for FloatingAddress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.ip, self.prefix_len)
    }
}
