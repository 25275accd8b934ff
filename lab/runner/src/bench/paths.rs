//! The paths that no workload file times, and what each costs the other peers.

use anyhow::{Context, Result};
use clap::ValueEnum;

use super::trial::{Draft, Trial, Trials};
use super::{Act, names, table};
use crate::report::figure;
use crate::{Measure, Seconds};

const LENGTH: Seconds = 15.0;
const PEAK_RATE: f64 = 400.0;
const COLUMNS: [Measure; 6] = [
    Measure::ThroughP50Ms,
    Measure::ThroughP99Ms,
    Measure::CompletedPerS,
    Measure::FailedByNode,
    Measure::NodeCpuMsPerAttempt,
    Measure::NodeRssMb,
];

/// `peak.toml`'s load alone, and beside each kind of trouble. The figures are the other peers'.
pub fn neighbours(trials: &Trials) -> Result<String> {
    let peak = || Draft::read(trials, "peak").map(|peak| peak.steady(PEAK_RATE, LENGTH));
    let row = |name: &str, trial: &Trial, note: Option<&String>| {
        let last = vec![trial.outcome(), note.cloned().unwrap_or_default()];
        [vec![name.into()], trial.figures(&COLUMNS), last].concat()
    };
    let mut rows = vec![row("nothing", &trials.run("beside-nothing", &peak()?, None)?, None)];
    for act in Act::value_variants() {
        let trial = trials.with("--beside", act).run(&format!("beside-{act}"), &peak()?, None)?;
        rows.push(row(&act.to_string(), &trial, trial.notes.last()));
    }
    let slow = with_slow_reader(peak()?).context("peak.toml's peers have no receive_weight")?;
    rows.push(row("slow-reader", &trials.run("beside-slow-reader", &slow, None)?, None));
    Ok(table(&format!("beside | {} | verdict | the act itself", names(&COLUMNS)), rows))
}

/// Adds a peer that is sent a tenth of all payments, and reads about one of them a second.
fn with_slow_reader(mut workload: Draft) -> Option<Draft> {
    let classes = workload.0.get_mut("peers")?.as_array_mut()?;
    let mut slow = classes.first()?.as_table()?.clone();
    for class in classes.iter_mut() {
        let weight = class.get_mut("receive_weight")?;
        *weight = (weight.as_float()? * 0.9).into();
    }
    slow.extend(toml::toml! {
        class = "slow"
        count = 1
        channels = 1
        send_weight = 0
        receive_weight = 0.1
        slow_read = { share = 1, bytes_per_s = 2_000 }
    });
    classes.push(slow.into());
    Some(workload)
}

pub fn small_and_large(trials: &Trials) -> Result<String> {
    Ok(format!("{}\n{}", cold_starts(trials)?, hot_channel(trials)?))
}

/// All three instances are killed, so a new process reads the whole log.
fn cold_starts(trials: &Trials) -> Result<String> {
    let mut rows = Vec::new();
    for (name, scale, kill_at) in [("small", 0.01, 3.0), ("large", 1.0, LENGTH)] {
        let faults = toml::toml! {
            faults = [
                { at_s = kill_at, target = "active", action = "kill", for_s = 1 },
                { at_s = kill_at, target = "standby", action = "kill", for_s = 1 },
                { at_s = kill_at, target = "standby", action = "kill", for_s = 1 },
            ]
        };
        let workload = Draft::read(trials, "crash")?.steady(PEAK_RATE, kill_at + 6.0).with(faults);
        let limits = toml::toml! { takeovers = 1 first_forward_s = 10 resume_p99_s = 10 };
        let (name, trials) = (format!("cold-start-{name}"), trials.with("--scale", scale));
        let trial = trials.run(&name, &workload.expecting(limits), None)?;
        let kill = trial.faults.first().context("no instance was killed")?;
        let epoch = kill.takeovers_after_s.first().map(|after| kill.struck_s + after);
        let times =
            [epoch.map(|at| at - kill.clock_start_s), kill.first_forward_s, kill.resume_p99_s];
        let channels = vec![trial.run.channels.to_string()];
        rows.push([channels, times.map(figure).into(), vec![trial.outcome()]].concat());
    }
    let heading = "cold start with channels | seconds to the epoch | first_forward_s | \
        resume_p99_s | verdict";
    Ok(table(heading, rows))
}

/// Every payment leaves by one channel. Its waits have no target.
fn hot_channel(trials: &Trials) -> Result<String> {
    let mut rows = Vec::new();
    for rate in [100.0, 1_000.0] {
        let hot = toml::toml! {
            popularity = { hot_set = { side = "out", share = 1, channels = 1, class = "hub" } }
            payments = { amount_sat = { fixed = 1_000 }, fail_share = 0.3, probe_share = 0.15 }
        };
        let workload = Draft::read(trials, "peak")?.steady(rate, LENGTH).with(hot);
        let limits = toml::toml! { through_p50_ms = inf through_p99_ms = inf };
        let trial =
            trials.run(&format!("hot-channel-{rate}"), &workload.expecting(limits), None)?;
        rows.push(
            [vec![rate.to_string()], trial.figures(&COLUMNS), vec![trial.outcome()]].concat(),
        );
    }
    Ok(table(&format!("offered to one channel | {} | verdict", names(&COLUMNS)), rows))
}
