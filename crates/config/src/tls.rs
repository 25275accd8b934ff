//! A host's TLS identity, in the forms that its servers and clients take.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::callers::{CalledMachine, PresentMachines};
use crate::secrets::read_private;
use crate::{Config, MemberConfig, Members, Secret, names};

/// The cluster's authority, and this host's certificate and key.
///
/// The certificate names the host's address, the floating address, `cluster.api_names` and
/// `localhost`.
#[derive(Clone, Debug)]
pub struct Tls {
    /// The authority's certificate.
    pub ca_pem: String,
    /// This host's certificate.
    pub certificate_pem: String,
    /// This host's private key.
    pub key_pem: Secret<String>,
    /// Serves only the present hosts.
    pub mutual_server: Arc<ServerConfig>,
    /// Serves the arbiters too.
    pub members_server: Arc<ServerConfig>,
    /// Serves any machine that the authority has ever certified.
    pub certified_server: Arc<ServerConfig>,
    /// Trusts only the authority, and presents this host's certificate.
    pub mutual_client: Arc<ClientConfig>,
}

/// The time by which certificates are judged. A host with no battery starts in 1970, before its
/// certificate does, and must still reach the others.
#[derive(Debug)]
pub(crate) struct Calendar;

impl Calendar {
    /// The start of 2026.
    const EARLIEST: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(1_767_225_600));

    fn now() -> UnixTime {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        UnixTime::since_unix_epoch(since_1970).max(Self::EARLIEST)
    }
}

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(Self::now())
    }
}

impl MemberConfig {
    /// Reads this machine's TLS identity, and refuses another's.
    pub fn tls(&self) -> Result<Tls> {
        let (ca_pem, ca) = read_certificate("files.ca_certificate", &self.files.ca_certificate)?;
        let (certificate_pem, own) =
            read_certificate("files.certificate", &self.files.certificate)?;
        let key_pem = read_private("files.key", &self.files.key)?;
        let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes())
            .ok()
            .context("`files.key` does not hold a PEM private key")?;
        let address = self.seat().machine.address;
        ensure!(
            names::is_in(&own, &self.seat()),
            "`files.certificate` is not for {address}, the address of {}; is it another host's? \
             (`picket certify` issues one for a new address)",
            self.id
        );

        let mut roots = RootCertStore::empty();
        roots.add(ca).context("`files.ca_certificate`")?;
        let roots = Arc::new(roots);
        let provider = provider();
        let clients =
            WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        clients
            .verify_client_cert(&own, &[], Calendar::now())
            .context("`files.certificate` was not issued by `files.ca_certificate`")?;
        let server = |members| {
            let callers = PresentMachines {
                certified: clients.clone(),
                machines: self.machines.clone(),
                members,
            };
            let mut server =
                ServerConfig::builder_with_details(provider.clone(), Arc::new(Calendar))
                    .with_safe_default_protocol_versions()?
                    .with_client_cert_verifier(Arc::new(callers))
                    .with_single_cert(vec![own.clone()], key.clone_key())
                    .context("`files.key` is not the key of `files.certificate`")?;
            // A resumed session shows no certificate, and its machine may have been replaced since.
            server.session_storage = Arc::new(NoServerSessionStorage {});
            anyhow::Ok(Arc::new(server))
        };
        let mutual_server = server(Some(Members::THREE))?;
        let members_server = server(Some(Members::FIVE))?;
        let certified_server = server(None)?;
        let mut client = ClientConfig::builder_with_details(provider, Arc::new(Calendar))
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(self.verifier(ca_pem.as_bytes())?)
            .with_client_auth_cert(vec![own], key)?;
        client.resumption = Resumption::disabled();
        Ok(Tls {
            ca_pem,
            certificate_pem,
            key_pem: Secret(key_pem),
            mutual_server,
            members_server,
            certified_server,
            mutual_client: Arc::new(client),
        })
    }

    /// Accepts only the machine whose own address was called, on the word of the authority in `ca_pem`.
    pub fn verifier(&self, ca_pem: &[u8]) -> Result<Arc<dyn ServerCertVerifier>> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(ca_pem).context("`files.ca_certificate`")?)?;
        let certified =
            WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build()?;
        Ok(Arc::new(CalledMachine { certified, machines: self.machines.clone(), own: self.seat() }))
    }
}

impl Config {
    /// Reads this host's TLS identity, and refuses another host's.
    pub fn tls(&self) -> Result<Tls> {
        self.member().tls()
    }

    /// Refuses a certificate that the API's clients would reject at the floating address.
    pub fn check_floating_certificate(&self) -> Result<()> {
        let Some(ip) = self.cluster.floating_address.map(|at| at.ip) else { return Ok(()) };
        let (_, own) = read_certificate("files.certificate", &self.files.certificate)?;
        ensure!(
            names::has(&own, &ip.into())?,
            "`files.certificate` is not for {ip}, the floating address; `picket certify` issues \
             one that is"
        );
        Ok(())
    }
}

/// The ciphers of all the node's TLS.
#[allow(deprecated, reason = "ring lacks post-quantum key exchange")]
pub fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub(crate) fn read_certificate(
    key: &str,
    path: &Path,
) -> Result<(String, CertificateDer<'static>)> {
    let problem = || format!("`{key}`: cannot read a PEM certificate from {}", path.display());
    let pem = fs::read_to_string(path).with_context(problem)?;
    let der = CertificateDer::from_pem_slice(pem.as_bytes()).with_context(problem)?;
    Ok((pem, der))
}
