//! No byte of a stream is acknowledged before it has committed.
//!
//! The kernel acknowledges what it has received. So the tunnel lowers the ACK of each packet on its
//! way out, to the end of the committed input, and sends the rest once more has committed. Whatever
//! a peer need not send again, a successor thus finds in the log.

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::Ipv4Addr;

use picket_log::Position;
use picket_sabotage::sabotaged;

use super::packets::{Ends, Way, is_after};
use super::segment::Segment;

/// Our inner address, and the connection there.
pub(super) type Key = (Ipv4Addr, Ends);

/// Where a connection stands when its ACKs are first held.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// The sequence number of our next byte.
    pub sent: u32,
    /// The peer's input before this may be acknowledged.
    pub received: u32,
    /// The shift of our windows.
    pub window_scale: u8,
}

/// What one record has of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Input {
    /// The peer's bytes before this one.
    pub received: u32,
    /// Whether it also has output, which leaves as it commits.
    pub is_answered: bool,
}

struct Held {
    /// Tells apart two connections that used the same ports.
    id: u64,
    start: Start,
    /// The end of the committed input.
    limit: u32,
    /// What it rises to as these positions commit.
    rises: VecDeque<(Position, Input)>,
    /// Whether output has committed and not yet passed, and so will carry the ACK.
    awaits_answer: bool,
    /// Once this has committed, no successor carries the connection on.
    ends_at: Option<Position>,
    /// The furthest ACK, sequence number and timestamp that have left.
    acknowledged: u32,
    sent: u32,
    timestamp: Option<u32>,
    /// How many packets have come this way.
    packets: u64,
    /// The kernel's last ACK, as a packet, while some of it has not left.
    owed: Option<(u32, Vec<u8>)>,
}

/// The connections whose ACKs are held.
#[derive(Default)]
pub(super) struct Holds {
    held: HashMap<Key, Held>,
    /// Those with something to do at a commit.
    waiting: HashSet<Key>,
    last_id: u64,
}

impl Held {
    fn follow(&mut self, committed: Position) {
        while let Some((_, input)) = self.rises.pop_front_if(|(at, _)| *at <= committed) {
            self.limit = input.received;
            self.awaits_answer |= input.is_answered;
        }
    }

    fn waits_for(&self) -> Option<Position> {
        let rise = self.owed.as_ref().and(self.rises.front()).map(|(at, _)| *at);
        rise.into_iter().chain(self.ends_at).min()
    }

    /// The node's own packets and the kernel's have two clocks, and a peer drops a segment whose
    /// timestamp has gone back. The node's also have the ACK that it inherited, and a peer need not
    /// heed the rest of a header whose ACK has gone back.
    fn keep_order(&mut self, segment: &mut Segment) {
        if is_after(self.acknowledged, segment.acknowledged()) {
            segment.set_acknowledged(self.acknowledged, 0);
        }
        let Some((stamp, echo)) = segment.timestamps() else { return };
        match self.timestamp {
            Some(last) if is_after(last, stamp) => segment.set_timestamps(last, echo),
            _ => self.timestamp = Some(stamp),
        }
    }

    fn lower(&mut self, segment: &mut Segment) -> bool {
        let (claimed, end) = (segment.acknowledged(), segment.end());
        self.sent = if is_after(end, self.sent) { end } else { self.sent };
        self.awaits_answer &= segment.is_bare();
        let earlier = self.owed.as_ref().map(|(earlier, _)| *earlier);
        if !is_after(claimed, self.limit) || sabotaged("ack_before_commit") {
            self.owed.take_if(|(owed, _)| !is_after(*owed, claimed));
            self.acknowledged = claimed;
            return true;
        }
        // Above a lowered ACK, the report of a duplicate would read as an ordinary SACK.
        segment.drop_report_of_duplicate();
        self.owed = Some((claimed, segment.bare_copy(self.sent)));
        // Without this the window's far edge would come back.
        let widening = claimed.wrapping_sub(self.limit) >> self.start.window_scale;
        segment.set_acknowledged(self.limit, widening);
        let is_news = std::mem::replace(&mut self.acknowledged, self.limit) != self.limit;
        // Three ACKs that only lowering has made alike would pass for a loss.
        is_news || earlier == Some(claimed) || !segment.is_bare() || segment.has_sack()
    }
}

impl Holds {
    /// Returns the id of this hold.
    pub fn begin(&mut self, key: Key, start: Start) -> u64 {
        self.last_id += 1;
        let held = Held {
            id: self.last_id,
            start,
            limit: start.received,
            rises: VecDeque::new(),
            awaits_answer: false,
            ends_at: None,
            acknowledged: start.received,
            sent: start.sent,
            timestamp: None,
            packets: 0,
            owed: None,
        };
        self.held.insert(key, held);
        self.last_id
    }

    /// The `input` is in the log at `position`. Returns the commit at which to
    /// [poll](Self::poll_acks), as the next two do.
    pub fn allow(
        &mut self,
        (key, id): (Key, u64),
        (position, input): (Position, Input),
        committed: Position,
    ) -> Option<Position> {
        let held = self.held.get_mut(&key).filter(|held| held.id == id)?;
        // An idle connection has no packet to do this for it.
        if held.owed.is_none() {
            held.follow(committed);
        }
        held.rises.push_back((position, input));
        held.waits_for()
    }

    pub fn packets(&self, (key, id): (Key, u64)) -> u64 {
        self.held.get(&key).filter(|held| held.id == id).map_or(0, |held| held.packets)
    }

    pub fn count(&self) -> usize {
        self.held.len()
    }

    /// From `position` on, the log offers the connection to no successor.
    pub fn end(&mut self, (key, id): (Key, u64), position: Position) -> Option<Position> {
        let held = self.held.get_mut(&key).filter(|held| held.id == id)?;
        held.ends_at = Some(position);
        self.waiting.insert(key);
        held.waits_for()
    }

    /// Changes a packet from the kernel as it must be changed, and says whether it is to leave.
    pub fn handle_output(
        &mut self,
        packet: &mut [u8],
        committed: Position,
    ) -> (bool, Option<Position>) {
        let Some((key, mut segment)) = Segment::of(packet, Way::Outbound) else {
            return (true, None);
        };
        if segment.is_syn() {
            self.held.remove(&key);
        }
        let Some(held) = self.held.get_mut(&key).filter(|_| segment.is_ordinary()) else {
            return (true, None);
        };
        held.packets += 1;
        held.follow(committed);
        held.keep_order(&mut segment);
        let leaves = held.lower(&mut segment);
        self.waiting.extend(held.owed.is_some().then_some(key));
        (leaves, held.waits_for())
    }

    /// The ACKs that may go further now, for [`handle_output`](Self::handle_output). While it
    /// `is_patient`, it leaves those that an answer is about to carry.
    pub fn poll_acks(
        &mut self,
        committed: Position,
        is_patient: bool,
    ) -> (Vec<Vec<u8>>, Option<Position>) {
        let (mut acks, mut next) = (Vec::new(), None);
        self.waiting.retain(|key| {
            let Some(held) = self.held.get_mut(key) else { return false };
            held.follow(committed);
            let has_ended = held.ends_at.is_some_and(|at| at <= committed);
            held.awaits_answer &= is_patient;
            let is_due = has_ended || held.limit != held.acknowledged && !held.awaits_answer;
            acks.extend(held.owed.take_if(|_| is_due).map(|(_, packet)| packet));
            if has_ended {
                return self.held.remove(key).is_none();
            }
            next = next.into_iter().chain(held.waits_for()).min();
            held.owed.is_some() || held.ends_at.is_some()
        });
        (acks, next)
    }
}

#[cfg(test)]
mod tests {
    use etherparse::TcpOptionElement::{self, Noop, SelectiveAcknowledgement, Timestamp};
    use etherparse::{PacketBuilder, PacketHeaders};

    use super::*;

    const INNER: [u8; 4] = [169, 254, 97, 100];
    const PEER: [u8; 4] = [203, 0, 113, 9];
    /// The streams wrap round soon after it.
    const FIRST: u32 = u32::MAX - 150;

    struct Connection {
        holds: Holds,
        name: (Key, u64),
        committed: Position,
    }

    /// The ACK and the sequence number from [`FIRST`], the window, and the options.
    type Seen = (u32, u32, u16, Vec<TcpOptionElement>);

    fn packet(ack: u32, (sequence, data): (u32, &[u8]), options: &[TcpOptionElement]) -> Vec<u8> {
        let tcp = PacketBuilder::ipv4(INNER, PEER, 64).tcp(1, 2, FIRST.wrapping_add(sequence), 500);
        let (tcp, mut packet) = (tcp.ack(FIRST.wrapping_add(ack)), Vec::new());
        tcp.options(options).unwrap().write(&mut packet, data).unwrap();
        packet
    }

    fn seen(packet: &[u8]) -> Seen {
        let tcp = PacketHeaders::from_ip_slice(packet).unwrap().transport.unwrap().tcp().unwrap();
        let options = tcp.options_iterator().flatten().filter(|it| *it != Noop).collect();
        let [ack, sequence] =
            [tcp.acknowledgment_number, tcp.sequence_number].map(|it| it.wrapping_sub(FIRST));
        (ack, sequence, tcp.window_size, options)
    }

    impl Connection {
        fn new() -> Self {
            let key = (INNER.into(), (1, std::net::SocketAddrV4::new(PEER.into(), 2)));
            let mut holds = Holds::default();
            let start = Start { sent: FIRST, received: FIRST, window_scale: 2 };
            Self { name: (key, holds.begin(key, start)), holds, committed: Position(0) }
        }

        fn pass(&mut self, mut packet: Vec<u8>) -> Option<Seen> {
            self.holds.handle_output(&mut packet, self.committed).0.then(|| seen(&packet))
        }

        fn ack(&mut self, ack: u32) -> Option<u32> {
            self.pass(packet(ack, (0, &[]), &[])).map(|(ack, ..)| ack)
        }

        fn log(&mut self, position: u64, received: u32) -> Option<Position> {
            let input = Input { received: FIRST.wrapping_add(received), is_answered: false };
            self.holds.allow(self.name, (Position(position), input), self.committed)
        }

        fn commit(&mut self, position: u64) -> Vec<Seen> {
            self.committed = Position(position);
            let (acks, _) = self.holds.poll_acks(self.committed, true);
            acks.into_iter().filter_map(|packet| self.pass(packet)).collect()
        }
    }

    #[test]
    fn an_ack_follows_the_commits_and_keeps_the_windows_edge() {
        let mut it = Connection::new();
        assert_eq!((it.ack(100), it.ack(300)), (None, None));
        assert_eq!((it.log(5, 100), it.log(7, 300)), (Some(Position(5)), Some(Position(5))));
        assert_eq!(it.pass(packet(300, (0, b"data"), &[])), Some((0, 0, 575, vec![])));
        assert_eq!(it.commit(4), []);
        assert_eq!(it.commit(6), [(100, 4, 550, vec![])]);
        assert_eq!(it.commit(7), [(300, 4, 500, vec![])]);
        assert!(it.commit(8).is_empty() && it.holds.waiting.is_empty());
    }

    #[test]
    fn output_that_follows_the_commit_carries_the_ack_and_no_other_goes() {
        let mut it = Connection::new();
        it.ack(100);
        it.log(1, 100);
        it.committed = Position(1);
        assert_eq!(it.pass(packet(100, (0, b"data"), &[])), Some((100, 0, 500, vec![])));
        assert_eq!(it.commit(1), []);
    }

    #[test]
    fn an_ack_waits_for_the_answer_in_its_record_but_not_for_ever() {
        let mut it = Connection::new();
        let take = |it: &mut Connection, position, received: u32, is_answered| {
            it.ack(received);
            let input = Input { received: FIRST.wrapping_add(received), is_answered };
            it.holds.allow(it.name, (Position(position), input), it.committed);
            it.commit(position).len()
        };
        assert_eq!(take(&mut it, 1, 100, true), 0);
        assert_eq!(it.pass(packet(100, (0, b"data"), &[])), Some((100, 0, 500, vec![])));
        assert_eq!((take(&mut it, 2, 200, false), take(&mut it, 3, 300, true)), (1, 0));
        assert_eq!(it.holds.poll_acks(it.committed, false).0.len(), 1);
    }

    #[test]
    fn a_true_duplicate_passes_and_the_report_of_one_does_not_become_a_sack() {
        let mut it = Connection::new();
        assert_eq!((it.ack(100), it.ack(100)), (None, Some(0)));
        let sack = |from: u32, to: u32| {
            SelectiveAcknowledgement((FIRST.wrapping_add(from), FIRST.wrapping_add(to)), [None; 3])
        };
        assert_eq!(it.pass(packet(100, (0, &[]), &[sack(50, 100)])), Some((0, 0, 525, vec![])));
        let beyond = [sack(200, 300)];
        assert_eq!(it.pass(packet(120, (0, &[]), &beyond)), Some((0, 0, 530, beyond.to_vec())));
    }

    #[test]
    fn the_ack_after_a_retransmission_starts_where_the_stream_ends() {
        let mut it = Connection::new();
        it.pass(packet(0, (0, &[0; 200]), &[]));
        it.pass(packet(9, (0, &[0; 100]), &[]));
        it.log(1, 9);
        assert_eq!(it.commit(1), [(9, 200, 500, vec![])]);
    }

    #[test]
    fn an_ack_never_goes_back() {
        let mut it = Connection::new();
        it.log(0, 200);
        assert_eq!([200, 0].map(|ack| it.ack(ack)), [Some(200); 2]);
    }

    #[test]
    fn a_hold_lasts_until_its_end_has_committed_and_spares_a_later_connection() {
        let mut it = Connection::new();
        assert_eq!(it.holds.end(it.name, Position(3)), Some(Position(3)));
        assert_eq!((it.ack(100), it.commit(2)), (None, vec![]));
        assert_eq!((it.commit(3).len(), it.ack(200)), (1, Some(200)));

        it.holds.begin(it.name.0, Start { received: FIRST, ..Start::default() });
        assert_eq!((it.log(1, 100), it.holds.end(it.name, Position(1))), (None, None));
        assert_eq!((it.commit(4), it.ack(100)), (vec![], None));
    }

    #[test]
    fn our_timestamps_never_go_back() {
        let mut it = Connection::new();
        let stamps = [9, 7, 10].map(|at| it.pass(packet(0, (0, &[]), &[Timestamp(at, 1)])));
        assert_eq!(stamps.map(|it| it.unwrap().3), [9, 9, 10].map(|at| vec![Timestamp(at, 1)]));
    }
}
