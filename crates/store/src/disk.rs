//! The store's data folder.
//!
//! ```text
//! identity    the format, cluster and host that the folder belongs to
//! founding    left by `picket store init`, until the new cluster first serves
//! evict       a host that must be removed from the cluster once there is a quorum
//! sync-probe  rewritten to time the disk
//! trusted.crt the certificates that the member trusted in its last quarantine
//! etcd/       the member
//! replaced/   the member that the last replacement set aside
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use picket_config::{Config, HostId};

use crate::wal::{self, Changes, Log};

const IDENTITY: &str = "identity";
const FOUNDING: &str = "founding";
const EVICT: &str = "evict";
const TRUSTED: &str = "trusted.crt";

/// Lets this host found a new cluster, with the other two. Refuses a disk that holds a member.
pub fn init(config: &Config) -> Result<()> {
    let disk = Disk::new(config);
    disk.check_identity()?;
    ensure!(
        disk.log()?.is_none(),
        "{} already holds a store member; start it with `picket store`",
        disk.folder.display()
    );
    disk.claim()?;
    disk.write(FOUNDING, "")
}

/// Holds no open file and caches nothing: the folder may be swapped at any time.
#[derive(Clone)]
pub struct Disk {
    folder: PathBuf,
    identity: String,
}

impl Disk {
    pub fn new(config: &Config) -> Disk {
        let identity = format!("format 1, cluster {}, {}", config.cluster.id, config.host);
        Disk { folder: config.store_dir(), identity }
    }

    pub fn member_folder(&self) -> PathBuf {
        self.folder.join("etcd")
    }

    pub fn log(&self) -> io::Result<Option<Log>> {
        wal::read(&self.member_folder().join("member/wal"))
    }

    pub fn holds(&self, head: &[u8]) -> io::Result<bool> {
        wal::holds(&self.member_folder().join("member/wal"), head)
    }

    pub fn changes(&self) -> io::Result<Changes> {
        wal::changes(&self.member_folder().join("member/wal"))
    }

    /// Gives a check of whether the folders that exist now have since been replaced, even by copies.
    pub fn watch_for_swap(&self) -> impl Fn() -> bool + Send + use<> {
        let stamp = |path: &PathBuf| fs::metadata(path).ok().map(|m| (m.ino(), m.created().ok()));
        let member = self.member_folder();
        let folders = [self.folder.clone(), member.join("member/wal"), member];
        let stamps = folders.map(|path| (stamp(&path), path));
        move || stamps.iter().any(|(before, path)| before.is_some() && stamp(path) != *before)
    }

    pub fn check_identity(&self) -> Result<()> {
        let Some(found) = self.read(IDENTITY)? else { return Ok(()) };
        ensure!(
            found == self.identity,
            "{} is another cluster's or host's store ({found}), not this one's ({}); \
             correct `data_dir`, or move that folder away",
            self.folder.display(),
            self.identity
        );
        Ok(())
    }

    /// Makes the folder if it is gone, and marks it as this host's.
    pub fn claim(&self) -> Result<()> {
        match self.read(IDENTITY)? {
            Some(_) => self.check_identity(),
            None => self.write(IDENTITY, &self.identity),
        }
    }

    pub fn is_founding(&self) -> Result<bool> {
        Ok(self.read(FOUNDING)?.is_some())
    }

    pub fn end_founding(&self) -> Result<()> {
        self.remove(FOUNDING)
    }

    pub fn eviction(&self) -> Result<Option<HostId>> {
        Ok(self.read(EVICT)?.and_then(|name| name.parse().ok()))
    }

    pub fn set_eviction(&self, host: Option<HostId>) -> Result<()> {
        host.map_or_else(|| self.remove(EVICT), |host| self.write(EVICT, &host.to_string()))
    }

    pub fn set_trusted(&self, certificates: &str) -> Result<PathBuf> {
        self.write(TRUSTED, certificates).map(|()| self.folder.join(TRUSTED))
    }

    /// Writes and syncs a byte, for the time that it takes.
    pub fn probe_sync(&self) -> io::Result<()> {
        let mut options = File::options();
        let mut file = options.write(true).create(true).open(self.folder.join("sync-probe"))?;
        file.write_all(b"\n")?;
        file.sync_data()
    }

    /// Leaves no member, keeping the last one for inspection.
    pub fn set_member_aside(&self) -> Result<()> {
        let replaced = self.folder.join("replaced");
        if self.member_folder().exists() {
            unless_missing(fs::remove_dir_all(&replaced))?;
            fs::rename(self.member_folder(), replaced)?;
        }
        self.end_founding()?;
        self.set_eviction(None)
    }

    fn read(&self, name: &str) -> Result<Option<String>> {
        let path = self.folder.join(name);
        let text = unless_missing(fs::read_to_string(&path));
        text.with_context(|| format!("cannot read {}", path.display()))
    }

    fn write(&self, name: &str, text: &str) -> Result<()> {
        let (path, draft) = (self.folder.join(name), self.folder.join("draft"));
        let write = || {
            fs::create_dir_all(&self.folder)?;
            fs::write(&draft, text)?;
            File::open(&draft)?.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(&self.folder)?.sync_all()
        };
        write().with_context(|| format!("cannot write {} (under `data_dir`)", path.display()))
    }

    fn remove(&self, name: &str) -> Result<()> {
        if unless_missing(fs::remove_file(self.folder.join(name)))?.is_some() {
            File::open(&self.folder)?.sync_all()?;
        }
        Ok(())
    }
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
