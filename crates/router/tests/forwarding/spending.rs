//! The node's own payments and pushes under a spending policy.

use picket_channel::{
    Channel, CloseOrder, Closure, Feerate, Height, Msat, Outcome, PaymentHash, Proposal,
};
use picket_router::Shard;
use picket_router::own::Refused;
use picket_spending::{Policy, Refusal};

use crate::deadlines::{has_signed_a_close, to_outside};
use crate::fixture::*;
use crate::own::*;

fn limit(node: &Fixture, most: Msat) {
    node.shards[0].settings().guard.set_policy(Some(Policy::new(most.floor().to_sat())));
}

fn used_at(node: &Fixture, tip: Height) -> Msat {
    node.shards[0].settings().guard.used(tip)
}

#[test]
fn a_takeover_after_any_step_counts_a_paid_htlc_once_and_a_failed_one_not_at_all() {
    let start = |node: &mut Fixture| {
        limit(node, AMOUNT + AMOUNT);
        let path = to_receiver(node, AMOUNT);
        [KNOWN, UNKNOWN].iter().for_each(|it| _ = node.send(it.hash(), &path).unwrap());
        let refusal = Refusal::Limit(AMOUNT, Msat::ZERO);
        assert_eq!(node.send(PaymentHash([7; 32]), &path), Err(Refused::Policy(refusal)));
    };
    with_a_takeover_at_each_step(start, |node, ()| {
        assert_eq!([143, 144].map(|blocks| used_at(&node, TIP.plus(blocks))), [AMOUNT, Msat::ZERO]);
    });
}

#[test]
fn a_held_htlc_counts_with_its_fee_for_as_long_as_it_is_held() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    let invoice = node.invoice(Some(AMOUNT));
    let path = round_loop(&node, &invoice);
    limit(&node, AMOUNT);
    assert!(matches!(node.send(invoice.hash, &path), Err(Refused::Policy(_))));
    limit(&node, AMOUNT + path.fee());
    node.send(invoice.hash, &path).unwrap();
    node.settle();
    node.take_over();
    assert_eq!(used_at(&node, TIP.plus(1_000)), AMOUNT + path.fee());
}

#[test]
fn a_takeover_after_any_step_of_a_loop_counts_only_its_fee() {
    let start = |node: &mut Fixture| {
        limit(node, AMOUNT + AMOUNT);
        node.peers[RECEIVER].holds = true;
        let invoice = node.invoice(Some(AMOUNT));
        node.send(invoice.hash, &round_loop(node, &invoice)).unwrap();
    };
    with_a_takeover_at_each_step(start, |node, ()| assert_eq!(used_at(&node, TIP), Msat(1_000)));
}

#[test]
fn a_loop_whose_hop_keeps_it_counts_in_whole_though_another_payer_has_paid_its_invoice() {
    let mut node = Fixture::new();
    limit(&node, AMOUNT + AMOUNT);
    node.peers[RECEIVER].holds = true;
    let invoice = node.invoice(Some(AMOUNT));
    let path = round_loop(&node, &invoice);
    node.send(invoice.hash, &path).unwrap();
    node.settle();
    node.offer(PAYER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
    node.settle();
    let preimage = invoice.preimage;
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(preimage)]);
    node.peers[RECEIVER].fulfil(0, preimage);
    node.settle();
    assert_book_is_empty(&node);
    assert_eq!(used_at(&node, TIP), AMOUNT + path.fee());
}

#[test]
fn a_push_counts_from_the_peers_acceptance_until_the_opening_is_given_up() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    limit(&node, AMOUNT + AMOUNT);
    let key = node.propose_with(PAYER, Proposal { push: AMOUNT, ..halved() }, Shard::open);
    assert!(used_at(&node, TIP) > AMOUNT, "the commitment's fee counts too");
    node.turn(PAYER, |shard| shard.cancel_open(key));
    assert_eq!(used_at(&node, TIP), Msat::ZERO);
}

#[test]
fn a_close_that_waits_is_forced_if_the_policy_has_since_disallowed_its_address() {
    for start in [Fixture::new, crate::simple_close::node] {
        for is_the_wallets in [false, true] {
            let (mut node, order) = (start(), to_outside());
            let key = node.key(RECEIVER);
            node.peers[RECEIVER].holds = true;
            node.pay(Payment::new(2));
            node.settle();
            node.turn(RECEIVER, |shard| shard.close_as_ordered(key, &order).unwrap().unwrap());
            node.settle();
            let guard = &node.shards[0].settings().guard;
            guard.note_wallet(order.script.filter(|_| is_the_wallets));
            limit(&node, AMOUNT);
            node.wait(2);
            assert!(!node.channel(RECEIVER).is_closed(), "its HTLC may yet end by message");
            let id = node.channel(RECEIVER).outgoing().next().unwrap().id;
            node.peers[RECEIVER].fulfil(id.0, Payment::new(2).preimage);
            node.wait(5);
            assert_eq!(has_signed_a_close(&node, RECEIVER), is_the_wallets);
            let is_forced = |it: &Channel| it.closure().map(|it| *it == Closure::Forced);
            assert_eq!(is_forced(node.channel(RECEIVER)), Some(!is_the_wallets));
        }
    }
}

#[test]
fn a_raise_of_a_close_is_refused_once_its_address_is_disallowed() {
    let mut node = crate::simple_close::node();
    let key = node.key(PAYER);
    node.turn(PAYER, |shard| shard.close_as_ordered(key, &to_outside()).unwrap().unwrap());
    node.wait(5);
    node.shards[0].settings().guard.note_wallet([]);
    limit(&node, AMOUNT);
    let raise = CloseOrder { script: None, feerate: Some(Feerate(7_500)) };
    node.turn(PAYER, |shard| {
        assert!(shard.close_as_ordered(key, &raise).unwrap().unwrap_err().contains("policy"));
    });
}
