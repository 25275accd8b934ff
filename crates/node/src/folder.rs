//! The instance's folder, which holds its mark, the list of channels and the history.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use anyhow::{Context, Result, bail};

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
