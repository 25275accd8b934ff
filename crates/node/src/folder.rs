//! The instance's folder, which holds its mark, the list of channels and the history.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use picket_config::Config;

/// Names the cluster whose folder it is. Releases up to 0.5.0 neither write nor read it.
const OWNER: &str = "cluster";
/// A parent that has just been killed has not yet let go of the folder.
const LOCK_WITHIN: Duration = Duration::from_secs(1);

/// The data folder is not this cluster's. Its mark would tell the others that their store is old.
#[derive(Debug)]
pub struct Foreign(String);

impl std::fmt::Display for Foreign {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Foreign {}

/// Refuses a data folder that is known to be another cluster's, and names the owner in one that is ours.
pub fn check_owner(config: &Config) -> Result<(), Foreign> {
    picket_store::check_cluster(config).map_err(|error| Foreign(error.to_string()))?;
    let (folder, ours) = (config.node_dir(), config.cluster.id.as_str());
    // The name is there twice, so that a damaged file is not taken for another cluster's.
    let stamp = fs::read_to_string(folder.join(OWNER)).unwrap_or_default();
    let stamped = stamp.split_once('\n').filter(|(id, again)| id == again && !id.is_empty());
    let listed = || {
        let list = fs::read(folder.join(picket_recovery::FILE_NAME)).ok()?;
        Some(serde_json::from_slice::<serde_json::Value>(&list).ok()?["cluster"].as_str()?.into())
    };
    if let Some(theirs) = stamped.map(|(id, _)| id.to_owned()).or_else(listed)
        && theirs != ours
    {
        return Err(Foreign(format!(
            "{} belongs to another cluster ({theirs}), not this one ({ours}); correct `data_dir`, \
             or move that folder away and keep it: it lists that cluster's channels",
            folder.display()
        )));
    }
    let is_ours = picket_store::is_founded(config) || !folder.join("mark").exists();
    if stamped.is_none()
        && is_ours
        && let Err(error) = fs::write(folder.join(OWNER), format!("{ours}\n{ours}"))
    {
        tracing::warn!(%error, "cannot name the cluster in {}", folder.display());
    }
    Ok(())
}

/// Keeps any other `picket node` off the folder while the result lives. It writes no file, and a
/// failing disk is no reason to refuse.
pub fn lock(folder: &Path) -> Result<Option<File>> {
    let try_lock = || {
        let lock = fs::create_dir_all(folder).and_then(|()| File::open(folder));
        let lock = lock.map_err(TryLockError::Error)?;
        lock.try_lock().map(|()| lock)
    };
    let began = Instant::now();
    loop {
        match try_lock() {
            Ok(lock) => return Ok(Some(lock)),
            Err(TryLockError::WouldBlock) if began.elapsed() < LOCK_WITHIN => {
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(TryLockError::WouldBlock) => bail!(
                "another `picket node` is running on {}; stop it first, or ask it with `picket status`",
                folder.display()
            ),
            Err(TryLockError::Error(error)) => {
                tracing::warn!(%error, "cannot lock {}", folder.display());
                return Ok(None);
            }
        }
    }
}

/// Makes the folder, and refuses one that this user may not write. A full or failing disk is no
/// reason to refuse: claims must go on.
pub fn prepare(folder: &Path) -> Result<()> {
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let own = ["mark", picket_recovery::FILE_NAME, "history"].map(|name| folder.join(name));
    for path in [folder].into_iter().chain(own.iter().map(|path| path.as_path())) {
        if try_to_write(path).is_err_and(|error| error.kind() == ErrorKind::PermissionDenied) {
            bail!(
                "this user may not write {}, so the node could keep no backup and no mark; \
                 give it {} with `chown -R`",
                path.display(),
                folder.display()
            );
        }
    }
    Ok(())
}

fn try_to_write(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        let trial = path.join("trial");
        File::create(&trial).and_then(|_| fs::remove_file(trial))
    } else {
        File::options().read(true).write(true).open(path).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};

    use super::*;

    #[test]
    fn another_clusters_folder_is_refused() {
        let [(_ours, ours), (_theirs, mut theirs)] = [(); 2].map(|()| {
            let root = tempfile::tempdir().unwrap();
            let hosts = [1, 2, 3].map(|host| [127, 0, 0, host].into());
            let args = picket_config::init::Args::regtest(root.path(), hosts, "http://127.0.0.1:1");
            let [config, ..] = picket_config::init::write(&args).unwrap();
            (root, config)
        });
        theirs.data_dir = ours.data_dir.clone();
        let folder = ours.node_dir();
        let is_told_apart = || {
            assert!(check_owner(&theirs).unwrap_err().to_string().contains("another cluster"));
            check_owner(&ours).unwrap();
        };
        prepare(&folder).unwrap();
        check_owner(&ours).unwrap();
        is_told_apart();

        // As 0.5.0 leaves it: with only its list of channels to tell by, or only its store.
        let list = folder.join(picket_recovery::FILE_NAME);
        fs::remove_file(folder.join(OWNER)).unwrap();
        picket_recovery::ChannelList::default().save(&list, &ours.cluster.id).unwrap();
        is_told_apart();
        [list, folder.join(OWNER)].iter().for_each(|file| fs::remove_file(file).unwrap());
        picket_store::init(&ours).unwrap();
        is_told_apart();
    }

    #[test]
    fn a_folder_or_a_mark_that_may_not_be_written_is_refused() {
        // Root may write anything until this thread gives that up.
        let none = CapabilitySet::empty();
        set_capabilities(
            None,
            CapabilitySets { effective: none, permitted: none, inheritable: none },
        )
        .unwrap();
        let folder = tempfile::tempdir().unwrap();
        let mark = folder.path().join("mark");
        fs::write(&mark, "").unwrap();
        for path in [folder.path(), &mark] {
            fs::set_permissions(path, PermissionsExt::from_mode(0o500)).unwrap();
            let refusal = prepare(folder.path()).unwrap_err().to_string();
            assert!(refusal.contains(&format!("may not write {},", path.display())), "{refusal}");
            fs::set_permissions(path, PermissionsExt::from_mode(0o700)).unwrap();
        }
        prepare(folder.path()).unwrap();
    }
}
