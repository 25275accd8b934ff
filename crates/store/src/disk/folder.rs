//! The store's folder: founding it, and setting it aside.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::statvfs::statvfs;
use picket_config::{MemberConfig, MemberId, Members};
use picket_consensus::{Image, level_in};
use picket_kv::Pair;

use super::image::Pace;
use super::log::KINDS;
use super::scan::files_in;
use super::{SPARE_BYTES, Trouble, image, unless_missing};
use crate::DiskSpace;

const REASON: &str = "reason";

/// Founds this host's part of a new cluster. Refuses a folder that holds a store, or once did.
pub fn init(config: impl Into<MemberConfig>) -> Result<()> {
    let config = config.into();
    config.ensure_mounted(&config.store_dir())?;
    let folder = Folder::of(&config);
    ensure!(
        folder.image().exists() || !folder.store.join("etcd").exists(),
        "{} holds the store of Picket 0.3.0 or earlier; `picket migrate` moves it",
        folder.store.display()
    );
    ensure!(
        folder.image().exists() || matches!(folder.damaged().try_exists(), Ok(false)),
        "{} holds a store that was set aside; `picket store` rebuilds it from the other hosts. If \
         they have none, that may be the only copy: see \"A damaged disk\" in the runbooks",
        folder.damaged().display()
    );
    found(config, 0, [])
}

/// Founds this host's disk on these keys, whole or not at all. Hosts that are given the same keys
/// must be given the same `generation`, and the highest generation wins.
pub fn found(
    config: impl Into<MemberConfig>,
    generation: u64,
    pairs: impl IntoIterator<Item = Pair>,
) -> Result<()> {
    let folder = Folder::of(&config.into());
    folder.check_owner()?;
    ensure!(
        !folder.image().exists(),
        "{} already holds a store member; start it with `picket store`",
        folder.store.display()
    );
    let write = || {
        let draft = folder.raft().join("image.founding");
        fs::create_dir_all(folder.raft())?;
        let image = Image::founded(generation, pairs);
        image::write(&folder, &draft, &image, level_in(Some(&image), &[]), Pace::Hurried)?;
        // A member that runs may have been sent an image meanwhile.
        renameat2(AT_FDCWD, &draft, AT_FDCWD, &folder.image(), RenameFlags::RENAME_NOREPLACE)?;
        anyhow::Ok(folder.sync(&[])?)
    };
    write().with_context(|| format!("cannot write {} (under `data_dir`)", folder.raft().display()))
}

/// Fails if this host's folder holds another cluster's store, or a later release's.
pub fn check_cluster(config: impl Into<MemberConfig>) -> Result<()> {
    let config = &config.into();
    let is_of = |id| Folder::as_of(config, &config.store_name(), id).check_owner().is_ok();
    if config.members().iter().any(is_of) { Ok(()) } else { Folder::of(config).check_owner() }
}

/// The format level of this host's disk, if it has one that can be read.
pub fn level_on_disk(config: impl Into<MemberConfig>) -> Option<picket_format::Level> {
    Some(image::open(&Folder::of(&config.into())).ok()??.0)
}

/// Whether this host's disk was founded, or was since built from the others.
pub fn is_founded(config: impl Into<MemberConfig>) -> bool {
    Folder::of(&config.into()).image().exists()
}

#[derive(Clone)]
pub struct Folder {
    pub(super) store: PathBuf,
    /// The member's disk, as a path from `store`.
    pub(super) disk: PathBuf,
    /// The store and the member, which an image must name.
    pub(super) owner: String,
    /// Of the machine whose folder it is, unless it is a copy.
    pub(super) config: Option<MemberConfig>,
}

impl Folder {
    pub fn of(config: &MemberConfig) -> Self {
        Self::as_of(config, &config.store_name(), config.id)
    }

    /// As each machine that the cluster can have had. One that joins lists the arbiters of that day.
    pub(super) fn of_any_member(config: &MemberConfig) -> impl Iterator<Item = Self> {
        let seats =
            move |name: String| Members::FIVE.iter().map(move |id| Self::as_of(config, &name, id));
        config.store_names().into_iter().flat_map(seats)
    }

    fn as_of(config: &MemberConfig, name: &str, id: MemberId) -> Self {
        Self {
            store: config.store_dir(),
            disk: "raft".into(),
            owner: format!("cluster {name}, {id}"),
            config: Some(config.clone()),
        }
    }

    pub(super) fn raft(&self) -> PathBuf {
        self.store.join(&self.disk)
    }

    pub(super) fn image(&self) -> PathBuf {
        self.raft().join("image")
    }

    pub(super) fn draft(&self) -> PathBuf {
        self.raft().join("image.new")
    }

    pub(super) fn log(&self) -> PathBuf {
        self.raft().join("log")
    }

    pub(super) fn count(&self) -> PathBuf {
        self.raft().join("synced")
    }

    fn damaged(&self) -> PathBuf {
        self.store.join("damaged")
    }

    /// Fails if the folder is another host's, another cluster's or a later release's.
    pub fn check_owner(&self) -> Result<()> {
        match image::open(self) {
            Err(Trouble::Foreign(problem)) => bail!(problem),
            _ => Ok(()),
        }
    }

    /// Leaves an empty disk. Any that was set aside may be the best copy left, so all are kept.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        fs::create_dir_all(self.damaged())?;
        let kept = self.damaged().join((self.last_set_aside()?.unwrap_or(0) + 1).to_string());
        tracing::error!(reason, kept = %kept.display(), "the disk is set aside, and will be rebuilt from the other hosts");
        // A disk that is too full for the reason is still reported.
        _ = fs::write(self.raft().join(REASON), reason);
        fs::rename(self.raft(), kept)?;
        sync(&self.damaged())?;
        sync(&self.store)?;
        // If `raft` was a link to a volume, that has gone aside too.
        self.config.iter().for_each(|it| it.forget_volume(&self.store, &self.raft()));
        Ok(())
    }

    /// Why the last disk that is still kept was set aside. Releases up to 0.5.0 kept one, unnumbered.
    pub fn reason_for_setting_aside(&self) -> Option<String> {
        let last = self.last_set_aside().ok()?;
        let kept = last.map_or(self.damaged(), |number| self.damaged().join(number.to_string()));
        let reason = fs::read_to_string(kept.join(REASON)).ok();
        let reason = reason.or(last.map(|_| "the reason could not be saved".into()))?;
        Some(reason.replace(char::is_control, " "))
    }

    fn last_set_aside(&self) -> io::Result<Option<u64>> {
        fs::read_dir(self.damaged())?.try_fold(None, |last, entry| {
            Ok(last.max(entry?.file_name().to_str().and_then(|name| name.parse().ok())))
        })
    }

    /// Reads every byte of the disk.
    pub fn read_through(&self) -> Result<(), Trouble> {
        let read = |path: &PathBuf| {
            let copied = File::open(path).and_then(|mut it| io::copy(&mut it, &mut io::sink()));
            unless_missing(copied).map(drop)
        };
        read(&self.image()).map_err(|error| Trouble::reading("raft/image", error))?;
        read(&self.count()).map_err(|error| Trouble::reading("raft/synced", error))?;
        let read_log = |extension| files_in(&self.log(), extension)?.iter().try_for_each(read);
        let outcome = KINDS.into_iter().try_for_each(read_log);
        outcome.map_err(|error| Trouble::reading("raft/log", error))
    }

    /// A file system that does not count its space reports none at all.
    pub(super) fn free_bytes(&self) -> io::Result<Option<u64>> {
        let space = statvfs(&self.store)?;
        let free_bytes = space.blocks_available().saturating_mul(space.fragment_size());
        Ok((space.blocks() > 0).then_some(free_bytes))
    }

    /// The most log between two images. The disk holds twice that, which a small one must have room for.
    pub fn log_period_bytes(&self) -> io::Result<u64> {
        let total_bytes = DiskSpace::under(&self.store)?.total_bytes;
        Ok(if total_bytes == 0 { u64::MAX } else { total_bytes / 8 })
    }

    pub(super) fn check_room(&self, bytes: u64) -> Result<(), Trouble> {
        match self.free_bytes()?.and_then(|free| (bytes + SPARE_BYTES).checked_sub(free)) {
            Some(lacking @ 1..) => Err(Trouble::Full(lacking)),
            _ => Ok(()),
        }
    }

    /// Syncs the files that were `written`, and every name that leads to the log, all at once.
    pub(super) fn sync(&self, written: &[File]) -> io::Result<()> {
        let mut files = written.iter().map(File::try_clone).collect::<io::Result<Vec<_>>>()?;
        for path in self.log().ancestors().take(4) {
            files.extend(unless_missing(File::open(path))?);
        }
        thread::scope(|scope| {
            let syncs: Vec<_> = files.iter().map(|file| scope.spawn(|| file.sync_all())).collect();
            syncs.into_iter().try_for_each(|it| it.join().expect("a sync does not panic"))
        })
    }
}

pub(super) fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
