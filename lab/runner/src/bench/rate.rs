//! The highest rate that the node sustains, and what happens at twice that.

use anyhow::Result;

use super::table;
use super::trial::{Draft, Second, Trial, Trials};
use crate::report::figure;
use crate::report::plot::Plot;
use crate::{Measure, Verdict};

const RAMP_S: f64 = 5.0;
/// The search ends when the rates that held and failed are this close.
const PRECISION: f64 = 1.1;
/// The step up or down until one rate has held and one has failed.
const STRIDE: f64 = 1.5;
const LOWEST_RATE: f64 = 10.0;

/// A rate holds if `capacity.toml` passes at it, with 98% of it completed.
#[derive(clap::Parser)]
pub struct Search {
    /// The numbers of cores to keep the node to
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8,16")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    cores: Vec<u16>,
    /// The first rate to try, in attempts a second
    #[arg(long, default_value_t = 600)]
    from: u32,
    /// How long each rate must hold
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

#[derive(clap::Args)]
pub struct Overload {
    /// The highest rate that holds, in attempts a second
    #[arg(long)]
    highest: u32,
    /// The number of cores to keep the node to
    #[arg(long)]
    cores: Option<u16>,
}

/// `capacity.toml` at another rate.
fn at_rate(trials: &Trials, rate: f64, seconds: u32) -> Result<Draft> {
    let (start, end, completed) = (rate / 10.0, RAMP_S + f64::from(seconds), rate * 0.98);
    let load = toml::toml! {
        duration_s = end
        phases = [
            { until_s = RAMP_S, rate_per_s = start, ramp_to_per_s = rate },
            { until_s = end, rate_per_s = rate },
        ]
    };
    Ok(Draft::read(trials, "capacity")?
        .with(load)
        .expecting(toml::toml!(completed_per_s = completed)))
}

/// The next rate to try, given the highest that held and the lowest that failed.
fn next_rate(first: f64, held: Option<f64>, failed: Option<f64>) -> Option<f64> {
    let rate = match (held, failed) {
        (None, None) => first,
        (Some(held), None) => held * STRIDE,
        (None, Some(failed)) => failed / STRIDE,
        (Some(held), Some(failed)) if failed / held > PRECISION => (held * failed).sqrt(),
        _ => return None,
    };
    Some(rate.round()).filter(|rate| *rate >= LOWEST_RATE)
}

impl Search {
    /// The table, and an overload of the most cores that the lab could still saturate twice over.
    pub fn run(self, trials: &Trials) -> Result<(String, Option<Overload>)> {
        let machine_cores = std::thread::available_parallelism()?.get();
        let (mut rows, mut found) = (Vec::new(), Vec::<(u16, f64)>::new());
        for &cores in self.cores.iter().filter(|cores| usize::from(**cores) <= machine_cores) {
            let first = found.last().map_or(self.from.into(), |(_, rate)| rate * STRIDE);
            let (mut held, mut failed) = (None::<(f64, Trial)>, None::<(f64, Trial)>);
            let rate_of = |trial: &Option<(f64, Trial)>| trial.as_ref().map(|(rate, _)| *rate);
            while let Some(rate) = next_rate(first, rate_of(&held), rate_of(&failed)) {
                let workload = at_rate(trials, rate, self.seconds)?;
                let trial = trials.run(&format!("rate-{cores}-{rate}"), &workload, Some(cores))?;
                let side = if trial.verdict == Verdict::Passed { &mut held } else { &mut failed };
                *side = Some((rate, trial));
            }
            let measured = |measure| figure(held.as_ref().and_then(|(_, t)| t.measured[&measure]));
            let by_lab = failed.as_ref().is_some_and(|(_, t)| t.verdict == Verdict::Invalid);
            rows.push(vec![
                cores.to_string(),
                figure(rate_of(&held)),
                measured(Measure::ThroughP99Ms),
                measured(Measure::NodeCpuMsPerAttempt),
                format!(
                    "{} ({})",
                    figure(rate_of(&failed)),
                    if by_lab { "the lab fell behind" } else { "a check failed" }
                ),
            ]);
            found.extend(rate_of(&held).map(|rate| (cores, rate)));
        }
        let points = found.iter().map(|(cores, rate)| (f64::from(*cores), *rate));
        let plot = Plot {
            title: "The highest rate that holds".into(),
            x_label: "the node's cores",
            y_label: "attempts a second",
            lines: vec![("rate".into(), points.collect())],
            ..Plot::default()
        };
        trials.plot("rate", plot)?;

        let highest = found.iter().map(|(_, rate)| *rate).fold(0.0, f64::max);
        let overload = found.iter().rfind(|(_, rate)| rate * 2.0 <= highest).or(found.first());
        let overload =
            overload.map(|&(cores, rate)| Overload { highest: rate as u32, cores: Some(cores) });
        let heading =
            "cores | attempts a second | through_p99_ms | node_cpu_ms_per_attempt | did not hold";
        Ok((table(heading, rows), overload))
    }
}

impl Overload {
    const SECONDS: u32 = 30;

    /// The node must stay safe, keep its lease, and complete nearly as much as at its best.
    pub fn run(self, trials: &Trials) -> Result<String> {
        let highest = f64::from(self.highest);
        let completed = highest * 0.8;
        let workload = at_rate(trials, highest * 2.0, Self::SECONDS)?
            .with(toml::toml!(drain_s = 120))
            .expecting(toml::toml! {
                completed_per_s = completed
                complete_share = 0
                through_p99_ms = inf
            });
        let trial = trials.run("overload", &workload, self.cores)?;
        let line = |name: &str, value: fn(&Second) -> f64| {
            (name.into(), (0..).map(f64::from).zip(trial.timeline.iter().map(value)).collect())
        };
        let plot = Plot {
            title: "Twice the highest rate".into(),
            x_label: "seconds",
            y_label: "payments a second",
            lines: vec![line("attempted", |s| s.attempted), line("completed", |s| s.completed)],
            ..Plot::default()
        };
        trials.plot("overload", plot)?;

        let mut row = vec![figure(self.cores.map(f64::from)), figure(Some(highest * 2.0))];
        let measures = [Measure::CompletedPerS, Measure::NodeRssMb, Measure::Takeovers];
        row.extend(measures.map(|measure| figure(trial.measured[&measure])));
        row.push(trial.verdict.to_string());
        Ok(table(
            "cores | offered | completed_per_s | node_rss_mb | takeovers | verdict",
            vec![row],
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_ends_just_below_the_limit() {
        for limit in [0.0, 50.0, 600.0, 7_000.0] {
            let (mut held, mut failed) = (None, None);
            while let Some(rate) = next_rate(600.0, held, failed) {
                *(if rate <= limit { &mut held } else { &mut failed }) = Some(rate);
            }
            assert!(
                (limit / PRECISION..=limit).contains(&held.unwrap_or(0.0)),
                "{limit}: {held:?}"
            );
        }
    }
}
