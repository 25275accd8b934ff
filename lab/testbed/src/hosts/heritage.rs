//! Gives a new cluster a past. The lab holds the first epoch, before any instance has run.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use picket_config::Config;
use picket_format::Level;
use picket_log::{BoxError, Cause, HolderId, Member, Replica, Timings};
use walkdir::WalkDir;

use super::Hosts;
use crate::patience::wait_until;
use crate::{Host, Service};

const PATIENCE: Duration = Duration::from_secs(60);

/// The history with which a cluster starts.
#[derive(Clone, Debug)]
pub struct Heritage {
    /// What each host finds in `node/history`. The files are linked, and the folder is then removed.
    pub folder: PathBuf,
    /// The log's first record.
    pub record: Vec<u8>,
    /// The cluster's format level.
    pub level: Level,
}

impl Heritage {
    /// No history, and only a `level`.
    pub fn of_level(level: Level) -> Result<Self> {
        Ok(Self { folder: tempfile::tempdir()?.keep(), record: Vec::new(), level })
    }
}

struct Empty;

impl Replica for Empty {
    fn reset(&mut self) {}

    fn apply(&mut self, _: &[u8]) -> Result<(), BoxError> {
        Err("the log is not new".into())
    }
}

impl Hosts {
    /// Starts the store's members, and no instance.
    pub(crate) fn inherit(&self, heritage: &Heritage, config: &Config) -> Result<()> {
        for host in Host::ALL {
            link_all(&heritage.folder, &self.machine(host).disk.behind("node/history"))?;
        }
        self.members().iter().for_each(|member| self.tend_unit(member, Service::Store));
        let (own, config, (sender, outcome)) = (heritage.clone(), config.clone(), mpsc::channel());
        std::thread::spawn(move || {
            sender.send(hold_epoch(&config, own.level, &mut Empty, &[own.record]))
        });
        outcome.recv_timeout(PATIENCE).context("the store did not take the first record")??;
        Ok(fs::remove_dir_all(&heritage.folder)?)
    }

    /// Takes a host's history out of the page cache.
    pub(crate) fn evict_history(&self, host: Host) -> Result<()> {
        let files = WalkDir::new(self.machine(host).disk.behind("node/history")).into_iter();
        // The host may delete a file meanwhile.
        for file in files.flatten().flat_map(|entry| fs::File::open(entry.path())) {
            file.sync_all()?;
            rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        }
        Ok(())
    }
}

fn link_all(from: &Path, to: &Path) -> Result<()> {
    for entry in WalkDir::new(from) {
        let entry = entry?;
        let (source, target) = (entry.path(), to.join(entry.path().strip_prefix(from)?));
        match source.extension() {
            _ if source.is_dir() => fs::create_dir_all(target)?,
            // Only runs and segments never change.
            None => _ = fs::copy(source, target)?,
            Some(_) => fs::hard_link(source, target)?,
        }
    }
    Ok(())
}

/// Wins an epoch while no instance runs, appends `records`, and lets go. A new log gets that `level`.
pub fn hold_epoch(
    config: &Config,
    level: Level,
    replica: &mut impl Replica,
    records: &[Vec<u8>],
) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let options = picket_log::Options {
        store: picket_store::store_options(config)?,
        // The lab's view passes over an epoch that is no host's.
        host: "lab".into(),
        holder: HolderId::random(),
        mark_path: scratch.path().join("mark"),
        // The kernel kills a holder that is held up for a lease.
        timings: Timings::with_lease(Duration::from_secs(5)),
        others: Vec::new(),
        unix_ms: picket_history::clock::own_unix_ms,
    };
    let log = Member::start_founding_at(options, level)?.follow(replica)?;
    records.iter().for_each(|record| _ = log.append(record));
    let position = log.tail();
    let is_committed = wait_until(PATIENCE, || log.gate().committed() >= position);
    ensure!(is_committed, "the lab's records did not commit");
    log.hand_over(Cause::Shutdown, None);
    log.wait_ended();
    Ok(())
}
