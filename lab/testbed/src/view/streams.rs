//! Tells apart the sockets that have carried a connection, by their TCP timestamps.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use etherparse::TcpOptionElement;

use super::tap::Captured;
use crate::Host;

/// One socket's timestamps keep time with the lab's clock to well within this. A socket that
/// resumes a connection must leap further, or its peer could take its segments for old ones.
const SAME_CLOCK_MS: u32 = 5 * 60_000;

/// The node's inner address if it has one, its port, and the peer's address.
pub(super) type Ports = (Option<Ipv4Addr>, u16, SocketAddrV4);

/// What one instance's socket has sent on a connection.
struct Socket {
    /// Never the same for two sockets, even if a later connection has the same ports.
    serial: usize,
    host: Host,
    /// Its TCP timestamp when the lab started.
    clock: Option<u32>,
}

/// The sockets that have carried each connection, one after the other.
pub(super) struct Streams {
    started: Instant,
    packets: usize,
    sockets: HashMap<Ports, Vec<Socket>>,
}

impl Streams {
    pub(super) fn new() -> Self {
        Self { started: Instant::now(), packets: 0, sockets: HashMap::new() }
    }

    /// Takes a packet of a resumable stream, and names the socket that sent it. A socket that
    /// began its connection itself is 0.
    pub(super) fn follow(&mut self, host: Host, ports: Ports, packet: &Captured) -> usize {
        let timestamp = packet.tcp.options_iterator().find_map(|option| match option {
            Ok(TcpOptionElement::Timestamp(value, _)) => Some(value),
            _ => None,
        });
        let since_ms = packet.at.saturating_duration_since(self.started).as_millis() as u32;
        let clock = timestamp.map(|value| value.wrapping_sub(since_ms));
        if packet.tcp.syn() {
            self.sockets.remove(&ports);
            return 0;
        }
        self.take(ports, host, clock)
    }

    fn take(&mut self, ports: Ports, host: Host, clock: Option<u32>) -> usize {
        self.packets += 1;
        let sockets = self.sockets.entry(ports).or_default();
        let is_sender = |known: &&Socket| {
            let apart = |(a, b): (u32, u32)| (a.wrapping_sub(b) as i32).unsigned_abs();
            known.host == host && known.clock.zip(clock).is_none_or(|it| apart(it) < SAME_CLOCK_MS)
        };
        if let Some(known) = sockets.iter().rfind(is_sender) {
            return known.serial;
        }
        let serial = if sockets.is_empty() { 0 } else { self.packets };
        sockets.push(Socket { serial, host, clock });
        serial
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Host = Host::ALL[0];
    const B: Host = Host::ALL[1];
    const LEAP: u32 = 1_000_000;

    fn sockets<const N: usize>(packets: [(Host, u32); N]) -> [usize; N] {
        let (mut streams, ports) = (Streams::new(), (None, 9735, "10.10.0.1:1".parse().unwrap()));
        packets.map(|(host, clock)| streams.take(ports, host, Some(clock)))
    }

    #[test]
    fn each_successor_has_a_socket_of_its_own() {
        assert_eq!(sockets([(A, 0), (B, LEAP), (B, LEAP + 3), (A, 2 * LEAP)]), [0, 2, 2, 4]);
    }

    #[test]
    fn a_dead_holders_socket_stays_its_own_when_its_host_resumes_the_connection() {
        assert_eq!(sockets([(A, 0), (A, LEAP), (A, 5)]), [0, 2, 0]);
    }
}
