//! A verified copy of the store's keys.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use picket_config::Config;
use picket_log::protocol::WholeLog;
use ring::digest::{Context, SHA256};

pub struct Copy {
    pub pairs: BTreeMap<String, Bytes>,
    pub log: WholeLog,
    pub digest: String,
}

impl Copy {
    /// Checks that the keys are this cluster's, and follows the batches' hash chain to the head.
    pub fn verify(config: &Config, mut pairs: BTreeMap<String, Bytes>) -> Result<Copy> {
        let log = WholeLog::verify(&config.cluster.id, &config.seed()?.log_key(), &mut pairs)
            .map_err(|damage| anyhow!(damage))?;
        let mut digest = Context::new(&SHA256);
        for part in pairs.iter().flat_map(|(key, value)| [key.as_bytes(), value]) {
            digest.update(&(part.len() as u64).to_be_bytes());
            digest.update(part);
        }
        Ok(Copy { pairs, log, digest: hex::encode(digest.finish()) })
    }

    pub fn size_bytes(&self) -> u64 {
        self.pairs.values().map(|value| value.len() as u64).sum()
    }
}
