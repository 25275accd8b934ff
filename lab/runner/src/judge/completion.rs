//! `complete_share`, `completed_per_s` and the time through the node.

use super::clock::{allowance, clock_start};
use super::{Finding, percentile};
use crate::Seconds;
use crate::record::{Payment, Record};
use crate::units::Span;

/// How long after its clock's start a fault disturbs payments, before the peers' allowances.
pub const DISTURBED_FOR: Seconds = 15.0;

fn undisturbed(record: &Record) -> impl Iterator<Item = (usize, &Payment)> {
    record.covered_payments().filter(|(_, payment)| {
        let life = record.life(payment);
        let disturbed = record.faults.iter().filter(|fault| fault.at <= life.until).any(|fault| {
            let allowances = record.peers_of(payment.route).map(|p| allowance(record, fault, p));
            life.from <= clock_start(record, fault) + DISTURBED_FOR + allowances.iter().sum::<f64>()
        });
        payment.sample.is_none() && !disturbed && record.between_healthy_peers(payment)
    })
}

pub fn complete_share(record: &Record) -> Finding {
    let (completed, others): (Vec<_>, Vec<_>) =
        undisturbed(record).partition(|(_, payment)| payment.completed());
    let all = completed.len() + others.len();
    let cases = others.iter().map(|(id, p)| format!("{} ended {:?}", p.describe(*id), p.outcome()));
    Finding {
        value: (all > 0).then(|| completed.len() as f64 / all as f64),
        ..Finding::count(cases)
    }
}

pub fn through_ms(record: &Record, share: f64) -> Option<f64> {
    let times = undisturbed(record).filter_map(|(_, p)| Some((p.arrived? - p.accepted?) * 1e3));
    percentile(&mut times.collect::<Vec<_>>(), share)
}

/// Each undisturbed payment's time through the node, less its wait for the next peer's revocation.
pub fn own_through_ms(record: &Record) -> Vec<f64> {
    let times = undisturbed(record).filter_map(|(_, payment)| {
        let through = Span::new(payment.accepted?, payment.arrived?);
        let waited = payment.last_round.map_or(0.0, |round| round.shared_with(through));
        Some((through.length() - waited) * 1e3)
    });
    times.collect()
}

pub fn completed_per_s(record: &Record) -> Option<f64> {
    let from = record.workload.phases.iter().nth_back(1).map_or(0.0, |phase| phase.until_s);
    let until = record.covered_load_end();
    let phase = Span::new(from, until);
    let ends = record.load().filter(|payment| payment.completed()).filter_map(Payment::ended_at);
    (from < until).then(|| ends.filter(|at| phase.contains(*at)).count() as f64 / phase.length())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault, refused, settled};

    #[test]
    fn a_payment_that_overlaps_a_fault_is_disturbed() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.payments = vec![settled(1.0, 2.0), refused(9.0, 10.5), refused(25.04, 26.0)];
        assert_eq!(complete_share(&record).value, Some(1.0));
        record.payments.push(refused(25.06, 26.0));
        assert_eq!(complete_share(&record).value, Some(0.5));
    }

    #[test]
    fn a_payment_that_never_ends_is_incomplete_unless_a_peer_is_unhealthy() {
        let mut record = made_up::record("");
        record.payments = vec![Payment { ended: None, ..settled(1.0, 2.0) }];
        assert_eq!(complete_share(&record).value, Some(0.0));
        assert!((through_ms(&record, 0.5).unwrap() - 4.0).abs() < 1e-6);
        record.population.peers[1].slow = true;
        assert_eq!(complete_share(&record).value, None);
        assert_eq!(through_ms(&record, 0.5), None);
    }

    #[test]
    fn a_wait_for_a_revocation_is_not_the_nodes_own_time() {
        let mut record = made_up::record("");
        let last_round = Some(Span::new(0.9, 1.005));
        record.payments = vec![Payment { last_round, ..settled(1.0, 2.0) }];
        assert!((own_through_ms(&record)[0] - 1.0).abs() < 1e-6);
    }

    #[test]
    fn the_rate_counts_what_ends_in_the_last_phase() {
        let mut record = made_up::record(
            "phases = [{ until_s = 96, rate_per_s = 1 }, { until_s = 100, rate_per_s = 1 }]",
        );
        record.payments = vec![
            settled(90.0, 95.0),
            settled(90.0, 97.0),
            refused(97.0, 98.0),
            settled(99.0, 101.0),
        ];
        assert_eq!(completed_per_s(&record), Some(0.25));
    }
}
