//! The lab's own namespaces. Runs cannot collide, and when the lab ends, however it ends, the
//! kernel removes its processes, mounts and network.

use std::ffi::OsString;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use std::{env, fs, process, thread};

use anyhow::{Context, Result};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::Signal;
use nix::unistd::{geteuid, setsid};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::address::{BRIDGE, LAB_ADDRESS, LAB_MAC, PEER_RANGE, SUBNET_PREFIX};
use crate::hosts::on_own_thread;
use crate::patience::wait_until;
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
    let interrupted_by = Arc::new(AtomicUsize::new(0));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_usize(signal, interrupted_by.clone(), signal as usize)?;
    }
    let interruption = || Some(interrupted_by.load(Ordering::SeqCst) as i32).filter(|&it| it != 0);
    let scratch = tempfile::tempdir().context("cannot make a temporary directory")?;
    // `unshare` fails with the same status as a failed run, so it is tried on its own first.
    tool::run(unshare().arg("true"), "")
        .context("cannot make namespaces; run as root, or allow unprivileged user namespaces")?;
    let mut sandbox = again(env::args_os().skip(1), scratch.path())?.spawn()?;
    wait_until(Duration::MAX, || {
        interruption().is_some() || !matches!(sandbox.try_wait(), Ok(None))
    });
    sandbox.kill()?;
    let status = sandbox.wait()?;
    // After a kill the hosts outlive `unshare` by a moment, and may still be creating files.
    wait_until(Duration::from_secs(2), || fs::remove_dir_all(scratch.path()).is_ok());
    let signalled = interruption().or(status.signal()).map(|signal| 128 + signal);
    process::exit(signalled.or(status.code()).unwrap_or(2))
}

/// Runs the body of a `#[test]` in namespaces of its own, with the lab's network set up.
///
/// It starts the test executable again for this one test, so it must be the test's only
/// statement.
pub fn isolated(test: impl FnOnce()) {
    if is_inside() {
        // Linux may divide the cores among sessions first. Each service of each host has one, so
        // the peers of all tests together would otherwise get no more time than a single service.
        setsid().expect("the sandbox's shell makes no process groups");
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

/// Does `work` in another network like the lab's, which has room for another cluster.
pub fn in_fresh_network<T: Send>(work: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    on_own_thread(|| {
        nix::sched::unshare(nix::sched::CloneFlags::CLONE_NEWNET)?;
        set_up_network()?;
        work()
    })
}

pub(crate) fn is_inside() -> bool {
    env::var_os(INSIDE).is_some()
}

fn unshare() -> Command {
    let mut command = Command::new("unshare");
    command.args((!geteuid().is_root()).then_some("--map-root-user"));
    command.args(["--net", "--pid", "--mount-proc", "--kill-child"]);
    command
}

fn again(arguments: impl Iterator<Item = OsString>, scratch: &Path) -> Result<Command> {
    let mut command = unshare();
    // Debian leaves `ip` and `nft` off an ordinary user's PATH.
    let mut path = env::var_os("PATH").unwrap_or_default();
    path.push(":/usr/sbin:/sbin");
    // The shell is process 1: it reaps orphans, and its death kills everything inside.
    command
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
    // Where the kernel can show bridged packets to iptables, it does so in every new namespace.
    fs::write("/proc/sys/net/bridge/bridge-nf-call-iptables", "0").ok();
    tool::ip(&format!(
        "link set lo up
         route add local {PEER_RANGE} dev lo
         link add {BRIDGE} address {LAB_MAC} type bridge
         address add {LAB_ADDRESS}/{SUBNET_PREFIX} dev {BRIDGE}
         link set {BRIDGE} up\n"
    ))
}
