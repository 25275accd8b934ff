//! The cluster's own certificate authority.

use anyhow::Result;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, KeyUsagePurpose};

use crate::MemberId;

/// A certificate and its private key, as PEM.
pub(crate) struct Identity {
    pub certificate: String,
    pub key: String,
}

/// Signs the machines' certificates. They never expire: an expiry would stop all of them at once.
pub(crate) struct Authority {
    params: CertificateParams,
    key: KeyPair,
}

impl Authority {
    pub fn generate(cluster_id: &str) -> Result<Authority> {
        Ok(Self::with_key(cluster_id, KeyPair::generate()?))
    }

    pub fn from_key(cluster_id: &str, pem: &str) -> Result<Authority> {
        Ok(Self::with_key(cluster_id, KeyPair::from_pem(pem)?))
    }

    fn with_key(cluster_id: &str, key: KeyPair) -> Authority {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, format!("Picket cluster {cluster_id}"));
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        Authority { params, key }
    }

    pub fn identity(&self) -> Result<Identity> {
        let certificate = self.params.self_signed(&self.key)?.pem();
        Ok(Identity { certificate, key: self.key.serialize_pem() })
    }

    pub fn issue(&self, id: MemberId, names: Vec<String>) -> Result<Identity> {
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, id.to_string());
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = vec![ServerAuth, ClientAuth];
        params.use_authority_key_identifier_extension = true;
        let key = KeyPair::generate()?;
        let certificate = params.signed_by(&key, &Issuer::from_params(&self.params, &self.key))?;
        Ok(Identity { certificate: certificate.pem(), key: key.serialize_pem() })
    }
}
