//! What each payment would have taken without the faults.

use std::collections::HashMap;

use picket_peers::Answer;

use super::percentile;
use crate::Seconds;
use crate::record::{Payment, Record};
use crate::units::Span;

/// The payer's class, the receiver's, and whether it settles. A failure takes more round trips.
type Kind = ([usize; 2], bool);

/// Gives each payment its twin's time in the `control` run. One without a twin gets the median of its
/// kind there, or else before the first fault. A kind that was never timed is excused nothing.
pub fn fill_in(record: &mut Record, control: Option<&Record>) {
    let first_fault = record.faults.first().map_or(f64::INFINITY, |fault| fault.at);
    let (calm, until) = control.map_or((&*record, first_fault), |it| (it, f64::INFINITY));
    let (mut twins, mut kinds) = (HashMap::new(), HashMap::<Kind, [Vec<Seconds>; 2]>::new());
    for payment in calm.payments.iter().filter(|it| calm.between_healthy_peers(it)) {
        let Some(legs) = payment.legs().filter(|[_, back]| back.until < until) else { continue };
        let (legs, of_kind) =
            (legs.map(Span::length), kinds.entry(kind(calm, payment)).or_default());
        of_kind.iter_mut().zip(legs).for_each(|(all, leg)| all.push(leg));
        twins.extend(control.and(payment.attempt).zip(Some(legs)));
    }
    let median = |mut times: Vec<Seconds>| percentile(&mut times, 0.5).unwrap_or_default();
    let kinds: HashMap<_, _> = kinds.into_iter().map(|(kind, it)| (kind, it.map(median))).collect();
    record.twins = control.map(|_| twins.len());
    for index in 0..record.payments.len() {
        let payment = &record.payments[index];
        let twin = payment.attempt.and_then(|attempt| twins.get(&attempt));
        let usual = twin.or_else(|| kinds.get(&kind(record, payment)));
        record.payments[index].usual = usual.copied().unwrap_or_default();
    }
}

fn kind(record: &Record, payment: &Payment) -> Kind {
    let classes = record.peers_of(payment.route).map(|peer| record.population.peers[peer].class);
    (classes, payment.intent == Answer::Settle)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault, settled};

    /// A payment whose answer takes `back` seconds.
    fn attempt(index: usize, at: Seconds, back: Seconds) -> Payment {
        Payment { attempt: Some(index), ..settled(at, at + 0.008 + back) }
    }

    fn ways_back(record: &Record) -> Vec<Seconds> {
        record.payments.iter().map(|it| it.usual[1].round()).collect()
    }

    #[test]
    fn a_payment_takes_its_twins_time_or_else_the_median_of_its_kind() {
        let (mut record, mut control) = (made_up::record(""), made_up::record(""));
        control.payments = vec![attempt(0, 1.0, 1.0), attempt(1, 2.0, 2.0), attempt(3, 4.0, 9.0)];
        record.payments = (0..5).map(|index| attempt(index, 1.0, 30.0)).collect();
        record.payments[4].intent = Answer::Fail;
        fill_in(&mut record, Some(&control));
        assert_eq!(ways_back(&record), [1.0, 2.0, 2.0, 9.0, 0.0]);
    }

    #[test]
    fn without_a_control_run_only_what_ended_before_the_first_fault_is_usual() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.payments = vec![attempt(0, 1.0, 1.0), attempt(1, 9.0, 5.0), attempt(2, 50.0, 5.0)];
        fill_in(&mut record, None);
        assert_eq!(ways_back(&record), [1.0; 3]);
    }
}
