//! The hold times and the payee's payload that follow an outcome back to its payer.

use picket_channel::{Carrier, Event, Extras, HtlcId};
use picket_format::Level;
use picket_paths::Place;
use picket_router::Item;

use crate::exposure::checkpoint;
use crate::fixture::{Fixture, PAYER, Payment, RECEIVER};
use crate::{assert_each_ended_once, take_over_and_reconnect};

const ATTRIBUTION: [u8; 4] = [1, 0xfd, 0x03, 0x98];
const FIELD_LENGTH: usize = ATTRIBUTION.len() + 920;

/// One payment that will be paid, with a payload of this length, and one that will fail.
fn two_payments(level: Level, payload: usize) -> Fixture {
    let mut node = Fixture::configured(|it| it.level = level.into());
    node.peers[RECEIVER].extras = Extras::new([(3, &vec![0xbb; payload][..])]);
    [2, 3].into_iter().for_each(|number| node.pay(Payment::new(number)));
    node
}

/// What followed the fixed fields of each outcome that the payer has read, the preimage's first.
fn heard_extras(node: &Fixture) -> Vec<&[u8]> {
    let updates = node.distinct_updates(PAYER).into_iter();
    updates.map(|bytes| &bytes[if bytes[1] == 130 { 74 } else { 44 + 292 }..]).collect()
}

/// The node's hold time for the last payment, which is the only one, and what it says of the next node's.
fn hold_times(node: &Fixture) -> [u32; 2] {
    let [extras] = heard_extras(node)[..] else { panic!("the outcome changed") };
    let plain = node.decrypt(b"ammagext", extras.strip_prefix(&ATTRIBUTION).unwrap());
    [0, 4].map(|at| u32::from_be_bytes(*plain[at..].first_chunk().unwrap()))
}

#[test]
fn a_takeover_after_any_step_changes_no_byte_of_them() {
    let mut undisturbed = two_payments(Level::THREE, 272);
    undisturbed.settle();
    let sent = heard_extras(&undisturbed);
    assert_eq!([sent[0].len(), sent[1].len()], [FIELD_LENGTH + 4 + 272, FIELD_LENGTH]);
    for is_trimmed in [false, true] {
        for steps in 0.. {
            let mut node = two_payments(Level::THREE, 272);
            if !(0..steps).all(|_| node.step()) {
                assert!(steps > 30);
                break;
            }
            if is_trimmed {
                checkpoint(&mut node);
            }
            take_over_and_reconnect(&mut node);
            node.settle();
            assert_each_ended_once(&node);
            assert!(heard_extras(&node) == sent, "{steps}");
            for (peer, carrier) in [(RECEIVER, Carrier::PeerRemoval), (PAYER, Carrier::OurRemoval)]
            {
                assert!(node.channel(peer).extras(carrier, HtlcId(0)).is_empty());
            }
        }
    }
}

#[test]
fn a_hold_time_counts_an_outage_and_ends_when_the_outcome_first_leaves() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.wait_ms(1_250);
    checkpoint(&mut node);
    node.take_over();
    node.park(2);
    node.connect(RECEIVER);
    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    node.wait(3);
    node.connect(PAYER);
    while !node.coming_to(PAYER).contains(&130) {
        assert!(node.step());
    }
    node.park(5);
    take_over_and_reconnect(&mut node);
    node.settle();
    assert_eq!(hold_times(&node)[0], 62);
}

#[test]
fn a_blinded_path_shows_no_time_and_a_later_hop_sends_only_the_payload() {
    for place in [Place::Introduction, Place::Later] {
        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        node.pay_blinded(&node.blinded(2, place));
        node.wait(3);
        node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
        let extras = Extras::new([(1, &[7; 920][..]), (3, &[7; 16])]);
        let (fulfil, signed) = (node.take_raw(RECEIVER), node.take_raw(RECEIVER));
        node.send_raw(RECEIVER, [&fulfil, extras.bytes()].concat());
        node.send_raw(RECEIVER, signed);
        node.settle();
        match place {
            Place::Introduction => assert_eq!(hold_times(&node), [0, 0]),
            Place::Later => assert!(matches!(heard_extras(&node)[..], [[3, 16, ..]])),
        }
    }
}

#[test]
fn the_longest_payload_passes_but_an_absent_payer_is_kept_only_one() {
    let mut node = two_payments(Level::THREE, 32_768);
    (2..10).for_each(|half| node.pay(Payment::new(2 * half)));
    for peer in [RECEIVER, PAYER] {
        node.hang_up(peer);
        node.settle();
        node.connect(peer);
    }
    node.settle();
    assert_eq!(node.ledger().len(), 9);
    assert_eq!(heard_extras(&node).iter().filter(|it| it.len() > 32_768).count(), 1);
}

#[test]
fn an_unknown_field_or_one_of_the_wrong_length_is_neither_logged_nor_passed_on() {
    let run = |extras| {
        let mut node = Fixture::new();
        node.peers[RECEIVER].holds = true;
        node.pay(Payment::new(2));
        node.settle();
        node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
        let (fulfil, signed) = (node.take_raw(RECEIVER), node.take_raw(RECEIVER));
        node.send_raw(RECEIVER, [&fulfil[..74], Extras::bytes(&extras)].concat());
        node.send_raw(RECEIVER, signed);
        node.settle();
        let is_kept = |it: &&Item| matches!(it, Item::Channel(_, Event::Extras(..)));
        (heard_extras(&node).concat(), node.items().iter().filter(is_kept).count())
    };
    assert_eq!(run(Extras::new([(1, &[7; 919][..]), (9, &[7; 2])])), run(Extras::default()));
}
