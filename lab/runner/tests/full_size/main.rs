//! Runs of 4,000 channels, or of as many as this machine carries. `make test` runs them last, each
//! on cores of its own.

mod aged_store;
#[path = "../payments/client.rs"]
#[allow(dead_code, reason = "only the connection is used here")]
mod client;
mod cold_takeover;
mod freeze;
mod full_channels;
mod history;
mod policy_pass;
mod workloads;
mod write_pressure;

use std::time::{Duration, Instant};

use picket_lab::{Cluster, Node, Options, Report, Workload, affordable_scale, run_beside};

/// The text of a file in `workloads/`.
fn shipped(name: &str) -> String {
    let path = format!("{}/../../workloads/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    std::fs::read_to_string(path).unwrap()
}

/// Runs `workload` at this machine's size, and prints the report.
fn run(workload: Workload, node: Node, beside: impl FnOnce(&Cluster, Instant) + Send) -> Report {
    let (scale, machine) = affordable_scale();
    let report =
        run_beside(&workload.scaled(scale), &Options { node, ..Options::default() }, beside);
    println!("{machine}\n{report}");
    if !objections(&report).is_empty() {
        println!("{}", report.logs.join("\n"));
    }
    report
}

fn sleep_until(start: Instant, seconds: u64) {
    std::thread::sleep(start + Duration::from_secs(seconds) - Instant::now());
}

/// Checks every expectation, and that every fault took effect. These runs overload the peers on
/// purpose and count what was in flight themselves, so payments may have started late.
#[track_caller]
fn assert_holds(report: &Report) {
    assert!(objections(report).is_empty(), "{:#?}", objections(report));
}

fn objections(report: &Report) -> Vec<&String> {
    report.reasons.iter().filter(|reason| !reason.contains("100 ms late")).collect()
}
