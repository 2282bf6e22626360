//! A cluster's certificate authority.
//!
//! A node's certificate has one name, `node-7.CLUSTER.emberfs`. That binds both the node's id and
//! its cluster to its key, in a form that any TLS library checks and any other authority can issue.

use std::collections::BTreeSet;
use std::time::SystemTime;

use emberfs_types::NodeId;
use pem::{EncodeConfig, LineEnding, Pem, encode_config};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType,
    ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, PublicKeyData,
    RevokedCertParams,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use time::{Duration, OffsetDateTime};
use x509_parser::parse_x509_certificate;

use crate::tls::parse_authorities;
use crate::{CredentialsError, Querier, Revocations, Serial, Tls};

const AUTHORITY_LIFE: Duration = Duration::days(20 * 365);
const NODE_LIFE: Duration = Duration::days(10 * 365);
/// A new certificate is good even on a machine whose clock is this far behind.
const BACKDATING: Duration = Duration::days(1);

/// What a node needs to prove who it is and to check its peers, in PEM.
#[derive(Clone)]
pub struct Credentials {
    /// The authority's certificate, or both of them while it is being rotated.
    pub authority: String,
    /// The node's certificate.
    pub certificate: String,
    /// The node's private key.
    pub key: String,
}

/// Issues and revokes the certificates of one cluster. Nodes never need it.
pub struct Authority {
    /// The oldest first. There are two while the authority is being rotated.
    signers: Vec<Signer>,
}

struct Signer {
    certificate: CertificateDer<'static>,
    key: KeyPair,
}

impl Authority {
    /// Makes a new authority.
    pub fn generate(cluster: &str) -> Result<Self, CredentialsError> {
        let mut authority = Self { signers: Vec::new() };
        authority.add_key(cluster)?;
        Ok(authority)
    }

    /// Takes up an authority that was saved with [`Self::certificate_pem`] and [`Self::key_pem`].
    /// A key without a certificate is ignored, so the two files need not be replaced at once.
    pub fn load(certificate_pem: &str, key_pem: &str) -> Result<Self, CredentialsError> {
        let with_key = |certificate: CertificateDer<'static>| {
            let public = parse_x509_certificate(&certificate)?.1.public_key().raw.to_vec();
            let keys = PrivateKeyDer::pem_slice_iter(key_pem.as_bytes()).map_while(Result::ok);
            let mut keys = keys.flat_map(|key| KeyPair::try_from(&key));
            let key = keys.find(|key| key.subject_public_key_info() == public);
            Ok(Signer { certificate, key: key.ok_or(CredentialsError::NoKey)? })
        };
        let signers = parse_authorities(certificate_pem)?.into_iter().map(with_key);
        Ok(Self { signers: signers.collect::<Result<_, CredentialsError>>()? })
    }

    /// Begins a rotation. The new key issues all further certificates.
    pub fn add_key(&mut self, cluster: &str) -> Result<(), CredentialsError> {
        let key = KeyPair::generate()?;
        let certificate = authority_params(cluster).self_signed(&key)?.der().clone();
        self.signers.push(Signer { certificate, key });
        Ok(())
    }

    /// Ends a rotation, by discarding every key but the newest.
    pub fn retire_old_keys(&mut self) {
        self.signers.drain(..self.signers.len() - 1);
    }

    /// The serial numbers of the authority's own certificates, the oldest first.
    pub fn serials(&self) -> Vec<Serial> {
        self.signers.iter().flat_map(|signer| Serial::of(&signer.certificate)).collect()
    }

    /// The certificates that every node is to trust.
    pub fn certificate_pem(&self) -> String {
        let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
        let encode =
            |it: &Signer| encode_config(&Pem::new("CERTIFICATE", &*it.certificate), config);
        self.signers.iter().map(encode).collect()
    }

    /// The private keys: whoever has one can add nodes.
    pub fn key_pem(&self) -> String {
        self.signers.iter().map(|signer| signer.key.serialize_pem()).collect()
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
        self.issue_by(self.newest(), cluster, node, random_serial(), expiry.into())
    }

    /// An identity for a command's queries. The oldest key certifies it, since every node trusts that.
    pub fn querier(&self, cluster: &str) -> Result<Querier, CredentialsError> {
        let tls = Tls::new(&self.issue_probe(cluster, None)?)?;
        Ok(Querier { cluster: cluster.into(), node: NodeId(0), tls: Some(tls) })
    }

    /// A short-lived certificate of no node, which has no user in etcd. With the serial number of
    /// a revoked certificate, it shows whether a server has the revocation.
    pub fn issue_probe(
        &self,
        cluster: &str,
        serial: Option<Serial>,
    ) -> Result<Credentials, CredentialsError> {
        let (serial, expiry) =
            (serial.unwrap_or_else(random_serial), OffsetDateTime::now_utc() + BACKDATING);
        self.issue_by(&self.signers[0], cluster, NodeId(0), serial, expiry)
    }

    /// Signs a list that replaces the one with the number `previous`.
    pub fn sign_revocations(
        &self,
        cluster: &str,
        previous: u64,
        serials: &BTreeSet<Serial>,
    ) -> Result<String, CredentialsError> {
        let now = OffsetDateTime::now_utc();
        let revoked = |serial: &Serial| RevokedCertParams {
            serial_number: serial.0.into(),
            revocation_time: now,
            reason_code: None,
            invalidity_date: None,
        };
        // With the time in it, the number rises even if the authority was restored from a backup.
        let number = previous.saturating_add(1).max(now.unix_timestamp().unsigned_abs());
        let list = CertificateRevocationListParams {
            this_update: now - BACKDATING,
            next_update: now + AUTHORITY_LIFE,
            crl_number: number.into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(revoked).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let sign = |it: &Signer| list.signed_by(&Issuer::new(authority_params(cluster), &it.key));
        self.signers.iter().map(|signer| Ok(sign(signer)?.pem()?)).collect()
    }

    /// Reads a list that the newest key has signed. An older key may have been stolen.
    pub fn verify_revocations(&self, pem: &[u8]) -> Revocations {
        Revocations::verify(pem, std::slice::from_ref(&self.newest().certificate))
    }

    fn newest(&self) -> &Signer {
        self.signers.last().expect("an authority has a key")
    }

    fn issue_by(
        &self,
        signer: &Signer,
        cluster: &str,
        node: NodeId,
        serial: Serial,
        expiry: OffsetDateTime,
    ) -> Result<Credentials, CredentialsError> {
        let mut params = CertificateParams::new([certified_name(cluster, node)])?;
        params.serial_number = Some(serial.0.into());
        params.distinguished_name.push(DnType::CommonName, etcd_user(node, serial));
        params.not_before = OffsetDateTime::now_utc() - BACKDATING;
        params.not_after = expiry;
        params.use_authority_key_identifier_extension = true;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate()?;
        let issuer = Issuer::new(authority_params(cluster), &signer.key);
        Ok(Credentials {
            authority: self.certificate_pem(),
            certificate: params.signed_by(&key, &issuer)?.pem(),
            key: key.serialize_pem(),
        })
    }
}

/// A certificate's common name, which etcd takes as the name of a user. Each certificate has its
/// own, so that deleting the user shuts out that certificate and no other.
pub fn etcd_user(node: NodeId, serial: Serial) -> String {
    format!("emberfs-node-{node}-{serial}")
}

fn random_serial() -> Serial {
    Serial(rand::random_range(1..1 << 63))
}

/// The name that a node's certificate must bear.
pub fn certified_name(cluster: &str, node: NodeId) -> String {
    format!("node-{node}.{}.emberfs", emberfs_types::ClusterId::unqualified(cluster))
}

fn authority_params(cluster: &str) -> CertificateParams {
    let now = OffsetDateTime::now_utc();
    let mut params = CertificateParams::default();
    let name = emberfs_types::ClusterId::unqualified(cluster);
    params.distinguished_name.push(DnType::CommonName, format!("{name}.emberfs"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params.serial_number = Some(random_serial().0.into());
    params.not_before = now - BACKDATING;
    params.not_after = now + AUTHORITY_LIFE;
    params
}

#[test]
#[should_panic(expected = "etcd would refuse the list")]
fn known_bug_the_revocations_of_twenty_renewals_of_a_fleet_do_not_fit_in_etcd() {
    let mut authority = Authority::generate("mail").unwrap();
    authority.add_key("mail").unwrap();
    let serials = (0..20 * 1200).map(|_| random_serial()).collect();
    let list = authority.sign_revocations("mail", 0, &serials).unwrap();
    assert!(list.len() < 3 << 19, "etcd would refuse the list of {} bytes", list.len());
}
