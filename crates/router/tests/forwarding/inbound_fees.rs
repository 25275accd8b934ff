//! A discount on what comes in over a channel, as LND announces and reckons it.

use lightning::ln::msgs::ChannelUpdate;
use picket_channel::*;
use picket_router::{InboundFee, PolicyChange};

use crate::fixture::*;
use crate::take_over_and_reconnect;

pub fn set(node: &mut Fixture, fee: InboundFee) {
    let change =
        PolicyChange { inbound: Some(fee), ..PolicyChange::new(node.key(PAYER), None, None) };
    node.turn(PAYER, |shard| shard.set_terms(change));
    node.settle();
}

fn pays(node: &mut Fixture, fee_msat: u64) -> bool {
    node.pay(Payment { fee: Msat(fee_msat), ..Payment::new(2) });
    node.wait(1);
    matches!(node.peers[PAYER].outcomes.last(), Some(Outcome::Fulfilled(_)))
}

fn announced(node: &Fixture) -> (u32, InboundFee) {
    let update: ChannelUpdate = read(node.heard(PAYER, 258).last().unwrap()).unwrap();
    (update.contents.timestamp, picket_gossip::inbound_fee(&update.contents))
}

#[test]
fn a_discount_is_announced_and_honoured_to_the_millisatoshi_by_successors_too() {
    for is_trimmed in [false, true] {
        let mut node = Fixture::new();
        set(&mut node, (-10, -201));
        let first = announced(&node);
        if is_trimmed {
            crate::exposure::checkpoint(&mut node);
        }
        node.peers[PAYER].heard.clear();
        take_over_and_reconnect(&mut node);
        node.wait(60);
        assert_eq!(announced(&node), (first.0, (-10, -201)));
        // 1,500, less 10, less 1,005.3 of 5,001,500.
        assert_eq!([484, 485].map(|fee| pays(&mut node, fee)), [false, true]);
    }
}

#[test]
fn a_discount_that_has_ended_is_honoured_for_ten_minutes() {
    let mut node = Fixture::new();
    set(&mut node, (-9_000, 0));
    set(&mut node, (0, 0));
    assert_eq!((announced(&node).1, pays(&mut node, 0)), ((0, 0), true));
    node.wait(600);
    assert!(!pays(&mut node, 0));
}

/// LND keeps the last inbound fee that it heard.
#[test]
fn the_end_of_a_discount_is_announced_as_a_fee_of_zero() {
    let mut node = Fixture::new();
    set(&mut node, (-9_000, 0));
    set(&mut node, (0, 0));
    let update: ChannelUpdate = read(node.heard(PAYER, 258).last().unwrap()).unwrap();
    assert_eq!(update.contents.excess_data, [&[0xfd, 0xd9, 0x03, 8][..], &[0; 8]].concat());
}

#[test]
fn no_discount_lets_more_leave_than_came_in() {
    let (mut node, total) = (Fixture::new(), Msat(5_000_000));
    set(&mut node, (-9_000, 0));
    let first =
        Hop { node: node.node_id(), scid: scid(PAYER), amount: total, expiry: TIP.plus(200) };
    let last = Hop {
        node: node.channel(RECEIVER).peer(),
        scid: scid(RECEIVER),
        amount: total,
        expiry: TIP.plus(80),
    };
    let path = Path { hops: vec![first, last], total, ..Path::default() };
    node.offer(PAYER, Payment::new(2).preimage.hash(), &path, |htlc| htlc.amount -= Msat(1));
    node.settle();
    assert_eq!(node.refusals(), [FailureCode::FeeInsufficient(total - Msat(1))]);
}
