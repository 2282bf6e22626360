//! Stores the heads of each lock's [family](crate::callers), so that the next daemon has the same family.
//!
//! A lock's entry names its taker, and an inspection can find whoever still has its open file. Nothing but an entry
//! of its own tells of any other head, or of the end of a head's part. A head's entry is written before its close
//! is answered. What else it says may be out of date, which can only cause a needless error. Version 4 has none.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Instant, ProcessId, RecoveryTable, Version, VolumeId};

use super::{Locker, RecoveryEntry, Slot, Writers};
use crate::callers::Part;

#[derive(Default)]
pub(super) struct StoredHeads {
    /// By the time at which their lock was taken, and by process.
    by_lock: BTreeMap<Instant, BTreeMap<ProcessId, (Part, Slot)>>,
    last_taken: Instant,
}

impl StoredHeads {
    pub fn processes(&self) -> impl Iterator<Item = ProcessId> {
        self.by_lock.values().flat_map(|it| it.keys().copied())
    }

    /// Dates a new lock. No two of a shard's get the same time.
    pub fn date_lock(&mut self, now: Instant) -> Instant {
        self.last_taken = now.max(Instant(self.last_taken.0 + 1));
        self.last_taken
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Brings the entries of a lock's heads up to date.
    pub(super) fn store_heads(&mut self, volume: VolumeId, Locker { family, taken, .. }: Locker) {
        if self.version < Version::V5 {
            return;
        }
        let mut older = self.heads.by_lock.remove(&taken.at).unwrap_or_default();
        let mut stored = BTreeMap::new();
        for part in self.callers.parts(family) {
            let mut entry = older.remove(&part.process);
            if entry.as_ref().is_none_or(|it| it.0 != part)
                && let Some(slot) = self.reserve_for_lock(taken.user.unwrap_or_default())
            {
                self.put(&slot, &RecoveryEntry::Head(volume, taken.at, part));
                self.free(entry.replace((part, slot)).map(|it| it.1));
            }
            stored.extend(entry.map(|it| (part.process, it)));
        }
        self.free(older.into_values().map(|it| it.1));
        self.heads.by_lock.extend((!stored.is_empty()).then_some((taken.at, stored)));
    }

    /// Clears the entries of the heads of the lock that was `taken` at this time.
    pub(super) fn clear_heads(&mut self, taken: Instant) {
        let stored = self.heads.by_lock.remove(&taken).unwrap_or_default();
        self.free(stored.into_values().map(|it| it.1));
    }

    /// Takes an earlier daemon's entry. If it left two for one head, it had not answered the later close.
    pub(super) fn recover_head(&mut self, taken: Instant, part: Part, slot: Slot) {
        let twin = self.heads.by_lock.entry(taken).or_default().insert(part.process, (part, slot));
        self.free(twin.map(|it| it.1));
    }

    /// Clears an earlier daemon's entries, except for the locks that were `taken` at these times.
    pub(super) fn retain_heads(&mut self, taken: &BTreeSet<Instant>) {
        let spare = self.heads.by_lock.extract_if(.., |at, _| !taken.contains(at));
        let slots: Vec<_> = spare.flat_map(|it| it.1.into_values()).map(|it| it.1).collect();
        self.free(slots);
    }

    /// Gives a new family the heads that an earlier daemon has stored for its lock.
    pub(super) fn recall_heads(&self, Locker { family, taken, .. }: Locker) {
        for (part, _) in self.heads.by_lock.get(&taken.at).into_iter().flat_map(|it| it.values()) {
            self.callers.recall_head(family, *part);
        }
    }
}
