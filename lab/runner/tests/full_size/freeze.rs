//! A long freeze: the active freezes for 20 s with 16,000 updates in flight, and wakes
//! after a takeover.
//!
//! As shipped, the kernel kills it at its lease's end. Each case therefore also runs with that
//! timer built out, so that the old process really wakes and the other layers must hold.

use std::thread;
use std::time::{Duration, Instant};

use picket_lab::{
    Cluster, Measure, Node, Scenario, Verdict, Workload, affordable_scale, executable,
};
use picket_testbed::{Host, Service, isolated};

use crate::{assert_holds, run, shipped, sleep_until};

const FREEZE: &str = "{ at_s = 6, target = 'active', action = 'freeze', for_s = 20 }";
const SLOW: &str = "at_s = 3, target = 'store_majority', action = 'slow_disk', sync_ms = 500";

/// What the active is doing when it freezes.
#[derive(Clone, Copy, PartialEq)]
enum Moment {
    /// Whatever `freeze-16000.toml` finds it doing: nearly always, waiting for a commit.
    AsShipped,
    /// The disks have just recovered, and all that piled up is going out.
    Sending,
    /// The store stops under its last write, and commits it when the writer is frozen.
    WriteLandsBefore,
    /// Its last write is delayed on the way, and reaches the store under a successor. The standbys
    /// are held back, so that none takes over before the freeze.
    WriteLandsAfter,
}

impl Moment {
    fn faults(self) -> String {
        let before = match self {
            Self::AsShipped => return String::new(),
            Self::Sending => format!("{{ {SLOW}, for_s = 2.4 }}"),
            Self::WriteLandsBefore => format!(
                "{{ {SLOW}, for_s = 2.6 }},
                {{ at_s = 5.5, target = 'store_majority', action = 'freeze', for_s = 1 }}"
            ),
            Self::WriteLandsAfter => format!(
                "{{ {SLOW}, for_s = 2.6 }},
                {{ at_s = 5.5, target = 'standby', action = 'freeze', for_s = 1.5 }},
                {{ at_s = 5.5, target = 'standby', action = 'freeze', for_s = 1.5 }}"
            ),
        };
        format!("faults = [{before}, {FREEZE}]")
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Timer {
    Shipped,
    BuiltOut,
}

fn freeze(moment: Moment, timer: Timer) {
    isolated(|| {
        let mut text = shipped("freeze-16000");
        if moment == Moment::Sending {
            // Some of the burst is completed before the freeze. A scaled run leaves a core aside,
            // which completes up to 700 payments more.
            let scale = affordable_scale().0;
            let size = 23_000.0 + 700.0 * (1.0 - scale) / scale;
            text = text.replace("size = 17_000", &format!("size = {size:.0}"));
        }
        let mut workload = Workload::with_overrides(&text, &moment.faults()).unwrap();
        let mut node = Node { relays_store: moment == Moment::WriteLandsAfter, ..Node::default() };
        if timer == Timer::BuiltOut {
            node.picket = Some(executable("picket-sabotaged").unwrap());
            node.sabotage = Some("no_kernel_timer".into());
            if moment == Moment::Sending {
                // Judged below, once the number of sending threads is known.
                workload = workload.expecting(Measure::SupersededMessages, None);
            }
        }
        let mut senders = 0;
        let report = run(workload, node, |cluster, start| {
            thread::scope(|scope| {
                if moment == Moment::WriteLandsAfter {
                    scope.spawn(|| deliver_a_write_late(cluster, start));
                }
                senders = watch(cluster, start, timer);
            });
        });
        assert_holds(&report);
        assert!(moment != Moment::AsShipped || report.verdict == Verdict::Passed);

        let in_flight = report.faults.last().unwrap().updates_in_flight;
        assert!(in_flight as f64 >= 16_000.0 * affordable_scale().0, "{in_flight} were in flight");
        assert_eq!(report.measured[&Measure::Takeovers], Some(1.0));
        assert!(report.measured[&Measure::SupersededMessages].unwrap() <= senders as f64);
    });
}

/// Keeps back a batch that would commit now, and has each member refuse it after the takeover.
fn deliver_a_write_late(cluster: &Cluster, start: Instant) {
    let (testbed, relay) = (&cluster.testbed, cluster.testbed.relay().unwrap());
    sleep_until(start, 4);
    thread::sleep(Duration::from_millis(500));
    let epoch = testbed.epoch().epoch;
    let write = relay.keep_back_write(Scenario::PATIENCE).expect("the active writes");
    assert_eq!(testbed.epoch().epoch, epoch, "the write is the successor's");

    testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
    for member in Host::ALL {
        let deadline = Instant::now() + Scenario::PATIENCE;
        // An election can leave a write without an answer, which proves nothing.
        let committed = loop {
            match relay.deliver(&write, member) {
                Ok(committed) => break committed,
                Err(error) => assert!(Instant::now() < deadline, "{error:#}"),
            }
        };
        assert!(!committed, "{member} took a superseded write");
    }
}

/// Checks what becomes of the frozen process, and returns how many of its threads send.
fn watch(cluster: &Cluster, start: Instant, timer: Timer) -> usize {
    sleep_until(start, 2);
    let host = cluster.testbed.active();
    let frozen = cluster.testbed.worker(host, Service::Node).unwrap();
    let threads = std::fs::read_dir(format!("/proc/{frozen}/task")).unwrap();
    let names = threads.filter_map(|thread| std::fs::read(thread.ok()?.path().join("comm")).ok());
    let senders =
        names.filter(|name| name.starts_with(b"worker") || name.starts_with(b"chain")).count();

    let is_there = || cluster.testbed.worker(host, Service::Node) == Some(frozen);
    sleep_until(start, 24);
    assert_eq!(is_there(), timer == Timer::BuiltOut, "only the timer kills a frozen instance");
    sleep_until(start, 32);
    assert!(!is_there(), "a superseded instance must exit");
    senders
}

#[test]
fn the_shipped_workload() {
    freeze(Moment::AsShipped, Timer::Shipped);
}

#[test]
fn amid_sending() {
    freeze(Moment::Sending, Timer::Shipped);
}

#[test]
fn amid_sending_without_the_kernel_timer() {
    freeze(Moment::Sending, Timer::BuiltOut);
}

#[test]
fn with_a_write_that_lands_before_the_takeover() {
    freeze(Moment::WriteLandsBefore, Timer::Shipped);
}

#[test]
fn with_a_write_that_lands_before_the_takeover_without_the_kernel_timer() {
    freeze(Moment::WriteLandsBefore, Timer::BuiltOut);
}

#[test]
fn with_a_write_that_lands_after_the_takeover() {
    freeze(Moment::WriteLandsAfter, Timer::Shipped);
}

#[test]
fn with_a_write_that_lands_after_the_takeover_without_the_kernel_timer() {
    freeze(Moment::WriteLandsAfter, Timer::BuiltOut);
}
