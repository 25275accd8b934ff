//! Where the members are.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::sync::Arc;

use rustls::pki_types::{DnsName, ServerName};
use serde::{Deserialize, Serialize};

use crate::MemberId;

/// The machine on which a member runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Machine {
    /// Its member.
    pub id: MemberId,
    /// What the others call, and what its certificate names.
    pub address: Address,
    /// Machines of one zone may fail together.
    pub zone: Option<String>,
}

impl Machine {
    /// With its zone as an operator wrote it.
    pub fn new(id: MemberId, address: Address, zone: Option<&String>) -> Self {
        Self { id, address, zone: zone.map(|zone| zone.trim().to_lowercase()) }
    }
}

/// A machine's own address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// As it is.
    Ip(IpAddr),
    /// Any address at which the machine shows its certificate for this name.
    Name(DnsName<'static>),
}

impl Address {
    /// The name that TLS checks.
    pub fn server_name(&self) -> ServerName<'static> {
        match self {
            Self::Ip(ip) => (*ip).into(),
            Self::Name(name) => ServerName::DnsName(name.clone()),
        }
    }
}

impl From<IpAddr> for Address {
    fn from(ip: IpAddr) -> Self {
        Self::Ip(ip)
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let plain = text.trim().trim_end_matches('.').to_ascii_lowercase();
        plain.parse().map(Self::Ip).or_else(|_| plain.try_into().map(Self::Name)).map_err(|_| {
            format!(
                "{text:?} is not a DNS name or an IP address; write it in ASCII, with no scheme, \
                 port or wildcard"
            )
        })
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Ip(ip) => ip.fmt(formatter),
            Self::Name(name) => name.as_ref().fmt(formatter),
        }
    }
}

/// A port of a machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Endpoint {
    /// The machine.
    pub address: Address,
    /// The TCP port.
    pub port: u16,
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self { address: Address::Ip(address.ip()), port: address.port() }
    }
}

/// As in a URL, which is also the form that a resolver takes.
impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match &self.address {
            Address::Ip(ip) => SocketAddr::new(*ip, self.port).fmt(formatter),
            name => write!(formatter, "{name}:{}", self.port),
        }
    }
}

/// A port of whichever machine has a seat at the time of each call.
#[derive(Clone)]
pub struct Whereabouts(pub Arc<dyn Fn() -> Endpoint + Send + Sync>);

impl Whereabouts {
    /// Where it is now.
    pub fn now(&self) -> Endpoint {
        self.0()
    }
}

impl From<Endpoint> for Whereabouts {
    fn from(fixed: Endpoint) -> Self {
        Self(Arc::new(move || fixed.clone()))
    }
}

impl From<SocketAddr> for Whereabouts {
    fn from(fixed: SocketAddr) -> Self {
        Endpoint::from(fixed).into()
    }
}
