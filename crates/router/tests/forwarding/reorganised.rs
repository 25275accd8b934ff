//! A reorganisation can give one channel's short id to another.

use picket_channel::*;
use picket_history::Reason;
use picket_onchain::Finding;
use picket_router::own::Status;
use picket_router::{Item, Record, Ruling};

use crate::fixture::*;
use crate::interceptor::{intercept, seat_tool};
use crate::own::{statuses, to_receiver};
use crate::waiting::ends;

#[test]
fn a_channel_that_takes_a_reorganised_ones_id_forwards() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_by_peer(PAYER, halved());
    node.confirm(PAYER, scid(RECEIVER));
    let moved = node.key(PAYER);
    node.hang_up(PAYER);
    node.open_as_usual(RECEIVER);
    node.turn(PAYER, |shard| shard.handle_finding(moved, Finding::FundingLost));
    assert!(node.channel(PAYER).is_closed());
    node.turn(PAYER, |shard| shard.handle_finding(moved, Finding::Resolved));
    assert_eq!(node.shards[PAYER].state().links().len(), 0);
    node.open_as_usual(PAYER);
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(ends(&node), (1, vec![]));
}

#[test]
fn a_forward_that_the_chain_did_not_decide_in_time_fails_as_on_chain_whoever_has_its_id_now() {
    for is_reused in [false, true] {
        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        node.pay(Payment::new(2));
        node.settle();
        node.hang_up(RECEIVER);
        let tip = Height(node.channel(PAYER).incoming().next().unwrap().expiry.0 - 3);
        (0..2).for_each(|shard| node.turn(shard, |shard| shard.set_chain(view(tip, true))));
        assert!(node.channel(RECEIVER).is_closed());
        if is_reused {
            node.confirm(PAYER, scid(RECEIVER));
        }
        node.wait(11);
        assert_eq!(ends(&node), (0, vec![Reason::OnChain]));
    }
}

#[test]
fn a_payment_that_a_lost_state_may_have_sent_waits_for_its_channel_whoever_has_its_id_now() {
    let (mut node, preimage) = (Fixture::new(), Payment::new(2).preimage);
    node.hang_up(RECEIVER);
    node.send(preimage.hash(), &to_receiver(&node, Msat(6_000_000))).unwrap();
    node.settle();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    node.connect(PAYER);
    node.settle();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
    node.confirm(PAYER, scid(RECEIVER));
    node.wait(5);
    assert_eq!((statuses(&node), &node.peers[PAYER].received[..]), (vec![], &[][..]));

    let claimed = Finding::HtlcResolved(HtlcId(0), Outcome::Fulfilled(preimage));
    node.turn(RECEIVER, |shard| shard.handle_finding(key, claimed));
    node.wait(5);
    assert_eq!(statuses(&node), [Status::Succeeded(preimage)]);
}

#[test]
fn a_ruling_reaches_the_channel_that_was_asked_about_whoever_has_its_id_now() {
    let ruled = |node: &Fixture, id| node.shards[PAYER].directory().ruled_on(id, &Ruling::Resume);
    for has_moved in [false, true] {
        let mut node = Fixture::new();
        let [id, _] = intercept(&mut node, Payment::new(2)).scids;
        if has_moved {
            node.confirm(PAYER, scid(5));
        }
        node.confirm(RECEIVER, id);
        assert_eq!(ruled(&node, id), [(PAYER, node.key(PAYER))]);
    }
}

#[test]
fn a_successor_asks_about_a_shared_id_by_its_alias_and_takes_a_settlement_under_either() {
    let mut node = crate::settlements::needing_tool();
    let [id, _] = intercept(&mut node, Payment::new(2)).scids;
    node.confirm(RECEIVER, id);
    crate::take_over_and_reconnect(&mut node);
    let [alias, _] = seat_tool(&mut node).try_recv().unwrap().scids;
    assert_eq!(alias, node.channel(PAYER).alias());
    for name in [id, alias] {
        let settle = Ruling::Settle(Payment::new(2).preimage);
        assert!(
            node.shards[PAYER]
                .directory()
                .ruled_on(name, &settle)
                .contains(&(PAYER, node.key(PAYER)))
        );
    }
}

#[test]
fn a_channel_whose_funding_has_moved_forwards_under_its_new_place_too() {
    let mut node = Fixture::new();
    let key = node.key(RECEIVER);
    node.pay(Payment { scid: scid(5), ..Payment::new(2) });
    node.settle();
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::MovedTo(scid(5))));
    node.pay(Payment { scid: scid(5), ..Payment::new(4) });
    node.pay(Payment::new(6));
    node.wait(1);
    assert_eq!(ends(&node), (2, vec![Reason::UnknownChannel]));
}
