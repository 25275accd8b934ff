//! What a member of the store needs: a part of a host's file, or the whole of an arbiter's.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use picket_kv::{Address, Endpoint, Generation, MemberId, Members, Seat, Whereabouts};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::bind::Binding;
use crate::file::{self, Document};
use crate::learned::Learned;
use crate::machines::is_arbiter;
use crate::{Config, Files, Machines, Ports, Service, Store, check};

/// The settings of one machine's member. It has no way to the seed.
#[derive(Clone, Debug)]
pub struct MemberConfig {
    /// Which member this is.
    pub id: MemberId,
    /// Which of its seat's machines this is.
    pub generation: Generation,
    /// [`Cluster::id`](crate::Cluster::id).
    pub cluster_id: String,
    /// Where all the members are.
    pub machines: Machines,
    /// Holds `store/`.
    pub data_dir: PathBuf,
    /// Ports, the same on every machine.
    pub ports: Ports,
    /// `[store]`.
    pub store: Store,
    /// Certificates.
    pub files: Files,
    /// The file that this was read from.
    pub path: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ArbiterFile {
    #[serde(rename = "format")]
    _format: IgnoredAny,
    arbiter: u8,
    #[serde(default)]
    generation: Generation,
    data_dir: PathBuf,
    bind: Option<IpAddr>,
    cluster: ArbiterCluster,
    #[serde(default)]
    ports: Ports,
    #[serde(default)]
    store: Store,
    #[serde(default)]
    files: Files,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ArbiterCluster {
    id: String,
    hosts: Vec<Address>,
    arbiters: [Address; 2],
    #[serde(default)]
    zones: Vec<String>,
}

impl Config {
    /// The settings of this host's member.
    pub fn member(&self) -> MemberConfig {
        MemberConfig {
            id: self.host.into(),
            generation: self.generation,
            cluster_id: self.cluster.id.clone(),
            machines: self.cluster.machines(),
            data_dir: self.data_dir.clone(),
            ports: self.ports.clone(),
            store: self.store.clone(),
            files: self.files.clone(),
            path: self.path.clone(),
        }
    }

    /// Where a host's member, or an arbiter, serves `service`.
    pub fn member_address(&self, id: impl Into<MemberId>, service: Service) -> Endpoint {
        self.member().address(id.into(), service)
    }

    /// The same for a caller that keeps it, while the machine may be replaced.
    pub fn whereabouts(&self, id: impl Into<MemberId>, service: Service) -> Whereabouts {
        let (member, id) = (self.member(), id.into());
        Whereabouts(Arc::new(move || member.address(id, service)))
    }
}

impl From<&Config> for MemberConfig {
    fn from(config: &Config) -> Self {
        config.member()
    }
}

impl MemberConfig {
    /// Reads and checks a host's file or an arbiter's.
    pub fn load(path: &Path) -> Result<Self> {
        file::load(path, |document| match document.is_arbiters {
            true => Self::of_arbiter(document),
            false => Ok(Config::parse(document)?.member()),
        })
    }

    fn of_arbiter(document: &Document) -> Result<Self> {
        let ArbiterFile {
            arbiter,
            generation,
            mut data_dir,
            bind,
            cluster,
            ports,
            store,
            mut files,
            ..
        } = document.deserialize()?;
        let id = MemberId::try_from(arbiter).ok().filter(|id| is_arbiter(*id));
        let id = id.with_context(|| format!("`arbiter` is {arbiter}, but must be 4 or 5"))?;
        Machines::check(&cluster.hosts, &cluster.arbiters, &cluster.zones)?;
        check::member(&data_dir, &ports, &store, false)?;
        document.resolve(files.paths_mut().into_iter().chain([&mut data_dir]))?;
        let path = document.path.to_owned();
        let binding =
            Binding::checked(bind, id, &[&cluster.hosts[..], &cluster.arbiters].concat())?;
        let learned = Learned::load(&data_dir, &path, &cluster.id).with_binding(binding);
        let machines = Machines::new(&cluster.hosts, &cluster.arbiters, &cluster.zones, learned);
        Ok(Self {
            id,
            generation,
            cluster_id: cluster.id,
            machines,
            data_dir,
            ports,
            store,
            files,
            path,
        })
    }

    /// Whether the machine runs no instance.
    pub fn is_arbiter(&self) -> bool {
        is_arbiter(self.id)
    }

    /// The store's members, this one included.
    pub fn members(&self) -> Members {
        self.machines.members()
    }

    /// Those in the file, who count until the store has a roster.
    pub fn founders(&self) -> Members {
        self.machines.listed.members()
    }

    /// This machine. The roster has another in its seat before it has joined, and after it has been replaced.
    pub fn seat(&self) -> Seat {
        let listed = self.machines.listed.seat(self.id).expect("the file lists its own machine");
        Seat { generation: self.generation, ..listed.clone() }
    }

    /// Fails if this machine is known to have been replaced or removed.
    pub fn ensure_member(&self) -> Result<()> {
        let (roster, Seat { machine: own, generation }) = (self.machines.roster(), self.seat());
        let fate = match roster.seat(self.id) {
            Some(Seat { machine, generation: theirs })
                if *theirs > generation
                    || *theirs == generation && machine.address != own.address =>
            {
                format!("it was replaced by the machine at {}", machine.address)
            }
            None if roster.voters.has_retired(self.id, generation) => "it was removed".into(),
            _ => return Ok(()),
        };
        ensure!(
            self.machines.checked_roster().is_some(),
            "this machine is no longer {}: {fate}, unless its members.json is damaged, whose two \
             copies differ. Only if `picket members` on a running host lists this machine, delete \
             that file in {} and in `learned` beside its settings. Otherwise disable its services, \
             and erase its data and its folder of settings",
            self.id,
            self.data_dir.display()
        );
        bail!(
            "this machine is no longer {}: {fate}. Disable its services, and erase its data and its \
             folder of settings",
            self.id
        )
    }

    /// What this member's disk must be a part of. Two of three and three of five need not meet, so
    /// an edit of the files must not change the count.
    pub fn store_name(&self) -> String {
        let [of_three, of_five] = self.store_names();
        if self.founders() == Members::FIVE { of_five } else { of_three }
    }

    /// That name on the machines whose files list no arbiters, and on the others.
    pub fn store_names(&self) -> [String; 2] {
        ["", " with arbiters"].map(|count| format!("{}{count}", self.cluster_id))
    }

    /// Where a member serves `service`.
    pub fn address(&self, id: MemberId, service: Service) -> Endpoint {
        let address =
            if id == self.id { self.seat().machine.address } else { self.machines.address_of(id) };
        let address = self.machines.ip_of(&address).map_or(address, Address::Ip);
        Endpoint { address, port: self.ports.of(service) }
    }

    /// Where this member serves `service`. It blocks to look up its name, unless it is still where it last was.
    pub fn listen(&self, service: Service) -> Result<SocketAddr> {
        let (own, port) = (self.seat().machine.address, self.ports.of(service));
        if let Some(ip) = self.machines.learned.bound_ip(&own) {
            return Ok(SocketAddr::new(ip, port));
        }
        let is_here = |ip: &IpAddr| own == (*ip).into() || UdpSocket::bind((*ip, 0)).is_ok();
        if let Some(ip) = self.machines.ip_of(&own).filter(is_here) {
            return Ok(SocketAddr::new(ip, port));
        }
        let named = format!("{own}, the name of {}", self.id);
        let found = (own.to_string(), port).to_socket_addrs();
        let found = Vec::from_iter(
            found.with_context(|| format!("cannot look up {named}"))?.map(|it| it.ip()),
        );
        let ip = found.iter().copied().filter(is_here).min_by_key(|ip| (ip.is_loopback(), *ip));
        let ip = ip.with_context(|| {
            format!("{named}, is {found:?}, which is not on this machine; behind NAT, set `bind`")
        })?;
        // Debian's installer writes that line.
        ensure!(
            ip != IpAddr::from([127, 0, 1, 1]),
            "{named}, is {ip} here, where no other machine can call it; take it out of /etc/hosts"
        );
        self.machines.set_found(&own, ip);
        Ok(SocketAddr::new(ip, port))
    }

    /// Whether its file has a `bind`.
    pub fn has_bind(&self) -> bool {
        self.machines.learned.bound_ip(&self.seat().machine.address).is_some()
    }

    /// Fails if this machine lacks the address at which it would listen. It takes no port of a service.
    pub fn ensure_can_listen(&self) -> Result<()> {
        let ip = self.listen(Service::StorePeer)?.ip();
        UdpSocket::bind((ip, 0)).map(drop).with_context(|| {
            format!("cannot listen on {ip} (behind NAT, set `bind` to an address of this machine)")
        })
    }

    /// The data folder of `picket store`.
    pub fn store_dir(&self) -> PathBuf {
        self.data_dir.join("store")
    }

    /// The data folder of `picket node`.
    pub fn node_dir(&self) -> PathBuf {
        self.data_dir.join("node")
    }
}
