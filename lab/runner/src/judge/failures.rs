//! `failed_by_node`: the node fails no payment that it could have forwarded.
//!
//! The ledger set the outgoing balance aside before each payment began, so only a lack of slots
//! is an excuse. On the default limits, where slots are few, nothing is.

use std::collections::HashMap;

use picket_peers::Outcome;

use super::Finding;
use crate::record::{Payment, Record};
use crate::units::Span;

pub fn failed_by_node(record: &Record) -> Finding {
    let mut forwarded: HashMap<usize, Vec<Span>> = HashMap::new();
    for payment in record.payments.iter().filter(|payment| payment.forwards > 0) {
        forwarded.entry(payment.route.to).or_default().push(in_the_node(record, payment));
    }
    Finding::count(record.covered_payments().filter_map(|(id, payment)| {
        let Outcome::FailedByNode { code } = payment.outcome()? else { return None };
        let others = forwarded.get(&payment.route.to).map_or(&[][..], Vec::as_slice);
        let code = code.map_or("an unreadable failure".into(), |code| format!("code {code:#x}"));
        let slots = record.population.channels[payment.route.to].slots;
        let is_excused = || {
            !record.workload.default_limits && was_full(others, slots, in_the_node(record, payment))
        };
        (record.between_healthy_peers(payment) && !is_excused())
            .then(|| format!("{} got {code}", payment.describe(id)))
    }))
}

/// As much of a payment's life as it may have taken an outgoing slot.
fn in_the_node(record: &Record, payment: &Payment) -> Span {
    Span::new(payment.accepted.unwrap_or(payment.scheduled), record.life(payment).until)
}

/// Whether `others` took all `slots` at some moment in `during`.
fn was_full(others: &[Span], slots: usize, during: Span) -> bool {
    let overlapping = others.iter().filter(|other| other.overlaps(during));
    let mut changes: Vec<(f64, isize)> =
        overlapping.flat_map(|other| [(other.from, 1), (other.until, -1)]).collect();
    changes.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut taken = 0;
    changes.iter().any(|(_, change)| {
        taken += change;
        taken >= slots as isize
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault, refused, settled};

    #[test]
    fn a_fault_is_no_excuse_but_an_unhealthy_peer_is() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.payments.push(refused(10.0, 11.0));
        assert_eq!(failed_by_node(&record).value, Some(1.0));
        record.population.peers[1].slow = true;
        assert_eq!(failed_by_node(&record).value, Some(0.0));
    }

    #[test]
    fn only_slots_taken_at_once_are_an_excuse() {
        let mut record = made_up::record("");
        record.population.channels[made_up::ROUTE.to].slots = 50;
        record.payments = vec![settled(1.0, 20.0); 49];
        record.payments.extend([refused(10.0, 11.0), settled(11.5, 12.0)]);
        assert_eq!(failed_by_node(&record).value, Some(1.0));
        record.payments.push(settled(10.5, 12.0));
        assert_eq!(failed_by_node(&record).value, Some(0.0));
        record.workload.default_limits = true;
        assert_eq!(failed_by_node(&record).value, Some(1.0));
    }
}
