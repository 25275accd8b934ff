//! The command, and what today's services do when they find an old folder.
//!
//! Several processes on a host may wait for the migration. Whichever holds the lock on the data
//! folder takes the host's steps, and another carries on if it dies.

use std::collections::HashSet;
use std::fs::{self, File, TryLockError};
use std::future::pending;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_config::{Config, ConfigArg, HostId};
use picket_mesh::Client;
use tokio::runtime::Runtime;
use tokio::select;
use tokio::time::sleep;

use crate::folder::Folder;
use crate::mesh::{self, Hosts, PORTS, Wish};
use crate::steps::Steps;

const POLL: Duration = Duration::from_millis(20);
const WISH_EVERY: Duration = Duration::from_millis(200);
const START_PATIENCE: Duration = Duration::from_secs(30);

/// The host's folder is of a release that ran on etcd.
#[derive(Debug, thiserror::Error)]
#[error(
    "this host's store is still that of 0.3.0 or earlier; install this version on all three hosts, \
     and run `picket migrate`"
)]
pub struct NotMigrated;

/// Move a cluster of 0.3.0 or earlier from etcd to Picket's own store
///
/// Install this version on all three hosts first. With the package, run this on any one of them;
/// without, on each. Nothing changes until all three have checked their disks. It then stops the
/// old services, which the service manager starts again as this version. The node pauses for a few
/// seconds. There is no way back. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// Go on with one readable disk. Writes that only the other two held are lost
    #[arg(long)]
    accept_data_loss: bool,
    /// Only take part when another host asks. The package's picket-migrate service runs this
    #[arg(long, conflicts_with = "accept_data_loss")]
    when_asked: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    let is_old = Folder(&config).is_old();
    if args.when_asked {
        return if is_old { take_part(&config, None) } else { Ok(()) };
    }
    // A host with an empty disk takes part too.
    let is_empty = !is_old && !picket_store::is_founded(&config);
    if is_old || is_empty {
        let wish = if args.accept_data_loss { Wish::AcceptsDataLoss } else { Wish::Operator };
        take_part(&config, Some(wish))?;
    }
    println!("The data is in the new store, and etcd is no longer used.");
    if is_empty {
        println!("Start `picket store` and `picket node` here now: the other hosts wait for them.");
        return Ok(());
    }
    Runtime::new()?.block_on(await_members(&config))?;
    println!("All three members run. `picket status` shows the instances.");
    Ok(())
}

/// Holds `picket store` back until the folder has moved, and takes part in that. Its subcommands
/// are refused meanwhile.
pub fn before_store(args: &picket_store::Args) -> Result<()> {
    let config = &args.config.load()?;
    if !(args.is_service() && Folder(config).is_old()) {
        return refuse_old_folder(config);
    }
    tracing::warn!("{NotMigrated}; it begins by itself if a second host's store is restarted");
    take_part(config, Some(Wish::Store))
}

/// Holds `picket node` back until the folder has moved.
pub fn before_node(config: &Config) {
    if Folder(config).is_old() {
        tracing::warn!("waiting: {NotMigrated}");
    }
    while Folder(config).is_old() {
        std::thread::sleep(POLL);
    }
}

/// Fails, with what to do, if the folder has not moved.
pub fn refuse_old_folder(config: &Config) -> Result<()> {
    ensure!(!Folder(config).is_old(), NotMigrated);
    Ok(())
}

fn take_part(config: &Config, wish: Option<Wish>) -> Result<()> {
    let (folder, tls) = (Folder(config), config.tls()?);
    fs::create_dir_all(&config.data_dir)?;
    folder.check()?;
    config.seed()?;
    let was_old = folder.is_old();
    let lock = File::open(&config.data_dir)?;
    let hosts = Hosts { config, client: Client::new(&tls) };
    let take_steps = async {
        while let Err(error) = lock.try_lock() {
            ensure!(matches!(error, TryLockError::WouldBlock), error);
            sleep(POLL).await;
        }
        if !folder.is_old() && (was_old || picket_store::is_founded(config)) {
            return Ok(false);
        }
        let shown = Arc::default();
        for port in PORTS {
            let server =
                picket_mesh::serve(config.listen(port), &tls, mesh::router(Arc::clone(&shown)));
            tokio::spawn(server.context("if `picket store` runs here on an empty disk, stop it")?);
        }
        Steps { hosts: &hosts, folder: folder.clone(), shown }.run().await;
        Ok(true)
    };
    let runtime = Runtime::new()?;
    let wishing = runtime.spawn(keep_wishing(config.clone(), hosts.client.clone(), wish));
    let is_ours = runtime.block_on(async {
        select! {
            is_ours = take_steps => is_ours,
            Err(error) = wishing => Err(error.into()),
        }
    })?;
    // This frees the ports before the new member may start.
    drop(runtime);
    if is_ours {
        folder.finish()?;
        tracing::info!("the store has moved, and etcd's files are deleted");
    }
    Ok(())
}

/// Also logs what any host is waiting for.
async fn keep_wishing(config: Config, client: Client, wish: Option<Wish>) {
    let Some(wish) = wish else { return pending().await };
    let hosts = Hosts { config: &config, client };
    let mut problems = HashSet::new();
    loop {
        _ = hosts.wish(wish).await;
        for (host, status) in HostId::ALL.into_iter().zip(hosts.statuses(PORTS[0]).await) {
            let Some(problem) = status.ok().and_then(|status| status.problem) else { continue };
            if problems.insert(problem.clone()) {
                tracing::warn!("{host}: {problem}");
            }
        }
        sleep(WISH_EVERY).await;
    }
}

async fn await_members(config: &Config) -> Result<()> {
    let (client, began) = (Client::new(&config.tls()?), Instant::now());
    loop {
        let reports = picket_store::reports(config, &client).await;
        let mut hosts = HostId::ALL.iter().zip(reports);
        let late = hosts.find(|(_, report)| !report.as_ref().is_ok_and(|it| it.is_healthy()));
        let Some((host, _)) = late else { return Ok(()) };
        ensure!(
            began.elapsed() < START_PATIENCE,
            "{host}'s new member is not in a quorum yet; start this version's `picket store` and \
             `picket node` on each host, and read `picket store status`"
        );
        sleep(5 * POLL).await;
    }
}
