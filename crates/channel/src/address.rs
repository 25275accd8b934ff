//! Where a node can be dialled.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use lightning::ln::msgs::SocketAddress;
use lightning::util::ser::{Readable, Writeable};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// An IP address, a DNS name or an onion address, with a port. Stored as BOLT 7 encodes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerAddress(SocketAddress);

impl PeerAddress {
    /// `address`, unless nobody could dial it.
    pub fn new(address: SocketAddress) -> Option<Self> {
        let port = match &address {
            SocketAddress::OnionV2(_) => return None,
            SocketAddress::Hostname { hostname, .. } if hostname.is_empty() => return None,
            // An onion address has a type of its own. As a name it would only be leaked to DNS.
            SocketAddress::Hostname { hostname, .. } if hostname.ends_with(".onion") => {
                return None;
            }
            SocketAddress::TcpIpV4 { port, .. }
            | SocketAddress::TcpIpV6 { port, .. }
            | SocketAddress::OnionV3 { port, .. }
            | SocketAddress::Hostname { port, .. } => *port,
        };
        (port != 0).then_some(Self(address))
    }

    /// The IP address, if it is one.
    pub fn ip(&self) -> Option<SocketAddr> {
        match self.0 {
            SocketAddress::TcpIpV4 { addr, port } => Some((addr, port).into()),
            SocketAddress::TcpIpV6 { addr, port } => Some((addr, port).into()),
            _ => None,
        }
    }

    /// Whether it is a DNS name.
    pub fn is_name(&self) -> bool {
        matches!(self.0, SocketAddress::Hostname { .. })
    }

    /// Its type in BOLT 7, by which an announcement must be sorted.
    pub fn kind(&self) -> u8 {
        self.0.encode()[0]
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.into())
    }
}

impl From<PeerAddress> for SocketAddress {
    fn from(address: PeerAddress) -> Self {
        address.0
    }
}

impl FromStr for PeerAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let address = text.parse().ok().and_then(Self::new);
        address.ok_or_else(|| format!("{text:?} is not IP:PORT, NAME:PORT or NAME.onion:PORT"))
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.ip() {
            Some(address) => address.fmt(formatter),
            None => self.0.fmt(formatter),
        }
    }
}

impl Serialize for PeerAddress {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0.encode())
    }
}

/// A settings file has the text, and a record the bytes.
impl<'de> Deserialize<'de> for PeerAddress {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return String::deserialize(deserializer)?.parse().map_err(de::Error::custom);
        }
        let bytes = serde_bytes::ByteBuf::deserialize(deserializer)?;
        Readable::read(&mut &bytes[..]).map(Self).map_err(de::Error::custom)
    }
}
