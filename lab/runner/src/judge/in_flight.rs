//! How many updates were under way when a fault struck.

use crate::Seconds;
use crate::record::Record;

/// Adds, settlements and failures offered or queued and not yet irrevocably committed.
///
/// A payment counts once, though it can have an update on each of its channels, and not at all
/// while its receiver holds it. The count is therefore a lower bound.
pub fn updates_at(record: &Record, moment: Seconds) -> usize {
    let by_then = |step: Option<Seconds>| step.is_some_and(|at| at <= moment);
    let payments = record.payments.iter().filter(|p| by_then(p.started) && !by_then(p.ended_at()));
    payments.filter(|p| !by_then(p.held) || by_then(p.answered.map(|(at, _)| at))).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, settled};
    use crate::record::Payment;

    #[test]
    fn a_held_payment_is_not_in_flight() {
        let mut record = made_up::record("");
        record.payments = vec![Payment { answered: Some((5.0, true)), ..settled(1.0, 6.0) }];
        let counts = [0.5, 1.001, 3.0, 5.5, 7.0].map(|moment| updates_at(&record, moment));
        assert_eq!(counts, [0, 1, 0, 1, 0]);
    }
}
