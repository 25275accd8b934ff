//! Secrets: each in its own file that other users cannot read, and never printed.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use picket_channel::Keys;
use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Deserialize;

use crate::{ChainEndpoint, Config};

/// An orchestrator keeps a secret as root's, and lends it to the service's group. No usual umask gives this mode.
const MOUNTED_MODE: u32 = 0o440;

/// A value that `Debug` hides.
#[derive(Clone)]
pub struct Secret<T>(pub(crate) T);

impl<T> Secret<T> {
    /// The value. Do not log it.
    pub fn expose(&self) -> &T {
        &self.0
    }
}

impl<T> fmt::Debug for Secret<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("<secret>")
    }
}

/// The 32 bytes from which every key of the node derives.
pub type Seed = Secret<[u8; 32]>;

impl Seed {
    /// An independent key for the named purpose.
    pub fn derive(&self, purpose: &str) -> [u8; 32] {
        let hash = digest(&SHA256, &[&self.0, b"picket/".as_slice(), purpose.as_bytes()].concat());
        hash.as_ref().try_into().expect("SHA-256 gives 32 bytes")
    }

    /// The key under which the log's batches are encrypted.
    pub fn log_key(&self) -> [u8; 32] {
        self.derive("log")
    }

    pub(crate) fn cluster_id(&self) -> String {
        hex::encode(&self.derive("cluster id")[..8])
    }
}

/// What has been unsealed or decrypted.
#[derive(Debug, Default)]
pub struct Opened {
    pub(crate) seed: OnceLock<Seed>,
    pub(crate) keys: OnceLock<Secret<Keys>>,
}

/// `[files]`.
#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Files {
    /// The seed, sealed or in hex.
    pub seed: PathBuf,
    /// A program and its arguments. It prints the key that opens a sealed seed.
    pub unseal_command: Vec<String>,
    /// The keys of the node that moved in, encrypted under the seed.
    pub imported_keys: PathBuf,
    /// The cluster's certificate authority.
    pub ca_certificate: PathBuf,
    /// This host's certificate, for serving and as a client.
    pub certificate: PathBuf,
    /// That certificate's private key.
    pub key: PathBuf,
    /// The API token that may do anything.
    pub admin_token: PathBuf,
    /// The API token that may only read.
    pub readonly_token: PathBuf,
}

impl Default for Files {
    fn default() -> Self {
        Files {
            seed: "seed".into(),
            unseal_command: Vec::new(),
            imported_keys: "imported.keys".into(),
            ca_certificate: "ca.crt".into(),
            certificate: "host.crt".into(),
            key: "host.key".into(),
            admin_token: "admin.token".into(),
            readonly_token: "readonly.token".into(),
        }
    }
}

impl Files {
    pub(crate) fn paths_mut(&mut self) -> [&mut PathBuf; 7] {
        let Files {
            seed,
            imported_keys,
            ca_certificate,
            certificate,
            key,
            admin_token,
            readonly_token,
            unseal_command: _,
        } = self;
        [seed, imported_keys, ca_certificate, certificate, key, admin_token, readonly_token]
    }
}

impl Config {
    /// Reads the admin token: the file's text, less surrounding white space.
    pub fn admin_token(&self) -> Result<Secret<String>> {
        read_token("files.admin_token", &self.files.admin_token)
    }

    /// Reads the read-only token: the file's text, less surrounding white space.
    pub fn readonly_token(&self) -> Result<Secret<String>> {
        read_token("files.readonly_token", &self.files.readonly_token)
    }

    /// The token that may also set fees, if `picket token rotate fees` has made one here.
    pub fn fees_token(&self) -> Result<Secret<String>> {
        read_token("the fees token", &self.fees_token_path())
    }

    /// Where that is kept: beside the admin token.
    pub fn fees_token_path(&self) -> PathBuf {
        self.files.admin_token.with_file_name("fees.token")
    }
}

impl ChainEndpoint {
    /// The files that it names.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.credentials_file.iter().chain(&self.ca_file)
    }

    /// Reads the only certificates that may vouch for it, if it has a `ca_file`.
    pub fn authorities(&self) -> Result<Option<Vec<CertificateDer<'static>>>> {
        self.ca_file.as_deref().map(|path| read_authorities("`chain.ca_file`", path)).transpose()
    }

    /// Reads `user:password`. bitcoind writes a new cookie at each start, so read again after a refusal.
    pub fn credentials(&self) -> Result<Option<Secret<String>>> {
        let Some(path) = &self.credentials_file else { return Ok(None) };
        // bitcoind runs as another user, and shares its cookie through a group.
        let text = read_guarded("chain.credentials_file", path, 0o640)?;
        ensure!(
            text.contains(':'),
            "`chain.credentials_file`: {} must hold `user:password`",
            path.display()
        );
        Ok(Some(Secret(text)))
    }
}

pub(crate) fn read_authorities(key: &str, path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let certificates = read.with_context(|| format!("{key}: cannot read {}", path.display()))?;
    ensure!(!certificates.is_empty(), "{key}: {} holds no certificate in PEM", path.display());
    Ok(certificates)
}

fn read_token(key: &str, path: &Path) -> Result<Secret<String>> {
    let token = read_private(key, path)?;
    ensure!(token.len() >= 32, "`{key}`: {} must hold at least 32 characters", path.display());
    Ok(Secret(token))
}

/// Reads the secret that setting `key` names, unless other users could read it too.
pub(crate) fn read_private(key: &str, path: &Path) -> Result<String> {
    read_guarded(key, path, 0o600)
}

fn read_guarded(key: &str, path: &Path, widest_mode: u32) -> Result<String> {
    let unreadable = || format!("`{key}`: cannot read {}", path.display());
    let mut file = File::open(path).with_context(unreadable)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o077 & !widest_mode == 0 || mode == MOUNTED_MODE,
        "`{key}`: {0} has mode {mode:04o}, which lets other users at it; run \
         `chmod {widest_mode:o} {0}`, or have it mounted with mode {MOUNTED_MODE:04o}",
        path.display()
    );
    let mut text = String::new();
    file.read_to_string(&mut text).with_context(unreadable)?;
    Ok(text.trim_start_matches('\u{feff}').trim().to_owned())
}
