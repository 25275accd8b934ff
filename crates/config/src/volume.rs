//! A service that had its data on a volume does not start on the empty folder beneath it.
//!
//! A member that has started empty must treat whatever appears there as a backup, so two of them would wait for
//! an operator. A start that waits for the volume is only a slow boot.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use crate::MemberConfig;
use crate::learned::{folder_of_copy, replace_file};

const LOOK_EVERY: Duration = Duration::from_millis(100);

impl MemberConfig {
    /// Returns once a service's data `folder` is on the volume that it last had, if any, or holds data anyway.
    pub fn await_volume(&self, folder: &Path) {
        let name = folder.file_name().expect("a service's folder has a name");
        let note = folder_of_copy(&self.path).join(name).with_extension("volume");
        if let Some(volume) = missing_volume(folder, &note) {
            tracing::error!(
                "waiting for the volume at {} to be mounted. If this machine is to do without one, \
                 delete {}",
                volume.display(),
                note.display()
            );
        }
        while missing_volume(folder, &note).is_some() {
            thread::sleep(LOOK_EVERY);
        }
        let saved = match folder.ancestors().find(|it| is_mount(it)) {
            volume if volume == read(&note).as_deref() => Ok(()),
            Some(volume) => replace_file(&note, &[volume.as_os_str().as_bytes(), b"\n"].concat()),
            None => fs::remove_file(&note),
        };
        if let Err(error) = saved {
            tracing::warn!(%error, "cannot write {}", note.display());
        }
    }
}

fn read(note: &Path) -> Option<PathBuf> {
    Some(OsStr::from_bytes(fs::read(note).ok()?.strip_suffix(b"\n")?).into())
}

/// A damaged note names no folder above this one, and so is ignored.
fn missing_volume(folder: &Path, note: &Path) -> Option<PathBuf> {
    let has_data = || fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some());
    read(note).filter(|it| it.has_root() && folder.starts_with(it) && !is_mount(it) && !has_data())
}

fn is_mount(path: &Path) -> bool {
    let device = |path: &Path| Some(fs::metadata(path).ok()?.dev());
    device(path).zip(path.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}
