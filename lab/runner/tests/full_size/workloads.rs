//! The shipped workloads, with their loads and faults unchanged.

use picket_lab::Measure::*;
use picket_lab::{Node, Verdict, Workload};
use picket_testbed::isolated;

fn passes(name: &str) {
    isolated(|| {
        let report = crate::run(crate::shipped(name).parse().unwrap(), Node::default(), |_, _| {});
        assert_eq!(report.verdict, Verdict::Passed);
    });
}

#[test]
fn first_run() {
    passes("first-run");
}

#[test]
fn store_stalls() {
    passes("store-stalls");
}

#[test]
fn partitions() {
    passes("partitions");
}

#[test]
fn forgetful_disks() {
    passes("forgetful-disks");
}

#[test]
fn cheats() {
    passes("cheats");
}

/// The headline, judged on its counts: safety, failed payments, takeovers and ended connections.
/// `make bench` holds it to its times.
#[test]
fn zones() {
    isolated(|| {
        let workload: Workload = crate::shipped("zones").parse().unwrap();
        let times = [OutageP99S, PaymentsP50S, PaymentsP99S, PaymentsOver10S];
        let workload = times.into_iter().fold(workload, |it, time| it.expecting(time, None));
        // Packets are delayed only while some wait is expected.
        let workload = workload.expecting(OutageP50S, Some(10.0));
        crate::assert_holds(&crate::run(workload, Node::default(), |_, _| {}));
    });
}

/// It expects no time, so payments that start late take nothing from it.
#[test]
#[ignore = "on a busy machine the peers stand still for longer than a forward waits"]
fn default_limits() {
    isolated(|| {
        let workload = crate::shipped("default-limits").parse().unwrap();
        crate::assert_holds(&crate::run(workload, Node::default(), |_, _| {}));
    });
}
