//! Wakes sleeping processes when their daemon dies.
//!
//! The daemon locks a robust mutex in the control page and never unlocks it. However the daemon
//! ends, the kernel then marks the mutex's futex and wakes one waiter, which wakes the others. Since that
//! one may be hostile, whoever [closes the logs](crate::Leftover::close) afterwards wakes them too.

#![allow(unsafe_code)]

use std::io;
use std::mem::{self, MaybeUninit};
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::io::Errno;
use rustix::thread::futex::{
    self, ClockId, OWNER_DIED, WAITERS, Wait, WaitFlags, WaitPtr, WaitvFlags,
};
use rustix::time::{Timespec, clock_gettime};

use crate::Woken;
use crate::memory::Memory;

/// Locks a new mutex at `offset` until the calling thread ends. The memory is never unmapped,
/// because the C library links the mutex into a list that belongs to the thread.
pub fn hold(memory: Memory, offset: usize) -> io::Result<()> {
    let word = memory.u32(offset);
    let mut attributes = MaybeUninit::uninit();
    // SAFETY: the control page has room for a mutex here, which nothing else writes. The attributes
    // are initialised before they are used.
    let error = unsafe {
        let (attributes, mutex) = (attributes.as_mut_ptr(), word.as_ptr().cast());
        libc::pthread_mutexattr_init(attributes);
        libc::pthread_mutexattr_setpshared(attributes, libc::PTHREAD_PROCESS_SHARED);
        libc::pthread_mutexattr_setrobust(attributes, libc::PTHREAD_MUTEX_ROBUST);
        match libc::pthread_mutex_init(mutex, attributes) {
            0 => libc::pthread_mutex_lock(mutex),
            error => error,
        }
    };
    // The kernel wakes nobody unless this bit is set, and processes cannot write to the page.
    word.fetch_or(WAITERS, SeqCst);
    mem::forget(memory);
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

/// Sleeps while `state` holds `expected` and the daemon lives, for at most `limit`. Needs Linux 5.16.
pub fn wait(state: &AtomicU32, expected: u32, liveness: &AtomicU32, limit: Duration) -> Woken {
    let until = Timespec::try_from(limit).ok().map(|it| clock_gettime(ClockId::Monotonic) + it);
    let owner = liveness.load(SeqCst);
    let waits = [(state, expected), (liveness, owner)].map(|(word, value)| {
        let mut wait = Wait::new();
        wait.val = value.into();
        wait.uaddr = WaitPtr::new(word.as_ptr().cast());
        wait.flags = WaitFlags::SIZE_U32;
        wait
    });
    let result = (owner & OWNER_DIED == 0)
        .then(|| futex::waitv(&waits, WaitvFlags::empty(), until.as_ref(), ClockId::Monotonic));
    if liveness.load(SeqCst) & OWNER_DIED != 0 {
        let _ = futex::wake(liveness, futex::Flags::empty(), i32::MAX as u32);
        return Woken::Abandoned;
    }
    match result {
        Some(Ok(_) | Err(Errno::AGAIN | Errno::INTR | Errno::TIMEDOUT)) => Woken::Normally,
        Some(Err(_)) | None => Woken::Abandoned,
    }
}
