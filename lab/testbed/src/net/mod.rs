//! The network beyond the hosts' switch ports: to each other, and to the peers.

mod anycast;
mod checks;
mod delay;
mod internet;
mod links;
mod proxy;
mod router;
#[cfg(test)]
mod tests;
mod translation;

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, Result};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use self::checks::Checks;
#[cfg(test)]
pub(crate) use self::delay::open as open_tunnel;
pub use self::internet::PeerPath;
pub use self::router::Routing;
use crate::address::{BALANCER_ADDRESS, BRIDGE, ROUTED_ADDRESS};
use crate::patience::Ticker;
use crate::{Entry, Host, Layout, tool};

/// The indexes of the devices in which the lab's own network holds packets back.
pub(crate) fn delaying_devices() -> Vec<u32> {
    [internet::DEVICE, links::DEVICE].into_iter().flat_map(nix::net::if_::if_nametoindex).collect()
}

/// It carries packets until it is dropped.
pub(crate) struct Net {
    _delays: Vec<Ticker>,
    is_lossy: Arc<AtomicBool>,
    balancer: Option<Balancer>,
}

/// The router or the proxy, with the health checks that it follows.
struct Balancer {
    address: Ipv4Addr,
    has_a_host: watch::Receiver<bool>,
    callers: proxy::Callers,
    steps: router::Steps,
    _runtime: Runtime,
}

impl Net {
    /// `paths` is by peer, and empty if their packets are not delayed.
    pub(crate) fn start(layout: &Layout, paths: &[PeerPath], seed: u64) -> Result<Self> {
        // Only connections that outlive their instance bring packets that fit none.
        if layout.entry.is_some() {
            internet::raise_firewall()?;
        }
        let (mut _delays, is_lossy) = (Vec::new(), Arc::<AtomicBool>::default());
        let translation = layout.translated.then(translation::Translation::default);
        if !paths.is_empty() || layout.translated {
            _delays.push(internet::delay_packets(
                paths,
                seed,
                is_lossy.clone(),
                translation.clone(),
            )?);
        }
        if layout.has_zones() {
            router::join_zones()?;
        }
        if layout.has_slow_links() {
            _delays.push(links::slow_down(layout)?);
        }
        let address = match layout.entry {
            Some(Entry::Routed | Entry::Anycast) => ROUTED_ADDRESS,
            Some(Entry::Proxy) => BALANCER_ADDRESS,
            _ => return Ok(Self { _delays, is_lossy, balancer: None }),
        };
        tool::ip(&format!("address add {BALANCER_ADDRESS}/32 dev {BRIDGE}\n"))?;
        let mut builder = Builder::new_multi_thread();
        let _runtime = builder.worker_threads(2).thread_name("balancer").enable_all().build()?;
        let (ready, has_a_host) = watch::channel(false);
        let (_inside, move_time) = (_runtime.enter(), layout.move_time);
        let (callers, steps) = (proxy::Callers::default(), router::Steps::default());
        match layout.entry {
            Some(Entry::Routed) => tokio::spawn(router::follow(
                Checks::in_turn(),
                move_time,
                translation,
                steps.clone(),
                ready,
            )),
            Some(Entry::Anycast) => {
                anycast::prepare()?;
                tokio::spawn(anycast::follow(
                    Checks::overlapping(),
                    move_time,
                    steps.clone(),
                    ready,
                ))
            }
            _ => tokio::spawn(proxy::serve(
                proxy::listen()?,
                Checks::in_turn(),
                move_time,
                callers.clone(),
                ready,
            )),
        };
        drop(_inside);
        Ok(Self {
            _delays,
            is_lossy,
            balancer: Some(Balancer { address, has_a_host, callers, steps, _runtime }),
        })
    }

    pub(crate) fn routing(&self) -> Vec<(Instant, Routing)> {
        self.balancer.iter().flat_map(|balancer| balancer.steps.lock().clone()).collect()
    }

    pub(crate) fn set_lossy(&self, is_lossy: bool) {
        self.is_lossy.store(is_lossy, Ordering::Relaxed);
    }

    /// The one address that peers know, if it is the network's and not a host's.
    pub(crate) fn address(&self) -> Option<Ipv4Addr> {
        self.balancer.as_ref().map(|balancer| balancer.address)
    }

    /// The peer at the far end of a host's connection with `remote`, which may be the proxy.
    pub(crate) fn peer_behind(&self, host: Host, remote: SocketAddr) -> IpAddr {
        let caller = |it: &Balancer| it.callers.lock().get(&(host, remote)).copied();
        self.balancer.as_ref().and_then(caller).unwrap_or(remote.ip())
    }

    /// False until that address has first led to a host.
    pub(crate) fn is_ready(&self) -> bool {
        self.balancer.as_ref().is_none_or(|balancer| *balancer.has_a_host.borrow())
    }
}

/// Sets one of the settings under `net.ipv4`, which holds only in this thread's network namespace.
pub(crate) fn set(setting: &str, value: u8) -> Result<()> {
    fs::write(format!("/proc/sys/net/ipv4/{setting}"), value.to_string())
        .with_context(|| format!("cannot set {setting} in the lab's network"))
}

/// Makes the lab a router, also for packets that leave by the way that they came.
fn forward_packets() -> Result<()> {
    set("ip_forward", 1)?;
    for device in ["all", BRIDGE] {
        set(&format!("conf/{device}/rp_filter"), 0)?;
        set(&format!("conf/{device}/send_redirects"), 0)?;
    }
    Ok(())
}
