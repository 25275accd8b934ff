//! Dust should not fail because other dust takes its room first.

use picket_router::Limit;

use super::*;
use crate::waiting::limits;

#[test]
fn dust_that_waits_for_a_full_channel_keeps_out_no_other() {
    let mut node = Fixture::new();
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    (0..10).for_each(|number| _ = send(&mut node, number, 500));
    node.settle();
    (0..20).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 500));
    pay(&mut node, (PAYER, PAYER), 98, 500);
    node.wait(1);
    assert_eq!(ends(&node), (1, vec![]));
    node.wait(10);
    assert_eq!(limits(&node), [Limit::OutgoingDust; 20]);
}

#[test]
#[should_panic(expected = "known bug dust-crowds-out-dust")]
fn nor_does_a_burst_that_is_routed_before_its_channel_is_full() {
    let mut node = Fixture::new();
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    (0..40).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 500));
    pay(&mut node, (PAYER, PAYER), 98, 500);
    node.wait(1);
    assert_eq!(ends(&node), (1, vec![]), "known bug dust-crowds-out-dust");
}

/// The receiver ends one of 200 sat each second, and the payer sends another.
#[test]
fn a_stream_of_small_dust_starves_no_large_dust() {
    let mut node = Fixture::new();
    node.wait(100);
    node.peers[RECEIVER].holds = true;
    (0..24).for_each(|half| pay(&mut node, (PAYER, RECEIVER), 2 * half, 200));
    pay(&mut node, (PAYER, RECEIVER), 98, 520);
    for half in 0..12 {
        node.wait(1);
        node.peers[RECEIVER].fulfil(half.into(), Preimage([2 * half; 32]));
        pay(&mut node, (PAYER, RECEIVER), 48 + 2 * half, 200);
    }
    let large = Preimage([98; 32]).hash();
    assert!(node.peers[RECEIVER].received.contains(&large));
}
