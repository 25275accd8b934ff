//! What became of each second of the load, by the contract in `docs/promises.md`, and
//! `unvouched_s`.

use picket_peers::{Answer, Outcome};
use picket_testbed::Lack;
use serde::Serialize;

use super::Finding;
use crate::Seconds;
use crate::record::{Payment, Record};
use crate::units::Span;

/// What the node did in one second.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    serde::Deserialize,
    strum::Display,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "lowercase")]
pub enum Service {
    /// A payment settled, or none was waiting.
    Served,
    /// No store majority and instance could reach each other and the peers.
    #[strum(serialize = "without a majority")]
    WithoutMajority,
    /// One of the contract's two exceptions applied.
    Unvouched,
    /// Service was due, payments were waiting or failed, and none settled.
    #[strum(serialize = "missed")]
    Miss,
}

/// Each second of the run, from 0. Those without service go to what filled most of them.
pub fn by_second(record: &Record) -> Vec<Service> {
    let settled = settled_by_second(record);
    let mut wanted = vec![false; settled.len()];
    let payments = record.payments.iter().filter(|payment| payment.intent == Answer::Settle);
    for payment in payments.filter(|payment| record.between_healthy_peers(payment)) {
        for wait in waits(record, payment) {
            let whole_seconds = wait.from.ceil() as usize..wait.until as usize;
            wanted.get_mut(whole_seconds).into_iter().for_each(|seconds| seconds.fill(true));
        }
        if let Some((at, Outcome::FailedByNode { .. })) = payment.ended {
            wanted.get_mut(at as usize).into_iter().for_each(|second| *second = true);
        }
    }
    let seconds = settled.into_iter().zip(wanted).enumerate();
    seconds
        .map(|(second, (settled, wanted))| {
            let span = Span::new(second as f64, second as f64 + 1.0);
            let absent = record.lacking(span, &[Lack::Majority, Lack::Instance]);
            let unvouched = record.lacking(span, &[Lack::Vouching]);
            match absent + unvouched >= 0.5 {
                _ if settled => Service::Served,
                true if unvouched > absent => Service::Unvouched,
                true => Service::WithoutMajority,
                false if wanted => Service::Miss,
                false => Service::Served,
            }
        })
        .collect()
}

/// A payment's life before and after its receiver's hold.
fn waits(record: &Record, payment: &Payment) -> [Span; 2] {
    let life = record.life(payment);
    let answered = payment.answered.map_or(life.until, |(at, _)| at);
    [Span::new(life.from, payment.held.unwrap_or(life.until)), Span::new(answered, life.until)]
}

fn settled_by_second(record: &Record) -> Vec<bool> {
    let mut settled = vec![false; record.end.ceil() as usize];
    for at in record.payments.iter().filter_map(Payment::settled_at).filter(|at| *at >= 0.0) {
        settled.get_mut(at as usize).into_iter().for_each(|second| *second = true);
    }
    settled
}

/// The time in which an exception applied, within the seconds that had no settlement.
pub fn unvouched(record: &Record) -> Finding {
    let idle = settled_by_second(record).into_iter().enumerate().filter(|(_, settled)| !settled);
    let end = record.covered_load_end();
    let spans = idle.map(|(second, _)| Span::new(second as f64, end.min(second as f64 + 1.0)));
    let total: Seconds = spans.fold(0.0, |sum, span| sum + record.lacking(span, &[Lack::Vouching]));
    Some(total).into()
}

#[cfg(test)]
mod tests {
    use super::Service::*;
    use super::*;
    use crate::judge::made_up::{self, refused, settled};

    #[test]
    fn every_second_is_accounted_for() {
        let mut record = made_up::record("");
        record.unavailable =
            vec![(Span::new(2.0, 3.0), Lack::Majority), (Span::new(3.0, 5.25), Lack::Vouching)];
        let waiting = Payment { held: None, answered: None, ..settled(0.5, 6.5) };
        record.payments = vec![waiting, settled(4.1, 4.2), refused(8.1, 8.2)];
        let expected =
            [Served, Miss, WithoutMajority, Unvouched, Served, Miss, Served, Served, Miss, Served];
        assert_eq!(by_second(&record)[..10], expected);
        assert_eq!(unvouched(&record).value, Some(1.25));
    }
}
