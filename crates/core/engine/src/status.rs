//! What a node reports about itself.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Epoch, JunctionStage, NodeId, ProcessId, VolumeId, VolumeSpace};
use serde::{Deserialize, Serialize};

/// A node's state at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The node.
    pub node: NodeId,
    /// The copies that it holds.
    pub replication: emberfs_replication::Status,
    /// The volumes that its processes use.
    pub routes: Vec<VolumeUse>,
    /// The usage and the quota of each volume that it leads.
    #[serde(default)]
    pub space: Vec<(VolumeId, VolumeSpace)>,
    /// The calls to each volume that it leads.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub traffic: BTreeMap<VolumeId, Traffic>,
    /// The [notes](emberfs_types::Standby::notes) of each volume that it leads as part of a standby.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub standby: BTreeMap<VolumeId, String>,
    /// The closed directories, in the volumes that it leads, that no working volume covers.
    #[serde(default)]
    pub unfinished: Vec<Unfinished>,
    /// The volumes, inside those that it leads, to which a lost way cannot be made again.
    #[serde(default)]
    pub unlisted: Vec<VolumeId>,
    /// The volumes that it has won and cannot serve, because their metadata cannot be decoded.
    #[serde(default)]
    pub undecodable: Vec<VolumeId>,
    /// The volumes without a primary whose copies here have the mark of a hold in an undigested record.
    #[serde(skip)]
    pub newly_held: Vec<VolumeId>,
    /// How many live processes have lost a write or a lock.
    pub fenced_processes: usize,
    /// Those processes, so that one that is fenced in several shards is counted once.
    #[serde(skip)]
    pub(crate) fenced: BTreeSet<ProcessId>,
    /// Totals since the daemon started.
    pub counters: Counters,
}

/// The calls from all nodes that a volume's primary has executed since it began to lead. That leaves out those that a cache has answered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Calls of every kind.
    pub calls: u64,
    /// Those that were fsyncs, or writes with `O_SYNC`.
    pub fsyncs: u64,
    /// Bytes read.
    pub read_bytes: u64,
    /// Bytes written.
    pub written_bytes: u64,
    /// The mean rate of the last five to ten minutes, once it has led for that long.
    pub recent_calls_per_second: Option<u64>,
}

/// A directory that gives `EIO`, because a volume there is half made, half removed or missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    /// The volume for which the directory is closed.
    pub volume: VolumeId,
    /// The stage of its mount point, or `None` if the directory is the volume's own top.
    pub stage: Option<JunctionStage>,
    /// Its path, if the map has it.
    pub path: Option<String>,
}

/// The state of a node's route to one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeUse {
    /// The volume.
    pub volume: VolumeId,
    /// Where calls are sent.
    pub primary: Option<NodeId>,
    /// The latest epoch heard of.
    pub epoch: Epoch,
    /// The primary has been silent so long that calls fail at once.
    pub unreachable: bool,
    /// Calls not yet answered.
    pub waiting: usize,
    /// File leases held.
    pub leases: usize,
}

/// Totals since the daemon started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, derive_more::Add)]
pub struct Counters {
    /// Calls by local processes.
    pub calls: u64,
    /// Those answered from the cache, under a file lease.
    pub lease_hits: u64,
    /// Writes made under a write lease.
    pub leased_writes: u64,
    /// Calls that failed because no answer came in time.
    pub timeouts: u64,
    /// Times that a process was fenced.
    pub fences: u64,
    /// Calls executed here as primary.
    pub executed: u64,
    /// Reads that calls had to wait for, as they were not in memory.
    pub fetches: u64,
    /// Writes whose answers were held back, to pace them.
    pub paced: u64,
    /// File leases granted here.
    pub grants: u64,
    /// File leases recalled here.
    pub recalls: u64,
    /// Locks passed on here without a commit of their own.
    pub inheritances: u64,
    /// Sessions ended here.
    pub sessions_ended: u64,
    /// Calls and closes whose answers waited here for a commit.
    #[serde(default)]
    pub commit_waits: u64,
    /// Calls that waited here for a confirmation before they began.
    #[serde(default)]
    pub confirmation_waits: u64,
    /// Calls sent to a primary on another node.
    #[serde(default)]
    pub remote_calls: u64,
}

impl Status {
    /// Joins the reports of two of a node's shards.
    #[must_use]
    pub fn merged(mut self, other: Self) -> Self {
        self.replication = self.replication.merged(other.replication);
        self.routes.extend(other.routes);
        self.routes.sort_by_key(|route| route.volume);
        self.space.extend(other.space);
        self.space.sort_by_key(|&(volume, _)| volume);
        self.traffic.extend(other.traffic);
        self.standby.extend(other.standby);
        self.unfinished.extend(other.unfinished);
        self.unlisted.extend(other.unlisted);
        self.undecodable.extend(other.undecodable);
        self.newly_held.extend(other.newly_held);
        self.fenced.extend(other.fenced);
        self.fenced_processes = self.fenced.len();
        self.counters = self.counters + other.counters;
        self
    }
}
