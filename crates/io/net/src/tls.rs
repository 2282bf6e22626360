//! Mutual TLS 1.3. Each side must present a certificate from the cluster's authority, issued for
//! the node that it claims to be.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime};

use emberfs_types::NodeId;
use rustls::client::{Resumption, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{
    ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection,
};
use yasna::{ASN1Error, ASN1ErrorKind, ASN1Result};

use crate::Credentials;
use crate::authority::certified_name;

/// Why credentials cannot be made or used.
#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    /// They cannot be made.
    #[error("cannot make a certificate: {0}")]
    Issue(#[from] rcgen::Error),
    /// A file does not hold what it should.
    #[error("the {0} is not in PEM form: {1}")]
    Pem(&'static str, pem::Error),
    /// The authority's certificate is of no use.
    #[error("the authority's certificate is unusable: {0}")]
    Authority(#[from] VerifierBuilderError),
    /// A certificate's dates cannot be read.
    #[error("a certificate's expiry cannot be read: {0}")]
    Expiry(#[from] ASN1Error),
    /// They are expired, from another authority, for another node, or not a pair.
    #[error("{0}")]
    Invalid(#[from] rustls::Error),
}

/// A node's credentials, ready for use.
#[derive(Clone)]
pub struct Tls {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    verifier: Arc<dyn ClientCertVerifier>,
    certificate: CertificateDer<'static>,
    expiry: SystemTime,
}

impl Tls {
    /// Parses credentials.
    pub fn new(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(credentials.authority.as_bytes()) {
            roots.add(authority.map_err(|error| CredentialsError::Pem("authority", error))?)?;
        }
        let roots = Arc::new(roots);
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())
            .map_err(|error| CredentialsError::Pem("certificate", error))?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes())
            .map_err(|error| CredentialsError::Pem("key", error))?;

        // Both ends are ours, so there is nothing to negotiate: take the cheapest cipher.
        let cipher_suites = vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256];
        let provider = Arc::new(CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() });
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key)?;
        // A resumed session would skip the check of the certificate's expiry.
        server.send_tls13_tickets = 0;
        client.resumption = Resumption::disabled();
        // A certificate is still valid during the second that it names.
        let expiry = not_after(&certificate)? + Duration::from_secs(1);
        Ok(Self { client: client.into(), server: server.into(), verifier, certificate, expiry })
    }

    /// When the node's certificate expires. From then on its peers refuse new connections.
    pub const fn expiry(&self) -> SystemTime {
        self.expiry
    }

    /// Checks these credentials as a peer would, so that a mistake shows at start.
    pub fn check(&self, cluster: &str, node: NodeId) -> Result<(), CredentialsError> {
        self.verifier.verify_client_cert(&self.certificate, &[], UnixTime::now())?;
        Ok(check_name(&self.certificate, cluster, node)?)
    }

    pub(crate) fn dial(&self, cluster: &str, peer: NodeId) -> Result<Connection, rustls::Error> {
        Ok(ClientConnection::new(self.client.clone(), server_name(cluster, peer)?)?.into())
    }

    pub(crate) fn accept(&self) -> Result<Connection, rustls::Error> {
        Ok(ServerConnection::new(self.server.clone())?.into())
    }
}

/// Reads `tbsCertificate.validity.notAfter` (RFC 5280, section 4.1), which rustls does not expose.
#[expect(clippy::redundant_closure_for_method_calls, reason = "the method is tied to one lifetime")]
fn not_after(certificate: &[u8]) -> ASN1Result<SystemTime> {
    let field = |sequence: &[u8], index| {
        let fields = yasna::parse_der(sequence, |it| it.collect_sequence_of(|it| it.read_der()))?;
        fields.into_iter().nth(index).ok_or_else(|| ASN1Error::new(ASN1ErrorKind::Invalid))
    };
    let not_after = field(&field(&field(certificate, 0)?, 4)?, 1)?;
    // Dates from 2050 on have the second form.
    yasna::parse_der(&not_after, |it| Ok(*it.read_utctime()?.datetime()))
        .or_else(|_| yasna::parse_der(&not_after, |it| Ok(*it.read_generalized_time()?.datetime())))
        .map(SystemTime::from)
}

/// Whether the certificate that the other end has shown names this node.
pub fn proves(session: &Connection, cluster: &str, node: NodeId) -> bool {
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    certificate.is_some_and(|certificate| check_name(certificate, cluster, node).is_ok())
}

fn check_name(
    certificate: &CertificateDer,
    cluster: &str,
    node: NodeId,
) -> Result<(), rustls::Error> {
    verify_server_name(&ParsedCertificate::try_from(certificate)?, &server_name(cluster, node)?)
}

fn server_name(cluster: &str, node: NodeId) -> Result<ServerName<'static>, rustls::Error> {
    let name = certified_name(cluster, node);
    name.try_into().map_err(|_| rustls::Error::UnsupportedNameType)
}

/// One connection's TLS state, which its reader shares with its send worker.
#[derive(Clone)]
pub struct Session(Arc<Mutex<rustls::Connection>>);

impl Session {
    /// How often to spin for the lock. It is held for microseconds, and sleeping would cost ten
    /// times that.
    const SPINS: u32 = 2000;

    pub fn new(connection: rustls::Connection) -> Self {
        Self(Arc::new(Mutex::new(connection)))
    }

    pub fn lock(&self) -> MutexGuard<'_, rustls::Connection> {
        let attempt = |_| self.0.try_lock().inspect_err(|_| std::hint::spin_loop()).ok();
        let held = (0..Self::SPINS).find_map(attempt);
        held.unwrap_or_else(|| self.0.lock().expect("a panic stops the node"))
    }
}
