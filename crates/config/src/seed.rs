//! Reading the seed, sealed or plain, sealing it, and checking the copy for the safe.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use picket_channel::Keys;

use crate::init::{take_owner, write_private};
use crate::sealed::{self, Seal};
use crate::secrets::read_private;
use crate::{Config, Sealed, Secret, Seed};

/// Writes `unseal.key`, `recovery.key` and `recovery.pub` into `folder`.
pub fn write_seal_keys(folder: &Path) -> Result<()> {
    Seal::generate(folder).map(drop)
}

impl Config {
    /// Reads the seed once, and refuses one that is not this cluster's. To open a sealed one
    /// may take 20 s, or fail with [`Sealed`].
    pub fn seed(&self) -> Result<Seed> {
        if let Some(seed) = self.opened.seed.get() {
            return Ok(seed.clone());
        }
        let text = self.seed_file()?;
        if !sealed::is_sealed(&text) {
            return self.adopt_seed(&text);
        }
        let opened = sealed::hosts_key(self).and_then(|key| sealed::open(&text, &key));
        self.adopt_seed(&opened.context(Sealed)?)
    }

    /// Takes the text of a plain seed's file in place of this host's.
    pub fn adopt_seed(&self, text: &str) -> Result<Seed> {
        let seed = self.parse_seed(text)?;
        Ok(self.opened.seed.get_or_init(|| seed).clone())
    }

    /// Whether the seed's file is sealed.
    pub fn is_sealed(&self) -> Result<bool> {
        Ok(sealed::is_sealed(&self.seed_file()?))
    }

    /// Opens the seed with the key in a file, and says whether that is its recovery key.
    pub fn unseal_with(&self, key: &Path) -> Result<bool> {
        let (text, key) = (self.seed_file()?, sealed::read_key(key)?);
        ensure!(sealed::is_sealed(&text), "{} is not sealed", self.files.seed.display());
        let opened = sealed::open(&text, &key).context(Sealed)?;
        self.adopt_seed(&opened)?;
        Ok(opened.contains(&sealed::recovery_line(&key.to_public())))
    }

    /// Replaces the seed's file with one that this host's key and the recovery key open.
    pub fn seal(&self, recovery_public_key: &Path) -> Result<()> {
        let (recovery, seed) = (sealed::read_public_key(recovery_public_key)?, self.seed()?);
        let hosts = sealed::hosts_key(self)?.to_public();
        let path = fs::canonicalize(&self.files.seed)?;
        let draft = path.with_added_extension("new");
        fs::remove_file(&draft).ok();
        write_private(&draft, Seal { hosts, recovery }.close(&seed)?)?;
        take_owner(&draft, &path)?;
        // The key is fetched again, since a command might give another each time.
        let read_back = || {
            let text = read_private("files.seed", &draft)?;
            self.parse_seed(&sealed::open(&text, &sealed::hosts_key(self)?)?)
        };
        read_back()
            .inspect_err(|_| _ = fs::remove_file(&draft))
            .context("the sealed seed did not open again, so nothing was changed")?;
        fs::rename(&draft, &path)?;
        Ok(fs::File::open(path.parent().expect("a file has a folder"))?.sync_all()?)
    }

    /// Opens this copy of a host's folder as a recovery would, with nothing that a host has.
    pub fn check_copy(&self, recovery_key: &Path) -> Result<Keys> {
        // The package makes an empty `data_dir`, into which only its user may look.
        let has_no_folder = |it: fs::Metadata| it.nlink() == 2 || it.len() == 0;
        let has_store = match self.store_dir().try_exists() {
            Err(_) if fs::metadata(&self.data_dir).is_ok_and(has_no_folder) => false,
            found => found.context("cannot tell whether this machine is a host; use `sudo`")?,
        };
        ensure!(
            !has_store,
            "{} is on this machine; check the copy where it is kept, off the hosts",
            self.data_dir.display()
        );
        ensure!(self.unseal_with(recovery_key)?, "that is the hosts' key; give recovery.key");
        self.keys()
    }

    /// Stands for the seed and all imported keys. Only the check of a copy shows it.
    pub fn copy_code(&self) -> Result<String> {
        let imported = self.keys()?.imported_digest().map(hex::encode).unwrap_or_default();
        Ok(format!("copy-{}", hex::encode(&self.seed()?.derive(&format!("copy {imported}"))[..6])))
    }

    fn seed_file(&self) -> Result<String> {
        read_private("files.seed", &self.files.seed)
    }

    fn parse_seed(&self, text: &str) -> Result<Seed> {
        let (path, mut seed) = (self.files.seed.display(), Secret([0; 32]));
        hex::decode_to_slice(sealed::first_value(text), &mut seed.0)
            .map_err(|_| anyhow!("`files.seed`: {path} must hold 64 hex digits, or be sealed"))?;
        ensure!(
            seed.cluster_id() == self.cluster.id,
            "wrong seed: {path} belongs to cluster {}, but `cluster.id` is {}; \
             copy the seed from another host of this cluster",
            seed.cluster_id(),
            self.cluster.id
        );
        Ok(seed)
    }
}
