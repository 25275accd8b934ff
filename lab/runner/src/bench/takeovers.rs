//! Many takeovers of one kind, in one run.

use std::thread;

use anyhow::Result;
use clap::ValueEnum;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::table;
use super::trial::{Draft, Outage, Trials};
use crate::judge::percentile;
use crate::report::figure;
use crate::report::plot::Plot;
use crate::{Measure, Seconds};

/// The calm before the first fault, so that some payments are undisturbed.
const CALM: Seconds = 8.0;
/// How long each fault lasts. The takeover is over by then.
const FAULT: Seconds = 3.0;
/// A series has at least so many cores to itself: one for each of the node's workers.
const CORES: usize = 16;

#[derive(Clone, Copy, ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Kind {
    HostLoss,
    Crash,
    Freeze,
    Handover,
}

#[derive(clap::Parser)]
pub struct Series {
    /// What happens to the active
    #[arg(default_values = ["host-loss", "crash", "freeze", "handover"])]
    kinds: Vec<Kind>,
    /// The workload that gives the peers and the load, without `.toml`
    #[arg(long, value_name = "NAME", default_value = "host-loss")]
    workload: String,
    /// Whether the cluster has a floating address
    #[arg(long, value_name = "BOOL", value_delimiter = ',', default_value = "true,false")]
    floating: Vec<bool>,
    /// Takeovers of each kind
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    count: u32,
    /// Seconds from the end of one fault to the start of the next
    #[arg(long, default_value_t = 5)]
    rest: u32,
}

impl Series {
    pub fn run(self, trials: &Trials) -> Result<String> {
        const TIMES: [fn(&Outage) -> Option<Seconds>; 5] = [
            |fault| fault.first_forward_s,
            |fault| fault.resume_p99_s,
            |fault| fault.added_wait_s.p50,
            |fault| fault.added_wait_s.p99,
            |fault| fault.outage_s,
        ];
        let (mut rows, mut lines) = (Vec::new(), Vec::new());
        let series =
            self.kinds.iter().flat_map(|&kind| self.floating.iter().map(move |&it| (kind, it)));
        let run = |&(kind, floating): &(Kind, bool)| {
            let name = format!("{kind}{}", if floating { "-floating" } else { "" });
            let workload = self.repeat(Draft::read(trials, &self.workload)?, kind, floating);
            trials.run(&format!("takeovers-{name}"), &workload, None).map(|trial| (name, trial))
        };
        for (name, trial) in side_by_side(&series.collect::<Vec<_>>(), run)? {
            let all = TIMES.map(|time| {
                let times = trial.faults.iter().map(|fault| time(fault).unwrap_or(f64::INFINITY));
                let mut times: Vec<Seconds> = times.collect();
                times.sort_by(f64::total_cmp);
                times
            });
            let finite = all[0].iter().copied().filter(|time| time.is_finite());
            lines.push((name.clone(), (1..).map(f64::from).zip(finite).collect()));

            let mut row = vec![name, trial.outcome()];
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
        let heading = "kind | verdict | takeovers | failed_by_node | \
            first_forward_s (median / worst) | resume_p99_s | outage_p50_s | outage_p99_s | \
            longest without a settlement";
        Ok(table(heading, rows))
    }

    /// The workload at its first phase's rate, judged by the promised 10 s.
    fn repeat(&self, workload: Draft, kind: Kind, floating: bool) -> Draft {
        let (target, action, length) = match kind {
            Kind::HostLoss => ("active_host", "power_loss", Some(FAULT)),
            Kind::Crash => ("active", "kill", Some(FAULT)),
            Kind::Freeze => ("active", "freeze", Some(FAULT)),
            Kind::Handover => ("active", "handover", None),
        };
        let (count, period) = (self.count, length.unwrap_or(0.0) + f64::from(self.rest));
        let faults = (0..count).map(|n| {
            let at_s = CALM + f64::from(n) * period;
            let mut fault = toml::toml! {
                at_s = at_s
                target = target
                action = action
            };
            fault.extend(length.map(|length| ("for_s".into(), length.into())));
            fault
        });
        let faults: Vec<_> = faults.collect();
        let rate = workload.0["phases"][0]["rate_per_s"].clone().try_into();
        let repeated = toml::toml! {
            floating_address = floating
            faults = faults
            drain_s = 90
        };
        let limits = toml::toml! {
            takeovers = count
            first_forward_s = 10
            resume_p99_s = 10
        };
        let end = CALM + f64::from(count) * period;
        workload.steady(rate.expect("the file was checked"), end).with(repeated).expecting(limits)
    }
}

/// Does as many `jobs` at a time as there are shares of [`CORES`]. What a job starts keeps to its share.
fn side_by_side<J: Sync, T: Send>(
    jobs: &[J],
    run: impl Fn(&J) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let allowed = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let shares = (cores.len() / CORES).max(1);
    let run_on = |job, cores: &[usize]| {
        let mut share = CpuSet::new();
        cores.iter().for_each(|&core| share.set(core));
        sched_setaffinity(None, &share)?;
        run(job)
    };
    let round = |jobs| {
        thread::scope(|scope| {
            let started = std::iter::zip(jobs, cores.chunks(cores.len() / shares))
                .map(|(job, cores)| scope.spawn(move || run_on(job, cores)));
            let started: Vec<_> = started.collect();
            Vec::from_iter(started.into_iter().map(|job| job.join().expect("it does not panic")))
        })
    };
    jobs.chunks(shares).flat_map(round).collect()
}
