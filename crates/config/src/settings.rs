//! The tables of `picket.toml` and their defaults.

use std::num::NonZero;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;
use std::{fmt, thread};

use picket_kv::{Address, MemberId};
use picket_log::Timings;
use serde::de::{Error as _, IgnoredAny};
use serde::{Deserialize, Deserializer, Serialize};
use url::Url;

use crate::learned::Learned;
use crate::{ApiName, Config, FloatingAddress, Machines, Service};

/// A Bitcoin network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Network {
    /// Real money. It needs a sealed seed, and has a ceiling on the node's funds.
    Mainnet,
    /// A private chain.
    Regtest,
    /// The default signet.
    Signet,
    /// Testnet 3.
    Testnet,
    /// Testnet 4.
    Testnet4,
}

impl Network {
    /// The same, as the `bitcoin` crate has it.
    pub fn bitcoin(self) -> bitcoin::Network {
        match self {
            Network::Mainnet => bitcoin::Network::Bitcoin,
            Network::Regtest => bitcoin::Network::Regtest,
            Network::Signet => bitcoin::Network::Signet,
            Network::Testnet => bitcoin::Network::Testnet,
            Network::Testnet4 => bitcoin::Network::Testnet4,
        }
    }

    /// The name in the file and in LND's API.
    pub fn name(self) -> &'static str {
        match self {
            Network::Mainnet => "mainnet",
            Network::Regtest => "regtest",
            Network::Signet => "signet",
            Network::Testnet => "testnet",
            Network::Testnet4 => "testnet4",
        }
    }
}

impl FromStr for Network {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        [Network::Mainnet, Network::Regtest, Network::Signet, Network::Testnet, Network::Testnet4]
            .into_iter()
            .find(|network| network.name().eq_ignore_ascii_case(name))
            .ok_or_else(|| format!("{name:?} is not mainnet, regtest, signet, testnet or testnet4"))
    }
}

impl TryFrom<String> for Network {
    type Error = String;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.parse()
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// `[cluster]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// A public fingerprint of the seed, in hex. It tells a wrong seed or another cluster's disk.
    pub id: String,
    /// The three hosts' own addresses, in host order, as they were when the file was written.
    pub hosts: Vec<Address>,
    /// The addresses of two more members of the store, or none.
    #[serde(default)]
    pub arbiters: Vec<Address>,
    /// The zone of each host and then of each arbiter, or none.
    #[serde(default)]
    pub zones: Vec<String>,
    /// `None` if the operator waived it.
    #[serde(deserialize_with = "address_or_waiver")]
    pub floating_address: Option<FloatingAddress>,
    /// Further names by which clients call the API, such as a balancer's.
    #[serde(default)]
    pub api_names: Vec<ApiName>,
    /// Whether the cluster was made for an LND node to move into.
    #[serde(default)]
    pub moving_in: bool,
    #[serde(skip)]
    pub(crate) learned: Learned,
}

impl Cluster {
    /// The hosts and any arbiters, as they are now.
    pub fn machines(&self) -> Machines {
        Machines::new(&self.hosts, &self.arbiters, &self.zones, self.learned.clone())
    }

    /// The members that are on no host.
    pub fn arbiter_ids(&self) -> &'static [MemberId] {
        &MemberId::ARBITERS[..self.machines().members().count() - self.hosts.len()]
    }
}

fn address_or_waiver<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Option<FloatingAddress>, D::Error> {
    match String::deserialize(input)?.as_str() {
        "none" => Ok(None),
        text => text.parse().map(Some).map_err(|e| D::Error::custom(format!("{e}, or \"none\""))),
    }
}

/// A setting of etcd. A file from 0.3.0 may have it, and it means nothing now.
type Retired = IgnoredAny;

/// `[ports]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Ports {
    peers: u16,
    api: u16,
    health: u16,
    node_mesh: u16,
    store_mesh: u16,
    store_client: u16,
    store_peer: u16,
    entry: u16,
    tunnel: u16,
    first_dial: u16,
    #[serde(rename = "etcd_client")]
    _etcd_client: Retired,
    #[serde(rename = "etcd_peer")]
    _etcd_peer: Retired,
}

impl Default for Ports {
    fn default() -> Self {
        Ports {
            peers: 9735,
            api: 10009,
            health: 9736,
            node_mesh: 9737,
            store_mesh: 9738,
            store_client: 9739,
            store_peer: 9740,
            entry: 9741,
            tunnel: 9742,
            first_dial: 9750,
            _etcd_client: IgnoredAny,
            _etcd_peer: IgnoredAny,
        }
    }
}

impl Ports {
    /// The port of one service.
    pub fn of(&self, service: Service) -> u16 {
        match service {
            Service::Peers => self.peers,
            Service::Api => self.api,
            Service::Health => self.health,
            Service::NodeMesh => self.node_mesh,
            Service::StoreMesh => self.store_mesh,
            Service::StoreClient => self.store_client,
            Service::StorePeer => self.store_peer,
            Service::Entry => self.entry,
            Service::Tunnel => self.tunnel,
        }
    }

    /// The ports from which peers are dialled through a relay.
    pub fn dials(&self) -> std::ops::RangeInclusive<u16> {
        self.first_dial..=self.first_dial.saturating_add(15)
    }

    /// The ports in use.
    pub(crate) fn by_key(&self, has_relay: bool) -> impl Iterator<Item = (&'static str, u16)> {
        let relays = [("entry", self.entry), ("tunnel", self.tunnel)];
        [
            ("peers", self.peers),
            ("api", self.api),
            ("health", self.health),
            ("node_mesh", self.node_mesh),
            ("store_mesh", self.store_mesh),
            ("store_client", self.store_client),
            ("store_peer", self.store_peer),
        ]
        .into_iter()
        .chain(relays.into_iter().filter(move |_| has_relay))
    }
}

/// `[node]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Node {
    /// The name announced to the network, at most 32 bytes.
    pub alias: String,
    pub(crate) workers: usize,
    pub(crate) reconnect_wait_s: u64,
    /// Whether a successor carries on the peers' connections at the floating address.
    pub resume_sessions: bool,
    /// Lets the node run without its packet filter, so that a broken one cannot stop penalties. It is
    /// off because a superseded instance may then resend: see `journal/bugs/load-3.md`.
    pub allow_unfenced: bool,
    pub(crate) announce: Option<Vec<picket_channel::PeerAddress>>,
    /// A SOCKS5 proxy through which onion addresses are dialled.
    pub tor_proxy: Option<std::net::SocketAddr>,
    /// The age from which forwards leave the history for files in `node/archive`. It is off because no
    /// query finds them there: see `journal/history-tables.md`.
    pub archive_forwards_after_days: Option<u64>,
}

impl Default for Node {
    fn default() -> Self {
        Node {
            alias: "picket".into(),
            workers: 0,
            reconnect_wait_s: 90,
            resume_sessions: true,
            allow_unfenced: false,
            announce: None,
            tor_proxy: None,
            archive_forwards_after_days: None,
        }
    }
}

impl Node {
    /// How many threads share the channels: as configured, or one for each core, up to 16.
    pub fn workers(&self) -> usize {
        match self.workers {
            0 => thread::available_parallelism().map_or(1, NonZero::get).min(16),
            chosen => chosen,
        }
    }

    /// How long a payment waits for a next peer that a takeover disconnected.
    pub fn reconnect_wait(&self) -> Duration {
        Duration::from_secs(self.reconnect_wait_s)
    }
}

/// `[fees]`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Fees {
    /// Charged on every forward.
    pub base_msat: u32,
    /// Charged in millionths of the amount.
    pub rate_ppm: u32,
    /// Blocks that an incoming HTLC must outlast the outgoing one.
    pub expiry_delta: u16,
    /// The furthest that an HTLC may expire ahead, in blocks.
    pub max_expiry: u16,
}

impl Fees {
    /// The least expiry delta that leaves time to claim both sides of a forward on chain.
    pub const MIN_EXPIRY_DELTA: u16 = 40;
    /// Payers take no route that locks their money for longer.
    pub const MAX_EXPIRY_DELTA: u16 = 2016;
    /// The whole amount.
    pub const MAX_RATE_PPM: u32 = 1_000_000;
}

impl Default for Fees {
    fn default() -> Self {
        Fees { base_msat: 1000, rate_ppm: 100, expiry_delta: 80, max_expiry: 2016 }
    }
}

/// One `[[chain]]`: a bitcoind's JSON-RPC.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChainEndpoint {
    /// `http://host:port` or `https://host:port`, with no password in it, so it is safe to log.
    #[serde(deserialize_with = "unquoted_url")]
    pub url: Url,
    /// Holds `user:password`, as bitcoind's cookie file does. See [`ChainEndpoint::credentials`].
    pub credentials_file: Option<PathBuf>,
    /// Holds the certificates that may vouch for an `https://` source. See [`ChainEndpoint::authorities`].
    pub ca_file: Option<PathBuf>,
}

/// `Url`'s own deserializer quotes a bad URL, password and all.
fn unquoted_url<'de, D: Deserializer<'de>>(input: D) -> Result<Url, D::Error> {
    let url = String::deserialize(input)?.parse();
    url.map_err(|error| D::Error::custom(format!("{error}; expected http://IP:PORT")))
}

/// `[lease]`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Lease {
    pub(crate) length_ms: Option<u64>,
    pub(crate) offline_after_ms: u64,
}

impl Default for Lease {
    fn default() -> Self {
        Lease { length_ms: None, offline_after_ms: 3000 }
    }
}

impl Config {
    /// The lease's timings. Unless the file says otherwise, it is as short as the store allows.
    pub fn timings(&self) -> Timings {
        let shortest = Timings::lease_to_cover(self.store.failover()).max(Timings::SHORTEST_LEASE);
        let lease = self.lease.length_ms.map_or(shortest, Duration::from_millis);
        let offline_after = Duration::from_millis(self.lease.offline_after_ms);
        Timings { offline_after, ..Timings::with_lease(lease) }
    }
}

/// `[store]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Store {
    pub(crate) failover_ms: u64,
    /// The size at which the store refuses writes.
    pub quota_mb: u64,
    #[serde(rename = "etcd")]
    _etcd: Retired,
    #[serde(rename = "heartbeat_ms")]
    _heartbeat_ms: Retired,
    #[serde(rename = "election_ms")]
    _election_ms: Retired,
}

impl Default for Store {
    fn default() -> Self {
        Store {
            failover_ms: 100,
            quota_mb: 4096,
            _etcd: IgnoredAny,
            _heartbeat_ms: IgnoredAny,
            _election_ms: IgnoredAny,
        }
    }
}

impl Store {
    /// How long the store's leader may be silent before the others elect another.
    pub fn failover(&self) -> Duration {
        Duration::from_millis(self.failover_ms)
    }
}
