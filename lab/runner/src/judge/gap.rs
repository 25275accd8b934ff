//! `longest_gap_s`: the longest time with no settlement while the cluster could have served.

use picket_testbed::Lack;

use super::Finding;
use crate::record::Record;
use crate::units::Span;

pub fn longest(record: &Record) -> Finding {
    let due = |gap: Span| {
        gap.length() - record.lacking(gap, &[Lack::Majority, Lack::Vouching, Lack::Instance])
    };
    let gaps = gaps(record, Span::new(0.0, record.covered_load_end()));
    let longest = gaps.into_iter().map(|gap| (due(gap), gap)).max_by(|a, b| a.0.total_cmp(&b.0));
    longest.map_or_else(Finding::default, |(length, gap)| Finding {
        value: Some(length),
        examples: vec![format!("from {:.2} s", gap.from)],
    })
}

/// The longest part of `span` in which no payment settled.
pub fn longest_within(record: &Record, span: Span) -> Option<Span> {
    gaps(record, span).into_iter().max_by(|a, b| a.length().total_cmp(&b.length()))
}

fn gaps(record: &Record, span: Span) -> Vec<Span> {
    let settlements = record.payments.iter().filter_map(|payment| payment.settled_at());
    let mut moments: Vec<f64> =
        settlements.chain([span.from, span.until]).filter(|at| span.contains(*at)).collect();
    moments.sort_by(f64::total_cmp);
    moments.windows(2).map(|pair| Span::new(pair[0], pair[1])).collect()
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
        record.unavailable = vec![(Span::new(10.0, 30.0), Lack::Majority)];
        assert_eq!(longest(&record).value, Some(1.0 + 3.0));
    }

    #[test]
    fn a_node_that_never_returns_has_a_gap_to_the_end_of_the_load() {
        let mut record = made_up::record("");
        record.payments.push(settled(1.0, 2.0));
        assert_eq!(longest(&record).value, Some(98.0));
    }
}
