//! Guards each counter by a lock in another volume, in the scenarios that
//! [ask for it](crate::Scenario::straddling).
//!
//! The lock is on the counter's namesake in the next volume, which a process opens and closes together with the
//! counter. The history shows it as the counter's own lock, so the checker demands the same exclusion.

use emberfs_history::{File, Place};
use emberfs_types::FileId;

use crate::world::World;

impl World {
    /// The file whose lock guards this one, if that is another and both have been made.
    pub fn far_lock(&self, file: File) -> Option<FileId> {
        (self.setup.has_far_locks && matches!(file.place, Place::Counter(_))).then_some(())?;
        let volume = (file.volume + 1) % self.setup.plan.volumes;
        self.counters.get(&File { volume, ..file }).copied()
    }
}
