//! The promise that no nonce is used for two messages, in sessions that outlive an epoch.
//!
//! A peer reads each byte of a stream once, under nonces that only grow, and reports a frame that
//! does not decrypt. So a nonce can be used twice unnoticed only if two instances send at the same
//! place in the stream. That is checked on the packets. So is its cause, with no takeover needed:
//! bytes that left beyond the point from which the committed log would have a successor go on.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Instant;

use etherparse::TcpOptionElement;
use picket_transport::floating::Routes;

use super::tap::Captured;
use crate::{Host, Tally};

/// One socket's timestamps keep time with the lab's clock to well within this. A socket that
/// resumes a connection must leap further, or its peer could take its segments for old ones.
const SAME_CLOCK_MS: u32 = 5 * 60_000;
/// Sequence numbers further apart are of two connections that had the same ports.
const SAME_STREAM_BYTES: i32 = 1 << 24;

/// The node's inner address if it has one, its port, and the peer's address.
pub(super) type Ports = (Option<Ipv4Addr>, u16, SocketAddrV4);

/// What one instance's socket has sent on a connection.
struct Socket {
    /// Never the same for two sockets, even if a later connection has the same ports.
    serial: usize,
    host: Host,
    /// Its TCP timestamp when the lab started.
    clock: Option<u32>,
    first: u32,
    end: u32,
}

/// Tells apart the sockets that have carried each connection, one after the other.
pub(super) struct Streams {
    started: Instant,
    packets: usize,
    sockets: HashMap<Ports, Vec<Socket>>,
    /// In words, each time that two sockets sent at the same place.
    pub(super) overlaps: Vec<String>,
}

impl Streams {
    pub(super) fn new() -> Self {
        Self { started: Instant::now(), packets: 0, sockets: HashMap::new(), overlaps: Vec::new() }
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
        let first = packet.tcp.sequence_number();
        self.take(ports, (host, clock), first, first.wrapping_add(packet.data_bytes))
    }

    fn take(
        &mut self,
        ports: Ports,
        (host, clock): (Host, Option<u32>),
        first: u32,
        end: u32,
    ) -> usize {
        self.packets += 1;
        let sockets = self.sockets.entry(ports).or_default();
        let serial = if sockets.is_empty() { 0 } else { self.packets };
        let sent = Socket { serial, host, clock, first, end };
        let is_sender = |known: &Socket| {
            let apart = |(a, b): (u32, u32)| (a.wrapping_sub(b) as i32).unsigned_abs();
            known.host == sent.host
                && known.clock.zip(sent.clock).is_none_or(|both| apart(both) < SAME_CLOCK_MS)
        };
        let index = sockets.iter().rposition(is_sender).unwrap_or(sockets.len());
        let earlier = sockets[..index].last().filter(|it| beyond(it.end, sent.first) > 0);
        let later = sockets.get(index + 1).filter(|it| beyond(sent.end, it.first) > 0);
        if let Some(other) = earlier.or(later) {
            let (to, hosts) = (ports.2, (other.host, sent.host));
            self.overlaps.push(format!(
                "{} and {} both sent at one place in the stream to {to}, so a nonce was used twice",
                hosts.0, hosts.1
            ));
        }
        match sockets.get_mut(index) {
            Some(known) if beyond(sent.end, known.end) > 0 => known.end = sent.end,
            Some(_) => {}
            None => sockets.push(sent),
        }
        sockets[index].serial
    }
}

/// How far each stream had got by some moment.
#[derive(Default)]
pub(super) struct Ends(HashMap<Ports, u32>);

impl Ends {
    pub(super) fn note(&mut self, ports: Ports, end: u32) {
        self.0.insert(ports, end);
    }

    /// `routes` must be no older than that moment.
    pub(super) fn judge(&mut self, routes: &Routes, uncommitted: &mut Tally) {
        for (inner, port, peer, logged) in routes.resting() {
            let excess = self.0.get(&(inner, port, peer)).map(|end| beyond(*end, logged));
            if let Some(bytes @ 1..SAME_STREAM_BYTES) = excess {
                self.0.remove(&(inner, port, peer));
                uncommitted.add(|| {
                    format!("{bytes} bytes left for {peer} under nonces that the log calls unused")
                });
            }
        }
    }
}

fn beyond(sequence: u32, other: u32) -> i32 {
    sequence.wrapping_sub(other) as i32
}

#[cfg(test)]
mod tests {
    use super::*;

    const A: Host = Host::ALL[0];
    const B: Host = Host::ALL[1];
    const LEAP: u32 = 1_000_000;

    /// Each packet's socket, and the overlaps. The stream wraps round at its 150th byte.
    fn follow(packets: &[(Host, u32, u32, u32)]) -> (Vec<usize>, usize) {
        let (mut streams, ports) = (Streams::new(), (None, 9735, "10.10.0.1:1".parse().unwrap()));
        let take = |&(host, clock, first, end): &(Host, u32, u32, u32)| {
            let [first, end] = [first, end].map(|at| at.wrapping_sub(150));
            streams.take(ports, (host, Some(clock)), first, end)
        };
        (packets.iter().map(take).collect(), streams.overlaps.len())
    }

    #[test]
    fn each_successor_goes_on_where_the_last_stopped_and_may_repeat_only_itself() {
        let packets =
            [(A, 0, 0, 100), (B, LEAP, 100, 200), (B, LEAP + 3, 100, 200), (A, 2 * LEAP, 200, 300)];
        assert_eq!(follow(&packets), (vec![0, 2, 2, 4], 0));
    }

    #[test]
    fn a_successor_that_starts_a_byte_early_is_caught_on_the_same_host_too() {
        assert_eq!(follow(&[(A, 0, 0, 200), (B, LEAP, 199, 300)]).1, 1);
        assert_eq!(follow(&[(A, 0, 0, 200), (A, LEAP, 199, 300)]).1, 1);
    }

    #[test]
    fn a_dead_holders_socket_stays_its_own_when_its_host_resumes_the_connection() {
        let packets = [(A, 0, 0, 100), (A, LEAP, 100, 200), (A, 5, 100, 120)];
        assert_eq!(follow(&packets), (vec![0, 2, 0], 1));
    }
}
