//! A member keeps history for its host's instance while that is away, so that the store need not.

use std::io;

use picket_config::{MemberConfig, kept_free_bytes};

use crate::DiskSpace;

/// Puts a packed segment where the instance will find it.
pub fn keep(config: &MemberConfig, parcel: &[u8]) -> io::Result<()> {
    // The instance's volume may not be mounted, and would then hide the file.
    if !config.node_dir().join("mark").try_exists()? {
        return Err(io::Error::other("no instance has run on this folder"));
    }
    if config.missing_volume(&config.node_dir()).is_some() {
        return Err(io::Error::other("the history's volume is not mounted"));
    }
    let folder = config.node_dir().join("history");
    let DiskSpace { free_bytes, total_bytes } = DiskSpace::under(&folder)?;
    if free_bytes < kept_free_bytes(total_bytes, config.store.quota_mb << 20) {
        return Err(io::Error::other("the disk is short of space"));
    }
    picket_history::keep_parcel(folder, parcel)
}
