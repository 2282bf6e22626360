//! What a node says of itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use emberfs_types::{EioCause, NodeId, Placement, Version, VolumeId};
use serde::{Deserialize, Serialize};

use crate::activity::Histogram;
use crate::backup;

/// A node's status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(clippy::struct_excessive_bools, reason = "each is an independent fault")]
pub struct Status {
    /// The cluster's name.
    pub cluster: String,
    /// The node.
    pub node: NodeId,
    /// The file that it was started with.
    pub config: PathBuf,
    /// Where the file system appears.
    pub mount: PathBuf,
    /// The version of emberfs that the daemon runs.
    pub version: String,
    /// The protocol versions that it uses and knows.
    pub protocol: Protocol,
    /// The version that its peers use, if this build does not support it.
    #[serde(default)]
    pub unsupported_protocol: Option<Version>,
    /// The daemon's pid.
    pub pid: u32,
    /// How long the daemon has run.
    pub uptime: Duration,
    /// The share of the journal that is in use, from 0 to 1.
    pub journal_fill: f64,
    /// How many entries of the journal the daemon mended from their mirrors when it started.
    #[serde(default)]
    pub journal_mended: u64,
    /// Whether the map has stopped answering, or refuses writes.
    pub map_down: bool,
    /// Always false. The format keeps it.
    #[serde(default)]
    pub lacks_gate: bool,
    /// Whether the mount has been detached, as by `umount -l`, while something keeps it in use.
    #[serde(default)]
    pub is_unmounted: bool,
    /// Whether the map has the node as forgotten.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forgotten: bool,
    /// Whether the map has the node as cordoned.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cordoned: bool,
    /// Whether the node has no copy, and no two copies of any volume that it has tried answer it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_cut_off: bool,
    /// Why the node does without its copies, if it does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence: Option<String>,
    /// For how long it relies on a confirmation, although its clock may stop.
    #[serde(default)]
    pub confirm_within: Duration,
    /// It relies on a confirmation until KVM shows a pause.
    #[serde(default)]
    pub detects_pauses: bool,
    /// Why the node serves no HTTP, if it does not.
    #[serde(default)]
    pub http_error: Option<String>,
    /// What the daemon did not take from its configuration file when it started.
    #[serde(default)]
    pub unapplied: Unapplied,
    /// The volumes of which it holds a copy, and which have two copies in one rack or site.
    #[serde(default)]
    pub shared_racks: Vec<VolumeId>,
    /// Its fail-stop programs and lock files.
    #[serde(default)]
    pub protections: Option<Protections>,
    /// The seconds until the certificate in use expires, negative once it has. `None` without TLS.
    #[serde(default)]
    pub certificate_seconds_left: Option<i64>,
    /// Which certificates the node uses and trusts. `None` without TLS.
    #[serde(default)]
    pub keys: Option<emberfs_net::KeyStatus>,
    /// The fingerprints of the keys that it has read from `seal.key`.
    #[serde(default)]
    pub seal_keys: Vec<String>,
    /// The disk under the shared area.
    pub space: emberfs_rocks::Space,
    /// The disks of `cold_dirs`.
    #[serde(default)]
    pub slow_disks: crate::disks::SlowDisks,
    /// How long this machine's fsyncs have waited in the node.
    pub fsyncs: Histogram,
    /// How many of them gave an error.
    pub failed_fsyncs: u64,
    /// How many calls this node has failed with `EIO`, by cause.
    pub eio: BTreeMap<EioCause, u64>,
    /// The peers with which the node has exchanged messages, or tried to.
    pub peers: Vec<PeerStatus>,
    /// The node's view of the map, for the root and the volumes that it holds or uses.
    pub placements: Vec<Placement>,
    /// How many volumes the whole cluster has, in that view.
    #[serde(default)]
    pub volume_count: usize,
    /// What its shared area has done.
    pub store: emberfs_rocks::Counters,
    /// When the volumes that it holds were last backed up.
    pub backup: backup::Status,
    /// Which processes use the client library.
    pub library: emberfs_shm_server::Status,
    /// What the engine says of its volumes and sessions.
    pub engine: emberfs_engine::Status,
}

/// The sum of the new copies that a node is filling, as their primary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rebuilds {
    /// How many there are.
    pub copies: usize,
    /// What has been sent to them.
    pub sent_bytes: u64,
    /// About what is still to be sent.
    pub bytes_left: u64,
    /// About how long the slowest will take, once that can be told.
    pub time_left: Option<Duration>,
}

impl Rebuilds {
    /// The sum of both. They run side by side.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self {
            copies: self.copies + other.copies,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            bytes_left: self.bytes_left + other.bytes_left,
            time_left: self.time_left.max(other.time_left),
        }
    }
}

impl Status {
    /// The progress of the rebuilds and moves of the volumes that the node leads.
    pub fn rebuilds(&self) -> Rebuilds {
        let each = self.engine.replication.volumes.iter().filter_map(|copy| {
            let rebuild = copy.rebuild?;
            let mut used = self.engine.space.iter().find(|it| it.0 == copy.volume)?.1.used;
            if copy.is_lending() {
                used.bytes = 0;
            }
            let (bytes_left, time_left) = (rebuild.bytes_left(used), rebuild.time_left(used));
            Some(Rebuilds { copies: 1, sent_bytes: rebuild.sent_bytes, bytes_left, time_left })
        });
        each.fold(Rebuilds::default(), Rebuilds::plus)
    }
}

/// How a node's settings differ from its configuration file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unapplied {
    /// Whether the node has kept its previous settings. Any user can read this, so it does not quote the file.
    pub is_file_refused: bool,
    /// The changed settings that take a restart.
    pub needs_restart: Vec<String>,
}

/// The settings that protect mail software from a failure. Every node should have the same.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protections {
    /// The path prefixes of the programs that are killed instead of getting `EIO`.
    pub fail_stop: BTreeSet<String>,
    /// The names of the files that are locks.
    pub lock_files: BTreeSet<String>,
}

/// A node's protocol versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Protocol {
    /// The cluster version, as far as the node knows.
    pub in_use: Version,
    /// The newest version that the node's build supports.
    pub newest: Version,
}

impl Default for Protocol {
    fn default() -> Self {
        Self { in_use: Version::OLDEST_RUNNABLE, newest: Version::OLDEST_RUNNABLE }
    }
}

impl fmt::Display for Protocol {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "protocol {}", self.in_use)?;
        if self.newest > self.in_use {
            write!(f, " until `emberfs finalize` raises it to {}", self.newest)?;
        }
        Ok(())
    }
}

/// The state of the links to one peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The peer.
    pub node: NodeId,
    /// Whether a connection to it is open.
    pub connected: bool,
    /// Whether an injected fault drops traffic, one way or both.
    pub cut: bool,
    /// Bytes of messages sent to it.
    pub sent_bytes: u64,
    /// Bytes of messages received from it.
    pub received_bytes: u64,
    /// Messages to it that were dropped because there was no connection, or the queue was full.
    pub dropped_messages: u64,
}
