//! Open bugs. Each test fails at its last line, and journal/bugs has the cause.

use picket_channel::*;
use picket_onchain::{Finding, Standing};

use crate::fixture::*;

#[test]
#[should_panic(expected = "known bug relic 3")]
fn known_bug_a_channel_that_only_a_lost_state_had_is_not_taken_up() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_as_usual(PAYER);
    let records = node.log.len();
    node.open_as_usual(RECEIVER);
    assert!(node.channel(RECEIVER).balances().local > Msat::ZERO);
    let peer = node.channel(RECEIVER).peer();
    node.put_back(records);
    node.connect(RECEIVER);
    let claim = node.take_raw(RECEIVER);
    assert!(matches!(decode(&claim), Ok(Message::Reestablish(_))));
    let records = node.log.len();
    node.shards[RECEIVER].handle_message(peer, &claim);
    let output = node.finish_turn(RECEIVER);
    let is_noted = node.log.len() > records || !output.chain.is_empty() || output.halt.is_some();
    assert!(is_noted, "known bug relic 3");
}

#[test]
#[should_panic(expected = "known bug verify 3")]
fn known_bug_a_peer_still_sends_over_a_channel_without_its_funding_beside_a_sound_one() {
    let fails = |standing| {
        let (mut node, total) = (Fixture::new(), Msat(5_000_000));
        node.open_twin();
        let (key, invoice) = (node.key(RECEIVER), node.invoice(Some(total)));
        node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Funding(standing)));
        node.wait(2);
        let (scid, expiry) = (scid(RECEIVER), TIP.plus(80));
        let hops = vec![Hop { node: node.node_id(), scid, amount: total, expiry }];
        let path = Path { hops, secret: Some(invoice.secret), total, ..Path::default() };
        node.offer(RECEIVER, invoice.hash, &path, |_| ());
        node.wait(2);
        node.peers[RECEIVER].outcomes != [Outcome::Fulfilled(invoice.preimage)]
    };
    assert!(!fails(Standing::Sound));
    assert!(!fails(Standing::Missing), "known bug verify 3");
}

#[test]
#[should_panic(expected = "known bug funding-broadcast-too-early")]
fn known_bug_coins_that_reach_the_address_of_an_ended_opening_are_lost() {
    let opens = |has_left| {
        let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
        let key = node.propose_with(PAYER, halved(), picket_router::Shard::open_and_pause);
        let at = bitcoin::OutPoint { vout: 0, ..Default::default() };
        if has_left {
            node.hang_up(PAYER);
            node.connect(PAYER);
            node.settle();
        }
        node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Paid(at)));
        node.settle();
        node.shards[PAYER].state().link(key).is_some()
    };
    assert!(opens(false));
    assert!(opens(true), "known bug funding-broadcast-too-early");
}
