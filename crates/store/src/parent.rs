//! A small parent that keeps one member running, and keeps its memory for the next.

use std::env;
use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nix::sys::prctl::{set_name, set_pdeathsig};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use picket_config::{MemberConfig, Service};
use picket_kv::Endpoint;
use tokio::process::{Child, Command};
use tokio::select;
use tokio::signal::unix::{self, SignalKind};
use tokio::time::{sleep, timeout};

use crate::disk::Folder;
use crate::memory::{BEAT, MemoryFile};

/// A member that lived for this long is restarted at once.
const SETTLED: Duration = Duration::from_secs(1);
const FIRST_PAUSE: Duration = Duration::from_millis(10);
/// Whatever kept the member from running may end at any moment, and a quorum may be waiting for it.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_millis(200);
/// A member that misses this many beats is killed. The next one starts on the parent's word.
const HUNG_BEATS: u32 = 30;
/// Longer than a member waits for the witness of its goodbye.
const GOODBYE_WITHIN: Duration = Duration::from_secs(8);
const _: () = assert!(GOODBYE_WITHIN.as_millis() > picket_consensus::GOODBYE_PATIENCE.as_millis());

/// The signals that ask a process to stop.
pub struct Stop([unix::Signal; 2]);

impl Stop {
    pub fn listen() -> Result<Self> {
        Ok(Self([unix::signal(SignalKind::terminate())?, unix::signal(SignalKind::interrupt())?]))
    }

    pub async fn asked(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}

pub async fn run(config: &MemberConfig) -> Result<()> {
    let _lock = lock(config)?;
    config.await_volume(&config.store_dir());
    check(config)?;
    let (memory, mut stop) = (MemoryFile::create()?, Stop::listen()?);
    let mut pause = Duration::ZERO;
    loop {
        let began = Instant::now();
        match start(config, &memory) {
            Ok(mut child) => select! {
                biased;
                () = stop.asked() => return end(child).await,
                status = child.wait() => {
                    let status = status?;
                    tracing::warn!(%status, "the member ended");
                }
                () = hung(&memory) => {
                    tracing::error!("the member has hung for {:?}, and is killed", HUNG_BEATS * BEAT);
                    child.kill().await?;
                }
            },
            Err(error) => tracing::error!("cannot start the member: {error:#}"),
        }
        pause = match began.elapsed() < SETTLED {
            true => (pause * 2).clamp(FIRST_PAUSE, LONGEST_PAUSE),
            false => Duration::ZERO,
        };
        select! {
            biased;
            () = stop.asked() => return Ok(()),
            () = sleep(pause) => {}
        }
    }
}

/// Counts its own turns and not the time, so a pause of the whole host blames nobody.
async fn hung(memory: &MemoryFile) {
    let (mut seen, mut missed) = (memory.beats(), 0);
    while missed < HUNG_BEATS {
        sleep(BEAT).await;
        let beats = memory.beats();
        (seen, missed) = (beats, if beats == seen { missed + 1 } else { 0 });
    }
}

/// If the children of two parents took turns, each parent's memory would be stale. A lock on a file
/// would not survive a swap of the folder.
fn lock(config: &MemberConfig) -> Result<UnixListener> {
    let own = Endpoint {
        address: config.seat().machine.address,
        port: config.ports.of(Service::StorePeer),
    };
    let name = format!("picket-store {}", own);
    UnixListener::bind_addr(&SocketAddr::from_abstract_name(name)?)
        .with_context(|| format!("`picket store` already runs for {}", config.id))
}

/// Finds the mistakes that no restart of the member would mend.
fn check(config: &MemberConfig) -> Result<()> {
    config.ensure_member()?;
    config.tls()?;
    config.ensure_can_listen()?;
    for service in [Service::StoreMesh, Service::StoreClient, Service::StorePeer] {
        let address = config.listen(service)?;
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
    }
    Folder::of(config).check_owner()
}

fn start(config: &MemberConfig, memory: &MemoryFile) -> Result<Child> {
    // This very program, even after an upgrade of its file: another might misread the memory.
    let mut command = Command::new("/proc/self/exe");
    command.arg0(env::args_os().next().context("the program has no name")?);
    command.args(["store", "member", "--config"]).arg(&config.path);
    command.stdin(memory.0.try_clone()?).kill_on_drop(true);
    // SAFETY: `prctl` is one system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
    Ok(command.spawn()?)
}

/// Gives the child the name that `ps` and `top` would otherwise show as `exe`.
pub fn name_child() -> Result<()> {
    Ok(set_name(c"picket-member")?)
}

/// Has the parent of this member stop it, and end.
pub fn ask_to_stop() {
    _ = kill(Pid::parent(), Signal::SIGTERM);
}

async fn end(mut child: Child) -> Result<()> {
    let pid = child.id().context("the member was not yet waited for")?;
    kill(Pid::from_raw(pid.try_into()?), Signal::SIGTERM)?;
    if timeout(GOODBYE_WITHIN, child.wait()).await.is_err() {
        tracing::warn!("the member did not stop when asked, and is killed");
        child.kill().await?;
    }
    Ok(())
}
