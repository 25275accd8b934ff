//! One host's `picket.toml`, the secrets beside it, and `picket init`, which writes both.
//!
//! A [`Config`] that exists has been checked: loading names the key and the cause of any problem.

mod callers;
mod certificates;
pub mod certify;
mod check;
mod entry;
mod hosts;
pub mod init;
mod names;
mod secrets;
mod settings;
mod shared;
mod tls;

use std::fs;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use picket_channel::Limits;
use serde::Deserialize;

pub use entry::{Entry, EntryArgs, Layout};
pub use hosts::{FloatingAddress, HostId, Service};
pub use names::ApiName;
pub use secrets::{Files, Secret, Seed};
pub use settings::{ChainEndpoint, Cluster, Fees, Lease, Network, Node, Ports, Store};
pub use shared::{SharedSettings, Values};
pub use tls::{Tls, host_verifier};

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

/// One host's settings. Paths are absolute. Secrets are read on demand, through [`Config::seed`] and its neighbours.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Always [`FORMAT`].
    pub format: u32,
    /// Which of the cluster's hosts this is.
    pub host: HostId,
    /// The Bitcoin network.
    pub network: Network,
    /// Holds `store/` and `node/`.
    pub data_dir: PathBuf,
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
}

/// The free space below which a node refuses new forwards, on a disk of this size.
pub fn kept_free_bytes(disk_bytes: u64, quota_bytes: u64) -> u64 {
    quota_bytes.min(disk_bytes / 20)
}

impl Config {
    /// Reads and checks a file. Relative paths in it start from its folder.
    pub fn load(path: &Path) -> Result<Config> {
        let path = std::path::absolute(path)?;
        let bytes = fs::read(&path).map_err(|error| {
            let advice = match error.kind() {
                ErrorKind::PermissionDenied => "run this as its owner, as with `sudo -u picket`",
                _ => "`picket init` writes it; --config names it",
            };
            anyhow!(error).context(format!("cannot read {} ({advice})", path.display()))
        })?;
        let folder = path.parent().expect("a file has a folder");
        let mut config = Self::parse(&bytes, folder).with_context(|| path.display().to_string())?;
        config.path = path;
        Ok(config)
    }

    fn parse(bytes: &[u8], folder: &Path) -> Result<Config> {
        let Some(text) = str::from_utf8(bytes).ok().filter(|text| !text.contains('\0')) else {
            bail!("the file is not UTF-8 text (UTF-16 or Latin-1, perhaps); save it as UTF-8");
        };
        // The parser's own rendering quotes the line, which could hold a password.
        let line_of = |error: &toml::de::Error| {
            let offset = error.span().map_or(0, |span| span.start);
            bytes.iter().take(offset).filter(|&&byte| byte == b'\n').count()
        };
        let locate = |error: &toml::de::Error| {
            format!("line {}: {}", line_of(error) + 1, error.message().trim_end())
        };
        let table: toml::Table = text.parse().map_err(|error| {
            let line = text.lines().nth(line_of(&error)).unwrap_or_default();
            let key = line.split_once('=').map(|(key, _)| key.trim());
            let is_name = |key: &&str| key.chars().all(|c| c.is_alphanumeric() || "_.".contains(c));
            let key = key.filter(is_name).map(|key| format!("`{key}`, "));
            let hint = match line.chars().find(|c| !c.is_ascii()) {
                Some(odd) => format!(" (the line has {odd:?}; TOML needs plain spaces and quotes)"),
                None => String::new(),
            };
            anyhow!("{}{}{hint}", key.unwrap_or_default(), locate(&error))
        })?;
        // A later format may have any other keys, so this comes before them.
        if let Some(format) = table.get("format").and_then(toml::Value::as_integer) {
            ensure!(
                format == i64::from(FORMAT),
                "`format` is {format}, but this version of Picket reads format {FORMAT}"
            );
        }
        ensure!(
            !table.get("chain").is_some_and(toml::Value::is_table),
            "`[chain]` must be written `[[chain]]`, because there can be several"
        );
        let document = toml::Deserializer::parse(text)?;
        let mut config: Config = serde_path_to_error::deserialize(document).map_err(|error| {
            match error.path().to_string().as_str() {
                "." => anyhow!(error.inner().message().to_owned()),
                key => anyhow!("`{key}`, {}", locate(error.inner())),
            }
        })?;
        config.lease.length_ms = Some(config.timings().lease.as_millis() as u64);
        check::settings(&config)?;
        config.resolve_paths(folder)?;
        Ok(config)
    }

    fn resolve_paths(&mut self, folder: &Path) -> Result<()> {
        let credentials = self.chain.iter_mut().filter_map(|chain| chain.credentials_file.as_mut());
        for path in
            self.files.paths_mut().into_iter().chain(credentials).chain([&mut self.data_dir])
        {
            let first = path.iter().next().unwrap_or_default();
            ensure!(
                !first.to_string_lossy().starts_with(['~', '$']) || folder.join(first).exists(),
                "`{}`: only a shell expands `{}`; write the path in full",
                path.display(),
                first.display()
            );
            *path = folder.join(&path);
        }
        Ok(())
    }

    /// A host's own address.
    pub fn ip(&self, host: HostId) -> IpAddr {
        self.cluster.hosts[host.index()]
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
            (None, Some(ip)) => vec![SocketAddr::new(ip, port).into()],
            (None, None) => {
                HostId::ALL.map(|host| self.address(host, Service::Peers).into()).to_vec()
            }
        }
    }

    /// `https://` and the address at which a host serves `service`.
    pub fn url(&self, host: HostId, service: Service) -> String {
        format!("https://{}", self.address(host, service))
    }

    /// Where the three store members serve clients, in host order.
    pub fn store_endpoints(&self) -> Vec<SocketAddr> {
        HostId::ALL.map(|host| self.address(host, Service::StoreClient)).to_vec()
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
