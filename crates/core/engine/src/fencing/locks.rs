//! The locks and lock files that this node's processes hold.

use std::collections::BTreeMap;

use emberfs_types::{
    Call, FileId, Handle, Instant, LockOwner, Name, PageCacheRole, ProcessId, RecoveryTable, Task,
    VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{KeptLock, KeptLockFile, LockHolders, LostLock, RecoveryEntry, Scope, Slot, Writers};

/// Who took a lock, and through which handle.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Locker {
    pub process: Option<ProcessId>,
    pub handle: Option<Handle>,
    /// It is known to be a lock of the process, which its children do not inherit.
    #[serde(skip)]
    pub is_own: bool,
    /// The kernel's name for the owner of an `fcntl` lock, which is a process or an open file.
    #[serde(skip)]
    pub owner: Option<u64>,
    /// What `process` was before it exited, and what the lock's entry still says.
    #[serde(skip)]
    pub exited: Option<ProcessId>,
    /// The thread that took all of the owner's locks on the file, if one did.
    #[serde(skip)]
    pub thread: Option<Task>,
}

impl Locker {
    pub const fn new(process: Option<ProcessId>, handle: Option<Handle>) -> Self {
        Self { process, handle, is_own: false, owner: None, exited: None, thread: None }
    }

    const fn of(call: &Call, owner: LockOwner, is_own: bool) -> Self {
        let owner = if let LockOwner::Range(owner) = owner { Some(owner) } else { None };
        Self { is_own, owner, ..Self::new(Some(call.caller.process), call.handle) }
    }
}

/// A lock file's holder, the file unless another process has taken it as a lock since, when this daemon
/// learned of it, and its entry.
type HeldLockFile = (ProcessId, Option<FileId>, Instant, Slot);

#[derive(Default)]
pub(super) struct Locks {
    by_owner: BTreeMap<(FileId, LockOwner), (Locker, Slot)>,
    /// By directory, name and holder, because the replies to two holders can come in either order.
    files: BTreeMap<(FileId, Name, ProcessId), HeldLockFile>,
    /// What this shard has added to the node's [holders](super::LockHolders), by the slot of each lock,
    /// and the lock's number if it is shareable.
    holders: BTreeMap<u32, ((ProcessId, FileId), Option<u64>)>,
}

impl Locks {
    pub fn has_lock_file_in(&self, volume: VolumeId) -> bool {
        self.files.keys().any(|(dir, ..)| dir.volume == volume)
    }

    fn keep_holder(&self, process: ProcessId, node: &LockHolders) {
        for &(holder, _) in self.holders.values().filter(|((it, _), _)| *it == process) {
            node.keep_after_exit(holder);
        }
    }

    pub fn forget(&mut self, process: ProcessId, node: &LockHolders) {
        self.keep_holder(process, node);
        for (locker, _) in self.by_owner.values_mut() {
            locker.exited = locker.process.take_if(|taker| *taker == process).or(locker.exited);
        }
    }
}

impl<L: RecoveryTable> Writers<L> {
    pub fn locked(&mut self, slot: Slot, call: &Call, owner: LockOwner, role: PageCacheRole) {
        // The library leaves open-file-description locks to the mount.
        let is_own = (role == PageCacheRole::Bypassed && matches!(owner, LockOwner::Range(_)))
            || self.heirs.owners.get(&call.caller.process) == Some(&owner);
        let locker = Locker::of(call, owner, is_own);
        let volume = call.file.volume;
        let entry = match locker.owner {
            Some(_) if is_own => RecoveryEntry::OwnLock(volume, locker),
            Some(owner) => RecoveryEntry::RangeLock(volume, locker, owner),
            None => RecoveryEntry::Lock(volume, locker),
        };
        self.put_with(&slot, &entry, self.sole_thread(call, owner));
        self.track_lock(slot, call, owner, is_own);
    }

    /// The thread that will have taken all of an owner's locks on a file, once a call has been granted.
    fn sole_thread(&self, call: &Call, owner: LockOwner) -> Option<Task> {
        Some(call.caller.task).filter(|_| !self.has_other_taker(call, owner))
    }

    /// Notes a lock whose entry is in `slot` already.
    pub fn track_lock(&mut self, slot: Slot, call: &Call, owner: LockOwner, is_own: bool) {
        let thread = self.sole_thread(call, owner);
        let locker = Locker { thread, ..Locker::of(call, owner, is_own) };
        let shareable = call.handle.filter(|_| !is_own).map(|handle| LostLock {
            handle,
            file: call.file,
            taker: locker.process,
            owner: locker.owner,
        });
        self.add_holder(&slot, call, shareable);
        let older = self.locks.by_owner.insert((call.file, owner), (locker, slot));
        self.free(older.map(|(_, slot)| slot));
    }

    fn add_holder(&mut self, slot: &Slot, call: &Call, shareable: Option<LostLock>) {
        let holder = (call.caller.process, call.file);
        let number = shareable.map(|lock| self.add_shareable(lock, false));
        self.locks.holders.insert(slot.0, (holder, number));
        self.lock_holders.add(holder);
    }

    pub fn unlocked(&mut self, file: FileId, owner: LockOwner) {
        let held = self.locks.by_owner.remove(&(file, owner));
        self.free(held.map(|(_, slot)| slot));
    }

    pub fn made_lock_file(
        &mut self,
        slot: Slot,
        call: &Call,
        name: &Name,
        file: FileId,
        now: Instant,
    ) {
        let process = call.caller.process;
        self.put(&slot, &RecoveryEntry::Lock(file.volume, Locker::new(Some(process), None)));
        self.track_lock_file(slot, call, name, file, now);
    }

    /// Notes a lock file whose entry is in `slot` already.
    pub fn track_lock_file(
        &mut self,
        slot: Slot,
        call: &Call,
        name: &Name,
        file: FileId,
        now: Instant,
    ) {
        let process = call.caller.process;
        self.add_holder(&slot, call, None);
        for (_, overridden, ..) in self.locks.files.values_mut() {
            overridden.take_if(|it| *it == file);
        }
        let older = self
            .locks
            .files
            .insert((call.file, name.clone(), process), (process, Some(file), now, slot));
        self.free(older.map(|(.., slot)| slot));
    }

    /// Whether a process made the lock file of this name.
    pub fn holds_lock_file(&self, process: ProcessId, dir: FileId, name: &Name) -> bool {
        self.locks.files.contains_key(&(dir, name.clone(), process))
    }

    pub fn removed_lock_file(&mut self, call: &Call, name: &Name) {
        let held = self.locks.files.remove(&(call.file, name.clone(), call.caller.process));
        self.free(held.map(|(.., slot)| slot));
    }

    /// Whether a live process holds this file as a lock.
    pub fn is_lock_file(&self, file: FileId) -> bool {
        self.locks.files.values().any(|&(_, held, ..)| held == Some(file))
    }

    /// Takes a lock file from its holder, if that has had it for long enough. Gives the holder, who is now fenced.
    pub fn lose_lock_file(
        &mut self,
        file: FileId,
        is_stale: impl Fn(Instant) -> bool,
    ) -> Option<ProcessId> {
        let is_it = |_: &_, it: &mut HeldLockFile| it.1 == Some(file) && is_stale(it.2);
        let (_, (holder, .., slot)) = self.locks.files.extract_if(.., is_it).next()?;
        self.lose_lock(file.volume, Locker::new(Some(holder), None), slot);
        Some(holder)
    }

    pub fn has_lock_file(&self, process: ProcessId) -> bool {
        self.locks.files.values().any(|it| it.0 == process)
    }

    /// Goes on counting a process as the holder of its present locks, for its last calls in other shards.
    pub fn keep_holder_until_exit(&self, process: ProcessId) {
        self.locks.keep_holder(process, &self.lock_holders);
    }

    /// Takes the lock files that a process has left.
    pub fn take_lock_files(&mut self, process: ProcessId) -> Vec<FileId> {
        let left = self.locks.files.extract_if(.., |_, (holder, ..)| *holder == process);
        let (files, slots): (Vec<_>, Vec<_>) =
            left.map(|(_, (_, file, _, slot))| (file, slot)).unzip();
        self.free(slots);
        files.into_iter().flatten().collect()
    }

    /// The process that took an owner's locks on a file, unless it has exited.
    pub fn locker(&self, file: FileId, owner: LockOwner) -> Option<ProcessId> {
        self.locks.by_owner.get(&(file, owner))?.0.process
    }

    /// The process that took each lock and each lock file, unless it has exited.
    pub fn lockers(&self) -> impl Iterator<Item = Option<ProcessId>> {
        let locks = self.locks.by_owner.values().map(|(locker, _)| locker.process);
        locks.chain(self.locks.files.values().map(|&(process, ..)| Some(process)))
    }

    /// Whether the owner may hold any lock on the file.
    pub fn may_hold_lock(&self, file: FileId, owner: LockOwner) -> bool {
        self.locks.by_owner.contains_key(&(file, owner))
    }

    /// Whether the owner may be an open file, one of whose locks was not taken by the caller's thread.
    pub fn has_other_taker(&self, call: &Call, owner: LockOwner) -> bool {
        let held = self.locks.by_owner.get(&(call.file, owner));
        held.is_some_and(|(it, _)| {
            it.owner.is_some() && !it.is_own && it.thread != Some(call.caller.task)
        })
    }

    /// The owners whose locks on a file were taken through a handle.
    pub fn lock_owners(&self, file: FileId, handle: Handle) -> Vec<LockOwner> {
        (self.locks.by_owner.range((file, LockOwner::Range(0))..))
            .take_while(|((locked, _), _)| *locked == file)
            .filter(|(_, (locker, _))| locker.handle == Some(handle))
            .map(|(&(_, owner), _)| owner)
            .collect()
    }

    /// The lock files in a volume. `None` if one's file has since become a lock by another name.
    pub fn lock_files_to_keep(&self, volume: VolumeId) -> Option<Vec<KeptLockFile>> {
        (self.locks.files.iter().filter(|((dir, ..), _)| dir.volume == volume))
            .map(|((dir, name, _), &(holder, file, ..))| {
                Some(KeptLockFile { dir: dir.inode, name: name.clone(), file: file?.inode, holder })
            })
            .collect()
    }

    /// The locks in a volume, without their ranges. The next daemon finds out again which takers have exited.
    pub fn locks_to_keep(&self, volume: VolumeId) -> Option<Vec<KeptLock>> {
        (self.locks.by_owner.iter().filter(|((file, _), _)| file.volume == volume))
            .map(|(&(FileId { inode, .. }, owner), (locker, _))| {
                let (taker, is_own) = (locker.process.or(locker.exited)?, locker.is_own);
                let handle = locker.handle?;
                Some(KeptLock {
                    inode,
                    owner,
                    taker,
                    handle,
                    is_own,
                    ranges: Vec::new(),
                    thread: None,
                })
            })
            .collect()
    }

    pub(super) fn lose_lock(&mut self, volume: VolumeId, locker: Locker, slot: Slot) {
        if let Some(process) = locker.process {
            let upto = self.lock_holders.newest();
            self.lock_holders.lose(process, volume, Some(upto), false);
            self.fence(Scope::Process(process, volume), false);
            self.record_lost_locks(process, volume, upto);
        }
        if let Some(handle) = locker.handle.filter(|&handle| self.handles.file(handle).is_some()) {
            self.fence(Scope::Handle(handle, volume), true);
            if !locker.is_own {
                self.track_lost_lock(locker, None);
            }
        }
        self.free(Some(slot));
    }

    /// Fences all who have a lock or a lock file in a volume. Returns how many locks those are.
    pub(super) fn lose_locks_in(&mut self, volume: VolumeId) -> usize {
        let locks = self.locks.by_owner.extract_if(.., |(file, _), _| file.volume == volume);
        let files = self.locks.files.extract_if(.., |(dir, ..), _| dir.volume == volume);
        let files = files.map(|(_, (process, .., slot))| (Locker::new(Some(process), None), slot));
        let lost: Vec<_> = locks.map(|(_, lock)| lock).chain(files).collect();
        let count = lost.len();
        for (locker, slot) in lost {
            self.lose_lock(volume, locker, slot);
        }
        count
    }

    /// Takes a lock out of the node's holders, if this slot was a lock's.
    pub(super) fn remove_holder(&mut self, slot: u32) {
        if let Some((holder, number)) = self.locks.holders.remove(&slot) {
            self.lock_holders.remove(holder);
            number.inspect(|&number| self.lock_holders.remove_shareable(holder.1.volume, number));
        }
    }

    /// Learns that the locks of `owner` are a process's own. Nothing in a request for a lock tells
    /// those from the locks of an open file description.
    pub fn note_owner(&mut self, process: ProcessId, owner: LockOwner) {
        if self.heirs.owners.insert(process, owner) == Some(owner) {
            return;
        }
        let is_its = |locker: &Locker| locker.process == Some(process) && !locker.is_own;
        let own = self
            .locks
            .by_owner
            .iter()
            .filter(|(key, (locker, _))| key.1 == owner && is_its(locker));
        for (key, locker) in own.map(|(&key, it)| (key, it.0)).collect::<Vec<_>>() {
            let locker = Locker { is_own: true, ..locker };
            let newer = self.store(&RecoveryEntry::OwnLock(key.0.volume, locker));
            let lock = self.locks.by_owner.get_mut(&key).expect("it was just found");
            lock.0 = locker;
            if let Some(number) =
                self.locks.holders.get_mut(&lock.1.0).and_then(|(_, number)| number.take())
            {
                self.lock_holders.remove_shareable(key.0.volume, number);
            }
            if let Some(newer) = newer {
                // The new slot takes over what is counted by the old one.
                let older = std::mem::replace(&mut lock.1, newer);
                let number = lock.1.0;
                if let Some(holder) = self.locks.holders.remove(&older.0) {
                    self.locks.holders.insert(number, holder);
                }
                self.table.move_lock(&older, &lock.1);
                self.free(Some(older));
            }
        }
    }
}
