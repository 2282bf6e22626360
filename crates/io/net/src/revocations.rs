//! The list of revoked certificates: an X.509 CRL (RFC 5280, section 5), in PEM.
//!
//! Only the authority can sign a list, and each has a higher number than the last. So whoever
//! carries a list need not be trusted: a node keeps the highest that it has verified. While the
//! authority is being rotated, the text holds the same list twice, signed by each key.
//!
//! An authority that was restored from a backup can sign a list that lacks earlier revocations. A
//! text may then hold several lists, and revokes what any of them does.

use std::collections::BTreeSet;
use std::fmt;

use pem::{EncodeConfig, LineEnding, Pem, encode_many_config};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::{ParsedExtension, X509Extension};
use x509_parser::num_bigint::BigUint;
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use crate::CredentialsError;

/// The low 63 bits of a certificate's serial number, which is all of those that we issue.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub(crate) u64);

impl Serial {
    pub(crate) fn of(certificate: &[u8]) -> Result<Self, CredentialsError> {
        Ok(Self::cut_from(&parse_x509_certificate(certificate)?.1.serial))
    }

    fn cut_from(number: &BigUint) -> Self {
        Self(number.iter_u64_digits().next().unwrap_or(0) & (u64::MAX >> 1))
    }
}

impl fmt::Display for Serial {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A list whose signature has been verified. The default is empty, and has the number 0.
#[derive(Clone, Debug, Default)]
pub struct Revocations {
    /// A later list has a higher number.
    pub number: u64,
    /// The revoked certificates, whichever authority issued them.
    pub serials: BTreeSet<Serial>,
    /// The text from which the list was read.
    pub pem: Vec<u8>,
}

impl Revocations {
    /// Its number, and how many certificates it revokes. Neither ever falls on a node.
    pub fn extent(&self) -> (u64, u64) {
        (self.number, self.serials.len() as u64)
    }

    /// Both lists in one. The text is written anew, so that junk in one cannot hide the other.
    pub(crate) fn joined_with(&self, other: &Self) -> Self {
        let lists = lists(&self.pem).chain(lists(&other.pem)).map(|der| der.to_vec());
        let lists: BTreeSet<_> = lists.collect();
        let lists: Vec<_> = lists.into_iter().map(|der| Pem::new("X509 CRL", der)).collect();
        let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
        Self {
            number: self.number.max(other.number),
            serials: &self.serials | &other.serials,
            pem: encode_many_config(&lists, config).into_bytes(),
        }
    }

    /// The union of the lists in `pem` that one of the authorities has signed.
    pub(crate) fn verify(pem: &[u8], authorities: &[CertificateDer]) -> Self {
        let verify = |der: CertificateRevocationListDer| {
            let list = parse_x509_crl(&der).ok()?.1;
            let mut authorities = authorities.iter().flat_map(|it| parse_x509_certificate(it));
            authorities.find(|(_, it)| list.verify_signature(it.public_key()).is_ok())?;
            let serials = list.iter_revoked_certificates().map(|it| Serial::cut_from(it.serial()));
            let number: u64 = list.crl_number()?.try_into().ok()?;
            Some((number, serials.collect::<Vec<_>>()))
        };
        let (numbers, serials): (Vec<u64>, Vec<_>) = lists(pem).filter_map(verify).unzip();
        let Some(number) = numbers.into_iter().max() else { return Self::default() };
        Self { number, serials: serials.into_iter().flatten().collect(), pem: pem.into() }
    }
}

/// Whether `pem` has lists, and each names a key that none of the authorities has. Damage to any
/// other part of a list spoils its signature, but does not make it another authority's.
pub(crate) fn is_of_other_authority(pem: &[u8], authorities: &[CertificateDer]) -> bool {
    let key = |extension: &X509Extension<'_>| match extension.parsed_extension() {
        ParsedExtension::SubjectKeyIdentifier(id) => Some(id.0.to_vec()),
        ParsedExtension::AuthorityKeyIdentifier(it) => Some(it.key_identifier.as_ref()?.0.to_vec()),
        _ => None,
    };
    let ours = authorities.iter().flat_map(|it| parse_x509_certificate(it));
    let ours: Vec<_> = ours
        .flat_map(|(_, it)| it.extensions().iter().filter_map(key).collect::<Vec<_>>())
        .collect();
    let is_foreign = |der: CertificateRevocationListDer| {
        let named = parse_x509_crl(&der).ok().and_then(|it| it.1.extensions().iter().find_map(key));
        named.is_some_and(|key| !ours.contains(&key))
    };
    lists(pem).next().is_some()
        && lists(pem).all(is_foreign)
        && Revocations::verify(pem, authorities).pem.is_empty()
}

fn lists(pem: &[u8]) -> impl Iterator<Item = CertificateRevocationListDer<'static>> {
    CertificateRevocationListDer::pem_slice_iter(pem).map_while(Result::ok)
}
