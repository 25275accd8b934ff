//! Many takeovers of one kind, in one run.

use anyhow::{Context, Result};

use super::table;
use super::trial::{Draft, Outage, Trials};
use crate::judge::percentile;
use crate::report::figure;
use crate::report::plot::Plot;
use crate::{Measure, Seconds};

/// The calm before the first fault, so that some payments are undisturbed.
const CALM: Seconds = 8.0;

#[derive(clap::Parser)]
pub struct Series {
    /// The workloads' names, without `.toml`
    #[arg(default_values = ["host-loss", "crash", "handover", "refusing-peers"])]
    names: Vec<String>,
    /// Takeovers of each kind
    #[arg(long, default_value_t = 21, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Seconds from the end of one fault to the start of the next
    #[arg(long, default_value_t = 5)]
    rest: u32,
}

impl Series {
    pub fn run(self, trials: &Trials) -> Result<String> {
        let (mut rows, mut lines) = (Vec::new(), Vec::new());
        for name in &self.names {
            let workload = self.repeat(Draft::read(trials, name)?);
            let workload = workload.with_context(|| format!("{name} has no fault to repeat"))?;
            let trial = trials.run(&format!("takeovers-{name}"), &workload, None)?;
            let sorted = |time: fn(&Outage) -> Option<Seconds>| {
                let times = trial.faults.iter().map(|fault| time(fault).unwrap_or(f64::INFINITY));
                let mut times: Vec<Seconds> = times.collect();
                times.sort_by(f64::total_cmp);
                times
            };
            let all =
                [sorted(|f| f.first_forward_s), sorted(|f| f.resume_p99_s), sorted(|f| f.outage_s)];
            let finite = all[0].iter().copied().filter(|time| time.is_finite());
            lines.push((name.clone(), (1..).map(f64::from).zip(finite).collect()));

            let mut row = vec![name.clone(), trial.outcome()];
            row.extend(trial.figures(&[Measure::Takeovers, Measure::FailedByNode]));
            row.extend(all.map(|mut times| {
                [0.5, 1.0].map(|share| figure(percentile(&mut times, share))).join(" / ")
            }));
            rows.push(row);
        }
        let plot = Plot {
            title: "From the fault to the first forward".into(),
            x_label: "takeovers, from the fastest to the slowest",
            y_label: "seconds",
            lines,
            rising: true,
            ..Plot::default()
        };
        trials.plot("takeovers", plot)?;
        let heading = "workload | verdict | takeovers | failed_by_node | \
            first_forward_s (median / worst) | resume_p99_s | outage_s";
        Ok(table(heading, rows))
    }

    fn repeat(&self, workload: Draft) -> Option<Draft> {
        let first = |key: &str| workload.0.get(key)?.get(0)?.as_table().cloned();
        let (fault, mut phase) = (first("faults")?, first("phases")?);
        let length = fault.get("for_s").and_then(|length| length.clone().try_into().ok());
        let period = length.unwrap_or(0.0) + f64::from(self.rest);
        let faults: Vec<toml::Table> = (0..self.count)
            .map(|n| {
                let mut fault = fault.clone();
                fault.insert("at_s".into(), (CALM + f64::from(n) * period).into());
                fault
            })
            .collect();
        let (count, end) = (self.count, CALM + f64::from(self.count) * period);
        phase.insert("until_s".into(), end.into());
        let phases = vec![phase];
        let repeated = toml::toml! {
            duration_s = end
            phases = phases
            faults = faults
        };
        Some(workload.with(repeated).expecting(toml::toml!(takeovers = count)))
    }
}
