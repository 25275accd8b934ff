//! Telling a wrong seed from another cluster's store, before anything is read or written.

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::Error;

/// Whose log this is. The first holder writes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Identity {
    cluster: String,
    key_fingerprint: String,
}

impl Identity {
    pub fn new(cluster: &str, key: &[u8; 32]) -> Self {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), b"picket log fingerprint");
        Self { cluster: cluster.to_owned(), key_fingerprint: hex::encode(&tag.as_ref()[..8]) }
    }

    pub fn check(&self, stored: &[u8]) -> Result<(), Error> {
        let stored: Self = super::from_json(stored)
            .ok_or_else(|| Error::Unreadable(super::keys::CLUSTER.into()))?;
        if stored.cluster != self.cluster {
            Err(Error::OtherCluster { expected: self.cluster.clone(), found: stored.cluster })
        } else if stored.key_fingerprint != self.key_fingerprint {
            Err(Error::WrongSeed)
        } else {
            Ok(())
        }
    }
}
