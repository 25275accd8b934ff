//! The benchmarks. Each is a series of ordinary runs, whose workload files and reports are kept.

mod rate;
mod soak;
mod takeovers;
mod trial;

use std::path::PathBuf;

use anyhow::Result;

use self::trial::{Draft, Trials};
use crate::Measure;
use crate::report::figure;

/// The workloads that have a target for speed or size.
const SPEED_WORKLOADS: [&str; 8] = [
    "peak",
    "crash",
    "handover",
    "host-loss",
    "refusing-peers",
    "store-stalls",
    "capacity",
    "fleet",
];

/// Measure the node. The figures are printed last, as Markdown tables
#[derive(clap::Args)]
pub struct Args {
    /// Where workload files, reports and plots go
    #[arg(long, value_name = "FOLDER", default_value = "target/bench", global = true)]
    out: PathBuf,
    /// Where the workloads are
    #[arg(long, value_name = "FOLDER", default_value = "workloads", global = true)]
    workloads: PathBuf,
    /// An option for each `picket-lab run`, such as --with=--other-node=FILE
    #[arg(long, value_name = "OPTION", global = true)]
    with: Vec<String>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// All of the below but the soak, with their defaults. Takes about an hour
    All,
    /// Run workloads as they are [default: those with a target for speed or size]
    Workloads {
        /// Their names, without `.toml`
        names: Vec<String>,
    },
    /// Search for the highest rate that holds, by the node's cores
    Rate(rate::Search),
    /// Offer twice the highest rate
    Overload(rate::Overload),
    /// Repeat a workload's first fault, for the median and the worst outage
    Takeovers(takeovers::Series),
    /// Forward ten million payments, with a crash early and late. Takes 40 minutes
    Soak(soak::Soak),
}

/// Runs a benchmark. A missed target is a figure, not an error.
pub fn bench(args: Args) -> Result<()> {
    let trials = Trials { out: args.out, workloads: args.workloads, options: args.with };
    std::fs::create_dir_all(&trials.out)?;
    let tables = match args.benchmark {
        Benchmark::Workloads { names } => vec![workloads(&trials, names)?],
        Benchmark::Rate(search) => vec![search.run(&trials)?.0],
        Benchmark::Overload(overload) => vec![overload.run(&trials)?],
        Benchmark::Takeovers(series) => vec![series.run(&trials)?],
        Benchmark::Soak(soak) => vec![soak.run(&trials)?],
        Benchmark::All => {
            let fixed = workloads(&trials, Vec::new())?;
            let takeovers = defaults::<takeovers::Series>().run(&trials)?;
            let (rates, overload) = defaults::<rate::Search>().run(&trials)?;
            let overload = overload.map(|overload| overload.run(&trials)).transpose()?;
            [fixed, takeovers, rates].into_iter().chain(overload).collect()
        }
    };
    println!("\nReports and plots are in {}.\n\n{}", trials.out.display(), tables.join("\n"));
    Ok(())
}

fn defaults<T: clap::Parser>() -> T {
    T::parse_from(["picket-lab"])
}

fn workloads(trials: &Trials, mut names: Vec<String>) -> Result<String> {
    const COLUMNS: [Measure; 9] = [
        Measure::FirstForwardS,
        Measure::ResumeP99S,
        Measure::FailedByNode,
        Measure::Takeovers,
        Measure::ThroughP50Ms,
        Measure::ThroughP99Ms,
        Measure::CompletedPerS,
        Measure::NodeCpuMsPerAttempt,
        Measure::NodeRssMb,
    ];
    if names.is_empty() {
        names = SPEED_WORKLOADS.map(String::from).into();
    }
    let mut rows = Vec::new();
    for name in names {
        let trial = trials.run(&name, &Draft::read(trials, &name)?, None)?;
        let figures = COLUMNS.map(|measure| figure(trial.measured[&measure]));
        rows.push([name, trial.verdict.to_string()].into_iter().chain(figures).collect());
    }
    let heading = COLUMNS.map(|measure| measure.to_string()).join(" | ");
    Ok(table(&format!("workload | verdict | {heading}"), rows))
}

/// A Markdown table. The `heading` has its cells joined already.
fn table(heading: &str, rows: Vec<Vec<String>>) -> String {
    let rule = "---|".repeat(heading.split('|').count());
    let rows: String = rows.iter().map(|row| format!("| {} |\n", row.join(" | "))).collect();
    format!("| {heading} |\n|{rule}\n{rows}")
}
