//! One machine's `picket.toml`, the secrets beside it, and `picket init`, which writes both.
//!
//! A [`Config`] that exists has been checked: loading names the key and the cause of any problem.

mod author;
mod bind;
mod callers;
mod certificates;
pub mod certify;
mod check;
mod entry;
mod file;
mod hosts;
pub mod init;
mod keys;
mod learned;
pub mod loopback;
mod machines;
mod member;
mod names;
pub mod newcomer;
mod revoked;
mod risks;
mod sealed;
mod secrets;
mod seed;
mod settings;
mod shared;
mod spending;
mod tls;
pub mod tower;
mod volume;
mod wallet_since;

use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, ensure};
use picket_channel::Limits;
use picket_kv::Generation;
use serde::Deserialize;

pub use entry::{Entry, EntryArgs, Layout};
use file::Document;
pub use hosts::{FloatingAddress, HostId, Service};
pub use machines::{Machines, NOWHERE, News};
pub use member::MemberConfig;
pub use names::ApiName;
pub use picket_kv::{Machine, MemberId, Members};
pub use risks::{KERNEL_LOG, Risk, lacks_generation_id, misses_reverts};
pub use sealed::{CREDENTIAL, Sealed};
pub use secrets::{Files, Opened, Secret, Seed};
pub use seed::write_seal_keys;
pub use settings::{ChainEndpoint, Cluster, Fees, Lease, Network, Node, Ports, Store};
pub use shared::{FundsSettings, SharedSettings, Values};
pub use spending::{SpendingArgs, parse_sat};
pub use tls::Tls;
pub use tls::provider as tls_provider;

/// The version of the file's format that this build reads and writes.
pub const FORMAT: u32 = 1;

/// Where the Debian package keeps the file.
pub const DEFAULT_PATH: &str = "/etc/picket/picket.toml";

/// The `--config` flag, for every command that needs it.
#[derive(Clone, Debug, clap::Args)]
pub struct ConfigArg {
    /// This host's picket.toml
    #[arg(long = "config", id = "config", value_name = "FILE", env = "PICKET_CONFIG")]
    #[arg(default_value = DEFAULT_PATH, global = true)]
    pub path: PathBuf,
}

impl ConfigArg {
    /// Loads and checks the named file.
    pub fn load(&self) -> Result<Config> {
        Config::load(&self.path)
    }
}

/// The `--key` flag, for commands that may run without the hosts' key.
#[derive(Clone, Debug, clap::Args)]
pub struct KeyArg {
    /// Open a sealed seed with the key in this file, such as recovery.key
    #[arg(long, value_name = "FILE", global = true)]
    key: Option<PathBuf>,
}

impl KeyArg {
    /// Opens the seed, if a key was given.
    pub fn unseal(&self, config: &Config) -> Result<()> {
        self.key.iter().try_for_each(|key| config.unseal_with(key).map(drop))
    }
}

/// One host's settings. Paths are absolute. Secrets are read on demand, through [`Config::seed`] and its neighbours.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Always [`FORMAT`].
    pub format: u32,
    /// Which of the cluster's hosts this is.
    pub host: HostId,
    /// Which of that host's machines this is. `picket members replace` sets it.
    #[serde(default)]
    pub generation: Generation,
    /// The Bitcoin network.
    pub network: Network,
    /// Holds `store/` and `node/`.
    pub data_dir: PathBuf,
    /// Where this host listens, if its address in `cluster.hosts` is not on it.
    pub bind: Option<IpAddr>,
    /// What the three hosts share.
    pub cluster: Cluster,
    /// How peers' packets reach the hosts, in a routed network.
    pub entry: Option<Entry>,
    /// Ports, the same on every host.
    #[serde(default)]
    pub ports: Ports,
    /// The Lightning node.
    #[serde(default)]
    pub node: Node,
    /// The first value of [`SharedSettings::fees`].
    #[serde(default)]
    pub fees: Fees,
    /// The first value of [`SharedSettings::channels`].
    #[serde(default)]
    pub channels: Limits,
    /// The first spending policy.
    pub spending: Option<picket_spending::Policy>,
    /// bitcoind endpoints, in order of preference. Never empty.
    pub chain: Vec<ChainEndpoint>,
    /// The active instance's lease.
    #[serde(default)]
    pub lease: Lease,
    /// The store member.
    #[serde(default)]
    pub store: Store,
    /// Secrets and certificates.
    #[serde(default)]
    pub files: Files,
    /// The file that this was read from.
    #[serde(skip)]
    pub path: PathBuf,
    /// The secrets that are read only once, for this value and all its clones.
    #[serde(skip)]
    pub opened: Arc<Opened>,
}

/// The free space below which a node refuses new forwards, on a disk of this size.
pub fn kept_free_bytes(disk_bytes: u64, quota_bytes: u64) -> u64 {
    quota_bytes.min(disk_bytes / 20)
}

impl Config {
    /// Reads and checks a file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Config> {
        file::load(path, Self::parse)
    }

    fn parse(document: &Document) -> Result<Config> {
        ensure!(
            !document.is_arbiters,
            "this machine is an arbiter, which runs only `picket store`; run this on a host"
        );
        let mut config: Config = document.deserialize()?;
        config.lease.length_ms = Some(config.timings().lease.as_millis() as u64);
        check::settings(&config)?;
        let binding = bind::of_host(&config)?;
        let Config { chain, files, data_dir, path, .. } = &mut config;
        // One that is listed twice must not have two votes.
        let mut urls = std::collections::HashSet::new();
        chain.retain(|source| urls.insert(source.url.clone()));
        let named =
            chain.iter_mut().flat_map(|it| it.credentials_file.iter_mut().chain(&mut it.ca_file));
        document.resolve(files.paths_mut().into_iter().chain(named).chain([data_dir]))?;
        *path = document.path.to_owned();
        config.cluster.learned =
            learned::Learned::load(&config.data_dir, document.path, &config.cluster.id)
                .with_binding(binding);
        Ok(config)
    }

    /// Where this host reaches a host now. One with a DNS name is [`NOWHERE`] until it has been found.
    pub fn ip(&self, host: HostId) -> IpAddr {
        self.bind.filter(|_| host == self.host).unwrap_or_else(|| self.announced_ip(host))
    }

    /// Where other machines reach it.
    pub fn announced_ip(&self, host: HostId) -> IpAddr {
        let (facts, listed) = (self.cluster.learned.0.borrow(), &self.cluster.hosts[host.index()]);
        let address = facts.address_of(host.into(), Some(listed)).filter(|_| host != self.host);
        facts.ip_of(address.unwrap_or(listed)).unwrap_or(NOWHERE)
    }

    /// Whether this machine has a host's `folder` of data. A user who may not look goes by the hosts' addresses.
    pub fn is_on_host(&self, folder: &Path) -> bool {
        folder.try_exists().unwrap_or_else(|_| {
            let found =
                self.cluster.hosts.iter().flat_map(|it| (it.to_string(), 0).to_socket_addrs());
            found.flatten().any(|address| UdpSocket::bind(address).is_ok())
        })
    }

    /// Where a host serves `service`.
    pub fn address(&self, host: HostId, service: Service) -> SocketAddr {
        SocketAddr::new(self.ip(host), self.ports.of(service))
    }

    /// Where this host serves `service`.
    pub fn listen(&self, service: Service) -> SocketAddr {
        self.address(self.host, service)
    }

    /// Where peers can dial the node: as configured, or its one address, or else every host.
    pub fn peer_addresses(&self) -> Vec<picket_channel::PeerAddress> {
        let port = self.ports.of(Service::Peers);
        let entry = self.entry.as_ref().and_then(|entry| entry.address).map(IpAddr::V4);
        match (&self.node.announce, self.cluster.floating_address.map(|it| it.ip).or(entry)) {
            (Some(addresses), _) => addresses.clone(),
            (None, Some(ip)) => {
                let both = [ip].into_iter().chain(self.shared_address_v6().map(IpAddr::V6));
                both.map(|ip| SocketAddr::new(ip, port).into()).collect()
            }
            (None, None) => {
                let all = HostId::ALL.map(|host| self.announced_ip(host)).into_iter();
                all.filter(|ip| *ip != NOWHERE).map(|ip| SocketAddr::new(ip, port).into()).collect()
            }
        }
    }

    /// `https://` and the address at which a host serves `service`.
    pub fn url(&self, host: HostId, service: Service) -> String {
        format!("https://{}", self.member_address(host, service))
    }

    /// Where the three store members serve clients, in host order.
    pub fn store_endpoints(&self) -> Vec<SocketAddr> {
        HostId::ALL.map(|host| self.address(host, Service::StoreClient)).to_vec()
    }

    /// The data folder of `picket store`.
    pub fn store_dir(&self) -> PathBuf {
        self.member().store_dir()
    }

    /// The data folder of `picket node`.
    pub fn node_dir(&self) -> PathBuf {
        self.member().node_dir()
    }
}
