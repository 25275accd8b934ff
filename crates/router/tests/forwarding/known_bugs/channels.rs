//! Openings, fee rates and closes, with peers that behave as other implementations do.

use bitcoin::hashes::Hash;
use bitcoin::{FeeRate, ScriptBuf, ScriptHash};
use lightning::ln::msgs::{Shutdown, UpdateFee};
use picket_channel::*;

use super::with_payer_alone;
use crate::fixture::*;
use crate::take_over_and_reconnect;

const ERROR: u16 = 17;
const FUNDING_SIGNED: u16 = 35;
const CHANNEL_READY: u16 = 36;
const CLOSING_SIGNED: u16 = 39;
const COMMITMENT_SIGNED: u16 = 132;
const REVOKE_AND_ACK: u16 = 133;
const UPDATE_FEE: u16 = 134;
const REESTABLISH: u16 = 136;

fn funded_by_node() -> Fixture {
    let mut node = with_payer_alone();
    node.open_by_node(RECEIVER);
    node.settle();
    node.confirm(RECEIVER, scid(RECEIVER));
    node
}

fn estimate(node: &mut Fixture, sat_per_kwu: u64) {
    let mut view = view(TIP, true);
    view.feerates.normal = FeeRate::from_sat_per_kwu(sat_per_kwu);
    node.turn(RECEIVER, |shard| shard.set_chain(view));
}

/// The rate of each `update_fee` that the receiver has read.
fn feerates(node: &Fixture) -> Vec<u32> {
    let rate = |body| read::<UpdateFee>(body).unwrap().feerate_per_kw;
    node.heard(RECEIVER, UPDATE_FEE).into_iter().map(rate).collect()
}

/// LND starts no link for a channel that it is closing, and so repeats no revocation.
#[test]
fn a_close_finishes_although_the_peers_last_revocation_is_lost_for_good() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(3));
    node.settle();
    node.as_peer(RECEIVER, Channel::shutdown);
    node.settle();
    node.as_peer(RECEIVER, |channel, _, effects| {
        let failed = Outcome::Failed(FailureCode::TemporaryNodeFailure.into());
        assert!(channel.settle(HtlcId(0), failed, effects));
    });
    assert_eq!(node.settle_losing(RECEIVER, &[REVOKE_AND_ACK, CLOSING_SIGNED]), 2);
    take_over_and_reconnect(&mut node);
    assert_eq!(node.settle_losing(RECEIVER, &[REVOKE_AND_ACK]), 1);
    let is_agreed = matches!(node.channel(RECEIVER).closure(), Some(Closure::Cooperative(_)));
    assert!(is_agreed && node.is_connected(RECEIVER), "known bug peers 2");
}

/// LND repeats it on every connection, so hanging up cuts off its other channels for good.
#[test]
fn a_shutdown_with_a_refused_script_leaves_the_connection_up() {
    let mut node = Fixture::new();
    let channel_id = node.channel(RECEIVER).id().into();
    let scriptpubkey = ScriptBuf::new_p2sh(&ScriptHash::all_zeros());
    node.send_raw(RECEIVER, encode(&Shutdown { channel_id, scriptpubkey }));
    node.settle();
    assert!(!node.channel(RECEIVER).is_closed());
    assert!(node.is_connected(RECEIVER), "known bug peers 3");
}

#[test]
fn an_odd_field_of_an_offer_is_ignored_although_ldk_has_a_use_for_its_type() {
    for (kind, bug) in [(65_539u32, "nobody uses this type"), (65_537, "known bug peers 3")] {
        let mut node = Fixture::new();
        node.pay(Payment::new(2));
        let [offer, signature] = [(); 2].map(|()| node.take_raw(PAYER));
        node.send_raw(PAYER, [&offer[..], &[0xfe], &kind.to_be_bytes(), b"\x05hello"].concat());
        node.send_raw(PAYER, signature);
        node.settle();
        assert_eq!(node.ledger().len(), 1, "{bug}");
    }
}

/// LDK drops the channel on an `error`. After a `warning` it hangs up every two minutes.
#[test]
#[should_panic(expected = "known bug peers 5")]
fn a_peer_is_told_to_drop_an_opening_that_a_takeover_cut() {
    let mut node = with_payer_alone();
    node.open_by_node(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[FUNDING_SIGNED]), 1);
    take_over_and_reconnect(&mut node);
    node.settle();
    assert_eq!(node.shards[RECEIVER].state().links().len(), 0);
    assert_eq!(node.heard(RECEIVER, ERROR).len(), 1, "known bug peers 5");
}

/// LND reestablishes such a channel only after our `channel_ready`.
#[test]
fn channel_ready_is_answered_on_a_new_channel_that_is_not_reestablished() {
    let mut node = with_payer_alone();
    node.open_by_peer(RECEIVER, halved());
    take_over_and_reconnect(&mut node);
    assert_eq!(node.settle_losing(RECEIVER, &[REESTABLISH]), 1);
    node.confirm(RECEIVER, scid(RECEIVER));
    node.wait(5);
    assert!(node.channel(RECEIVER).is_ready() && node.is_connected(RECEIVER));
    assert!(!node.heard(RECEIVER, CHANNEL_READY).is_empty(), "known bug peers 7");
}

/// Core Lightning hangs up whenever a channel that it has dropped is named.
#[test]
#[should_panic(expected = "known bug resume 1")]
fn a_channel_that_the_peer_has_failed_is_not_named_on_every_connection() {
    let mut node = Fixture::new();
    let names_it = |_| {
        node.send_raw(RECEIVER, error(node.channel(RECEIVER).id(), "unknown channel"));
        node.settle();
        assert!(node.channel(RECEIVER).is_failed_by_peer());
        node.hang_up(RECEIVER);
        node.connect(RECEIVER);
        let is_named = node.coming_to(RECEIVER).contains(&REESTABLISH);
        node.overlook_messages(RECEIVER);
        assert_eq!(node.settle_losing(RECEIVER, &[REESTABLISH]), 1);
        is_named
    };
    assert!(!(0..5).all(names_it), "known bug resume 1");
}

/// Core Lightning signs nothing once it has sent `shutdown` and no HTLC is left.
#[test]
#[should_panic(expected = "known bug resume 2")]
fn a_close_is_proposed_although_our_fee_update_crossed_the_peers_shutdown() {
    let mut node = funded_by_node();
    node.hang_up(RECEIVER);
    estimate(&mut node, 750);
    node.as_peer(RECEIVER, Channel::shutdown);
    node.connect(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[COMMITMENT_SIGNED]), 1);
    assert_eq!(feerates(&node), [750]);
    assert!(
        node.channel(RECEIVER).is_shutting_down() && !node.channel(RECEIVER).awaits_revocation()
    );
    node.wait(60);
    assert!(!node.heard(RECEIVER, CLOSING_SIGNED).is_empty(), "known bug resume 2");
}

/// Core Lightning hangs up on a rate under its mempool's minimum, and it cannot be taken back.
#[test]
#[should_panic(expected = "known bug resume 5")]
fn a_dip_of_seconds_in_the_estimate_does_not_lower_the_commitments_fee_rate() {
    let mut node = funded_by_node();
    estimate(&mut node, 2_500);
    node.wait(5);
    assert_eq!(feerates(&node), [2_500]);
    estimate(&mut node, 1_000);
    node.wait(5);
    assert_eq!(feerates(&node), [2_500], "known bug resume 5");
}

/// LDK hangs up every two minutes while its `channel_reestablish` has no answer.
#[test]
fn a_peer_that_missed_our_last_closing_signed_is_answered() {
    let mut node = Fixture::new();
    node.as_peer(RECEIVER, Channel::shutdown);
    while !node.coming_to(RECEIVER).contains(&CLOSING_SIGNED) {
        assert!(node.step());
    }
    take_over_and_reconnect(&mut node);
    node.wait(5);
    assert!(matches!(node.channel(RECEIVER).closure(), Some(Closure::Cooperative(_))));
    assert!(!node.heard(RECEIVER, REESTABLISH).is_empty(), "known bug resume 6");
}
