//! What an operator could see too: the active's CPU time and metrics, and the phases in its log.
//!
//! Most of it is the node's own word, so it is reported and never judged.

use std::collections::HashMap;
use std::thread;
use std::time::SystemTime;

use picket_testbed::{Host, Service};
use serde::Deserialize;

use super::Clock;
use crate::counters::{COMMITS, COMMITTING, Counters, HELD_UP, HELD_UP_FOR, IN_KERNEL, ON_CPU};
use crate::record::LoggedPhase;
use crate::{Cluster, Seconds, Workload};

const CPU_EVERY: Seconds = 0.1;
/// The node visits every channel for its metrics. Asking once a second for so many costs it little.
const CHANNELS_SCRAPED_PER_S: f64 = 4_000.0;

/// Follows the active's counters until the load ends.
pub fn counters(cluster: &Cluster, workload: &Workload, clock: Clock) -> Counters {
    let ticks = |every: Seconds| {
        let moments = (0..).map(move |tick| f64::from(tick) * every);
        let moments = moments.take_while(|at| *at < workload.duration_s);
        let due = moments.filter(move |at| clock.now() < at + every).chain([workload.duration_s]);
        due.inspect(move |at| clock.sleep_until(*at))
    };
    let every = (workload.channels() as f64 / CHANNELS_SCRAPED_PER_S).max(1.0);
    thread::scope(|scope| {
        let scraped = scope.spawn(|| scrape(cluster, clock, ticks(every)));
        let mut counters = Counters::default();
        for _ in ticks(CPU_EVERY) {
            let usage = cluster.testbed.usage();
            for (name, time) in [(ON_CPU, usage.active_cpu), (IN_KERNEL, usage.active_kernel_cpu)] {
                time.inspect(|time| counters.note(name, clock.now(), time.as_secs_f64()));
            }
        }
        counters.0.extend(scraped.join().expect("the metrics are read").0);
        counters
    })
}

/// The node's counters start afresh in each epoch. These go on.
fn scrape(cluster: &Cluster, clock: Clock, ticks: impl Iterator<Item = Seconds>) -> Counters {
    let (mut counters, mut last) = (Counters::default(), HashMap::<String, (u64, f64)>::new());
    let mut last_at = f64::NEG_INFINITY;
    for _ in ticks {
        let epoch = cluster.testbed.epoch();
        let Some(text) = cluster.watch(epoch.host, "metrics") else { continue };
        let (at, since) = (clock.now(), last_at.max(clock.seconds(epoch.committed_by)));
        let is_wanted = |line: &&str| {
            [COMMITS, COMMITTING, HELD_UP, HELD_UP_FOR].iter().any(|it| line.starts_with(it))
        };
        for (name, value) in text.lines().filter(is_wanted).filter_map(|it| it.rsplit_once(' ')) {
            let Ok(value) = value.parse::<f64>() else { continue };
            let before = last.insert(name.into(), (epoch.epoch, value));
            let before = before.filter(|(of, _)| *of == epoch.epoch).map_or(0.0, |(_, it)| it);
            let total = counters.at(name, since);
            counters.note(name, since, total);
            counters.note(name, at, total + (value - before).max(0.0));
        }
        last_at = at;
    }
    counters
}

/// A line that the node logs for each phase of a takeover. Its times count from that one's start.
#[derive(Deserialize)]
struct Line {
    timestamp: String,
    phase: String,
    connections: usize,
    p50_ms: f64,
    p90_ms: f64,
    last_ms: f64,
    now_ms: f64,
}

/// The phases in all hosts' logs, in order.
pub fn logged_phases(cluster: &Cluster, clock: Clock) -> Vec<LoggedPhase> {
    let logs = Host::ALL.map(|host| cluster.testbed.log(host, Service::Node));
    let (wall, now) = (SystemTime::now(), clock.now());
    let phase = |line: &str| {
        let line: Line = serde_json::from_str(line).ok()?;
        let ago = wall.duration_since(humantime::parse_rfc3339(&line.timestamp).ok()?).ok()?;
        let began = now - ago.as_secs_f64() - line.now_ms / 1e3;
        let ends = [line.p50_ms, line.p90_ms, line.last_ms].map(|ms| began + ms / 1e3);
        Some(LoggedPhase { name: line.phase, connections: line.connections, began, ends })
    };
    let mut phases: Vec<_> = logs.iter().flat_map(|log| log.lines()).filter_map(phase).collect();
    phases.sort_by(|a, b| a.began.total_cmp(&b.began));
    phases
}
