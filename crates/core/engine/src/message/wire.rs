//! The encoding of messages. It is converted to and from [the parent module](super)'s types as a message arrives
//! and leaves, so routes and primaries never see it.
//!
//! Postcard numbers the variants, and cannot add a field to one. So a variant that is no longer sent keeps its
//! place, and a message that has gained a field has a second variant. A sender uses the oldest that can say it all.

use std::time::Duration;

use emberfs_lease::GrantNumber;
use emberfs_replication as replication;
use emberfs_types::{
    Epoch, Index, InodeId, Instant, Invalidation, LeaseTerm, LockOwner, NodeId, Position, Premise,
    SessionId, VolumeId, VolumeSpace,
};
use serde::{Deserialize, Serialize};

use super::{Attempt, CallReply, CallRequest, CloseCheck, Probe, ReplayQueue, RequestId};
use crate::changed_files::ChangedFiles;
use crate::losses::{LossNews, LossNumber};
use crate::open_files::OpenFiles;
use crate::tags::{LockedFiles, Reliance, Revocation, Tag};
use crate::watching::{WatchRequest, WatchResponse};

/// A message between two nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message(Kind);

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Kind {
    Replication(replication::Message),
    Session(SessionMessage),
    /// No longer sent.
    ReplicationAt(replication::Message, Instant),
    /// No longer sent.
    SessionAt(SessionMessage, Instant),
}

/// A message as it has been read.
pub(crate) enum Received {
    Replication(replication::Message),
    Session(super::SessionMessage),
}

impl Message {
    /// Converts the message to today's form, unless it is of a kind that is no longer sent.
    pub(crate) fn read(self) -> Option<Received> {
        match self.0 {
            Kind::Replication(message) => Some(Received::Replication(message)),
            Kind::Session(SessionMessage { volume, epoch, body }) => {
                Some(Received::Session(super::SessionMessage { volume, epoch, body: body.read()? }))
            }
            Kind::ReplicationAt(..) | Kind::SessionAt(..) => None,
        }
    }

    /// Whether the message belongs on the connection that is kept free of bulk data.
    pub fn is_heartbeat(&self) -> bool {
        matches!(&self.0, Kind::Replication(message) if message.is_heartbeat())
    }

    /// Whether the message is part of a call, apart from its records. Most others go on while no call is made.
    pub const fn is_part_of_call(&self) -> bool {
        match &self.0 {
            Kind::Replication(message) => message.asks_to_confirm(),
            _ => !self.is_renewal(),
        }
    }

    /// Whether the message only keeps a session alive.
    const fn is_renewal(&self) -> bool {
        let Kind::Session(SessionMessage { body, .. }) = &self.0 else { return false };
        match body {
            Body::Request(Request::In(_, request)) => matches!(request, InSession::Renew { .. }),
            Body::Response(Response::In(_, response) | Response::InTerm(_, response, _)) => {
                matches!(response, ToSession::Renewed { .. })
            }
            _ => false,
        }
    }

    /// Whether the message is a chunk of a snapshot, which should not share a connection with records.
    pub fn is_chunk(&self) -> bool {
        matches!(&self.0, Kind::Replication(message) if message.is_chunk())
    }

    /// Whether the message is only a hint, which is not worth a packet of its own.
    pub fn is_hint(&self) -> bool {
        matches!(&self.0, Kind::Replication(message) if message.is_hint())
    }

    /// Whether the message acknowledges records, and so should take whichever connection is
    /// quicker.
    pub fn is_ack(&self) -> bool {
        matches!(&self.0, Kind::Replication(message) if message.is_ack())
    }
}

impl From<replication::Message> for Message {
    fn from(message: replication::Message) -> Self {
        Self(Kind::Replication(message))
    }
}

impl From<super::SessionMessage> for Message {
    fn from(super::SessionMessage { volume, epoch, body }: super::SessionMessage) -> Self {
        Self(Kind::Session(SessionMessage { volume, epoch, body: body.into() }))
    }
}

/// Defines both conversions for an enum. `same` lists the variants that are encoded as they are, and the arms for the
/// others follow.
macro_rules! convert {
    (
        $name:ident,
        same: [$($variant:ident $(($($item:ident),+))? $({ $($field:ident),+ })?,)*],
        read: { $($read:pat => $as_read:expr,)* },
        write: { $($written:pat => $as_written:expr,)* },
    ) => {
        impl $name {
            fn read(self) -> Option<super::$name> {
                Some(match self {
                    $(Self::$variant $(($($item),+))? $({ $($field),+ })? =>
                        super::$name::$variant $(($($item),+))? $({ $($field),+ })?,)*
                    $($read => $as_read,)*
                })
            }
        }

        impl From<super::$name> for $name {
            fn from(value: super::$name) -> Self {
                match value {
                    $(super::$name::$variant $(($($item),+))? $({ $($field),+ })? =>
                        Self::$variant $(($($item),+))? $({ $($field),+ })?,)*
                    $($written => $as_written,)*
                }
            }
        }
    };
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct SessionMessage {
    volume: VolumeId,
    epoch: Epoch,
    body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Body {
    Request(Request),
    Response(Response),
    Revocation(Revocation),
}

convert! {
    Body,
    same: [Revocation(revocation),],
    read: {
        Self::Request(request) => super::Body::Request(request.read()?),
        Self::Response(response) => super::Body::Response(response.read()?),
    },
    write: {
        super::Body::Request(request) => Self::Request(request.into()),
        super::Body::Response(response) => Self::Response(response.into()),
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Request {
    /// No longer sent.
    Open {
        attempt: Attempt,
        replaces: Option<SessionId>,
        sent: Instant,
    },
    In(SessionId, InSession),
    Search,
    OpenAfter {
        attempt: Attempt,
        replaces: Option<SessionId>,
        sent: Instant,
        past: Past,
    },
    /// No longer sent.
    Abandon(SessionId),
    Following {
        has_callbacks: bool,
    },
    Watch(WatchRequest),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Past {
    table_id: u64,
    /// Always false.
    is_recent: bool,
    has_lost_writes: bool,
}

convert! {
    Request,
    same: [Search, Following { has_callbacks }, Watch(request),],
    read: {
        Self::In(session, request) => super::Request::In(session, request.read()?),
        Self::OpenAfter { attempt, replaces, sent, past } => {
            let past = super::Past { table_id: past.table_id, has_lost_writes: past.has_lost_writes };
            super::Request::Open { attempt, replaces, sent, past }
        },
        Self::Open { .. } | Self::Abandon(_) => return None,
    },
    write: {
        super::Request::In(session, request) => Self::In(session, request.into()),
        super::Request::Open { attempt, replaces, sent, past } => {
            let super::Past { table_id, has_lost_writes } = past;
            let past = Past { table_id, is_recent: false, has_lost_writes };
            Self::OpenAfter { attempt, replaces, sent, past }
        },
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum InSession {
    Renew {
        sent: Instant,
        heard: Instant,
        history: Option<Epoch>,
        replay: Option<ReplayQueue>,
        waiting: Vec<RequestId>,
        callbacks: Option<(RequestId, Vec<InodeId>)>,
    },
    Call(CallRequest),
    Close,
    Return(Vec<(InodeId, GrantNumber)>, (RequestId, Vec<InodeId>)),
    DropCallbacks(RequestId, Vec<InodeId>),
    Invalidated(InodeId, Index),
    InUse {
        round: u64,
        inodes: Vec<InodeId>,
    },
    CallByHolder(CallRequest),
    /// No longer sent.
    GuardedCall {
        call: CallRequest,
        is_by_holder: bool,
        until: Deadline,
    },
    OpenFiles(OpenFiles),
    /// `until` is no longer sent.
    CallOnPremise {
        call: Box<CallRequest>,
        is_by_holder: bool,
        until: Option<Deadline>,
        premise: Premise,
    },
    Probes(RequestId, Vec<Probe>),
    /// No longer sent.
    LossNoted(InodeId, SessionId),
    Stopping,
    Waited(Vec<(RequestId, Duration)>),
    Unused,
    /// No longer sent.
    Warned(Vec<(InodeId, SessionId)>),
    TaggedCall {
        call: Box<CallRequest>,
        is_by_holder: bool,
        premise: Option<emberfs_types::Premise>,
        tags: Vec<Tag>,
    },
    WantTag {
        volume: VolumeId,
        files: LockedFiles,
        asked: Attempt,
    },
    Withdraw(Position),
    Cancel(CallRequest),
    KnowsLosses {
        upto: LossNumber,
        has_older_files: bool,
    },
    StillOpen(CloseCheck),
    WantsNoLeases,
    DropBefore(RequestId),
    InDoubt(RequestId, Vec<InodeId>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Deadline {
    primary: Instant,
    causal: Instant,
}

convert! {
    InSession,
    same: [
        Renew { sent, heard, history, replay, waiting, callbacks },
        Close,
        Return(leases, callbacks),
        DropCallbacks(before, inodes),
        Invalidated(inode, upto),
        InUse { round, inodes },
        OpenFiles(report),
        Probes(wait, probes),
        Stopping,
        Waited(ages),
        Unused,
        WantTag { volume, files, asked },
        Withdraw(note),
        Cancel(call),
        KnowsLosses { upto, has_older_files },
        StillOpen(check),
        WantsNoLeases,
        DropBefore(first),
        InDoubt(since, inodes),
    ],
    read: {
        Self::Call(call) => super::InSession::Call(call),
        Self::CallByHolder(call) => super::InSession::Call(CallRequest { is_by_holder: true, ..call }),
        Self::CallOnPremise { mut call, is_by_holder, until: None, premise } => {
            (call.is_by_holder, call.caller.premise) = (is_by_holder, Some(premise));
            super::InSession::Call(*call)
        },
        Self::TaggedCall { mut call, is_by_holder, premise, tags } => {
            (call.is_by_holder, call.caller.premise) = (is_by_holder, premise);
            super::InSession::Call(CallRequest { reliance: Reliance::Tags(tags), ..*call })
        },
        Self::GuardedCall { .. } | Self::CallOnPremise { until: Some(_), .. } | Self::Warned(_) | Self::LossNoted(..) => return None,
    },
    write: {
        super::InSession::Call(call) => Self::of_call(call),
    },
}

impl InSession {
    /// Puts beside the call the fields that its own encoding lacks.
    fn of_call(mut call: CallRequest) -> Self {
        let (is_by_holder, premise) = (call.is_by_holder, call.caller.premise);
        match (&mut call.reliance, premise) {
            (Reliance::Tags(tags), _) => {
                let tags = std::mem::take(tags);
                Self::TaggedCall { call: call.into(), is_by_holder, premise, tags }
            }
            (_, Some(premise)) => {
                Self::CallOnPremise { call: call.into(), is_by_holder, until: None, premise }
            }
            (_, None) if is_by_holder => Self::CallByHolder(call),
            (_, None) => Self::Call(call),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Response {
    Moved {
        primary: NodeId,
    },
    Opening {
        sent: Instant,
        term: Duration,
        stuck: Duration,
    },
    Opened {
        attempt: Attempt,
        session: SessionId,
    },
    Occupied {
        attempt: Attempt,
        session: SessionId,
    },
    In(SessionId, ToSession),
    /// No longer sent.
    InAt(SessionId, ToSession, Instant),
    /// No longer sent.
    Abandoned(SessionId),
    /// No longer sent.
    OpenedAfterTakeover {
        attempt: Attempt,
        session: SessionId,
        takeover: Epoch,
    },
    Follow,
    Watch(WatchResponse),
    /// As [`Self::In`], for a renewal by a primary whose lease term is not the longest.
    InTerm(SessionId, ToSession, LeaseTerm),
    /// As [`Self::Opening`], likewise.
    OpeningInTerm {
        sent: Instant,
        term: Duration,
        stuck: Duration,
        whole: LeaseTerm,
    },
}

convert! {
    Response,
    same: [
        Moved { primary },
        Opened { attempt, session },
        Occupied { attempt, session },
        Follow,
        Watch(response),
    ],
    read: {
        Self::In(session, response) => super::Response::In(session, response.read()?),
        Self::InTerm(session, response, term) => {
            let mut response = response.read()?;
            if let super::ToSession::Renewed { whole, .. } = &mut response {
                *whole = term;
            }
            super::Response::In(session, response)
        },
        Self::Opening { sent, term, stuck } => {
            super::Response::Opening { sent, term, stuck, whole: LeaseTerm::LONGEST }
        },
        Self::OpeningInTerm { sent, term, stuck, whole } => super::Response::Opening { sent, term, stuck, whole },
        Self::InAt(..) | Self::Abandoned(_) | Self::OpenedAfterTakeover { .. } => return None,
    },
    write: {
        super::Response::In(session, response) => match response {
            super::ToSession::Renewed { whole, .. } if whole < LeaseTerm::LONGEST => {
                Self::InTerm(session, response.into(), whole)
            }
            _ => Self::In(session, response.into()),
        },
        super::Response::Opening { sent, term, stuck, whole } => match whole {
            LeaseTerm::LONGEST => Self::Opening { sent, term, stuck },
            whole => Self::OpeningInTerm { sent, term, stuck, whole },
        },
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum ToSession {
    Renewed {
        sent: Instant,
        term: Duration,
        stuck: Duration,
        history: Option<Vec<(Epoch, Index)>>,
        space: VolumeSpace,
    },
    Ended,
    CallReply(CallReply),
    Recall(Vec<(InodeId, GrantNumber)>),
    Invalidation(Invalidation),
    Orphans {
        round: u64,
        inodes: Vec<InodeId>,
    },
    Probes {
        inode: InodeId,
        owner: LockOwner,
        probes: Vec<Probe>,
    },
    /// No longer sent.
    LostLease(CallReply, SessionId),
    HasRoom,
    /// No longer sent.
    Warning(Vec<(InodeId, SessionId)>),
    Tag {
        volume: VolumeId,
        note: Position,
        files: LockedFiles,
        asked: Attempt,
    },
    Withdrawn(Position),
    Losses(LossNews),
    CheckClosed(CloseCheck),
    Queued(Vec<RequestId>),
    StaleLockFile(InodeId),
    DroppedBefore(RequestId),
    EndedBefore(RequestId),
    Awaited(InodeId),
    Changed(Box<ChangedFiles>),
}

convert! {
    ToSession,
    same: [
        Ended,
        CallReply(reply),
        Recall(leases),
        Invalidation(invalidation),
        Orphans { round, inodes },
        Probes { inode, owner, probes },
        HasRoom,
        Tag { volume, note, files, asked },
        Withdrawn(note),
        Losses(news),
        CheckClosed(check),
        Queued(reads),
        StaleLockFile(inode),
        DroppedBefore(first),
        EndedBefore(first),
        Awaited(inode),
        Changed(files),
    ],
    read: {
        Self::Renewed { sent, term, stuck, history, space } => {
            super::ToSession::Renewed { sent, term, whole: LeaseTerm::LONGEST, stuck, history, space }
        },
        Self::LostLease(..) | Self::Warning(_) => return None,
    },
    write: {
        super::ToSession::Renewed { sent, term, whole: _, stuck, history, space } => {
            Self::Renewed { sent, term, stuck, history, space }
        },
    },
}

#[cfg(test)]
mod tests;
