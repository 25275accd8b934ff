//! Rules of BOLT 2 and 4 that no peer enforces.

use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, WPubkeyHash};
use lightning::ln::msgs::CommitmentSigned;
use picket_channel::*;

use crate::fixture::*;
use crate::take_over_and_reconnect;

const COMMITMENT_SIGNED: u16 = 132;
const LONGEST_FAILURE: usize = 32_768;

#[test]
fn a_signature_names_its_funding_transaction() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    node.settle();
    let signed: CommitmentSigned = read(node.heard(RECEIVER, COMMITMENT_SIGNED)[0]).unwrap();
    assert_eq!(signed.funding_txid, Some(node.channel(RECEIVER).funding().outpoint.txid));
}

#[test]
fn a_shutdown_that_breaks_the_upfront_script_ends_the_connection() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    let promised = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"cold"));
    node.open_changed(RECEIVER, |open| open.shutdown_scriptpubkey = Some(promised));
    node.as_peer(RECEIVER, Channel::shutdown);
    node.settle();
    let channel = node.channel(RECEIVER);
    assert!(!node.is_connected(RECEIVER) && !channel.is_shutting_down() && !channel.is_closed());
}

/// The length of each failure that the payer has got.
fn failure_lengths(node: &Fixture) -> Vec<usize> {
    let length = |outcome: &Outcome| match outcome {
        Outcome::Failed(Failure::Downstream(packet)) => packet.len(),
        other => panic!("{other:?}"),
    };
    node.peers[PAYER].outcomes.iter().map(length).collect()
}

#[test]
fn a_long_failure_is_relayed_up_to_the_bolts_limit_with_a_takeover_at_any_step() {
    for bytes in [2_000, LONGEST_FAILURE, 60_000] {
        for steps in 0.. {
            let mut node = Fixture::new();
            node.peers[RECEIVER].failure_bytes = Some(bytes);
            node.pay(Payment::new(3));
            let is_under_way = (0..steps).all(|_| node.step());
            take_over_and_reconnect(&mut node);
            node.settle();
            assert_eq!(failure_lengths(&node), [bytes.min(LONGEST_FAILURE)], "step {steps}");
            if !is_under_way {
                break;
            }
        }
    }
}

#[test]
fn a_stream_of_long_failures_is_cut_once_it_has_used_a_seconds_room() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].failure_bytes = Some(LONGEST_FAILURE);
    for number in 0..21 {
        node.wait((number == 20).into());
        node.pay(Payment::new(2 * number + 1));
        node.settle();
    }
    let expected = [&[LONGEST_FAILURE; 16][..], &[Onion::LENGTH; 4], &[LONGEST_FAILURE]];
    assert_eq!(failure_lengths(&node), expected.concat());
}

/// The receiver's end of the channel does not know of the limit that its `open_channel` names, so
/// the payments are dust under either.
#[test]
fn a_high_dust_limit_leaves_that_much_less_room_for_dust() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |settings| {
        settings.limits.max_dust_sat = None
    });
    node.lift_shares();
    node.open_as_usual(PAYER);
    node.open_changed(RECEIVER, |open| open.dust_limit_satoshis = 5_000);
    node.peers[RECEIVER].holds = true;
    (0..25).for_each(|number| node.pay(Payment { amount: Msat(500_000), ..Payment::new(number) }));
    node.wait(11);
    assert_eq!(node.channel(RECEIVER).outgoing().len(), (10_000 - (5_000 - 1_062)) / 2 / 500);
}

also_with_lifted_limits!(
    a_long_failure_is_relayed_up_to_the_bolts_limit_with_a_takeover_at_any_step,
);
