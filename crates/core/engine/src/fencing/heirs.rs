//! Fences the processes that have inherited an open file whose lock is lost.
//!
//! A `flock` or open-file-description lock belongs to every process that shares the open file. In
//! `( flock 9; ... ) 9>lock` the taker exits at once, and those who rely on the lock never use its
//! descriptor. The kernel does not say who they are, and more can be forked after the loss. So for as
//! long as such a file stays open, each process's first call and all its changes wait until the daemon
//! has inspected that process's descriptors.

use std::collections::{BTreeMap, VecDeque};

use emberfs_types::{Call, FileId, Handle, Instant, LockOwner, ProcessId, RecoveryTable, VolumeId};

use super::lock_holders::{Shareable, Standing};
use super::{Locker, RecoveryEntry, Slot, Writers};

/// An open file that has lost its lock, or may have.
#[derive(Clone, Copy, Debug)]
pub struct LostLock {
    /// The open file.
    pub handle: Handle,
    /// What it is open on.
    pub file: FileId,
    /// The process that took the lock, unless it is known to have exited, or may have closed this open
    /// file. Its descriptors for the file could then be of a later one.
    pub taker: Option<ProcessId>,
    /// The owner of an `fcntl` lock. Unless that is the open file itself, nobody inherits the lock.
    pub owner: Option<u64>,
}

impl LostLock {
    fn entry(self) -> RecoveryEntry {
        let (volume, locker) = (self.file.volume, Locker::new(self.taker, Some(self.handle)));
        self.owner.map_or(RecoveryEntry::LostLock(volume, locker), |owner| {
            RecoveryEntry::LostRangeLock(volume, locker, owner)
        })
    }
}

/// Asks which of some open files a process has a descriptor for.
#[derive(Clone, Debug)]
pub struct Inspection {
    /// The process.
    pub process: ProcessId,
    /// The open files.
    pub locks: Vec<LostLock>,
    /// For the inspector to set: the process had already lost its descriptors, so it may have had any of them.
    pub was_too_late: bool,
    /// The process is known to have lost a lock already.
    pub is_loser: bool,
    pub(crate) volume: VolumeId,
    /// The number of the latest lock that this covers.
    pub(super) upto: u64,
}

#[derive(Default)]
pub(super) struct Heirs {
    /// Each with its number among the node's shareable locks.
    lost: BTreeMap<(VolumeId, Handle), (LostLock, u64, Option<Slot>)>,
    /// Each process's own name as an owner of `fcntl` locks, once the kernel has shown it.
    pub owners: BTreeMap<ProcessId, LockOwner>,
    /// The open files with a lock, held or lost, whose taker has closed a descriptor for them.
    pub left: BTreeMap<Handle, Option<Slot>>,
    pub wanted: VecDeque<Inspection>,
}

impl<L: RecoveryTable> Writers<L> {
    /// Notes that an open file has lost its lock. `slot` is its entry, if an earlier daemon made one.
    pub(super) fn track_lost_lock(&mut self, locker: Locker, slot: Option<Slot>) {
        let Locker { process: taker, handle, mut owner, .. } = locker;
        let handle = handle.unwrap_or_default();
        let Some(file) = self.handles.file(handle) else { return self.free(slot) };
        let older = self.heirs.lost.remove(&(file.volume, handle));
        // If an open file has lost several locks, one of them may be its own.
        let is_second = older.as_ref().is_some_and(|(older, ..)| older.owner != owner);
        owner.take_if(|_| is_second);
        let lock = LostLock { handle, file, taker, owner };
        let newer = (is_second || slot.is_none()).then(|| self.store(&lock.entry()));
        let (slot, spare) = match newer.flatten() {
            Some(newer) => (Some(newer), slot),
            None => (slot, None),
        };
        let number = self.add_shareable(lock, true);
        self.heirs.lost.insert((file.volume, handle), (lock, number, slot));
        self.free(spare);
        if let Some((_, number, slot)) = older {
            self.lock_holders.remove_shareable(file.volume, number);
            self.free(slot);
        }
    }

    pub(super) fn add_shareable(&self, lock: LostLock, is_lost: bool) -> u64 {
        // In the fault that cost the lock, a close may have been failed before it reached the engine.
        let has_left = is_lost || self.heirs.left.contains_key(&lock.handle);
        self.lock_holders.add_shareable(Shareable { lock, is_lost, has_left })
    }

    pub fn lost_locks(&self) -> impl Iterator<Item = LostLock> {
        self.heirs.lost.values().map(|it| it.0)
    }

    pub(super) fn store_lost_locks(&mut self) {
        let unstored = self.heirs.lost.values().filter(|(.., slot)| slot.is_none());
        for lock in unstored.map(|it| it.0).collect::<Vec<_>>() {
            let slot = self.store(&lock.entry());
            self.heirs.lost.entry((lock.file.volume, lock.handle)).and_modify(|it| it.2 = slot);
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
        if is_taker && self.handles.file(handle).is_some() {
            let entry = RecoveryEntry::Left(volume, handle);
            let slot = self.reserve_for_lock(call.caller.uid);
            if let Some(slot) = &slot {
                self.put(slot, &entry);
            }
            self.heirs.left.insert(handle, slot);
            self.lock_holders.note_left(volume, handle);
        }
    }

    /// Whether a call is on an open file that has lost its lock, and its process has had no error for a loss.
    pub fn is_unaware_heir(&self, call: &Call) -> bool {
        call.handle.is_some_and(|it| self.heirs.lost.contains_key(&(call.file.volume, it)))
            && !self.lock_holders.is_told(call.caller.process)
    }

    pub(super) fn close_lost_lock(&mut self, volume: VolumeId, handle: Handle) {
        let left = self.heirs.left.remove(&handle);
        self.free(left.flatten());
        let Some((_, number, slot)) = self.heirs.lost.remove(&(volume, handle)) else { return };
        self.lock_holders.remove_shareable(volume, number);
        self.free(slot);
    }

    /// What a process's locks mean for a call. This asks for the inspection, if it must wait for one.
    pub fn standing(&mut self, call: &Call, now: Instant) -> Standing {
        let process = call.caller.process;
        let standing = self.lock_holders.standing(process, call.file.volume, now);
        if let Standing::Uninspected(volume) = standing {
            self.heirs.wanted.extend(self.lock_holders.inspect(process, volume));
        }
        if standing != Standing::Clear {
            return standing;
        }
        let mut worst = standing;
        for lender in self.loan(call).lenders {
            match self.lock_holders.standing(lender, call.file.volume, now) {
                Standing::Clear => {}
                unsure @ Standing::Unsure(_) => return unsure,
                Standing::Uninspected(volume) => {
                    self.inspect_lender(process, lender, volume);
                    worst = Standing::Uninspected(volume);
                }
            }
        }
        worst
    }

    /// Asks for an inspection of a process for a volume's locks, unless one is under way.
    pub fn inspect(&mut self, process: ProcessId, volume: VolumeId) {
        self.heirs.wanted.extend(self.lock_holders.inspect(process, volume));
    }

    /// Asks for an inspection, unless it is known whether a process holds or shares any lock up to the
    /// number `last_lock`. Returns whether one is needed.
    pub fn look_for_inherited_lock(&mut self, process: ProcessId, last_lock: u64) -> bool {
        let holders = &self.lock_holders;
        let volume = holders.first_unchecked(process, last_lock);
        let Some(volume) = volume.filter(|_| !holders.holds_any(process)) else { return false };
        self.heirs.wanted.extend(holders.inspect(process, volume));
        true
    }

    /// Whether a process has, or may have, lost a lock for which it is not yet fenced on a volume.
    pub fn is_in_doubt(&self, process: ProcessId, volume: VolumeId, now: Instant) -> bool {
        self.lock_holders.standing(process, volume, now) != Standing::Clear
            || self.missing_fence(process, volume, false).is_some()
    }

    pub fn pop_inspection(&mut self) -> Option<Inspection> {
        self.heirs.wanted.pop_front()
    }

    /// Takes the open files that a process was found to have. Returns whether it is now fenced.
    pub fn inspected(&mut self, inspection: &Inspection, found: &[Handle]) -> bool {
        self.lock_holders.inspected(inspection, found)
    }
}
