//! The line behind a backlog, forwards that wait for a slot, and overload.

use picket_channel::{FailureCode, Limits};
use picket_router::{Backlog, Limit, Store};

use crate::fixture::*;
use crate::waiting::limits;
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

const IN_LINE: Backlog = Backlog { from_htlcs: 0, htlcs_per_turn: 128, allowance: 1_000 };

/// The receiver's signature for one outcome waits in line, and so does the forward of another.
fn behind_a_signature() -> Fixture {
    let mut node = Fixture::with(IN_LINE);
    node.pay(Payment::new(2));
    step_until(&mut node, |node| !node.peers[RECEIVER].received.is_empty());
    hold_line(&mut node, true);
    node.settle();
    forward_up_to_the_line(&mut node, 3);
    hold_line(&mut node, false);
    node
}

#[test]
fn payments_behind_a_waiting_signature_end_once_with_or_without_a_takeover() {
    for takes_over in [false, true] {
        let mut node = behind_a_signature();
        if takes_over {
            take_over_and_reconnect(&mut node);
        }
        node.wait(9);
        assert_each_ended_once(&node);
    }
}

#[test]
fn a_revocation_is_logged_as_it_is_read_although_the_line_stands_still() {
    let mut node = Fixture::with(IN_LINE);
    node.pay(Payment::new(2));
    step_until(&mut node, |node| node.channel(RECEIVER).awaits_revocation());
    hold_line(&mut node, true);
    node.settle();
    node.take_over();
    assert!(!node.channel(RECEIVER).awaits_revocation());
}

/// Two payments' forwards meet at a channel with one slot.
fn two_forwards_for_one_slot(seconds_after_takeover: u64, holds: bool) -> Fixture {
    let receivers = Limits { max_htlcs: Some(1), ..usual_limits() };
    let mut node = Fixture::with_peers([usual_limits(), receivers], |_| ());
    node.wait(seconds_after_takeover);
    node.peers[RECEIVER].holds = holds;
    node.hang_up(RECEIVER);
    [2, 3].into_iter().for_each(|number| node.pay(Payment::new(number)));
    node.settle();
    node.connect(RECEIVER);
    node.settle();
    node
}

#[test]
fn a_forward_that_waited_for_its_peer_waits_for_a_slot_however_long_ago_the_takeover_was() {
    for seconds in [0, 10, 100] {
        assert_each_ended_once(&two_forwards_for_one_slot(seconds, false));
    }
}

#[test]
fn a_forward_stops_waiting_for_a_slot_that_is_still_held_when_the_backlog_has_passed() {
    let mut node = two_forwards_for_one_slot(0, true);
    node.wait(9);
    assert_eq!((node.shards[RECEIVER].waiting_forwards(), node.refusals()), (1, vec![]));
    node.wait(1);
    assert_eq!(node.refusals(), [FailureCode::TemporaryChannelFailure]);
}

/// The payer's offer waits in line for seconds.
fn pay_while_behind(node: &mut Fixture, number: u8) {
    node.shards[PAYER].set_store(Store { is_congested: true, ..Store::default() });
    node.pay(Payment::new(number));
    node.wait(3);
    node.shards[PAYER].set_store(Store::default());
    node.wait(1);
}

/// More than the window at the lag of [`pay_while_behind`].
const BUSY: usize = 17;

/// The receiver holds so many of the payer's payments.
fn with_busy_payer(allowance: usize) -> Fixture {
    let mut node = Fixture::with(Backlog { allowance, ..IN_LINE });
    node.peers[RECEIVER].holds = true;
    for half in 50..50 + BUSY as u8 {
        node.pay(Payment::new(2 * half));
        node.wait(1);
    }
    node.wait(60);
    node
}

#[test]
fn overload_fails_a_busy_channels_offers_back_but_only_past_the_allowance_and_while_it_lasts() {
    for (allowance, refused) in [(1, 0), (0, 3)] {
        let mut node = with_busy_payer(allowance);
        (0..3).for_each(|half| pay_while_behind(&mut node, 2 * half));
        assert_eq!(node.refusals(), vec![FailureCode::TemporaryChannelFailure; refused]);
        assert_eq!(limits(&node), vec![Limit::Load; refused]);
        node.pay(Payment::new(40));
        node.wait(1);
        assert_eq!(node.peers[RECEIVER].received.len(), BUSY + 4 - refused);
        assert_eq!(node.peers[PAYER].outcomes.len(), refused);
    }
}

#[test]
fn a_successor_in_overload_takes_the_first_offers_of_a_busy_channel_and_sheds_later_ones() {
    let mut node = with_busy_payer(0);
    take_over_and_reconnect(&mut node);
    pay_while_behind(&mut node, 4);
    assert_eq!((node.peers[RECEIVER].received.len(), limits(&node)), (BUSY + 1, vec![]));
    pay_while_behind(&mut node, 6);
    assert_eq!((node.peers[RECEIVER].received.len(), limits(&node)), (BUSY + 1, vec![Limit::Load]));
}

#[test]
fn a_lag_of_a_second_in_overload_refuses_no_small_sender() {
    let mut node = Fixture::with(Backlog { allowance: 0, ..IN_LINE });
    node.peers[RECEIVER].holds = true;
    node.wait(60);
    for number in [2, 4, 6] {
        hold_payers_line(&mut node);
        node.pay(Payment::new(number));
        node.settle();
        node.shards[PAYER].set_store(Store::default());
        node.wait(2);
    }
    assert_eq!((node.peers[RECEIVER].received.len(), node.refusals()), (3, vec![]));
}

#[test]
fn a_lag_of_seconds_in_overload_leaves_each_channel_several_forwards() {
    let mut node = Fixture::with(Backlog { allowance: 0, ..IN_LINE });
    node.peers[RECEIVER].holds = true;
    node.wait(60);
    (0..8).for_each(|half| pay_while_behind(&mut node, 2 * half));
    assert_eq!((node.peers[RECEIVER].received.len(), node.refusals()), (8, vec![]));
}

/// A longer line or a later peer outlasts the successor's grace, and a second try ends after 10 s.
#[test]
#[should_panic(expected = "known bug core 5")]
fn a_channels_first_payment_after_a_takeover_is_not_shed_however_late_its_turn_comes() {
    let mut node = with_busy_payer(0);
    take_over_and_reconnect(&mut node);
    node.wait(3);
    pay_while_behind(&mut node, 4);
    assert_eq!(limits(&node), [], "known bug core 5");
}

/// Each try takes 4 s, so the third is the last to begin within 10 s.
#[test]
fn a_channel_forwards_within_ten_seconds_of_each_takeover_in_overload() {
    let mut node = Fixture::with(Backlog { allowance: 0, ..IN_LINE });
    for takeover in 0..4 {
        take_over_and_reconnect(&mut node);
        let before = node.peers[RECEIVER].received.len();
        (0..3).for_each(|attempt| pay_while_behind(&mut node, 2 * (3 * takeover + attempt)));
        assert!(node.peers[RECEIVER].received.len() > before);
    }
}

#[test]
fn a_payer_is_given_the_preimage_although_the_line_stands_still() {
    let mut node = Fixture::with(IN_LINE);
    node.pay(Payment::new(2));
    step_until(&mut node, |node| !node.peers[RECEIVER].received.is_empty());
    node.shards[PAYER].set_store(Store { is_congested: true, ..Store::default() });
    let signed = node.channel(PAYER).remote_number();
    node.settle();
    assert_eq!(node.peers[PAYER].channel.as_ref().unwrap().work().unanswered, 0);
    assert_eq!(node.channel(PAYER).remote_number(), signed);
}

#[test]
fn a_signature_in_a_long_line_is_offered_to_standbys_and_waits_for_none() {
    for confirmed in [None, Some(0)] {
        let mut node = Fixture::with(IN_LINE);
        node.confirmed = confirmed;
        node.peers[RECEIVER].holds = true;
        node.pay(Payment::new(2));
        node.settle();
        assert_eq!(node.confirmed, confirmed, "a short line asks for no help");
        hold_line(&mut node, true);
        node.pay(Payment::new(4));
        node.wait(2);
        node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
        node.settle();
        assert_eq!(node.confirmed, confirmed.map(|_| 1));
        hold_line(&mut node, false);
        node.wait(3);
        assert_eq!((node.peers[PAYER].outcomes.len(), node.peers[RECEIVER].received.len()), (1, 2));
    }
}

/// The payer's second signature crosses ours, so its revocation comes behind one that a standby has.
fn revocation_behind_a_check() -> Fixture {
    let mut node = Fixture::with(IN_LINE);
    node.pay(Payment::new(2));
    step_until(&mut node, |node| node.channel(PAYER).awaits_revocation());
    node.shards[PAYER].set_prompt_help(true);
    node.pay(Payment::new(3));
    hold_payers_line(&mut node);
    node.settle();
    assert!(node.channel(PAYER).awaits_revocation());
    node
}

fn hold_payers_line(node: &mut Fixture) {
    node.shards[PAYER].set_store(Store { is_congested: true, ..Store::default() });
}

#[test]
fn a_revocation_waits_only_a_moment_for_a_silent_standby_although_the_line_stands_still() {
    let mut node = revocation_behind_a_check();
    node.wait_ms(40);
    node.take_over();
    assert!(!node.channel(PAYER).awaits_revocation());
}

#[test]
fn messages_behind_a_check_are_never_at_rest_and_a_takeover_loses_none() {
    let mut node = revocation_behind_a_check();
    assert_eq!(node.shards[PAYER].memo_if_at_rest(node.channel(PAYER).peer()), None);
    take_over_and_reconnect(&mut node);
    node.wait(9);
    assert_each_ended_once(&node);
}

#[test]
fn payments_end_in_no_time_if_a_standby_answers_in_none() {
    let mut node = Fixture::with(IN_LINE);
    node.confirmed = Some(0);
    node.shards.iter_mut().for_each(|shard| shard.set_prompt_help(true));
    [2, 3].into_iter().for_each(|number| node.pay(Payment::new(number)));
    (0..20).for_each(|_| node.wait_ms(0));
    assert_each_ended_once(&node);
    assert!(node.confirmed >= Some(8), "{:?}", node.confirmed);
}

also_with_lifted_limits!(
    payments_behind_a_waiting_signature_end_once_with_or_without_a_takeover,
    a_revocation_is_logged_as_it_is_read_although_the_line_stands_still,
    a_forward_that_waited_for_its_peer_waits_for_a_slot_however_long_ago_the_takeover_was,
);

#[test]
fn in_overload_a_forward_waits_a_second_for_room() {
    let mut node = Fixture::configured(|settings| {
        settings.backlog.allowance = 0;
        settings.limits.max_unclaimable_sat = Some(6_000);
    });
    node.peers[RECEIVER].holds = true;
    [2, 4].into_iter().for_each(|number| node.pay(Payment::new(number)));
    node.settle();
    node.wait(1);
    assert_eq!(limits(&node), [Limit::IncomingSmall]);
}
