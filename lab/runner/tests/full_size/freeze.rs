//! The brief's first failure: the active freezes for 20 s with 16,000 updates in flight, and wakes
//! after a takeover.
//!
//! As shipped, the kernel kills it at its lease's end. Each case therefore also runs with that
//! timer built out, so that the old process really wakes and the other layers must hold.

use std::time::Instant;

use picket_lab::{Cluster, Measure, Node, Workload, affordable_scale, executable};
use picket_testbed::{Service, isolated};

use crate::{assert_holds, run, shipped, sleep_until};

const FREEZE: &str = "{ at_s = 7, target = 'active', action = 'freeze', for_s = 20 }";
/// The store stops under the last write, and commits it when its writer is frozen.
const LANDS_BEFORE: &str =
    "{ at_s = 6.85, target = 'store_majority', action = 'freeze', for_s = 0.25 }";
/// The last write cannot leave its host until a successor has long been active.
const LANDS_AFTER: &str = "{ at_s = 6.85, target = 'active_host', action = 'partition', \
    from = 'cluster', direction = 'outbound', for_s = 5 }";

#[derive(Clone, Copy, PartialEq)]
enum Timer {
    Shipped,
    BuiltOut,
}

/// Runs `freeze-16000.toml` with one more fault just before the freeze.
fn freeze(before: Option<&str>, timer: Timer) {
    isolated(|| {
        let overrides =
            before.map_or(String::new(), |fault| format!("faults = [{fault}, {FREEZE}]"));
        let mut workload = Workload::with_overrides(&shipped("freeze-16000"), &overrides).unwrap();
        let mut node = Node::default();
        if timer == Timer::BuiltOut {
            node.picket = Some(executable("picket-sabotaged").unwrap());
            node.sabotage = Some("no_kernel_timer".into());
            if before.is_none() {
                // Judged below, once the number of sending threads is known.
                workload = workload.expecting(Measure::SupersededMessages, None);
            }
        }
        let mut senders = 0;
        let report = run(workload, node, |cluster, start| senders = watch(cluster, start, timer));
        assert_holds(&report);

        let in_flight = report.faults.last().unwrap().updates_in_flight;
        assert!(in_flight as f64 >= 16_000.0 * affordable_scale().0, "{in_flight} were in flight");
        assert_eq!(report.measured[&Measure::Takeovers], Some(1.0));
        assert!(report.measured[&Measure::SupersededMessages].unwrap() <= senders as f64);
    });
}

/// Checks what becomes of the frozen process, and returns how many of its threads send.
fn watch(cluster: &Cluster, start: Instant, timer: Timer) -> usize {
    sleep_until(start, 4);
    let host = cluster.testbed.active();
    let frozen = cluster.testbed.worker(host, Service::Node).unwrap();
    let threads = std::fs::read_dir(format!("/proc/{frozen}/task")).unwrap();
    let names = threads.filter_map(|thread| std::fs::read(thread.ok()?.path().join("comm")).ok());
    let senders =
        names.filter(|name| name.starts_with(b"worker") || name.starts_with(b"chain")).count();

    let is_there = || cluster.testbed.worker(host, Service::Node) == Some(frozen);
    sleep_until(start, 25);
    assert_eq!(is_there(), timer == Timer::BuiltOut, "only the timer kills a frozen instance");
    sleep_until(start, 35);
    assert!(!is_there(), "a superseded instance must exit");
    senders
}

#[test]
fn amid_sending() {
    freeze(None, Timer::Shipped);
}

#[test]
fn amid_sending_without_the_kernel_timer() {
    freeze(None, Timer::BuiltOut);
}

#[test]
fn with_a_write_that_lands_before_the_takeover() {
    freeze(Some(LANDS_BEFORE), Timer::Shipped);
}

#[test]
fn with_a_write_that_lands_before_the_takeover_without_the_kernel_timer() {
    freeze(Some(LANDS_BEFORE), Timer::BuiltOut);
}

#[test]
fn with_a_write_that_lands_after_the_takeover() {
    freeze(Some(LANDS_AFTER), Timer::Shipped);
}

#[test]
fn with_a_write_that_lands_after_the_takeover_without_the_kernel_timer() {
    freeze(Some(LANDS_AFTER), Timer::BuiltOut);
}
