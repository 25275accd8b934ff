//! The store's folder, from 0.3.0's layout to today's.
//!
//! ```text
//! identity    "format 1, cluster …". The old releases refuse to start on any other text
//! etcd/       the old member, unchanged until all three hosts hold the new store
//! moving      there from the first change to the last: the copy that was founded, if one was
//! raft/       the new member
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use picket_config::Config;
use picket_log::Mark;

use crate::choice::{Choice, Holding, Summary};
use crate::copy::Copy;
use crate::{etcd, may_be_interrupted};

const IDENTITY: &str = "identity";
const MOVING: &str = "moving";
const ETCD: &str = "etcd";
const UNUSED: &str = "etcd.unused";
const FOUNDING: &str = "founding";
const OLD_NAMES: [&str; 6] = [ETCD, "replaced", FOUNDING, "evict", "sync-probe", "trusted.crt"];
const OLD_FORMAT: &str = "format 1";
/// The old releases quote this when they refuse the folder.
const BAR: &str = "moved to Picket 0.4.0: no earlier release may run here again";
/// Beyond the copy itself, for the new member's first log.
const SLACK_BYTES: u64 = 64 << 20;

#[derive(serde::Deserialize)]
struct MarkFile {
    mark: Option<Mark>,
}

#[derive(Clone)]
pub struct Folder<'a>(pub &'a Config);

impl Folder<'_> {
    /// Whether the folder holds a store that only the migration can use.
    pub fn is_old(&self) -> bool {
        let identity = fs::read(self.path(IDENTITY)).unwrap_or_default();
        identity.starts_with(OLD_FORMAT.as_bytes()) || self.path(ETCD).exists() || self.has_begun()
    }

    pub fn has_begun(&self) -> bool {
        self.path(MOVING).exists()
    }

    /// Refuses another host's folder, and a user whose files the services could not use.
    pub fn check(&self) -> Result<()> {
        let Config { cluster, host, data_dir, .. } = self.0;
        let found = unless_missing(fs::read_to_string(self.path(IDENTITY)))?.unwrap_or_default();
        let own = format!("{OLD_FORMAT}, cluster {}, {host}", cluster.id);
        ensure!(
            found == own || !found.starts_with(OLD_FORMAT),
            "{} is another cluster's or host's store ({}), not this one's ({own}); correct `data_dir`",
            self.0.store_dir().display(),
            found.escape_debug()
        );
        ensure!(
            fs::metadata(data_dir)?.uid() == rustix::process::geteuid().as_raw(),
            "run this as the owner of {}, as with `sudo -u picket`",
            data_dir.display()
        );
        Ok(())
    }

    /// Refuses an old store that could not be deleted at the end.
    pub fn check_mounts(&self) -> Result<()> {
        let Some(store) = unless_missing(fs::canonicalize(self.0.store_dir()))? else {
            return Ok(());
        };
        for mount in procfs::process::Process::myself()?.mountinfo()? {
            // The kernel writes a space as an escape.
            let path = PathBuf::from(mount.mount_point.to_string_lossy().replace("\\040", " "));
            ensure!(
                !OLD_NAMES.iter().any(|name| path.starts_with(store.join(name))),
                "{} is a mount, and the migration must delete it; stop this host's services, move \
                 its files to a plain folder of that name, and start them again",
                path.display()
            );
        }
        Ok(())
    }

    pub fn check_room(&self, copy_bytes: u64) -> Result<()> {
        let space = picket_store::DiskSpace::under(&self.0.store_dir())?;
        let needed = needed_bytes(copy_bytes, space.total_bytes, self.0.store.quota_mb << 20);
        // A file system that does not count its space reports none at all.
        ensure!(
            space.total_bytes == 0 || space.free_bytes >= needed,
            "the new store needs {} MB free in {}",
            needed >> 20,
            self.0.store_dir().display()
        );
        Ok(())
    }

    pub fn old_database(&self) -> PathBuf {
        etcd::database_in(&self.path(ETCD))
    }

    /// Reads and verifies the old store. It changes nothing, so etcd may still be running.
    pub fn read(&self) -> (Holding, Option<Copy>) {
        let (mut expected, remembered) = (None, self.old_mark());
        let mut read = || {
            let member = if self.path(ETCD).join("member").exists() {
                etcd::read(&self.path(ETCD))?
            } else {
                ensure!(self.path(FOUNDING).exists(), "its disk is empty");
                etcd::Member::default()
            };
            expected = member.newest_expected.as_ref().map(Mark::from);
            Ok((member.end, Copy::verify(self.0, member.pairs)?))
        };
        match read() {
            Ok((end, copy)) => {
                let (head, digest) =
                    (copy.log.head().map(|it| it.to_string()), copy.digest.clone());
                (
                    Holding { copy: Ok(Summary { end, head, digest }), expected, remembered },
                    Some(copy),
                )
            }
            Err(error) => (Holding { copy: Err(format!("{error:#}")), expected, remembered }, None),
        }
    }

    /// A file that cannot be read is left to the instance, which names it.
    fn old_mark(&self) -> Option<Mark> {
        let bytes = fs::read(self.0.node_dir().join("mark")).ok()?;
        serde_json::from_slice::<MarkFile>(&bytes).ok()?.mark
    }

    /// The point of no return: from here no old release starts on this folder.
    pub fn begin(&self) -> Result<()> {
        if !self.has_begun() {
            self.write(MOVING, b"")?;
            may_be_interrupted("begun");
        }
        self.write(IDENTITY, BAR.as_bytes())
    }

    /// The copy that the new member's disk was founded on.
    pub fn founded(&self) -> Option<Choice> {
        let choice = serde_json::from_slice(&fs::read(self.path(MOVING)).ok()?).ok();
        choice.filter(|_| picket_store::is_founded(self.0))
    }

    /// Founds the new member's disk, in place of any earlier attempt. None of those has ever run.
    pub fn found(&self, choice: &Choice, copy: &Copy) -> Result<()> {
        self.write(MOVING, b"")?;
        self.remove("raft")?;
        picket_store::found(self.0, choice.end.index, copy.pairs.clone())?;
        may_be_interrupted("copied");
        self.write(MOVING, &serde_json::to_vec(choice)?)
    }

    /// Keeps an old member that came back after the move, under a name that no release uses.
    pub fn set_old_member_aside(&self) -> Result<()> {
        if self.path(ETCD).exists() {
            tracing::warn!("the store has moved already, so etcd's files go to store/{UNUSED}");
            self.remove(UNUSED)?;
            fs::rename(self.path(ETCD), self.path(UNUSED))?;
        }
        Ok(())
    }

    /// Deletes the old store. The new member may run from here on.
    pub fn finish(&self) -> Result<()> {
        self.write(IDENTITY, BAR.as_bytes())?;
        OLD_NAMES.into_iter().try_for_each(|name| self.remove(name))?;
        may_be_interrupted("deleted");
        self.remove(MOVING)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.store_dir().join(name)
    }

    fn write(&self, name: &str, bytes: &[u8]) -> Result<()> {
        let (path, draft) = (self.path(name), self.path("moving.draft"));
        if fs::read(&path).is_ok_and(|found| found == bytes) {
            return Ok(());
        }
        let write = || {
            fs::create_dir_all(self.0.store_dir())?;
            let mut file = File::create(&draft)?;
            file.write_all(bytes)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(self.0.store_dir())?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }

    fn remove(&self, name: &str) -> Result<()> {
        let path = self.path(name);
        let removed =
            if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
        let synced = removed.and_then(|()| File::open(self.0.store_dir())?.sync_all());
        unless_missing(synced)
            .map(drop)
            .with_context(|| format!("cannot remove {}", path.display()))
    }
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

/// Room for the copy, and what the node must then still have to forward.
fn needed_bytes(copy_bytes: u64, disk_bytes: u64, quota_bytes: u64) -> u64 {
    copy_bytes + SLACK_BYTES + picket_config::kept_free_bytes(disk_bytes, quota_bytes)
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_migration_needs_the_room_without_which_the_node_would_not_forward() {
        assert!(super::needed_bytes(1 << 20, 40 << 30, 2 << 30) > 2 << 30);
    }
}
