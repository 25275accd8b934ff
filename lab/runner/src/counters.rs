//! Totals of the active instance that only grow, across all takeovers.

use std::collections::BTreeMap;

use crate::Seconds;
use crate::units::Span;

/// CPU time, and the part of it that was the kernel's.
pub const ON_CPU: &str = "cpu";
pub const IN_KERNEL: &str = "kernel";
/// The node's own metrics. The last two have a label for each limit.
pub const COMMITS: &str = "picket_commits_total";
pub const COMMITTING: &str = "picket_commit_seconds_total";
pub const HELD_UP: &str = "picket_forwards_held_up_total";
pub const HELD_UP_FOR: &str = "picket_held_up_seconds_total";

/// By name, the readings in order.
#[derive(Debug, Default)]
pub struct Counters(pub BTreeMap<String, Vec<(Seconds, f64)>>);

impl Counters {
    pub fn note(&mut self, name: &str, at: Seconds, total: f64) {
        self.0.entry(name.into()).or_default().push((at, total));
    }

    /// A total is taken to grow evenly between two readings.
    pub fn at(&self, name: &str, moment: Seconds) -> f64 {
        let readings = self.0.get(name).map_or(&[][..], Vec::as_slice);
        let (before, after) = readings.split_at(readings.partition_point(|it| it.0 <= moment));
        match (before.last(), after.first()) {
            (Some(a), Some(b)) => a.1 + (b.1 - a.1) * (moment - a.0) / (b.0 - a.0),
            (one, other) => one.or(other).map_or(0.0, |it| it.1),
        }
    }

    /// By how much it grew in `span`, if it was ever read.
    pub fn growth(&self, name: &str, span: Span) -> Option<f64> {
        self.0.contains_key(name).then(|| self.at(name, span.until) - self.at(name, span.from))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_total_grows_evenly_between_readings_and_not_beyond_them() {
        let mut counters = Counters::default();
        for (at, total) in [(1.0, 10.0), (3.0, 10.0), (3.0, 10.0), (5.0, 30.0)] {
            counters.note(ON_CPU, at, total);
        }
        let growth = |from, until| counters.growth(ON_CPU, Span::new(from, until));
        assert_eq!(
            [growth(0.0, 3.0), growth(2.0, 4.0), growth(4.5, 9.0)],
            [0.0, 10.0, 5.0].map(Some)
        );
        assert_eq!(counters.growth(COMMITTING, Span::new(0.0, 9.0)), None);
    }
}
