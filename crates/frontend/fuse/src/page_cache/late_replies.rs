//! The replies to `chmod`, `chown`, `utimes` and `link`, whose size the kernel takes whatever it has heard since.
//!
//! It does so when the caller next gets a processor, which can be long after the reply. That would undo an
//! invalidation. So a change that is reported before the reply goes into the reply, and one that is
//! reported afterwards waits until the caller has been seen to run. If neither is possible, the reply has been
//! *crossed*, and the size is corrected once the caller has run.
//!
//! These calls hold the inode's lock until they have taken their reply, so a file has one at a time.
//! The kernel treats the reply to `O_CREAT` in the same way, but without that lock. If such a reply meets
//! another, only one is followed, and it counts as crossed.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use emberfs_types::FileId;
use rustc_hash::FxHashMap;

/// A thread that has had a processor for this long is past its reply.
const RUNNING: Duration = Duration::from_millis(2);

#[derive(Debug, Default)]
pub struct LateReplies {
    files: FxHashMap<FileId, LateReply>,
    threads: FxHashMap<u32, FileId>,
}

#[derive(Debug, Default)]
#[expect(clippy::struct_excessive_bools, reason = "they are independent")]
pub struct LateReply {
    unique: u64,
    tid: u32,
    /// Until there is an answer, the greatest size that has been reported. Then the reply's.
    pub size: u64,
    /// Once there is an answer, whether the kernel has been given it.
    is_delivered: Option<Arc<AtomicBool>>,
    /// The reply itself waits for an invalidation.
    pub is_held: bool,
    pub is_crossed: bool,
    /// Its call does not hold the inode's lock.
    pub is_creation: bool,
    /// The greatest size that has been reported since the request.
    pub greatest: u64,
    /// An earlier reply that was crossed has given too small a size.
    was_short: bool,
    /// The thread's processor time when it was first found runnable.
    run_time: Option<Duration>,
}

impl LateReply {
    pub const fn is_answered(&self) -> bool {
        self.is_delivered.is_some()
    }

    /// Whether the kernel may have had a smaller size than the file had.
    pub const fn may_be_short(&self) -> bool {
        self.was_short || (self.is_crossed && self.is_answered() && self.greatest > self.size)
    }

    fn is_delivered(&self) -> bool {
        self.is_delivered.as_ref().is_some_and(|it| it.load(SeqCst))
    }

    /// Whether nothing but a processor stands between the caller and the reply.
    pub fn is_on_its_way(&self) -> bool {
        self.is_delivered() || (self.is_answered() && !self.is_held)
    }

    /// The reply makes its thread runnable, and that does not sleep again before it has taken it.
    /// Neither of these files waits for a lock of the process.
    pub fn is_taken(&mut self) -> bool {
        let read =
            |name| fs::read_to_string(format!("/proc/{}/{name}", self.tid)).unwrap_or_default();
        if !self.is_delivered() {
            return false;
        } else if !read("status").contains("\nState:\tR") {
            return true;
        }
        let nanos = read("schedstat").split(' ').next().and_then(|it| it.parse().ok());
        nanos
            .map(Duration::from_nanos)
            .is_some_and(|it| it >= *self.run_time.get_or_insert(it) + RUNNING)
    }
}

impl LateReplies {
    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    /// Notes a request. Its reply replaces the size in any earlier one.
    pub fn begin(&mut self, file: FileId, unique: u64, tid: u32) {
        let earlier = self.remove(file).map(|it| (it.is_crossed, it.may_be_short()));
        let (is_crossed, was_short) = earlier.unwrap_or_default();
        let reply = LateReply { unique, tid, is_crossed, was_short, ..LateReply::default() };
        self.files.insert(file, reply);
        self.threads.insert(tid, file);
    }

    /// Whether this request is the file's, and has no answer yet.
    pub fn is_asked(&self, file: FileId, unique: u64) -> bool {
        self.files.get(&file).is_some_and(|it| it.unique == unique && !it.is_answered())
    }

    /// Raises the size in an answer to any that has been reported. Gives the flag to set at its delivery.
    pub fn answer(&mut self, file: FileId, size: &mut u64) -> Option<Arc<AtomicBool>> {
        let reply = self.files.get_mut(&file)?;
        reply.size = reply.size.max(*size);
        *size = reply.size;
        Some(reply.is_delivered.insert(Arc::default()).clone())
    }

    pub fn get(&mut self, file: FileId) -> Option<&mut LateReply> {
        self.files.get_mut(&file)
    }

    /// The file whose reply a thread has taken, since it makes another request.
    pub fn last_of(&self, tid: u32) -> Option<FileId> {
        self.threads.get(&tid).copied()
    }

    /// The files whose replies pass a test and have been taken.
    pub fn taken(&mut self, mut test: impl FnMut(FileId, &LateReply) -> bool) -> Vec<FileId> {
        let taken = |(&file, it): (&FileId, &mut LateReply)| {
            (test(file, it) && it.is_taken()).then_some(file)
        };
        self.files.iter_mut().filter_map(taken).collect()
    }

    pub fn remove(&mut self, file: FileId) -> Option<LateReply> {
        let reply = self.files.remove(&file)?;
        if self.threads.get(&reply.tid) == Some(&file) {
            self.threads.remove(&reply.tid);
        }
        Some(reply)
    }
}
