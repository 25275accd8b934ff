//! Which peers a host tests its reach on, and when they answer again after an outage.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_chain::Landmark;
use picket_channel::NodeId;
use picket_router::{Directory, Peer};
use picket_succession::weights;

/// Tests overlap, so that an uplink which comes and goes is seen in its first few seconds.
pub const LANES: u32 = 2;
/// After so many tests in a row that no peer answered, connections are deep in TCP's backoff.
const OUTAGE_TESTS: u32 = 2 * LANES;
/// Every host tries the same peers, so that their verdicts differ only if their networks do.
pub const TARGET_PEERS: usize = 16;
/// A peer is not tried if the node's second largest has so many times its capacity. Where the large
/// ones have no address, it could otherwise move the lease by choosing whom to answer.
const SMALLEST_DIVISOR: u64 = 100;

/// A peer that has an IP address. The largest sorts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Candidate {
    /// Of its confirmed channels. Unlike a node id, that cannot be had for nothing.
    capacity_sat: Reverse<u64>,
    id: NodeId,
    address: SocketAddr,
    has_worked: bool,
    is_present: bool,
}

/// What [`Targets`] need of one shard's peers.
#[derive(Clone)]
pub struct Sample {
    candidates: Vec<Candidate>,
    /// The two largest capacities, with an address or not.
    largest_sat: Vec<u64>,
}

/// The chosen peers, and when they were chosen.
type Choice = (Vec<Candidate>, Instant);

/// The peers to try. A standby's replica keeps them up to date, and the active asks its workers.
#[derive(Clone, Default)]
pub struct Targets {
    /// `None` until the state is loaded.
    peers: Arc<Mutex<Option<Choice>>>,
    /// What a standby tests its chain sources against.
    pub landmark: Landmark,
}

impl Targets {
    pub fn are_due(&self) -> bool {
        self.peers.lock().as_ref().is_none_or(|(_, at)| at.elapsed() >= Duration::from_secs(1))
    }

    /// Takes in a [`sample`] of each shard. Half are the largest peers at which a dial has worked,
    /// even if they count as away: a cut-off active comes to think that of all that it has lost.
    pub fn replace(&self, samples: &[Sample]) {
        let largest_sat = two_largest(samples.iter().flat_map(|it| it.largest_sat.clone()));
        let least_sat = match largest_sat[..] {
            [_, second] => second.div_ceil(SMALLEST_DIVISOR),
            ref fewer => fewer.len() as u64,
        };
        let all = samples.iter().flat_map(|it| &it.candidates);
        let mut rest = Vec::from_iter(all.filter(|it| it.capacity_sat.0 >= least_sat).copied());
        rest.sort();
        // A host without IPv6 has lost nothing. Connecting a UDP socket only looks for a route.
        let is_untried = |it: &Candidate| it.address.is_ipv6() && !it.has_worked;
        let has_route = |it: &Candidate| {
            UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0))
                .and_then(|udp| udp.connect(it.address))
                .is_ok()
        };
        if !rest.iter().filter(|it| is_untried(it)).take(TARGET_PEERS).any(has_route) {
            rest.retain(|it| !is_untried(it));
        }
        let mut chosen: Vec<_> =
            rest.extract_if(.., |it| it.has_worked).take(TARGET_PEERS / 2).collect();
        rest.sort_by_key(|it| !it.is_present);
        chosen.extend(rest.into_iter().take(TARGET_PEERS - chosen.len()));
        *self.peers.lock() = Some((chosen, Instant::now()));
    }

    /// Each with its share of their capacity. The largest weighs no more than the next.
    pub fn weighted(&self) -> Option<Vec<(SocketAddr, f32)>> {
        let mut peers = self.peers.lock().as_ref()?.0.clone();
        peers.sort();
        let weights = weights(&Vec::from_iter(peers.iter().map(|peer| peer.capacity_sat.0)));
        Some(peers.iter().map(|peer| peer.address).zip(weights).collect())
    }
}

/// A way to peers that can fail, and return.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Uplink {
    Whole,
    /// IPv4 or IPv6, whichever has most of the tested peers' weight.
    MainFamily,
}

impl Uplink {
    pub const ALL: [Self; 2] = [Self::Whole, Self::MainFamily];

    /// Those that work if `peer`, of these `peers`, answers.
    pub fn shown_by(peer: SocketAddr, peers: &[(SocketAddr, f32)]) -> &'static [Self] {
        let ipv4: f32 = peers.iter().filter(|it| it.0.is_ipv4()).map(|it| it.1).sum();
        if peer.is_ipv4() == (ipv4 >= 0.5) { &Self::ALL } else { &[Self::Whole] }
    }
}

/// Those of the `peers` that [`Targets`] may choose.
pub fn sample<'a>(
    peers: impl IntoIterator<Item = (&'a NodeId, &'a Peer)>,
    directory: &Directory,
) -> Sample {
    let mut candidates = Vec::new();
    let largest_sat = two_largest(peers.into_iter().map(|(id, peer)| {
        let capacity_sat = directory.capacity_with(id).to_sat();
        candidates.extend(peer.first_ip_address().map(|(address, has_worked)| Candidate {
            capacity_sat: Reverse(capacity_sat),
            id: *id,
            address,
            has_worked,
            is_present: !peer.absent,
        }));
        capacity_sat
    }));
    Sample { candidates, largest_sat }
}

/// Of those that are not zero.
fn two_largest(capacities_sat: impl Iterator<Item = u64>) -> Vec<u64> {
    let mut all = BinaryHeap::from_iter(capacities_sat.filter(|sat| *sat > 0));
    std::iter::from_fn(|| all.pop()).take(2).collect()
}

/// For each [`Uplink`].
#[derive(Default)]
pub struct Outages {
    tests_without_peers: [u32; 2],
    peer_answered: [Option<Instant>; 2],
}

impl Outages {
    /// A peer has answered over these `uplinks`. Returns the length of the outage that this ends, if any.
    pub fn note_answer(&mut self, uplinks: &[Uplink]) -> Option<Duration> {
        let outage = |&it: &Uplink| {
            let before = self.peer_answered[it as usize].replace(Instant::now());
            (std::mem::take(&mut self.tests_without_peers[it as usize]) >= OUTAGE_TESTS)
                .then(|| before.map_or(Duration::MAX, |at| at.elapsed()))
        };
        uplinks.iter().filter_map(outage).max()
    }

    /// A test of all peers has ended, with answers over these `uplinks` only.
    pub fn note_test(&mut self, uplinks: &[Uplink]) {
        for silent in Uplink::ALL.into_iter().filter(|it| !uplinks.contains(it)) {
            self.tests_without_peers[silent as usize] += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::Point;
    use picket_router::{Item, State};

    use super::*;

    fn address(number: u8) -> SocketAddr {
        ([192, 0, 2, number], 9735).into()
    }

    /// The peer with this number has announced its [`address`], where a dial may have worked.
    fn add_peer(state: &mut State, number: u8, absent: bool, has_worked: bool) {
        let mut peer = picket_router::Peer::default();
        peer.absent = absent;
        peer.set_announced(&[address(number).into()]);
        if has_worked {
            peer.set_worked(address(number).into());
        }
        state.apply(Item::Peer(Point([number; 33]), Some(peer)));
    }

    fn weight_of(number: u8, sample: Sample) -> Option<f32> {
        let targets = Targets::default();
        targets.replace(&[sample]);
        targets.weighted()?.iter().find(|(at, _)| *at == address(number)).map(|(_, weight)| *weight)
    }

    #[test]
    fn an_outage_of_all_peers_or_of_the_main_family_ends_at_its_first_answer() {
        let (large, small) = (address(1), "[2001:db8::1]:9735".parse().unwrap());
        let shown = |peer| Uplink::shown_by(peer, &[(small, 0.1), (large, 0.9)]);
        let ends_outage = |answering: Option<SocketAddr>, returned| {
            let mut record = Outages::default();
            (0..OUTAGE_TESTS).for_each(|_| record.note_test(answering.map_or(&[], shown)));
            record.note_answer(shown(returned)).is_some()
        };
        assert!(ends_outage(None, small) && ends_outage(Some(small), large));
        assert!(!ends_outage(Some(large), small));
    }

    #[test]
    fn peers_are_still_tried_when_they_count_as_away() {
        let mut state = State::default();
        add_peer(&mut state, 99, true, false);
        assert_eq!(weight_of(99, sample(state.peers(), &Directory::new(1))), Some(1.0));
        add_peer(&mut state, 99, true, true);
        (100..120).for_each(|number| add_peer(&mut state, number, false, true));
        assert!(weight_of(99, sample(state.peers(), &Directory::new(1))).is_some());
    }

    /// No host has a route to a link's address that names no link.
    #[test]
    fn an_ipv6_address_with_no_route_is_tried_only_if_it_has_worked() {
        for has_worked in [false, true] {
            let (address, targets) = ("[fe80::1]:9735".parse().unwrap(), Targets::default());
            let (capacity_sat, id) = (Reverse(1), Point([2; 33]));
            let candidates =
                vec![Candidate { capacity_sat, id, address, has_worked, is_present: true }];
            targets.replace(&[Sample { candidates, largest_sat: vec![1] }]);
            assert_eq!(targets.weighted().unwrap().len(), usize::from(has_worked));
        }
    }

    #[test]
    fn low_ids_whose_addresses_never_worked_do_not_crowd_out_one_that_has() {
        let mut state = State::default();
        add_peer(&mut state, 99, false, true);
        (0..TARGET_PEERS as u8).for_each(|number| add_peer(&mut state, number, false, false));
        assert!(weight_of(99, sample(state.peers(), &Directory::new(1))).is_some());
    }

    #[test]
    fn strangers_and_tiny_peers_are_not_tried_beside_large_ones_with_no_address() {
        let mut state = State::default();
        add_peer(&mut state, 1, false, true);
        for (sat, largest_sat, is_tried) in [
            (0, vec![5_000_000], false),
            (10_000, vec![5_000_000; 2], false),
            (50_000, vec![900_000_000, 5_000_000], true),
        ] {
            let mut peers = Sample { largest_sat, ..sample(state.peers(), &Directory::new(1)) };
            peers.candidates[0].capacity_sat = Reverse(sat);
            assert_eq!(weight_of(1, peers).is_some(), is_tried, "{sat}");
        }
    }

    #[test]
    fn neither_many_small_peers_nor_one_huge_one_outweigh_the_rest() {
        let mut state = State::default();
        (0..40).for_each(|number| add_peer(&mut state, number, false, true));
        let mut peers = sample(state.peers(), &Directory::new(1));
        let capacities = [10_000; 37].into_iter().chain([5_000_000, 5_000_000, 9_000_000_000]);
        peers
            .candidates
            .iter_mut()
            .zip(capacities)
            .for_each(|(peer, sat)| peer.capacity_sat = Reverse(sat));
        let percents =
            [37, 38, 39].map(|it| weight_of(it, peers.clone()).map(|it| (100.0 * it) as u8));
        assert_eq!(percents, [Some(33); 3]);
    }
}
