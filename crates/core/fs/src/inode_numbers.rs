//! Allocates inode numbers, which are never reused.
//!
//! A counter in the stream is not enough. A process sees its new file's number before the record
//! commits, and the kernel keeps that number even if the record is lost. So every epoch also
//! advances the counter by [`STRIDE`], whether or not any record of that epoch survives. And a
//! number is withheld while its record is more than a stride beyond the commit index.
//!
//! An accepted loss can drop committed records too, and nothing says how many. It advances the
//! counter by [`LOSS_STRIDE`].

use emberfs_types::{Change, Epoch, Index, InodeId, MetaKey};

const STRIDE: u64 = 1 << 20;

/// More files than a volume makes in years. There are numbers for a thousand such losses.
const LOSS_STRIDE: u64 = 1 << 34;

/// The inode number allocator of one volume.
#[derive(Debug)]
pub(crate) struct InodeNumbers {
    epoch: Epoch,
    /// As in [`MetaKey::NextInode`]: the next number, had the epoch stayed the same.
    recorded: (Epoch, InodeId),
    /// The epochs that began with an accepted loss.
    pub losses: Vec<Epoch>,
}

impl Default for InodeNumbers {
    fn default() -> Self {
        Self { epoch: Epoch(0), recorded: (Epoch(0), InodeId::ROOT.next()), losses: Vec::new() }
    }
}

impl InodeNumbers {
    /// The stream has reached this epoch.
    pub fn enter(&mut self, epoch: Epoch) {
        self.epoch = self.epoch.max(epoch);
    }

    pub const fn epoch(&self) -> Epoch {
        self.epoch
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
        let losses = self.losses.iter().filter(|&&loss| loss > epoch).count() as u64;
        let next = next.0.checked_add(losses * LOSS_STRIDE)?;
        let inode = InodeId((self.epoch.0 - epoch.0).checked_mul(STRIDE)?.checked_add(next)?);
        (inode.0 < 1 << InodeId::BITS)
            .then(|| (inode, Change::put_meta(MetaKey::NextInode, &(self.epoch, inode.next()))))
    }

    /// The index that must be committed before the number allocated by the record at `index` may be
    /// returned.
    pub fn safe_after(index: Index) -> Index {
        Index(index.0.saturating_sub(STRIDE))
    }
}

#[test]
fn the_numbers_of_a_history_that_was_given_up_are_not_used_again() {
    let after = |losses: &[u64], recorded: (u64, InodeId)| {
        let losses: Vec<_> = losses.iter().copied().map(Epoch).collect();
        let (epoch, recorded) = (losses[losses.len() - 1], (Epoch(recorded.0), recorded.1));
        InodeNumbers { epoch, recorded, losses }.next().unwrap().0
    };
    let (kept, lost_files) = (InodeId(10), 100_000_000);
    let first = after(&[2], (1, kept));
    assert!(first.0 > kept.0 + lost_files);
    assert_eq!(after(&[2], (2, first.next())), first.next());
    assert!(after(&[2, 3], (1, kept)).0 > first.0 + lost_files, "a second loss undid the first");
}
