//! `picket store`: supervises one etcd member, and decides when its disk may vote.

mod etcd;

use std::time::Duration;

use anyhow::Result;
use picket_config::{Config, ConfigArg};
use tokio::signal::unix::{SignalKind, signal};

/// Run this host's etcd member
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Let this host found a new cluster. Run once on each host, before the first start
    Init,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    match args.command {
        Some(Command::Init) => Ok(std::fs::create_dir_all(config.store_dir())?),
        None => tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?
            .block_on(supervise(&config)),
    }
}

async fn supervise(config: &Config) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    loop {
        let mut child = etcd::command(config).spawn()?;
        tokio::select! {
            status = child.wait() => tracing::warn!(status = %status?, "etcd exited"),
            _ = terminate.recv() => return Ok(child.kill().await?),
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}
