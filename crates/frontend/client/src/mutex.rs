//! A mutex for code that runs inside any program's calls.
//!
//! Its holder has signals blocked and cannot be cancelled, so no handler waits for the code that it
//! interrupted, and no `longjmp` leaves the mutex held. Zeroed memory is a free mutex. Each lies in the
//! [memory that a fork wipes](crate::process), so a child inherits none that is held.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicUsize};

use rustix::thread::futex::{self, Flags};

use crate::sys::{self, BlockedSignals, NoCancellation};

/// The states of a [`Mutex`].
const FREE: u32 = 0;
const HELD: u32 = 1;
const CONTENDED: u32 = 2;

pub struct Mutex {
    state: AtomicU32,
    holder: AtomicUsize,
}

/// Dropping it puts `errno` back, if it has blocked signals itself.
pub struct Guard<'a> {
    /// `None` if the thread had the mutex already, as the handler of a fault may.
    held: Option<&'a Mutex>,
    _cancellation: NoCancellation,
    _signals: Option<BlockedSignals>,
}

impl Mutex {
    pub fn take(&self) -> Guard<'_> {
        self.take_with(Some(BlockedSignals::new()))
    }

    /// Saves two system calls for a caller that has blocked signals already.
    pub fn take_while<'a>(&'a self, _: &'a BlockedSignals) -> Guard<'a> {
        self.take_with(None)
    }

    /// Whether the calling thread has the mutex.
    pub fn is_held_here(&self) -> bool {
        self.holder.load(Relaxed) == sys::this_thread()
    }

    fn take_with(&self, signals: Option<BlockedSignals>) -> Guard<'_> {
        let cancellation = NoCancellation::new();
        let held = (!self.is_held_here()).then(|| {
            if self.state.compare_exchange(FREE, HELD, SeqCst, Relaxed).is_err() {
                while self.state.swap(CONTENDED, SeqCst) != FREE {
                    let _ = futex::wait(&self.state, Flags::PRIVATE, CONTENDED, None);
                }
            }
            self.holder.store(sys::this_thread(), Relaxed);
            self
        });
        Guard { held, _cancellation: cancellation, _signals: signals }
    }
}

impl Drop for Guard<'_> {
    fn drop(&mut self) {
        let Some(mutex) = self.held else { return };
        mutex.holder.store(0, Relaxed);
        if mutex.state.swap(FREE, SeqCst) == CONTENDED {
            let _ = futex::wake(&mutex.state, Flags::PRIVATE, 1);
        }
    }
}
