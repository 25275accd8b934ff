//! Runs seeds of the simulation, or replays one with a trace.

use std::process::ExitCode;

use clap::Parser;
use picket_sim::Workload;

/// Run the cluster in a deterministic simulation with faults
#[derive(Parser)]
struct Args {
    /// What the node and its peers do
    workload: Workload,
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many seeds to run
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Print each fault, each commit and what the instances log
    #[arg(long, conflicts_with = "count")]
    trace: bool,
}

fn main() -> ExitCode {
    let args = Args::parse();
    if args.trace {
        tracing_subscriber::fmt().without_time().with_target(false).with_ansi(false).init();
    }
    match picket_sim::run(args.workload, args.seed..args.seed.saturating_add(args.count)) {
        Ok(coverage) => {
            coverage.counts.iter().for_each(|(what, count)| println!("{count:>12} {what}"));
            println!("{} seeds kept every promise", args.count);
            ExitCode::SUCCESS
        }
        Err(failure) => {
            println!("{failure}; replay it with --seed {} --trace", failure.seed);
            ExitCode::FAILURE
        }
    }
}
