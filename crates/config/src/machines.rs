//! The cluster's machines, and which losses they survive.

use std::collections::{BTreeMap, HashSet};
use std::net::IpAddr;

use anyhow::{Result, ensure};
use picket_kv::{Address, Machine, MemberId, Members};
use rustls::pki_types::CertificateDer;

use crate::names;

const LONGEST_ZONE: usize = 64;

/// The hosts, and then any arbiters.
#[derive(Clone, Debug, Default)]
pub struct Machines(Vec<Machine>);

impl Machines {
    pub(crate) fn new(hosts: &[IpAddr], arbiters: &[Address], zones: &[String]) -> Self {
        let addresses = hosts.iter().map(|ip| Address::Ip(*ip)).chain(arbiters.iter().cloned());
        let machine = |(id, address): (MemberId, _)| {
            let zone = zones.get(id.index()).map(|zone| zone.trim().to_lowercase());
            Machine { id, address, zone }
        };
        Self(Members::FIVE.iter().zip(addresses).map(machine).collect())
    }

    /// As `new`, but it names the first setting that is not allowed.
    pub(crate) fn checked(
        hosts: &[IpAddr],
        arbiters: &[Address],
        zones: &[String],
    ) -> Result<Self> {
        ensure!(hosts.len() == 3, "`cluster.hosts` has {} addresses, but needs three", hosts.len());
        ensure!(
            matches!(arbiters.len(), 0 | 2),
            "`cluster.arbiters` needs two addresses or none, but has {}",
            arbiters.len()
        );
        let machines = Self::new(hosts, arbiters, zones);
        ensure!(
            zones.is_empty() || zones.len() == machines.0.len(),
            "`cluster.zones` needs a name for each of the {} machines, hosts first, but has {}",
            machines.0.len(),
            zones.len()
        );
        let mut seen = HashSet::new();
        for Machine { id, address, zone } in machines.iter() {
            let key = if is_arbiter(*id) { "cluster.arbiters" } else { "cluster.hosts" };
            ensure!(
                seen.insert(address),
                "with `{key}`, {address} is listed twice; each machine needs its own"
            );
            ensure!(
                !matches!(address, Address::Ip(ip) if ip.is_unspecified() || ip.is_multicast()),
                "`{key}` lists {address}, which is not the address of one machine"
            );
            let Some(zone) = zone else { continue };
            ensure!(
                (1..=LONGEST_ZONE).contains(&zone.chars().count())
                    && zone.chars().all(|it| it.is_alphanumeric() || " -_./:".contains(it)),
                "`cluster.zones` lists {zone:?}; a name has 1 to {LONGEST_ZONE} letters, digits, \
                 spaces or any of -_./:"
            );
        }
        Ok(machines)
    }

    /// Each of them, in the order of their members.
    pub fn iter(&self) -> impl Iterator<Item = &Machine> {
        self.0.iter()
    }

    /// Their members.
    pub fn members(&self) -> Members {
        self.iter().map(|machine| machine.id).collect()
    }

    /// The address of one of those members.
    pub fn address_of(&self, id: MemberId) -> &Address {
        &self.iter().find(|it| it.id == id).expect("only members are called").address
    }

    /// Whether `certificate`, which the cluster's authority has signed, is that of member `id`.
    pub fn is_certified(&self, id: MemberId, certificate: &CertificateDer) -> bool {
        self.iter().any(|it| it.id == id && names::is_of(certificate, it) == Ok(true))
    }

    pub(crate) fn only(&self, such: impl Fn(MemberId) -> bool) -> Self {
        Self(self.iter().filter(|it| such(it.id)).cloned().collect())
    }

    /// Which losses the node survives, in a sentence or two.
    pub fn survives(&self) -> String {
        let spare = self.members().minority();
        let largest = self.zones().into_values().map(Members::count).max();
        let machines = if spare == 1 { "any one machine" } else { "any two machines at once" };
        let zones = match largest {
            None => ". Set `cluster.zones` to see which zones it can lose",
            Some(1) if spare == 2 => ", or of any two zones",
            Some(largest) if largest <= spare => ", or of any one zone",
            Some(_) => "",
        };
        format!("This layout survives the loss of {machines}{zones}.")
    }

    /// Names the zone whose loss would stop the node, if there is one.
    pub fn warning(&self) -> Option<String> {
        let all = self.members();
        let (zone, held) = self.zones().into_iter().find(|(_, it)| it.count() >= all.quorum())?;
        let names = Vec::from_iter(held.iter().map(|id| id.to_string())).join(", ");
        Some(format!(
            "zone {zone} holds {} of the {} members ({names}), so its loss stops the node",
            held.count(),
            all.count()
        ))
    }

    fn zones(&self) -> BTreeMap<&str, Members> {
        let mut zones = BTreeMap::<_, Members>::new();
        for (zone, id) in self.iter().filter_map(|it| Some((it.zone.as_deref()?, it.id))) {
            let held = zones.entry(zone).or_default();
            *held = held.with(id);
        }
        zones
    }
}

pub(crate) fn is_arbiter(id: MemberId) -> bool {
    MemberId::ARBITERS.contains(&id)
}
