//! Payments that fail, or wait, when they should not.

use std::time::Duration;

use picket_channel::*;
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
#[should_panic(expected = "known bug load 2")]
fn an_invoice_outlives_a_wall_clock_that_is_briefly_ahead() {
    let (mut node, amount) = (Fixture::new(), Msat(6_000_000));
    for (hours, bug) in [(0, "the clock was right"), (2, "known bug load 2")] {
        let invoice = node.invoice(Some(amount));
        node.wait_with_clock_ahead(2, Duration::from_secs(hours * 3600));
        let hop = Hop { node: node.node_id(), scid: scid(PAYER), amount, expiry: TIP.plus(80) };
        let secret = Some(invoice.secret);
        let path = Path { hops: vec![hop], secret, total: amount, ..Path::default() };
        node.offer(PAYER, invoice.hash, &path, |_| ());
        node.settle();
        let outcome = node.peers[PAYER].outcomes.pop().unwrap();
        assert!(outcome == Outcome::Fulfilled(invoice.preimage), "{bug}");
    }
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
