//! The main job, with live progress and a verdict on each promise.

use crate::{Measure, Options, Report, Workload, affordable_scale, run};

/// The promises of `docs/promises.md`, and the checks that stand for each.
const PROMISES: [(&str, &[Measure]); 6] = [
    ("Nothing leaves before a quorum has committed it", &[Measure::UncommittedMessages]),
    ("A superseded instance is silent", &[Measure::SupersededMessages]),
    (
        "No revoked state is broadcast, and no height is signed twice",
        &[Measure::RevokedBroadcasts, Measure::ConflictingSignatures, Measure::InvalidSignatures],
    ),
    (
        "A standby resumes from the latest state",
        &[Measure::BalanceMismatches, Measure::HonestChannelsClosed],
    ),
    (
        "Forwarding resumes within 10 seconds",
        &[Measure::FirstForwardS, Measure::ResumeP99S, Measure::LongestGapS],
    ),
    ("No accepted payment is lost", &[Measure::AcceptedLost, Measure::FailedByNode]),
];

/// Runs the first workload at the size that this machine carries, and prints what came of it.
pub fn demo() -> Report {
    let workload: Workload = include_str!("../../../workloads/first-run.toml")
        .parse()
        .expect("the shipped workload is valid");
    let (scale, machine) = affordable_scale();
    let workload = workload.scaled(scale);
    println!("{machine}\nStarting three hosts, and opening {} channels.", workload.channels());
    println!("The active instance will be killed, and then its successor frozen for 20 s.");

    let report = run(&workload, &Options { progress: true, ..Options::default() });
    println!("\n{report}\n");
    for (promise, checks) in PROMISES {
        let holds = |check: &Measure| {
            report.measured[check].map(|x| check.holds(Some(x), workload.expect[check]))
        };
        let verdict = match checks.iter().map(holds).collect::<Vec<_>>() {
            results if results.contains(&Some(false)) => "BROKEN",
            results if results.contains(&None) => "unknown",
            _ => "kept",
        };
        println!("{verdict:>8}  {promise}");
    }
    report
}
