//! When a channel is closed because its peer leaves a preimage unanswered.

use crate::fixture::*;

/// The blocks left to the incoming HTLC when its channel closes. Its preimage comes with `left` to
/// go, after its payer has gone. The node then sees every `step`th block.
fn margin(left: u32, step: usize) -> u32 {
    let (mut node, payment) = (Fixture::new(), Payment::new(2));
    node.peers[RECEIVER].holds = true;
    node.pay(payment);
    node.settle();
    node.hang_up(PAYER);
    let expiry = node.channel(PAYER).incoming().next().unwrap().expiry;
    let is_closed_with = |node: &mut Fixture, left| {
        let tip = picket_channel::Height(expiry.0 - left);
        node.turn(PAYER, |shard| shard.set_chain(view(tip, true)));
        node.channel(PAYER).is_closed()
    };
    assert!(!is_closed_with(&mut node, left));
    node.peers[RECEIVER].fulfil(0, payment.preimage);
    node.settle();
    (0..left)
        .rev()
        .skip(step - 1)
        .step_by(step)
        .find(|left| is_closed_with(&mut node, *left))
        .unwrap()
}

#[test]
fn the_peer_gets_half_of_the_time_and_the_chain_16_to_36_blocks() {
    assert_eq!([150, 80, 60, 40, 24].map(|left| margin(left, 1)), [36, 36, 30, 20, 16]);
}

#[test]
fn blocks_that_the_node_was_away_for_do_not_count_against_the_peer() {
    assert_eq!(margin(76, 20), 16);
}

#[test]
fn a_stop_must_end_before_a_waiting_forward_expires() {
    let mut node = Fixture::new();
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.settle();
    let expiry = node.channel(PAYER).incoming().next().unwrap().expiry;
    let deadline = picket_onchain::deadlines::start_by(node.channel(PAYER));
    assert_eq!(deadline.map(|it| expiry.0 - it.0), Some(16));
}

/// LDK takes an HTLC to the chain 36 blocks before its expiry, once it has the preimage.
#[test]
fn a_stop_must_end_before_a_payee_takes_our_htlc_to_the_chain() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    let expiry = node.channel(RECEIVER).outgoing().next().unwrap().expiry;
    let deadline = picket_onchain::deadlines::start_by(node.channel(RECEIVER));
    assert_eq!(deadline.map(|it| it.plus(36)), Some(expiry));
}
