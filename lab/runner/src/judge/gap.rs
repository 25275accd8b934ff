//! `longest_gap_s`: the longest time with no settlement while the cluster could have served.

use super::Finding;
use crate::record::Record;
use crate::units::Span;

pub fn longest(record: &Record) -> Finding {
    let load_end = record.workload.duration_s.min(record.cutoff().unwrap_or(f64::INFINITY));
    let served = record.available.iter().map(|s| Span::new(s.from.max(0.0), s.until.min(load_end)));
    let gaps = served.filter_map(|span| longest_within(record, span));
    let Some(gap) = gaps.max_by(|a, b| a.length().total_cmp(&b.length())) else {
        return Finding::default();
    };
    Finding { value: Some(gap.length()), examples: vec![format!("from {:.2} s", gap.from)] }
}

/// The longest part of `span` in which no payment settled.
pub fn longest_within(record: &Record, span: Span) -> Option<Span> {
    let settlements = record.payments.iter().filter_map(|payment| payment.settled_at());
    let mut moments: Vec<f64> =
        settlements.chain([span.from, span.until]).filter(|at| span.contains(*at)).collect();
    moments.sort_by(f64::total_cmp);
    let gaps = moments.windows(2).map(|pair| Span::new(pair[0], pair[1]));
    gaps.max_by(|a, b| a.length().total_cmp(&b.length()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, settled};

    #[test]
    fn time_without_a_majority_is_no_gap() {
        let mut record = made_up::record("");
        let seconds = (1..10).chain(33..100).map(f64::from);
        record.payments = seconds.map(|at| settled(at - 0.1, at)).collect();
        assert_eq!(longest(&record).value, Some(24.0));
        record.available = vec![Span::new(-5.0, 10.0), Span::new(30.0, 120.0)];
        assert_eq!(longest(&record).value, Some(3.0));
    }

    #[test]
    fn a_node_that_never_returns_has_a_gap_to_the_end_of_the_load() {
        let mut record = made_up::record("");
        record.payments.push(settled(1.0, 2.0));
        assert_eq!(longest(&record).value, Some(98.0));
    }
}
