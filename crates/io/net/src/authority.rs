//! A cluster's certificate authority.
//!
//! A node's certificate has one name, `node-7.CLUSTER.emberfs`. That binds both the node's id and
//! its cluster to its key, in a form that any TLS library checks and any other authority can issue.

use std::time::SystemTime;

use emberfs_types::NodeId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::CredentialsError;

const AUTHORITY_LIFE: Duration = Duration::days(20 * 365);
const NODE_LIFE: Duration = Duration::days(10 * 365);
/// A new certificate is good even on a machine whose clock is this far behind.
const BACKDATING: Duration = Duration::days(1);

/// What a node needs to prove who it is and to check its peers, in PEM.
#[derive(Clone)]
pub struct Credentials {
    /// The authority's certificate.
    pub authority: String,
    /// The node's certificate.
    pub certificate: String,
    /// The node's private key.
    pub key: String,
}

/// Issues the certificates of one cluster. Nodes never need it.
pub struct Authority {
    certificate: String,
    key: KeyPair,
}

impl Authority {
    /// Makes a new authority.
    pub fn generate(cluster: &str) -> Result<Self, CredentialsError> {
        let key = KeyPair::generate()?;
        let certificate = authority_params(cluster).self_signed(&key)?.pem();
        Ok(Self { certificate, key })
    }

    /// Takes up an authority that was saved with [`Self::certificate_pem`] and [`Self::key_pem`].
    pub fn load(certificate_pem: &str, key_pem: &str) -> Result<Self, CredentialsError> {
        Ok(Self { certificate: certificate_pem.into(), key: KeyPair::from_pem(key_pem)? })
    }

    /// The certificate that every node is to trust.
    pub fn certificate_pem(&self) -> &str {
        &self.certificate
    }

    /// The private key: whoever has it can add nodes.
    pub fn key_pem(&self) -> String {
        self.key.serialize_pem()
    }

    /// Makes a key and a certificate for a node of the cluster that this authority was made for.
    pub fn issue(&self, cluster: &str, node: NodeId) -> Result<Credentials, CredentialsError> {
        self.issue_until(cluster, node, (OffsetDateTime::now_utc() + NODE_LIFE).into())
    }

    /// As [`Self::issue`], with a certificate that ends at `expiry`.
    pub fn issue_until(
        &self,
        cluster: &str,
        node: NodeId,
        expiry: SystemTime,
    ) -> Result<Credentials, CredentialsError> {
        let name = certified_name(cluster, node);
        let mut params = CertificateParams::new([name.clone()])?;
        params.distinguished_name.push(DnType::CommonName, name);
        params.not_before = OffsetDateTime::now_utc() - BACKDATING;
        params.not_after = expiry.into();
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let issuer = Issuer::new(authority_params(cluster), &self.key);
        Ok(Credentials {
            authority: self.certificate.clone(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// The name that a node's certificate must bear.
pub fn certified_name(cluster: &str, node: NodeId) -> String {
    format!("node-{node}.{cluster}.emberfs")
}

fn authority_params(cluster: &str) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("{cluster}.emberfs"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.not_before = now - BACKDATING;
    params.not_after = now + AUTHORITY_LIFE;
    params
}
