//! One long run, to see whether anything grows or slows with the node's history.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use picket_config::Config;
use picket_testbed::Usage;

use super::table;
use super::trial::{Draft, Trial, Trials};
use crate::report::figure;
use crate::{Cluster, Options, Seconds, Workload};

/// The first crash comes after this many attempts.
const EARLY: f64 = 100_000.0;
/// From each crash until the sizes are read, so that they include its takeover.
const RECOVERY: Seconds = 15.0;
/// The stretches that the run is reported in, after the one with the first crash.
const STRETCHES: u32 = 10;

#[derive(Parser)]
pub struct Soak {
    /// The least number of attempts
    #[arg(long, default_value_t = 10_000_000)]
    attempts: u32,
    /// Attempts a second
    #[arg(long, default_value_t = 4_200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
}

/// The options that `--with` passes.
#[derive(Parser)]
struct With {
    #[command(flatten)]
    options: Options,
}

/// What the cluster had used by the end of a stretch.
#[derive(Clone, Copy, Debug)]
struct Reading {
    second: usize,
    usage: Usage,
    history_bytes: u64,
}

impl Soak {
    /// Runs in this process, unlike the other benchmarks, to read the sizes as the load goes on.
    pub fn run(self, trials: &Trials) -> Result<String> {
        let options = With::try_parse_from([String::new()].iter().chain(&trials.options))?.options;
        let rate = f64::from(self.rate);
        // Arrivals are random, so the run leaves five standard deviations to spare.
        let attempts = f64::from(self.attempts) + 5.0 * f64::from(self.attempts).sqrt();
        let (first, end) = ((EARLY / rate).ceil(), (attempts / rate).ceil());
        let later = end - first - RECOVERY;
        ensure!(later >= 2.0 * RECOVERY, "{} attempts are too few for two crashes", self.attempts);
        let text = workload(Draft::read(trials, "soak")?, rate, [first, end - RECOVERY], end);
        let workload: Workload = text.parse()?;

        picket_testbed::enter()?;
        fs::write(trials.out.join("soak.toml"), text)?;
        let shares = (0..=STRETCHES).map(|stretch| f64::from(stretch) / f64::from(STRETCHES));
        let ends = shares.map(|share| (first + RECOVERY + share * later) as usize);
        let mut readings = Vec::new();
        let report = crate::run_beside(&workload, &options, |cluster, start| {
            readings.extend([0].into_iter().chain(ends).map(|at| read(cluster, start, at)));
        });
        report.write(&trials.out.join("soak.json"))?;
        println!("{report}");
        ensure!(report.run.attempts > 0, "the soak was not run");
        let trial = serde_json::from_value(serde_json::to_value(report)?)?;
        Ok(format!("{}\n{}", stretches(&trial, &readings), crashes(&trial)))
    }
}

fn workload(mix: Draft, rate: f64, crashes: [Seconds; 2], end: Seconds) -> String {
    let [early, late] = crashes;
    let schedule = toml::toml! {
        duration_s = end
        phases = [{ until_s = end, rate_per_s = rate }]
        faults = [
            { at_s = early, target = "active", action = "kill", for_s = 4 },
            { at_s = late, target = "active", action = "kill", for_s = 4 },
        ]
    };
    mix.with(schedule).0.to_string()
}

/// Waits for that second of the load. Prints the reading too, in case the run does not end.
fn read(cluster: &Cluster, start: Instant, second: usize) -> Reading {
    sleep((start + Duration::from_secs(second as u64)).saturating_duration_since(Instant::now()));
    let testbed = &cluster.testbed;
    let config = Config::load(&testbed.config_path(testbed.active())).expect("the lab wrote it");
    // There is no folder until the first segment is sealed.
    let segments = fs::read_dir(config.node_dir().join("history")).into_iter().flatten();
    let history_bytes = segments.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let reading = Reading { second, usage: testbed.usage(), history_bytes };
    println!("{reading:?}");
    reading
}

fn attempts_before(trial: &Trial, second: usize) -> f64 {
    trial.timeline.iter().take(second).map(|second| second.attempted).sum()
}

fn stretches(trial: &Trial, readings: &[Reading]) -> String {
    let row = |[from, to]: &[Reading; 2]| {
        let seconds = &trial.timeline[from.second..to.second];
        let completed: f64 = seconds.iter().map(|second| second.completed).sum();
        let so_far = attempts_before(trial, to.second);
        let attempts = so_far - attempts_before(trial, from.second);
        let cpu = to.usage.active_cpu.zip(from.usage.active_cpu).map(|(to, from)| to - from);
        let figures = [
            Some(so_far),
            Some(completed / seconds.len() as f64),
            cpu.map(|cpu| cpu.as_secs_f64() * 1e3 / attempts),
            to.usage.peak_rss_bytes.map(|bytes| bytes as f64 / 1e6),
            Some(to.usage.peak_store_bytes as f64 / 1e6),
            Some((to.usage.log_bytes - from.usage.log_bytes) as f64 / attempts),
            Some(to.history_bytes as f64 / so_far),
        ];
        figures.map(figure).into()
    };
    let heading = "attempts so far | completed_per_s | node_cpu_ms_per_attempt | \
        node_rss_mb so far | store_mb so far | store_bytes_per_attempt | \
        history bytes an attempt so far";
    table(heading, readings.array_windows().map(row).collect())
}

fn crashes(trial: &Trial) -> String {
    let rows = trial.faults.iter().map(|crash| {
        let attempts = Some(attempts_before(trial, crash.struck_s as usize));
        [attempts, crash.first_forward_s, crash.resume_p99_s, crash.outage_s].map(figure).into()
    });
    table("crash after attempts | first_forward_s | resume_p99_s | outage_s", rows.collect())
}
