//! Asks the network for the routed address: by a route that a BGP daemon exports, and by the operator's
//! command. A balancer asks for itself.

use std::net::Ipv4Addr;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use picket_config::Config;
use picket_entry::Request;
use picket_transport::tunnel::{self, Announcement, Relay};
use tokio::process::Command;
use tokio::select;
use tokio::time::{sleep, timeout};

const LOOK_EVERY: Duration = Duration::from_millis(5);
const RENEW_EVERY: Duration = Duration::from_millis(500);
const HUNG_AFTER: Duration = Duration::from_secs(15);
/// The wait after a command has failed. It doubles, up to the wait after one that has succeeded.
const FIRST_RETRY: Duration = Duration::from_millis(500);
const REPEAT_AFTER: Duration = Duration::from_secs(10);

/// Call it in a runtime.
pub fn start(config: &Config, relay: &Arc<Relay>) -> Result<()> {
    let (Some(entry), Some(address)) = (&config.entry, config.routed_address()) else {
        return Ok(());
    };
    let is_translated = entry.translated;
    if !is_translated {
        Announcement::prepare(address).context("cannot make the device picket-entry0")?;
        tokio::spawn(keep_accepting(address));
    }
    let asking = relay.clone();
    tokio::spawn(async move {
        loop {
            let ask = async {
                tracing::info!(%address, "this host asks for the routed address");
                if let Err(error) = asking.forget_tracked_connections() {
                    tracing::warn!(%error, "this host's firewall may drop peers that come back");
                }
                if is_translated { std::future::pending().await } else { announce(address).await }
            };
            during(|| asking.request() != Request::Withdraw, ask).await;
            tracing::info!(%address, "this host no longer asks for the routed address");
        }
    });
    if let [program, arguments @ ..] = &entry.move_command[..] {
        let (mut command, relay) = (Command::new(program), relay.clone());
        command.args(arguments).env("PICKET_ENTRY_ADDRESS", address.to_string());
        command.env("PICKET_HOST", u8::from(config.host).to_string());
        command.env("PICKET_HOST_ADDRESS", config.ip(config.host).to_string());
        tokio::spawn(async move {
            loop {
                during(|| relay.request() == Request::Move, repeat(&mut command)).await;
            }
        });
    }
    Ok(())
}

/// Waits until `is_wanted`, and then runs `work` for as long as that holds.
async fn during(is_wanted: impl Fn() -> bool, work: impl Future<Output = ()>) {
    let until = async |wanted| {
        while is_wanted() != wanted {
            sleep(LOOK_EVERY).await;
        }
    };
    until(true).await;
    select! {
        () = work => {}
        () = until(false) => {}
    }
}

/// A network manager may take away addresses that it does not know.
async fn keep_accepting(address: Ipv4Addr) {
    loop {
        sleep(RENEW_EVERY).await;
        if let Err(error) = tunnel::accept_packets_for(address) {
            tracing::error!(%error, "cannot keep the routed address on this host");
        }
    }
}

async fn announce(address: Ipv4Addr) {
    let keep = async || -> std::io::Result<()> {
        let announcement = Announcement::prepare(address)?;
        loop {
            announcement.renew()?;
            sleep(RENEW_EVERY).await;
        }
    };
    while let Err(error) = keep().await {
        tracing::error!(%error, "cannot announce the routed address");
        sleep(RENEW_EVERY).await;
    }
}

/// Only a packet proves the move, so this goes on after a success too.
async fn repeat(command: &mut Command) {
    let mut retry = FIRST_RETRY;
    loop {
        match run(command).await {
            Ok(()) => sleep(REPEAT_AFTER).await,
            Err(error) => {
                tracing::error!("`entry.move_command` failed, and is tried again: {error:#}");
                sleep(retry).await;
                retry = REPEAT_AFTER.min(2 * retry);
            }
        }
    }
}

async fn run(command: &mut Command) -> Result<()> {
    let mut child =
        command.stdin(Stdio::null()).process_group(0).spawn().context("cannot run it")?;
    let group = Group(Pid::from_raw(child.id().context("it has no id")?.try_into()?));
    let status = timeout(HUNG_AFTER, child.wait()).await.context("it hung, and was killed")??;
    std::mem::forget(group);
    ensure!(status.success(), "{status}");
    Ok(())
}

/// Kills a command that is given up, with all that it has started. It could otherwise take the address
/// from the next host.
struct Group(Pid);

impl Drop for Group {
    fn drop(&mut self) {
        _ = killpg(self.0, Signal::SIGKILL);
    }
}
