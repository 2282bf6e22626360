//! Keeps the writes at a shared offset in order (promise 2).
//!
//! The library moves the offset first, and publishes the write afterwards. If the process were killed
//! in between, while somebody else wrote further on, the file would keep a range of zeros. The kernel
//! avoids that by holding a lock on the offset across the whole write. So:
//!
//! - The threads of a process hold a lock of ours across such a write.
//! - The library makes such a write only while the file is lazy. Anybody may write to a real
//!   descriptor without our lock: a raw system call, a stream, or another process.
//! - An upgrade takes the lock too, so no real descriptor exists while a write is between its steps.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use rustix::thread::futex::{self, Flags};

use crate::sys;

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
