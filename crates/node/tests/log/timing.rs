//! Prints commit and load times. Run with `--ignored --no-capture` on a quiet machine.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use picket_log::{Log, Role};

use crate::fixture::{Cluster, wait_until};

/// Appends one record at a time for `span`, and prints the spread of their commit times.
fn time_commits(log: &Log, size_bytes: usize, span: Duration) {
    let (wake, woken) = mpsc::channel();
    let subscription = log.gate().subscribe(Arc::new(move || _ = wake.send(())));
    let (record, began, mut times) = (vec![7; size_bytes], Instant::now(), Vec::new());
    while began.elapsed() < span {
        let (appended, position) = (Instant::now(), log.append(&record));
        log.hurry();
        subscription.wake_at(position);
        while log.gate().committed() < position {
            woken.recv().unwrap();
        }
        times.push(appended.elapsed());
    }
    times.sort();
    let [p50, p99, worst] = [50, 99, 100].map(|share| times[(times.len() - 1) * share / 100]);
    let count = times.len();
    println!(
        "{count} commits of {size_bytes} bytes: p50 {p50:.2?}, p99 {p99:.2?}, worst {worst:.2?}"
    );
}

#[test]
#[ignore = "a measurement, which takes about a minute"]
fn commits_and_a_cold_load() {
    let cluster = Cluster::start();
    let start = |host| cluster.instance_with(host, |options| options.store = cluster.store());
    let holder = start(0);
    let log = holder.lead();
    let hot = start(1).wait_hot();
    while !log.wants_checkpoint() {
        time_commits(&log, 600, Duration::from_secs(10));
    }

    let (began, cold) = (Instant::now(), start(2));
    wait_until("the load", || cold.handle.status().role == Role::Standby);
    println!("a cold load of {} batches: {:.0?}", cold.records().len(), began.elapsed());
    wait_until("both standbys to agree", || cold.records() == hot.records());
    time_commits(&log, 32 << 10, Duration::from_secs(2));
    time_commits(&log, 250 << 10, Duration::from_secs(1));
}
