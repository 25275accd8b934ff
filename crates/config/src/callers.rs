//! Who counts as a host or an arbiter. Certificates never expire, so the authority's word is not enough: a machine
//! that was replaced at another address still has one, and could take the lease unseen.

use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::Machines;
use crate::names::{is_host, is_of};

/// The methods that both of rustls's verifiers have, left to `self.certified`.
macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.certified.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.certified.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.certified.supported_verify_schemes()
        }
    };
}

/// Admits those whom the authority has certified for one of these machines.
#[derive(Debug)]
pub struct PresentMachines {
    pub certified: Arc<dyn ClientCertVerifier>,
    pub machines: Machines,
}

impl ClientCertVerifier for PresentMachines {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.certified.verify_client_cert(certificate, intermediates, now)?;
        require(self.machines.iter().any(|it| is_of(certificate, it) == Ok(true))).and(Ok(verified))
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.certified.root_hint_subjects()
    }

    delegate_signatures!();
}

/// Accepts a server only if the address that was called is its own.
#[derive(Debug)]
pub struct CalledMachine {
    pub certified: Arc<dyn ServerCertVerifier>,
    /// Any other address must be a host's.
    pub arbiters: Machines,
}

impl ServerCertVerifier for CalledMachine {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified =
            self.certified.verify_server_cert(certificate, intermediates, name, ocsp, now)?;
        let is_own = match (self.arbiters.iter().find(|it| it.address.server_name() == *name), name)
        {
            (Some(arbiter), _) => is_of(certificate, arbiter)?,
            (None, ServerName::IpAddress(ip)) => is_host(certificate, (*ip).into())?,
            (None, _) => return Err(CertificateError::NotValidForName.into()),
        };
        require(is_own).and(Ok(verified))
    }

    delegate_signatures!();
}

fn require(is_met: bool) -> Result<(), Error> {
    is_met.then_some(()).ok_or(CertificateError::ApplicationVerificationFailure.into())
}
