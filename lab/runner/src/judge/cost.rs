//! What the node used.

use crate::record::Record;

pub fn cpu_ms_per_attempt(record: &Record) -> Option<f64> {
    let attempts = record.load().filter(|payment| record.before_cutoff(payment.scheduled)).count();
    record.costs.node_cpu.filter(|_| attempts > 0).map(|cpu| cpu * 1e3 / attempts as f64)
}

/// Millions of bytes.
pub fn megabytes(bytes: u64) -> f64 {
    bytes as f64 / 1e6
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, refused, settled};
    use crate::record::Payment;

    #[test]
    fn failures_are_attempts_and_samples_are_not() {
        let mut record = made_up::record("");
        record.costs.node_cpu = Some(0.004);
        assert_eq!(cpu_ms_per_attempt(&record), None);
        let sample = Payment { sample: Some(0), ..settled(1.0, 2.0) };
        record.payments = vec![settled(1.0, 2.0), refused(1.0, 2.0), sample];
        assert_eq!(cpu_ms_per_attempt(&record), Some(2.0));
    }
}
