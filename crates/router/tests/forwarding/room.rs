//! No forward fails for room if naming a sibling would have settled it.

use bitcoin::{Amount, FeeRate};
use picket_channel::*;
use picket_format::Level;
use picket_history::Reason;
use picket_onchain::Finding;
use picket_router::{Bounds, PolicyChange, Shard};
use rand::{Rng, SeedableRng};

use crate::fixture::*;
use crate::siblings::{received, with_an_empty_channel};
use crate::waiting::{ends, limits, payment};

/// The largest HTLC that is too small to claim at 100 sat/vB.
const SMALL_SAT: u64 = 36_990;

fn empty() -> Proposal {
    Proposal { push: Msat::ZERO, ..halved() }
}

fn sized(capacity_sat: u64) -> Proposal {
    let capacity = Amount::from_sat(capacity_sat);
    Proposal { capacity, push: (capacity / 2).into(), ..halved() }
}

fn disable(shard: &mut Shard, key: ChannelKey) {
    let bounds = Some(Bounds { is_disabled: true, ..Bounds::default() });
    shard.set_terms(PolicyChange::new(key, None, bounds));
}

fn hold(peer: &mut Peer) {
    peer.holds = true;
    peer.as_twin(hold);
}

fn offered(node: &Fixture) -> u64 {
    node.shards[RECEIVER].stats().offered
}

/// The node's own payments take room only on the way out, and only on the channel that they name.
fn fill(node: &mut Fixture, scid: ShortChannelId, count: u16, sat: u64) {
    let (peer, amount) = (node.channel(RECEIVER).peer(), Msat(sat * 1000));
    let hops = vec![Hop { node: peer, scid, amount, expiry: TIP.plus(80) }];
    let path = Path { hops, total: amount, ..Path::default() };
    for number in 0..count {
        let mut hash = PaymentHash([0; 32]);
        hash.0[8..10].copy_from_slice(&number.to_le_bytes());
        hash.0[..8].copy_from_slice(&scid.0.to_le_bytes());
        node.send(hash, &path).unwrap();
    }
    node.settle();
}

/// The receiver holds all that it gets over channels of these sizes. Gives their names.
fn with_channels(capacities_sat: &[u64]) -> (Fixture, Vec<ShortChannelId>) {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    for (peer, capacity_sat) in [(PAYER, 4_000_000), (RECEIVER, capacities_sat[0])] {
        node.open_by_peer(peer, sized(capacity_sat));
        node.confirm(peer, scid(peer));
    }
    let mut names = vec![scid(RECEIVER)];
    for (name, capacity_sat) in (0..).map(sibling).zip(&capacities_sat[1..]) {
        node.open_sibling(name, sized(*capacity_sat));
        names.push(name);
    }
    hold(&mut node.peers[RECEIVER]);
    (node, names)
}

#[test]
fn a_forward_is_offered_whichever_of_the_peers_channels_it_names() {
    let mut seen = [0, 0];
    for seed in 0..12 {
        let is_offered = [0, 1, 2].map(|named| {
            let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(seed);
            let (mut node, names) = with_channels(&[3_000_000, 200_000, 3_000_000]);
            for name in &names {
                let (count, sat) =
                    [(0, 0), (30, 1_000), (2, 45_000), (12, 300)][rng.random_range(0..4)];
                fill(&mut node, *name, count, sat);
            }
            node.wait(25);
            let mut chain = view(TIP, true);
            chain.wallet = [Amount::ZERO, Amount::ONE_BTC][rng.random_range(0..2)];
            chain.feerates.urgent = FeeRate::from_sat_per_kwu(2_500);
            node.turn(RECEIVER, |shard| {
                shard.reconfigure(|it| it.limits.max_undefended_sat = Some(0));
                shard.set_chain(chain);
            });
            let (before, sat) = (offered(&node), [300, 5_000, 150_000][rng.random_range(0..3)]);
            node.pay(Payment { scid: names[named], ..payment(1, sat) });
            node.wait(12);
            offered(&node) > before
        });
        assert_eq!(is_offered, [is_offered[0]; 3], "seed {seed}");
        seen[usize::from(is_offered[0])] += 1;
    }
    assert!(seen[0] > 0 && seen[1] > 0, "{seen:?}");
}

#[test]
fn a_forward_that_gets_no_loan_takes_a_sibling_that_needs_none() {
    let (mut node, names) = with_channels(&[3_000_000; 4]);
    names[..3].iter().for_each(|name| fill(&mut node, *name, 22, SMALL_SAT));
    node.wait(2);
    node.pay(payment(1, 10_000));
    node.wait(12);
    assert_eq!((received(&node), limits(&node)), ([22, 1], vec![]));
}

#[test]
fn a_forward_that_finds_the_line_full_takes_a_sibling() {
    let (mut node, names) = with_channels(&[3_000_000; 2]);
    node.wait(100);
    fill(&mut node, names[0], 30 + 966, 1_000);
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 966);
    node.pay(payment(1, 10_000));
    node.settle();
    assert_eq!((received(&node)[1], limits(&node).len()), (1, 0));
}

#[test]
fn one_peer_leaves_a_tenth_of_the_loans_to_others() {
    let (mut node, names) = with_channels(&[3_000_000; 3]);
    for name in &names[1..] {
        fill(&mut node, *name, 27, SMALL_SAT);
        let key = node.shards[RECEIVER].directory().bearer(*name).unwrap();
        node.turn(RECEIVER, |shard| disable(shard, key));
    }
    node.wait(2);
    (0..12).for_each(|half| node.pay(payment(half, SMALL_SAT)));
    node.wait(15);
    let before = offered(&node);
    fill(&mut node, names[0], 1, 10_000);
    node.wait(2);
    assert_eq!((before, offered(&node)), (60, 61));
}

#[test]
fn the_one_sibling_with_the_balance_is_found_among_many() {
    let (mut node, _) = with_an_empty_channel(Level::THREE);
    (0..70).for_each(|number| _ = node.open_sibling(sibling(number), empty()));
    for half in 0..12 {
        node.pay(payment(half, 5_000));
        node.wait(1);
    }
    assert_eq!(ends(&node), (12, vec![]));
}

#[test]
fn a_forward_outlives_the_sibling_that_it_waits_for() {
    let ends_use: [fn(&mut Shard, ChannelKey); 3] =
        [Shard::close, disable, |shard, key| shard.handle_finding(key, Finding::Spent)];
    for end_use in ends_use {
        let (mut node, twin) = with_an_empty_channel(Level::THREE);
        hold(&mut node.peers[RECEIVER]);
        let spare = node.open_sibling(sibling(0), halved());
        node.turn(RECEIVER, |shard| disable(shard, spare));
        fill(&mut node, scid(TWIN), 30, 1_000);
        node.wait(1);
        node.pay(Payment::new(2));
        node.wait(1);
        assert_eq!(node.shards[RECEIVER].waiting_forwards(), 1);
        node.shards[RECEIVER].set_terms(PolicyChange::new(spare, None, Some(Bounds::default())));
        node.turn(RECEIVER, |shard| end_use(shard, twin));
        node.wait(2);
        assert_eq!(ends(&node), (1, vec![]));
    }
}

#[test]
fn a_forward_waits_for_a_sibling_that_is_reestablished_late_but_not_for_ever() {
    for (late_s, expected) in [(30, (1, vec![])), (60, (0, vec![Reason::NoBalance]))] {
        let (mut node, _) = with_an_empty_channel(Level::THREE);
        node.take_over();
        node.connect(PAYER);
        node.pay(Payment::new(2));
        node.settle();
        let mut withheld = Vec::new();
        for _ in 0..late_s {
            if !node.is_connected(RECEIVER) {
                node.connect(RECEIVER);
                let named = node.take_raw(RECEIVER);
                withheld = node.take_raw(RECEIVER);
                node.send_raw(RECEIVER, named);
                // `channel_ready` is repeated once the peer has heard ours.
                node.settle_losing(RECEIVER, &[36]);
            }
            node.wait(1);
        }
        node.send_raw(RECEIVER, withheld);
        node.settle();
        assert_eq!(ends(&node), expected);
    }
}

#[test]
fn a_waiting_forward_does_not_leave_over_a_channel_that_has_been_disabled() {
    for away_s in [0, 2] {
        let mut node = Fixture::new();
        node.hang_up(RECEIVER);
        node.pay(Payment::new(2));
        node.settle();
        let key = node.key(RECEIVER);
        node.turn(RECEIVER, |shard| disable(shard, key));
        node.wait(away_s);
        node.connect(RECEIVER);
        node.settle();
        assert_eq!(ends(&node), (0, vec![Reason::Disabled]));
    }
}
