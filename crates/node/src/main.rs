//! The `picket` command.

#![deny(clippy::print_stderr, reason = "it blocks or panics: see `logging`")]

mod active;
mod api;
mod background;
mod chain;
mod core_dumps;
mod crashes;
mod duties;
mod entry;
mod errands;
mod feed;
mod fencing;
mod floating;
mod folder;
mod halt;
mod health;
mod history;
mod holdings;
mod hosts;
mod importing;
mod instance;
mod journal;
mod life;
mod local;
mod logging;
mod members;
mod moving;
mod open_files;
mod outages;
mod parent;
mod parent_level;
mod reach;
mod replica;
mod restored;
mod seed;
mod shared;
mod side_by_side;
mod takeover;
mod tower;
mod unsealing;
mod unwatched;
mod upgrade;
mod worker;
mod workers;

use std::process::ExitCode;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Lightning routing node that runs as one active instance and two hot standbys
#[derive(Parser)]
#[command(name = "picket", version)]
enum Command {
    Init(picket_config::init::Args),
    Store(picket_store::Args),
    Node(parent::Args),
    Tower(tower::Args),
    Members(members::Args),
    Migrate(picket_migrate::Args),
    #[command(subcommand)]
    Upgrade(upgrade::Step),
    Local(local::Args),
    Certify(picket_config::certify::Args),
    #[command(subcommand)]
    Seed(seed::Command),
    ClearHalt(halt::Args),
    Recover(picket_recovery::Args),
    #[command(flatten)]
    Operator(picket_api::cli::Command),
    #[command(hide = true)]
    Instance(life::Args),
    #[command(hide = true)]
    FinalizePsbt,
}

fn main() -> ExitCode {
    core_dumps::forbid();
    let command = Command::parse();
    logging::start(matches!(command, Command::Recover(_)));
    if matches!(&command, Command::Node(_))
        || matches!(&command, Command::Store(args) if args.is_service())
    {
        restored::watch();
    }
    let outcome = match command {
        Command::Init(args) => picket_config::init::run(args),
        Command::Store(args) => store(args),
        Command::Tower(args) => tower::run(args),
        Command::Members(args) => members::run(args),
        Command::Migrate(args) => picket_migrate::run(args),
        Command::Node(args) => parent::run(args),
        Command::Upgrade(step) => upgrade::run(step),
        Command::Local(args) => local::run(args),
        Command::Certify(args) => picket_config::certify::run(args),
        Command::Seed(command) => seed::run(command),
        Command::ClearHalt(args) => halt::run(args),
        Command::Recover(args) => open_files::raise().and_then(|()| picket_recovery::run(args)),
        Command::Operator(command) => picket_api::cli::run(command),
        Command::Instance(args) => life::run(args),
        Command::FinalizePsbt => api::finalizer::run(),
    };
    if let Err(error) = &outcome {
        logging::print(format!("picket: {error:#}"));
    }
    logging::flush();
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn store(args: picket_store::Args) -> anyhow::Result<()> {
    if !picket_config::MemberConfig::load(&args.config.path)?.is_arbiter() {
        picket_migrate::refuse_old_folder(&args.config.load()?)?;
    }
    if args.is_weighing() {
        // An arbiter has no host's settings, and a host's node may be down.
        let unknown = |why| {
            format!("Cannot tell what is pending: {why:#}. Try `picket status` on each host.")
        };
        println!(
            "{}\n",
            args.config.load().and_then(picket_api::cli::weigh_waiting).unwrap_or_else(unknown)
        );
    }
    picket_store::run(args)
}
