//! Allocates inode numbers, which are never reused.
//!
//! A counter in the stream is not enough. A process sees its new file's number before the record
//! commits, and the kernel keeps that number even if the record is lost. So every epoch also
//! advances the counter by [`STRIDE`], whether or not any record of that epoch survives. And a
//! number is withheld while its record is more than a stride beyond the commit index.

use emberfs_types::{Change, Epoch, Index, InodeId, MetaKey};

const STRIDE: u64 = 1 << 20;

/// The count of one volume.
#[derive(Debug)]
pub(crate) struct InodeNumbers {
    epoch: Epoch,
    /// As in [`MetaKey::NextInode`]: the next number, had the epoch stayed the same.
    noted: (Epoch, InodeId),
}

impl Default for InodeNumbers {
    fn default() -> Self {
        Self { epoch: Epoch(0), noted: (Epoch(0), InodeId::ROOT.next()) }
    }
}

impl InodeNumbers {
    /// The stream has reached this epoch.
    pub fn enter(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    /// Takes in a metadata entry made by [`Self::next`].
    pub fn restore(&mut self, noted: (Epoch, InodeId)) {
        self.enter(noted.0);
        self.noted = noted;
    }

    /// No record so far mentions this number or a greater one.
    pub fn first_unused(&self) -> InodeId {
        self.noted.1
    }

    /// The number for a new file and the metadata entry that uses it up, unless there are none left.
    pub fn next(&self) -> Option<(InodeId, Change)> {
        let (epoch, next) = self.noted;
        let inode = InodeId((self.epoch.0 - epoch.0).checked_mul(STRIDE)?.checked_add(next.0)?);
        (inode.0 < 1 << InodeId::BITS)
            .then(|| (inode, Change::put_meta(MetaKey::NextInode, &(self.epoch, inode.next()))))
    }

    /// What must commit before the number given out by the record at `index` is shown.
    pub fn safe_after(index: Index) -> Index {
        Index(index.0.saturating_sub(STRIDE))
    }
}
