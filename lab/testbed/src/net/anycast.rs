//! A router with an equal-cost route to each host that asks for the address, as with BGP and BFD.
//!
//! The kernel hashes each flow's addresses and ports. As in most routers, a change of hosts also moves
//! some flows between those that stay.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::checks::{CHECK_EVERY, Checks};
use super::router::{LOOK_EVERY, Routing, Steps, allow_sources};
use crate::address::{BRIDGE, ROUTED_ADDRESS, host_address};
use crate::{Host, tool};

/// A shorter silence is only the time between two checks.
const LEAST_SILENCE: Duration = CHECK_EVERY.saturating_mul(3);

/// Any host may send from the address, whether or not it asks for it.
pub(super) fn prepare() -> Result<()> {
    super::set("fib_multipath_hash_policy", 1)?;
    allow_sources(&Host::ALL)
}

/// Routes the address to all hosts that have passed a check within `move_time`.
pub(super) async fn follow(
    checks: Checks,
    move_time: Duration,
    steps: Steps,
    ready: watch::Sender<bool>,
) {
    let (mut routed, silence) = (Vec::new(), move_time.max(LEAST_SILENCE));
    loop {
        sleep(LOOK_EVERY).await;
        let asks =
            |host: &Host| checks.of(*host).last_pass.is_some_and(|at| at.elapsed() < silence);
        let asking = Vec::from_iter(Host::ALL.into_iter().filter(asks));
        if asking != routed {
            block_in_place(|| route_to(&asking)).expect("the router changes its routes");
            if routed.iter().any(|host| !asking.contains(host)) {
                steps.lock().push((Instant::now(), Routing::Dropped));
            }
            routed = asking;
            ready.send_replace(true);
        }
    }
}

fn route_to(hosts: &[Host]) -> Result<()> {
    let hop = |&host| format!(" nexthop via {} dev {BRIDGE}", host_address(host));
    let kind = if hosts.is_empty() { "blackhole" } else { "unicast" };
    let hops: String = hosts.iter().map(hop).collect();
    tool::ip(&format!("route replace {kind} {ROUTED_ADDRESS}{hops}\n"))
}
