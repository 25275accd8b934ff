//! What `docs/internals/attacks.md` leaves open. Each test is expected to fail.

use picket_channel::{Limits, Msat, Outcome, Path};
use picket_router::Tools;

use crate::fixture::*;
use crate::own::to_node;
use crate::waiting::{ends, payment};

#[test]
#[should_panic(expected = "known bug listed 17")]
fn a_payment_passes_a_channel_whose_slots_are_held() {
    let receivers = Limits { max_htlcs: Some(1), ..usual_limits() };
    let mut node = Fixture::with_peers([usual_limits(), receivers], |_| ());
    node.peers[RECEIVER].holds = true;
    node.pay(payment(0, 5_000));
    node.wait(100);
    node.peers[RECEIVER].holds = false;
    node.pay(payment(1, 5_000));
    node.wait(100);
    assert_eq!(ends(&node).1, [], "known bug listed 17");
}

#[test]
fn no_channel_passes_the_acceptor_after_a_takeover() {
    let mut node = Fixture::new();
    let (peer, open) = (node.channel(PAYER).peer(), node.open_channel(1_001));
    node.turn(PAYER, |shard| assert!(shard.applicants().is_empty()));
    crate::interceptor::take_over_with_tools(&mut node);
    node.wait(10);
    assert!(!node.accepts_opening(peer, &open));
    node.turn(PAYER, |shard| assert_eq!(shard.applicants().len(), 1));
}

#[test]
fn nor_below_the_level_that_notes_an_acceptor() {
    let mut node = Fixture::configured(|it| it.level = picket_format::Level::THREE.into());
    let (peer, open) = (node.channel(PAYER).peer(), node.open_channel(1_001));
    node.turn(PAYER, |shard| assert!(shard.applicants().is_empty()));
    node.reconfigure(|it| it.tools_at_takeover = Tools::default().as_noted_at(it.level.get()));
    crate::take_over_and_reconnect(&mut node);
    node.wait(10);
    assert!(!node.accepts_opening(peer, &open));
    node.turn(PAYER, |shard| assert_eq!(shard.applicants().len(), 1));
}

#[test]
fn at_that_level_a_node_that_had_no_acceptor_comes_to_require_none() {
    let mut node = Fixture::configured(|it| it.level = picket_format::Level::THREE.into());
    let (peer, open) = (node.channel(PAYER).peer(), node.open_channel(1_001));
    node.reconfigure(|it| it.tools_at_takeover = Tools::default().as_noted_at(it.level.get()));
    crate::take_over_and_reconnect(&mut node);
    assert_eq!(node.shards[PAYER].tools(), Tools::default());
    node.wait(91);
    assert!(node.accepts_opening(peer, &open));
}

#[test]
#[should_panic(expected = "known bug edge 23")]
fn a_hop_cannot_buy_the_preimage_of_an_invoice_with_no_amount_for_a_satoshi() {
    let mut node = Fixture::new();
    let invoice = node.invoice(None);
    let path = Path { total: Msat(1_000), ..to_node(&node, &invoice, Msat(1_000)) };
    node.offer(PAYER, invoice.hash, &path, |_| ());
    node.settle();
    let outcome = node.peers[PAYER].outcomes.pop().unwrap();
    assert!(matches!(outcome, Outcome::Failed(_)), "known bug edge 23");
}
