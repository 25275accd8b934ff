//! Behind a backlog, a forward passes the peer's waiting signature.

use picket_channel::ChannelKey;
use picket_onchain::Finding;
use picket_router::{Backlog, Store};

use crate::fixture::*;
use crate::{assert_each_ended_once, take_over_and_reconnect};

fn hold_line(node: &mut Fixture, is_congested: bool) {
    node.shards[RECEIVER].set_store(Store { is_congested, ..Store::default() });
}

/// Gives the payer's shard the further turns that its line asks for.
fn step_until(node: &mut Fixture, is_reached: impl Fn(&Fixture) -> bool) {
    for _ in 0..100 {
        if is_reached(node) {
            return;
        }
        if !node.step() {
            node.turn(PAYER, |_| ());
        }
    }
    panic!("it was not reached");
}

fn forward_up_to_the_line(node: &mut Fixture, number: u8) {
    node.pay(Payment::new(number));
    step_until(node, |node| node.shards[RECEIVER].waiting_forwards() == 1);
}

/// The receiver's signature for one outcome waits in line, and so does the forward of another.
/// Then the line gets one turn.
fn one_turn_behind_a_signature(htlcs_per_turn: usize) -> Fixture {
    let mut node = Fixture::with(Backlog { from_htlcs: 0, htlcs_per_turn });
    node.pay(Payment::new(2));
    step_until(&mut node, |node| !node.peers[RECEIVER].received.is_empty());
    hold_line(&mut node, true);
    node.settle();
    forward_up_to_the_line(&mut node, 3);
    hold_line(&mut node, false);
    node.turn(RECEIVER, |_| ());
    node
}

/// The receiver has answered the second forward, and the node has taken in neither message.
fn with_a_waiting_revocation() -> Fixture {
    let mut node = one_turn_behind_a_signature(1);
    hold_line(&mut node, true);
    node.settle();
    let channel = node.channel(RECEIVER);
    assert_eq!((channel.outgoing().len(), channel.local_number().0), (2, 1));
    assert!(channel.awaits_revocation());
    node
}

#[test]
fn a_signature_leaves_ahead_of_a_revocation_from_later_in_its_turn() {
    let mut node = one_turn_behind_a_signature(128);
    let channel = node.channel(RECEIVER);
    assert_eq!((channel.outgoing().len(), channel.local_number().0), (2, 2));
    node.settle();
    assert_each_ended_once(&node);
}

#[test]
fn payments_behind_a_waiting_revocation_end_once_with_or_without_a_takeover() {
    for takes_over in [false, true] {
        let mut node = with_a_waiting_revocation();
        hold_line(&mut node, false);
        if takes_over {
            take_over_and_reconnect(&mut node);
        }
        node.wait(9);
        assert_each_ended_once(&node);
    }
}

#[test]
fn a_waiting_revocation_is_logged_within_a_second_or_when_its_connection_or_channel_ends() {
    let endings: [fn(&mut Fixture, ChannelKey); 4] = [
        |node, _| node.wait(1),
        |node, _| node.hang_up(RECEIVER),
        |node, key| node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent)),
        |node, key| node.turn(RECEIVER, |shard| shard.force_close(key, "the operator asked")),
    ];
    for end in endings {
        let mut node = with_a_waiting_revocation();
        let key = node.key(RECEIVER);
        end(&mut node, key);
        node.take_over();
        assert!(!node.channel(RECEIVER).awaits_revocation());
    }
}

#[test]
fn a_waiting_revocation_holds_a_further_forward_up_for_one_job() {
    let mut node = with_a_waiting_revocation();
    forward_up_to_the_line(&mut node, 4);
    hold_line(&mut node, false);
    node.turn(RECEIVER, |_| ());
    assert_eq!(node.shards[RECEIVER].waiting_forwards(), 0);
    assert_eq!(node.channel(RECEIVER).counters().outgoing_htlcs, 3);
}
