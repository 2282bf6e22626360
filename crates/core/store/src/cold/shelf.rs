//! The interface to one slow disk. It holds *packs*: immutable files of aged contents.
//!
//! A shelf only stores files. The index says which packs exist and what they hold, and has the
//! checksums. No call may wait for ever: a disk that completes nothing fails its calls with
//! [`ShelfError::Unavailable`].

use std::fmt;

use emberfs_types::VolumeId;
use serde::{Deserialize, Serialize};

use crate::Address;

/// Names a slow disk, wherever it is mounted. It comes from the disk's label.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShelfId(pub u64);

impl ShelfId {
    /// No label has this id.
    pub const UNKNOWN: Self = Self(0);
}

/// Names a pack. It is random, and has the top bit set, which no segment's number has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId(u64);

impl PackId {
    const MARK: u64 = 1 << 63;

    /// The id with these low 63 bits.
    pub const fn new(bits: u64) -> Self {
        Self(bits | Self::MARK)
    }

    /// What [`Self::new`] turns back into this id.
    pub const fn bits(self) -> u64 {
        self.0
    }

    /// The address of one of the pack's bytes.
    pub const fn at(self, offset: u64) -> Address {
        Address { segment: self.0, offset }
    }
}

impl Address {
    /// The pack that this lies in, unless it lies in a segment.
    pub fn pack(self) -> Option<PackId> {
        (self.segment & PackId::MARK != 0).then_some(PackId(self.segment))
    }
}

impl fmt::Display for ShelfId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Display for PackId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A pack's file on a shelf.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackName {
    /// The volume whose contents it holds.
    pub volume: VolumeId,
    /// The pack.
    pub id: PackId,
}

/// Why a call to a shelf failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum ShelfError {
    /// The disk is dead, hung or not mounted. That says nothing about what it holds.
    #[error("the slow disk does not answer")]
    Unavailable,
    /// The disk answers and has its label, but has no such pack.
    #[error("a pack is missing from the slow disk")]
    Missing,
    /// These bytes could not be read or written, or lie beyond the end of the pack.
    #[error("the slow disk has a damaged block")]
    Damaged,
    /// There is no room.
    #[error("the slow disk is full")]
    Full,
}

/// Who waits for a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// A client. The read goes before all background work.
    Client,
    /// Nobody. The read may be paced, and should come from the disk and not from a cache.
    Background,
}

/// The size of a shelf, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShelfSpace {
    /// All of it.
    pub total: u64,
    /// What may still be written.
    pub free: u64,
}

impl ShelfSpace {
    /// What new contents may take. They leave a twentieth free, since the lap must write before it can delete.
    pub const fn room(self) -> u64 {
        self.free.saturating_sub(self.total / 20)
    }
}

/// One slow disk. Several threads call it at once.
pub trait Shelf: fmt::Debug + Send + Sync {
    /// Which disk this is. Never waits.
    fn id(&self) -> ShelfId;

    /// False while calls fail at once with [`ShelfError::Unavailable`]. Never waits.
    fn is_available(&self) -> bool;

    /// Its size when that was last measured. Never waits.
    fn space(&self) -> ShelfSpace;

    /// Fills `into`, which is at most [`TRANSFER_MAX`] long, with a pack's bytes from `offset` on.
    fn read(
        &self,
        pack: PackName,
        offset: u64,
        into: &mut [u8],
        priority: Priority,
    ) -> Result<(), ShelfError>;

    /// Begins a pack that does not exist. Writing is background work, and may be paced.
    fn create(&self, pack: PackName) -> Result<Box<dyn PackWriter>, ShelfError>;

    /// Removes a pack durably, finished or not. It is no error if there is none.
    fn remove(&self, pack: PackName) -> Result<(), ShelfError>;

    /// Every pack, finished or not, and its length.
    fn list(&self) -> Result<Vec<(PackName, u64)>, ShelfError>;

    /// Fails the calls that are waiting, because the store is stopping. Never waits.
    fn interrupt(&self) {}
}

/// The most that one [`Shelf::read`] or [`PackWriter::append`] is given.
pub const TRANSFER_MAX: usize = 1 << 20;

/// A pack that is being written. After an error it is dropped, and never tried again. What it has
/// written may then stay until [`Shelf::remove`].
pub trait PackWriter: Send {
    /// Adds bytes at the end.
    fn append(&mut self, bytes: &[u8]) -> Result<(), ShelfError>;

    /// Makes the pack and its name durable. The next reads come from the disk, and not from a cache.
    fn finish(self: Box<Self>) -> Result<(), ShelfError>;
}
