//! Payments that fail, or wait, when they should not.

use picket_history::Reason;
use picket_router::{HtlcStep, Policy};

use crate::fixture::*;

/// Why each forward failed.
fn reasons(node: &Fixture) -> Vec<Reason> {
    let reason = |step| match step {
        HtlcStep::Failed(_, _, reason) => Some(reason),
        _ => None,
    };
    node.events.iter().filter_map(|event| reason(event.step)).collect()
}

/// So many forwards were paid, unless `bug` failed some, which it does for this `reason` alone.
fn assert_paid(node: &Fixture, count: usize, reason: Reason, bug: &str) {
    let reasons = reasons(node);
    assert!(reasons.iter().all(|it| *it == reason), "{reasons:?}");
    assert_eq!(node.ledger().len() + reasons.len(), count);
    assert_eq!(reasons, [], "{bug}");
}

#[test]
#[should_panic(expected = "known bug peers 8")]
fn an_old_policy_is_honoured_after_two_changes_in_a_row() {
    let mut node = Fixture::new();
    let (key, first) = (node.key(RECEIVER), Policy { base_msat: 2_000, ..POLICY });
    node.turn(RECEIVER, |shard| shard.set_terms(key, Some(first), None));
    node.pay(Payment::new(2));
    node.wait(1);
    assert_eq!(node.ledger().len(), 1);
    let second = Policy { rate_ppm: 500, ..first };
    node.turn(RECEIVER, |shard| shard.set_terms(key, Some(second), None));
    node.pay(Payment::new(4));
    node.wait(1);
    assert_paid(&node, 2, Reason::FeeTooLow, "known bug peers 8");
}
