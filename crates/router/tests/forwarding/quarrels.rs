//! Trouble on one channel, which must not cost its peer's other channels their connection.

use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, ScriptHash};
use lightning::ln::msgs::{ChannelReady, ChannelReestablish, Shutdown, UpdateFee};
use picket_channel::*;
use picket_history::Reason;
use picket_router::{HtlcStep, InDoubt, Item, Record};

use crate::fixture::*;

const WARNING: u16 = 1;
const ERROR: u16 = 17;
const COMMITMENT_SIGNED: u16 = 132;
const REESTABLISH: u16 = 136;

/// Why each forward failed.
fn reasons(node: &Fixture) -> Vec<Reason> {
    let reason = |step| match step {
        HtlcStep::Failed(_, _, reason) => Some(reason),
        _ => None,
    };
    node.events.iter().filter_map(|event| reason(event.step)).collect()
}

fn is_paid(node: &mut Fixture, number: u8) -> bool {
    node.pay(Payment::new(number));
    node.settle();
    node.peers[PAYER].outcomes.contains(&Outcome::Fulfilled(Payment::new(number).preimage))
}

/// The receiver connects, and says whether the node names the channel unasked.
fn is_named_on_connecting(node: &mut Fixture) -> bool {
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.coming_to(RECEIVER).contains(&REESTABLISH)
}

#[test]
fn a_shutdown_with_a_refused_script_leaves_the_channel_working() {
    let mut node = Fixture::new();
    let channel_id = node.channel(RECEIVER).id().into();
    let scriptpubkey = ScriptBuf::new_p2sh(&ScriptHash::all_zeros());
    node.send_raw(RECEIVER, encode(&Shutdown { channel_id, scriptpubkey }));
    node.settle();
    assert!(node.is_connected(RECEIVER) && node.heard(RECEIVER, WARNING).len() == 1);
    assert!(is_paid(&mut node, 2));
}

#[test]
fn an_odd_field_of_an_offer_is_ignored_although_ldk_has_a_use_for_its_type() {
    for (kind, paid) in [(65_539u32, 1), (65_537, 1), (75_537, 1), (65_538, 0)] {
        let mut node = Fixture::new();
        node.pay(Payment::new(2));
        let [offer, signature] = [(); 2].map(|()| node.take_raw(PAYER));
        node.send_raw(PAYER, [&offer[..], &[0xfe], &kind.to_be_bytes(), b"\x05hello"].concat());
        node.send_raw(PAYER, signature);
        node.settle();
        assert_eq!(node.ledger().len(), paid, "type {kind}");
    }
}

/// The receiver connects and sends `update`, as it does with one that it has signed.
fn repeat(node: &mut Fixture, update: &[u8]) {
    node.connect(RECEIVER);
    node.send_raw(RECEIVER, update.to_vec());
    node.settle();
}

fn malformed_update(node: &Fixture) -> Vec<u8> {
    let channel_id = node.channel(RECEIVER).id().into();
    encode(&UpdateFee { channel_id, feerate_per_kw: 300 })[..36].to_vec()
}

#[test]
fn a_refused_message_costs_one_connection_and_no_waiting_payment() {
    let mut node = Fixture::new();
    for number in [2, 4] {
        node.send_raw(RECEIVER, malformed_update(&node));
        node.settle();
        assert!(!node.is_connected(RECEIVER));
        assert!(!is_paid(&mut node, number));
        node.wait(3);
        node.connect(RECEIVER);
        node.settle();
    }
    assert_eq!(node.ledger().len(), 2);
}

#[test]
fn a_refused_message_that_comes_back_sets_only_its_channel_aside() {
    let mut node = Fixture::new();
    let update = malformed_update(&node);
    node.hang_up(RECEIVER);
    repeat(&mut node, &update);
    assert!(!node.is_connected(RECEIVER));
    for quiet_s in [40, 40, 80, 160] {
        repeat(&mut node, &update);
        node.wait(quiet_s - 1);
        assert!(node.is_connected(RECEIVER) && node.channel(RECEIVER).is_parked());
        node.wait(1);
        assert!(!node.is_connected(RECEIVER));
    }
    repeat(&mut node, &update);
    assert!(!is_paid(&mut node, 2) && reasons(&node).len() == 1);

    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.settle();
    assert!(is_paid(&mut node, 4));
}

#[test]
fn a_channel_that_is_set_aside_still_takes_a_preimage() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    assert!(!is_paid(&mut node, 2));
    let update = malformed_update(&node);
    node.hang_up(RECEIVER);
    (0..2).for_each(|_| repeat(&mut node, &update));
    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    node.settle();
    assert!(node.channel(RECEIVER).is_parked() && !node.channel(RECEIVER).is_closed());
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(Payment::new(2).preimage)]);
}

/// Core Lightning hangs up whenever a channel that it has dropped is named.
#[test]
fn a_channel_that_the_peer_has_failed_is_named_ever_more_rarely() {
    let mut node = Fixture::new();
    for quiet_s in [40, 40, 80] {
        node.send_raw(RECEIVER, error(node.channel(RECEIVER).id(), "unknown channel"));
        node.settle();
        assert!(!is_named_on_connecting(&mut node));
        assert_eq!(node.settle_losing(RECEIVER, &[REESTABLISH]), 1);
        let named = node.heard(RECEIVER, REESTABLISH).len();
        node.wait(quiet_s - 1);
        assert_eq!(node.heard(RECEIVER, REESTABLISH).len(), named);
        node.wait(1);
        assert!(node.is_connected(RECEIVER) && node.heard(RECEIVER, REESTABLISH).len() > named);
    }
}

/// LND sends `error` for passing trouble.
#[test]
fn a_channel_that_the_peer_has_failed_goes_on_when_the_peer_names_it() {
    let mut node = Fixture::new();
    node.send_raw(RECEIVER, error(node.channel(RECEIVER).id(), "internal error"));
    node.settle();
    assert!(!is_named_on_connecting(&mut node));
    assert!(is_paid(&mut node, 2));
    assert!(is_named_on_connecting(&mut node));
}

/// Core Lightning does so over a fee rate under its mempool's minimum.
#[test]
fn a_channel_over_which_the_peer_warns_and_hangs_up_sits_out_connections() {
    let mut node = Fixture::new();
    let warn = |node: &mut Fixture| {
        node.settle();
        node.send_raw(RECEIVER, warning(node.channel(RECEIVER).id(), "outside range"));
        node.settle();
    };
    warn(&mut node);
    assert!(is_named_on_connecting(&mut node));
    for quiet_s in [40, 40, 80] {
        warn(&mut node);
        assert!(!is_named_on_connecting(&mut node));
        let named = node.heard(RECEIVER, REESTABLISH).len();
        node.wait(quiet_s - 1);
        assert!(node.is_connected(RECEIVER) && node.heard(RECEIVER, REESTABLISH).len() == named);
        node.wait(1);
        assert!(!node.is_connected(RECEIVER) && is_named_on_connecting(&mut node));
    }
    assert!(is_paid(&mut node, 2));
}

/// LND reestablishes a channel that it has force-closed, and then says nothing.
#[test]
fn a_forward_does_not_wait_long_behind_a_signature_that_gets_no_answer() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    while !node.channel(RECEIVER).awaits_revocation() {
        assert!(node.step());
    }
    node.overlook_messages(RECEIVER);
    node.pay(Payment::new(4));
    // So long can an outage last that has not yet ended the connection.
    node.wait(65);
    assert_eq!(reasons(&node), []);
    node.wait(5);
    assert_eq!(reasons(&node), [Reason::PeerOffline]);

    for quiet_s in [50, 120, 240] {
        node.wait(quiet_s - 1);
        assert!(node.is_connected(RECEIVER));
        node.wait(1);
        assert!(!node.is_connected(RECEIVER));
        node.connect(RECEIVER);
        while !node.coming_to(RECEIVER).contains(&COMMITMENT_SIGNED) {
            assert!(node.step());
        }
        node.overlook_messages(RECEIVER);
    }
    assert!(!is_paid(&mut node, 6));
    assert_eq!(reasons(&node), [Reason::PeerOffline; 2]);
    assert!(is_named_on_connecting(&mut node));
    node.settle();
    assert!(is_paid(&mut node, 8));
}

/// The transport pings after 30 s of silence, and ends the connection after 60 s.
#[test]
fn forwards_behind_a_signature_outlast_a_dead_connection() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    while !node.channel(RECEIVER).awaits_revocation() {
        assert!(node.step());
    }
    node.overlook_messages(RECEIVER);
    node.pay(Payment::new(4));
    node.wait(62);
    // The next connection comes between two ticks, and its answer is slow.
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    while !node.coming_to(RECEIVER).contains(&COMMITMENT_SIGNED) {
        assert!(node.step());
    }
    node.overlook_messages(RECEIVER);
    node.wait(10);
    assert_eq!(reasons(&node), []);
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.ledger().len(), 2);
}

/// What the receiver says of a channel that the node does not have.
fn stray(node: &Fixture, next_local_commitment_number: u64) -> ChannelReestablish {
    ChannelReestablish {
        channel_id: ChannelId([7; 32]).into(),
        next_local_commitment_number,
        next_remote_commitment_number: 0,
        your_last_per_commitment_secret: [0; 32],
        my_current_per_commitment_point: node.node_id().key(),
        next_funding: None,
        my_current_funding_locked: None,
    }
}

/// The types of the node's answers, which the receiver does not read.
fn answers(node: &mut Fixture, message: Vec<u8>) -> Vec<u16> {
    node.send_raw(RECEIVER, message);
    assert!(node.step());
    let kinds = node.coming_to(RECEIVER);
    node.overlook_messages(RECEIVER);
    kinds
}

/// LDK hangs up every two minutes until it has an answer.
#[test]
fn an_opening_that_was_cut_is_reestablished_unless_it_turns_out_to_be_funded() {
    let mut node = Fixture::new();
    let (unused, used) = (stray(&node, 1), stray(&node, 2));
    assert_eq!(answers(&mut node, encode(&used)), [WARNING]);
    for _ in 0..2 {
        assert!(is_named_on_connecting(&mut node));
        node.settle();
        assert_eq!(answers(&mut node, encode(&unused)), [REESTABLISH]);
        assert_eq!(answers(&mut node, encode(&unused)), [WARNING]);
    }
    let ready = ChannelReady {
        channel_id: unused.channel_id,
        next_per_commitment_point: node.node_id().key(),
        short_channel_id_alias: None,
    };
    answers(&mut node, encode(&ready));
    assert!(!node.is_connected(RECEIVER) && is_named_on_connecting(&mut node));
    node.settle();
    assert_eq!(answers(&mut node, encode(&unused)), [WARNING]);
    assert!(node.heard(RECEIVER, ERROR).is_empty());
}

#[test]
fn the_operators_close_of_an_unready_channel_in_doubt_is_refused_aloud() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_by_node(RECEIVER);
    node.settle();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| {
        assert_eq!(
            [false, true].map(|force| shard.close_for_operator(key, force)),
            [Err(InDoubt::StaysOpen); 2]
        );
        shard.vouch(key).unwrap();
        assert_eq!(shard.close_for_operator(key, true), Ok(()));
    });
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
}

#[test]
fn a_close_that_doubt_holds_back_is_made_once_the_operator_vouches() {
    let mut node = Fixture::new();
    assert!(is_paid(&mut node, 2));
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    node.connect_silently(RECEIVER);
    let channel_id = node.channel(RECEIVER).id().into();
    let lost = encode(&ChannelReestablish { channel_id, ..stray(&node, 0) });
    assert_eq!(answers(&mut node, lost), []);
    let key = node.key(RECEIVER);
    assert!(!node.channel(RECEIVER).is_closed());
    node.turn(RECEIVER, |shard| shard.vouch(key).unwrap());
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
}

#[test]
fn a_peer_that_revokes_and_never_signs_is_offered_no_more_and_gets_a_new_connection() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    assert_eq!(node.settle_losing(RECEIVER, &[COMMITMENT_SIGNED]), 1);
    node.wait(100);
    node.pay(Payment::new(4));
    node.wait(19);
    assert!(node.is_connected(RECEIVER) && reasons(&node) == [Reason::PeerOffline]);
    node.wait(1);
    assert!(!node.is_connected(RECEIVER));
    node.connect(RECEIVER);
    node.settle();
    assert_eq!(node.ledger().len(), 1);
}

#[test]
fn a_peer_that_never_answers_shutdown_gets_a_new_connection() {
    let mut node = Fixture::new();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.close(key));
    node.overlook_messages(RECEIVER);
    node.wait(119);
    assert!(node.is_connected(RECEIVER));
    node.wait(1);
    assert!(!node.is_connected(RECEIVER));
    node.connect(RECEIVER);
    node.settle();
    assert!(matches!(node.channel(RECEIVER).closure(), Some(Closure::Cooperative(_))));
}

also_with_lifted_limits!(
    the_operators_close_of_an_unready_channel_in_doubt_is_refused_aloud,
    a_close_that_doubt_holds_back_is_made_once_the_operator_vouches,
);
