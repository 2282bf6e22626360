//! Allocates the handles that identify open files.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use emberfs_types::Handle;

use crate::now;

/// Allocates one machine's handles, for both the mount and the library.
///
/// A handle is the time of the open, in nanoseconds since boot. Open files outlive the daemon but
/// not the machine, so a new daemon needs no record of the handles that the last one allocated.
/// Clones share one sequence.
#[derive(Clone, Debug, Default)]
pub struct Handles {
    last: Arc<AtomicU64>,
}

impl Handles {
    /// A handle greater than all before it.
    pub fn allocate(&mut self) -> Handle {
        self.last.fetch_max(now().0, Relaxed);
        Handle(self.last.fetch_add(1, Relaxed))
    }
}
