//! Keeps the copies of each volume's stream the same, and decides which of them leads.
//!
//! A [`Replicator`] is one node's part in this, for all of its volumes. It has no sockets, threads
//! or clock: inputs are `handle_*` and [`Replicator::append`], [`Replicator::turn`] acts on them,
//! and [`Replicator::poll`] gives what the daemon must do. All that it asks of a record is whether
//! a digest may end with it.
//!
//! | module | phase | rules |
//! | --- | --- | --- |
//! | `log` | a copy's records, in memory and in the journal | R3, R4 |
//! | `lead`, `ship`, `follow` | commit | R1, R12 |
//! | `heartbeat` | the volume lease | R7 |
//! | `takeover`, `claim` | choosing a primary, also after a restart | R12, R13 |
//! | `integrity` | recovery when copies have lost data | R17, R18 |
//! | `handover` | giving the lease up on purpose | R8 |
//! | `membership` | replacing one copy with another | R8 |
//! | `membership`, `admit_restarted_replicas` | staying right when the map is restored from a backup | R12, R13 |
//! | `erase` | freeing the space of a copy that has left | R14 |
//! | `digest` | folding records into the shared area, and freeing the journal | R4 |
//! | `bypass` | deciding records when the journals have no room for them | R1, R4 |
//! | `import`, `export` | catching up beyond the log's reach | R14 |
//! | `repair` | replacing damaged blocks and rows from other copies | R18 |
//! | `disk_health` | carrying on without a full or slow disk | R19 |
//! | `pacing` | how hard writers should be held back | |
//!
//! What it assumes: messages may be lost, repeated and reordered, but not forged; clocks run
//! within 1% of each other (for leases only, never for writes); and no more than one copy of a
//! record is lost *unnoticed*, as on an old disk, before it has been restored.

#![forbid(unsafe_code)]

mod commit;
mod context;
mod copy;
mod digest;
mod disk_health;
mod election;
mod integrity;
mod log;
mod map;
mod membership;
mod message;
mod repair;
mod replicator;
mod resync;
mod status;
mod totals;
mod transitions;

use emberfs_types::{
    Epoch, Incarnation, Index, MapRequest, NodeId, Placement, Record, StoreJob, VolumeId,
};

pub use election::handover::Refusal;
pub use integrity::Loss;
pub use message::Message;
pub use replicator::Replicator;
pub use status::{ReplicaStatus, RoleName, Status, VolumeStatus, WaitingFor};
pub use totals::NodeTotals;

/// The identity and limits of this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// This node.
    pub node: NodeId,
    /// This run of the node's daemon.
    pub incarnation: Incarnation,
    /// The size of the journal. The node may keep as many bytes of digested records in memory, for
    /// replicas that lag.
    pub log_bytes: usize,
}

/// Something for the caller to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Output {
    /// Send this message to another node.
    Send(NodeId, Message),
    /// Run this job on the shared area.
    Store(StoreJob),
    /// Send this request to the map.
    Map(MapRequest),
    /// Remember this map entry, and write it back if the map is restored without it.
    Remember(Box<Placement>),
    /// Pass this notice to the engine, which serves the volume's calls.
    Notice(Notice),
}

/// An event on a volume that this node serves, or is beginning or ceasing to serve.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Notice {
    /// This node now serves the volume, whenever it also holds the lease. `tail` has every record
    /// after the last reported digest. They are all committed, and the last is the new epoch's
    /// no-op record. `previous` is the former primary. If the change was `planned`, that node
    /// released its lease with everything committed.
    Promoted {
        volume: VolumeId,
        epoch: Epoch,
        tail: Vec<Record>,
        previous: Option<NodeId>,
        planned: bool,
    },
    /// This node no longer serves the volume. Unless the change was `planned`, records that have
    /// not been reported as committed may or may not survive.
    Deposed { volume: VolumeId, planned: bool },
    /// Records up to `index` are flushed on two copies (R1).
    Committed { volume: VolumeId, index: Index },
    /// Reads of the shared area now see the records up to `index`.
    Digested { volume: VolumeId, index: Index },
    /// This copy is damaged or its disk is sick, and `to` would serve better. Repeated until
    /// [`Replicator::hand_over`] succeeds or the reason goes away.
    WantsHandover { volume: VolumeId, to: NodeId },
}
