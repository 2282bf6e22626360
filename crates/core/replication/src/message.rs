//! The messages of the replication protocol. Any message may be lost, repeated or reordered.

use bytes::Bytes;
use emberfs_types::{
    Chunk, Epoch, EpochId, ExportId, Incarnation, Index, InodeId, Instant, LeaseTerm, Membership,
    MembershipVersion, NodeId, Patch, Position, Record, ResumePoint, SpaceLevel, StoredPositions,
    Tenure, VolumeId, Wanted,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::age::witness::{JournalReport, Testimony};
use crate::election::interim::Interim;

/// A message between two replicators. It encodes to less than 4 MB.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub(crate) from: Incarnation,
    /// The receiver's incarnation. It proves that the message was created after the receiver
    /// started.
    pub(crate) to: Option<Incarnation>,
    pub(crate) body: Body,
}

impl Message {
    /// Whether this message asks for a confirmation, for which a call waits.
    pub const fn asks_to_confirm(&self) -> bool {
        matches!(self.body, Body::Confirm(..))
    }

    /// Whether this message belongs with the heartbeats, which must not queue behind records.
    pub fn is_heartbeat(&self) -> bool {
        matches!(
            self.body,
            Body::Heartbeat(_)
                | Body::HeartbeatFor(..)
                | Body::Promises(_)
                | Body::PromisesAt(..)
                | Body::Complaint(_)
                | Body::Overslept
                | Body::Journal(_)
                | Body::Reminder(_)
                | Body::AskTenure
                | Body::Tenure(_)
        )
    }

    /// Whether this message is a chunk of a snapshot, or of a thin copy's old bytes. Those are large, and no call waits for them.
    pub fn is_chunk(&self) -> bool {
        matches!(self.body, Body::About(_, Topic::SnapshotChunk(_) | Topic::OldBytes(..)))
    }

    /// Whether this message is only a hint, which may wait for another.
    pub fn is_hint(&self) -> bool {
        matches!(self.body, Body::About(_, Topic::Warm(_)))
    }

    /// Whether this message is an acknowledgement. Those are small, and calls wait for them.
    pub fn is_ack(&self) -> bool {
        matches!(self.body, Body::About(_, Topic::Ack(_)) | Body::Confirmed(..))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Body {
    Heartbeat(Heartbeat),
    Promises(Promises),
    About(VolumeId, Topic),
    /// Promises, with the time by their sender's clock. Since version 2.
    PromisesAt(Promises, Instant),
    /// A heartbeat for a confirmation, which travels with the records. Since version 3.
    Confirm(Heartbeat, LeaseTerm),
    /// Its answer, as [`Self::PromisesAt`].
    Confirmed(Promises, Instant),
    /// The sender's daemon is about to end, so no volume should be handed to it. Since version 3.
    Stopping,
    /// A heartbeat that asks for promises of less than the longest term. Since version 3.
    HeartbeatFor(Heartbeat, LeaseTerm),
    /// The receiver answers the sender's heartbeats late, and these nodes answer them promptly. Since version 5.
    Complaint(Vec<NodeId>),
    /// The sender keeps waking late, so it should be timed at all instants. Since version 5.
    Overslept,
    /// How far the sender's journal is flushed. Since version 6.
    Journal(JournalReport),
    /// The receiver's node has reported more than that before. Since version 6.
    Reminder(Testimony),
    /// The sender has another server for the receiver's node. Since version 6.
    AskTenure,
    /// The sender has read this tenure of its own in the map. Since version 6.
    Tenure(Tenure),
}

impl Body {
    pub const fn heartbeat(heartbeat: Heartbeat, term: LeaseTerm) -> Self {
        match term {
            LeaseTerm::LONGEST => Self::Heartbeat(heartbeat),
            _ => Self::HeartbeatFor(heartbeat, term),
        }
    }
}

/// A message about one volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Topic {
    Append(Append),
    Ack(Ack),
    Mismatch(Mismatch),
    /// The receiver sent a message from an epoch earlier than this one.
    StaleEpoch(Epoch),
    /// The sender's lease promise has expired or is about to, and it wants an election. The
    /// timestamp is an echo, as in a [`Heartbeat`], and shows how recent the message is.
    PreVote(Box<VoterState>, Option<Instant>),
    /// The sender has claimed `VoterState::epoch` in the map, and asks the receiver to seal it.
    RequestVote(Box<VoterState>),
    /// The sender has durably sealed `VoterState::epoch` for the receiver.
    Vote(Box<VoterState>),
    /// Records that follow this position, for a copy whose journal was damaged.
    LostRecords(Position, Vec<Record>),
    /// The receiver sent a message under a membership older than this one.
    Membership(Membership),
    Fetch(Box<Fetch>),
    SnapshotChunk(SnapshotChunk),
    /// The sender cannot serve this transfer.
    NoExport(TransferId),
    PatchRequest(PatchRequest),
    Patch(TransferId, Patch),
    DecommissionRequest(DecommissionRequest),
    /// The primary's reply to the decommission request with this serial number.
    DecommissionReply(u64, DecommissionReply),
    /// These ranges (inode, offset, length) are being read on the primary.
    Warm(Vec<(InodeId, u64, u32)>),
    /// The sender has claimed this epoch in the map for the receiver. It came with version 2.
    Claimed(Epoch),
    /// A fetch that can be resumed, with its [`Wanted::resume`]. It came with version 2.
    FetchFrom(Box<Fetch>, ResumePoint),
    /// An append that has an update, and the ids of the latest epochs. It came with version 2.
    AppendWithLineage(Box<Append>, Vec<EpochId>),
    /// A decommission request that says more about the sender's log. It came with version 2.
    DecommissionRequestWithLog(DecommissionRequest, FormerLog),
    /// The daemon that the sender had in this epoch has ended. It came with version 3.
    Restarted(Epoch),
    /// The first [`Self::FetchFrom`] of a new copy that takes whole packs, with its list of those that it has.
    /// It came with version 3.
    FetchPacks(Box<Fetch>, ResumePoint, Vec<u64>),
    /// The sender serves the volume in this epoch, although it is bare. It came with version 3.
    BarePrimary(Epoch),
    /// The sender is no member, and has received this much of a new copy. It came with version 3.
    Unfinished(crate::Rebuild),
    /// The primary's reply if it has no use for that copy. It came with version 3.
    Unwanted,
    /// The primary of this epoch has the receiver join with this horizon, which is zero for a full copy.
    /// It came with version 5.
    Invitation(Epoch, Index),
    /// A [`Self::FetchFrom`] with its [`Wanted::horizon`]. It came with version 5.
    FetchThin(Box<Fetch>, ResumePoint, Index),
    /// The stream is committed up to this position. It came with version 5.
    Committed(Position),
    /// The sender needs its watermark for the election in this epoch. It came with version 6.
    ReadWatermark(Epoch),
    /// The receiver's watermark, as read for that request. It came with version 6.
    Watermark(Epoch, StoredPositions),
    /// Records that follow this position in its epoch, from a thin copy during a pre-vote. It came with version 6.
    Relay(Position, Vec<Record>),
    /// The primary that issued this membership wants its thin copy to become a full one. It came with version 6.
    FillIn(MembershipVersion),
    /// The thin copy's answer. It came with version 6.
    FillingIn(MembershipVersion, crate::FillIn),
    /// A thin copy asks for some of its old bytes. It came with version 6.
    OldBytesRequest(PatchRequest),
    /// A full copy's answer, which has no patch if it cannot read them now. It came with version 6.
    OldBytes(TransferId, Option<Patch>),
    /// The latest epochs in which a thin copy has led, and so nobody has served. It came with version 6.
    Interims(Vec<Interim>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// When the heartbeat was sent, by the sender's clock.
    pub sent: Instant,
    /// The `sent` time of the latest heartbeat from the receiver. It proves that the sender can
    /// still receive messages (R7).
    pub echo: Option<Instant>,
    /// The volumes whose leases the sender wants renewed.
    pub leads: Vec<(VolumeId, Epoch)>,
    pub health: Health,
}

/// The reply to a heartbeat: the volumes whose leases the sender has renewed.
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

/// Records from the primary, like Raft's `AppendEntries`. Without records it is a probe, which the
/// replica answers at once.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Append {
    pub epoch: Epoch,
    /// How often the primary has rewound its stream to this replica. The primary ignores mismatches
    /// from earlier rounds, so that one lost message causes one rewind.
    pub round: u32,
    /// The position just before the first record.
    pub previous: Position,
    /// Set if the primary has no older records in memory. A replica that lacks `previous` then
    /// needs a snapshot.
    pub is_oldest: bool,
    pub records: SmallVec<[Record; 1]>,
    /// The end of the primary's log.
    pub end: Index,
    pub committed: Index,
    /// The commit index that would result if the receiver flushed everything that it was sent.
    pub decisive: Index,
    /// Every copy has flushed up to this index, so no copy needs to keep those records in memory.
    pub everywhere: Index,
    /// Repeated until the receiver has persisted the membership and has caught up.
    pub update: Option<Box<MembershipUpdate>>,
}

/// The volume's metadata, which a replica must persist along with the records.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct MembershipUpdate {
    pub membership: Membership,
    pub unclean_elections: Vec<Position>,
    /// Whether the primary has admitted the receiver, which may then vote once it has caught up.
    pub is_admitted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Ack {
    pub epoch: Epoch,
    pub round: u32,
    /// The sender's log matches the primary's, and is durable, up to this index.
    pub flushed: Index,
    /// The sender has the records up to this index, though perhaps only in memory.
    pub held: Index,
    pub committed: Index,
    /// The membership version that the sender has persisted.
    pub membership_version: Option<MembershipVersion>,
    pub trusted: bool,
    pub condition: Condition,
    pub fill: Fill,
}

/// The sender's log does not contain the `previous` position of an [`Append`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Mismatch {
    pub epoch: Epoch,
    pub round: u32,
    /// The last position that the two logs could have in common.
    pub hint: Position,
}

/// The state of a copy in the shared area. The greater is the better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// The copy cannot be read until a snapshot has been installed (R14).
    Incomplete = 0,
    /// Some blocks or rows are waiting for repair.
    Damaged = 3,
    Sound = 4,
    /// Some of the copy's packs cannot be reached. Its log and its rows are whole, so it votes and
    /// acknowledges like any other, but it leads only if no better copy can. It came with version 3, as packs did.
    Bare = 2,
    /// The copy lacks old bytes, or has a seat in which it may. It votes and acknowledges, but never
    /// serves. It came with version 5.
    Thin = 1,
}

/// Whether a copy is known to hold everything that it has ever acknowledged (R13).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum RecoveryState {
    /// The node has restarted, and may have lost records that it once acknowledged.
    Recovering,
    /// The copy found the volume in epoch 0, so there was nothing to lose. A restored map could
    /// show the same, so this state counts only among empty logs, and only until a membership from
    /// a primary is seen.
    Bootstrapping,
    /// The copy has caught up with a primary since the node started.
    CaughtUp,
    /// The copy cannot be read, and its log continues that of no copy that can. So its records are of
    /// use to nobody. It came with version 2.
    Stranded,
}

/// The state that a copy reports in an election.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct VoterState {
    /// The greatest epoch that the copy knows to have been claimed.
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
    /// The nodes that an operator has declared permanently lost.
    pub given_up: SmallVec<[NodeId; 2]>,
}

impl VoterState {
    /// Whether this copy knows that it has lost nothing beyond a log that ends at `last`.
    pub fn has_lost_nothing(&self, last: Position) -> bool {
        self.high_water_mark.is_some_and(|mark| mark <= last)
    }
}

/// A primary's statement that it has released its lease. It cancels every promise made to that
/// primary.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Release {
    pub epoch: Epoch,
    /// The node that should lead next, unless the release [is early](Self::is_early).
    pub successor: NodeId,
    /// False if that primary never served, and only replicated the records left by an unplanned
    /// takeover.
    pub planned: bool,
}

/// A former member asks the primary whether it may erase its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DecommissionRequest {
    pub serial: u64,
    /// The copy has nothing committed beyond this index.
    pub holds: Index,
    /// The last record that the copy knows to be committed.
    pub committed: Position,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum DecommissionReply {
    Erase,
    Keep,
    /// The copy belongs to a fork, and must be kept and reported. It came with version 2.
    Forked,
}

/// What a former member's log shows about writes that the volume could lack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct FormerLog {
    /// The last position that the log has reached, even beyond a gap.
    pub end: Position,
    /// The latest of its epochs that has certainly committed a record.
    pub established: Option<EpochId>,
    /// The epoch of `end`, if the copy has only records beyond a gap, and so presents them as committed
    /// without knowing that they were.
    pub stranded: Option<EpochId>,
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

/// Requests a snapshot, and acknowledges the chunks that have arrived.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub transfer: TransferId,
    pub wanted: Wanted,
    /// The oldest snapshot that the requester can use. The stream is committed up to this index, in
    /// `epoch` or before.
    pub at_least: Index,
    pub epoch: Epoch,
    /// The export that produced the chunks so far. No other export may continue the transfer.
    pub export: Option<ExportId>,
    /// How many chunks have arrived without a gap.
    pub received: u32,
    /// How many of those chunks the shared area has stored.
    pub applied: u32,
    /// No chunk has arrived for a while, so the source should resend the rest.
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
