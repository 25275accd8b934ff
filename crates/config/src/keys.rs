//! The node's keys: the seed's, and those that came with a node that moved in.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use picket_channel::Keys;
use picket_import::Destination;

use crate::{Config, Secret};

impl Config {
    /// The keys of the node and of its channels. Every part of the program gets them here, and gets
    /// the same: they are read once, for this value and all its clones.
    pub fn keys(&self) -> Result<Keys> {
        if let Some(keys) = self.opened.keys.get() {
            return Ok(keys.0.clone());
        }
        let imported = &self.files.imported_keys;
        let keys = match self.cluster.moving_in && imported.try_exists()? {
            true => self.keys_with(imported).context("`files.imported_keys`")?,
            false => Keys::from_seed(self.seed()?.expose()),
        };
        Ok(self.opened.keys.get_or_init(|| Secret(keys)).0.clone())
    }

    /// What they would be with this file of imported keys.
    pub fn keys_with(&self, imported: &Path) -> Result<Keys> {
        let (keys, destination) = (Keys::from_seed(self.seed()?.expose()), self.destination()?);
        let read = || picket_import::read_keys(File::open(imported)?, &destination, keys);
        read().with_context(|| format!("cannot use {}", imported.display()))
    }

    /// This cluster, as the receiver of exports.
    pub fn destination(&self) -> Result<Destination> {
        let chain_hash = self.network.bitcoin().chain_hash();
        Ok(Destination::new(&self.seed()?.derive("export"), &self.cluster.id, chain_hash))
    }
}
