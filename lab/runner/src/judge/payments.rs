//! `payments_p50_s` and the like: how much longer the load's own payments took than they would have.

use super::clock::Timing;
use super::{Finding, percentile};
use crate::Seconds;
use crate::record::{Fault, Payment, Record};
use crate::units::Span;

/// A fault catches the payments that are offered so long after it.
const CATCHES_FOR: Seconds = 1.0;
const LONG_WAIT: Seconds = 10.0;

pub fn p50(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.5)
}

pub fn p99(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.99)
}

fn at_share(record: &Record, fault: &Fault, share: f64) -> Timing {
    let mut waits: Vec<_> = caught(record, fault).into_iter().map(|(_, added)| added).collect();
    match percentile(&mut waits, share) {
        None => Timing::NotCovered,
        Some(f64::INFINITY) => Timing::Never,
        Some(added) => Timing::Took(added),
    }
}

/// The payments between healthy peers that `fault` caught, each with its added wait.
pub fn caught<'a>(record: &'a Record, fault: &Fault) -> Vec<(&'a Payment, Seconds)> {
    let spans = catching(record, fault);
    let caught = judged(record).filter_map(|(_, payment)| {
        let span = spans.iter().find(|span| span.overlaps(record.life(payment)))?;
        record.between_healthy_peers(payment).then(|| (payment, added(payment, span.from)))
    });
    caught.collect()
}

/// For each strike, the time in which it catches every payment that is under way.
fn catching(record: &Record, fault: &Fault) -> Vec<Span> {
    // Such a fault may never end in a takeover, and then costs something for as long as it lasts.
    let is_grey = fault.asked.action.is_partial();
    let lasts = if is_grey { fault.asked.for_s.unwrap_or(f64::INFINITY) } else { 0.0 };
    let strikes = fault.asked.strikes_s().map(|at_s| fault.at + (at_s - fault.asked.at_s));
    let strikes = strikes.filter(|at| *at == fault.at || *at < record.workload.duration_s);
    let strikes = strikes.filter(|at| record.before_cutoff(*at));
    strikes.map(|at| Span::new(at, at + lasts.max(CATCHES_FOR))).collect()
}

pub fn over_10_s(record: &Record) -> Finding {
    Finding::count(judged(record).filter_map(|(id, payment)| {
        let added = added(payment, f64::NEG_INFINITY);
        (added > LONG_WAIT && record.between_healthy_peers(payment)).then(|| {
            let name = payment.describe(id);
            match payment.outcome() {
                _ if added.is_finite() => format!("{name} took {added:.1} s longer"),
                Some(outcome) => format!("{name} ended {outcome:?}"),
                None => format!("{name} never ended"),
            }
        })
    }))
}

fn judged(record: &Record) -> impl Iterator<Item = (usize, &Payment)> {
    record.covered_payments().filter(|(_, payment)| payment.sample.is_none())
}

/// How much longer than usual a payment took, by what happened `since` then. The receiver's hold is no
/// wait. It is endless for one that did not end as its receiver intended.
fn added(payment: &Payment, since: Seconds) -> Seconds {
    let Some(legs) = payment.legs() else { return f64::INFINITY };
    let later = legs.into_iter().zip(payment.usual).filter(|(leg, _)| leg.until > since);
    later.map(|(leg, usual)| (leg.length() - usual).min(leg.until - since)).sum::<f64>().max(0.0)
}

#[cfg(test)]
mod tests {
    use picket_testbed::{Action, Direction, Repeat, Side};

    use super::*;
    use crate::judge::made_up::{self, fault, refused, settled};

    /// Its answer usually takes a second.
    fn paid(from: Seconds, until: Seconds) -> Payment {
        Payment { usual: [0.008, 0.992], ..settled(from, until) }
    }

    fn waits(record: &Record) -> Vec<Seconds> {
        let caught = caught(record, &record.faults[0]).into_iter();
        caught.map(|(_, added)| (added * 10.0).round() / 10.0).collect()
    }

    #[test]
    fn a_fault_catches_what_is_in_flight_and_the_next_second() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.payments = vec![paid(8.0, 9.9), paid(9.5, 12.5), paid(10.9, 14.9), paid(11.1, 19.0)];
        record.payments.push(Payment { sample: Some(0), ..paid(10.0, 19.0) });
        assert_eq!(waits(&record), [2.0, 3.0]);
        record.faults[0].asked.repeat = Some(Repeat { times: 2, every_s: 8.0 });
        assert_eq!(waits(&record), [2.0, 3.0, 1.0]);
        record.population.peers[1].slow = true;
        assert_eq!(p50(&record, &record.faults[0]), Timing::NotCovered);
    }

    #[test]
    fn a_grey_fault_catches_all_that_is_offered_while_it_lasts() {
        let caught_by = |action| {
            let mut record = made_up::record("");
            record.faults.push(fault(10.0));
            (record.faults[0].asked.action, record.faults[0].asked.for_s) = (action, Some(20.0));
            record.payments = vec![paid(10.5, 12.5), paid(29.0, 32.0), paid(31.0, 35.0)];
            waits(&record)
        };
        let (from, direction) = (Side::Peers, Direction::Both);
        assert_eq!(caught_by(Action::LosePackets { from, direction, share: 0.2 }), [1.0, 2.0]);
        assert_eq!(
            caught_by(Action::Partition { from, direction: Direction::Inbound }),
            [1.0, 2.0]
        );
        assert_eq!(caught_by(Action::Partition { from, direction }), [1.0]);
    }

    #[test]
    fn neither_a_hold_nor_a_delay_before_the_fault_is_its_doing() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        let held = Payment { held: Some(6.0), answered: Some((30.0, true)), ..paid(1.0, 31.0) };
        record.payments = vec![held, paid(1.0, 10.5)];
        assert_eq!(waits(&record), [0.0, 0.5]);
    }

    #[test]
    fn a_payment_that_the_node_failed_or_that_never_ended_is_endless() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.payments = vec![paid(10.0, 12.0), paid(10.0, 12.0), paid(50.0, 60.9)];
        assert_eq!(over_10_s(&record).value, Some(0.0));
        record.payments.extend([refused(10.0, 10.1), Payment { ended: None, ..paid(10.0, 12.0) }]);
        assert!(
            p50(&record, &record.faults[0]).seconds().is_some_and(|it| (it - 1.0).abs() < 1e-9)
        );
        assert_eq!(at_share(&record, &record.faults[0], 0.51), Timing::Never);
        record.payments.push(paid(50.0, 61.1));
        assert_eq!(over_10_s(&record).value, Some(3.0));
    }
}
