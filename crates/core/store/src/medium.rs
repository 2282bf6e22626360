//! The storage interface under the shared area: ordered rows, and blobs that rows point to.
//!
//! Batches are atomic, and become durable in order: a crash keeps a prefix of them, with their
//! blobs. A medium must detect damage to its rows. It need not check blobs, because their checksums
//! are stored in rows.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, InodeId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{PackId, ShelfError};

/// Where a medium put a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Address {
    /// The unit in which the medium reclaims space.
    pub segment: u64,
    /// The blob's first byte there.
    pub offset: u64,
}

/// The bytes of a file that a blob was stored for. Every extent that ever points into the blob lies
/// within them, because bytes never move to another offset or another file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Owner {
    pub(crate) volume: VolumeId,
    pub(crate) inode: InodeId,
    pub(crate) offset: u64,
    /// How many bytes there are.
    pub len: u32,
}

/// Why a change was not made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Fault {
    /// There is no room. The same job may be tried again.
    #[error("the disk is full")]
    Full,
    /// The medium cannot be trusted.
    #[error(transparent)]
    Damaged(#[from] Damage),
}

/// A handle on a medium. Its clones are the same medium.
pub trait Medium: Clone {
    /// See [`Self::snapshot`].
    type Snapshot: View;

    /// A cheap view, for a moment's use. Each of its gets and scans sees whole batches, but two of
    /// them may see different ones.
    fn view(&self) -> impl View;

    /// Like [`Self::view`], but a read fails instead of waiting for the disk or taking long.
    fn try_read(&self) -> impl NonBlockingRead;

    /// An immutable view, for long scans. Its reads are not worth caching.
    fn snapshot(&self) -> Self::Snapshot;

    /// The same, for a caller that somebody waits for. Its reads of packs go before those of others.
    fn urgent_snapshot(&self) -> Self::Snapshot {
        self.snapshot()
    }

    /// Starts a batch. There is one at a time, and views do not see it until it is committed.
    fn batch(&self) -> impl Batch;

    /// Makes every committed batch durable.
    fn make_durable(&self) -> Result<(), Fault>;
}

/// Reads of a medium. A blob that a view's row points to stays loadable while the view lives.
pub trait View {
    /// The value of one row, passed through `read`.
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage>;

    /// The rows with these keys, in order.
    fn scan(&self, keys: Range<&[u8]>) -> impl Rows;

    /// Fills `into` with the bytes of a blob from `address` on, and says whether it could.
    fn load(&self, address: Address, into: &mut [u8]) -> bool;

    /// The same for a blob in a pack. Only a snapshot of a [`Tiered`](crate::Tiered) medium can do that.
    fn load_cold(&self, _pack: PackId, _offset: u64, _into: &mut [u8]) -> Result<(), ShelfError> {
        Err(ShelfError::Unavailable)
    }

    /// Drops what is cached of a pack that has failed a checksum, since the error may be a passing one.
    fn evict(&self, _pack: PackId) {}
}

impl<V: View> View for &V {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        V::get(self, key, read)
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        V::scan(self, keys)
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        V::load(self, address, into)
    }

    fn load_cold(&self, pack: PackId, offset: u64, into: &mut [u8]) -> Result<(), ShelfError> {
        V::load_cold(self, pack, offset, into)
    }

    fn evict(&self, pack: PackId) {
        V::evict(self, pack);
    }
}

/// A view of what is in memory. A read that needs more fails as if it had met damage.
pub trait NonBlockingRead: View {
    /// Whether a read has failed because it would have blocked, and so does not indicate damage.
    fn gave_up(&self) -> bool;
}

/// A scan in progress.
pub trait Rows {
    /// The next key and value.
    #[expect(clippy::type_complexity, reason = "a name for the pair would say less")]
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage>;
}

/// Changes that take effect together, in order, or not at all.
pub trait Batch {
    /// Creates or replaces a row.
    fn put(&mut self, key: &[u8], value: &[u8]);

    /// Removes a row.
    fn delete(&mut self, key: &[u8]);

    /// Removes a row that has not been replaced since it was created, so that the two can cancel out
    /// and leave no trace. A key that is ever retracted is never given to [`Self::delete`].
    fn retract(&mut self, key: &[u8]);

    /// Removes many rows. Cheap to write, but a burden on later reads: use it rarely.
    fn delete_range(&mut self, keys: Range<&[u8]>);

    /// Adds a blob, all of whose bytes are in use. A medium that moves blobs remembers their owners.
    fn store(&mut self, blob: Bytes, owner: Owner) -> Address;

    /// Marks this many more of a blob's bytes as unused. The blob may be deleted once all are.
    fn free(&mut self, address: Address, bytes: u32);

    /// Marks this many more bytes of a pack as in use. Returns false, and does nothing, unless the pack is
    /// complete, is [held](crate::Writer::hold) and can be reached. No row may then point to it.
    #[must_use]
    fn refer(&mut self, _address: Address, _bytes: u32) -> bool {
        false
    }

    /// Applies the batch.
    fn commit(self) -> Result<(), Fault>;
}
