//! Loads a node's credentials, and warns before its certificate expires.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use emberfs_net::{Credentials, Tls};
use emberfs_types::{NodeId, text};

use crate::{Config, ConfigError};

/// The name of the list of revoked certificates. An operator may put one beside the authority's
/// certificate, and the node keeps the latest that it has seen in `data_dir`.
pub const REVOCATIONS_FILE: &str = "revoked.pem";

const DAY: i64 = 86_400;
/// The alert `EmberfsCertificateExpiring` has the same limit.
const WARNING_DAYS: i64 = 30;

/// The node's credentials, checked as its peers will check them.
pub fn load_tls(config: &Config) -> Result<Option<Tls>, ConfigError> {
    if config.plaintext {
        return Ok(None);
    }
    let read = |field, path: &Path| {
        fs::read(path).and_then(text::decode).map_err(|error| {
            let problem = format!("({}) cannot be read: {error}", path.display());
            let fix = "name this node's PEM file, or set `plaintext = true` on a trusted network";
            ConfigError::field(field, problem, fix)
        })
    };
    let credentials = Credentials {
        authority: read("tls.authority", &config.tls.authority)?,
        certificate: read("tls.certificate", &config.tls.certificate)?,
        key: read("tls.key", &config.tls.key)?,
    };
    let Config { cluster, node, data_dir, .. } = config;
    let lists =
        [data_dir.join(REVOCATIONS_FILE), config.tls.authority.with_file_name(REVOCATIONS_FILE)];
    let tls = Tls::new(&credentials).and_then(|mut tls| {
        // A missing or damaged list is no error, because the node waits for the map's.
        for list in lists.iter().flat_map(fs::read) {
            tls.offer_revocations(text::decode_lossy(&list).as_bytes());
        }
        tls.check(cluster, *node).map(|()| Some(tls))
    });
    tls.map_err(|error| {
        let fix = if matches!(error, emberfs_net::CredentialsError::Revoked) {
            format!("if this server is to be trusted again, give it the files of `emberfs enroll {node}`")
        } else {
            format!(
                "check the clock, or have the authority of {cluster:?} issue new files for node {node} with `emberfs enroll {node} --renew`"
            )
        };
        ConfigError::field("tls", format!("would be refused by the peers ({error})"), fix)
    })
}

/// The seconds from now to `expiry`, negative if it has passed.
pub fn seconds_until(expiry: SystemTime) -> i64 {
    match expiry.duration_since(SystemTime::now()) {
        Ok(left) => left.as_secs().cast_signed(),
        Err(past) => -1 - past.duration().as_secs().cast_signed(),
    }
}

/// What to tell the operator, if the certificate has expired or soon will.
pub fn warning(node: NodeId, seconds_left: i64) -> Option<String> {
    let state = match seconds_left.div_euclid(DAY) {
        ..0 => "has expired, so its peers refuse new connections".into(),
        days @ 0..WARNING_DAYS => format!("expires within {} days", days + 1),
        _ => return None,
    };
    Some(format!(
        "This node's certificate {state}. Renew it with `emberfs enroll {node} --renew`: see \"A certificate \
         expires\" in the runbook."
    ))
}
