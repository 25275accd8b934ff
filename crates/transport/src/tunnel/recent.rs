//! A relay keeps peers' packets until it sees them acknowledged, and gives them to a successor.
//!
//! A peer would send them again by itself, but only after its timeout, and one at first. So a copy
//! brings nothing that a retransmission would not, and nothing depends on it.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use etherparse::TcpHeaderSlice;
use picket_log::Time;

use super::ipv6;
use super::packets::{self, Way};
use super::waiting::MOST_PACKETS;

/// A peer that has waited longer is hurried in other ways.
const KEPT_FOR: Duration = Duration::from_secs(3);
const SWEEP_EVERY: Duration = Duration::from_millis(500);
/// So that one peer leaves room for the others.
const MOST_OF_ONE: usize = MOST_PACKETS / 32;

/// Our port, and the peer's end in either family.
type Ends = (u16, SocketAddr);

/// The connection, the header and the length of the data of a TCP segment.
fn parse(packet: &[u8], way: Way) -> Option<(Ends, TcpHeaderSlice<'_>, u32)> {
    if let Some(((port, theirs), tcp)) = packets::ends(packet, way) {
        let data_bytes = packets::data_bytes(packet, &tcp);
        return Some(((port, theirs.into()), tcp, data_bytes));
    }
    let ([ours, theirs], segment) = ipv6::ends(packet, way)?;
    let tcp = TcpHeaderSlice::from_slice(segment).ok()?;
    let data_bytes = (segment.len() - tcp.slice().len()) as u32;
    Some(((ours.port(), theirs.into()), tcp, data_bytes))
}

struct Kept {
    came: Time,
    /// The sequence number after its data.
    end: u32,
    packet: Vec<u8>,
}

/// The segments with data that no instance has acknowledged here.
#[derive(Default)]
pub(super) struct Recent {
    connections: HashMap<Ends, Vec<Kept>>,
    count: usize,
    sweep_at: Time,
}

impl Recent {
    pub fn handle_inbound(&mut self, packet: &[u8], now: Time) -> Option<()> {
        if now >= self.sweep_at {
            self.sweep(now);
        }
        let (ends, tcp, data_bytes) = parse(packet, Way::Inbound)?;
        if data_bytes == 0 || tcp.syn() || tcp.rst() || self.count >= MOST_PACKETS {
            return None;
        }
        let kept = Some(self.connections.entry(ends).or_default())
            .filter(|kept| kept.len() < MOST_OF_ONE)?;
        let end = tcp.sequence_number().wrapping_add(data_bytes);
        kept.push(Kept { came: now, end, packet: packet.to_vec() });
        self.count += 1;
        Some(())
    }

    pub fn handle_outbound(&mut self, packet: &[u8]) -> Option<()> {
        let (ends, tcp, _) = parse(packet, Way::Outbound)?;
        let kept = self.connections.get_mut(&ends)?;
        let is_acknowledged = |it: &mut Kept| {
            tcp.rst() || tcp.ack() && !packets::is_after(it.end, tcp.acknowledgment_number())
        };
        self.count -= kept.extract_if(.., is_acknowledged).count();
        if kept.is_empty() {
            self.connections.remove(&ends);
        }
        Some(())
    }

    /// Copies of them, each connection's in the order in which they came.
    pub fn copies(&mut self, now: Time) -> impl Iterator<Item = Vec<u8>> {
        self.sweep(now);
        self.connections.values().flatten().map(|kept| kept.packet.clone())
    }

    fn sweep(&mut self, now: Time) {
        self.sweep_at = now + SWEEP_EVERY;
        self.connections.retain(|_, kept| {
            self.count -= kept.extract_if(.., |it| it.came + KEPT_FOR <= now).count();
            !kept.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use etherparse::PacketBuilder;

    use super::*;

    const NODE: [u8; 4] = [192, 0, 2, 100];

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    fn from(peer: u8, sequence: u32, data: &[u8]) -> Vec<u8> {
        let (ip, mut packet) = (PacketBuilder::ipv4([203, 0, 113, peer], NODE, 64), Vec::new());
        ip.tcp(40_000, 9735, sequence, 512).ack(1).write(&mut packet, data).unwrap();
        packet
    }

    fn ack(peer: u8, acknowledged: u32) -> Vec<u8> {
        let (ip, mut packet) = (PacketBuilder::ipv4(NODE, [203, 0, 113, peer], 64), Vec::new());
        ip.tcp(9735, 40_000, 1, 512).ack(acknowledged).write(&mut packet, &[]).unwrap();
        packet
    }

    #[test]
    fn data_is_kept_until_all_of_it_is_acknowledged_or_it_is_old() {
        let mut recent = Recent::default();
        let sent = [from(1, u32::MAX - 3, b"abc"), from(1, u32::MAX, b"def"), from(1, 2, b"")];
        sent.iter().for_each(|packet| _ = recent.handle_inbound(packet, at(0)));
        recent.handle_outbound(&ack(2, 2));
        assert_eq!(Vec::from_iter(recent.copies(at(1))), sent[..2]);
        recent.handle_outbound(&ack(1, 1));
        assert_eq!(Vec::from_iter(recent.copies(at(2_999))), sent[1..2]);
        assert_eq!((recent.copies(at(3_000)).count(), recent.count), (0, 0));
    }

    #[test]
    fn neither_one_peer_nor_all_make_it_grow_without_bound() {
        let mut recent = Recent::default();
        for (peers, most) in [(1, MOST_OF_ONE), (40, MOST_PACKETS)] {
            for (peer, sequence) in (0..peers).flat_map(|it| (0..1_100).map(move |at| (it, at))) {
                recent.handle_inbound(&from(peer, sequence, b"x"), at(0));
            }
            assert_eq!(recent.copies(at(0)).count(), most);
        }
    }
}
