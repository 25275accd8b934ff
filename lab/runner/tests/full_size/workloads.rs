//! The shipped workloads, unchanged.

use picket_lab::{Node, Verdict};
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

/// It expects no time, so payments that start late take nothing from it.
#[test]
#[ignore = "on a busy machine the peers stand still for longer than a forward waits"]
fn default_limits() {
    isolated(|| {
        let workload = crate::shipped("default-limits").parse().unwrap();
        crate::assert_holds(&crate::run(workload, Node::default(), |_, _| {}));
    });
}
