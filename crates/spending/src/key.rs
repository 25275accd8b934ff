//! The key that approves a loosening. It derives from nothing, so no host and no token has it.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{Message, PublicKey, Secp256k1, SecretKey};

/// Tells its file from a seed's or a token's.
const LABEL: &str = "picket-spending-key-";

/// The secret half.
pub struct Key(SecretKey);

impl Key {
    /// A new one.
    pub fn generate() -> Self {
        Self(SecretKey::from_slice(&rand::random::<[u8; 32]>()).expect("almost all numbers do"))
    }

    /// What its file holds.
    pub fn text(&self) -> String {
        format!("{LABEL}{}\n", self.0.display_secret())
    }

    /// Reads such a file.
    pub fn read(path: &Path) -> Result<Self> {
        let bytes =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let text = String::from_utf8_lossy(&bytes);
        let digits = text.trim_start_matches('\u{feff}').trim().strip_prefix(LABEL);
        digits.and_then(|it| it.parse().ok()).map(Self).with_context(|| {
            format!("{} is no spending key, which is one line: {LABEL}...", path.display())
        })
    }

    /// The half that the policy has.
    pub fn public(&self) -> PublicKey {
        self.0.public_key(&Secp256k1::signing_only())
    }

    /// Approves one request. The node chooses each id at random, so a signature serves only once.
    pub fn approve(&self, id: &str, what: &str) -> Vec<u8> {
        Secp256k1::signing_only().sign_ecdsa(&message(id, what), &self.0).serialize_compact().into()
    }
}

pub(crate) fn verify(key: &PublicKey, id: &str, what: &str, signature: &[u8]) -> Result<()> {
    let verified = Signature::from_compact(signature)
        .and_then(|it| Secp256k1::verification_only().verify_ecdsa(&message(id, what), &it, key));
    ensure!(verified.is_ok(), "that is not the spending policy's key, or not its signature");
    Ok(())
}

fn message(id: &str, what: &str) -> Message {
    let text = format!("picket approves a loosening\n{id}\n{what}");
    Message::from_digest(sha256::Hash::hash(text.as_bytes()).to_byte_array())
}
