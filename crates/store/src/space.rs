//! The space on a folder's disk.

use std::io;
use std::path::Path;

use nix::errno::Errno;
use nix::sys::statvfs::statvfs;
use serde::{Deserialize, Serialize};

/// A file system's space. One that does not count it reports none at all.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskSpace {
    /// What this user may still write.
    pub free_bytes: u64,
    /// Its size.
    pub total_bytes: u64,
}

impl DiskSpace {
    /// That of the file system which holds `folder`, or would.
    pub fn under(folder: &Path) -> io::Result<Self> {
        let mut nearest = folder.ancestors().map(statvfs);
        let found = nearest.find(|found| !matches!(found, Err(Errno::ENOENT)));
        let space = found.unwrap_or(Err(Errno::ENOENT))?;
        let bytes = |blocks: u64| blocks.saturating_mul(space.fragment_size());
        Ok(Self { free_bytes: bytes(space.blocks_available()), total_bytes: bytes(space.blocks()) })
    }
}
