//! Names for open files.

use emberfs_types::Handle;

use crate::guards::now;

/// Gives out the handles of one machine, for both ways in.
///
/// A handle is the time of the open, in nanoseconds since boot. Open files outlive the daemon but
/// not the machine, so a new daemon can go on without knowing what the last one gave out.
#[derive(Debug, Default)]
pub struct Handles {
    last: u64,
}

impl Handles {
    /// A handle greater than all before it.
    pub fn allocate(&mut self) -> Handle {
        self.last = now().0.max(self.last + 1);
        Handle(self.last)
    }
}
