//! The promise that no place in a stream ever gets two contents.
//!
//! A peer reads each place once, and its kernel drops the rest unseen. So only the packets can show
//! that a nonce was used for two messages. Bytes are compared only with bytes that were captured at
//! the same place, so a missed packet can hide a fault but never invents one.

use std::collections::{BTreeMap, HashMap, VecDeque};

use super::positions::{Position, SAME_STREAM_BYTES, beyond};
use super::streams::Ports;
use super::tap::Captured;
use crate::Host;
use crate::findings::StreamContents;

/// What is kept for ever of a packet: its end, which is that of its last message's authentication
/// tag, and so depends on all of that message.
const TAIL_BYTES: usize = 8;
/// The memory that a piece takes beside its bytes.
const PIECE_BYTES: usize = 64;
/// A packet this far beyond a stream's end still fits it: those between may have been lost.
const IN_FLIGHT_BYTES: i64 = 65_536;

/// What the node has sent on one connection. Places count from its first byte.
struct Stream {
    /// The sequence number of place 0.
    origin: u32,
    /// The place after the furthest byte.
    end: i64,
    /// The furthest that it has acknowledged.
    acknowledged: Option<u32>,
    /// By where they start. They do not overlap.
    pieces: BTreeMap<i64, Box<[u8]>>,
    /// What is left of older pieces, in order of place.
    tails: Vec<(i64, [u8; TAIL_BYTES])>,
}

pub(super) struct Contents {
    streams: Vec<Stream>,
    /// The streams that have had these ports, the latest last.
    by_ports: HashMap<Ports, Vec<usize>>,
    /// The stream and place of each piece, the oldest first.
    pieces: VecDeque<(usize, i64)>,
    spare_bytes: isize,
    pub(super) found: StreamContents,
}

impl Contents {
    /// About 40 s of output at 400 payments a second.
    pub(super) const BUDGET_BYTES: usize = 64 << 20;

    /// The newest `budget_bytes` of all output are kept whole.
    pub(super) fn new(budget_bytes: usize) -> Self {
        let (streams, by_ports, pieces, found) = Default::default();
        Self { streams, by_ports, pieces, spare_bytes: budget_bytes as isize, found }
    }

    /// Takes a packet that `host` made. If it sends or acknowledges anything new, says how far.
    pub(super) fn follow(
        &mut self,
        host: Host,
        ports: Ports,
        packet: &Captured,
    ) -> Option<Position> {
        let (tcp, sequence) = (&packet.tcp, packet.tcp.sequence_number());
        if tcp.syn() {
            let origin = sequence.wrapping_add(1);
            let known = self.by_ports.get(&ports).map_or(&[][..], Vec::as_slice);
            if known.iter().all(|&index| self.streams[index].origin != origin) {
                self.begin(ports, origin);
            }
            return None;
        }
        if tcp.rst() {
            return None;
        }
        let found = self.nearest(ports, packet);
        let index =
            found.or_else(|| (packet.data_bytes > 0).then(|| self.begin(ports, sequence)))?;
        let start = self.streams[index].place(sequence);
        // A keepalive probe may carry one byte of garbage (RFC 9293, 3.8.4).
        if packet.data_bytes > 1
            && let Some(place) = self.compare_and_keep(index, start, packet.data)
        {
            let to = ports.2;
            self.found.conflicts.add(|| {
                format!("{host} gave byte {place} of the stream to {to} a second content, so a nonce was used twice")
            });
        }

        let (stream, end) = (&mut self.streams[index], start + i64::from(packet.data_bytes));
        let sends_more = packet.data_bytes > 0 && end > stream.end;
        if sends_more {
            stream.end = end;
        }
        let acknowledged = tcp.ack().then(|| tcp.acknowledgment_number())?;
        let acknowledges_more = stream.acknowledged.is_none_or(|it| beyond(acknowledged, it) > 0);
        if acknowledges_more {
            stream.acknowledged = Some(acknowledged);
        }
        (sends_more || acknowledges_more).then_some(Position {
            at: packet.at,
            ports,
            stream: index,
            origin: stream.origin,
            length: stream.end,
            sends_more,
            acknowledged,
        })
    }

    fn begin(&mut self, ports: Ports, origin: u32) -> usize {
        let (end, acknowledged, pieces, tails) = Default::default();
        self.by_ports.entry(ports).or_default().push(self.streams.len());
        self.streams.push(Stream { origin, end, acknowledged, pieces, tails });
        self.streams.len() - 1
    }

    /// A connection's last packets may come after the first of the next one with its ports. So a
    /// packet belongs to the latest stream that it fits, or else to the nearest.
    ///
    /// A probe has no data, and on a short stream it comes from before the first byte. Such a
    /// packet's ACK decides among the streams that it fits.
    fn nearest(&self, ports: Ports, packet: &Captured) -> Option<usize> {
        let distance = |&index: &usize| {
            let stream = &self.streams[index];
            let place = stream.place(packet.tcp.sequence_number());
            let outside = |first| (place - place.clamp(first, stream.end + IN_FLIGHT_BYTES)).abs();
            if packet.data_bytes > 0 {
                return (place < 0, outside(0), 0);
            }
            let apart = |known| beyond(packet.tcp.acknowledgment_number(), known).unsigned_abs();
            (false, outside(-IN_FLIGHT_BYTES), stream.acknowledged.map_or(u32::MAX, apart))
        };
        let latest_first = self.by_ports.get(&ports)?.iter().copied().rev();
        latest_first.filter(|it| distance(it).1 < SAME_STREAM_BYTES.into()).min_by_key(distance)
    }

    /// Returns the first place at which `data` differs from what was sent there before.
    fn compare_and_keep(&mut self, index: usize, start: i64, data: &[u8]) -> Option<i64> {
        let (stream, end) = (&mut self.streams[index], start + data.len() as i64);
        let (mut differs, mut unseen, mut reached) = (None, Vec::new(), start);
        for (from, known) in stream.known_between(start, end) {
            let again = &data[(from - start) as usize..];
            let offset = known.iter().zip(again).position(|(first, second)| first != second);
            differs = differs.or(offset.map(|offset| from + offset as i64));
            self.found.bytes_compared += known.len() as u64;
            unseen.push(reached..from);
            reached = from + known.len() as i64;
        }
        unseen.push(reached..end);
        for places in unseen.into_iter().filter(|it| !it.is_empty()) {
            let piece = &data[(places.start - start) as usize..(places.end - start) as usize];
            stream.pieces.insert(places.start, piece.into());
            self.pieces.push_back((index, places.start));
            self.spare_bytes -= (PIECE_BYTES + piece.len()) as isize;
        }
        while self.spare_bytes < 0
            && let Some((index, start)) = self.pieces.pop_front()
        {
            self.spare_bytes += (PIECE_BYTES + self.streams[index].shorten(start)) as isize;
        }
        differs
    }
}

impl Stream {
    fn place(&self, sequence: u32) -> i64 {
        self.end + i64::from(beyond(sequence, self.origin.wrapping_add(self.end as u32)))
    }

    /// The bytes that are kept of those places, with where each run of them starts, in order.
    fn known_between(&self, start: i64, end: i64) -> Vec<(i64, &[u8])> {
        if start >= self.end {
            return Vec::new();
        }
        let ends_after = |(from, bytes): &(i64, &[u8])| from + bytes.len() as i64 > start;
        let pieces = self.pieces.range(..end).map(|(from, bytes)| (*from, &bytes[..]));
        let tails = &self.tails[..self.tails.partition_point(|(from, _)| *from < end)];
        let tails = tails.iter().map(|(from, bytes)| (*from, &bytes[..]));
        let runs = pieces.rev().take_while(ends_after).chain(tails.rev().take_while(ends_after));
        let mut runs = Vec::from_iter(runs.map(|(from, bytes)| {
            let (first, last) = (start.max(from), end.min(from + bytes.len() as i64));
            (first, &bytes[(first - from) as usize..(last - from) as usize])
        }));
        runs.sort_by_key(|(from, _)| *from);
        runs
    }

    /// Keeps only the tail of the piece at `start`, and says how long that piece was.
    fn shorten(&mut self, start: i64) -> usize {
        let piece = self.pieces.remove(&start).expect("a piece is shortened once");
        if let Some(tail) = piece.last_chunk() {
            let from = start + (piece.len() - TAIL_BYTES) as i64;
            self.tails.insert(self.tails.partition_point(|it| it.0 < from), (from, *tail));
        }
        piece.len()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;
    use std::time::Instant;

    use etherparse::{TcpHeader, TcpHeaderSlice};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Its stream wraps round at the 150th byte.
    const FIRST: u32 = 150u32.wrapping_neg();

    struct Wire(Contents);

    impl Wire {
        fn new(budget_bytes: usize) -> Self {
            let mut wire = Self(Contents::new(budget_bytes));
            wire.open(FIRST);
            wire
        }

        fn open(&mut self, origin: u32) {
            self.packet(origin.wrapping_sub(1), &[], |tcp| tcp.syn = true);
        }

        /// Sends those places of the stream from `origin`, whose bytes follow from `key`.
        fn send(&mut self, origin: u32, key: u8, places: Range<u32>) -> Option<Position> {
            let data = Vec::from_iter(places.clone().map(|place| (place % 251) as u8 ^ key));
            self.packet(origin.wrapping_add(places.start), &data, |_| {})
        }

        fn packet(
            &mut self,
            sequence: u32,
            data: &[u8],
            edit: fn(&mut TcpHeader),
        ) -> Option<Position> {
            let mut header = TcpHeader { ack: true, ..TcpHeader::new(9735, 1, sequence, 0) };
            edit(&mut header);
            let (header, peer) = (header.to_bytes(), "10.10.0.1:1".parse().unwrap());
            let packet = Captured {
                at: Instant::now(),
                source_mac: None,
                time_to_live: 0,
                source: peer,
                destination: peer,
                tcp: TcpHeaderSlice::from_slice(&header).unwrap(),
                data_bytes: data.len() as u32,
                data,
            };
            self.0.follow(Host::ALL[0], (None, 9735, peer), &packet)
        }

        fn conflicts(&self) -> u64 {
            self.0.found.conflicts.count
        }
    }

    #[test]
    fn repeats_of_any_size_and_order_are_no_conflict_and_one_wrong_byte_among_them_is() {
        for (seed, budget_bytes) in (0..200).zip([1 << 20, 500].into_iter().cycle()) {
            let (mut random, mut wire) = (ChaCha8Rng::seed_from_u64(seed), Wire::new(budget_bytes));
            let mut draw = || {
                let start = random.random_range(0..3_000);
                start..start + random.random_range(2..400)
            };
            let sent = [(); 30].map(|()| draw());
            sent.iter().for_each(|places| _ = wire.send(FIRST, 0, places.clone()));
            assert_eq!(wire.conflicts(), 0);
            if budget_bytes > 500 {
                let (places, wrong) = (draw(), seed / 2 % 2);
                let wrong = [places.start, places.end - 1][wrong as usize];
                let data = places.clone().map(|it| (it % 251) as u8 ^ u8::from(it == wrong));
                wire.packet(FIRST.wrapping_add(places.start), &Vec::from_iter(data), |_| {});
                assert_eq!(wire.conflicts() == 1, sent.iter().any(|it| it.contains(&wrong)));
            }
        }
    }

    #[test]
    fn a_successor_that_starts_a_byte_early_is_caught() {
        let mut wire = Wire::new(1 << 20);
        wire.send(FIRST, 0, 0..200);
        wire.send(FIRST, 1, 199..300);
        assert!(wire.0.found.conflicts.examples[0].contains("byte 199 of"));
        assert_eq!(wire.0.found.bytes_compared, 1);
    }

    #[test]
    fn a_place_of_long_ago_is_caught_by_its_packets_tail_in_bounded_memory() {
        let mut wire = Wire::new(1_000);
        (0..100).for_each(|it| _ = wire.send(FIRST, 0, it * 100..it * 100 + 100));
        assert_eq!(wire.0.streams[0].pieces.len(), 6);
        wire.send(FIRST, 0, 50..450);
        assert_eq!(wire.conflicts(), 0);
        wire.send(FIRST, 1, 1_000..1_100);
        assert_eq!(wire.conflicts(), 1);
    }

    #[test]
    fn probes_and_resets_are_not_content() {
        let mut wire = Wire::new(1 << 20);
        wire.send(FIRST, 0, 0..100);
        wire.packet(FIRST + 99, &[255], |_| {});
        wire.packet(FIRST - 4_096, &[], |_| {});
        wire.packet(FIRST + 50, b"a reason", |tcp| tcp.rst = true);
        wire.send(FIRST, 0, 0..200);
        assert_eq!((wire.conflicts(), wire.0.streams.len()), (0, 1));
    }

    #[test]
    fn connections_with_the_same_ports_are_kept_apart_and_each_is_still_checked() {
        // The second is what Linux chooses after TIME-WAIT.
        for ahead in [500_000u32.wrapping_neg(), 1_000 + 65_537, 1 << 31] {
            let (mut wire, next) = (Wire::new(1 << 20), FIRST.wrapping_add(ahead));
            wire.send(FIRST, 0, 0..1_000);
            wire.open(next);
            wire.send(next, 1, 0..1_000);
            assert_eq!(wire.send(FIRST, 0, 900..1_100).unwrap().stream, 0);
            wire.open(next);
            assert_eq!(wire.conflicts(), 0);
            wire.send(next, 2, 0..100);
            wire.send(FIRST, 2, 0..100);
            assert_eq!(wire.conflicts(), 2);
        }
    }

    #[test]
    fn a_probe_of_an_earlier_connection_is_no_ack_of_a_later_one_and_its_own_acks_still_count() {
        for behind in [8_000_000, 100_000, 5_000, 100_000u32.wrapping_neg()] {
            let (mut wire, next) = (Wire::new(1 << 20), FIRST.wrapping_sub(behind));
            wire.packet(FIRST, &[0; 100], |tcp| tcp.acknowledgment_number = 8_000_000);
            wire.open(next);
            wire.send(next, 1, 0..100);
            let probe = wire.packet(FIRST - 4_000, &[], |it| it.acknowledgment_number = 8_000_000);
            assert!(probe.is_none(), "{behind}");
            // From its end, from beyond packets that were lost, and as a probe.
            let edits: [fn(&mut TcpHeader); 3] = [
                |tcp| tcp.acknowledgment_number = 10,
                |tcp| tcp.acknowledgment_number = 20,
                |tcp| tcp.acknowledgment_number = 30,
            ];
            for (place, edit) in [100, 3_000, -4_000].into_iter().zip(edits) {
                let ack = wire.packet(next.wrapping_add_signed(place), &[], edit);
                assert_eq!(ack.map(|it| it.stream), Some(1), "{behind}");
            }
        }
    }

    #[test]
    fn a_new_connection_may_have_the_very_sequence_numbers_of_an_old_one() {
        let mut wire = Wire::new(1 << 20);
        wire.send(FIRST, 0, 0..1_000);
        wire.open(FIRST + 10);
        wire.send(FIRST + 10, 1, 0..100);
        wire.send(FIRST + 10, 1, 200..300);
        assert_eq!(wire.conflicts(), 0);
    }

    #[test]
    fn a_connection_whose_start_was_missed_is_checked_from_where_it_was_first_seen() {
        let (mut wire, next) = (Wire::new(1 << 20), 1 << 30);
        wire.send(FIRST, 0, 0..1_000);
        wire.send(next, 1, 500..600);
        wire.send(next, 1, 0..550);
        assert_eq!(wire.conflicts(), 0);
        wire.send(next, 2, 0..100);
        assert_eq!(wire.conflicts(), 1);
    }
}
