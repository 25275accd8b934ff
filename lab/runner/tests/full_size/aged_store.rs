//! Two field reports: a rate that fell as payments piled up (lnd PR 5392), and a database that grew
//! without end (lnd #5938).

use picket_lab::{Measure, Node, Workload};
use picket_testbed::isolated;

use crate::{assert_holds, run, shipped};

/// Twice `peak.toml`'s rate. At full size the log is written over several times.
const SOAK: &str = "
    duration_s = 60
    phases = [{ until_s = 45, rate_per_s = 800 }, { until_s = 60, rate_per_s = 800 }]
    faults = [
        { at_s = 4, target = 'active', action = 'kill', for_s = 1 },
        { at_s = 50, target = 'active', action = 'kill', for_s = 1 }]";

#[test]
fn through_many_compactions_the_rate_holds_and_the_store_stays_small() {
    isolated(|| {
        let workload = Workload::with_overrides(&shipped("first-run"), SOAK).unwrap();
        let report =
            run(workload.expecting(Measure::StoreMb, Some(120.0)), Node::default(), |_, _| {});
        assert_holds(&report);
        assert_eq!(report.measured[&Measure::Takeovers], Some(2.0));
        assert!(
            report.measured[&Measure::CompletedPerS].unwrap() > 0.8 * report.run.attempts_per_s
        );
        assert!(report.run.store_bytes_per_attempt.unwrap() < 6_000.0);
    });
}
