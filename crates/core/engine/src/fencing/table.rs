//! The slots of the recovery table, and how they are shared out.
//!
//! Open files may fill a little over half of the table, and locks and writes three quarters. The rest is kept for
//! fences, which cannot be refused. Those that find no room even so are [summarized](super::overflow).

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::{RECOVERY_ENTRY_MAX, RecoveryTable};
use rustc_hash::FxHashMap;

use super::{RecoveryEntry, Writers};
use crate::counts::count_down;

/// An empty slot of the recovery table, reserved for one entry.
#[derive(Debug)]
pub(crate) struct Slot(pub(super) u32);

/// The empty slots of the recovery table, which a node's shards share. A slot is used only by the shard
/// that has taken it from here.
#[derive(Clone)]
pub(crate) struct FreeSlots(Arc<Mutex<Vec<u32>>>);

impl FreeSlots {
    pub fn of(recovery_table: &impl RecoveryTable) -> Self {
        let empty =
            (0..recovery_table.slots()).rev().filter(|&slot| recovery_table.get(slot).is_none());
        Self(Arc::new(Mutex::new(empty.collect())))
    }

    fn lock(&self) -> MutexGuard<'_, Vec<u32>> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

/// One shard's access to the recovery table.
pub(super) struct Table<L> {
    entries: L,
    free: FreeSlots,
    /// The user for whose lock or open file each slot was set aside, and how many each user has.
    users: BTreeMap<u32, u32>,
    slots_of_user: FxHashMap<u32, u32>,
    refused_opens: u64,
}

impl<L: RecoveryTable> Table<L> {
    pub fn new(entries: L, free: FreeSlots) -> Self {
        Self {
            entries,
            free,
            users: BTreeMap::new(),
            slots_of_user: FxHashMap::default(),
            refused_opens: 0,
        }
    }

    pub fn slots(&self) -> usize {
        self.entries.slots() as usize
    }

    fn slots_of(&self, user: u32) -> usize {
        self.slots_of_user.get(&user).map_or(0, |&count| count as usize)
    }

    pub fn free_slots(&self) -> usize {
        self.free.lock().len()
    }

    pub fn get(&self, slot: u32) -> Option<Vec<u8>> {
        self.entries.get(slot)
    }

    /// Counts a lock's new slot against the user of its old one.
    pub fn move_lock(&mut self, from: &Slot, to: &Slot) {
        if let Some(user) = self.users.remove(&from.0) {
            self.users.insert(to.0, user);
        }
    }
}

impl<L: RecoveryTable> Writers<L> {
    #[cfg(test)]
    pub fn into_recovery_table(self) -> L {
        self.table.entries
    }

    /// Sets a slot aside for a lock. The last eighth of the table that [`Self::reserve`] would give
    /// is kept for writes, and for users who have few locks.
    pub fn reserve_for_lock(&mut self, user: u32) -> Option<Slot> {
        let slots = self.table.slots();
        let has_many = self.table.slots_of(user) > (slots / 128).max(8);
        (!has_many || self.table.free_slots() > slots / 8 * 3).then(|| self.reserve_for(user))?
    }

    /// Sets a slot aside for an open file. Once half of the table is in use, users share one more eighth.
    /// Each may then have only as many slots as are left of that, so the largest users are refused first.
    pub fn reserve_for_handle(&mut self, user: u32) -> Option<Slot> {
        let (slots, free) = (self.table.slots(), self.table.free_slots());
        if free > slots / 2 || free > slots / 8 * 3 + self.table.slots_of(user) {
            return self.reserve_for(user);
        }
        self.table.refused_opens += 1;
        if self.table.refused_opens.is_power_of_two() {
            let largest = self.table.slots_of_user.iter().max_by_key(|it| it.1).map(|it| it.0);
            tracing::warn!(user, largest, "ENFILE: the node has no room for more open files");
        }
        None
    }

    fn reserve_for(&mut self, user: u32) -> Option<Slot> {
        let slot = self.reserve()?;
        self.table.users.insert(slot.0, user);
        *self.table.slots_of_user.entry(user).or_default() += 1;
        Some(slot)
    }

    /// Sets a slot aside, unless so few are left that they are kept for fences.
    pub fn reserve(&mut self) -> Option<Slot> {
        let mut free = self.table.free.lock();
        (free.len() > self.table.entries.slots() as usize / 4).then(|| free.pop().map(Slot))?
    }

    pub fn free(&mut self, slot: impl IntoIterator<Item = Slot>) {
        for Slot(slot) in slot {
            if let Some(user) = self.table.users.remove(&slot) {
                count_down(&mut self.table.slots_of_user, &user);
            }
            self.table.entries.clear(slot);
            self.table.free.lock().push(slot);
        }
    }

    pub(super) fn put(&mut self, slot: &Slot, recovery_entry: &RecoveryEntry) {
        self.put_with(slot, recovery_entry, ());
    }

    /// Earlier releases ignore the `suffix`.
    pub(super) fn put_with(
        &mut self,
        slot: &Slot,
        recovery_entry: &RecoveryEntry,
        suffix: impl serde::Serialize,
    ) {
        let mut entry = [0; RECOVERY_ENTRY_MAX];
        self.table.entries.put(
            slot.0,
            postcard::to_slice(&(recovery_entry, suffix), &mut entry)
                .expect("an entry fits a slot"),
        );
    }

    /// Puts an entry in any free slot, if there is one.
    pub(super) fn store(&mut self, recovery_entry: &RecoveryEntry) -> Option<Slot> {
        self.take_any_slot().inspect(|slot| self.put(slot, recovery_entry))
    }

    pub(super) fn take_any_slot(&self) -> Option<Slot> {
        self.table.free.lock().pop().map(Slot)
    }
}
