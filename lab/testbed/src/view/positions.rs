//! The promises about how far a session may get ahead of the log: it sends nothing where a successor
//! would send, and acknowledges nothing that a successor would lack.
//!
//! The packets are held against the positions in the committed log, which needs no takeover. Those
//! positions are the node's own word, so each successor is also held against its predecessors, by
//! their packets alone.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use super::streams::Ports;
use crate::{Audit, EpochSeen};

/// Sequence numbers further apart are of two connections that had the same ports.
pub(super) const SAME_STREAM_BYTES: i32 = 1 << 24;
/// A peer's FIN takes a sequence number and is no input, so being ahead by one proves nothing.
const LEAST_EARLY_BYTES: i32 = 2;

/// Where a packet showed its connection to be.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub(super) at: Instant,
    pub(super) ports: Ports,
    /// Tells apart the connections that have had those ports. Later ones have higher numbers.
    pub(super) stream: usize,
    /// The sequence number of the node's first byte.
    pub(super) origin: u32,
    /// The bytes that the node has sent.
    pub(super) length: i64,
    /// Whether this packet added to them.
    pub(super) sends_more: bool,
    /// This packet's ACK.
    pub(super) acknowledged: u32,
}

/// A session that the log offers to a successor, with the sequence numbers after what it has.
pub(super) struct Offer {
    pub(super) ports: Ports,
    pub(super) sent: u32,
    pub(super) received: u32,
    /// Whether its ACKs must wait for the log. Those of a session at rest are the kernel's own.
    pub(super) holds_acks: bool,
}

#[derive(Clone, Copy)]
struct Ack {
    number: u32,
    left: Instant,
    /// Whether it had to wait for the log.
    was_held: bool,
}

struct Session {
    latest: Position,
    /// As in its last offer.
    holds_acks: bool,
    furthest: Ack,
    /// The furthest that surely left in an earlier epoch than the latest packet did.
    inherited: Option<Ack>,
    /// The end of the output and the ACK that were last reported. Each counts once.
    reported: [Option<u32>; 2],
}

pub(super) struct Positions {
    /// How long a packet may be on its way to the lab.
    wire_delay: Duration,
    unjudged: VecDeque<Position>,
    sessions: HashMap<Ports, Session>,
}

impl Positions {
    pub(super) fn new(wire_delay: Duration) -> Self {
        Self { wire_delay, unjudged: VecDeque::new(), sessions: HashMap::new() }
    }

    pub(super) fn extend(&mut self, positions: Vec<Position>) {
        self.unjudged.extend(positions);
    }

    /// Judges what left before `until`. `epochs` and `offers` must be no older than that moment.
    pub(super) fn judge(
        &mut self,
        until: Instant,
        epochs: &[EpochSeen],
        offers: impl Iterator<Item = Offer>,
        audit: &mut Audit,
    ) {
        while let Some(position) = self.unjudged.pop_front_if(|it| it.at <= until) {
            let session = self.sessions.entry(position.ports).or_insert(Session::new(position));
            if position.stream > session.latest.stream {
                *session = Session::new(position);
            } else if position.stream == session.latest.stream {
                session.follow(position, (epochs, self.wire_delay), audit);
            }
        }
        for offer in offers {
            if let Some(session) = self.sessions.get_mut(&offer.ports) {
                session.hold_against(&offer, audit);
            }
        }
    }
}

impl Session {
    fn new(latest: Position) -> Self {
        let furthest = Ack { number: latest.acknowledged, left: latest.at, was_held: false };
        Self { latest, holds_acks: false, furthest, inherited: None, reported: [None; 2] }
    }

    fn follow(
        &mut self,
        position: Position,
        (epochs, wire_delay): (&[EpochSeen], Duration),
        audit: &mut Audit,
    ) {
        let (furthest, left) = (self.furthest, self.furthest.left);
        let next_epoch = epochs.get(epochs.partition_point(|seen| seen.committed_after <= left));
        if next_epoch.is_some_and(|next| next.committed_by + wire_delay < position.at) {
            self.inherited = Some(furthest);
        }
        // A successor also probes the connections that it is about to reset, but sends them no data.
        if position.sends_more
            && let Some(inherited) = self.inherited
            && let bytes @ LEAST_EARLY_BYTES..SAME_STREAM_BYTES =
                beyond(inherited.number, position.acknowledged)
        {
            let peer = position.ports.2;
            count_early_ack(audit, inherited.was_held, || {
                format!(
                    "a successor sent to {peer} without {bytes} bytes that had been acknowledged"
                )
            });
        }
        if beyond(position.acknowledged, furthest.number) > 0 {
            let (number, left) = (position.acknowledged, position.at);
            self.furthest = Ack { number, left, was_held: self.holds_acks };
        }
        self.latest = position;
    }

    fn hold_against(&mut self, offer: &Offer, audit: &mut Audit) {
        let Position { origin, length, ports: (.., peer), .. } = self.latest;
        let (end, acknowledged) = (origin.wrapping_add(length as u32), self.furthest.number);
        let unlogged = beyond(end, offer.sent);
        // The log may still list an earlier connection with these ports, or a later one already.
        if i64::from(unlogged) > length || unlogged.unsigned_abs() >= SAME_STREAM_BYTES as u32 {
            return;
        }
        self.holds_acks = offer.holds_acks;
        if unlogged > 0 && self.reported[0].replace(end) != Some(end) {
            audit.uncommitted.add(|| {
                format!("{unlogged} bytes left for {peer} under nonces that the log calls unused")
            });
        }
        if let bytes @ LEAST_EARLY_BYTES..SAME_STREAM_BYTES = beyond(acknowledged, offer.received)
            && self.reported[1].replace(acknowledged) != Some(acknowledged)
        {
            // An offer must cover what went before it, but cannot mend a gap that was inherited.
            let inherited = self.inherited.filter(|it| it.number == acknowledged);
            count_early_ack(
                audit,
                offer.holds_acks && inherited.is_none_or(|it| it.was_held),
                || format!("{bytes} bytes from {peer} were acknowledged before they had committed"),
            );
        }
    }
}

fn count_early_ack(audit: &mut Audit, is_breach: bool, describe: impl Fn() -> String) {
    audit.early_acks.add(&describe);
    if is_breach {
        audit.uncommitted.add(describe);
    }
}

/// How far a sequence number is ahead of another.
pub(super) fn beyond(sequence: u32, other: u32) -> i32 {
    sequence.wrapping_sub(other) as i32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Host;

    /// Both streams wrap round at their 150th byte.
    const FIRST: u32 = 150u32.wrapping_neg();

    /// One connection. The second epoch commits between 1,000 and 1,010 ms.
    struct Run {
        start: Instant,
        positions: Positions,
        audit: Audit,
        stream: (usize, u32),
        length: u32,
        holds_acks: bool,
    }

    impl Run {
        fn new() -> Self {
            let (positions, audit) = (Positions::new(Duration::ZERO), Audit::default());
            let (start, stream) = (Instant::now(), (0, FIRST));
            Self { start, positions, audit, stream, length: 0, holds_acks: false }
        }

        fn at(&self, ms: u64) -> Instant {
            self.start + Duration::from_millis(ms)
        }

        fn ports() -> Ports {
            (None, 9735, "10.10.0.1:1".parse().unwrap())
        }

        fn packet(&mut self, ms: u64, new_bytes: u32, acknowledged: u32) {
            self.length += new_bytes;
            self.positions.extend(vec![Position {
                at: self.at(ms),
                ports: Self::ports(),
                stream: self.stream.0,
                origin: self.stream.1,
                length: self.length.into(),
                sends_more: new_bytes > 0,
                acknowledged: FIRST.wrapping_add(acknowledged),
            }]);
        }

        /// A read of the log. Returns the counts so far, of breaches and of early ACKs.
        fn read(&mut self, ms: u64, offered: Option<[u32; 2]>) -> [u64; 2] {
            let (committed_after, committed_by) = (self.at(1_000), self.at(1_010));
            let second = EpochSeen { epoch: 2, host: Host::ALL[1], committed_after, committed_by };
            let offer = offered.map(|places| {
                let [sent, received] = places.map(|place| FIRST.wrapping_add(place));
                Offer { ports: Self::ports(), sent, received, holds_acks: self.holds_acks }
            });
            self.positions.judge(self.at(ms), &[second], offer.into_iter(), &mut self.audit);
            [self.audit.uncommitted.count, self.audit.early_acks.count]
        }
    }

    #[test]
    fn output_and_acks_beyond_the_log_count_once_each_and_only_if_they_left_before_the_read() {
        let mut run = Run::new();
        run.packet(10, 100, 100);
        run.packet(30, 0, 200);
        run.packet(50, 100, 200);
        assert_eq!(run.read(20, Some([100, 100])), [0, 0]);
        assert_eq!(run.read(40, Some([100, 100])), [0, 1]);
        assert_eq!(run.read(60, Some([100, 100])), [1, 1]);
        assert_eq!(run.read(70, Some([100, 100])), [1, 1]);
    }

    #[test]
    fn a_session_is_free_until_it_is_offered_and_the_offer_must_cover_all_before() {
        let mut run = Run::new();
        run.packet(10, 100, 200);
        assert_eq!(run.read(20, None), [0, 0]);
        assert_eq!(run.read(30, Some([300, 300])), [0, 0]);
        assert_eq!(run.read(40, Some([100, 100])), [0, 1]);
    }

    #[test]
    fn the_ack_of_a_fin_is_not_early() {
        let mut run = Run::new();
        run.packet(10, 100, 101);
        assert_eq!(run.read(20, Some([100, 100])), [0, 0]);
    }

    #[test]
    fn a_new_connection_is_not_held_against_the_entry_of_the_last_with_its_ports() {
        let mut run = Run::new();
        run.packet(10, 100, 100);
        (run.stream, run.length) = ((1, FIRST.wrapping_add(70_000)), 0);
        run.packet(20, 50, 80_000);
        assert_eq!(run.read(30, Some([100, 100])), [0, 0]);
    }

    #[test]
    fn a_successor_that_goes_on_without_acknowledged_input_is_caught_whatever_the_log_says() {
        let mut run = Run::new();
        run.packet(900, 100, 200);
        run.packet(1_020, 0, 100);
        assert_eq!(run.read(1_030, Some([100, 200])), [0, 0]);
        run.packet(1_040, 50, 100);
        assert_eq!(run.read(1_050, Some([150, 200])), [0, 1]);
    }

    #[test]
    fn an_early_ack_is_a_breach_where_acks_are_held_unless_it_was_inherited_from_a_rest() {
        for was_held in [false, true] {
            let mut run = Run { holds_acks: was_held, ..Run::new() };
            run.packet(800, 100, 100);
            assert_eq!(run.read(810, Some([100, 100])), [0, 0]);
            run.packet(900, 0, 200);
            run.packet(1_040, 50, 100);
            run.holds_acks = true;
            assert_eq!(run.read(1_050, Some([150, 100])), [2 * u64::from(was_held), 2]);
            run.packet(1_060, 0, 300);
            assert_eq!(run.read(1_070, Some([150, 200])), [2 * u64::from(was_held) + 1, 3]);
        }
    }

    #[test]
    fn one_instances_packets_may_pass_each_other() {
        for (first, second) in [(900, 901), (999, 1_009), (1_005, 1_011), (1_020, 1_021)] {
            let mut run = Run::new();
            run.packet(first, 0, 200);
            run.packet(second, 50, 100);
            assert_eq!(run.read(2_000, None), [0, 0]);
        }
    }
}
