//! The stale-state checks. The peers and the lab's reader of the store find the breaches.

use super::Finding;
use crate::record::Record;
use crate::workload::Measure;

/// A check that was not made is not a check that found nothing.
pub fn breaches(record: &Record, measure: Measure) -> Finding {
    record.breaches.get(&measure).map_or_else(Finding::default, |tally| Finding {
        value: Some(tally.count as f64),
        ..Finding::count(tally.examples.iter().cloned())
    })
}
