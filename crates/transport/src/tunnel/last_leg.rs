//! Whether packets pass between the tunnel and this host's own sockets. Its firewall may drop them.
//!
//! Input that the kernel leaves unacknowledged raises the doubt. Anyone can send such input, so the
//! tunnel then calls the node itself. A firewall may admit only certain callers, so an answer to
//! anyone else will do too.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use etherparse::{PacketBuilder, PacketBuilderStep, TcpHeader};
use picket_log::Time;

use super::packets::{self, Way};
use super::receipts::Receipts;
use crate::backoff::{TIME_TO_LIVE, WINDOW};

const CALLER: Ipv4Addr = Ipv4Addr::new(169, 254, 97, 254);
/// Longer than Linux delays an ACK.
const CALL_EVERY: Duration = Duration::from_millis(300);
/// So many calls in a row must have had that long.
const CALLS: u32 = 3;

pub(super) struct LastLeg {
    receipts: Receipts,
    listener: SocketAddrV4,
    /// The calls since the last receipt, and when the latest was made.
    calls: (u32, Time),
}

impl LastLeg {
    pub fn new(listener: SocketAddrV4) -> Self {
        Self { receipts: Receipts::new(Way::Inbound), listener, calls: Default::default() }
    }

    /// The node may not be listening, so its silence means nothing.
    pub fn excuse(&mut self) {
        self.calls.0 = 0;
    }

    /// `packet` has been given to the kernel.
    pub fn handle_input(&mut self, packet: &[u8], now: Time) {
        self.receipts.handle_sent(packet, now);
    }

    /// Says whether `packet`, from the kernel, is for a peer. `give` takes what follows from it.
    pub fn handle_output(&mut self, packet: &[u8], give: impl FnOnce(&[u8])) -> bool {
        if self.receipts.handle_answer(packet) {
            self.excuse();
        }
        let is_ours = packets::destination(packet) == Some(CALLER);
        if is_ours
            && let Some(((_, caller), tcp)) = packets::ends(packet, Way::Outbound)
            && tcp.syn()
        {
            give(&bytes(self.segment(caller.port(), tcp.acknowledgment_number()).rst()));
        }
        !is_ours
    }

    /// A call for the kernel, if one is due.
    pub fn poll_call(&mut self, now: Time) -> Option<Vec<u8>> {
        let since = self.receipts.awaited_since()?.max(self.calls.1);
        (now >= since + CALL_EVERY).then(|| {
            self.calls = (self.calls.0.saturating_add(1), now);
            bytes(self.segment(rand::random_range(1_024..=u16::MAX), rand::random()).syn())
        })
    }

    pub fn is_dead(&self) -> bool {
        self.calls.0 > CALLS
    }

    fn segment(&self, port: u16, sequence: u32) -> PacketBuilderStep<TcpHeader> {
        let ip = PacketBuilder::ipv4(CALLER.octets(), self.listener.ip().octets(), TIME_TO_LIVE);
        ip.tcp(port, self.listener.port(), sequence, WINDOW)
    }
}

fn bytes(segment: PacketBuilderStep<TcpHeader>) -> Vec<u8> {
    let mut packet = Vec::new();
    segment.write(&mut packet, &[]).expect("a vector has room");
    packet
}
