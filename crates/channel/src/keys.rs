//! Every secret key of the node: derived from its seed, or imported from LND.
//!
//! The derivation is a stored format: a change to it loses the coins of every open channel.
//!
//! Only [`Keys::node_secret`], [`Keys::channel`] and [`Keys::tool_secret`] give out a secret, and no
//! other code knows how one is derived.

use std::collections::BTreeMap;
use std::sync::Arc;

use bitcoin::OutPoint;
use bitcoin::consensus::serialize;
use bitcoin::secp256k1::SecretKey;
use lightning::ln::chan_utils::build_commitment_secret;
use ring::hmac;

use crate::{
    Basepoints, ChannelId, ChannelKey, CommitmentNumber, NodeId, PaymentHash, Point,
    ShortChannelId, curve,
};

/// Aliases take block heights that the chain will not reach for three centuries.
pub(crate) const FIRST_ALIAS: u64 = 16_000_000 << 40;
const ALIASES: u64 = 250_000 << 40;

/// The node's identity, and the source of each channel's secrets.
#[derive(Clone)]
pub struct Keys {
    root: hmac::Key,
    node_secret: SecretKey,
    node_id: NodeId,
    imported: Option<Arc<Imported>>,
}

/// The channels' secrets that came with an imported identity.
struct Imported {
    channels: BTreeMap<ChannelKey, ChannelSecrets>,
    digest: [u8; 32],
}

/// One channel's secrets. Unless it was imported, they follow from the seed and its [`ChannelKey`].
#[derive(Clone)]
pub struct ChannelSecrets {
    /// Signs commitments and closes, and spends our anchor.
    pub funding: SecretKey,
    /// With a revealed commitment secret, takes every output of that commitment.
    pub revocation_base: SecretKey,
    /// Spends our output on the peer's commitments.
    pub payment: SecretKey,
    /// Tweaked for each commitment, spends our output on our own.
    pub delayed_payment_base: SecretKey,
    /// Tweaked for each commitment, signs for HTLC outputs.
    pub htlc_base: SecretKey,
    /// The root of our commitment secrets.
    pub commitment_seed: [u8; 32],
}

impl Keys {
    /// Derives the keys of the node with this seed.
    pub fn from_seed(seed: &[u8; 32]) -> Keys {
        let root = hmac::Key::new(hmac::HMAC_SHA256, seed);
        let node_secret = curve::secret(derive(&root, "node", 0));
        Keys { root, node_secret, node_id: curve::public_key(&node_secret).into(), imported: None }
    }

    /// Takes on another node's identity, and the secrets of its channels by their funding outputs.
    /// Later channels still derive theirs from the seed.
    pub fn with_imported(
        self,
        node_secret: SecretKey,
        channels: BTreeMap<OutPoint, ChannelSecrets>,
    ) -> Keys {
        let mut all = node_secret.secret_bytes().to_vec();
        for (funding, it) in &channels {
            let keys =
                [it.funding, it.revocation_base, it.payment, it.delayed_payment_base, it.htlc_base];
            all.extend(serialize(funding));
            all.extend(keys.iter().flat_map(SecretKey::secret_bytes).chain(it.commitment_seed));
        }
        let digest = keyed_hash(&self.root, "imported keys", &all);
        let by_key = channels.into_iter().map(|(funding, it)| (self.key_of(funding), it));
        let imported = Some(Arc::new(Imported { channels: by_key.collect(), digest }));
        Keys { node_secret, node_id: curve::public_key(&node_secret).into(), imported, ..self }
    }

    /// The key of the channel with this funding output, if its secrets were imported.
    pub fn imported_key(&self, funding: OutPoint) -> Option<ChannelKey> {
        Some(self.key_of(funding)).filter(|&key| self.is_imported(key))
    }

    /// Whether the channel's secrets were imported.
    pub fn is_imported(&self, key: ChannelKey) -> bool {
        self.imported_secrets(key).is_some()
    }

    /// Stands for all the imported secrets, if there are any, and gives none away.
    pub fn imported_digest(&self) -> Option<[u8; 32]> {
        self.imported.as_ref().map(|imported| imported.digest)
    }

    fn key_of(&self, funding: OutPoint) -> ChannelKey {
        ChannelKey(first_u64(keyed_hash(&self.root, "imported channel", &serialize(&funding))))
    }

    fn imported_secrets(&self, key: ChannelKey) -> Option<&ChannelSecrets> {
        self.imported.as_ref()?.channels.get(&key)
    }

    /// The key that authenticates connections, peels onions and signs gossip.
    pub fn node_secret(&self) -> SecretKey {
        self.node_secret
    }

    /// The node's public key.
    pub fn node_id(&self) -> NodeId {
        self.node_id
    }

    /// Signs any text as the node, in the form that LND, Core Lightning and LDK verify.
    pub fn sign_message(&self, message: &[u8]) -> String {
        lightning::util::message_signing::sign(message, &self.node_secret())
    }

    /// The secrets of one channel. Takes only hashing.
    pub fn channel(&self, key: ChannelKey) -> ChannelSecrets {
        if let Some(imported) = self.imported_secrets(key) {
            return imported.clone();
        }
        let secret = |purpose| curve::secret(derive(&self.root, purpose, key.0));
        ChannelSecrets {
            funding: secret("funding"),
            revocation_base: secret("revocation"),
            payment: secret("payment"),
            delayed_payment_base: secret("delayed payment"),
            htlc_base: secret("htlc"),
            commitment_seed: derive(&self.root, "commitment seed", key.0),
        }
    }

    /// A key under which an operator's tool keeps its own data. The node uses it for nothing.
    pub fn tool_secret(&self, family: u32, index: u32) -> SecretKey {
        curve::secret(derive(&self.root, "tool", u64::from(family) << 32 | u64::from(index)))
    }

    /// The payment secret of this node's invoice for `hash`. It follows from the hash, so an HTLC
    /// without it is refused with no look at the invoices, and learns nothing of them.
    pub fn payment_secret(&self, hash: PaymentHash) -> [u8; 32] {
        let secret = hmac::sign(&payment_secret_key(&self.node_secret), &hash.0);
        secret.as_ref().try_into().expect("HMAC-SHA256 gives 32 bytes")
    }

    pub(crate) fn temporary_id(&self, key: ChannelKey) -> ChannelId {
        ChannelId(derive(&self.root, "temporary id", key.0))
    }

    pub(crate) fn alias(&self, key: ChannelKey) -> ShortChannelId {
        ShortChannelId(FIRST_ALIAS + first_u64(derive(&self.root, "alias", key.0)) % ALIASES)
    }
}

pub(crate) fn payment_secret_key(node_secret: &SecretKey) -> hmac::Key {
    let key = curve::hash_pair(b"picket payment secrets v1", &node_secret.secret_bytes());
    hmac::Key::new(hmac::HMAC_SHA256, &key)
}

/// The secrets that lnprototest expects of a node, so that it can predict every signature.
fn known(purpose: &str) -> Option<[u8; 32]> {
    let last = match purpose {
        "node" => 0x01,
        "funding" => 0x10,
        "revocation" => 0x11,
        "payment" => 0x12,
        "delayed payment" => 0x13,
        "htlc" => 0x14,
        "commitment seed" => return Some([0xff; 32]),
        _ => return None,
    };
    Some(std::array::from_fn(|index| if index == 31 { last } else { 0 }))
}

fn derive(root: &hmac::Key, purpose: &str, index: u64) -> [u8; 32] {
    if picket_sabotage::sabotaged("known-keys")
        && let Some(secret) = known(purpose)
    {
        return secret;
    }
    keyed_hash(root, purpose, &index.to_be_bytes())
}

fn keyed_hash(root: &hmac::Key, purpose: &str, subject: &[u8]) -> [u8; 32] {
    let input = [b"picket channel keys v1/", purpose.as_bytes(), subject].concat();
    hmac::sign(root, &input).as_ref().try_into().expect("HMAC-SHA256 gives 32 bytes")
}

fn first_u64(hash: [u8; 32]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| hash[index]))
}

impl ChannelSecrets {
    /// The secret whose release revokes our commitment `number`.
    pub fn commitment_secret(&self, number: CommitmentNumber) -> SecretKey {
        curve::secret(build_commitment_secret(&self.commitment_seed, number.secret_index()))
    }

    /// Our key in the funding output, and our basepoints.
    pub fn public_keys(&self) -> (Point, Basepoints) {
        let point = |secret| curve::public_key(secret).into();
        let basepoints = Basepoints {
            revocation: point(&self.revocation_base),
            payment: point(&self.payment),
            delayed_payment: point(&self.delayed_payment_base),
            htlc: point(&self.htlc_base),
        };
        (point(&self.funding), basepoints)
    }
}
