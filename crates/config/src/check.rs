//! What each setting may be, and how settings must relate to each other.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use picket_kv::Address;
use picket_log::Timings;

use crate::{ApiName, Config, Fees, Machines, Ports, Store};

pub(crate) fn settings(config: &Config) -> Result<()> {
    member(&config.data_dir, &config.ports, &config.store, config.entry.is_some())?;
    addresses(config)?;
    crate::entry::check(config)?;
    node(config)?;
    config.shared().check()?;
    chain(&config.chain)?;
    config.spending.iter().try_for_each(|policy| policy.check(config.network.bitcoin()))?;
    ensure!(
        config.files.unseal_command.first().is_none_or(|program| program.starts_with('/')),
        "`files.unseal_command` must begin with a program's full path"
    );
    timings(config)
}

pub(crate) fn within(key: &str, value: u64, allowed: RangeInclusive<u64>) -> Result<()> {
    ensure!(
        allowed.contains(&value),
        "`{key}` is {value}, but must be from {} to {}",
        allowed.start(),
        allowed.end()
    );
    Ok(())
}

fn addresses(config: &Config) -> Result<()> {
    let hosts = &config.cluster.hosts;
    Machines::check(hosts, &config.cluster.arbiters, &config.cluster.zones)?;
    if let Some(floating) = config.cluster.floating_address {
        ensure!(floating.ip.is_ipv4(), "`cluster.floating_address` must be an IPv4 address");
        ensure!(
            !hosts.contains(&floating.ip.into())
                && !config.cluster.arbiters.contains(&Address::Ip(floating.ip)),
            "`cluster.floating_address` is a machine's own address; it needs an unused one"
        );
    }
    for ip in config.cluster.api_names.iter().filter_map(ApiName::ip) {
        ensure!(
            !hosts.contains(&ip.into()),
            "`cluster.api_names` lists {ip}, a host's own address; remove it, since that host's \
             certificate has it already"
        );
    }
    Ok(())
}

/// The settings that an arbiter has too.
pub(crate) fn member(data_dir: &Path, ports: &Ports, store: &Store, has_entry: bool) -> Result<()> {
    ensure!(!data_dir.as_os_str().is_empty(), "`data_dir` is empty; name a folder");
    within("store.quota_mb", store.quota_mb, 16..=8192)?;
    within("store.failover_ms", store.failover_ms, 10..=4000)?;
    let mut taken = HashMap::new();
    for (key, port) in ports.by_key(has_entry) {
        within(&format!("ports.{key}"), port.into(), 1..=65_535)?;
        if let Some(other) = taken.insert(port, key) {
            bail!("`ports.{key}` and `ports.{other}` are both {port}; each needs its own");
        }
    }
    Ok(())
}

fn node(config: &Config) -> Result<()> {
    let node = &config.node;
    let length = node.alias.len();
    ensure!(length <= 32, "`node.alias` is {length} bytes long, but Lightning allows 32");
    let announced = node.announce.as_deref().unwrap_or_default();
    ensure!(announced.len() <= 16, "`node.announce` has more than 16 addresses");
    let names = announced.iter().filter(|address| address.is_name()).count();
    ensure!(names <= 1, "`node.announce` has {names} DNS names, but Lightning allows one");
    within("node.workers", node.workers as u64, 0..=256)?;
    within("node.reconnect_wait_s", node.reconnect_wait_s, 0..=3600)?;
    if let Some(days) = node.archive_forwards_after_days {
        // `FeeReport` needs the last 30.
        within("node.archive_forwards_after_days", days, 31..=36_500)?;
    }
    Ok(())
}

impl Fees {
    /// Names the first value that is not allowed, in the file or for any channel.
    pub fn check(&self) -> Result<()> {
        within("fees.rate_ppm", self.rate_ppm.into(), 0..=Self::MAX_RATE_PPM.into())?;
        Self::expiry_delta(self.expiry_delta.into())?;
        ensure!(
            self.max_expiry > self.expiry_delta,
            "`fees.max_expiry` ({}) must exceed `fees.expiry_delta` ({}), or nothing can be forwarded",
            self.max_expiry,
            self.expiry_delta
        );
        Ok(())
    }

    /// `blocks`, if that is allowed as an expiry delta.
    pub fn expiry_delta(blocks: u32) -> Result<u16> {
        within(
            "fees.expiry_delta",
            blocks.into(),
            Self::MIN_EXPIRY_DELTA.into()..=Self::MAX_EXPIRY_DELTA.into(),
        )?;
        Ok(blocks.try_into()?)
    }
}

pub(crate) fn chain(sources: &[crate::ChainEndpoint]) -> Result<()> {
    ensure!(!sources.is_empty(), "`chain` is empty; add a [[chain]] with a bitcoind's URL");
    for (index, endpoint) in sources.iter().enumerate() {
        let url = &endpoint.url;
        match (url.scheme(), &endpoint.ca_file) {
            ("http", None) | ("https", Some(_)) => {}
            ("http", Some(_)) => anyhow::bail!(
                "`chain[{index}].url` has a `ca_file`, so it must start with https://"
            ),
            ("https", None) => anyhow::bail!(
                "`chain[{index}].url` needs a `ca_file` with the certificate that vouches for it; \
                 `picket init` takes that as --chain-ca"
            ),
            _ => anyhow::bail!("`chain[{index}].url` must start with http:// or https://"),
        }
        ensure!(
            url.username().is_empty() && url.password().is_none(),
            "`chain[{index}].url` holds credentials; put `user:password` in a file of mode 0600 \
             and name it in `credentials_file`"
        );
        ensure!(
            !url.as_str().contains('@'),
            "`chain[{index}].url` seems to hold a password with `#`, `/` or `?` in it; give `picket \
             init` those as %23, %2F and %3F, or put `user:password` in a `credentials_file`"
        );
    }
    Ok(())
}

fn timings(config: &Config) -> Result<()> {
    let Config { store, lease, .. } = config;
    within("lease.offline_after_ms", lease.offline_after_ms, 100..=600_000)?;
    let length = config.timings().lease;
    let length_ms = length.as_millis() as u64;
    ensure!(
        length >= Timings::lease_to_cover(store.failover()),
        "`lease.length_ms` ({}) must be at least twice `store.failover_ms` ({}), \
         or the lease runs out before the store replaces a lost leader",
        length_ms,
        store.failover_ms
    );
    within("lease.length_ms", length_ms, Timings::SHORTEST_LEASE.as_millis() as u64..=8000)?;
    ensure!(
        lease.offline_after_ms >= length_ms,
        "`lease.offline_after_ms` ({}) must be at least `lease.length_ms` ({}), \
         or a short stall drops every peer",
        lease.offline_after_ms,
        length_ms
    );
    Ok(())
}
