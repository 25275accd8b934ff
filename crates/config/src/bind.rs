//! `bind`: where a machine listens, if the others call it at an address that it does not have.
//!
//! It calls itself there too, since a NAT need not pass a machine's calls back to it. No other machine learns of it.

use std::net::IpAddr;

use anyhow::{Result, ensure};
use picket_kv::{Address, MemberId};

use crate::{Config, NOWHERE};

/// This machine's address in the cluster, and where it listens instead.
#[derive(Clone, Debug)]
pub(crate) struct Binding {
    announced: Address,
    ip: IpAddr,
}

impl Binding {
    /// `listed` has the hosts' addresses, and then the arbiters'.
    pub fn checked(
        bind: Option<IpAddr>,
        own: MemberId,
        listed: &[Address],
    ) -> Result<Option<Self>> {
        let Some(ip) = bind else { return Ok(None) };
        let announced = listed[own.index()].clone();
        ensure!(
            !ip.is_multicast() && ip != NOWHERE,
            "`bind` is {ip}; give an address of this machine, or 0.0.0.0 for all"
        );
        // A host on the loopback runs without the packet filter.
        ensure!(
            !ip.to_canonical().is_loopback()
                || matches!(announced, Address::Ip(own) if own.is_loopback()),
            "`bind` is {ip}, where no other machine can call; give this machine's own address, or \
             0.0.0.0 for all"
        );
        ensure!(
            announced == ip.into() || !listed.contains(&ip.into()),
            "`bind` is {ip}, which is another machine's address; give this one's"
        );
        Ok(Some(Self { announced, ip }))
    }

    pub fn ip_of(&self, address: &Address) -> Option<IpAddr> {
        (*address == self.announced).then_some(self.ip)
    }
}

pub(crate) fn of_host(config: &Config) -> Result<Option<Binding>> {
    let Config { bind, host, cluster, entry, .. } = config;
    if let (Some(ip), Some(_)) = (bind, entry) {
        ensure!(
            ip.is_ipv4() && !ip.is_unspecified(),
            "`bind` is {ip}, but the relay of `[entry]` sends from one IPv4 address; give this host's own"
        );
    }
    if let (Some(ip), Some(floating)) = (bind, cluster.floating_address) {
        ensure!(
            !ip.is_unspecified() && *ip != floating.ip,
            "`bind` is {ip}, which takes the floating address's ports; give this host's own address"
        );
    }
    Binding::checked(*bind, (*host).into(), &[&cluster.hosts[..], &cluster.arbiters].concat())
}
