//! Read hints: the primary tells the replicas what is being read, so that the one that takes over
//! has a warm cache.

use std::time::Duration;

use emberfs_types::{InodeId, Instant, Op};
use rustc_hash::FxHashSet;

/// A range of a file. With a length of zero, just its inode.
type Range = (InodeId, u64, u32);

/// The most hints in one batch. Further reads are not reported until they are repeated.
const BATCH_MAX: usize = 4096;

/// A read is reported again after this long, or after this many other reads, in case the replicas
/// have evicted it.
const REPEAT_AFTER: Duration = Duration::from_secs(30);
const REPORTED_MAX: usize = 1 << 16;

/// Reads are looked up among the reported ones so many at a time. Each lookup misses the processor's cache,
/// and in a loop those misses overlap.
const UNSORTED_MAX: usize = 128;

#[derive(Default)]
pub(super) struct Hints {
    unsorted: Vec<Range>,
    batch: Vec<Range>,
    reported: FxHashSet<Range>,
    forget_at: Instant,
}

impl Hints {
    pub fn note(&mut self, op: &Op, inodes: &[InodeId]) {
        let (offset, len) = if let Op::Read { offset, len } = *op { (offset, len) } else { (0, 0) };
        // The directory of a lookup was reported when it was itself looked up.
        if let Some(&inode) = inodes.last()
            && self.unsorted.last() != Some(&(inode, offset, len))
        {
            self.unsorted.push((inode, offset, len));
            if self.unsorted.len() == UNSORTED_MAX {
                self.keep_unreported();
            }
        }
    }

    fn keep_unreported(&mut self) {
        for range in self.unsorted.drain(..) {
            if self.batch.len() < BATCH_MAX && self.reported.insert(range) {
                self.batch.push(range);
            }
        }
    }

    pub fn take(&mut self, now: Instant) -> Option<Vec<Range>> {
        self.keep_unreported();
        if now >= self.forget_at || self.reported.len() >= REPORTED_MAX {
            self.reported.clear();
            self.forget_at = now + REPEAT_AFTER;
        }
        (!self.batch.is_empty()).then(|| std::mem::take(&mut self.batch))
    }
}
