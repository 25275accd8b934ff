//! Who counts as a host or an arbiter. Certificates never expire, so the authority's word is not enough: a machine
//! that was replaced at another address still has one, and could take the lease unseen.

use std::sync::Arc;

use picket_kv::{Members, Seat};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::Machines;
use crate::names::{is_host, is_in, is_of};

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

/// Admits those whom the authority has certified for the present machine of one of these members, or
/// with none given, for any machine.
#[derive(Debug)]
pub struct PresentMachines {
    pub certified: Arc<dyn ClientCertVerifier>,
    pub machines: Machines,
    pub members: Option<Members>,
}

impl ClientCertVerifier for PresentMachines {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let verified = self.certified.verify_client_cert(certificate, intermediates, now)?;
        let has_it =
            |all: Members| self.machines.holder_of(certificate).is_some_and(|id| all.contains(id));
        require(self.members.is_none_or(has_it)).and(Ok(verified))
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
    pub machines: Machines,
    /// The roster may not have it yet.
    pub own: Seat,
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
        let verify = |name: &_| {
            self.certified.verify_server_cert(certificate, intermediates, name, ocsp, now)
        };
        let roster = self.machines.roster();
        let is_called = |Seat { machine, .. }: &&Seat| {
            machine.address.server_name() == *name
                || self.machines.ip_of(&machine.address).is_some_and(|ip| *name == ip.into())
        };
        let called = Vec::from_iter(roster.seats.iter().chain([&self.own]).filter(is_called));
        // A file does not say which of a seat's machines is at an address.
        let has_it = |seat: &&&Seat| match roster.voters.version {
            0 => is_of(certificate, &seat.machine) == Ok(true),
            _ => is_in(certificate, seat),
        };
        match (called.iter().find(has_it), name) {
            (Some(seat), _) => verify(&seat.machine.address.server_name()),
            (None, ServerName::IpAddress(ip)) if called.is_empty() => {
                let verified = verify(name)?;
                require(is_host(certificate, (*ip).into())?).and(Ok(verified))
            }
            (None, _) => {
                verify(name).and(Err(CertificateError::ApplicationVerificationFailure.into()))
            }
        }
    }

    delegate_signatures!();
}

fn require(is_met: bool) -> Result<(), Error> {
    is_met.then_some(()).ok_or(CertificateError::ApplicationVerificationFailure.into())
}
