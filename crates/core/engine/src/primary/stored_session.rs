//! How a session is kept in the stream, beside its id in [`MetaKey::Session`].
//!
//! All its entries are stored under [`MetaKey::CachedReply`]. Those that are not replies have the slots from
//! [`SLOTS`] on, which no call can use. Only this module knows those numbers.

use std::time::Duration;

use emberfs_types::{
    Answer, Change, Epoch, InodeId, MetaKey, NodeId, ServerId, Undecodable, read_meta,
};

use crate::losses::LossNumber;
use crate::message::{RequestId, SLOTS};

const LEASED_SLOT: u16 = SLOTS;
const CALLBACK_HOLDER_SLOT: u16 = SLOTS + 1;
const CLOSED_SLOT: u16 = SLOTS + 2;
const TABLE_SLOT: u16 = SLOTS + 3;
const TERM_SLOT: u16 = SLOTS + 4;
const MISSED_SLOT: u16 = SLOTS + 5;
const LISTED_SLOT: u16 = SLOTS + 6;
const SERVER_SLOT: u16 = SLOTS + 7;

/// The last call made through a slot.
pub(super) struct CachedReply {
    pub request_id: RequestId,
    pub answer: Answer,
}

/// One fact about a session.
pub(super) enum SessionEntry {
    Reply(u16, CachedReply),
    /// How many of its leased writes have been applied.
    Leased(u64),
    /// Whether the next primary must give it a grace period to reclaim its callbacks.
    CallbackHolder(bool),
    /// It owes no leased write, and gets no write lease. Its node has closed it, is stopping or is the primary.
    Closed(bool),
    /// The [id](crate::message::Past::table_id) of the recovery table in which its node tracks it.
    Table(u64),
    /// How much of its term was left when the primary of this epoch began a handover. Since version 2.
    Term(Epoch, Duration),
    /// The last loss during which its node was away, or `None` while it still is. Since version 3.
    Missed(Option<LossNumber>),
    /// The shared files on which it may have a write lease. Since version 3.
    Listed(Vec<InodeId>),
    /// The server that has opened it, if the map named that. Since version 6.
    Server(ServerId),
}

/// Names a [`SessionEntry`].
#[derive(Clone, Copy)]
pub(super) enum SessionKey {
    Reply(u16),
    Leased,
    CallbackHolder,
    Closed,
    Table,
    Term,
    Missed,
    Listed,
    Server,
}

impl SessionKey {
    pub const fn of(self, node: NodeId) -> MetaKey {
        let slot = match self {
            Self::Reply(slot) => slot,
            Self::Leased => LEASED_SLOT,
            Self::CallbackHolder => CALLBACK_HOLDER_SLOT,
            Self::Closed => CLOSED_SLOT,
            Self::Table => TABLE_SLOT,
            Self::Term => TERM_SLOT,
            Self::Missed => MISSED_SLOT,
            Self::Listed => LISTED_SLOT,
            Self::Server => SERVER_SLOT,
        };
        MetaKey::CachedReply(node, slot)
    }
}

impl SessionEntry {
    /// Decodes a slot. Slots must be read in order, since a later one can replace an entry of an earlier one.
    pub fn read(slot: u16, bytes: &[u8]) -> Result<impl Iterator<Item = Self>, Undecodable> {
        let mut implied = None;
        let entry = match slot {
            LEASED_SLOT => Self::Leased(read_meta(bytes)?),
            CALLBACK_HOLDER_SLOT => Self::CallbackHolder(read_meta(bytes)?),
            CLOSED_SLOT => Self::Closed(read_meta(bytes)?),
            TABLE_SLOT => {
                // Version 2 had no `Missed`, and kept the last takeover that the node had missed here.
                let (id, takeover) = read_meta(bytes)?;
                implied = Some(Self::Missed(Some(LossNumber::first_of(takeover))));
                Self::Table(id)
            }
            TERM_SLOT => read_meta(bytes).map(|(epoch, left)| Self::Term(epoch, left))?,
            MISSED_SLOT => Self::Missed(read_meta(bytes)?),
            LISTED_SLOT => Self::Listed(read_meta(bytes)?),
            SERVER_SLOT => Self::Server(read_meta(bytes)?),
            slot => {
                let (request_id, answer) = read_meta(bytes)?;
                Self::Reply(slot, CachedReply { request_id, answer })
            }
        };
        Ok(std::iter::once(entry).chain(implied))
    }

    /// The change that stores the entry for this node's session.
    pub fn put(&self, node: NodeId) -> Change {
        match self {
            Self::Reply(slot, reply) => put_reply(node, *slot, reply.request_id, &reply.answer),
            Self::Leased(count) => Change::put_meta(SessionKey::Leased.of(node), count),
            Self::CallbackHolder(is) => Change::put_meta(SessionKey::CallbackHolder.of(node), is),
            Self::Closed(is) => Change::put_meta(SessionKey::Closed.of(node), is),
            Self::Table(id) => {
                Change::put_meta(SessionKey::Table.of(node), &(id, Epoch::default()))
            }
            Self::Term(epoch, left) => Change::put_meta(SessionKey::Term.of(node), &(epoch, left)),
            Self::Missed(missed) => Change::put_meta(SessionKey::Missed.of(node), missed),
            Self::Listed(files) => Change::put_meta(SessionKey::Listed.of(node), files),
            Self::Server(server) => Change::put_meta(SessionKey::Server.of(node), server),
        }
    }
}

/// Stores a [`SessionEntry::Reply`] without copying its answer.
pub(super) fn put_reply(node: NodeId, slot: u16, request_id: RequestId, answer: &Answer) -> Change {
    Change::put_meta(SessionKey::Reply(slot).of(node), &(request_id, answer))
}

#[test]
fn a_session_of_version_2_has_missed_the_takeover_in_its_table_entry() {
    let bytes = postcard::to_stdvec(&(7_u64, Epoch(3))).unwrap();
    let entries: Vec<_> = SessionEntry::read(TABLE_SLOT, &bytes).unwrap().collect();
    let missed = LossNumber::first_of(Epoch(3));
    assert!(
        matches!(entries[..], [SessionEntry::Table(7), SessionEntry::Missed(Some(it))] if it == missed)
    );
}

#[test]
fn golden() {
    use emberfs_types::{CopyMetadata, Index, Quota, SessionId, Usage, VolumeId, Xattrs};
    let mut xattrs = Xattrs::default();
    xattrs.set("user.name".into(), Some("value".into()));
    emberfs_golden::Golden::new("records")
        .postcard::<Vec<Change>>("changes")
        .postcard::<Index>("epoch start")
        .postcard::<(Epoch, InodeId)>("next inode")
        .postcard::<SessionId>("session")
        .postcard::<(RequestId, Answer)>("cached reply")
        .postcard::<VolumeId>("next volume")
        .postcard::<Usage>("usage")
        .postcard::<Quota>("quota")
        .postcard::<emberfs_types::Junction>("junction")
        .postcard::<CopyMetadata>("copy metadata")
        .postcard::<Vec<emberfs_types::EpochId>>("lineage")
        .text("reserved slots", &format!("{LEASED_SLOT} {CALLBACK_HOLDER_SLOT}"))
        .bytes("extended attributes", xattrs.encode())
        .check();
    emberfs_golden::Golden::new("standby-entry")
        .postcard::<emberfs_types::Standby>("entry")
        .check();
    emberfs_golden::Golden::new("closed-session").text("slot", &CLOSED_SLOT.to_string()).check();
    emberfs_golden::Golden::new("session-table")
        .text("slot", &TABLE_SLOT.to_string())
        .postcard::<(u64, Epoch)>("table")
        .check();
    emberfs_golden::Golden::new("session-server")
        .text("slot", &SERVER_SLOT.to_string())
        .postcard::<ServerId>("server")
        .check();
    emberfs_golden::Golden::new("session-term")
        .text("slot", &TERM_SLOT.to_string())
        .postcard::<(Epoch, Duration)>("term")
        .check();
    emberfs_golden::Golden::new("session-exposure")
        .text("slots", &format!("{MISSED_SLOT} {LISTED_SLOT}"))
        .postcard::<Option<LossNumber>>("missed")
        .postcard::<Vec<InodeId>>("listed")
        .check();
}
