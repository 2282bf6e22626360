//! Keeps caches coherent with logged writes, which return before the engine can revoke anything (R9).

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{FileId, ProcessId};

use crate::{Generations, Topic};

/// The node's record of which processes may log writes to which files. It has at most one entry for
/// each open descriptor. A process can have two copies of the library, which know nothing of each
/// other's writes. So it is told apart by its channels, each of which has its own cache.
#[derive(Default)]
pub struct Loggers {
    descriptors: BTreeMap<(FileId, ProcessId, u32), u32>,
}

impl Loggers {
    /// Notes that a process is about to be allowed to log writes through one more descriptor.
    pub fn add(
        &mut self,
        file: FileId,
        (process, channel): (ProcessId, u32),
        generations: &Generations,
    ) {
        *self.descriptors.entry((file, process, channel)).or_default() += 1;
        generations.revoke(Topic::File(file));
    }

    /// Undoes one [`Self::add`]. The engine must have the descriptor's last write before the next
    /// [`Batch`](crate::Batch) is made.
    pub fn remove(&mut self, file: FileId, (process, channel): (ProcessId, u32)) {
        let count = self.descriptors.get_mut(&(file, process, channel)).expect("it was added");
        *count -= 1;
        if *count == 0 {
            self.descriptors.remove(&(file, process, channel));
        }
    }

    /// Whether a process may log writes to a file.
    pub fn includes(&self, file: FileId, process: ProcessId) -> bool {
        self.descriptors.range((file, process, 0)..=(file, process, u32::MAX)).next().is_some()
    }

    /// The processes that may log writes to a file, once for each channel on which they may.
    pub fn of(&self, file: FileId) -> impl Iterator<Item = (ProcessId, u32)> {
        let from_here = self.descriptors.range((file, ProcessId::default(), 0)..);
        from_here.map_while(move |(&(it, process, channel), _)| {
            (it == file).then_some((process, channel))
        })
    }

    /// Whether a process may cache a file for one channel: it may not if another can log writes to it.
    pub(crate) fn allow_caching(&self, file: FileId, reader: (ProcessId, u32)) -> bool {
        self.of(file).all(|logger| logger == reader) || is_planted(Bug::CacheDespiteLoggers)
    }
}

/// How many writes a process had logged at some point.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct WriteCount(pub(crate) u64);

/// A process's record of its own logged writes. It needs no lock, because a write must be able to
/// invalidate entries while another thread, or the code that a signal interrupted, has the cache.
#[derive(Debug, Default)]
pub struct OwnWrites {
    count: AtomicU64,
    /// The count after the last write to any file in each bucket.
    buckets: [AtomicU64; 32],
}

impl OwnWrites {
    /// Read this before publishing a request. The entries in its reply reflect those writes.
    pub fn count(&self) -> WriteCount {
        WriteCount(self.count.load(SeqCst))
    }

    /// Notes a write that has been published, before its call returns.
    pub fn note(&self, file: FileId) {
        self.bucket(file).fetch_max(self.count.fetch_add(1, SeqCst) + 1, SeqCst);
    }

    /// Whether a file may have been written since the count was read.
    pub(crate) fn has_written(&self, file: FileId, since: WriteCount) -> bool {
        self.bucket(file).load(SeqCst) > since.0
    }

    fn bucket(&self, file: FileId) -> &AtomicU64 {
        &self.buckets[file.inode.0 as usize % self.buckets.len()]
    }
}
