//! Stores the parents of the holders that have a [flag but no mark](emberfs_types::descent).
//!
//! A flag does not show whether it was given or inherited. So the next daemon would take each such holder for a stray,
//! and stop a mail server's workers for any older lock. A missing entry can only cause such a needless error.

use std::collections::BTreeMap;

use emberfs_types::{ProcessId, RecoveryTable, Version, VolumeId};

use super::{RecoveryEntry, Slot, Writers};

#[derive(Default)]
pub(super) struct Unmarked(BTreeMap<ProcessId, Slot>);

impl Unmarked {
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.0.keys().copied()
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Follows an attempt to mark a process for a lock in `volume`.
    pub(super) fn store_if_unmarked(&mut self, volume: VolumeId, process: ProcessId) {
        if self.version >= Version::V6
            && !self.unmarked.0.contains_key(&process)
            && let Some(parent) = self.callers.parent_of_unmarked(process)
            && let Some(slot) = self.store_if_room(&RecoveryEntry::Child(volume, process, parent))
        {
            self.unmarked.0.insert(process, slot);
        }
    }

    pub(super) fn recover_unmarked(&mut self, process: ProcessId, parent: ProcessId, slot: Slot) {
        self.callers.recall_parent(process, Some(parent));
        let twin = self.unmarked.0.insert(process, slot);
        self.free(twin);
    }

    pub(super) fn forget_unmarked(&mut self, process: ProcessId) {
        if let Some(slot) = self.unmarked.0.remove(&process) {
            self.callers.recall_parent(process, None);
            self.free(Some(slot));
        }
    }
}
