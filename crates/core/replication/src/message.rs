//! What nodes say to each other. Any message may be lost, repeated or overtaken.

use bytes::Bytes;
use emberfs_types::{
    Chunk, Epoch, ExportId, Incarnation, Index, InodeId, Instant, Membership, MembershipVersion,
    NodeId, Patch, Position, Record, SpaceLevel, VolumeId, Wanted,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A message between two replicators. It encodes to less than 4 MB.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: Incarnation,
    /// Naming the receiver's incarnation proves that the message was made after it started.
    pub(crate) to: Option<Incarnation>,
    pub(crate) body: Body,
}

impl Message {
    /// Whether the volume lease depends on it, so that it must not queue behind records.
    pub fn is_heartbeat(&self) -> bool {
        matches!(self.body, Body::Heartbeat(_) | Body::Promises(_))
    }

    /// Whether it is an acknowledgement, which is small, and which commits wait for.
    pub fn is_ack(&self) -> bool {
        matches!(self.body, Body::About(_, Topic::Ack(_)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    Heartbeat(Heartbeat),
    Promises(Promises),
    About(VolumeId, Topic),
}

/// A message about one volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Topic {
    Append(Append),
    Ack(Ack),
    Mismatch(Mismatch),
    /// The receiver spoke in an epoch before this one.
    StaleEpoch(Epoch),
    /// The sender's promise is at an end, or nearly, and it looks for a new primary. The echo, as in a
    /// [`Heartbeat`], shows how lately that was so.
    PreVote(Box<VoterState>, Option<Instant>),
    /// The sender has claimed `VoterState::epoch` in the map, and asks the receiver to seal it.
    RequestVote(Box<VoterState>),
    /// The sender has durably sealed `VoterState::epoch` for the receiver.
    Vote(Box<VoterState>),
    /// Records that follow this position, for a copy whose journal was damaged.
    LostRecords(Position, Vec<Record>),
    /// The receiver spoke under a membership before this one.
    Membership(Membership),
    Fetch(Box<Fetch>),
    SnapshotChunk(SnapshotChunk),
    /// The sender cannot serve this transfer.
    NoExport(TransferId),
    PatchRequest(PatchRequest),
    Patch(TransferId, Patch),
    DecommissionRequest(DecommissionRequest),
    /// The primary's answer to the farewell with this serial number.
    DecommissionReply(u64, DecommissionReply),
    /// These ranges (inode, offset, length) are being read on the primary.
    Warm(Vec<(InodeId, u64, u32)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// When it was sent, by the sender's clock.
    pub sent: Instant,
    /// The `sent` of the receiver's latest heartbeat: proof that the sender is not deaf (R7).
    pub echo: Option<Instant>,
    /// The volumes for which the sender asks a promise.
    pub leads: Vec<(VolumeId, Epoch)>,
    pub health: Health,
}

/// The answer to a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Promises {
    /// That heartbeat's `sent`.
    pub asked: Instant,
    pub given: Vec<(VolumeId, Epoch)>,
}

/// The state of a node's disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Health {
    pub fill: Fill,
    pub space: SpaceLevel,
    pub slow: bool,
    pub stalled: bool,
}

impl Health {
    /// Whether volumes are better off without this node's disk (R19).
    pub fn is_sick(self) -> bool {
        self.space >= SpaceLevel::Low || self.slow || self.stalled
    }
}

/// How full a journal is, in one byte.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fill(u8);

impl Fill {
    #[expect(clippy::cast_sign_loss, reason = "the cast saturates")]
    pub fn new(share: f64) -> Self {
        Self((share * 255.0) as u8)
    }

    pub fn share(self) -> f64 {
        f64::from(self.0) / 255.0
    }
}

/// Records from the primary. Without any it is a probe, and is answered at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Append {
    pub epoch: Epoch,
    /// Counts the times that the primary has gone back, so that it goes back once for one loss.
    pub round: u32,
    /// What the records follow.
    pub previous: Position,
    /// Set if the primary can go back no further: a copy that lacks `previous` must import.
    pub is_oldest: bool,
    pub records: SmallVec<[Record; 1]>,
    /// The end of the primary's log.
    pub end: Index,
    pub committed: Index,
    /// The commit would reach this far if the receiver had flushed everything.
    pub decisive: Index,
    /// Every copy has flushed this far, so none need keep it in memory for another.
    pub everywhere: Index,
    /// Repeated until the receiver has noted it, and is trusted.
    pub update: Option<Box<MembershipUpdate>>,
}

/// What a replica must know besides the records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MembershipUpdate {
    pub membership: Membership,
    pub unclean_elections: Vec<Position>,
    /// Whether the receiver may trust itself once it has caught up.
    pub is_admitted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub epoch: Epoch,
    pub round: u32,
    /// The sender's log is the primary's, and durable, up to here.
    pub flushed: Index,
    /// It has the records up to here, if only in memory.
    pub held: Index,
    pub committed: Index,
    /// The membership that it has been briefed on, once that is durable.
    pub noted: Option<MembershipVersion>,
    pub trusted: bool,
    pub condition: Condition,
    pub fill: Fill,
}

/// The sender does not have what an [`Append`] follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mismatch {
    pub epoch: Epoch,
    pub round: u32,
    /// The last of its records that the two logs could share.
    pub hint: Position,
}

/// The state of a copy in the shared area, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// Not readable at all, until an import has been put in place (R14).
    Incomplete,
    /// Some blocks or rows are waiting for repair.
    Damaged,
    Sound,
}

/// How far a copy's word can be taken (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum RecoveryState {
    /// It may have lost records that it once acknowledged.
    Recovering,
    /// It found the volume in epoch 0, so there was nothing to lose. That is believed only among
    /// empty logs, and until a primary's membership is seen: a restored map could say the same.
    Bootstrapping,
    /// It has caught up with a primary since it started.
    CaughtUp,
}

/// What a copy brings to a takeover.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct VoterState {
    /// The greatest epoch that it knows to have been claimed.
    pub epoch: Epoch,
    pub membership: Box<Membership>,
    pub last: Position,
    /// The last position that it may ever have acknowledged. `None` if it has lost data and cannot
    /// tell how much (R17).
    pub high_water_mark: Option<Position>,
    /// The operator has told it that every write after this position may be given up.
    pub accepted_loss: Option<Position>,
    pub committed: Position,
    pub recovery: RecoveryState,
    pub condition: Condition,
    pub release: Option<Release>,
    /// The greatest epoch whose candidate is known to have given up.
    pub withdrawn: Option<Epoch>,
    /// The copies that an operator has told it will never return.
    pub given_up: SmallVec<[NodeId; 2]>,
}

impl VoterState {
    /// Whether this copy knows that it has lost nothing beyond a log that ends at `last`.
    pub fn has_lost_nothing(&self, last: Position) -> bool {
        self.high_water_mark.is_some_and(|mark| mark <= last)
    }
}

/// A primary's word that it has given up its lease, which frees every promise made to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Release {
    pub epoch: Epoch,
    /// Who should lead next.
    pub successor: NodeId,
    /// False if that primary never served, and only passed on what an unplanned takeover left.
    pub planned: bool,
}

/// A node that has left asks the primary whether it may erase its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DecommissionRequest {
    pub serial: u64,
    /// The copy has nothing committed beyond this.
    pub holds: Index,
    /// The last record that it knows to be committed.
    pub committed: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum DecommissionReply {
    Erase,
    Keep,
}

/// Names one attempt at an import or a repair. Later attempts of one incarnation have greater ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct TransferId(pub u64);

/// Asks for the blocks and rows that the sender's copy has lost to damage.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct PatchRequest {
    pub transfer: TransferId,
    /// The sender has digested this far, so an older snapshot is of no use.
    pub at_least: Index,
    /// As in [`DamageReport::request`](emberfs_types::DamageReport::request).
    pub wanted: Bytes,
}

/// Asks for a snapshot, and acknowledges the pieces of it that have come.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub transfer: TransferId,
    pub wanted: Wanted,
    /// An older snapshot is of no use. The stream is committed this far, in `epoch` or before.
    pub at_least: Index,
    pub epoch: Epoch,
    /// The export that the pieces so far came from. No other may continue them.
    pub export: Option<ExportId>,
    /// How many pieces have arrived without a gap.
    pub received: u32,
    /// How many of those the shared area has taken.
    pub applied: u32,
    /// Nothing has come for a while: send the rest again.
    pub again: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub transfer: TransferId,
    pub export: ExportId,
    /// The greatest epoch that the source knows. A primary older than that may not have what the
    /// snapshot holds, and must not take the importer's progress for an acknowledgement.
    pub epoch: Epoch,
    pub number: u32,
    pub chunk: Chunk,
}
