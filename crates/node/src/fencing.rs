//! The node runs only behind its packet filter, unless the operator says otherwise.
//!
//! It is the parent that refuses, before each instance. An upgrade replaces the program under a running
//! parent, and must not be able to stop a host before its operator has checked it and restarted it.

use std::io::ErrorKind;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, anyhow};
use picket_config::{Config, Service};
use picket_log::{Filter, HolderId};
use signal_hook::consts::SIGTERM;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// The filter tries to restore itself once a second, and one failed try stops nothing.
const LOOKS_UNTIL_LOST: usize = 3;

/// Succeeds if `picket node` would start with this process's privileges, as far as the packet filter
/// goes. It changes no rule, so it disturbs no running instance.
pub fn check(config: &Config) -> Result<()> {
    if is_on_loopback(config) || config.node.allow_unfenced {
        return Ok(());
    }
    Filter::check(crate::floating::address(config)).map_err(|error| {
        let advice = match error.kind() {
            ErrorKind::InvalidData => {
                "If that `nft` is 1.0.1 or later, this is a bug in Picket: report it, and install \
                 the nftables of Debian 12 or 13 meanwhile"
            }
            _ => {
                "Only if no host can run otherwise, set `node.allow_unfenced = true`: a superseded \
                 instance may then resend to peers"
            }
        };
        anyhow!(
            "cannot set up the packet filter that silences a superseded instance: {error}. {advice}"
        )
    })
}

/// Drops the packets of a dead instance that still wait in this host.
pub fn revoke(config: &Config, holder: HolderId) -> Result<()> {
    match (!is_on_loopback(config)).then(|| Filter::revoke(holder)) {
        Some(Err(error)) if !config.node.allow_unfenced => Err(error.into()),
        _ => Ok(()),
    }
}

/// Whether the open sockets of an instance that no longer runs have been silenced.
pub fn silence(config: &Config, holder: HolderId) -> bool {
    // An instance that runs unfenced may not have tagged them.
    !is_on_loopback(config) && !config.node.allow_unfenced && Filter::silence(holder).is_ok()
}

/// A cluster on one machine leaves that machine's rules alone.
fn is_on_loopback(config: &Config) -> bool {
    config.listen(Service::Peers).ip().is_loopback()
}

/// An instance's packet filter, or why it has none.
#[derive(Clone)]
pub struct Fencing {
    filter: Result<Option<Filter>, String>,
    is_optional: bool,
}

impl Fencing {
    pub fn start(config: &Config, holder: HolderId) -> Self {
        let install = || {
            let filter = Filter::install(crate::floating::address(config))?;
            filter.start_over(holder).map(|()| filter)
        };
        let filter = (!is_on_loopback(config)).then(install).transpose();
        let filter = filter.map_err(|error| error.to_string());
        let fencing = Self { filter, is_optional: config.node.allow_unfenced };
        fencing.alert().inspect(|alert| tracing::error!("{alert}"));
        fencing
    }

    pub fn filter(&self) -> Option<Filter> {
        self.filter.clone().ok().flatten()
    }

    /// What the operator must put right.
    pub fn alert(&self) -> Option<String> {
        match self.filter.clone().map_or_else(Some, |filter| filter?.fault()) {
            Some(fault) => Some(format!("it runs unfenced, with no packet filter: {fault}")),
            None => self.is_optional.then(|| {
                "it needs no emergency setting: remove `node.allow_unfenced`, and restart it".into()
            }),
        }
    }

    /// Stops the instance, after a handover, if it loses its filter and cannot restore it.
    pub fn stop_when_lost(&self) {
        let Some(filter) = self.filter().filter(|_| !self.is_optional) else { return };
        let is_missing = || {
            sleep(LOOK_EVERY);
            filter.fault().is_some()
        };
        while filter.fault().is_some() {
            sleep(LOOK_EVERY);
        }
        while !(0..LOOKS_UNTIL_LOST).all(|_| is_missing()) {}
        tracing::error!("the packet filter is lost, so this instance stops");
        signal_hook::low_level::raise(SIGTERM).expect("a process can signal itself");
    }
}
