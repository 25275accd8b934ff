//! Whether the harness delivered the run that the workload describes.

use crate::Seconds;
use crate::record::Record;

const MOST_SKIPPED: f64 = 0.05;
const MOST_LATE: f64 = 0.01;
const LATE: Seconds = 0.1;

/// Why the run is invalid, if it is.
pub fn objections(record: &Record) -> Vec<String> {
    let mut objections = record.ineffective.clone();
    let skipped = share(record, record.skipped);
    if skipped > MOST_SKIPPED {
        objections.push(format!(
            "{:.1}% of payments were skipped, and 5% may be: the workload needs smaller amounts, \
             larger channels or less churn",
            skipped * 100.0
        ));
    }
    if late_share(record) > MOST_LATE {
        objections.push(format!(
            "the harness started {:.1}% of payments over 100 ms late, and 1% may be: this \
             machine is too small or too busy for the rate",
            late_share(record) * 100.0
        ));
    }
    objections
}

pub fn late_share(record: &Record) -> f64 {
    let started = |p: &crate::record::Payment| p.started.unwrap_or(record.end);
    share(record, record.load().filter(|p| started(p) - p.scheduled > LATE).count())
}

fn share(record: &Record, payments: usize) -> f64 {
    payments as f64 / (record.load().count() + record.skipped).max(1) as f64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, settled};

    #[test]
    fn five_skipped_and_one_late_in_a_hundred_are_allowed() {
        let mut record = made_up::record("");
        record.payments = vec![settled(1.0, 2.0); 95];
        record.skipped = 5;
        record.payments[0].started = Some(1.2);
        assert!(objections(&record).is_empty());
        record.payments[1].started = None;
        record.skipped = 6;
        assert_eq!(objections(&record).len(), 2);
    }
}
