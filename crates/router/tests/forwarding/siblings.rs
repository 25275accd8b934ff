//! A forward takes any channel with the next peer, and only one.

use picket_channel::*;
use picket_format::Level;
use picket_history::Reason;
use picket_onchain::Finding;
use picket_router::{Bounds, Item, Limit, Policy, PolicyChange, Record};

use crate::doubt::{restart_in_doubt, restart_in_doubt_after};
use crate::fixture::*;
use crate::take_over_and_reconnect;
use crate::waiting::{ends, limits, payment};

/// The node has nothing in the channel that payers name. Also gives the other one.
pub fn with_an_empty_channel(level: Level) -> (Fixture, ChannelKey) {
    let mut node =
        Fixture::without_channels([usual_limits(), usual_limits()], |it| it.level = level.into());
    node.open_as_usual(PAYER);
    node.open_by_peer(RECEIVER, Proposal { push: Msat::ZERO, ..halved() });
    node.confirm(RECEIVER, scid(RECEIVER));
    let twin = node.open_twin();
    (node, twin)
}

/// How many HTLCs the receiver got over the named channel, and over the other.
pub fn received(node: &Fixture) -> [usize; 2] {
    let named = &node.peers[RECEIVER];
    [named, named.twin.as_ref().unwrap()].map(|end| end.received.len())
}

fn paid() -> [Outcome; 1] {
    [Outcome::Fulfilled(Payment::new(2).preimage)]
}

#[test]
fn a_sibling_carries_it_once_whenever_a_takeover_comes_and_the_ledger_says_so() {
    for steps in 0.. {
        let (mut node, _) = with_an_empty_channel(Level::THREE);
        node.pay(Payment::new(2));
        let is_over = !(0..steps).all(|_| node.step());
        take_over_and_reconnect(&mut node);
        node.settle();
        assert_eq!((&node.peers[PAYER].outcomes[..], received(&node)), (&paid()[..], [0, 1]));
        assert_eq!(node.ledger()[0].outgoing_scid, scid(TWIN).0);
        if is_over {
            return;
        }
    }
}

#[test]
fn a_forward_waits_for_a_sibling_that_is_reestablished_a_moment_later() {
    let (mut node, _) = with_an_empty_channel(Level::THREE);
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, paid());
}

#[test]
fn a_sibling_carries_only_what_meets_its_own_policy() {
    let (dear, slow) =
        (Policy { rate_ppm: 2_500, ..POLICY }, Policy { expiry_delta: 81, ..POLICY });
    let usual = Payment::new(2);
    for (policy, is_disabled, payment, is_carried) in [
        (dear, false, usual, false),
        (dear, false, Payment { fee: dear.fee(usual.amount), ..usual }, true),
        (slow, false, usual, false),
        (slow, false, Payment { delta: 81, ..usual }, true),
        (Policy { rate_ppm: 1, ..POLICY }, false, usual, true),
        (POLICY, true, usual, false),
    ] {
        let (mut node, twin) = with_an_empty_channel(Level::THREE);
        let bounds = Some(Bounds { is_disabled, ..Bounds::default() });
        node.turn(RECEIVER, |shard| shard.set_terms(PolicyChange::new(twin, Some(policy), bounds)));
        node.wait(601);
        node.pay(payment);
        node.settle();
        let expected = if is_carried { (1, vec![]) } else { (0, vec![Reason::NoBalance]) };
        assert_eq!(ends(&node), expected, "{policy:?}");
    }
}

#[test]
fn those_that_find_no_slot_move_at_once() {
    let few = Limits { max_htlcs: Some(10), ..usual_limits() };
    let mut node = Fixture::with_peers([usual_limits(), few], |_| ());
    node.open_twin();
    node.peers[RECEIVER].holds = true;
    node.peers[RECEIVER].as_twin(|twin| twin.holds = true);
    (0..20).for_each(|half| node.pay(payment(half, 5_000)));
    node.settle();
    assert_eq!((received(&node), node.shards[RECEIVER].waiting_forwards()), ([9, 9], 2));
}

#[test]
fn a_burst_waits_for_the_sibling_that_has_the_balance_and_a_jam_there_is_named() {
    for (holds, paid, refused) in [(false, 30, 0), (true, 0, 3)] {
        let (mut node, _) = with_an_empty_channel(Level::THREE);
        node.peers[RECEIVER].as_twin(|twin| twin.holds = holds);
        node.hang_up(RECEIVER);
        (0..30).for_each(|half| node.pay(payment(half, 1_000)));
        node.settle();
        node.connect(RECEIVER);
        node.wait(30);
        assert_eq!((node.ledger().len(), limits(&node)), (paid, vec![Limit::PeerShare; refused]));
    }
}

/// The forward is accepted and not offered. All channels but the sibling are out of doubt.
fn with_the_sibling_in_doubt() -> (Fixture, ChannelKey) {
    let (mut node, twin) = with_an_empty_channel(Level::THREE);
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    let named = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.vouch(named).unwrap());
    (node, twin)
}

#[test]
fn a_forward_that_a_lost_state_may_have_given_a_sibling_is_held_and_collected() {
    for is_named_forgotten in [false, true] {
        let (mut node, twin) = with_the_sibling_in_doubt();
        let named = node.key(RECEIVER);
        for finding in
            [Finding::Spent, Finding::Resolved].into_iter().filter(|_| is_named_forgotten)
        {
            node.turn(RECEIVER, |shard| shard.handle_finding(named, finding));
        }
        node.wait(200);
        assert_eq!(node.peers[PAYER].outcomes, []);
        for finding in [Finding::Spent, Finding::HtlcResolved(HtlcId(0), paid()[0].clone())] {
            node.turn(RECEIVER, |shard| shard.handle_finding(twin, finding));
        }
        node.wait(1);
        assert_eq!(node.peers[PAYER].outcomes, paid());
        assert_eq!(node.ledger()[0].outgoing_scid, scid(TWIN).0);
    }
}

#[test]
fn a_forward_that_a_closed_sibling_holds_is_failed_before_it_costs_the_incoming_channel() {
    let (mut node, twin) = with_an_empty_channel(Level::THREE);
    node.peers[RECEIVER].as_twin(|twin| twin.holds = true);
    node.pay(Payment::new(2));
    node.settle();
    node.turn(RECEIVER, |shard| shard.handle_finding(twin, Finding::Spent));
    let tip = Height(node.channel(PAYER).incoming().next().unwrap().expiry.0 - 3);
    node.turn(PAYER, |shard| shard.set_chain(view(tip, true)));
    node.wait(12);
    assert_eq!(ends(&node), (0, vec![Reason::OnChain]));
}

/// The last batch may be one that the lost state never had.
#[test]
fn a_sibling_that_closed_before_the_last_batch_holds_no_forward() {
    for is_in_last_batch in [false, true] {
        let mut node = Fixture::new();
        let twin = node.open_twin();
        node.hang_up(RECEIVER);
        node.peers[RECEIVER].twin = None;
        node.pay(Payment::new(2));
        node.settle();
        let before_close = node.log.len();
        node.turn(RECEIVER, |shard| shard.handle_finding(twin, Finding::Spent));
        let last_batch = if is_in_last_batch { before_close } else { node.log.len() };
        node.log.push(Record::of(&Item::Barrier).bytes().to_vec());
        restart_in_doubt_after(&mut node, last_batch);
        [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
        node.wait(2);
        assert_eq!(node.peers[PAYER].outcomes, paid()[..usize::from(!is_in_last_batch)]);
    }
}

#[test]
fn a_sibling_stands_in_for_a_channel_that_closes_by_agreement_whenever_a_takeover_comes() {
    for (has_closed, steps) in
        [false, true].into_iter().flat_map(|it| (0..30).map(move |n| (it, n)))
    {
        let mut node = Fixture::new();
        node.open_twin();
        let named = node.key(RECEIVER);
        node.turn(RECEIVER, |shard| shard.close(named));
        match has_closed {
            true => node.wait(5),
            false => node.hang_up(RECEIVER),
        }
        assert_eq!(node.channel(RECEIVER).is_closed(), has_closed);
        node.pay(Payment::new(2));
        (0..steps).all(|_| node.step());
        take_over_and_reconnect(&mut node);
        node.settle();
        assert_eq!((&node.peers[PAYER].outcomes[..], received(&node)), (&paid()[..], [0, 1]));
    }
}
