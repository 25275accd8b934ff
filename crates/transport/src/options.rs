//! What the endpoints are made from.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use lightning::types::features::InitFeatures;

/// Gives the index of the worker that owns a peer.
pub type ShardOf = Arc<dyn Fn(&PublicKey) -> usize + Send + Sync>;

/// The settings shared by all of an instance's endpoints.
pub struct Options {
    /// The key behind the node id.
    pub node_secret: SecretKey,
    /// Where peers dial, and the address that our dials come from. With a floating address, this
    /// is that address.
    pub listen: SocketAddr,
    /// A SOCKS5 proxy for onion addresses. Without one they are not dialled.
    pub proxy: Option<SocketAddr>,
    /// What our `init` offers, until [more](crate::Endpoint::offer) is added. A peer that requires
    /// anything else is turned away.
    pub features: InitFeatures,
    /// The chain that our `init` names.
    pub chain_hash: ChainHash,
    /// Bounds on sockets, queues and silence.
    pub limits: Limits,
    /// Which worker owns which peer.
    pub shard_of: ShardOf,
}

/// Bounds on what peers can make the node hold. Counts are for all workers together.
#[derive(Clone, Debug)]
pub struct Limits {
    /// Incoming connections that have not yet said who they are.
    pub handshakes: usize,
    /// Connected peers that are not kept (see [`crate::Endpoint::keep_connected`]). Fewer are let
    /// in when the kept peers need the open files.
    pub strangers: usize,
    /// Output queued for a kept peer beyond which nothing more is read from it.
    pub peer_queue_bytes: usize,
    /// The same for a stranger.
    pub stranger_queue_bytes: usize,
    /// What the log may keep for all streams together.
    pub stream_bytes: usize,
    /// How long a peer may say nothing before its `init`. It has three times as long in all.
    pub handshake_timeout: Duration,
    /// A peer that is silent for this long is pinged, and dropped after as long again.
    pub silence: Duration,
}

impl Limits {
    /// The usual ones, with streams that leave a store of this quota its room for checkpoints.
    pub fn for_store(quota_bytes: u64) -> Self {
        let usual = Self::default();
        Self { stream_bytes: usual.stream_bytes.min(quota_bytes as usize / 16), ..usual }
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            handshakes: 2048,
            strangers: 4096,
            peer_queue_bytes: 8 << 20,
            stranger_queue_bytes: 16 << 10,
            stream_bytes: 64 << 20,
            handshake_timeout: Duration::from_secs(5),
            silence: Duration::from_secs(30),
        }
    }
}
