//! The packets of one turn cross the tunnel together, in as few datagrams as they fit.
//!
//! Each keeps its own message, and so its own permit. A bare ACK waits a moment for company.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use picket_log::Time;

use super::packets;
use super::seal::{Key, Message, ROOM};

pub(super) const ACKS_WAIT: Duration = Duration::from_millis(1);

/// The other end of a link.
pub(super) struct Recipient {
    pub address: SocketAddr,
    pub key: Key,
    /// How often each datagram goes.
    pub copies: usize,
    /// Whether one may have several packets.
    pub takes_bundles: bool,
}

#[derive(Default)]
pub(super) struct Outbox {
    messages: Vec<u8>,
    /// Where each of them ends.
    ends: Vec<usize>,
    due: Option<Time>,
}

impl Outbox {
    pub fn push(&mut self, message: &Message, now: Time) {
        self.messages = message.append_to(std::mem::take(&mut self.messages));
        self.ends.push(self.messages.len());
        let may_wait = message.packet().is_some_and(packets::is_bare_ack);
        let due = if may_wait { now + ACKS_WAIT } else { now };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
    }

    pub fn is_empty(&self) -> bool {
        self.due.is_none()
    }

    pub fn take_if_due(&mut self, now: Time) -> Option<Self> {
        self.due.is_some_and(|due| due <= now).then(|| std::mem::take(self))
    }

    pub fn send(&self, udp: &UdpSocket, to: &Recipient) {
        for messages in self.bundles(if to.takes_bundles { ROOM } else { 0 }) {
            let datagram = to.key.seal_bytes(messages);
            (0..to.copies).for_each(|_| _ = udp.send_to(&datagram, to.address));
        }
    }

    /// Runs of messages that fit in `room` bytes, or else single ones.
    fn bundles(&self, room: usize) -> impl Iterator<Item = &[u8]> {
        let (mut ends, mut start) = (self.ends.iter().copied().peekable(), 0);
        std::iter::from_fn(move || {
            let mut end = ends.next()?;
            while let Some(further) = ends.next_if(|further| further - start <= room) {
                end = further;
            }
            Some(&self.messages[std::mem::replace(&mut start, end)..end])
        })
    }
}

#[cfg(test)]
mod tests {
    use picket_log::HolderId;

    use super::*;

    fn segment(data: &[u8]) -> Vec<u8> {
        let (ip, mut packet) = (etherparse::PacketBuilder::ipv4([1; 4], [2; 4], 64), Vec::new());
        ip.tcp(1, 2, 3, 4).ack(5).write(&mut packet, data).unwrap();
        packet
    }

    #[test]
    fn packets_share_datagrams_in_their_order_unless_the_recipient_reads_only_one() {
        let key = Key::new(HolderId([1; 8]), &[2; 32], &[3; 32]);
        let packets = [0, 100, 1_240, 600, 600, 600].map(|bytes| segment(&vec![7; bytes]));
        let mut outbox = Outbox::default();
        for packet in &packets {
            outbox.push(&Message::Inbound { proof: None, packet }, Time::default());
        }
        for (room, counts) in [(ROOM, &[2, 1, 2, 1][..]), (0, &[1; 6])] {
            let datagrams = Vec::from_iter(outbox.bundles(room).map(|it| key.seal_bytes(it)));
            let opened = || datagrams.iter().map(|it| key.open(it));
            assert_eq!(Vec::from_iter(opened().map(Iterator::count)), counts);
            assert_eq!(Vec::from_iter(opened().flatten().flat_map(|it| it.packet())), packets);
        }
    }

    #[test]
    fn only_bare_acks_wait_and_only_from_the_first_of_them() {
        let (mut outbox, at) = (Outbox::default(), |us: u64| Time { ns: us * 1_000 });
        let mut goes = |us, data: &[u8]| {
            outbox.push(&Message::Inbound { proof: None, packet: &segment(data) }, at(us));
            outbox.take_if_due(at(us)).map(|it| it.ends.len())
        };
        assert_eq!([goes(0, b""), goes(999, b""), goes(1_000, b"")], [None, None, Some(3)]);
        assert_eq!([goes(1_001, b""), goes(1_002, b"add")], [None, Some(2)]);
    }
}
