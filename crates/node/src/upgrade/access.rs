//! The check runs as root, and the services do not.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// Fails if the owner of `data` cannot read one of the `files` that exist.
pub fn check<'a>(data: &Path, files: impl IntoIterator<Item = &'a Path>) -> Result<()> {
    let Some(owner) = fs::metadata(data).ok().filter(|it| geteuid().is_root() && it.uid() != 0)
    else {
        return Ok(());
    };
    let (user, group) = (Uid::from_raw(owner.uid()), Gid::from_raw(owner.gid()));
    for file in files {
        let Ok(metadata) = fs::metadata(file) else { continue };
        // A unit can add any group, such as bitcoind's.
        let shared = (metadata.gid() != 0).then(|| Gid::from_raw(metadata.gid()));
        let open = || {
            set_thread_groups(shared.as_slice())?;
            set_thread_res_gid(group, group, group)?;
            set_thread_res_uid(user, user, user)?;
            File::open(file)
        };
        let opened = thread::scope(|it| it.spawn(open).join().expect("it does not panic"));
        opened.with_context(|| {
            format!(
                "the services' user cannot read {}; give it that file with `chown`",
                file.display()
            )
        })?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::chown;

    use super::*;

    #[test]
    fn a_file_that_only_root_can_read_is_named() {
        let (data, file) =
            (tempfile::tempdir().unwrap(), tempfile::NamedTempFile::new_in("/tmp").unwrap());
        if chown(&data, Some(1), Some(1)).is_err() {
            return println!("NOT RUN: it needs root and a second user");
        }
        let refusal = check(data.path(), [file.path()]).unwrap_err().to_string();
        assert!(refusal.contains(&format!("cannot read {}", file.path().display())), "{refusal}");
        chown(&file, Some(1), None).unwrap();
        check(data.path(), [file.path()]).unwrap();
    }
}
