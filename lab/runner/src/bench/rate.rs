//! The highest rate that the node sustains, and what happens at twice that.

use anyhow::Result;

use super::trial::{Draft, Second, Trials};
use super::{names, table};
use crate::load::arrivals;
use crate::report::figure;
use crate::report::plot::Plot;
use crate::{Measure, Verdict};

const RAMP_S: f64 = 5.0;
/// The search ends when the rates that held and failed are this close.
const PRECISION: f64 = 1.1;
/// The first step from a guess. One that is right within this takes two trials.
const STRIDE: f64 = 1.09;
/// What the second core is guessed to multiply the rate by.
const FIRST_GROWTH: f64 = 1.9;
const LOWEST_RATE: f64 = 10.0;

/// A rate holds if `capacity.toml` passes at it, with 98% of what was offered completed.
#[derive(clap::Parser)]
pub struct Search {
    /// The numbers of cores to keep the node to
    #[arg(long, value_delimiter = ',', default_value = "1,2,4,8,16")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    cores: Vec<u16>,
    /// The first rate to try, in attempts a second. Later searches carry on from the last results
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(10..))]
    from: u32,
    /// How long each rate must hold
    #[arg(long, default_value_t = 20)]
    seconds: u32,
}

/// The highest rate that held, for each number of cores at which one did.
#[derive(Default)]
struct Curve(Vec<(u16, f64)>);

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
    let (start, end) = (rate / 10.0, RAMP_S + f64::from(seconds));
    let load = toml::toml! {
        duration_s = end
        phases = [
            { until_s = RAMP_S, rate_per_s = start, ramp_to_per_s = rate },
            { until_s = end, rate_per_s = rate },
        ]
    };
    let workload = Draft::read(trials, "capacity")?.with(load);
    // Of the arrivals as drawn: at a low rate, chance alone moves their number by over 2%.
    let arrivals = arrivals::schedule(&workload.0.to_string().parse()?);
    let offered = arrivals.iter().filter(|arrival| arrival.at >= RAMP_S).count();
    let completed = 0.98 * offered as f64 / f64::from(seconds);
    Ok(workload.expecting(toml::toml!(completed_per_s = completed)))
}

/// The next rate to try, given the highest that held and the lowest that failed.
fn next_rate(first: f64, held: Option<f64>, failed: Option<f64>) -> Option<f64> {
    let rate = match (held, failed) {
        (None, None) => first,
        // The further from the guess, the longer the step.
        (Some(held), None) => held * (STRIDE * held / first).min(2.0),
        (None, Some(failed)) => failed / (STRIDE * first / failed).min(2.0),
        (Some(held), Some(failed)) if failed / held > PRECISION => (held * failed).sqrt(),
        _ => return None,
    };
    Some(rate.round()).filter(|rate| *rate >= LOWEST_RATE)
}

impl Search {
    /// The tables of the highest rates and of every trial.
    pub fn run(self, trials: &Trials) -> Result<String> {
        const COLUMNS: [Measure; 4] = [
            Measure::ThroughP50Ms,
            Measure::ThroughP99Ms,
            Measure::CompletedPerS,
            Measure::NodeCpuMsPerAttempt,
        ];
        let machine_cores = std::thread::available_parallelism()?.get();
        let (mut highest, mut rows, mut curve) = (Vec::new(), Vec::new(), Curve::default());
        for &cores in self.cores.iter().filter(|cores| usize::from(**cores) <= machine_cores) {
            let first = curve.guess().unwrap_or(self.from.into());
            let (mut held, mut failed) = (None, None);
            while let Some(rate) = next_rate(first, held, failed) {
                let workload = at_rate(trials, rate, self.seconds)?;
                let trial = trials.run(&format!("rate-{cores}-{rate}"), &workload, Some(cores))?;
                *(if trial.verdict == Verdict::Passed { &mut held } else { &mut failed }) =
                    Some(rate);
                let floor = figure(trial.run.node_cpu_to_crypto_floor);
                let asked = vec![cores.to_string(), rate.to_string()];
                rows.push([asked, trial.figures(&COLUMNS), vec![floor, trial.outcome()]].concat());
            }
            highest.push(vec![cores.to_string(), figure(held), figure(failed)]);
            curve.0.extend(held.map(|rate| (cores, rate)));
        }
        curve.plot(trials)?;
        let heading = format!("cores | offered | {} | times the floor | verdict", names(&COLUMNS));
        let highest = table("cores | highest rate that held | lowest that did not", highest);
        Ok(format!("{highest}\n{}", table(&heading, rows)))
    }
}

impl Curve {
    /// The rate with twice the cores, if it grows as it last did.
    fn guess(&self) -> Option<f64> {
        match self.0[..] {
            [.., (_, before), (_, last)] => Some(last * (last / before).clamp(1.0, 2.0)),
            _ => self.0.last().map(|(_, rate)| rate * FIRST_GROWTH),
        }
    }

    fn plot(&self, trials: &Trials) -> Result<()> {
        let points = self.0.iter().map(|&(cores, rate)| (cores.into(), rate)).collect();
        let plot = Plot {
            title: "The highest rate that holds".into(),
            x_label: "the node's cores",
            y_label: "attempts a second",
            lines: vec![("rate".into(), points)],
            rising: true,
            ..Plot::default()
        };
        trials.plot("rate", plot)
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

        let measures = [
            Measure::CompletedPerS,
            Measure::ThroughP99Ms,
            Measure::FailedByNode,
            Measure::NodeRssMb,
            Measure::Takeovers,
        ];
        let asked = vec![figure(self.cores.map(f64::from)), figure(Some(highest * 2.0))];
        let row = [asked, trial.figures(&measures), vec![trial.outcome()]].concat();
        Ok(table(&format!("cores | offered | {} | verdict", names(&measures)), vec![row]))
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

    #[test]
    fn a_good_guess_takes_two_trials() {
        for first in [80.0, 450.0, 4_000.0] {
            let above = next_rate(first, Some(first), None);
            assert_eq!(next_rate(first, Some(first), above), None);
            let below = next_rate(first, None, Some(first));
            assert_eq!(next_rate(first, below, Some(first)), None);
        }
    }
}
