//! The command, and what the services do when they find an old folder.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use picket_config::{Config, ConfigArg, HostId};

use crate::choice::{check_marks, choose};
use crate::folder::Folder;

/// Move a stopped cluster of 0.3.0 or earlier from etcd to Picket's own store
///
/// Stop both services on all three hosts. Give each host a copy of the other two's data folders, and
/// run this on each. It changes only this host's folder, and nothing until every check has passed.
/// No earlier release starts there afterwards. If it is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// Copies of the other two hosts' data folders, in host order. An empty folder stands for a lost disk
    #[arg(value_name = "COPY", num_args = 2, required = true, action = clap::ArgAction::Set)]
    copies: Vec<PathBuf>,
    /// Go on with one readable disk. Writes that only the other two held are lost
    #[arg(long)]
    accept_data_loss: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    let mut hosts = HostId::ALL.map(|host| Config { host, ..config.clone() });
    let others = HostId::ALL.into_iter().filter(|host| *host != config.host);
    for (host, copy) in others.zip(args.copies) {
        let name = copy.display();
        let mut entries = fs::read_dir(&copy).with_context(|| format!("cannot read {name}"))?;
        ensure!(
            entries.next().is_none() || copy.join("store").is_dir(),
            "{name} has no `store` in it; give a copy of {host}'s whole data folder, or an empty \
             folder if its disk is lost"
        );
        hosts[host.index()].data_dir = copy;
    }
    migrate(&hosts, config.host, args.accept_data_loss)?;
    println!(
        "{}'s data is in the new store. Start the services once all three hosts have got this far.\n\
         When `picket store status` succeeds, delete the copies and {}.",
        config.host,
        Folder(&config).etcd().display()
    );
    Ok(())
}

/// Moves those of a cluster's folders that are old, where all three are on this machine.
pub fn migrate_all(hosts: &[Config; 3]) -> Result<()> {
    let mut old = hosts.iter().filter(|config| Folder(config).is_old());
    old.try_for_each(|config| migrate(hosts, config.host, false))
}

/// Fails, with what to do, if the folder has not moved.
pub fn refuse_old_folder(config: &Config) -> Result<()> {
    ensure!(
        !Folder(config).is_old(),
        "this host's store is still that of 0.3.0 or earlier; read `picket migrate --help`"
    );
    Ok(())
}

fn migrate(hosts: &[Config; 3], own: HostId, accepts_data_loss: bool) -> Result<()> {
    let (config, folders) = (&hosts[own.index()], hosts.each_ref().map(Folder));
    let folder = Folder(config);
    config.seed()?;
    ensure!(
        config.cluster.arbiters.is_empty(),
        "only three hosts can be migrated; remove `cluster.arbiters`"
    );
    folder.check_user()?;
    folders.iter().try_for_each(Folder::check_identity)?;
    let _locks = folders.iter().map(Folder::lock).collect::<Result<Vec<_>>>()?;
    // Old files that were copied back over a new member must not replace it.
    if picket_store::is_founded(config) {
        return folder.finish();
    }
    let read = folders.each_ref().map(Folder::read);
    let holdings = read.each_ref().map(|(holding, _)| holding);
    let choice = choose(holdings, accepts_data_loss)?;
    for (host, holding) in HostId::ALL.into_iter().zip(holdings) {
        if let Err(damage) = &holding.copy {
            tracing::warn!(damage, "{host}'s old store is not used");
        }
    }
    let mut copies = read.iter().flat_map(|(_, copy)| copy);
    let copy = copies.find(|copy| copy.digest == choice.digest).expect("it was chosen from these");
    check_marks(holdings, |mark| copy.log.contains(mark))?;
    folder.check_room(copy.size_bytes())?;
    folder.found(choice.end.index, copy)?;
    folder.finish()
}
