//! Whether what leaves through one host gets anywhere.
//!
//! Peers' packets go on arriving at a host that cannot send. Only one that acknowledges a segment
//! which left there shows that the way out works.

use std::collections::HashMap;
use std::net::SocketAddrV4;

use picket_log::Time;

use super::packets;
use super::waiting::MOST_PACKETS;

/// The segments that have left since a peer last acknowledged one.
#[derive(Default)]
pub(super) struct Receipts {
    /// The first of each connection, by our port and the peer.
    awaited: HashMap<(u16, SocketAddrV4), Sent>,
    /// When the last one that was acknowledged had left.
    proven: Time,
}

struct Sent {
    sequence: u32,
    at: Time,
}

impl Receipts {
    pub fn handle_outbound(&mut self, packet: &[u8], now: Time) -> Option<()> {
        let (_, tcp) = packets::segment(packet)?;
        let peer = SocketAddrV4::new(packets::destination(packet)?, tcp.destination_port());
        let (connection, sequence) = ((tcp.source_port(), peer), tcp.sequence_number());
        if self.awaited.len() >= MOST_PACKETS {
            self.awaited.clear();
        }
        if tcp.syn() {
            self.awaited.insert(connection, Sent { sequence, at: now });
        } else if packets::has_data(packet, &tcp) {
            self.awaited.entry(connection).or_insert(Sent { sequence, at: now });
        }
        Some(())
    }

    /// Says whether `packet` is a receipt.
    pub fn handle_inbound(&mut self, packet: &[u8]) -> bool {
        let Some((sender, tcp)) = packets::segment(packet) else { return false };
        let connection = (tcp.destination_port(), SocketAddrV4::new(sender, tcp.source_port()));
        let Some(sent) = self.awaited.get(&connection) else { return false };
        let is_beyond = tcp.acknowledgment_number().wrapping_sub(sent.sequence).cast_signed() > 0;
        // A firewall may send a reset in the peer's name.
        let is_receipt = tcp.ack() && !tcp.rst() && is_beyond;
        if is_receipt {
            self.proven = sent.at;
            self.awaited.clear();
        }
        is_receipt
    }

    /// From when on nothing is known to have got out, if a receipt is awaited.
    pub fn doubted_since(&self) -> Option<Time> {
        (!self.awaited.is_empty()).then_some(self.proven)
    }
}

#[cfg(test)]
mod tests {
    use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader};

    use super::*;

    const NODE: [u8; 4] = [192, 0, 2, 100];

    fn to(peer: u8, sequence: u32) -> PacketBuilderStep<TcpHeader> {
        PacketBuilder::ipv4(NODE, [192, 0, 2, peer], 64).tcp(9735, 40_000, sequence, 512)
    }

    fn from(peer: u8, acknowledged: u32) -> PacketBuilderStep<TcpHeader> {
        PacketBuilder::ipv4([192, 0, 2, peer], NODE, 64).tcp(40_000, 9735, 7, 512).ack(acknowledged)
    }

    fn packet(headers: PacketBuilderStep<TcpHeader>, data: &[u8]) -> Vec<u8> {
        let mut packet = Vec::new();
        headers.write(&mut packet, data).unwrap();
        packet
    }

    #[test]
    fn only_the_first_acknowledgement_of_what_left_here_is_a_receipt() {
        let mut receipts = Receipts::default();
        receipts.handle_outbound(&packet(to(1, u32::MAX), b"add"), Time { ns: 1 });
        receipts.handle_outbound(&packet(to(2, 0).ack(7), b""), Time { ns: 2 });
        let answers = [from(1, u32::MAX), from(2, 2), from(1, 2).rst(), from(1, 2), from(1, 2)];
        let are_receipts = answers.map(|it| receipts.handle_inbound(&packet(it, b"new data")));
        assert_eq!(are_receipts, [false, false, false, true, false]);
    }

    #[test]
    fn a_new_connection_on_old_ports_has_its_own_numbers() {
        let mut receipts = Receipts::default();
        receipts.handle_outbound(&packet(to(1, 900), b"add"), Time { ns: 1 });
        receipts.handle_outbound(&packet(to(1, 5).syn(), b""), Time { ns: 2 });
        assert!(receipts.handle_inbound(&packet(from(1, 6), b"")));
    }

    #[test]
    fn one_peer_that_gets_nothing_casts_no_doubt_while_another_answers() {
        let mut receipts = Receipts::default();
        for peer in [1, 2] {
            receipts.handle_outbound(&packet(to(peer, 0), b"add"), Time { ns: peer.into() });
        }
        assert!(receipts.handle_inbound(&packet(from(2, 3), b"")));
        assert_eq!(receipts.doubted_since(), None);
        receipts.handle_outbound(&packet(to(1, 0), b"add"), Time { ns: 9 });
        assert_eq!(receipts.doubted_since(), Some(Time { ns: 2 }));
    }
}
