//! The lab's own namespaces. Runs cannot collide, and when the lab ends, however it ends, the
//! kernel removes its processes, mounts and network.

use std::ffi::OsString;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::{env, process, thread};

use anyhow::{Context, Result};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, geteuid};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::address::{BRIDGE, LAB_ADDRESS, LAB_MAC, PEER_RANGE, SUBNET_PREFIX};
use crate::tool;

const INSIDE: &str = "PICKET_LAB_SANDBOX";

/// Continues this program in namespaces of its own, with the lab's network set up.
///
/// The program starts again from `main` inside them, and this call returns only there. Outside,
/// it waits, removes the run's temporary directory (`TMPDIR` inside) and exits with the same
/// status. Call it once, before anything with a side effect.
pub fn enter() -> Result<()> {
    if is_inside() {
        return set_up_network();
    }
    let mut signals = Signals::new([SIGINT, SIGTERM, SIGHUP])?;
    let scratch = tempfile::tempdir().context("cannot make a temporary directory")?;
    let mut sandbox = again(env::args_os().skip(1), scratch.path())?
        .spawn()
        .context("cannot start `unshare`, from the package util-linux")?;
    let pid = Pid::from_raw(sandbox.id() as i32);
    let interrupt = thread::spawn(move || {
        let signal = signals.forever().next();
        kill(pid, Signal::SIGKILL).ok();
        signal
    });
    let status = sandbox.wait()?;
    let interrupted_by = status.signal().and_then(|signal| match signal {
        libc::SIGKILL if finishes_soon(&interrupt) => interrupt.join().ok().flatten(),
        _ => Some(signal),
    });
    // After a kill the hosts outlive `unshare` by a moment, and may still be creating files.
    (0..50).find(|_| std::fs::remove_dir_all(scratch.path()).is_ok() || pause());
    process::exit(status.code().unwrap_or(128 + interrupted_by.unwrap_or(0)))
}

fn finishes_soon<T>(thread: &thread::JoinHandle<T>) -> bool {
    thread.is_finished() || pause() || thread.is_finished()
}

fn pause() -> bool {
    thread::sleep(std::time::Duration::from_millis(40));
    false
}

/// Runs the body of a `#[test]` in namespaces of its own, with the lab's network set up.
///
/// It starts the test executable again for this one test, so it must be the test's only
/// statement.
pub fn isolated(test: impl FnOnce()) {
    if is_inside() {
        set_up_network().expect("the lab's network is set up");
        return test();
    }
    let name = thread::current().name().expect("tests run in named threads").to_owned();
    let scratch = tempfile::tempdir().expect("there is a temporary directory");
    let arguments = [&name, "--exact", "--include-ignored", "--nocapture"].map(OsString::from);
    let output = again(arguments.into_iter(), scratch.path())
        .and_then(|mut command| Ok(command.stdin(Stdio::null()).output()?))
        .expect("`unshare`, from the package util-linux, starts");
    let printed = String::from_utf8_lossy(&output.stdout);
    print!("{printed}{}", String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success() && printed.contains(" 1 passed"), "{name} failed");
}

pub(crate) fn is_inside() -> bool {
    env::var_os(INSIDE).is_some()
}

fn again(arguments: impl Iterator<Item = OsString>, scratch: &Path) -> Result<Command> {
    let mut command = Command::new("unshare");
    if !geteuid().is_root() {
        command.arg("--map-root-user");
    }
    // Debian leaves `ip` and `nft` off an ordinary user's PATH.
    let mut path = env::var_os("PATH").unwrap_or_default();
    path.push(":/usr/sbin:/sbin");
    // The shell is process 1: it reaps orphans, and its death kills everything inside.
    command
        .args(["--net", "--pid", "--mount-proc", "--kill-child"])
        .args(["sh", "-c", r#""$@"; exit $?"#, "picket-lab"])
        .arg(env::current_exe()?)
        .args(arguments)
        .env(INSIDE, "1")
        .env("TMPDIR", scratch)
        .env("PATH", path);
    // SAFETY: the closure makes one system call and allocates nothing.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
    Ok(command)
}

fn set_up_network() -> Result<()> {
    tool::ip(&format!(
        "link set lo up
         route add local {PEER_RANGE} dev lo
         link add {BRIDGE} address {LAB_MAC} type bridge
         address add {LAB_ADDRESS}/{SUBNET_PREFIX} dev {BRIDGE}
         link set {BRIDGE} up\n"
    ))
}
