//! Keeps the writes at a shared offset in order (promise 2).
//!
//! The library moves the offset first, and publishes the write afterwards. If the process were killed
//! in between, while somebody else wrote further on, the file would keep a range of zeros. The kernel
//! avoids that by holding a lock on the offset across the whole write. So:
//!
//! - The threads of a process hold a lock of ours across such a write.
//! - The library makes such a write only while the open file is *private*: it is lazy, or this
//!   process has upgraded it and has given it to no other process or stream. Otherwise the kernel does.

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use emberfs_types::FileId;
use rustix::thread::futex::{self, Flags};

use crate::process::Process;
use crate::sys::{self, BlockedSignals};
use crate::table::Entry;

/// The states of an [`OffsetLock`].
const FREE: u32 = 0;
const HELD: u32 = 1;
const CONTENDED: u32 = 2;

/// A lock for which zeroed memory is valid. It is taken only while signals are blocked.
pub struct OffsetLock {
    state: AtomicU32,
    holder: AtomicUsize,
}

pub struct OffsetGuard<'a>(&'a OffsetLock);

impl OffsetLock {
    /// `None` if this thread has the lock already, as the handler of a fault may.
    pub fn take(&self) -> Option<OffsetGuard<'_>> {
        let thread = sys::this_thread();
        if self.holder.load(Relaxed) == thread {
            return None;
        }
        if self.state.compare_exchange(FREE, HELD, SeqCst, Relaxed).is_err() {
            while self.state.swap(CONTENDED, SeqCst) != FREE {
                let _ = futex::wait(&self.state, Flags::PRIVATE, CONTENDED, None);
            }
        }
        self.holder.store(thread, Relaxed);
        Some(OffsetGuard(self))
    }
}

impl Drop for OffsetGuard<'_> {
    fn drop(&mut self) {
        self.0.holder.store(0, Relaxed);
        if self.0.state.swap(FREE, SeqCst) == CONTENDED {
            let _ = futex::wake(&self.0.state, Flags::PRIVATE, 1);
        }
    }
}

/// Whether any real descriptor may be private.
pub fn has_private_files() -> bool {
    Process::get().is_some_and(|process| process.table.has_private_files.load(SeqCst))
}

/// Says that another process, or a stream, is about to get this real descriptor.
pub fn share(fd: RawFd) {
    if let Some(process) = Process::get()
        && let Some(shared) = process.table.entry(fd).and_then(Entry::private_file)
    {
        share_those(process, |file| file == shared);
    }
}

/// Says that another process may be about to get every real descriptor.
pub fn share_all() {
    if let Some(process) = Process::get().filter(|it| it.table.has_private_files.load(SeqCst)) {
        share_those(process, |_| true);
    }
}

fn share_those(process: &Process, is_shared: impl Fn(FileId) -> bool) {
    for entry in process.table.used_entries() {
        if let Some(file) = entry.private_file().filter(|&file| is_shared(file)) {
            // This waits for a write that has moved the offset.
            let _signals = BlockedSignals::new();
            let _offset = process.table.offset_lock(file).take();
            entry.set_private_file(None);
        }
    }
}
