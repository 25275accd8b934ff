//! The signal of accountability goes on with its HTLC.

use picket_channel::{Carrier, HtlcId};
use picket_format::Level;
use picket_paths::Place;

use crate::exposure::checkpoint;
use crate::fixture::{ADD_BYTES, Fixture, PAYER, Payment, RECEIVER};
use crate::take_over_and_reconnect;

/// As Eclair sends it, and what a payload then has.
const DRAFT: &[u8] = &[1, 0];
const ACCEPTED: &[u8] = &[19, 0];
/// As LND sends it.
const SET: &[u8] = &[0xfe, 0, 1, 0xa1, 0x47, 1, 7];
const UNSET: &[u8] = &[0xfe, 0, 1, 0xa1, 0x47, 1, 0];

/// A payment whose HTLC has these fields. The payer cannot repeat them, so the node has logged it.
fn offered(mut node: Fixture, fields: &[u8], in_payload: &[u8]) -> Fixture {
    node.pay(Payment::new(2));
    node.append_to_offer(fields);
    node.append_to_payload(in_payload);
    while node.channel(PAYER).incoming_htlc(HtlcId(0)).is_none() {
        assert!(node.step());
    }
    node
}

/// The fields of the one HTLC that the receiver gets, however often it is sent.
fn passed_on(mut node: Fixture) -> Vec<u8> {
    node.settle();
    assert_eq!((node.refusals(), node.peers[PAYER].outcomes.len()), (vec![], 1));
    assert!(node.channel(PAYER).extras(Carrier::PeerAdd, HtlcId(0)).is_empty());
    let [add] = Vec::from_iter(node.distinct_updates(RECEIVER))[..] else { panic!("it changed") };
    add[ADD_BYTES..].to_vec()
}

#[test]
fn each_form_goes_on_only_as_itself_and_the_drafts_only_if_the_payee_accepts_it() {
    let both = &[DRAFT, SET].concat();
    let cases: [[&[u8]; 3]; 8] = [
        [SET, &[], SET],
        [SET, ACCEPTED, SET],
        [DRAFT, ACCEPTED, DRAFT],
        [both, ACCEPTED, both],
        [both, &[], SET],
        [&[], ACCEPTED, &[]],
        [UNSET, &[], &[]],
        [&[1, 1, 7, 9, 0], ACCEPTED, &[]],
    ];
    for [fields, in_payload, expected] in cases {
        assert_eq!(passed_on(offered(Fixture::new(), fields, in_payload)), expected, "{fields:?}");
    }
}

#[test]
fn a_takeover_after_any_step_keeps_it() {
    let both = [DRAFT, SET].concat();
    for is_trimmed in [false, true] {
        for steps in 0.. {
            let mut node = offered(Fixture::new(), &both, ACCEPTED);
            if !(0..steps).all(|_| node.step()) {
                assert!(steps > 15);
                break;
            }
            if is_trimmed {
                checkpoint(&mut node);
            }
            take_over_and_reconnect(&mut node);
            assert_eq!(passed_on(node), both, "{steps}");
        }
    }
}

#[test]
fn it_follows_a_path_key_and_needs_no_feature_of_the_peers() {
    let mut node = Fixture::new();
    node.pay_blinded(&node.blinded(2, Place::Later));
    node.append_to_offer(SET);
    let fields = passed_on(node);
    assert_eq!((&fields[..2], &fields[35..]), (&[0, 33][..], SET));

    let mut node = Fixture::new();
    node.peers[RECEIVER].features = lightning::types::features::InitFeatures::empty();
    take_over_and_reconnect(&mut node);
    node.settle();
    assert_eq!(passed_on(offered(node, SET, &[])), SET);
}

#[test]
fn below_level_4_it_is_left_out() {
    let node = Fixture::configured(|it| it.level = Level::THREE.into());
    assert!(passed_on(offered(node, SET, &[])).is_empty());
}
