//! The messages between routes and primaries. Any message may be lost, repeated or reordered, and a
//! message from an epoch other than the receiver's is never acted on (R12).
//!
//! These are the forms that routes and primaries use. [`wire`] has their encodings.

mod wire;

use std::time::Duration;

use bytes::Bytes;
use emberfs_lease::GrantNumber;
use emberfs_types::{
    Answer, Caller, Epoch, Incarnation, Index, Inode, InodeId, Instant, Invalidation, LeaseTerm,
    Name, NodeId, Op, PageCacheRole, Position, SessionId, VolumeId, VolumeSpace,
};
use serde::{Deserialize, Serialize};

use crate::changed_files::ChangedFiles;
use crate::losses::{LossNews, LossNumber};
use crate::open_files::OpenFiles;
use crate::tags::{LockedFiles, Reliance, Revocation};

pub use wire::Message;
pub(crate) use wire::Received;

/// A message between a route and a primary, or between two primaries.
#[derive(Clone, Debug)]
pub(crate) struct SessionMessage {
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub body: Body,
}

#[derive(Clone, Debug)]
pub(crate) enum Body {
    Request(Request),
    Response(Response),
    /// Since version 3.
    Revocation(Revocation),
}

/// Names one of a daemon's requests, so that a repeat of it, or the answer to it, can be recognized.
pub(crate) type Attempt = (Incarnation, u64);

/// From a route to a primary.
#[derive(Clone, Debug)]
pub(crate) enum Request {
    In(SessionId, InSession),
    /// Looks for the primary. Like any request, it is answered by a node that knows of a later
    /// epoch.
    Search,
    /// Opens a session. A node has one session at a time. An existing one ends early only if the
    /// node names it in `replaces`, so that a late duplicate of this message cannot end a live
    /// session.
    Open {
        attempt: Attempt,
        replaces: Option<SessionId>,
        sent: Instant,
        past: Past,
    },
    /// Answers [`Response::Follow`]. Since version 3.
    Following {
        has_callbacks: bool,
    },
    /// Since version 3.
    Watch(crate::watching::WatchRequest),
}

/// What a node that opens a session knows of its last one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Past {
    /// See [`Recovered::table_id`](crate::Recovered::table_id). The node knows nothing of a session that
    /// was opened with another id.
    pub table_id: u64,
    /// Leased writes were lost with that session.
    pub has_lost_writes: bool,
}

/// A request to open a session: its attempt, the session that it replaces, and the node's table id.
pub(crate) type Opening = (Attempt, Option<SessionId>, u64);

/// A request within a session.
#[derive(Clone, Debug)]
pub(crate) enum InSession {
    /// Keeps the session and its file leases alive. With `history`, also asks where each epoch
    /// from that one on began.
    Renew {
        sent: Instant,
        /// When the last answered renewal was sent. It proves that the node can still receive
        /// messages.
        heard: Instant,
        history: Option<Epoch>,
        replay: Option<ReplayQueue>,
        /// Until this primary has first answered: the lock requests that are still waiting, and
        /// will be resent.
        waiting: Vec<RequestId>,
        /// The files on which the session holds callbacks, until this primary has confirmed the
        /// session.
        callbacks: Option<(RequestId, Vec<InodeId>)>,
    },
    Call(CallRequest),
    /// The node has abandoned the session, so none of its requests may be executed any more.
    Close,
    /// Returns file leases, up to these grant numbers, and keeps callbacks on some of the files.
    Return(Vec<(InodeId, GrantNumber)>, (RequestId, Vec<InodeId>)),
    /// Drops the callbacks that were registered before this request id.
    DropCallbacks(RequestId, Vec<InodeId>),
    /// Answers [`ToSession::Invalidation`]: the kernel knows of the file's changes up to this one.
    Invalidated(InodeId, Index),
    /// Answers [`ToSession::Orphans`] with those that this node still has open.
    InUse {
        round: u64,
        inodes: Vec<InodeId>,
    },
    /// Comes before a renewal, from a node that is not the primary's. Since version 2.
    OpenFiles(OpenFiles),
    /// Searches for a deadlock from this wait for a lock. Since version 2.
    Probes(RequestId, Vec<Probe>),
    /// The daemon is stopping, and has returned its file leases. Since version 2.
    Stopping,
    /// How long each unanswered wait for a lock has lasted. Comes before each renewal, until this primary
    /// has first answered. Since version 2.
    Waited(Vec<(RequestId, Duration)>),
    /// Comes just before `Close`, if the node has no file open and no call under way. Since version 2.
    Unused,
    /// Asks for a tag for the calls to `volume` that rely on this session's locks. Since version 3.
    WantTag {
        volume: VolumeId,
        files: LockedFiles,
        asked: Attempt,
    },
    /// Asks for the revocation of a note's tag. Since version 3.
    Withdraw(Position),
    /// This change has timed out, and is to be answered without being executed. A write comes without
    /// its data. Since version 3.
    Cancel(CallRequest),
    /// The last loss for which the node has marked its descriptors, and whether it had any when it got this
    /// session. Acknowledges [`ToSession::Losses`], and comes before each renewal until this primary has first
    /// answered. Since version 3.
    KnowsLosses {
        upto: LossNumber,
        has_older_files: bool,
    },
    /// Answers [`ToSession::CheckClosed`]. Since version 3.
    StillOpen(CloseCheck),
    /// The node's clock may stop, so it would return every file lease. Comes before each renewal until this
    /// primary has first answered. Since version 3.
    WantsNoLeases,
    /// The requests before this one were an earlier daemon's, and must not be executed any more. Since version 4.
    DropBefore(RequestId),
    /// Comes before the renewal that resumes callbacks with this request id. Apart from these files, the kernel has
    /// taken in every invalidation that the node has acknowledged in this session. Since version 5.
    InDoubt(RequestId, Vec<InodeId>),
}

/// The leased writes of earlier epochs that are not known to be committed, and so must be replayed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ReplayQueue {
    /// The epoch in which the oldest was made.
    pub since: Epoch,
    /// The session's count of leased writes, up to and including the newest.
    pub upto: u64,
}

/// Numbers a route's calls, in the order that they were first sent.
pub(crate) type RequestId = u64;

/// The answer to a request for a lock that only an earlier waiter stands in the way of. The caller gets
/// `EAGAIN`, unless it turns out to have inherited a lock. Since version 2.
pub(crate) const BEHIND_WAITER: emberfs_types::Errno = emberfs_types::Errno::EBUSY;

/// How many changes a session may have in flight, waits for locks included.
pub(crate) const SLOTS: u16 = 4096;

/// A call on its way to the primary.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent facts")]
pub(crate) struct CallRequest {
    pub request_id: RequestId,
    /// How many leased writes the session made before this call. It waits for them all (R2).
    pub after: u64,
    pub dedup: Dedup,
    pub caller: Caller,
    pub inode: InodeId,
    pub op: Op,
    pub role: PageCacheRole,
    /// The change may be acknowledged before it is committed, like an unstable write in NFS,
    /// because the caller's node fences the caller if the change is lost. This is honoured only on
    /// the primary's own node.
    pub allow_unstable: bool,
    /// The write has already returned to its caller: it is a logged write or a leased write.
    pub returned: bool,
    /// The node holds a callback on the file. The primary may not know that, if the file was opened
    /// under a lease.
    pub has_callback: bool,
    /// The request has been sent before.
    pub repeated: bool,
    /// The call makes a lock file whose maker its node will fence, or is that maker's removal of it.
    /// Or it asks for a lock, and its process holds one already in any volume.
    /// Or, since version 6, it is a write by the holder of a lock file.
    /// [`wire`] sends this beside the call.
    #[serde(skip)]
    pub is_by_holder: bool,
    /// [`wire`] sends the tags beside the call.
    #[serde(skip)]
    pub reliance: Reliance,
}

/// How the primary detects a duplicate of a request, so that the call is applied once (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Dedup {
    /// The call changes nothing, so it may be executed twice.
    Idempotent,
    /// The primary caches the last request id and reply of each slot, as NFSv4.1 does. A slot
    /// carries one call at a time.
    Slot(u16),
    /// It is the session's leased write number `after + 1`, and the primary counts them.
    Leased,
}

/// From a primary to a route.
#[derive(Clone, Debug)]
pub(crate) enum Response {
    /// The volume is served by this node, or soon will be, in the epoch of this message.
    Moved {
        primary: NodeId,
    },
    /// The reply to an `Open` waits for a commit. Meanwhile this message shows, as `Renewed` would,
    /// that the primary is alive.
    Opening {
        sent: Instant,
        term: Duration,
        whole: LeaseTerm,
        stuck: Duration,
    },
    /// The session is open, and committed.
    Opened {
        attempt: Attempt,
        session: SessionId,
    },
    /// The node still has this other session.
    Occupied {
        attempt: Attempt,
        session: SessionId,
    },
    In(SessionId, ToSession),
    /// Asks a node to follow this primary, which waits for that because its predecessor's lease was released
    /// early. Since version 3.
    Follow,
    /// Since version 3.
    Watch(crate::watching::WatchResponse),
}

/// A response within a session.
#[derive(Clone, Debug)]
pub(crate) enum ToSession {
    /// File leases hold for `term` from when the request was `sent`, out of the primary's `whole` term. It has
    /// been unable to commit for `stuck`.
    Renewed {
        sent: Instant,
        term: Duration,
        whole: LeaseTerm,
        stuck: Duration,
        history: Option<Vec<(Epoch, Index)>>,
        /// For `statfs`, which never waits for the primary.
        space: VolumeSpace,
    },
    /// The session is over, and its locks and leases with it.
    Ended,
    CallReply(CallReply),
    /// Asks for file leases back.
    Recall(Vec<(InodeId, GrantNumber)>),
    /// A file on which the session holds a callback has changed.
    Invalidation(Invalidation),
    /// Asks which of these files, which have no names left, are still open.
    Orphans {
        round: u64,
        inodes: Vec<InodeId>,
    },
    /// Passes on [`InSession::Probes`] to an owner whose lock on this file keeps that call waiting. Since
    /// version 2.
    Probes {
        inode: InodeId,
        owner: emberfs_types::LockOwner,
        probes: Vec<Probe>,
    },
    /// The disks have room again, for the changes that were refused with a [pause](CallReply::pause). Since
    /// version 2.
    HasRoom,
    /// Answers [`InSession::WantTag`]. The note, and every lock that was granted before the request, is
    /// committed. Since version 3.
    Tag {
        volume: VolumeId,
        note: Position,
        files: LockedFiles,
        asked: Attempt,
    },
    /// Answers [`InSession::Withdraw`]: the tag has been revoked. Since version 3.
    Withdrawn(Position),
    /// The losses that the node has not acknowledged. Since version 3.
    Losses(LossNews),
    /// Asks whether the file of a `flock` is still open. Since version 3.
    CheckClosed(CloseCheck),
    /// These calls wait their turn in a queue that has moved, so that time does not count against them. Since version 3.
    Queued(Vec<RequestId>),
    /// Another process wants to remove this lock file, which has not changed for long. Since version 4.
    StaleLockFile(InodeId),
    /// The reply to [`InSession::DropBefore`]. Since version 4.
    DroppedBefore(RequestId),
    /// As `Ended`, from the primary that has ended the session. It had taken no call from this one on. Since version 4.
    EndedBefore(RequestId),
    /// A reply waits for the invalidation of this file, whose callback was resumed. Since version 5.
    Awaited(InodeId),
    /// Answers [`InSession::InDoubt`]: the kernel has missed no change to any other file. Since version 5.
    Changed(Box<ChangedFiles>),
}

/// A `flock`, and the call that it keeps out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CloseCheck {
    pub inode: InodeId,
    pub owner: emberfs_types::LockOwner,
    pub call: (SessionId, RequestId),
}

/// Names a wait for a lock among all nodes and volumes.
pub(crate) type WaitId = (NodeId, VolumeId, RequestId);

/// A search for a deadlock, which follows who waits for whom from one wait.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub origin: WaitId,
    /// When that wait sent it, by its node's clock. Every other wait passes each probe on only once.
    pub sent: Instant,
}

/// The reply to a [`CallRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CallReply {
    pub request_id: RequestId,
    pub answer: Answer,
    /// The record of an unstable change.
    pub unconfirmed: Option<Position>,
    /// The files that an unstable change gave a name or took one from. Such a reply never leaves
    /// its node.
    #[serde(skip)]
    pub named: [Option<InodeId>; 2],
    /// How long to withhold the answer from the caller, in order to throttle it. With `ENOSPC`, how long
    /// to wait for [`ToSession::HasRoom`].
    pub pause: Duration,
    pub grants: Vec<Grant>,
    /// This replies to a resent request, so the first request or its reply was lost. Or the call may have
    /// waited for an unreachable holder. Either way its wait was not for slow disks.
    pub repeated: bool,
}

impl CallReply {
    pub fn plain(&CallRequest { request_id, repeated, .. }: &CallRequest, answer: Answer) -> Self {
        let (unconfirmed, pause, grants) = (None, Duration::ZERO, Vec::new());
        Self { request_id, answer, unconfirmed, named: [None; 2], pause, grants, repeated }
    }
}

/// A file lease, and the committed inode that it starts from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Grant {
    pub inode: InodeId,
    pub number: GrantNumber,
    pub write: bool,
    pub attributes: Inode,
    /// How many of the session's leased writes had been applied when it was made.
    pub after: u64,
    /// Bytes that the holder is likely to read, by offset. For a directory, see [`Self::names`].
    pub contents: Vec<(u64, Bytes)>,
}

/// All the names in a directory.
pub(crate) type Names = Vec<(Name, InodeId)>;

impl Grant {
    /// A small directory's lease can come with its names, as its only contents. Since version 5.
    pub fn names(&self) -> Option<Names> {
        let (_, bytes) = self.contents.first()?;
        (self.attributes.kind == emberfs_types::Kind::Directory).then_some(())?;
        postcard::from_bytes(bytes).ok()
    }

    pub fn set_names(&mut self, names: &Names) {
        self.contents = vec![(0, postcard::to_stdvec(names).expect("a vector grows").into())];
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("leased-names").postcard::<Names>("names").check();
}
