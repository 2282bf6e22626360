//! Fences the processes that have inherited an open file whose lock is lost.
//!
//! A `flock` or open-file-description lock belongs to every process that shares the open file. In
//! `( flock 9; ... ) 9>lock` the taker exits at once, and those who rely on the lock never use its
//! descriptor. The kernel does not say who they are, and more can be forked after the loss. So for as
//! long as such a file stays open, each process's first call on the volume waits until the daemon has
//! inspected that process's descriptors.

use std::collections::{BTreeMap, VecDeque};

use emberfs_types::{Call, FileId, Handle, LockOwner, ProcessId, RecoveryTable, Version, VolumeId};

use super::{Locker, RecoveryEntry, Scope, Slot, Writers};

/// An open file that has lost its lock.
#[derive(Clone, Copy, Debug)]
pub struct LostLock {
    /// The open file.
    pub handle: Handle,
    /// What it is open on.
    pub file: FileId,
    /// The process that took the lock, unless it is known to have exited, or may have closed this open
    /// file. Its descriptors for the file could then be of a later one.
    pub taker: Option<ProcessId>,
}

/// Asks which of some open files a process has a descriptor for.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// The process.
    pub process: ProcessId,
    /// The open files.
    pub locks: Vec<LostLock>,
    pub(crate) volume: VolumeId,
    /// The number of the latest loss that this covers.
    upto: u64,
}

#[derive(Default)]
pub(super) struct Heirs {
    /// Each with the number of its loss.
    lost: BTreeMap<(VolumeId, Handle), (LostLock, u64, Option<Slot>)>,
    losses: u64,
    /// Each process's own name as an owner of `fcntl` locks, once the kernel has shown it.
    pub owners: BTreeMap<ProcessId, LockOwner>,
    /// The open files with a lock, held or lost, whose taker has closed a descriptor for them.
    pub left: BTreeMap<Handle, Option<Slot>>,
    /// The latest loss for which each process has been inspected, and whether it is being so now.
    inspected: BTreeMap<(ProcessId, VolumeId), (u64, bool)>,
    wanted: VecDeque<Inspection>,
}

impl Heirs {
    /// The lost locks for which a process has yet to be inspected. A taker is fenced without that.
    fn unchecked(&self, process: ProcessId, volume: VolumeId) -> impl Iterator<Item = LostLock> {
        let done = self.inspected.get(&(process, volume)).map_or(0, |&(done, _)| done);
        (self.lost.range((volume, Handle(0))..=(volume, Handle(u64::MAX))))
            .filter(move |(_, (lock, number, _))| *number > done && lock.taker != Some(process))
            .map(|(_, &(lock, ..))| LostLock {
                taker: lock.taker.filter(|_| !self.left.contains_key(&lock.handle)),
                ..lock
            })
    }

    pub fn forget(&mut self, process: ProcessId) {
        self.owners.remove(&process);
        let all = (process, VolumeId(0))..=(process, VolumeId(u32::MAX));
        self.inspected.extract_if(all, |_, _| true).for_each(drop);
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Notes that an open file has lost its lock. `slot` is its entry, if an earlier daemon made one.
    pub(super) fn track_lost_lock(
        &mut self,
        handle: Handle,
        taker: Option<ProcessId>,
        slot: Option<Slot>,
    ) {
        let Some(&(file, _)) = self.handles.get(&handle) else { return self.free(slot) };
        let entry = RecoveryEntry::LostLock(file.volume, Locker::new(taker, Some(handle)));
        let slot = slot.or_else(|| self.store(&entry, Version::V2));
        self.heirs.losses += 1;
        let lost = (LostLock { handle, file, taker }, self.heirs.losses, slot);
        let older = self.heirs.lost.insert((file.volume, handle), lost);
        self.free(older.and_then(|(.., slot)| slot));
    }

    pub(super) fn store_lost_locks(&mut self) {
        let unstored = self.heirs.lost.values().filter(|(.., slot)| slot.is_none());
        for LostLock { handle, file, taker } in unstored.map(|it| it.0).collect::<Vec<_>>() {
            let entry = RecoveryEntry::LostLock(file.volume, Locker::new(taker, Some(handle)));
            let slot = self.store(&entry, Version::V2);
            self.heirs.lost.entry((file.volume, handle)).and_modify(|lost| lost.2 = slot);
        }
    }

    /// Learns that the locks of `owner` are a process's own. Nothing in a request for a lock tells
    /// those from the locks of an open file description.
    pub fn note_owner(&mut self, process: ProcessId, owner: LockOwner) {
        if self.heirs.owners.insert(process, owner) == Some(owner) {
            return;
        }
        let is_its = |locker: &Locker| locker.process == Some(process) && !locker.is_own;
        let own = self.locks.iter().filter(|(key, (locker, _))| key.1 == owner && is_its(locker));
        for (key, locker) in own.map(|(&key, it)| (key, it.0)).collect::<Vec<_>>() {
            let locker = Locker { is_own: true, ..locker };
            let newer = self.store(&RecoveryEntry::OwnLock(key.0.volume, locker), Version::V2);
            let lock = self.locks.get_mut(&key).expect("it was just found");
            lock.0 = locker;
            if let Some(newer) = newer {
                // The new slot takes over what is counted by the old one.
                let older = std::mem::replace(&mut lock.1, newer);
                let number = lock.1.0;
                if let Some(holder) = self.held.remove(&older.0) {
                    self.held.insert(number, holder);
                }
                if let Some(user) = self.lock_users.remove(&older.0) {
                    self.lock_users.insert(number, user);
                }
                self.free(Some(older));
            }
        }
    }

    /// Notes that a process has closed a descriptor, which ends the locks of `closing`.
    pub fn note_close(&mut self, call: &Call, closing: LockOwner) {
        let Some(handle) = call.handle.filter(|it| !self.heirs.left.contains_key(it)) else {
            return;
        };
        let (process, volume) = (Some(call.caller.process), call.file.volume);
        let is_taker =
            self.heirs.lost.get(&(volume, handle)).is_some_and(|it| it.0.taker == process)
                || (self.lock_owners(call.file, handle).into_iter())
                    .any(|owner| owner != closing && self.locker(call.file, owner) == process);
        if is_taker && self.handles.contains_key(&handle) {
            let entry = RecoveryEntry::Left(volume, handle);
            let slot = (self.version >= Version::V2)
                .then(|| self.reserve_for_lock(call.caller.uid))
                .flatten();
            if let Some(slot) = &slot {
                self.put(slot, &entry);
            }
            self.heirs.left.insert(handle, slot);
        }
    }

    pub(super) fn close_lost_lock(&mut self, volume: VolumeId, handle: Handle) {
        let left = self.heirs.left.remove(&handle);
        self.free(left.flatten());
        let Some((.., slot)) = self.heirs.lost.remove(&(volume, handle)) else { return };
        self.free(slot);
        if self.heirs.lost.is_empty() {
            self.heirs.inspected.clear();
        }
    }

    /// Whether a process may have inherited a lost lock on the volume, and has not been inspected.
    pub fn may_be_heir(&self, process: ProcessId, volume: VolumeId) -> bool {
        !self.heirs.lost.is_empty() && self.heirs.unchecked(process, volume).next().is_some()
    }

    /// Whether a call must wait for an inspection of its process, which this asks for.
    pub fn awaits_inspection(&mut self, call: &Call) -> bool {
        let (process, volume) = (call.caller.process, call.file.volume);
        if !self.may_be_heir(process, volume) {
            return false;
        }
        let heirs = &mut self.heirs;
        let (_, is_under_way) = heirs.inspected.entry((process, volume)).or_default();
        if !std::mem::replace(is_under_way, true) {
            let locks = heirs.unchecked(process, volume).collect();
            heirs.wanted.push_back(Inspection { process, locks, volume, upto: heirs.losses });
        }
        true
    }

    pub fn pop_inspection(&mut self) -> Option<Inspection> {
        self.heirs.wanted.pop_front()
    }

    /// Takes the open files that a process was found to have. Returns whether it is now fenced.
    pub fn inspected(&mut self, inspection: &Inspection, found: &[Handle]) -> bool {
        let &Inspection { process, volume, upto, .. } = inspection;
        let Some(state) = self.heirs.inspected.get_mut(&(process, volume)) else { return false };
        *state = (upto, false);
        let is_heir = found.iter().any(|&handle| self.heirs.lost.contains_key(&(volume, handle)));
        if is_heir {
            self.fence(Scope::Process(process, volume), false);
        }
        is_heir
    }
}
