//! A service that had its data on a volume does not start on the folder beneath it, which is empty or old.
//!
//! A member that has started empty must treat whatever appears there as a backup, so two of them would wait for
//! an operator. A start that waits for the volume is only a slow boot.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, thread};

use crate::MemberConfig;
use crate::learned::{folder_of_copy, replace_file};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The folders within a service's that may have a volume of their own, and without which it must not run.
const INNER: [&str; 3] = ["history", "raft", "deposits"];

impl MemberConfig {
    /// Returns once a service's data `folder`, and each of its inner ones, is on the volume that it last had, if any.
    pub fn await_volume(&self, folder: &Path) {
        let note = self.note_of(folder);
        if let Some(volume) = self.missing_volume(folder) {
            tracing::error!(
                "waiting for the volume at {} to be mounted. If this machine is to do without one, \
                 delete {}",
                volume.display(),
                note.display()
            );
        }
        while self.missing_volume(folder).is_some() {
            thread::sleep(LOOK_EVERY);
        }
        let inner = INNER.iter().map(|name| folder.join(name));
        let outer = folder.ancestors().find(|it| is_mount(it)).map(PathBuf::from);
        let volumes = BTreeSet::from_iter(inner.filter(|it| is_mount(it)).chain(outer));
        let lines = volumes.iter().flat_map(|it| [it.as_os_str().as_bytes(), b"\n"].concat());
        let saved = match volumes.is_empty() {
            _ if volumes == read(&note) => Ok(()),
            false => replace_file(&note, &Vec::from_iter(lines)),
            true => fs::remove_file(&note),
        };
        if let Err(error) = saved {
            tracing::warn!(%error, "cannot write {}", note.display());
        }
    }

    /// The volume that a service with this `folder` waits for. A damaged note names no folder that is above
    /// or in this one, and so is ignored.
    pub fn missing_volume(&self, folder: &Path) -> Option<PathBuf> {
        let is_near =
            |it: &Path| it.parent() == Some(folder) || it.has_root() && folder.starts_with(it);
        read(&self.note_of(folder)).into_iter().find(|it| is_near(it) && !is_mount(it))
    }

    fn note_of(&self, folder: &Path) -> PathBuf {
        let name = folder.file_name().expect("a service's folder has a name");
        folder_of_copy(&self.path).join(name).with_extension("volume")
    }
}

fn read(note: &Path) -> BTreeSet<PathBuf> {
    let text = fs::read(note).unwrap_or_default();
    let lines = text.split_inclusive(|it| *it == b'\n').filter_map(|it| it.strip_suffix(b"\n"));
    lines.map(|line| OsStr::from_bytes(line).into()).collect()
}

fn is_mount(path: &Path) -> bool {
    let device = |path: &Path| Some(fs::metadata(path).ok()?.dev());
    device(path).zip(path.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}

#[cfg(test)]
mod tests {
    use crate::init;

    use super::*;

    /// A link to another file system stands for the volume.
    #[test]
    fn a_volume_of_the_historys_own_is_awaited_whatever_lies_beneath_it() {
        let (folder, volume) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let hosts = [1, 2, 3].map(|n| [127, 0, 0, n].into());
        let [config, ..] =
            init::write(&init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1")).unwrap();
        let (member, node, history) =
            (config.member(), config.node_dir(), config.node_dir().join("history"));
        fs::create_dir_all(&node).unwrap();
        std::os::unix::fs::symlink(&volume, &history).unwrap();
        std::os::unix::fs::symlink(&volume, node.join("archive")).unwrap();
        member.await_volume(&node);
        fs::remove_file(node.join("archive")).unwrap();
        assert_eq!(member.missing_volume(&node), None);
        fs::remove_file(&history).and_then(|()| fs::create_dir(&history)).unwrap();
        assert_eq!(member.missing_volume(&node), Some(history.clone()));
        fs::write(history.join("hashes"), "").unwrap();
        assert_eq!(member.missing_volume(&node), Some(history));
        fs::remove_file(member.note_of(&node)).unwrap();
        assert_eq!(member.missing_volume(&node), None);
    }

    /// Two folders of another file system stand for the volume, and for a bind of what lies beneath it.
    #[test]
    #[should_panic(expected = "known bug assayer 2")]
    fn a_bind_of_the_folder_beneath_a_volume_is_not_taken_for_that_volume() {
        let folder = tempfile::tempdir().unwrap();
        let [volume, beneath] = [(); 2].map(|()| tempfile::tempdir_in("/dev/shm").unwrap());
        let hosts = [1, 2, 3].map(|n| [127, 0, 0, n].into());
        let [config, ..] =
            init::write(&init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1")).unwrap();
        let (node, history) = (config.node_dir(), config.node_dir().join("history"));
        fs::create_dir_all(&node).unwrap();
        std::os::unix::fs::symlink(&volume, &history).unwrap();
        config.member().await_volume(&node);
        fs::remove_file(&history).unwrap();
        std::os::unix::fs::symlink(&beneath, &history).unwrap();
        assert!(config.member().missing_volume(&node).is_some(), "known bug assayer 2");
    }
}
