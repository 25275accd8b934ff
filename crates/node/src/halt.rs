//! `picket clear-halt`.

use anyhow::{Result, ensure};
use picket_config::ConfigArg;
use picket_store::store_options;

/// Let a halted cluster run again, once the cause of the halt is put right
///
/// The cluster halts when a peer proves that the store is behind. Clear the halt only after the
/// newest store is back. On an old store, the node may broadcast a revoked state and lose that
/// channel: use `picket recover` instead.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// Confirm that the store now holds the node's latest state
    #[arg(long)]
    store_is_current: bool,
}

pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    ensure!(
        args.store_is_current,
        "running on an old store can lose money; read `picket clear-halt --help`, \
         then add --store-is-current"
    );
    let cleared = picket_log::clear_halts(&store_options(&config)?)?;
    for halt in &cleared {
        println!("Cleared: {}", halt.reason.escape_debug());
    }
    if cleared.is_empty() {
        println!("The cluster is not halted.");
    }
    Ok(())
}
