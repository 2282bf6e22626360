//! The records of a volume's stream.
//!
//! A record holds the *result* of a call, not the call: the primary has already chosen inode
//! numbers, offsets and times. So a replica runs no file system logic, and laying a record over a
//! state that already contains it changes nothing.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Entry, Epoch, Inode, InodeId, Name, NodeId, Position, Undecodable, VolumeId};

/// The most bytes that one call reads or writes.
pub const IO_MAX: usize = 1 << 20;

/// No write is logged to a file of this size. So a logged append cannot pass the limit on sizes, and fail
/// after it has returned.
pub const LOGGED_SIZE_MAX: u64 = 1 << 62;

/// The largest body of a record.
pub const RECORD_MAX: usize = 2 * IO_MAX;

/// No no-op record has a larger body, and few other records have one as small.
const NO_OP_MAX: usize = 32;

/// One atomic step of a stream.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Where it stands in the stream.
    pub position: Position,
    /// An encoded [`Edit`].
    pub body: Bytes,
}

impl Record {
    /// The no-op record that starts an epoch. It changes no file, but records where the epoch
    /// began, so that a deposed primary can later ask which of its records survived.
    pub fn no_op(position: Position) -> Self {
        let meta = Change::put_meta(MetaKey::EpochStart(position.epoch), &position.index);
        Self { position, body: Edit::of([meta]).encode() }
    }

    /// Whether a write is still arriving in [`Fragments`] after this record.
    pub fn is_between_fragments(&self) -> bool {
        let first = postcard::from_bytes::<(usize, Change)>(&self.body);
        matches!(first, Ok((1.., Change::Fragmented(Stage::Fragment | Stage::Interleaved))))
    }

    /// Whether the journal may be unable to free earlier records until it holds this one, which may
    /// therefore use the reserved space. That is true of an epoch's no-op record, and of the empty
    /// edit that drops [`Fragments`].
    pub fn makes_room(&self) -> bool {
        // The number of changes, and the variant and key of the first.
        let start = || postcard::from_bytes::<(usize, u32, MetaKey)>(&self.body);
        *self.body == [0]
            || (self.body.len() <= NO_OP_MAX
                && matches!(start(), Ok((1, _, MetaKey::EpochStart(_))))
                && *self == Self::no_op(self.position))
    }
}

/// Changes that take effect together, in order.
///
/// ```text
/// ┌────────────────────┬──────────────────────────────────┐
/// │ changes (postcard) │ data, to the end of the body     │
/// └────────────────────┴──────────────────────────────────┘
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Edit {
    /// At most one of them is a [`Change::Write`].
    pub changes: Vec<Change>,
    /// The bytes of that write. They lie outside the changes so that decoding need not copy them.
    pub data: Bytes,
}

impl Edit {
    /// An edit that writes no data.
    pub fn of(changes: impl IntoIterator<Item = Change>) -> Self {
        Self { changes: changes.into_iter().collect(), data: Bytes::new() }
    }

    /// The body of a record.
    pub fn encode(&self) -> Bytes {
        let body = Vec::with_capacity(self.data.len() + 96 * self.changes.len());
        let mut body = postcard::to_extend(&self.changes, body).expect("a vector grows");
        body.extend_from_slice(&self.data);
        body.into()
    }

    /// Whether the edit adds or removes a name in a directory.
    pub fn changes_names_in(&self, inode: InodeId) -> bool {
        self.changes.iter().any(|change| {
            matches!(change, Change::PutEntry { dir, .. } | Change::RemoveEntry { dir, .. } if *dir == inode)
        })
    }

    /// The inverse of [`Self::encode`]. The data shares the body's memory.
    pub fn decode(body: &Bytes) -> postcard::Result<Self> {
        let (changes, data) = postcard::take_from_bytes(body)?;
        Ok(Self { changes, data: body.slice_ref(data) })
    }
}

/// One change to a volume. An edit that changes a file's contents or a directory's entries also
/// puts or removes that inode, so an inode's version covers everything that it holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum Change {
    /// Creates or replaces an inode.
    PutInode(InodeId, Inode),
    /// Removes an inode and its contents, all of which lie below `size`.
    RemoveInode { inode: InodeId, size: u64 },
    /// Creates or replaces a name.
    PutEntry { dir: InodeId, name: Name, entry: Entry },
    /// Removes a name.
    RemoveEntry { dir: InodeId, name: Name },
    /// Stores [`Edit::data`] at `offset`. It is `fresh` if it starts at or beyond the file's old
    /// end, so that digestion need not look for anything that it replaces.
    Write { inode: InodeId, offset: u64, fresh: bool },
    /// Makes `start..end` a hole. A file that shrinks is punched from its new end to its old.
    Punch { inode: InodeId, start: u64, end: u64 },
    /// Creates or replaces a metadata entry.
    PutMeta(MetaKey, Bytes),
    /// Removes a metadata entry.
    RemoveMeta(MetaKey),
    /// Changes nothing. It comes first in an edit, and gives the edit's part in a write that is
    /// sent in [`Fragments`].
    Fragmented(Stage),
}

impl Change {
    /// A [`Change::PutMeta`] of an encoded value.
    pub fn put_meta(key: MetaKey, value: &impl Serialize) -> Self {
        Self::PutMeta(key, postcard::to_stdvec(value).expect("a vector grows").into())
    }
}

/// Decodes what [`Change::put_meta`] encoded.
pub fn read_meta<T: DeserializeOwned>(value: &[u8]) -> Result<T, Undecodable> {
    Ok(postcard::from_bytes(value)?)
}

/// Reassembles the large writes of a stream from their fragments.
///
/// A large record would block every record behind it. So most of a large write's data is sent
/// first, in fragments: records that change nothing. Other writers' records can be interleaved with
/// them, and the write is still atomic, because only its last record applies it.
///
/// ```text
///  Fragment   Fragment   Interleaved   Fragment   End
///  64 KB      64 KB      mail          64 KB      the write, and the rest of its data
/// ```
///
/// A record without a [`Stage`], such as the next primary's no-op, discards the fragments before
/// it. Fragments are stored only in the stream, so a digest never ends
/// [between](Record::is_between_fragments) them. A reader that starts at the end of a digest
/// therefore finds all the fragments of each write.
#[derive(Debug, Default)]
pub struct Fragments(Vec<Bytes>);

/// An edit's part in a write that is sent in [`Fragments`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// The edit's data is the next fragment.
    Fragment,
    /// The edit belongs to another call, and more fragments follow.
    Interleaved,
    /// The edit applies the write. This many bytes of fragments come before its own data.
    End(u32),
}

impl Fragments {
    /// The edit of the stream's next record, with all its data.
    pub fn decode(&mut self, record: &Record) -> Result<Edit, Undecodable> {
        let (mut data, mut edit) = self.decode_in_place(record)?;
        if !data.is_empty() {
            data.push(edit.data);
            edit.data = data.concat().into();
        }
        Ok(edit)
    }

    /// As [`Self::decode`], without copying: returns the fragments that come before the edit's own
    /// data, and the edit. Records are checksummed wherever they are stored, so a length mismatch
    /// is a bug.
    pub fn decode_in_place(&mut self, record: &Record) -> Result<(Vec<Bytes>, Edit), Undecodable> {
        let mut edit = Edit::decode(&record.body)?;
        match edit.changes.first() {
            Some(Change::Fragmented(Stage::Fragment)) => {
                self.0.push(std::mem::take(&mut edit.data));
            }
            Some(Change::Fragmented(Stage::Interleaved)) => {}
            Some(&Change::Fragmented(Stage::End(ahead))) => {
                let len: usize = self.0.iter().map(Bytes::len).sum();
                assert_eq!(len, ahead as usize, "the fragments of {:?}", record.position);
                return Ok((std::mem::take(&mut self.0), edit));
            }
            _ => self.0.clear(),
        }
        Ok((Vec::new(), edit))
    }
}

/// The key of a *metadata entry*: a small piece of a volume's replicated state, such as a session
/// or a file's locks, which a new primary loads before it serves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum MetaKey {
    /// The index of an epoch's first record.
    EpochStart(Epoch),
    /// The next inode number to give out.
    NextInode,
    /// A file without names, kept until nobody has it open. If the trash is to keep it after that, the
    /// value is the offset of its [`Removal`](crate::Removal), and otherwise empty.
    Orphan(InodeId),
    /// A node's session.
    Session(NodeId),
    /// The last change made through one of a session's slots, and its result.
    CachedReply(NodeId, u16),
    /// The locks held on a file.
    Locks(InodeId),
    /// In the root volume, the next number to give to a volume.
    NextVolume,
    /// The volume's [`Usage`](crate::Usage).
    Usage,
    /// The volume's [`Quota`](crate::Quota).
    Quota,
    /// The [`Junction`](crate::Junction) of a volume that is mounted inside this one.
    Junction(VolumeId),
    /// The files whose write leases were lost with their holders, and for which no fsync has failed.
    LostLeases,
    /// The epoch of the last accepted loss after which the ways to inner volumes have been made again.
    Mended,
    /// A page of the lost leases for which an fsync has failed, and for which [`Self::LostLeases`] has no room.
    ReportedLeases(u8),
    /// The files that a node may have had open when its last session ended.
    OpenFiles(NodeId),
    /// Says that a session's locks are relied on in another volume. The key is the note's own position. Since
    /// version 3.
    Note(Position),
    /// The latest of that other volume's notes under which this node's calls are refused. Since version 3.
    Revoked(NodeId, VolumeId),
    /// The latest events in which changes that had returned may have been lost. Since version 3, which has
    /// none of [`Self::LostLeases`], [`Self::ReportedLeases`] and [`Self::OpenFiles`].
    Losses,
    /// The volume's [`Trash`](crate::Trash), since version 3.
    Trash,
    /// When the path with this [tag](crate::erasure_tag) was erased. Since version 3.
    Erasure(u64),
    /// The latest of those times.
    LastErasure,
    /// Says that a file's [`Inode::stored`] is too high, and is to be counted again. Since version 5.
    Recount(InodeId),
    /// One word of the summary of the files whose changes some kernel may not have been told of. Since version 5.
    ChangedFiles(u8),
    /// The volume's [`Standby`](crate::Standby), since version 5.
    Standby,
    /// Stands in for what the next release will add, in the build that `make next` makes.
    #[cfg(feature = "next-version")]
    NextVersion,
}

#[test]
fn only_a_no_op_or_an_empty_edit_may_use_the_reserve() {
    let at = |index| Position { epoch: Epoch(300), index: crate::Index(index) };
    let record = |edit: Edit| Record { position: at(7), body: edit.encode() };
    assert!(Record::no_op(at(7)).makes_room() && record(Edit::default()).makes_room());
    assert!(!Record { position: at(8), ..Record::no_op(at(7)) }.makes_room());
    assert!(!record(Edit::of([Change::RemoveMeta(MetaKey::Locks(InodeId(2)))])).makes_room());
}
