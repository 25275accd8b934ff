//! `picket tower`: the service, and the commands that enrol one.

use std::path::PathBuf;

use anyhow::Result;
use picket_api::cli;
use picket_config::tower::{DEFAULT_PATH, TowerConfig};

/// Run a tower, which punishes a cheat while all hosts are off. Or add, list or remove towers
///
/// A tower holds a secret that can steal. Guard its machine as you do a host.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    /// This tower's tower.toml
    #[arg(long, value_name = "FILE", env = "PICKET_TOWER_CONFIG", default_value = DEFAULT_PATH)]
    config: PathBuf,
    #[command(subcommand)]
    command: Option<cli::TowerCommand>,
}

pub fn run(args: Args) -> Result<()> {
    if let Some(command) = args.command {
        return cli::run(cli::Command::Tower(command));
    }
    crate::crashes::end_process_on_panic(|status| std::process::exit(status.into()));
    picket_tower::Tower::start(&TowerConfig::load(&args.config)?)?.run()
}
