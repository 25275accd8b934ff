//! Asking a SOCKS5 proxy (RFC 1928), such as Tor's, for a connection to a name.

use lightning::ln::msgs::SocketAddress;

use crate::connection::Ended;

/// Offers one method: no authentication.
pub const GREETING: [u8; 3] = [5, 1, 0];

/// Whether `target` is dialled through the proxy.
pub fn reaches(target: &SocketAddress) -> bool {
    matches!(target, SocketAddress::OnionV3 { .. })
}

/// How far the talk with the proxy has come.
pub enum Step {
    /// Holds the request that follows the proxy's choice of method.
    Method(Vec<u8>),
    Reply,
}

impl Step {
    /// `target` is `NAME:PORT`.
    pub fn first(target: &str) -> Self {
        let (name, port) = target.rsplit_once(':').expect("an address has a port");
        let port: u16 = port.parse().expect("a port is a number");
        let head = [5, 1, 0, 3, name.len() as u8];
        Self::Method([&head, name.as_bytes(), &port.to_be_bytes()].concat())
    }

    /// The length of the proxy's answer, as far as its beginning tells.
    pub fn answer_bytes(&self, received: &[u8]) -> usize {
        match (self, received) {
            (Self::Method(_), _) => 2,
            (Self::Reply, [_, _, _, 1, ..]) => 10,
            (Self::Reply, [_, _, _, 3, length, ..]) => 7 + usize::from(*length),
            (Self::Reply, [_, _, _, 4, ..]) => 22,
            (Self::Reply, _) => 5,
        }
    }

    /// Returns what to send before the next step, or `None` once the peer is reached.
    pub fn handle(self, answer: &[u8]) -> Result<Option<(Vec<u8>, Self)>, Ended> {
        match (self, answer) {
            (Self::Method(request), [5, 0]) => Ok(Some((request, Self::Reply))),
            (Self::Reply, [5, 0, _, 1 | 3 | 4, ..]) => Ok(None),
            (Self::Method(_), _) => Err(Ended::Proxy("it is no SOCKS5 proxy, or wants a password")),
            (Self::Reply, _) => Err(Ended::Proxy("it cannot reach the peer")),
        }
    }
}
