//! Notices a call that a signal handler makes in the middle of another.
//!
//! The interrupted call may already have decided to give its descriptor to the kernel, and the kernel
//! restarts some calls after the handler. If the handler puts another file under that number, the
//! kernel must be able to use it. So a nested call never makes a placeholder.
//!
//! Threads may share a counter, and `longjmp` or a cancellation leaves one too high. Either only makes
//! descriptors real that could have been lazy. Thread-local storage is avoided since it may allocate.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use crate::process::Process;
use crate::sys;

/// A prime, since the addresses that name threads are far apart at regular steps.
pub const DEPTHS: usize = 8191;

fn depth() -> Option<&'static AtomicU32> {
    Some(&Process::get()?.table.depths[sys::this_thread() % DEPTHS])
}

/// Runs one of the program's calls. It has nothing to drop, so a cancellation may unwind through it.
pub fn in_call<T>(call: impl FnOnce() -> T) -> T {
    in_call_on(-1, call)
}

/// The same for a call whose first argument may be the descriptor `fd`.
pub fn in_call_on<T>(fd: std::os::fd::RawFd, call: impl FnOnce() -> T) -> T {
    let depth = depth();
    depth.map(|depth| depth.fetch_add(1, SeqCst));
    let result = crate::mount_end::checking(fd, call);
    // A handler may have forked, which empties the child's counters.
    depth.map(|depth| depth.fetch_update(SeqCst, SeqCst, |depth| depth.checked_sub(1)));
    result
}

/// Whether the present call is inside another.
pub fn is_nested() -> bool {
    depth().is_some_and(|depth| depth.load(SeqCst) > 1)
}
