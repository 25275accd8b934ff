//! The benchmarks. Each is a series of ordinary runs, whose workload files and reports are kept.

mod acts;
mod age;
mod all;
mod graph;
mod guests;
mod paths;
mod rate;
mod relaying;
mod soak;
mod takeovers;
mod trial;

use std::path::PathBuf;

use anyhow::Result;

pub use self::acts::Act;
pub use self::all::speed_workloads;
use self::trial::{Draft, Trials};
use crate::Measure;
use crate::report::figure;

/// Measure the node. The figures are printed as Markdown tables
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
    /// Make each run with this `picket-lab`, such as an earlier release's [default: this one]
    #[arg(long, value_name = "FILE", global = true)]
    lab: Option<PathBuf>,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Every figure of docs/performance.md, or some parts of them. Takes about two hours on 32 cores
    All(all::All),
    /// Run workloads as they are [default: those with a target for speed or size]
    Workloads {
        /// Their names, without `.toml`
        names: Vec<String>,
    },
    /// Search for the highest rate that holds, by the node's cores
    Rate(rate::Search),
    /// Offer twice the highest rate
    Overload(rate::Overload),
    /// Repeat each kind of takeover, for the median and the worst outage
    Takeovers(takeovers::Series),
    /// Time the other peers' payments beside a flooding peer, a slow reader and the like
    Neighbours,
    /// Time a cold start and a single hot channel, small and large
    Paths,
    /// Time a start, a blank machine, a penalty and a query, with no history and with two long ones
    Age(age::Sizes),
    /// Forward ten million payments, with a crash early and late. Takes 40 minutes
    Soak(soak::Soak),
}

/// Runs a benchmark. A missed target is a figure, not an error.
pub fn bench(args: Args) -> Result<()> {
    let lab = args.lab.map_or_else(std::env::current_exe, Ok)?;
    let trials = Trials { lab, out: args.out, workloads: args.workloads, options: args.with };
    std::fs::create_dir_all(&trials.out)?;
    let tables = match args.benchmark {
        Benchmark::Workloads { names } if names.is_empty() => {
            workloads(&trials, &speed_workloads())
        }
        Benchmark::Workloads { names } => workloads(&trials, &names),
        Benchmark::Rate(search) => search.run(&trials),
        Benchmark::Overload(overload) => overload.run(&trials),
        Benchmark::Takeovers(series) => series.run(&trials),
        Benchmark::Neighbours => paths::neighbours(&trials),
        Benchmark::Paths => paths::small_and_large(&trials),
        Benchmark::Age(sizes) => sizes.run(),
        Benchmark::Soak(soak) => soak.run(&trials),
        Benchmark::All(all) => return all.run(&trials),
    }?;
    println!("\nReports and plots are in {}.\n\n{tables}", trials.out.display());
    Ok(())
}

fn workloads(trials: &Trials, files: &[impl AsRef<str>]) -> Result<String> {
    const COLUMNS: [Measure; 17] = [
        Measure::FirstForwardS,
        Measure::ResumeP99S,
        Measure::PaymentsP50S,
        Measure::PaymentsP99S,
        Measure::PaymentsOver10S,
        Measure::OutageP50S,
        Measure::OutageP99S,
        Measure::OutageElsewhereP50S,
        Measure::ConnectionsEndedShare,
        Measure::FailedByNode,
        Measure::Takeovers,
        Measure::ThroughP50Ms,
        Measure::ThroughP99Ms,
        Measure::CompletedPerS,
        Measure::NodeCpuMsPerAttempt,
        Measure::NodeRssMb,
        Measure::StoreMb,
    ];
    let mut rows = Vec::new();
    for name in files.iter().map(AsRef::as_ref) {
        let trial = trials.run(name, &Draft::read(trials, name)?, None)?;
        let costs = [
            trial.run.own_through_ms.p99,
            trial.run.node_cpu_to_crypto_floor,
            trial.run.store_bytes_per_attempt,
            trial.run.store_framing_bytes_per_attempt,
        ];
        let verdict = vec![name.into(), trial.outcome()];
        rows.push([verdict, trial.figures(&COLUMNS), costs.map(figure).into()].concat());
    }
    let costs =
        "own p99 ms | times the floor | store_bytes_per_attempt | store_framing_bytes_per_attempt";
    Ok(table(&format!("workload | verdict | {} | {costs}", names(&COLUMNS)), rows))
}

/// The measures' names, as cells of a heading.
fn names(measures: &[Measure]) -> String {
    measures.iter().map(Measure::to_string).collect::<Vec<_>>().join(" | ")
}

/// A Markdown table. The `heading` has its cells joined already.
fn table(heading: &str, rows: Vec<Vec<String>>) -> String {
    let rule = "---|".repeat(heading.split('|').count());
    let rows: String = rows.iter().map(|row| format!("| {} |\n", row.join(" | "))).collect();
    format!("| {heading} |\n|{rule}\n{rows}")
}
