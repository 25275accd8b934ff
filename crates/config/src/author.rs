//! Keeps root from running a program that another user has chosen.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::path::{self, Path};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nix::unistd::{Uid, User, geteuid, getgrouplist, setgid, setgroups, setuid};

/// What systemd gives a service.
const PATH: &str = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin";

/// Under root, makes `command` run as any other user who owns `settings` or a folder above it.
pub(crate) fn demote(command: &mut Command, settings: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let (paths, mut owners) =
        ([path::absolute(settings)?, fs::canonicalize(settings)?], BTreeSet::new());
    for path in paths.iter().flat_map(|path| path.ancestors()) {
        owners.extend([path.metadata()?.uid(), path.symlink_metadata()?.uid()]);
    }
    owners.remove(&0);
    let (Some(owner), name) = (owners.pop_first(), settings.display()) else { return Ok(()) };
    ensure!(owners.is_empty(), "several users can change {name}; run this as the service's user");
    let user = User::from_uid(Uid::from_raw(owner))?;
    let User { uid, gid, name, dir, .. } =
        user.with_context(|| format!("user {owner} can change {name}; run this as that user"))?;
    let groups = getgrouplist(&CString::new(name.as_str())?, gid)?;
    // Root's environment may hold secrets of its own.
    command.env_clear().env("HOME", dir).envs([
        ("PATH", PATH),
        ("USER", &name),
        ("LOGNAME", &name),
    ]);
    let become_owner =
        move || Ok(setgroups(&groups).and_then(|()| setgid(gid)).and_then(|()| setuid(uid))?);
    // SAFETY: it makes three system calls, and allocates nothing.
    unsafe { command.current_dir("/").pre_exec(become_owner) };
    Ok(())
}
