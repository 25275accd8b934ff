//! Forwards along blinded paths, whose failures all look alike.

use std::collections::BTreeSet;

use bitcoin::hashes::{Hash, sha256};
use lightning::ln::msgs::UpdateAddHTLC;
use lightning::util::ser::Writeable;
use picket_channel::*;
use picket_format::Level;
use picket_history::Reason;
use picket_onchain::Finding;
use picket_paths::{BLINDED_FAILURE, BlindedPayment, Place};
use picket_router::{Policy, PolicyChange, Ruling};

use crate::fixture::*;
use crate::siblings::{received, with_an_empty_channel};
use crate::waiting::ends;
use crate::{assert_each_ended_once, doubt, inbound_fees, interceptor, take_over_and_reconnect};

const PLACES: [Place; 2] = [Place::Introduction, Place::Later];

fn paid() -> [Outcome; 1] {
    [Outcome::Fulfilled(Payment::new(2).preimage)]
}

/// The payer has learnt nothing from the last failure but that this HTLC failed.
#[track_caller]
fn assert_hidden(node: &Fixture, htlc: &UpdateAddHTLC) {
    let onion_hash = sha256::Hash::hash(&htlc.onion_routing_packet.encode()).to_byte_array();
    if htlc.blinding_point.is_some() {
        let failure = Failure::Malformed { code: BLINDED_FAILURE, onion_hash };
        assert_eq!(node.peers[PAYER].outcomes.last(), Some(&Outcome::Failed(failure)));
    } else {
        assert_eq!(node.last_failure(), [&BLINDED_FAILURE.to_be_bytes()[..], &onion_hash].concat());
    }
}

#[test]
fn a_takeover_after_any_step_finishes_each_once_and_repeats_the_same_bytes() {
    let takeovers: [fn(&mut Fixture); 3] = [
        take_over_and_reconnect,
        |node| _ = node.take_over_resuming(),
        |node| {
            crate::exposure::checkpoint(node);
            take_over_and_reconnect(node);
        },
    ];
    for (place, take_over) in PLACES.into_iter().flat_map(|it| takeovers.map(|how| (it, how))) {
        for steps in 0.. {
            let mut node = Fixture::new();
            let payments = [2, 3].map(|number| node.blinded(number, place));
            payments.iter().for_each(|it| node.pay_blinded(it));
            if !(0..steps).all(|_| node.step_in_time()) {
                assert!(steps > 30 && node.peers[PAYER].outcomes.len() == 2);
                break;
            }
            take_over(&mut node);
            node.wait(2);
            assert_each_ended_once(&node);
            assert_eq!(node.peers[RECEIVER].unblinded, 2);
            assert_hidden(&node, &payments[1].htlc());
            assert_eq!([PAYER, RECEIVER].map(|peer| node.distinct_updates(peer).len()), [2, 2]);
        }
    }
}

#[test]
fn whatever_fails_it_the_payer_sees_the_same_and_the_operator_sees_why() {
    type Trouble = fn(&mut Fixture, &mut BlindedPayment);
    let troubles: [(Trouble, Reason); 7] = [
        (|_, it| it.terms.fee_base_msat -= 1, Reason::FeeTooLow),
        (|_, it| it.terms.cltv_expiry_delta -= 1, Reason::BadExpiry),
        (|_, it| it.scid = Some(1), Reason::UnknownChannel),
        (|_, it| (it.scid, it.payee) = (None, it.node), Reason::UnknownChannel),
        (|node, _| node.hang_up(RECEIVER), Reason::PeerOffline),
        (|node, _| node.refuse_path_keys(), Reason::BadOnion),
        (|_, it| it.payee = it.node, Reason::Downstream),
    ];
    for (place, (trouble, reason)) in
        PLACES.into_iter().flat_map(|it| troubles.map(|how| (it, how)))
    {
        let mut node = Fixture::new();
        let mut payment = node.blinded(3, place);
        trouble(&mut node, &mut payment);
        node.pay_blinded(&payment);
        node.wait(20);
        assert_hidden(&node, &payment.htlc());
        assert_eq!(ends(&node), (0, vec![reason]));
        assert_eq!(node.peers[RECEIVER].received.len(), usize::from(reason == Reason::Downstream));
    }
}

#[test]
fn a_damaged_or_replayed_htlc_is_failed_like_any_other_and_the_channel_goes_on() {
    let damages: [fn(&mut UpdateAddHTLC); 4] = [
        |it| it.onion_routing_packet.hmac[0] ^= 1,
        |it| it.onion_routing_packet.version = 1,
        |it| it.blinding_point = it.onion_routing_packet.public_key.ok(),
        |_| (),
    ];
    let mut node = Fixture::new();
    let payment = node.blinded(2, Place::Later);
    node.pay_blinded(&payment);
    node.settle();
    for damage in damages {
        let mut htlc = payment.htlc();
        damage(&mut htlc);
        node.send_htlc(htlc.clone());
        node.wait(1);
        assert_hidden(&node, &htlc);
    }
    assert_eq!(ends(&node), (1, vec![Reason::BadOnion; 4]));
}

#[test]
fn neither_an_interceptor_nor_a_limit_nor_the_chain_gives_a_path_away() {
    for place in PLACES {
        let mut node = Fixture::new();
        let (questions, payment) = (interceptor::seat_tool(&mut node), node.blinded(2, place));
        node.pay_blinded(&payment);
        node.settle();
        let ruling = Ruling::Fail(FailureCode::UnknownNextPeer.into());
        interceptor::rule(&mut node, &questions.try_recv().unwrap(), ruling);
        assert_hidden(&node, &payment.htlc());

        let mut node = Fixture::new();
        node.reconfigure(|settings| settings.state_bytes = 1);
        take_over_and_reconnect(&mut node);
        node.wait(1);
        node.pay_blinded(&payment);
        node.wait(2);
        assert_hidden(&node, &payment.htlc());

        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        node.pay_blinded(&payment);
        node.settle();
        let (key, timeout) = (node.key(RECEIVER), FailureCode::PermanentChannelFailure.into());
        for finding in [Finding::Spent, Finding::HtlcResolved(HtlcId(0), Outcome::Failed(timeout))]
        {
            node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
        }
        node.wait(2);
        assert_hidden(&node, &payment.htlc());
    }
}

#[test]
fn only_an_introduction_nodes_failure_waits_and_for_a_random_time() {
    let mut node = Fixture::new();
    let mut tenths = |number, place| {
        let before = node.peers[PAYER].outcomes.len();
        node.pay_blinded(&node.blinded(number, place));
        node.settle();
        let mut waited = 0;
        while node.peers[PAYER].outcomes.len() == before {
            node.wait_ms(100);
            waited += 1;
        }
        node.wait(1);
        waited
    };
    assert_eq!([tenths(2, Place::Introduction), tenths(1, Place::Later)], [0, 0]);
    let waits = BTreeSet::from_iter((1..12).map(|half| tenths(2 * half + 1, Place::Introduction)));
    assert!(waits.len() > 3 && waits.iter().all(|it| (1..=10).contains(it)), "{waits:?}");
}

#[test]
fn a_sibling_takes_it_with_its_path_key_and_a_discount_does_not_change_its_amount() {
    let (mut node, _) = with_an_empty_channel(Level::THREE);
    inbound_fees::set(&mut node, (-500, 0));
    node.pay_blinded(&node.blinded(2, Place::Introduction));
    node.settle();
    assert_eq!(node.peers[RECEIVER].twin.as_ref().unwrap().unblinded, 1);
    assert_eq!(node.ledger()[0].fee_msat, Payment::new(2).fee.0);
}

#[test]
fn a_path_that_names_the_next_node_takes_whichever_channel_has_its_terms() {
    for is_twin_dear in [false, true] {
        let mut node = Fixture::new();
        let twin = node.open_twin();
        let dear = if is_twin_dear { twin } else { node.key(RECEIVER) };
        let change = PolicyChange::new(dear, Some(Policy { rate_ppm: 900, ..POLICY }), None);
        node.turn(RECEIVER, |shard| shard.set_terms(change));
        node.wait(601);
        node.pay_blinded(&BlindedPayment { scid: None, ..node.blinded(2, Place::Later) });
        node.settle();
        assert_eq!(received(&node), [is_twin_dear, !is_twin_dear].map(usize::from));
    }
}

#[test]
fn one_that_a_lost_state_may_have_forwarded_is_held_and_collected() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.pay_blinded(&BlindedPayment { scid: None, ..node.blinded(2, Place::Introduction) });
    node.settle();
    doubt::restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes, []);
    let key = node.key(RECEIVER);
    for finding in [Finding::Spent, Finding::HtlcResolved(HtlcId(0), paid()[0].clone())] {
        node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
    }
    node.wait(1);
    assert_eq!(node.peers[PAYER].outcomes, paid());
}
