//! The replication protocol: keeps the copies of each volume's stream identical, and elects their
//! primary.
//!
//! A [`Replicator`] is one node's part of the protocol, for all of its volumes. It has no sockets,
//! threads or clock. Its inputs are `handle_*` and [`Replicator::append`], [`Replicator::turn`]
//! acts on them, and [`Replicator::poll`] returns what the daemon must do. Records are opaque to
//! it, except that it asks whether a digest may end with a given record.
//!
//! | module | purpose | rules |
//! | --- | --- | --- |
//! | `log` | a copy's records, in memory and in the journal | R3, R4 |
//! | `commit::{primary, ship, replica}` | replicating and committing records | R1, R12 |
//! | `commit::group_commit` | deferring small records so that they share a flush | |
//! | `commit::bypass` | committing records when the journals are full | R1, R4 |
//! | `commit::backpressure` | how much to slow writers | |
//! | `election::heartbeat` | the volume lease | R7 |
//! | `election::{pre_vote, vote}` | electing a primary, also after a restart | R12, R13 |
//! | `election::thin` | keeping a thin copy from winning | R23 |
//! | `election::handover` | a planned transfer of the primary's role | R8 |
//! | `membership::replace` | replacing one copy with another | R8 |
//! | `membership::versions` | staying safe when the map is restored from a backup | R12, R13 |
//! | `membership::decommission` | freeing the space of a copy that has left | R14 |
//! | `resync::{export, import}` | snapshot transfer, when the log is not enough | R14 |
//! | `resync::recovery` | readmitting a replica that has restarted | R13 |
//! | `digest` | applying records to the shared area, and freeing the journal | R4 |
//! | `integrity` | recovery when copies have lost data | R17, R18 |
//! | `repair` | replacing damaged blocks and rows from other copies | R18 |
//! | `disk_health` | continuing without a full or slow disk | R19 |
//! | `age` | noticing that a disk or a whole machine has gone back | R17 |
//! | `stragglers` | moving volumes off a node that is starved or far away | R19 |
//!
//! It assumes that messages may be lost, repeated and reordered, but not forged. Clocks must run
//! within 1% of each other, which matters only for leases and never for writes. At most one copy of
//! a record may be lost *undetectably*, as on an old disk, before that copy has been repaired.

#![forbid(unsafe_code)]

mod age;
mod bare;
mod commit;
mod context;
mod copy;
mod digest;
mod digest_budget;
mod disk_health;
mod election;
mod integrity;
mod link_budget;
mod log;
mod map;
mod membership;
mod memory;
mod message;
mod probation;
mod repair;
mod replicator;
mod resync;
mod status;
mod stragglers;
mod term;
mod totals;
mod transitions;

use emberfs_types::{
    Epoch, Incarnation, Index, Instant, MapRequest, NodeId, Placement, Record, StoreJob, VolumeId,
};

pub use age::{JournalAge, JournalBehind, Opening};
pub use commit::group_commit::Deferral;
pub use commit::ship::WINDOW;
pub use election::handover::Refusal;
pub use emberfs_types::Ticket;
pub use integrity::Loss;
pub use link_budget::{Claim, Share};
pub use message::Message;
pub use probation::PROBATION_MAX;
pub use replicator::Replicator;
pub use status::{FillIn, Rebuild, ReplicaStatus, RoleName, Status, VolumeStatus, WaitingFor};
pub use stragglers::STRAGGLER_LIMIT;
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
    /// released its lease with everything committed. If its daemon restarted and released the lease early,
    /// other nodes may still rely on that `old_lease` until the time given. `has_lease_run_out` is set only if
    /// no release has cut short a lease that would otherwise still be valid. In the last `unserved_epochs` the primary
    /// only shipped its records, as a thin copy does. `previous` is then the one before those, if that is known to have failed.
    Promoted {
        volume: VolumeId,
        epoch: Epoch,
        tail: Vec<Record>,
        previous: Option<NodeId>,
        planned: bool,
        old_lease: Instant,
        has_lease_run_out: bool,
        unserved_epochs: u8,
    },
    /// This node no longer serves the volume. Unless the change was `planned`, records that have
    /// not been reported as committed may or may not survive.
    Deposed { volume: VolumeId, planned: bool },
    /// Records up to `index` are flushed on two copies (R1).
    Committed { volume: VolumeId, index: Index },
    /// More [`Ticket`]s may have been confirmed.
    Confirmed { volume: VolumeId },
    /// Reads of the shared area now see the records up to `index`.
    Digested { volume: VolumeId, index: Index },
    /// This copy is damaged, on a sick disk or a straggler, and `to` would serve better. Repeated until
    /// [`Replicator::hand_over`] succeeds or the reason goes away.
    WantsHandover { volume: VolumeId, to: NodeId },
}
