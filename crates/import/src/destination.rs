//! The cluster for which an export is written, and the key that opens it.

use age::pq::{Identity, Recipient};
use bitcoin::bech32::{self, Bech32, Hrp};
use bitcoin::constants::ChainHash;

/// An export for any other cluster or chain is refused.
#[derive(Clone)]
pub struct Destination {
    /// What the exporter is given as the cluster's id.
    pub cluster_id: Vec<u8>,
    /// The chain that the cluster is on.
    pub chain_hash: ChainHash,
    pub(crate) identity: Identity,
}

impl Destination {
    /// The destination whose exports open with `secret`.
    pub fn new(secret: &[u8; 32], cluster_id: &str, chain_hash: ChainHash) -> Destination {
        let prefix = Hrp::parse_unchecked("age-secret-key-pq-");
        let text = bech32::encode_upper::<Bech32>(prefix, secret).expect("32 bytes fit");
        let identity = text.parse().expect("any 32 bytes are a key");
        Destination { cluster_id: cluster_id.into(), chain_hash, identity }
    }

    /// The public key to which the exporter encrypts.
    pub fn recipient(&self) -> Recipient {
        self.identity.to_public()
    }
}
