//! Which peers a host tests its reach on, and what its latest tests say.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_chain::Landmark;
use picket_channel::NodeId;
use picket_router::State;

/// Tests overlap, so that an uplink which comes and goes is seen in its first few seconds.
pub const LANES: u32 = 2;
/// Tests in a row that make an active unfit, or a standby fit again.
const CONVINCING_TESTS: u32 = 3 * LANES;
/// So many failures among so many tests, and not all in a row, are an uplink that flaps.
const FLAPPING: (usize, usize) = (4, 10);
/// After so many tests in a row that no peer answered, connections are deep in TCP's backoff.
const OUTAGE_TESTS: u32 = 2 * LANES;
/// Every host tries the same peers, so that their verdicts differ only if their networks do.
const TARGET_PEERS: usize = 16;

type Sample = Vec<(NodeId, SocketAddr)>;

/// The peers to try. A standby's replica keeps them up to date, and the active asks its workers.
#[derive(Clone, Default)]
pub struct Targets {
    peers: Arc<Mutex<Sample>>,
    /// What a standby tests its chain sources against.
    pub landmark: Landmark,
}

impl Targets {
    /// Call it after a change to `peer`.
    pub fn update(&self, state: &State, peer: NodeId) {
        let mut targets = self.peers.lock();
        if targets.get(TARGET_PEERS - 1).is_none_or(|(last, _)| peer <= *last) {
            *targets = sample(state);
        }
    }

    /// Takes in a [`sample`] of each shard.
    pub fn replace(&self, samples: &[Sample]) {
        let mut peers = samples.concat();
        peers.sort();
        peers.truncate(TARGET_PEERS);
        *self.peers.lock() = peers;
    }

    pub fn addresses(&self) -> Vec<SocketAddr> {
        self.peers.lock().iter().map(|(_, address)| *address).collect()
    }
}

/// The first peers by node id that can be dialled and were not last seen to be away.
pub fn sample(state: &State) -> Sample {
    let present = state.peers().iter().filter(|(_, peer)| !peer.absent);
    let dialable = present.filter_map(|(id, peer)| Some((*id, *peer.ip_addresses().first()?)));
    dialable.take(TARGET_PEERS).collect()
}

/// The latest tests.
#[derive(Default)]
pub struct Record {
    /// When each began and whether it passed, in that order.
    tests: VecDeque<(Instant, bool)>,
    /// When the present run of good tests began.
    good_since: Option<Instant>,
    is_unfit: bool,
    contrary_tests: u32,
    tests_without_peers: u32,
    peer_answered: Option<Instant>,
}

impl Record {
    /// How long ago the first and the last began of the present run of good tests.
    pub fn good_run(&self) -> Option<(Duration, Duration)> {
        Some((self.good_since?.elapsed(), self.tests.back()?.0.elapsed()))
    }

    /// When the first and the last of the failures began, if the uplink flaps.
    pub fn flapping(&self) -> Option<(Instant, Instant)> {
        let failed: Vec<_> = (0..self.tests.len()).filter(|&index| !self.tests[index].1).collect();
        let (first, last) = (*failed.first()?, *failed.last()?);
        let is_broken_up = last - first >= failed.len();
        (failed.len() >= FLAPPING.0 && is_broken_up)
            .then(|| (self.tests[first].0, self.tests[last].0))
    }

    /// Whether a peer answered within so short a time.
    pub fn peer_answered_within(&self, time: Duration) -> bool {
        self.peer_answered.is_some_and(|at| at.elapsed() <= time)
    }

    pub fn is_in_outage(&self) -> bool {
        self.tests_without_peers >= OUTAGE_TESTS
    }

    /// A test could not be made, so the run of contrary ones starts again.
    pub fn skip(&mut self) {
        self.contrary_tests = 0;
    }

    /// Returns whether the host is fit, if this test changes that.
    pub fn add(&mut self, began: Instant, passed: bool, is_active: bool) -> Option<bool> {
        // A test that passes ends sooner than one that fails.
        let place = self.tests.partition_point(|(other, _)| *other < began);
        self.tests.insert(place, (began, passed));
        self.tests.drain(..self.tests.len().saturating_sub(FLAPPING.1));
        self.good_since = passed.then(|| self.good_since.unwrap_or(began));

        self.contrary_tests = if passed == self.is_unfit { self.contrary_tests + 1 } else { 0 };
        let needed = if is_active != self.is_unfit { CONVINCING_TESTS } else { 1 };
        (self.contrary_tests >= needed).then(|| {
            (self.is_unfit, self.contrary_tests) = (!passed, 0);
            passed
        })
    }

    /// Returns whether this ends an outage. `None` is a test with no peer to try.
    pub fn note_peers(&mut self, answered: Option<bool>) -> bool {
        self.peer_answered = (answered == Some(true)).then(Instant::now).or(self.peer_answered);
        self.tests_without_peers += u32::from(answered == Some(false));
        answered == Some(true) && std::mem::take(&mut self.tests_without_peers) >= OUTAGE_TESTS
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::Point;
    use picket_router::Item;
    use serde_json::{from_value, json};

    use super::*;

    fn flaps(tests: &str) -> bool {
        let (mut record, origin) = (Record::default(), Instant::now());
        for (index, test) in (0..).zip(tests.chars()) {
            record.add(origin + Duration::from_secs(index), test == '.', true);
        }
        record.flapping().is_some()
    }

    #[test]
    fn only_failures_that_keep_coming_back_are_flapping() {
        assert!(flaps("....xx..xx"));
        assert!(!flaps("..xxxxx..."));
        assert!(!flaps("..x....x.."));
        assert!(!flaps("xx..xx......"));
    }

    fn address(number: u8) -> SocketAddr {
        ([192, 0, 2, number], 9735).into()
    }

    /// The peer with this number has announced its [`address`], where a dial may have worked.
    fn add_peer(state: &mut State, number: u8, absent: bool, has_worked: bool) {
        let announced = [address(number)];
        let peer =
            json!({ "ip_addresses": announced, "alias": "", "announced_at": 0, "absent": absent });
        let worked = has_worked.then_some(address(number));
        let reach = from_value(json!({ "worked": worked, "names": [] })).unwrap();
        state.apply(Item::ReachedPeer(Point([number; 33]), from_value(peer).unwrap(), reach));
    }

    #[test]
    #[should_panic(expected = "known bug fence 3")]
    fn peers_are_still_tried_when_all_count_as_away() {
        let mut state = State::default();
        add_peer(&mut state, 1, false, true);
        assert_eq!(sample(&state).len(), 1);
        add_peer(&mut state, 1, true, true);
        assert_eq!(sample(&state).len(), 1, "known bug fence 3");
    }

    #[test]
    #[should_panic(expected = "known bug fence 7")]
    fn low_ids_whose_addresses_never_worked_do_not_crowd_out_one_that_has() {
        let mut state = State::default();
        let is_tried = |state: &State| sample(state).iter().any(|(_, at)| *at == address(99));
        add_peer(&mut state, 99, false, true);
        assert!(is_tried(&state));
        (0..TARGET_PEERS as u8).for_each(|number| add_peer(&mut state, number, false, false));
        assert!(is_tried(&state), "known bug fence 7");
    }
}
