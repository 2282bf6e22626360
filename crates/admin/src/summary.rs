//! The part of a node's status that it reports to commands on other servers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use emberfs_engine::Traffic;
use emberfs_replication::{RoleName, VolumeStatus};
use emberfs_types::{AcceptedLoss, NodeId, ThinSeat, Timestamp, VolumeId, VolumeSpace};
use serde::{Deserialize, Serialize};

use crate::health::{MAP_DOWN, MAP_NOT_LOADED, Problem};
use crate::redundancy::OwnCopy;
use crate::status::{Protections, Protocol, Rebuilds, Status};

/// How long a peer may take to answer before it is among [`Summary::silent_peers`].
pub const PROBE_WAIT: Duration = Duration::from_millis(200);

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
    /// The size of its disk, with the slow disks that take new contents. Version 5.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub disk_bytes: Option<u64>,
    /// The calls to the volumes that it serves. Version 5.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub traffic: BTreeMap<VolumeId, Traffic>,
    /// Whether its disk is too full for new data.
    pub disk_full: bool,
    /// Whether its peers find it slow to answer, so that it would hand any volume on. Version 5.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub straggler: bool,
    /// What `emberfs status` reports on that node.
    pub problems: Vec<Problem>,
    /// The volumes that it serves as their primary, with their usage if it has been read.
    pub serves: Vec<(VolumeId, Option<VolumeSpace>)>,
    /// Which certificates it uses and trusts.
    pub keys: Option<emberfs_net::KeyStatus>,
    /// The fingerprints of the keys that it has read from `seal.key`.
    pub seal_keys: Vec<String>,
    /// Its fail-stop programs and lock files.
    pub protections: Option<Protections>,
    /// All of them.
    pub whole_protections: Option<Protections>,
    /// Whether it serves its mount without its copies, since its disk has failed.
    pub lacks_disk: bool,
    /// For each volume that it serves, the copies that are caught up and on sound disks, its own among them.
    pub sound_copies: Vec<(VolumeId, Vec<NodeId>)>,
    /// The other copies of its volumes with which it is in contact, as their primary or their replica.
    pub hears: BTreeSet<NodeId>,
    /// The other copies of its volumes that have not answered the probe which an earlier query caused. A status lacks it.
    pub silent_peers: BTreeSet<NodeId>,
    /// How many such probes the map has answered. A status lacks it.
    pub map_answers: Option<u64>,
    /// The nodes whose copies it refuses, because the map has them as given up. A status lacks it.
    pub barred: Option<Vec<NodeId>>,
    /// The nodes that have a replica of a volume that it serves, or are being given one. The map learns that later.
    pub replica_nodes: BTreeSet<NodeId>,
    /// The volumes that it serves with a thin copy, and those seats. Version 5.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub thin_seats: Vec<(VolumeId, ThinSeat)>,
    /// The volumes of which its copy or a replica lacks contents without a thin seat, as one does while it is filled in. Version 6.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unfilled: Vec<VolumeId>,
    /// Its own copies. Release 0.6 leaves them out.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub own_copies: Vec<OwnCopy>,
    /// The new copies that it is filling.
    pub rebuilds: Rebuilds,
    /// For each copy, the time of the last erasure whose contents have left the node's store. A status lacks it.
    pub erased_through: Vec<(VolumeId, Timestamp)>,
    /// The losses that have been accepted in the volumes that it serves, oldest first.
    pub accepted_losses: Vec<(VolumeId, AcceptedLoss)>,
    /// Whether its configuration has `[backup]`. A status lacks it, and release 0.6 leaves it out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub has_repository: Option<bool>,
    /// Whether each of its copies has the mark of a hold, unless the copy is empty or unreadable. A status lacks it,
    /// and so does the answer of release 0.6, or of a node whose disk is late.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_marks: Option<BTreeMap<VolumeId, bool>>,
}

impl Summary {
    /// Whether the node could claim a volume in the map, as far as it knows.
    pub fn reaches_map(&self) -> bool {
        self.problems.iter().all(|it| ![MAP_NOT_LOADED, MAP_DOWN].contains(&&*it.what))
    }
}

impl From<&Status> for Summary {
    fn from(status: &Status) -> Self {
        let spaces: BTreeMap<_, _> = status.engine.space.iter().copied().collect();
        let own = &status.engine.replication;
        let working = own.volumes.iter().filter(|it| it.waiting_for.is_none());
        let served = working.clone().filter(|it| it.role == RoleName::Primary);
        let is_sick = own.stalled || own.slow || own.space_low;
        let sound = |copy: &VolumeStatus| {
            let replicas = copy.replicas.iter().filter(|it| it.live && it.is_in_sync());
            let nodes =
                replicas.map(|it| it.node).chain((!is_sick && !copy.bare).then_some(status.node));
            (copy.volume, nodes.collect())
        };
        // A new primary hears nothing of its condition from a copy that is being filled in.
        let is_unfilled = |copy: &&VolumeStatus| {
            copy.incomplete
                || (copy.thin && copy.thin_seat.is_none())
                || copy.replicas.iter().any(|it| it.is_unfilled)
        };
        let replicas = own.volumes.iter().flat_map(|copy| &copy.replicas);
        let live = replicas.filter(|it| it.live).map(|it| it.node);
        Self {
            version: status.version.clone(),
            protocol: status.protocol,
            available_bytes: status.space.available,
            disk_bytes: Some(status.space.total + status.slow_disks.active_space().total),
            traffic: status.engine.traffic.clone(),
            disk_full: status.engine.replication.space_low,
            straggler: own.straggler,
            keys: status.keys.clone(),
            seal_keys: status.seal_keys.clone(),
            protections: status.protections.clone(),
            whole_protections: status.protections.clone(),
            lacks_disk: status.absence.is_some(),
            problems: status.problems(),
            rebuilds: status.rebuilds(),
            erased_through: Vec::new(),
            silent_peers: BTreeSet::new(),
            map_answers: None,
            barred: None,
            has_repository: None,
            hold_marks: None,
            replica_nodes: (served.clone())
                .flat_map(|copy| copy.replicas.iter().map(|it| it.node).chain(copy.joining))
                .collect(),
            thin_seats: served.clone().filter_map(|it| Some((it.volume, it.thin_seat?))).collect(),
            unfilled: own.volumes.iter().filter(is_unfilled).map(|copy| copy.volume).collect(),
            own_copies: own.volumes.iter().map(OwnCopy::from).collect(),
            accepted_losses: (served.clone())
                .flat_map(|copy| copy.accepted_losses.iter().map(|&loss| (copy.volume, loss)))
                .collect(),
            sound_copies: served.clone().map(sound).collect(),
            hears: live.chain(working.filter_map(|copy| copy.primary)).collect(),
            serves: served.map(|copy| (copy.volume, spaces.get(&copy.volume).copied())).collect(),
        }
    }
}
