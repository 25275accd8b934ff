//! The `picket-lab` command.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow};
use clap::Parser;
use picket_lab::bench::Act;
use picket_lab::{Options, Report, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a Picket cluster under load and faults, and judges what its peers and chain saw
#[derive(Parser)]
#[command(name = "picket-lab", version)]
enum Command {
    /// Run one workload. Exits with 0 if it passed, 1 if it failed, 2 if invalid or not run
    Run(Box<RunArgs>),
    /// Judge a run by the reports of all its parts. Exits as `run` does
    Merge {
        /// What each `run --part` wrote
        #[arg(value_name = "PART.json", required = true)]
        parts: Vec<PathBuf>,
        /// Write the report here as JSON, and a page with plots beside it
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    /// Open 4,000 channels, forward 400 payments a second, kill and freeze the active, and judge
    Demo {
        /// Write the report here as JSON, and a page with plots beside it
        #[arg(long, value_name = "FILE")]
        report: Option<PathBuf>,
    },
    Bench(picket_lab::bench::Args),
    /// Say at what size the demo and the tests run on this machine
    Scale,
    /// Serve a simulated chain over bitcoind's JSON-RPC
    Chain(picket_simchain::Args),
}

#[derive(clap::Args)]
struct RunArgs {
    /// The workload file
    workload: PathBuf,
    /// Write the report here as JSON, and a page with plots beside it
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Use this share of the workload's peers, channels and rates, for a small machine
    #[arg(long, value_name = "SHARE", default_value_t = 1.0, value_parser = share)]
    scale: f64,
    /// Have this go on beside the load. What came of it is the report's last note
    #[arg(long, value_name = "ACT", conflicts_with = "part")]
    beside: Option<Act>,
    #[command(flatten)]
    options: Options,
}

fn share(text: &str) -> Result<f64> {
    let share = Some(text.parse()?).filter(|share| (0.01..=1.0).contains(share));
    share.ok_or_else(|| anyhow!("it must be from 0.01 to 1"))
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run(args) => run(*args),
        Command::Merge { parts, report } => merge(&parts, report),
        Command::Demo { report } => demo(report),
        Command::Bench(args) => picket_lab::bench::bench(args).map(|()| 0),
        Command::Scale => {
            println!("{}", picket_lab::affordable_scale().1);
            Ok(0)
        }
        Command::Chain(args) => picket_simchain::serve(args).map(|()| 0),
    };
    ExitCode::from(outcome.unwrap_or_else(|error| {
        eprintln!("picket-lab: {error:#}");
        2
    }))
}

fn merge(parts: &[PathBuf], path: Option<PathBuf>) -> Result<u8> {
    let report = Report::merge(parts).unwrap_or_else(|error| Report::not_run(&error));
    path.map(|path| report.write(&path)).transpose()?;
    println!("{report}");
    Ok(report.exit_code())
}

fn demo(path: Option<PathBuf>) -> Result<u8> {
    picket_testbed::enter()?;
    let report = picket_lab::demo();
    if let Some(path) = path {
        report.write(&path)?;
        println!("\nRate and waits are plotted in {}.", path.with_extension("html").display());
    }
    Ok(report.exit_code())
}

fn run(args: RunArgs) -> Result<u8> {
    let write = |report: &Report| args.report.as_ref().map_or(Ok(()), |path| report.write(path));
    let workload = Workload::read(&args.workload);
    // An interrupted run must not leave an earlier run's verdict behind.
    write(&Report::not_run(&anyhow!("the run did not finish")))?;
    let ready = workload.and_then(|workload| {
        args.options.node.attach.as_ref().map_or_else(picket_testbed::enter, |_| Ok(()))?;
        Ok(workload.scaled(args.scale))
    });
    let report = match (ready, args.beside) {
        (Ok(workload), Some(act)) => act.run(&workload, &args.options),
        (Ok(workload), None) => picket_lab::run(&workload, &args.options),
        (Err(error), _) => Report::not_run(&error),
    };
    write(&report)?;
    println!("{report}");
    Ok(report.exit_code())
}
