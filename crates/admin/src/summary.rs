//! The part of a node's status that it reports to commands on other servers.

use emberfs_replication::RoleName;
use emberfs_types::{VolumeId, VolumeSpace};
use serde::{Deserialize, Serialize};

use crate::health::Problem;
use crate::status::{Protections, Protocol, Status};

/// A node's answer to a [query](emberfs_net::Query), which is sent as JSON.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Summary {
    /// The version of emberfs that the daemon runs.
    pub version: String,
    /// The protocol versions that it uses and knows.
    pub protocol: Protocol,
    /// The free space on its disk, in bytes.
    pub available_bytes: u64,
    /// Whether its disk is too full for new data.
    pub disk_full: bool,
    /// What `emberfs status` reports on that node.
    pub problems: Vec<Problem>,
    /// The volumes that it serves as their primary, with their usage if it has been read.
    pub serves: Vec<(VolumeId, Option<VolumeSpace>)>,
    /// Which certificates it uses and trusts.
    pub keys: Option<emberfs_net::KeyStatus>,
    /// Its fail-stop programs and lock files.
    pub protections: Option<Protections>,
}

impl From<&Status> for Summary {
    fn from(status: &Status) -> Self {
        let spaces: std::collections::BTreeMap<_, _> =
            status.engine.space.iter().copied().collect();
        let copies = status.engine.replication.volumes.iter();
        let served = copies.filter(|it| it.role == RoleName::Primary && it.waiting_for.is_none());
        Self {
            version: status.version.clone(),
            protocol: status.protocol,
            available_bytes: status.space.available,
            disk_full: status.engine.replication.space_low,
            keys: status.keys.clone(),
            protections: status.protections.clone(),
            problems: status.problems(),
            serves: served.map(|copy| (copy.volume, spaces.get(&copy.volume).copied())).collect(),
        }
    }
}
