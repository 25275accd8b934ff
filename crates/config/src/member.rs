//! What a member of the store needs: a part of a host's file, or the whole of an arbiter's.

use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use picket_kv::{Address, Endpoint, MemberId, Members};
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::file::{self, Document};
use crate::machines::is_arbiter;
use crate::{Config, Files, Machines, Ports, Service, Store, check};

/// The settings of one machine's member. It has no way to the seed.
#[derive(Clone, Debug)]
pub struct MemberConfig {
    /// Which member this is.
    pub id: MemberId,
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
    data_dir: PathBuf,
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
    hosts: Vec<IpAddr>,
    arbiters: [Address; 2],
    #[serde(default)]
    zones: Vec<String>,
}

impl Config {
    /// The settings of this host's member.
    pub fn member(&self) -> MemberConfig {
        MemberConfig {
            id: self.host.into(),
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
        let ArbiterFile { arbiter, mut data_dir, cluster, ports, store, mut files, .. } =
            document.deserialize()?;
        let id = MemberId::try_from(arbiter).ok().filter(|id| is_arbiter(*id));
        let id = id.with_context(|| format!("`arbiter` is {arbiter}, but must be 4 or 5"))?;
        let machines = Machines::checked(&cluster.hosts, &cluster.arbiters, &cluster.zones)?;
        check::member(&data_dir, &ports, &store, false)?;
        document.resolve(files.paths_mut().into_iter().chain([&mut data_dir]))?;
        let path = document.path.to_owned();
        Ok(Self { id, cluster_id: cluster.id, machines, data_dir, ports, store, files, path })
    }

    /// Whether the machine runs no instance.
    pub fn is_arbiter(&self) -> bool {
        is_arbiter(self.id)
    }

    /// The store's members, this one included.
    pub fn members(&self) -> Members {
        self.machines.members()
    }

    /// What this member's disk must be a part of. Two of three and three of five need not meet, so
    /// an edit of the files must not change the count.
    pub fn store_name(&self) -> String {
        let count = if self.members() == Members::FIVE { " with arbiters" } else { "" };
        format!("{}{count}", self.cluster_id)
    }

    /// Where a member serves `service`.
    pub fn address(&self, id: MemberId, service: Service) -> Endpoint {
        Endpoint { address: self.machines.address_of(id).clone(), port: self.ports.of(service) }
    }

    /// Where this member serves `service`. It blocks while a name is looked up.
    pub fn listen(&self, service: Service) -> Result<SocketAddr> {
        let own = self.address(self.id, service);
        let problem = || format!("cannot look up {}, the name of {}", own.address, self.id);
        own.to_string().to_socket_addrs().with_context(problem)?.min().with_context(problem)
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
