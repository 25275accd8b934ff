//! `picket node`: a small parent that keeps one instance running and speaks for it when it dies.
//!
//! An instance never outlives its epoch, because its memory then holds uncommitted state. So the
//! parent starts a fresh one each time, which joins as a standby.

use std::os::unix::process::CommandExt;
use std::process::{Command, ExitStatus};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use picket_config::{Config, ConfigArg};
use picket_log::{HolderId, Releaser};
use picket_store::store_options;
use signal_hook::consts::{SIGCHLD, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use crate::entry::RelayService;
use crate::life::EXIT_UNFIT;

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Run this host's instance: a hot standby that takes over when its turn comes
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
}

pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    crate::open_files::raise()?;
    config.member().await_volume(&config.node_dir());
    picket_migrate::refuse_old_folder(&config)?;
    let _lock = crate::folder::lock(&config.node_dir())?;
    picket_store::follow_roster(config.member(), || _ = kill(Pid::this(), Signal::SIGTERM))?;
    crate::floating::check(&config)?;
    crate::fencing::check(&config)?;
    crate::unsealing::wait(&config)?;
    let relay = RelayService::start(&config)?;
    let releaser = Releaser::connect(&store_options(&config)?)?;
    let mut signals = Signals::new([SIGCHLD, SIGINT, SIGTERM])?;
    loop {
        let holder = HolderId::random();
        // Once the instance and its sockets send nothing more. Its host or a relay still may.
        let release = || {
            crate::fencing::revoke(&config, holder)
                .and(relay.iter().try_for_each(|relay| relay.recall(holder)))
                .and_then(|()| Ok(releaser.release_dead(holder)?))
        };
        let mut early = None;
        let (status, stopping) = supervise(&config, holder, &mut signals, || {
            // Outside the tunnel, a successor finds peers free only once these sockets have closed.
            early = (relay.is_some() && crate::fencing::silence(&config, holder)).then(release);
        })?;
        match early.unwrap_or_else(release) {
            Ok(released) => tracing::info!(%status, released, "the instance ended"),
            Err(error) => {
                tracing::warn!(%status, %error, "the instance ended; its lease will expire")
            }
        }
        if status.code() == Some(EXIT_UNFIT.into()) {
            bail!("the instance cannot run on this host, for the reason above");
        }
        if stopping || !wait_until_fenced(&config, &mut signals) {
            relay.into_iter().for_each(RelayService::stop);
            return Ok(());
        }
    }
}

/// The pause between two instances. Returns false if the parent was asked to stop.
fn wait_until_fenced(config: &Config, signals: &mut Signals) -> bool {
    loop {
        thread::sleep(RESTART_DELAY);
        if signals.pending().any(|signal| signal != SIGCHLD) {
            return false;
        }
        match crate::fencing::check(config) {
            Ok(()) => return true,
            Err(error) => tracing::error!("no instance starts: {error}"),
        }
    }
}

/// Runs one instance to its end. Also says whether the parent was asked to stop.
///
/// The kernel takes as long as a lease to free the memory and the sockets of a large instance. So
/// `on_dying` runs in that time, if there is any.
fn supervise(
    config: &Config,
    holder: HolderId,
    signals: &mut Signals,
    mut on_dying: impl FnMut(),
) -> Result<(ExitStatus, bool)> {
    // The name that we were started by, so that an upgrade of the file takes effect.
    let mut command = Command::new(env::args_os().next().context("the program has no name")?);
    command.arg("instance").arg("--config").arg(&config.path);
    command.args(["--holder", &holder.to_string()]);
    crate::parent_level::pass_to(&mut command);
    crate::unsealing::pass_to(&mut command, config)?;
    // SAFETY: `prctl` is one system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
    let mut child = command.spawn().context("cannot start the instance")?;
    let pid = Pid::from_raw(child.id().try_into()?);
    let (stopped, has_stopped) = mpsc::channel();
    let watch = crate::floating::watch(config, child.id(), move || {
        _ = stopped.send(());
        _ = kill(Pid::this(), Signal::SIGCHLD);
    })?;
    let mut stopping = false;
    loop {
        if let Some(status) = child.try_wait()? {
            watch.finish();
            return Ok((status, stopping));
        }
        has_stopped.try_iter().for_each(|()| on_dying());
        if signals.wait().any(|signal| signal != SIGCHLD) {
            stopping = true;
            kill(pid, Signal::SIGTERM)?;
        }
    }
}
