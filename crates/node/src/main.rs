//! The `picket` command.

mod active;
mod api;
mod chain;
mod checkpoints;
mod floating;
mod halt;
mod history;
mod hosts;
mod instance;
mod journal;
mod local;
mod open_files;
mod parent;
mod reach;
mod replica;
mod worker;
mod workers;

use std::io::{IsTerminal, stderr};
use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Lightning routing node that runs as one active instance and two hot standbys
#[derive(Parser)]
#[command(name = "picket", version)]
enum Command {
    Init(picket_config::init::Args),
    Store(picket_store::Args),
    Node(parent::Args),
    Local(local::Args),
    Certify(picket_config::certify::Args),
    ClearHalt(halt::Args),
    Recover(picket_recovery::Args),
    #[command(flatten)]
    Operator(picket_api::cli::Command),
    #[command(hide = true)]
    Instance(instance::Args),
}

fn main() -> ExitCode {
    let command = Command::parse();
    start_logging();
    let outcome = match command {
        Command::Init(args) => picket_config::init::run(args),
        Command::Store(args) => picket_store::run(args),
        Command::Node(args) => parent::run(args),
        Command::Local(args) => local::run(args),
        Command::Certify(args) => picket_config::certify::run(args),
        Command::ClearHalt(args) => halt::run(args),
        Command::Recover(args) => open_files::raise().and_then(|()| picket_recovery::run(args)),
        Command::Operator(command) => picket_api::cli::run(command),
        Command::Instance(args) => instance::run(args),
    };
    match outcome {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("picket: {error:#}");
            ExitCode::FAILURE
        }
    }
}

/// Logs go to standard error: text on a terminal, otherwise one JSON object a line.
fn start_logging() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("PICKET_LOG")
        .from_env_lossy();
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stderr);
    if stderr().is_terminal() { logs.init() } else { logs.json().flatten_event(true).init() }
}
