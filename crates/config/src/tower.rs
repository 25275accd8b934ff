//! A tower's folder of settings, and the TLS between it and the hosts.
//!
//! The cluster's authority has no say here, since it also vouches for arbiters. The hosts show a key
//! that derives from the seed, and the tower one whose certificate is in the log.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use picket_kv::{Address, Endpoint};
use rcgen::{CertificateParams, DnType, KeyPair, PKCS_ED25519};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce};
use ring::hkdf;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, PrivatePkcs8KeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::file::{self, Document};
use crate::init::{quoted, split_chain_credentials, write_private};
use crate::secrets::read_private;
use crate::tls::{Calendar, provider, read_certificate};
use crate::volume::Volumes;
use crate::{ChainEndpoint, Config, FORMAT, Network, check, sealed};

/// Where the Debian package looks for the file.
pub const DEFAULT_PATH: &str = "/etc/picket/tower.toml";
const FILE: &str = "tower.toml";
const CERTIFICATE: &str = "tower.crt";
const KEY: &str = "tower.key";
const HOSTS_CERTIFICATE: &str = "hosts.crt";
/// What comes before an Ed25519 secret in PKCS #8 (RFC 8410).
const ED25519_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

/// Write a new tower's folder, and enrol it
#[derive(Clone, clap::Args)]
pub struct Args {
    /// The address or DNS name of the tower's machine, which is neither a host nor an arbiter
    pub address: Address,
    /// The only address that its penalties will ever pay. Choose a cold one
    #[arg(long, value_name = "ADDRESS")]
    pub pay_to: String,
    /// The tower's own bitcoind, as http://user:password@IP:PORT; repeat for more. `-` reads them from standard input
    #[arg(long, value_name = "URL", required = true, env = "PICKET_CHAIN", hide_env_values = true)]
    pub chain: Vec<String>,
    /// The certificates, in PEM, that vouch for a --chain that starts with https://
    #[arg(long, value_name = "FILE")]
    pub chain_ca: Option<PathBuf>,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    pub out: PathBuf,
    /// The port at which the hosts call it
    #[arg(long, default_value_t = 9741, value_parser = clap::value_parser!(u16).range(1..))]
    pub port: u16,
    /// Its data folder. A relative path starts from its tower.toml
    #[arg(long, value_name = "PATH", default_value = "/var/lib/picket")]
    pub data_dir: String,
    /// Seal its secret, as on mainnet. The key goes beside the folder, to be given as a systemd credential
    #[arg(long)]
    pub seal: bool,
    /// The same, but the tower gets the key from this program, which prints it
    #[arg(long, value_name = "PROGRAM")]
    pub unseal_command: Option<String>,
}

/// A tower, as the log has it. Whoever has its key is given a secret that can steal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolment {
    /// Its machine.
    pub address: Address,
    /// Where it listens there.
    pub port: u16,
    /// In PEM.
    pub certificate: String,
    /// The address that it must say that it pays.
    pub pay_to: String,
}

/// A `tower.toml` that has been checked. Paths are absolute.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TowerConfig {
    #[serde(rename = "format")]
    _format: IgnoredAny,
    /// The Bitcoin network.
    pub network: Network,
    /// Where it serves the hosts.
    pub listen: SocketAddr,
    pay_to: String,
    /// Holds `tower/`.
    pub data_dir: PathBuf,
    /// Its sources.
    pub chain: Vec<ChainEndpoint>,
    #[serde(default)]
    files: Files,
    #[serde(skip)]
    path: PathBuf,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Files {
    unseal_command: Vec<String>,
}

/// Encrypts the records of a tower that is sealed.
pub struct DiskKey(hkdf::Prk);

impl DiskKey {
    const SALT_BYTES: usize = 16;

    /// Each record has a key of its own, so the nonce need not differ.
    fn of_record(&self, salt: &[u8]) -> (LessSafeKey, Nonce) {
        let info = [salt];
        let key = self.0.expand(&info, &CHACHA20_POLY1305).expect("a key is short");
        (LessSafeKey::new(key.into()), Nonce::assume_unique_for_key([0; 12]))
    }

    /// The stored form of `record`.
    pub fn encrypt(&self, mut record: Vec<u8>) -> Vec<u8> {
        let salt: [u8; Self::SALT_BYTES] = rand::random();
        let (key, nonce) = self.of_record(&salt);
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut record).expect("a record is short");
        [&salt[..], &record].concat()
    }

    /// `None` if it is damaged, or was written with another key.
    pub fn decrypt(&self, mut stored: Vec<u8>) -> Option<Vec<u8>> {
        let (salt, record) = stored.split_at_mut_checked(Self::SALT_BYTES)?;
        let (key, nonce) = self.of_record(salt);
        Some(key.open_in_place(nonce, Aad::empty(), record).ok()?.to_vec())
    }
}

impl Args {
    /// The file for the key that opens the tower's own, if that is sealed. It is not in the folder,
    /// all of which goes on the tower's disk.
    pub fn unseal_key(&self, network: Network) -> Option<PathBuf> {
        let seals = self.seal || self.unseal_command.is_some() || network == Network::Mainnet;
        let folder = std::path::absolute(&self.out).unwrap_or_else(|_| self.out.clone());
        seals.then(|| folder.with_added_extension("unseal.key"))
    }

    /// Writes the folder for the hosts that show `hosts_certificate`. One that these very flags have
    /// written is kept, so that an enrolment can be asked for again.
    pub fn write(&self, network: Network, hosts_certificate: &str) -> Result<Enrolment> {
        let pay_to = parse_address("--pay-to", &self.pay_to, network)?.to_string();
        let (chain, mut files) = split_chain_credentials(&self.chain, self.chain_ca.as_deref())?;
        let command = self.unseal_command.iter().map(|it| quoted(it));
        let table =
            String::from_iter(command.map(|it| format!("[files]\nunseal_command = [{it}]\n")));
        let ip = match self.address {
            Address::Ip(ip) => ip,
            Address::Name(_) => Ipv4Addr::UNSPECIFIED.into(),
        };
        let settings = format!(
            include_str!("tower.template.toml"),
            format = FORMAT,
            network = network,
            address = self.address,
            listen = SocketAddr::new(ip, self.port),
            pay_to = pay_to,
            data_dir = quoted(&self.data_dir),
            chain = chain + &table,
        );
        let path = std::path::absolute(self.out.join(FILE))?;
        Document::new(settings.as_bytes(), &path)
            .and_then(|document| TowerConfig::parse(&document))
            .context("these flags give an invalid configuration")?;
        files.push((HOSTS_CERTIFICATE.into(), hosts_certificate.into()));
        files.push((FILE.into(), settings));

        let read = |name: &Path| std::fs::read_to_string(self.out.join(name));
        let unseal_key = self.unseal_key(network);
        if self.out.read_dir().is_ok_and(|mut entries| entries.next().is_some()) {
            ensure!(
                files.iter().all(|(name, text)| read(name).is_ok_and(|it| it == *text))
                    && read(KEY.as_ref())
                        .is_ok_and(|it| sealed::is_sealed(&it) == unseal_key.is_some()),
                "{} is not empty, and these flags did not write it; give another --out",
                self.out.display()
            );
        } else {
            let key = KeyPair::generate()?;
            let certificate = self_signed("Picket tower", vec![self.address.to_string()], &key)?;
            let key = match unseal_key {
                Some(path) => sealed::close_with_new_key(&key.serialize_pem(), &path)?,
                None => key.serialize_pem(),
            };
            let own = [(KEY.into(), key), (CERTIFICATE.into(), certificate)];
            for (name, text) in own.into_iter().chain(files) {
                write_private(&self.out.join(name), text)?;
            }
        }
        let (certificate, _) = read_certificate(CERTIFICATE, &self.out.join(CERTIFICATE))?;
        Ok(Enrolment { address: self.address.clone(), port: self.port, certificate, pay_to })
    }
}

impl TowerConfig {
    /// Reads and checks a file.
    pub fn load(path: &Path) -> Result<TowerConfig> {
        ensure!(
            path.try_exists().unwrap_or(true),
            "there is no {} (`picket tower add` writes it; --config names it)",
            path.display()
        );
        file::load(path, Self::parse)
    }

    fn parse(document: &Document) -> Result<TowerConfig> {
        ensure!(
            !document.is_arbiters,
            "this is an arbiter's file, and no tower runs on an arbiter"
        );
        let mut config: TowerConfig = document.deserialize()?;
        parse_address("`pay_to`", &config.pay_to, config.network)?;
        check::chain(&config.chain)?;
        let TowerConfig { chain, data_dir, .. } = &mut config;
        let files =
            chain.iter_mut().flat_map(|it| it.credentials_file.iter_mut().chain(&mut it.ca_file));
        document.resolve(files.chain([data_dir]))?;
        config.path = document.path.into();
        Ok(config)
    }

    /// The only address that it pays.
    pub fn pay_to(&self) -> bitcoin::Address {
        parse_address("`pay_to`", &self.pay_to, self.network).expect("it has been checked")
    }

    /// The folder of its records, once that is on the volume that it last had.
    pub fn await_folder(&self) -> PathBuf {
        let folder = self.data_dir.join("tower");
        Volumes(&self.path).await_volume(&folder);
        folder
    }

    /// Fails on a machine that has a member's settings or data.
    pub fn ensure_alone(&self) -> Result<()> {
        let signs = [self.path.with_file_name("picket.toml"), self.data_dir.join("store")];
        match signs.iter().find(|it| it.exists()) {
            Some(sign) => bail!(
                "this machine has {}, so it is an arbiter or a host; a tower needs one of its own",
                sign.display()
            ),
            None => Ok(()),
        }
    }

    /// The TLS that serves only those who have the node's seed, and the key of its disk if it is sealed.
    pub fn unseal(&self) -> Result<(Arc<ServerConfig>, Option<DiskKey>)> {
        let text = read_private(KEY, &self.path.with_file_name(KEY))?;
        if !sealed::is_sealed(&text) {
            return Ok((self.tls(&text)?, None));
        }
        let given = sealed::given_key(&self.files.unseal_command, &self.path);
        let key =
            given.and_then(|it| sealed::open(&text, &it)).context("cannot unseal tower.key")?;
        let for_disk =
            hkdf::Salt::new(hkdf::HKDF_SHA256, b"picket tower disk").extract(key.as_bytes());
        Ok((self.tls(&key)?, Some(DiskKey(for_disk))))
    }

    fn tls(&self, key: &str) -> Result<Arc<ServerConfig>> {
        let read = |name| read_certificate(name, &self.path.with_file_name(name));
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).ok();
        let hosts = Arc::new(only(&read(HOSTS_CERTIFICATE)?.0).context(HOSTS_CERTIFICATE)?);
        let hosts = WebPkiClientVerifier::builder_with_provider(hosts, provider()).build()?;
        let server = ServerConfig::builder_with_details(provider(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(hosts)
            .with_single_cert(vec![read(CERTIFICATE)?.1], key.context("tower.key has no PEM key")?)
            .context("tower.key is not the key of tower.crt")?;
        Ok(Arc::new(server))
    }
}

impl Enrolment {
    /// Where the hosts call it, which is also its name.
    pub fn endpoint(&self) -> Endpoint {
        Endpoint { address: self.address.clone(), port: self.port }
    }

    /// Stands for its certificate.
    pub fn fingerprint(&self) -> String {
        let digest = ring::digest::digest(&ring::digest::SHA256, self.certificate.as_bytes());
        hex::encode(&digest.as_ref()[..16])
    }

    /// The TLS with which a host of `config` calls it, and nobody else.
    pub fn tls(&self, config: &Config) -> Result<ClientConfig> {
        let (certificate, key) = hosts_identity(config)?;
        let certificate = CertificateDer::from_pem_slice(certificate.as_bytes())?;
        Ok(ClientConfig::builder_with_details(provider(), Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .with_root_certificates(only(&self.certificate).context("the tower's certificate")?)
            .with_client_auth_cert(vec![certificate], key.into())?)
    }
}

/// Fails if `address` is the cluster's, or that of one of its machines. It blocks to look up a name.
pub fn ensure_apart(address: &Address, config: &Config) -> Result<()> {
    let found = (address.to_string(), 0).to_socket_addrs().into_iter().flatten();
    let ips: Vec<IpAddr> = found.map(|it| it.ip().to_canonical()).collect();
    let routed = config.entry.as_ref().and_then(|entry| entry.address).map(IpAddr::from);
    let mut shared = config.cluster.floating_address.map(|it| it.ip).into_iter().chain(routed);
    ensure!(
        !shared.any(|ip| ips.contains(&ip)),
        "{address} is the cluster's own address, and a tower needs a machine of its own"
    );
    let machines = config.cluster.machines();
    for machine in machines.iter() {
        let is_there = machines.ip_of(&machine.address).is_some_and(|ip| ips.contains(&ip));
        ensure!(
            machine.address != *address && !is_there,
            "{address} is {}, and a tower needs a machine of its own",
            machine.id
        );
    }
    Ok(())
}

/// What every host shows a tower, in PEM. It is the same for as long as the seed is.
pub fn hosts_certificate(config: &Config) -> Result<String> {
    Ok(hosts_identity(config)?.0)
}

fn hosts_identity(config: &Config) -> Result<(String, PrivatePkcs8KeyDer<'static>)> {
    let der = PrivatePkcs8KeyDer::from([ED25519_PREFIX, &config.seed()?.derive("towers")].concat());
    let key = KeyPair::from_pkcs8_der_and_sign_algo(&der, &PKCS_ED25519)?;
    Ok((self_signed("Picket hosts", Vec::new(), &key)?, der))
}

fn self_signed(subject: &str, names: Vec<String>, key: &KeyPair) -> Result<String> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    Ok(params.self_signed(key)?.pem())
}

fn only(certificate: &str) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(certificate.as_bytes())?)?;
    Ok(roots)
}

fn parse_address(name: &str, text: &str, network: Network) -> Result<bitcoin::Address> {
    let parsed = text.trim().parse::<bitcoin::Address<_>>().ok();
    let parsed = parsed.and_then(|it| it.require_network(network.bitcoin()).ok());
    // Any miner could take what is paid to a kind of address that has no rules yet.
    let is_known = |it: &bitcoin::Address| it.address_type() != Some(bitcoin::AddressType::P2a);
    let parsed = parsed.filter(|it| it.address_type().is_some() && is_known(it));
    parsed.with_context(|| format!("{name}: {text:?} is not a wallet's address on {network}"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::init;

    #[test]
    fn no_address_of_a_host_an_arbiter_or_the_cluster_is_a_towers() {
        let (folder, at) = (tempfile::tempdir().unwrap(), |last| IpAddr::from([127, 0, 0, last]));
        let args = init::Args {
            arbiters: vec![at(4).into(), at(5).into()],
            floating_address: Some("127.0.0.6/24".parse().unwrap()),
            no_floating_address: false,
            ..init::Args::regtest(folder.path(), [1, 2, 3].map(at), "http://127.0.0.1:1")
        };
        let [config, ..] = init::write(&args).unwrap();
        let is_apart = |last| ensure_apart(&at(last).into(), &config).is_ok();
        assert_eq!([2, 5, 6, 7].map(is_apart), [false, false, false, true]);
        assert!(ensure_apart(&"localhost".parse().unwrap(), &config).is_err());
    }
}
