//! Allocates inode numbers, which are never reused.
//!
//! A counter in the stream is not enough. A process sees its new file's number before the record
//! commits, and the kernel keeps that number even if the record is lost. So every epoch also
//! advances the counter by [`STRIDE`], whether or not any record of that epoch survives. And a
//! number is withheld while its record is more than a stride beyond the commit index.

use emberfs_types::{Change, Epoch, Index, InodeId, MetaKey};

const STRIDE: u64 = 1 << 20;

/// The inode number allocator of one volume.
#[derive(Debug)]
pub(crate) struct InodeNumbers {
    epoch: Epoch,
    /// As in [`MetaKey::NextInode`]: the next number, had the epoch stayed the same.
    recorded: (Epoch, InodeId),
}

impl Default for InodeNumbers {
    fn default() -> Self {
        Self { epoch: Epoch(0), recorded: (Epoch(0), InodeId::ROOT.next()) }
    }
}

impl InodeNumbers {
    /// The stream has reached this epoch.
    pub fn enter(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// Restores the counter from a metadata entry that [`Self::next`] made.
    pub fn restore(&mut self, recorded: (Epoch, InodeId)) {
        self.enter(recorded.0);
        self.recorded = recorded;
    }

    /// No record so far mentions this number or a greater one.
    pub fn first_unused(&self) -> InodeId {
        self.recorded.1
    }

    /// The number for a new file and the metadata entry that uses it up, unless there are none left.
    pub fn next(&self) -> Option<(InodeId, Change)> {
        let (epoch, next) = self.recorded;
        let inode = InodeId((self.epoch.0 - epoch.0).checked_mul(STRIDE)?.checked_add(next.0)?);
        (inode.0 < 1 << InodeId::BITS)
            .then(|| (inode, Change::put_meta(MetaKey::NextInode, &(self.epoch, inode.next()))))
    }

    /// The index that must be committed before the number allocated by the record at `index` may be
    /// returned.
    pub fn safe_after(index: Index) -> Index {
        Index(index.0.saturating_sub(STRIDE))
    }
}
