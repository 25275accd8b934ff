//! The `picket store` command.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use picket_config::{Config, ConfigArg, HostId};
use picket_mesh::Client;
use tokio::signal::unix::{SignalKind, signal};

use crate::Report;

/// Run this host's etcd member, and decide when its disk may vote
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
    /// Show the three members, and why any of them waits
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Start this host's waiting member, though nothing can vouch for its disk
    ///
    /// This is for when a missing host is lost for good. Power that host off first: its member is
    /// removed from the cluster. If it held the only copy of a write, that write is lost. The node
    /// then refuses the store if any host remembers the write, and halts if a peer proves it.
    Override {
        /// Confirm that committed writes may be lost
        #[arg(long)]
        accept_data_loss: bool,
    },
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    match args.command {
        None => runtime.block_on(serve(config)),
        Some(Command::Init) => {
            crate::init(&config)?;
            println!("{} founds the store once `picket store` runs on all three.", config.host);
            Ok(())
        }
        Some(Command::Status { json }) => runtime.block_on(status(&config, json)),
        Some(Command::Override { accept_data_loss }) => {
            ensure!(
                accept_data_loss,
                "this can lose committed writes; read `picket store override --help`, \
                 then add --accept-data-loss"
            );
            runtime.block_on(crate::override_wait(&config, &Client::new(&config.tls()?)))?;
            println!("{}'s member is starting. Follow it with `picket store status`.", config.host);
            Ok(())
        }
    }
}

async fn serve(config: Config) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let stop = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    crate::supervise(config, stop).await
}

/// Fails unless all three vote, so that a script can wait on it between restarts.
async fn status(config: &Config, json: bool) -> Result<()> {
    let reports = crate::reports(config, &Client::new(&config.tls()?)).await;
    let hosts = HostId::ALL.iter().zip(&reports);
    if json {
        let named: BTreeMap<_, _> = hosts.map(|(h, r)| (h.to_string(), r.as_ref().ok())).collect();
        println!("{}", serde_json::to_string_pretty(&named)?);
    } else {
        println!("{:<8}{:<9}{:>12}{:>9}  STATE", "HOST", "ETCD", "INDEX", "SIZE");
        for (host, report) in hosts {
            let row = report.as_ref().map_or_else(|error| format!("{:32}{error}", ""), row);
            println!("{host}  {row}");
        }
    }
    let healthy = reports.iter().flatten().filter(|report| report.is_healthy()).count();
    ensure!(healthy == 3, "{healthy} of 3 members are in a quorum");
    Ok(())
}

fn row(report: &Report) -> String {
    let Report { version, phase, vitals, .. } = report;
    let Some(vitals) = vitals else { return format!("{version:<32}{phase}") };
    let notes = [
        (vitals.is_leader, ", leader"),
        (!vitals.has_leader(), ", no quorum"),
        (report.is_behind, ", behind"),
        (vitals.is_full, ", store full"),
    ];
    let notes: String =
        notes.iter().filter(|(applies, _)| *applies).map(|&(_, note)| note).collect();
    format!("{version:<9}{:>12}{:>6} MB  {phase}{notes}", vitals.committed, vitals.size_bytes >> 20)
}
