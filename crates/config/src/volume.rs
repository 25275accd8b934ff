//! A service that had its data on a volume does not start on the folder beneath it, which is empty or old.
//!
//! A member that has started empty must treat whatever appears there as a backup, so two of them would wait for
//! an operator. A start that waits for the volume is only a slow boot.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Result, bail};

use crate::MemberConfig;
use crate::learned::{folder_of_copy, replace_file};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The folders within a service's that may have a volume of their own, and without which it must not run.
const INNER: [&str; 3] = ["history", "raft", "deposits"];

/// What a mounted folder shows. A field is empty if it is unknown.
#[derive(Default, PartialEq)]
struct Source {
    /// Its path within its own file system.
    within: PathBuf,
    /// Its inode and the time of its birth, which a rename keeps and a copy does not.
    identity: String,
}

/// The notes of volumes that are kept beside a file of settings.
pub(crate) struct Volumes<'a>(pub &'a Path);

impl MemberConfig {
    /// Returns once a service's data `folder`, and each of its inner ones, is on the volume that it last had, if any.
    pub fn await_volume(&self, folder: &Path) {
        Volumes(&self.path).await_volume(folder);
    }

    /// Ends the wait for a `volume` that the service with this `folder` has itself stopped using.
    pub fn forget_volume(&self, folder: &Path, volume: &Path) {
        let note = Volumes(&self.path).note_of(folder);
        let mut volumes = read(&note);
        volumes.remove(volume);
        write(&note, &volumes);
    }

    /// The volume that a service with this `folder` waits for.
    pub fn missing_volume(&self, folder: &Path) -> Option<PathBuf> {
        Volumes(&self.path).missing_volume(folder)
    }

    /// Fails if a service with this `folder` would wait.
    pub fn ensure_mounted(&self, folder: &Path) -> Result<()> {
        let Some(volume) = self.missing_volume(folder) else { return Ok(()) };
        bail!(
            "the volume at {} is not mounted. If another has replaced it, or this machine is to do \
             without it, delete {}",
            volume.display(),
            Volumes(&self.path).note_of(folder).display()
        )
    }
}

impl Volumes<'_> {
    pub fn await_volume(&self, folder: &Path) {
        let note = self.note_of(folder);
        if let Some(volume) = self.missing_volume(folder) {
            tracing::error!(
                "waiting for the volume at {} to be mounted. A container must then be restarted. If \
                 another has replaced it, or this machine is to do without it, delete {}",
                volume.display(),
                note.display()
            );
        }
        while self.missing_volume(folder).is_some() {
            thread::sleep(LOOK_EVERY);
        }
        let inner = INNER.iter().map(|name| folder.join(name));
        let outer = folder.ancestors().find(|it| is_mount(it)).map(PathBuf::from);
        let volumes = inner.filter(|it| is_mount(it)).chain(outer);
        let volumes = BTreeMap::from_iter(volumes.map(|it| (it.clone(), Source::of(&it))));
        write(&note, &volumes);
    }

    /// A damaged note names no folder that is above or in this one, and so is ignored.
    fn missing_volume(&self, folder: &Path) -> Option<PathBuf> {
        let is_near =
            |it: &Path| it.parent() == Some(folder) || it.has_root() && folder.starts_with(it);
        let mut volumes = read(&self.note_of(folder)).into_iter().filter(|(it, _)| is_near(it));
        volumes.find(|(it, last)| !is_mount(it) || is_beneath(it, last)).map(|(it, _)| it)
    }

    fn note_of(&self, folder: &Path) -> PathBuf {
        let name = folder.file_name().expect("a service's folder has a name");
        folder_of_copy(self.0).join(name).with_extension("volume")
    }
}

impl Source {
    fn of(volume: &Path) -> Self {
        let identity = fs::metadata(volume).map(|it| {
            let born = it.created().ok().and_then(|at| at.duration_since(UNIX_EPOCH).ok());
            format!("{} {}", it.ino(), born.unwrap_or_default().as_nanos())
        });
        Self {
            within: path_in_file_system(volume).unwrap_or_default(),
            identity: identity.unwrap_or_default(),
        }
    }
}

/// Each volume, and what it last showed.
fn read(note: &Path) -> BTreeMap<PathBuf, Source> {
    let text = fs::read(note).unwrap_or_default();
    let lines = text.split_inclusive(|it| *it == b'\n').filter_map(|it| it.strip_suffix(b"\n"));
    let paths = |line: &[u8]| {
        let mut fields = line.split(|it| *it == b'\t').map(OsStr::from_bytes);
        let [volume, within, identity] = [(); 3].map(|()| fields.next().unwrap_or_default());
        (
            volume.into(),
            Source { within: within.into(), identity: identity.to_string_lossy().into() },
        )
    };
    lines.map(paths).collect()
}

fn write(note: &Path, volumes: &BTreeMap<PathBuf, Source>) {
    let lines = volumes.iter().flat_map(|(volume, Source { within, identity })| {
        let [volume, within] = [volume, within].map(|it| it.as_os_str().as_bytes());
        [volume, b"\t", within, b"\t", identity.as_bytes(), b"\n"].concat()
    });
    let saved = match volumes.is_empty() {
        _ if *volumes == read(note) => Ok(()),
        false => replace_file(note, &Vec::from_iter(lines)),
        true => fs::remove_file(note),
    };
    if let Err(error) = saved {
        tracing::warn!(%error, "cannot write {}", note.display());
    }
}

fn is_mount(path: &Path) -> bool {
    let device = |path: &Path| Some(fs::metadata(path).ok()?.dev());
    device(path).zip(path.parent().and_then(device)).is_some_and(|(own, above)| own != above)
}

/// Whether a bind of a folder on a volume may now show what lies beneath that. A bind of `/mnt/disk/picket` is
/// `/picket` in the volume's file system, and `/mnt/disk/picket` in the one beneath. A subvolume's path has no
/// such likeness, so data under any other path is refused too, unless its folder has only been renamed.
fn is_beneath(bind: &Path, last: &Source) -> bool {
    let now = Source::of(bind);
    let Ok(tail) = last.within.strip_prefix("/") else { return false };
    let is_other_data = || {
        let has_files = fs::read_dir(bind).is_ok_and(|mut files| files.next().is_some());
        has_files && !last.identity.is_empty() && now.identity != last.identity
    };
    now.within.has_root()
        && now.within != last.within
        && (now.within.ends_with(tail) || is_other_data())
}

/// Unlike a device's number, this stays the same from boot to boot, and on a new disk in the old one's place.
fn path_in_file_system(path: &Path) -> Option<PathBuf> {
    let path = path.canonicalize().ok()?;
    let file = fs::File::options().read(true).custom_flags(nix::libc::O_PATH).open(&path).ok()?;
    let about = fs::read_to_string(format!("/proc/self/fdinfo/{}", file.as_raw_fd())).ok()?;
    let id = about.lines().find_map(|line| line.strip_prefix("mnt_id:"))?.trim();
    let mounts = fs::read("/proc/self/mountinfo").ok()?;
    let mounts = String::from_utf8_lossy(&mounts);
    let mut fields = mounts.lines().find(|it| it.split(' ').next() == Some(id))?.split(' ').skip(3);
    let (root, point) = (Path::new(fields.next()?), Path::new(fields.next()?));
    Some(root.iter().chain(path.iter().skip(point.iter().count())).collect())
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
        fs::remove_file(Volumes(&member.path).note_of(&node)).unwrap();
        assert_eq!(member.missing_volume(&node), None);
    }

    /// What a host waits for once its data is a link to `then`, where it was one to `first`. Links into another file
    /// system stand for binds. `NAME` is the folder there in which every path begins.
    fn missing_after(first: &str, then: &str) -> Option<PathBuf> {
        missing_with(first, then, |_, _| ())
    }

    /// The same, after `change` has had the two folders.
    fn missing_with(first: &str, then: &str, change: fn(&Path, &Path)) -> Option<PathBuf> {
        let (folder, disks) =
            (tempfile::tempdir().unwrap(), tempfile::tempdir_in("/dev/shm").unwrap());
        let hosts = [1, 2, 3].map(|n| [127, 0, 0, n].into());
        let [config, ..] =
            init::write(&init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1")).unwrap();
        let bind = |source: &str| {
            let name = disks.path().file_name().unwrap().to_str().unwrap();
            let source = disks.path().join(source.replace("NAME", name));
            _ = fs::remove_file(&config.data_dir);
            fs::create_dir_all(&source).unwrap();
            std::os::unix::fs::symlink(&source, &config.data_dir).unwrap();
            source
        };
        let first = bind(first);
        fs::create_dir(config.node_dir()).unwrap();
        config.member().await_volume(&config.node_dir());
        change(&first, &bind(then));
        config.member().missing_volume(&config.node_dir())
    }

    #[test]
    fn a_bind_of_the_folder_beneath_a_volume_is_not_taken_for_that_volume() {
        assert!(missing_after("picket", "mnt/volume/NAME/picket").is_some());
    }

    /// The path within the volume begins with the subvolume's name, which the folder beneath lacks.
    #[test]
    fn nor_is_the_folder_beneath_a_subvolume_taken_for_that() {
        let old_copy = |_: &Path, beneath: &Path| fs::create_dir(beneath.join("node")).unwrap();
        assert!(missing_with("@data/picket", "mnt/volume/NAME/picket", old_copy).is_some());
        // An empty folder is a new disk, from which any host may start.
        assert_eq!(missing_after("@data/picket", "mnt/volume/NAME/picket"), None);
    }

    #[test]
    fn data_that_has_only_been_renamed_or_was_put_back_in_its_place_is_not_awaited() {
        let rename = |first: &Path, then: &Path| fs::rename(first, then).unwrap();
        assert_eq!(missing_with("pods/1/picket", "pods/2/picket", rename), None);
        let put_back = |place: &Path, _: &Path| {
            fs::rename(place, place.with_extension("old")).unwrap();
            fs::create_dir_all(place.join("node")).unwrap();
        };
        assert_eq!(missing_with("@data/picket", "@data/picket", put_back), None);
    }

    #[test]
    fn a_bind_that_is_the_same_or_has_only_another_name_is_not_awaited() {
        for then in ["pods/1/picket", "pods/2/picket", "picket"] {
            assert_eq!(missing_after("pods/1/picket", then), None);
        }
    }
}
