//! What a member needs to know to join a log.

use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;

use crate::{HolderId, Report, Timings};

/// How to reach and read one log.
#[derive(Clone)]
pub struct StoreOptions {
    /// Each member's client port. Put this host's own first: standbys prefer to read from it, and
    /// the holder asks it to lead.
    pub endpoints: Vec<picket_kv::Whereabouts>,
    /// Trusts the members' certificates, and presents this host's.
    pub tls: Arc<rustls::ClientConfig>,
    /// The cluster's name or id. A store that another cluster has written is refused.
    pub cluster: String,
    /// The secret that seals batches. It is the same on every host and never in the store.
    pub key: [u8; 32],
}

/// The settings of one [`Member`](crate::Member).
#[derive(Clone)]
pub struct Options {
    /// The log to join.
    pub store: StoreOptions,
    /// This host's name: up to 63 letters, digits, `.`, `_`, `:` and `-`.
    pub host: String,
    /// This process's id. Its parent chooses it, so that it can release the lease later.
    pub holder: HolderId,
    /// The file that keeps this host's high-water mark and any halt. Its folder must exist.
    pub mark_path: PathBuf,
    /// The lease's timings.
    pub timings: Timings,
    /// The other hosts, whose marks are compared before each takeover.
    pub others: Vec<Arc<dyn OtherHost>>,
    /// The wall clock, which only dates takeovers. It must not block.
    pub unix_ms: fn() -> u64,
}

/// A way to ask another host's instance for its [`Handle::report`](crate::Handle::report).
pub trait OtherHost: Send + Sync {
    /// The host's report, or `None` if it cannot be had. The future runs on the log's Tokio
    /// runtime, which sets the time limit, and must not block.
    fn report(&self) -> Pin<Box<dyn Future<Output = Option<Report>> + Send>>;
}
