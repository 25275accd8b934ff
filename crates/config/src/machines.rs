//! The cluster's machines, and which losses they survive.

use std::collections::{BTreeMap, HashSet};
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;

use anyhow::{Result, ensure};
use picket_kv::{Address, Machine, MemberId, Members, Roster, Seat};
use rustls::pki_types::CertificateDer;
use tokio::sync::watch;

use crate::learned::{Facts, Learned};
use crate::names;

const LONGEST_ZONE: usize = 64;

/// Stands for the address of a machine that has not been found, or has just been removed. A call to it fails at once.
pub const NOWHERE: IpAddr = IpAddr::V4(Ipv4Addr::BROADCAST);

/// The hosts, and then any arbiters: those in `picket.toml`, until a roster is learned. Clones learn together.
#[derive(Clone, Debug)]
pub struct Machines {
    pub(crate) listed: Arc<Roster>,
    pub(crate) learned: Learned,
}

/// Wakes its holder whenever something has been learned.
pub struct News(watch::Receiver<Facts>);

impl News {
    /// Returns once there is something since the last call. It is safe to cancel.
    pub async fn next(&mut self) {
        if self.0.changed().await.is_err() {
            std::future::pending().await
        }
    }
}

impl Machines {
    pub(crate) fn new(
        hosts: &[Address],
        arbiters: &[Address],
        zones: &[String],
        learned: Learned,
    ) -> Self {
        let machine = |(id, address): (MemberId, &Address)| {
            Machine::new(id, address.clone(), zones.get(id.index()))
        };
        let listed = Members::FIVE.iter().zip(hosts.iter().chain(arbiters)).map(machine);
        Self { listed: Arc::new(Roster::founding(listed)), learned }
    }

    /// Names the first setting that is not allowed.
    pub(crate) fn check(hosts: &[Address], arbiters: &[Address], zones: &[String]) -> Result<()> {
        ensure!(hosts.len() == 3, "`cluster.hosts` has {} addresses, but needs three", hosts.len());
        ensure!(
            matches!(arbiters.len(), 0 | 2),
            "`cluster.arbiters` needs two addresses or none, but has {}",
            arbiters.len()
        );
        let count = hosts.len() + arbiters.len();
        ensure!(
            zones.is_empty() || zones.len() == count,
            "`cluster.zones` needs a name for each of the {count} machines, hosts first, but has {}",
            zones.len()
        );
        check_roster(&Self::new(hosts, arbiters, zones, Learned::default()).listed)
    }

    /// The latest that is known.
    pub fn roster(&self) -> Roster {
        self.learned.0.borrow().roster.as_ref().unwrap_or(&self.listed).clone()
    }

    /// The same for telling others, if the members have ever changed and it cannot come from a damaged file.
    pub fn checked_roster(&self) -> Option<Roster> {
        self.learned.0.borrow().checked_roster().cloned()
    }

    /// How many rosters are known to have committed.
    pub fn version(&self) -> u32 {
        self.learned.0.borrow().version()
    }

    /// Each of them, in the order of their members. `picket.toml` has the last word on the zones of the founders.
    /// A later machine may have a founder's address, so there it only fills a gap.
    pub fn iter(&self) -> impl Iterator<Item = Machine> {
        self.roster().seats.into_iter().map(|Seat { machine, generation }| {
            let listed = self.listed.seat(machine.id).filter(|it| {
                it.machine.address == machine.address
                    && (it.generation == generation || machine.zone.is_none())
            });
            Machine {
                zone: listed.and_then(|it| it.machine.zone.clone()).or(machine.zone),
                ..machine
            }
        })
    }

    /// Their members.
    pub fn members(&self) -> Members {
        self.learned.0.borrow().roster.as_ref().unwrap_or(&self.listed).members()
    }

    /// The address of a member, as its certificate has it.
    pub fn address_of(&self, id: MemberId) -> Address {
        let listed = self.listed.seat(id).map(|it| &it.machine.address);
        self.learned.0.borrow().address_of(id, listed).cloned().unwrap_or(NOWHERE.into())
    }

    /// Where the machine with `address` was last found. This one finds itself where it listens.
    pub fn ip_of(&self, address: &Address) -> Option<IpAddr> {
        self.learned.bound_ip(address).or_else(|| self.learned.0.borrow().ip_of(address))
    }

    /// The machine with a DNS name has shown its certificate at `ip`, where no other can then be.
    pub fn set_found(&self, name: &Address, ip: IpAddr) {
        self.learned.0.send_modify(|facts| {
            facts.found.retain(|_, it| *it != ip);
            facts.found.insert(name.to_string(), ip);
        });
    }

    /// Drops where the machine with a DNS name was found, since that name has passed to another.
    pub fn forget(&self, name: &Address) {
        self.learned.0.send_if_modified(|facts| facts.found.remove(&name.to_string()).is_some());
    }

    /// Takes a roster that has committed, if it is later than the one known, or bears that out or corrects it.
    pub fn learn(&self, roster: &Roster) {
        self.learned.0.send_if_modified(|facts| {
            let is_news = facts.yields_to(roster) && check_roster(roster).is_ok();
            if is_news {
                facts.found.retain(|_, ip| {
                    roster.seats.iter().all(|it| it.machine.address != (*ip).into())
                });
                (facts.roster, facts.is_unchecked) = (Some(roster.clone()), false);
            }
            is_news
        });
    }

    /// The same on the word of the holder of `certificate`, who must be in it. A machine that is known to be
    /// retired can be in none that follows.
    pub fn hear(&self, roster: Roster, certificate: &CertificateDer) {
        let is_member = roster.seats.iter().any(|it| names::is_in(certificate, it));
        let known = self.roster();
        // A newcomer's file lists itself, and so is no roster that the cluster has had.
        let is_listed = known.voters.version == 0
            && known.seats.iter().any(|it| names::is_of(certificate, &it.machine) == Ok(true));
        let is_copy = roster.is_same_step(&known) && self.holder_of(certificate).is_some();
        if is_member && (is_listed || is_copy || roster.follows(&known)) {
            self.learn(&roster);
        }
    }

    /// What they would be with these newcomers, apart from every clone of this.
    pub fn with(&self, seats: &[Seat]) -> Result<Self> {
        let (mut roster, mut found) = (self.roster(), self.learned.0.borrow().found.clone());
        for seat in seats {
            roster.place(seat);
            found.remove(&seat.machine.address.to_string());
        }
        let listed = Roster::founding(
            self.iter().filter(|it| seats.iter().all(|new| new.machine.id != it.id)),
        );
        check_roster(&roster)?;
        let facts = Facts { roster: Some(roster), found, is_unchecked: false };
        let learned = self.learned.fork(facts, seats.iter().map(|it| &it.machine.address));
        Ok(Self { listed: listed.into(), learned })
    }

    /// What is learned from now on.
    pub fn news(&self) -> News {
        News(self.learned.0.subscribe())
    }

    /// Returns once they are `such`.
    pub async fn until(&self, such: impl Fn(&Self) -> bool) {
        let mut news = self.news();
        while !such(self) {
            news.next().await;
        }
    }

    /// The member whose present machine has `certificate`, which the cluster's authority has signed.
    pub fn holder_of(&self, certificate: &CertificateDer) -> Option<MemberId> {
        self.roster().seats.iter().find(|it| names::is_in(certificate, it)).map(|it| it.machine.id)
    }

    /// Which losses the node survives, in a sentence or two.
    pub fn survives(&self) -> String {
        let spare = self.roster().voters.halves()[0].minority();
        let are_known = self.iter().all(|it| it.zone.is_some());
        let largest = self.zones().into_values().map(Members::count).max().filter(|_| are_known);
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

    fn zones(&self) -> BTreeMap<String, Members> {
        let mut zones = BTreeMap::<_, Members>::new();
        for (zone, id) in self.iter().filter_map(|it| Some((it.zone?, it.id))) {
            let held = zones.entry(zone).or_default();
            *held = held.with(id);
        }
        zones
    }
}

/// Names the first thing about these machines that is not allowed.
pub(crate) fn check_roster(roster: &Roster) -> Result<()> {
    let (members, mut seen) = (roster.members(), HashSet::new());
    ensure!(
        [Members::THREE, Members::FIVE].contains(&members)
            && roster.seats.iter().map(|it| it.machine.id).eq(members.iter()),
        "a cluster has three hosts, and two arbiters or none"
    );
    for Seat { machine: Machine { id, address, zone }, .. } in &roster.seats {
        let key = if is_arbiter(*id) { "cluster.arbiters" } else { "cluster.hosts" };
        ensure!(
            seen.insert(address),
            "with `{key}`, {address} is listed twice; each machine needs its own"
        );
        ensure!(
            !matches!(address, Address::Ip(ip) if ip.is_unspecified() || ip.is_multicast() || *ip == NOWHERE),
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
    Ok(())
}

pub(crate) fn is_arbiter(id: MemberId) -> bool {
    MemberId::ARBITERS.contains(&id)
}
