//! The router between the zones. As in a cloud, a host can send only from an address that is routed
//! to it.

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::checks::Checks;
use super::translation::Translation;
use crate::address::{BRIDGE, ROUTED_ADDRESS, host_address};
use crate::{Host, tool};

pub(super) const LOOK_EVERY: Duration = Duration::from_millis(2);

/// A step that the router takes with the cluster's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Routing {
    /// Another host has asked for a routed address.
    Asked,
    /// It has gone there.
    Moved,
    /// An anycast address leads to a host no longer.
    Dropped,
}

impl fmt::Display for Routing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Asked => "address requested",
            Self::Moved => "address moved",
            Self::Dropped => "route dropped",
        })
    }
}

pub(super) type Steps = Arc<Mutex<Vec<(Instant, Routing)>>>;

pub(super) fn join_zones() -> Result<()> {
    super::forward_packets()?;
    tool::nft(
        "table bridge zones {
             set sources { type ifname . ipv4_addr; }
             chain arriving { type filter hook input priority 0
                 iifname . ip saddr != @sources drop
             }
             chain across { type filter hook forward priority 0; policy drop; }
         }\n",
    )?;
    allow_sources(&[])
}

/// Lets each machine send from its own address, and the `holders` from the routed one too.
pub(super) fn allow_sources(holders: &[Host]) -> Result<()> {
    let own = picket_kv::Members::FIVE.iter().map(|host| (host, host_address(host)));
    let all = own.chain(holders.iter().map(|&host| (host.into(), ROUTED_ADDRESS)));
    let all: Vec<_> = all.map(|(host, address)| format!("\"{host}\" . {address}")).collect();
    let (set, all) = ("bridge zones sources", all.join(", "));
    tool::nft(&format!("flush set {set}\nadd element {set} {{ {all} }}\n")).map(drop)
}

/// Routes the address to the host that last began to pass its check, `move_time` after it began.
/// Until then packets go where they went. The first host has it at once.
pub(super) async fn follow(
    checks: Checks,
    move_time: Duration,
    translation: Option<Translation>,
    steps: Steps,
    ready: watch::Sender<bool>,
) {
    let (mut holder, mut request) = (None, None::<(Instant, Host)>);
    loop {
        sleep(LOOK_EVERY).await;
        let asking = Host::ALL.map(|host| checks.of(host).passing_since.zip(Some(host)));
        if let Some((since, host)) = asking.into_iter().flatten().max()
            && request.is_none_or(|(_, asked)| asked != host)
        {
            request = Some((since, host));
            steps.lock().push((since, Routing::Asked));
        }
        if let Some((since, host)) = request
            && holder.is_none_or(|holder| holder != host && since.elapsed() >= move_time)
        {
            match &translation {
                Some(translation) => translation.lead_to(host_address(host)),
                None => block_in_place(|| route_to(host)).expect("the router moves the address"),
            }
            holder = Some(host);
            steps.lock().push((Instant::now(), Routing::Moved));
            ready.send_replace(true);
        }
    }
}

fn route_to(host: Host) -> Result<()> {
    allow_sources(&[host])?;
    tool::ip(&format!("route replace {ROUTED_ADDRESS} via {} dev {BRIDGE}\n", host_address(host)))
}
