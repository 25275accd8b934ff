//! Whether the segments that go one way get anywhere.
//!
//! Peers' packets go on arriving at a host that cannot send. Only one that acknowledges a segment
//! which left there, or answers a keepalive, shows that the way out works. The same holds for the way into our own kernel.

use std::collections::HashMap;

use etherparse::TcpHeaderSlice;
use picket_entry::Layout;
use picket_log::Time;
use picket_succession::timers::EXCUSED_FOR;

use super::packets::{self, Ends, Way, is_after};
use super::waiting::MOST_PACKETS;

/// The segments that await their acknowledgement.
pub(super) struct Receipts {
    way: Way,
    counts_keepalives: bool,
    /// The first and the last of each connection.
    awaited: HashMap<Ends, [Sent; 2]>,
    /// Each connection's last bare ACK to a peer, which may be a keepalive.
    asked: HashMap<Ends, Asked>,
    /// When the last one that was acknowledged had been sent.
    proven: Time,
    awaited_since: Option<Time>,
}

#[derive(Clone, Copy)]
struct Sent {
    sequence: u32,
    at: Time,
    is_call: bool,
}

struct Asked {
    sequence: u32,
    acknowledged: u32,
    at: Time,
}

impl Asked {
    /// A keepalive starts one byte early. So does the peer's own, which answers nothing.
    fn is_answered_by(&self, tcp: &TcpHeaderSlice) -> bool {
        tcp.acknowledgment_number() == self.sequence.wrapping_add(1)
            && tcp.sequence_number().wrapping_sub(self.acknowledged).cast_signed() >= 0
    }
}

impl Receipts {
    /// For the segments that go this `way`.
    pub fn new(way: Way) -> Self {
        let (awaited, asked, proven, awaited_since) = Default::default();
        Self { way, counts_keepalives: false, awaited, asked, proven, awaited_since }
    }

    /// For the segments to peers. A quiet caller's answer to a keepalive keeps its fixed entry. It must
    /// not keep a routed address, which would then serve nobody else.
    pub fn to_peers(layout: Layout) -> Self {
        Self { counts_keepalives: layout == Layout::Fixed, ..Self::new(Way::Outbound) }
    }

    /// Returns its connection if `packet` has data that was sent before.
    pub fn handle_sent(&mut self, packet: &[u8], now: Time) -> Option<Ends> {
        let (ends, tcp) = packets::ends(packet, self.way)?;
        let sent = Sent { sequence: tcp.sequence_number(), at: now, is_call: tcp.syn() };
        if self.awaited.len().max(self.asked.len()) >= MOST_PACKETS {
            (self.awaited, self.asked) = Default::default();
        }
        if !tcp.syn() && !packets::has_data(packet, &tcp) {
            let asked = Asked {
                sequence: sent.sequence,
                acknowledged: tcp.acknowledgment_number(),
                at: now,
            };
            self.asked.extend(self.counts_keepalives.then_some((ends, asked)));
            return None;
        }
        self.awaited_since.get_or_insert(now);
        let Some([_, last]) = self.awaited.get_mut(&ends).filter(|_| !tcp.syn()) else {
            return self.awaited.insert(ends, [sent; 2]).and(None);
        };
        let is_new = is_after(sent.sequence, last.sequence);
        *last = if is_new { sent } else { Sent { at: now, ..*last } };
        (!is_new).then_some(ends)
    }

    /// Says whether `packet`, which goes the other way, is a receipt.
    pub fn handle_answer(&mut self, packet: &[u8]) -> bool {
        let Some((ends, tcp)) = packets::ends(packet, self.way.reversed()) else { return false };
        if packets::is_bare_ack(packet)
            && let Some(asked) = self.asked.get(&ends).filter(|it| it.is_answered_by(&tcp))
        {
            self.prove(asked.at);
            return self.asked.remove(&ends).is_some();
        }
        let Some(&[first, last]) = self.awaited.get(&ends) else { return false };
        // A firewall may send a reset in the peer's name.
        let covers = |it: Sent| {
            tcp.ack() && !tcp.rst() && is_after(tcp.acknowledgment_number(), it.sequence)
        };
        if covers(last) {
            self.awaited.remove(&ends);
            self.prove(last.at);
        } else if covers(first) {
            self.awaited.insert(ends, [last; 2]);
            self.prove(first.at);
        } else if tcp.rst() && !first.is_call && matches!(self.way, Way::Inbound) {
            // Our kernel has no other answer to data for a socket that was closed.
            self.awaited.remove(&ends);
            self.awaited_since.take_if(|_| self.awaited.is_empty());
        }
        covers(first)
    }

    /// A far peer's answer to an earlier segment ends no doubt.
    fn prove(&mut self, sent: Time) {
        self.proven = self.proven.max(sent);
        self.awaited_since.take_if(|since| *since <= sent);
    }

    /// Whether nothing has arrived for so long that both ends have backed off.
    pub fn is_cut(&self, now: Time) -> bool {
        self.awaited_since.is_some_and(|since| now >= since + EXCUSED_FOR)
    }

    /// From when on nothing is known to have arrived, if a receipt is awaited.
    pub fn doubted_since(&self) -> Option<Time> {
        self.awaited_since().map(|_| self.proven)
    }

    /// Since when a receipt has been awaited.
    pub fn awaited_since(&self) -> Option<Time> {
        self.awaited_since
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
        let mut receipts = Receipts::to_peers(Layout::Fixed);
        receipts.handle_sent(&packet(to(1, u32::MAX), b"add"), Time { ns: 1 });
        receipts.handle_sent(&packet(to(2, 0).ack(7), b""), Time { ns: 2 });
        let answers = [from(1, u32::MAX), from(2, 2), from(1, 2).rst(), from(1, 2), from(1, 2)];
        let are_receipts = answers.map(|it| receipts.handle_answer(&packet(it, b"new data")));
        assert_eq!(are_receipts, [false, false, false, true, false]);
    }

    /// The peer's packets start at 7.
    #[test]
    fn the_answer_to_a_keepalive_is_a_receipt_and_nothing_that_the_peer_sends_unasked() {
        let is_receipt = |ours: PacketBuilderStep<TcpHeader>, data: &[u8]| {
            let mut receipts = Receipts::to_peers(Layout::Fixed);
            receipts.handle_sent(&packet(ours, b""), Time { ns: 1 });
            assert_eq!(receipts.doubted_since(), None);
            [(); 2].map(|()| receipts.handle_answer(&packet(from(1, 5), data)))
        };
        assert_eq!(is_receipt(to(1, 4).ack(7), b""), [true, false]);
        assert_eq!(is_receipt(to(1, 4).ack(7), b"ping"), [false; 2]);
        assert_eq!(is_receipt(to(1, 4).ack(8), b""), [false; 2], "the peer's own keepalive");
        assert_eq!(is_receipt(to(1, 5).ack(7), b""), [false; 2], "ours was an ordinary ACK");
    }

    #[test]
    fn our_kernels_reset_ends_the_wait_for_that_connections_data_and_no_other() {
        let is_awaited = |input: &[Vec<u8>]| {
            let mut receipts = Receipts::new(Way::Inbound);
            input.iter().for_each(|it| _ = receipts.handle_sent(it, Time { ns: 1 }));
            assert!(!receipts.handle_answer(&packet(to(1, 0).rst(), b"")));
            receipts.awaited_since().is_some()
        };
        let data = |peer| packet(from(peer, 0), b"late");
        assert!(!is_awaited(&[data(1)]));
        assert!(is_awaited(&[data(1), data(2)]));
        assert!(is_awaited(&[packet(from(1, 0).syn(), b"")]));
    }

    #[test]
    fn only_data_that_is_sent_again_before_its_acknowledgement_is_a_loss() {
        let mut receipts = Receipts::new(Way::Outbound);
        let mut is_loss =
            |it, data: &[u8]| receipts.handle_sent(&packet(it, data), Time { ns: 1 }).is_some();
        assert_eq!([0, 0].map(|at| is_loss(to(1, at).syn(), b"")), [false; 2]);
        assert_eq!(
            [1, 4, 4, 1, 7].map(|at| is_loss(to(1, at), b"add")),
            [false, false, true, true, false]
        );
        assert!(!is_loss(to(1, 6).ack(7), b"") && !is_loss(to(2, 1), b"add"));
    }

    #[test]
    fn a_far_peers_receipt_from_before_a_cut_ends_no_doubt() {
        let mut receipts = Receipts::new(Way::Outbound);
        receipts.handle_sent(&packet(to(1, 0), b"add"), Time { ns: 1 });
        receipts.handle_sent(&packet(to(2, 0), b"add"), Time { ns: 2 });
        assert!(receipts.handle_answer(&packet(from(2, 3), b"")));
        receipts.handle_sent(&packet(to(2, 3), b"add"), Time { ns: 3 });
        assert!(receipts.handle_answer(&packet(from(1, 3), b"")));
        assert_eq!(receipts.doubted_since(), Some(Time { ns: 2 }));
    }

    #[test]
    fn a_new_connection_on_old_ports_has_its_own_numbers() {
        let mut receipts = Receipts::new(Way::Outbound);
        receipts.handle_sent(&packet(to(1, 900), b"add"), Time { ns: 1 });
        receipts.handle_sent(&packet(to(1, 5).syn(), b""), Time { ns: 2 });
        assert!(receipts.handle_answer(&packet(from(1, 6), b"")));
    }

    #[test]
    fn one_peer_that_gets_nothing_casts_no_doubt_while_another_answers() {
        let mut receipts = Receipts::new(Way::Outbound);
        for peer in [1, 2] {
            receipts.handle_sent(&packet(to(peer, 0), b"add"), Time { ns: peer.into() });
        }
        assert!(receipts.handle_answer(&packet(from(2, 3), b"")));
        assert_eq!(receipts.doubted_since(), None);
        receipts.handle_sent(&packet(to(1, 0), b"add"), Time { ns: 9 });
        assert_eq!(receipts.doubted_since(), Some(Time { ns: 2 }));
    }
}
