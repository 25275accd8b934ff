//! The store's folder: founding it, and setting it aside.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::fcntl::{AT_FDCWD, RenameFlags, renameat2};
use nix::sys::statvfs::statvfs;
use picket_config::Config;
use picket_consensus::Image;
use picket_kv::Pair;

use super::image::Pace;
use super::{SPARE_BYTES, Trouble, image, unless_missing};

const REASON: &str = "reason";

/// Founds this host's part of a new cluster. Refuses a folder that holds a store, or once did.
pub fn init(config: &Config) -> Result<()> {
    let folder = Folder::of(config);
    ensure!(
        is_founded(config) || !folder.store.join("etcd").exists(),
        "{} holds the store of Picket 0.3.0 or earlier; `picket migrate` moves it",
        folder.store.display()
    );
    ensure!(
        is_founded(config) || !folder.damaged().exists(),
        "{} holds a store that was set aside; `picket store` rebuilds it from the other hosts",
        folder.damaged().display()
    );
    found(config, 0, [])
}

/// Founds this host's disk on these keys, whole or not at all. Hosts that are given the same keys
/// must be given the same `generation`, and the highest generation wins.
pub fn found(
    config: &Config,
    generation: u64,
    pairs: impl IntoIterator<Item = Pair>,
) -> Result<()> {
    let folder = Folder::of(config);
    folder.check_owner()?;
    ensure!(
        !is_founded(config),
        "{} already holds a store member; start it with `picket store`",
        folder.store.display()
    );
    let write = || {
        let draft = folder.raft().join("image.founding");
        fs::create_dir_all(folder.raft())?;
        image::write(&folder, &draft, &Image::founded(generation, pairs), Pace::Hurried)?;
        // A member that runs may have been sent an image meanwhile.
        renameat2(AT_FDCWD, &draft, AT_FDCWD, &folder.image(), RenameFlags::RENAME_NOREPLACE)?;
        anyhow::Ok(folder.sync()?)
    };
    write().with_context(|| format!("cannot write {} (under `data_dir`)", folder.raft().display()))
}

/// Whether this host's disk was founded, or was since built from the others.
pub fn is_founded(config: &Config) -> bool {
    Folder::of(config).image().exists()
}

#[derive(Clone)]
pub struct Folder {
    pub(super) store: PathBuf,
    /// The cluster and the host, which an image must name.
    pub(super) owner: String,
}

impl Folder {
    pub fn of(config: &Config) -> Self {
        let owner = format!("cluster {}, {}", config.cluster.id, config.host);
        Self { store: config.store_dir(), owner }
    }

    pub(super) fn raft(&self) -> PathBuf {
        self.store.join("raft")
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

    /// Leaves an empty disk. Only the last one that was set aside is kept.
    pub fn set_aside(&self, reason: &str) -> io::Result<()> {
        tracing::error!(reason, "the disk is damaged, and will be rebuilt from the other hosts");
        unless_missing(fs::remove_dir_all(self.damaged()))?;
        fs::rename(self.raft(), self.damaged())?;
        fs::write(self.damaged().join(REASON), reason)?;
        sync(&self.store)
    }

    pub fn reason_for_setting_aside(&self) -> Option<String> {
        let reason = fs::read_to_string(self.damaged().join(REASON)).ok()?;
        Some(reason.replace(char::is_control, " "))
    }

    pub(super) fn check_room(&self, bytes: u64) -> Result<(), Trouble> {
        let space = statvfs(&self.store).map_err(io::Error::from)?;
        let free_bytes = space.blocks_available().saturating_mul(space.fragment_size());
        // A file system that does not count its space reports none at all.
        match (bytes + SPARE_BYTES).checked_sub(free_bytes).filter(|_| space.blocks() > 0) {
            Some(lacking @ 1..) => Err(Trouble::Full(lacking)),
            _ => Ok(()),
        }
    }

    /// Syncs the log's files and every name that leads to them, all at once.
    pub(super) fn sync(&self) -> io::Result<()> {
        let mut paths: Vec<_> = self.log().ancestors().take(4).map(Path::to_owned).collect();
        for file in unless_missing(fs::read_dir(self.log()))?.into_iter().flatten() {
            paths.push(file?.path());
        }
        thread::scope(|scope| {
            let syncs = paths.iter().map(|path| scope.spawn(|| unless_missing(sync(path))));
            let syncs: Vec<_> = syncs.collect();
            syncs.into_iter().try_for_each(|it| it.join().expect("a sync does not panic").map(drop))
        })
    }
}

pub(super) fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}
