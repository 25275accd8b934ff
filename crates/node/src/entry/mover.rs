//! Asks the network for the routed or anycast address: by a route that a BGP daemon exports, and by the operator's
//! command. A balancer asks for itself.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use picket_config::Config;
use picket_entry::Request;
use picket_transport::tunnel::{self, Announcement, Relay};
use tokio::process::Command;
use tokio::time::sleep;

use super::move_command::{self, during};

const RENEW_EVERY: Duration = Duration::from_millis(500);

/// Those of the node's addresses that every host must have.
pub fn addresses(config: &Config) -> Vec<IpAddr> {
    let v4 = config.shared_address().filter(|&it| config.arrival_address(config.host) == Some(it));
    v4.map(IpAddr::V4).into_iter().chain(config.shared_address_v6().map(IpAddr::V6)).collect()
}

/// Call it in a runtime.
pub fn start(config: &Config, relay: &Arc<Relay>) -> Result<()> {
    let (Some(entry), Some(address)) = (&config.entry, config.shared_address()) else {
        return Ok(());
    };
    let addresses = addresses(config);
    if !addresses.is_empty() {
        Announcement::prepare().context("cannot make the device picket-entry0")?;
    }
    addresses.iter().for_each(|&address| drop(tokio::spawn(keep_accepting(address))));
    let asking = relay.clone();
    tokio::spawn(async move {
        loop {
            let ask = async {
                tracing::info!(%address, "this host asks for the address");
                if let Err(error) = asking.forget_tracked_connections() {
                    tracing::warn!(%error, "this host's firewall may drop peers that come back");
                }
                if addresses.is_empty() {
                    std::future::pending().await
                } else {
                    announce(&addresses).await
                }
            };
            during(|| asking.request() != Request::Withdraw, ask).await;
            tracing::info!(%address, "this host no longer asks for the address");
        }
    });
    if let [program, arguments @ ..] = &entry.move_command[..] {
        let (mut command, relay) = (Command::new(program), relay.clone());
        command.args(arguments).env("PICKET_ENTRY_ADDRESS", address.to_string());
        command.envs(entry.address_v6.map(|it| ("PICKET_ENTRY_ADDRESS_V6", it.to_string())));
        command.env("PICKET_HOST", u8::from(config.host).to_string());
        command.env("PICKET_HOST_ADDRESS", config.ip(config.host).to_string());
        tokio::spawn(move_command::keep(command, move || relay.request()));
    }
    Ok(())
}

/// A network manager may take away addresses that it does not know.
async fn keep_accepting(address: IpAddr) {
    loop {
        sleep(RENEW_EVERY).await;
        if let Err(error) = tunnel::accept_packets_for(address) {
            tracing::error!(%error, "cannot keep the address on this host");
        }
    }
}

async fn announce(addresses: &[IpAddr]) {
    let keep = async || -> std::io::Result<()> {
        let announcement = Announcement::prepare()?;
        loop {
            addresses.iter().try_for_each(|&address| announcement.renew(address))?;
            sleep(RENEW_EVERY).await;
        }
    };
    while let Err(error) = keep().await {
        tracing::error!(%error, "cannot announce the address");
        sleep(RENEW_EVERY).await;
    }
}
