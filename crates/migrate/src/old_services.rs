//! Ends this host's two services of the old release. Their service manager starts the installed
//! program in their place.

use std::fs::{self, File};
use std::net::{SocketAddr, TcpListener};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_config::{Config, Service};
use procfs::net::TcpState;
use procfs::process::{FDTarget, Process, all_processes};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

/// An instance finishes its API calls and releases its lease in less, if its store answers.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(1);
const DEATH_PATIENCE: Duration = Duration::from_secs(5);

/// Stops `picket node`. Today's starts no instance on an old folder, so any instance is an old one.
pub fn stop_node(config: &Config) -> Result<()> {
    let own = fs::canonicalize(&config.path)?;
    let is_own = |path: &String| fs::canonicalize(path).is_ok_and(|path| path == own);
    // Its capabilities hide its sockets from us, so it is known by its command line.
    let instance = all_processes()?.flatten().find(|process| {
        runs(process, "instance") && process.cmdline().is_ok_and(|it| it.get(3).is_some_and(is_own))
    });
    let parent = instance.and_then(|instance| Process::new(instance.stat().ok()?.ppid).ok());
    if let Some(parent) = parent.filter(|parent| runs(parent, "node")) {
        signal(&parent, Signal::TERM)?;
        if !within(HANDOVER_PATIENCE, || !parent.is_alive()) {
            signal(&parent, Signal::KILL)?;
        }
    }
    await_free(config.listen(Service::NodeMesh), "node")
}

/// Kills `picket store`, and waits for its etcd to die with it.
pub fn stop_store(config: &Config, database: &Path) -> Result<()> {
    let address = config.listen(Service::StoreMesh);
    if !is_free(address)
        && let Some(socket) = listener(address).map(FDTarget::Socket)
    {
        let owns = |process: &Process| {
            process.fd().is_ok_and(|files| files.flatten().any(|file| file.target == socket))
        };
        if let Some(supervisor) =
            all_processes()?.flatten().find(|it| runs(it, "store") && owns(it))
        {
            signal(&supervisor, Signal::KILL)?;
        }
    }
    await_free(address, "store")?;
    let is_locked = || File::open(database).is_ok_and(|file| file.try_lock_shared().is_err());
    ensure!(within(DEATH_PATIENCE, || !is_locked()), "stop the etcd that uses {database:?}");
    Ok(())
}

fn runs(process: &Process, command: &str) -> bool {
    process.cmdline().is_ok_and(|words| words.get(1).is_some_and(|word| word == command))
}

fn signal(process: &Process, signal: Signal) -> Result<()> {
    match kill_process(Pid::from_raw(process.pid).context("a process has no id")?, signal) {
        Err(Errno::SRCH) => Ok(()),
        sent => sent.with_context(|| format!("cannot stop process {}", process.pid)),
    }
}

/// The inode of the socket that listens on `address`. It walks all the machine's sockets, so it is slow.
fn listener(address: SocketAddr) -> Option<u64> {
    let sockets = if address.is_ipv4() { procfs::net::tcp() } else { procfs::net::tcp6() };
    let mut listeners = sockets.ok()?.into_iter().filter(|it| it.state == TcpState::Listen);
    Some(listeners.find(|it| it.local_address == address)?.inode)
}

fn is_free(address: SocketAddr) -> bool {
    TcpListener::bind(address).is_ok()
}

fn await_free(address: SocketAddr, service: &str) -> Result<()> {
    ensure!(
        within(DEATH_PATIENCE, || is_free(address)),
        "stop the old `picket {service}`, which still listens on {address}"
    );
    Ok(())
}

fn within(patience: Duration, holds: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while !holds() {
        if Instant::now() > deadline {
            return false;
        }
        sleep(Duration::from_millis(10));
    }
    true
}
