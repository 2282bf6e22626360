//! The warning that `emberfs status` and `emberfs doctor` give before a node's certificate expires.

use std::time::SystemTime;

use emberfs_types::NodeId;

const DAY: i64 = 86_400;
/// The alert `EmberfsCertificateExpiring` has the same limit.
const WARNING_DAYS: i64 = 30;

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
        "This node's certificate {state}. Renew it with `emberfs enroll {node}`: see \"A certificate \
         expires\" in the runbook."
    ))
}
