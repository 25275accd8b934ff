//! A load from three members, of which the last two are behind one link.

use super::*;
use crate::HolderId;
use crate::format::batch::{Anchor, Cipher, Header, Link};
use crate::protocol::{Call, TICK};

const KEY: [u8; 32] = [1; 32];
const HOLDER: HolderId = HolderId([7; 8]);

struct Rig {
    tail: Tail,
    outbox: Outbox,
    elapsed: Duration,
    /// Each batch and its link, from the first on.
    log: Vec<(Vec<u8>, Link)>,
    /// How many batches each member has, or `None` while it is silent.
    holds: [Option<usize>; 3],
    lost: Option<Sequence>,
    /// What the link takes for a byte,
    byte_time: Duration,
    /// and for any answer.
    delay: Duration,
    link_free_at: Duration,
    link_bytes: usize,
    answers: BTreeMap<(Duration, CallId), Answer>,
}

impl Rig {
    fn new(batches: usize, batch_bytes: usize) -> Self {
        let header =
            Header { epoch: Epoch(1), holder: HOLDER, anchor: Anchor::None, finishes: None };
        // One record that never ends.
        let payload = vec![0x7f; batch_bytes];
        let (mut cipher, mut log) = (Cipher::new(&KEY), Vec::<(_, Link)>::new());
        for sequence in 1..=batches as u64 {
            let previous = log.last().map_or(Link::default(), |(_, link)| *link);
            log.push(cipher.seal(Sequence(sequence), previous, header.clone(), &payload));
        }
        Self {
            tail: Tail::new("test", &KEY, 3),
            outbox: Outbox::default(),
            elapsed: Duration::ZERO,
            log,
            holds: [Some(batches); 3],
            lost: None,
            byte_time: Duration::ZERO,
            delay: Duration::ZERO,
            link_free_at: Duration::ZERO,
            link_bytes: 0,
            answers: BTreeMap::new(),
        }
    }

    /// The holder renews all the time.
    fn head(&self, batches: usize) -> Head {
        Head {
            level: picket_format::Level::NEWEST,
            epoch: Epoch(1),
            host: "host-1".into(),
            holder: HOLDER,
            sequence: Sequence(batches as u64),
            start: Sequence(1),
            lease_ms: 500,
            renewed_ms: self.elapsed.as_millis() as u64,
            hash: self.log[batches - 1].1,
            released: None,
        }
    }

    fn serve(&mut self, Call { id, request }: Call) {
        let (Request::Read(range), Some(held)) = (request, self.holds[id.to]) else { return };
        let head = (keys::HEAD.to_owned(), self.head(held).to_string().into_bytes());
        let batches = (1..).map(Sequence).zip(&self.log[..held]);
        let batches = batches
            .filter(|(sequence, _)| Some(*sequence) != self.lost)
            .map(|(sequence, (value, _))| (keys::batch(sequence), value))
            .filter(|(key, _)| range.contains(key))
            .map(|(key, value)| (key, value.clone()));
        let pairs: Vec<_> = batches.chain(range.contains(&head.0).then_some(head)).collect();
        let mut arrival = self.elapsed;
        if id.to > 0 {
            let bytes: usize = pairs.iter().map(|(_, value)| value.len()).sum();
            self.link_bytes += bytes;
            // Each member has a connection of its own, so a short answer passes another's long one.
            let ahead = self.answers.keys().filter(|(_, call)| call.to == id.to);
            arrival = ahead.map(|(at, _)| *at).fold(arrival + self.delay, Duration::max);
            if range != keys::description() {
                self.link_free_at =
                    self.link_free_at.max(self.elapsed) + self.byte_time * bytes as u32;
                arrival = arrival.max(self.link_free_at);
            }
        }
        self.answers.insert((arrival, id), Answer::Read { revision: 1, pairs });
    }

    /// Returns whether `is_done` came true within `limit`.
    fn run(&mut self, limit: Duration, is_done: impl Fn(&Tail) -> bool) -> bool {
        let end = self.elapsed + limit;
        while self.elapsed < end && !is_done(&self.tail) {
            let now = Time::default() + self.elapsed;
            if let Some(entry) = self.answers.first_entry()
                && entry.key().0 <= self.elapsed
            {
                let ((_, call), answer) = entry.remove_entry();
                self.tail.handle(now, call, answer, &mut self.outbox).unwrap();
            }
            self.tail.advance(now, &mut self.outbox);
            while let Some(call) = self.outbox.pop() {
                self.serve(call);
            }
            self.elapsed += TICK;
        }
        is_done(&self.tail)
    }
}

#[test]
fn a_load_over_a_slow_link_reads_little_twice() {
    for (batches, batch_bytes) in [(128, 256 << 10), (4_096, 8 << 10)] {
        for mbit in [20, 50, 100] {
            let mut rig = Rig::new(batches, batch_bytes);
            (rig.holds[0], rig.byte_time) = (None, Duration::from_nanos(8_000 / mbit));
            assert!(rig.run(Duration::from_secs(60), Tail::has_loaded), "{mbit} Mbit/s");
            let percent = 100 * rig.link_bytes / (batches * batch_bytes);
            assert!(percent < 130, "{mbit} Mbit/s: {percent}% of the log was sent");
        }
    }
}

#[test]
fn a_member_that_stalls_in_a_load_costs_little_over_half_a_second() {
    let mut rig = Rig::new(100, 100);
    assert!(rig.run(Duration::from_secs(1), |tail| tail.watch.is_some()));
    rig.holds[0] = None;
    assert!(rig.run(Duration::from_millis(600), Tail::has_loaded));
}

#[test]
fn a_member_that_is_behind_is_not_taken_for_damaged() {
    let mut rig = Rig::new(100, 100);
    rig.holds = [Some(40), None, None];
    assert!(rig.run(Duration::from_secs(1), Tail::has_loaded));
    // Another member tells of a newer head, and then is out of reach.
    let newest = rig.head(100).to_string();
    rig.tail.description.note(keys::HEAD, newest.as_bytes()).unwrap();
    assert!(!rig.run(Duration::from_secs(5), |tail| tail.damage.is_some()));
    assert_eq!(rig.tail.sequence(), Sequence(40));

    (rig.holds[2], rig.delay) = (Some(100), Duration::from_millis(400));
    assert!(rig.run(Duration::from_secs(3), |tail| tail.sequence() == Sequence(100)));
    let resets = rig.tail.observed.iter().filter(|it| matches!(it, Observed::Reset));
    assert_eq!(resets.count(), 1);
}

#[test]
fn a_gap_is_damage_although_one_member_is_behind() {
    let mut rig = Rig::new(100, 100);
    (rig.holds[0], rig.lost) = (Some(40), Some(Sequence(60)));
    assert!(rig.run(Duration::from_secs(2), |tail| tail.damage.is_some()));
    assert_eq!(rig.tail.damage.unwrap(), "batch 60 is missing");
}

/// The nearest member needs the same link to catch up, and the quorum may need that member.
#[test]
fn a_load_leaves_the_link_to_a_member_that_is_catching_up() {
    let mut rig = Rig::new(100, 8 << 10);
    rig.tail.spare_link(true);
    for held in 1..=100 {
        rig.holds[0] = Some(held);
        rig.run(Duration::from_millis(20), |_| false);
    }
    assert!(rig.run(Duration::from_secs(1), |tail| tail.sequence() == Sequence(100)));
    assert!(rig.link_bytes < 50 * (8 << 10));
}

#[test]
fn a_load_turns_to_another_member_once_the_nearest_has_stopped_catching_up() {
    let mut rig = Rig::new(100, 100);
    rig.holds[0] = Some(40);
    rig.tail.spare_link(true);
    assert!(!rig.run(Duration::from_secs(5), |tail| tail.damage.is_some()));
    assert_eq!(rig.tail.sequence(), Sequence(40));
    rig.tail.spare_link(false);
    assert!(rig.run(Duration::from_millis(300), |tail| tail.sequence() == Sequence(100)));
}
