//! The locks and lock files that this node's processes hold.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{
    Call, FileId, Handle, Instant, LockOwner, Name, PageCacheRole, ProcessId, RecoveryTable, Task,
    VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{KeptLock, KeptLockFile, RecoveryEntry, Slot, Writers};
use crate::callers::{Callers, Serial, SharedLock, Taken};

/// Who took a lock, and through which handle.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
    #[serde(skip)]
    pub taken: Taken,
    #[serde(skip)]
    pub family: Serial,
}

impl Locker {
    fn of(call: &Call, taken: Taken) -> Self {
        Self { process: Some(call.caller.process), handle: call.handle, taken, ..Self::default() }
    }
}

/// A lock file's holder, the file unless another process has taken it as a lock since, when this daemon
/// learned of it, and its entry.
type HeldLockFile = (Locker, Option<FileId>, Instant, Slot);

#[derive(Default)]
pub(super) struct Locks {
    by_owner: BTreeMap<(FileId, LockOwner), (Locker, Slot)>,
    /// By directory, name and holder, because the replies to two holders can come in either order.
    files: BTreeMap<(FileId, Name, ProcessId), HeldLockFile>,
    /// The lock files of processes that have exited, each with its directory, until the primary has answered for them.
    disowned: BTreeMap<FileId, (FileId, Locker, Slot)>,
    /// Each process's own name as an owner of `fcntl` locks, once the kernel has shown it.
    owners: BTreeMap<ProcessId, LockOwner>,
}

impl Locks {
    pub fn has_lock_file_in(&self, volume: VolumeId) -> bool {
        self.files.keys().any(|(dir, ..)| dir.volume == volume)
    }

    pub fn get(&self, file: FileId, owner: LockOwner) -> Option<Locker> {
        self.by_owner.get(&(file, owner)).map(|it| it.0)
    }

    /// The locks on a file that were taken through a handle.
    pub fn through(
        &self,
        file: FileId,
        handle: Handle,
    ) -> impl Iterator<Item = (LockOwner, Locker)> {
        (self.by_owner.range((file, LockOwner::Range(0))..))
            .take_while(move |((locked, _), _)| *locked == file)
            .filter(move |(_, (locker, _))| locker.handle == Some(handle))
            .map(|(&(_, owner), it)| (owner, it.0))
    }

    /// The families of the locks and lock files in some volumes.
    pub fn families_in(&self, volumes: &BTreeSet<VolumeId>) -> Vec<Serial> {
        let locks = self.by_owner.iter().map(|(key, it)| (key.0, it.0));
        let files = self.files.iter().map(|(key, it)| (key.0, it.0));
        let all = locks.chain(files).chain(self.disowned.values().map(|it| (it.0, it.1)));
        all.filter(|it| volumes.contains(&it.0.volume)).map(|it| it.1.family).collect()
    }

    fn keep_holder(&self, process: ProcessId, node: &Callers) {
        let locks = self.by_owner.iter().filter(|it| it.1.0.process == Some(process));
        let dirs = self.files.keys().filter(|it| it.2 == process).map(|it| it.0);
        locks.map(|it| it.0.0).chain(dirs).for_each(|file| node.keep_after_exit(process, file));
    }

    pub fn forget(&mut self, process: ProcessId, node: &Callers) {
        self.keep_holder(process, node);
        self.owners.remove(&process);
        for (locker, _) in self.by_owner.values_mut() {
            locker.exited = locker.process.take_if(|taker| *taker == process).or(locker.exited);
        }
    }
}

impl<L: RecoveryTable> Writers<L> {
    pub fn locked(&mut self, slot: Slot, call: &Call, owner: LockOwner, role: PageCacheRole) {
        // The library leaves open-file-description locks to the mount.
        let is_own = (role == PageCacheRole::Bypassed && matches!(owner, LockOwner::Range(_)))
            || self.locks.owners.get(&call.caller.process) == Some(&owner);
        let taken = self.locks.get(call.file, owner).map(|it| it.taken);
        let taken = taken.unwrap_or_else(|| self.taken_now(call));
        let locker = self.new_locker(call, (owner, is_own), taken);
        let volume = call.file.volume;
        let entry = match locker.owner {
            Some(_) if is_own => RecoveryEntry::OwnLock(volume, locker),
            Some(owner) => RecoveryEntry::RangeLock(volume, locker, owner),
            None => RecoveryEntry::Lock(volume, locker),
        };
        self.put_lock(&slot, &entry, locker);
        self.track_lock((slot, taken), call, owner, is_own);
        let opener = call.handle.and_then(|it| self.opener(it));
        if let Some(opener) = opener.filter(|&it| !is_own && it != call.caller.process) {
            self.callers.mark(opener);
            self.store_if_unmarked(volume, opener);
        }
    }

    fn taken_now(&mut self, call: &Call) -> Taken {
        Taken { at: self.heads.date_lock(self.now), user: Some(call.caller.uid) }
    }

    /// What an owner's locks on a file will be, once a call has been granted.
    fn new_locker(&self, call: &Call, (owner, is_own): (LockOwner, bool), taken: Taken) -> Locker {
        let thread = Some(call.caller.task).filter(|_| !self.has_other_taker(call, owner));
        let owner = if let LockOwner::Range(owner) = owner { Some(owner) } else { None };
        Locker { is_own, owner, thread, ..Locker::of(call, taken) }
    }

    pub(super) fn put_lock(&mut self, slot: &Slot, entry: &RecoveryEntry, locker: Locker) {
        self.put_with(slot, entry, (locker.thread, locker.taken));
    }

    /// Notes a lock whose entry is in `slot` already.
    pub fn track_lock(
        &mut self,
        (slot, taken): (Slot, Taken),
        call: &Call,
        owner: LockOwner,
        is_own: bool,
    ) {
        let earlier = self.locks.get(call.file, owner).map(|it| it.family);
        let locker = self.new_locker(call, (owner, is_own), taken);
        let locker = self.begin_family(call.file, locker, earlier);
        if earlier.is_some() {
            self.store_heads(call.file.volume, locker);
        }
        let older = self.locks.by_owner.insert((call.file, owner), (locker, slot));
        self.free(older.map(|(_, slot)| slot));
    }

    /// Gives a lock its family, which is the `earlier` one if its owner has only taken more of it.
    pub(super) fn begin_family(
        &mut self,
        file: FileId,
        locker: Locker,
        earlier: Option<Serial>,
    ) -> Locker {
        let shared = self.shared_lock(file, locker);
        let family = self.callers.hold(earlier, (file, locker.taken), locker.process, shared);
        if shared.is_some_and(|it| self.lost.left.contains_key(&it.handle)) {
            self.callers.note_at_large(family);
        }
        let locker = Locker { family, ..locker };
        if earlier.is_none() {
            self.recall_heads(locker);
        }
        self.store_if_untraced(file.volume, locker);
        locker.process.inspect(|&it| self.store_if_unmarked(file.volume, it));
        locker
    }

    /// A lock, if it may be that of a file which is still open.
    pub(super) fn shared_lock(&self, file: FileId, locker: Locker) -> Option<SharedLock> {
        let handle =
            locker.handle.filter(|&it| !locker.is_own && self.handles.file(it).is_some())?;
        Some(SharedLock { handle, file, taker: locker.process, owner: locker.owner })
    }

    fn release(&mut self, lock: Option<(Locker, Slot)>) {
        if let Some((locker, slot)) = lock {
            self.callers.release(locker.family);
            self.free(Some(slot));
            self.clear_heads(locker.taken.at);
        }
    }

    pub fn unlocked(&mut self, file: FileId, owner: LockOwner) {
        let held = self.locks.by_owner.remove(&(file, owner));
        self.release(held);
    }

    pub fn made_lock_file(&mut self, slot: Slot, call: &Call, name: &Name, file: FileId) {
        // A maker that renames a new version over its lock file has had the lock all along.
        let earlier = self.locks.files.get(&(call.file, name.clone(), call.caller.process));
        let taken = earlier.map(|it| it.0.taken);
        let taken = taken.unwrap_or_else(|| self.taken_now(call));
        let locker = Locker { handle: None, ..Locker::of(call, taken) };
        self.put_lock(&slot, &RecoveryEntry::Lock(file.volume, locker), locker);
        self.track_lock_file((slot, locker.taken), call, name, file);
    }

    /// Notes a lock file whose entry is in `slot` already.
    pub fn track_lock_file(
        &mut self,
        (slot, taken): (Slot, Taken),
        call: &Call,
        name: &Name,
        file: FileId,
    ) {
        let locker = Locker { handle: None, is_own: true, ..Locker::of(call, taken) };
        let key = (call.file, name.clone(), call.caller.process);
        let earlier = self.locks.files.get(&key).map(|it| it.0.family);
        let held = (self.begin_family(call.file, locker, earlier), Some(file), self.now, slot);
        for (_, overridden, ..) in self.locks.files.values_mut() {
            overridden.take_if(|it| *it == file);
        }
        let older = self.locks.files.insert(key, held);
        self.free(older.map(|it| it.3));
    }

    /// Whether a process made the lock file of this name.
    pub fn holds_lock_file(&self, process: ProcessId, dir: FileId, name: &Name) -> bool {
        self.locks.files.contains_key(&(dir, name.clone(), process))
    }

    pub fn holds_any_lock_file(&self, process: ProcessId) -> bool {
        self.locks.files.keys().any(|it| it.2 == process)
    }

    /// Whether the caller holds a lock file other than the file that its call concerns.
    pub fn is_under_lock_file(&self, call: &Call) -> bool {
        let is_callers = |it: &(&(_, _, ProcessId), _)| it.0.2 == call.caller.process;
        self.locks.files.iter().filter(is_callers).any(|(_, held)| held.1 != Some(call.file))
    }

    pub fn removed_lock_file(&mut self, call: &Call, name: &Name) {
        let held = self.locks.files.remove(&(call.file, name.clone(), call.caller.process));
        self.release(held.map(|it| (it.0, it.3)));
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
        let ((dir, ..), (locker, .., slot)) = self.locks.files.extract_if(.., is_it).next()?;
        self.lose_lock(dir, locker, slot);
        locker.process
    }

    pub fn has_lock_file(&self, process: ProcessId) -> bool {
        self.locks.files.keys().any(|it| it.2 == process)
    }

    /// Goes on counting a process as the holder of its present locks, for its last calls in other shards.
    pub fn keep_holder_until_exit(&self, process: ProcessId) {
        self.locks.keep_holder(process, &self.callers);
    }

    /// Takes the lock files that a process has left.
    pub fn take_lock_files(&mut self, process: ProcessId) -> Vec<FileId> {
        let left: Vec<_> = self.locks.files.extract_if(.., |key, _| key.2 == process).collect();
        let mut files = Vec::new();
        for ((dir, ..), (locker, file, _, slot)) in left {
            let locker = Locker { process: None, exited: locker.process, ..locker };
            let spare = match file {
                Some(file) => {
                    self.locks.disowned.insert(file, (dir, locker, slot)).map(|it| (it.1, it.2))
                }
                None => Some((locker, slot)),
            };
            self.release(spare);
            files.extend(file);
        }
        files
    }

    /// Forgets such a file, once its disowning has ended.
    pub fn disowned(&mut self, file: FileId) {
        let held = self.locks.disowned.remove(&file);
        self.release(held.map(|it| (it.1, it.2)));
    }

    /// The process that took an owner's locks on a file, unless it has exited.
    pub fn locker(&self, file: FileId, owner: LockOwner) -> Option<ProcessId> {
        self.locks.get(file, owner)?.process
    }

    /// The process that took each lock and each lock file, unless it has exited.
    pub fn lockers(&self) -> impl Iterator<Item = Option<ProcessId>> {
        let locks = self.locks.by_owner.values().map(|(locker, _)| locker.process);
        locks.chain(self.locks.files.keys().map(|it| Some(it.2)))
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
        self.locks.through(file, handle).map(|it| it.0).collect()
    }

    /// The lock files in a volume, oldest first. `None` if one's file has since become a lock by another name.
    pub fn lock_files_to_keep(&self, volume: VolumeId) -> Option<Vec<KeptLockFile>> {
        let mut files: Vec<_> =
            self.locks.files.iter().filter(|it| it.0.0.volume == volume).collect();
        files.sort_by_key(|(_, (locker, ..))| locker.taken.at);
        files
            .into_iter()
            .map(|(&(dir, ref name, holder), &(_, file, ..))| {
                Some(KeptLockFile { dir: dir.inode, name: name.clone(), file: file?.inode, holder })
            })
            .collect()
    }

    /// The locks in a volume, oldest first and without their ranges. The next daemon finds out again which takers have exited.
    pub fn locks_to_keep(&self, volume: VolumeId) -> Option<Vec<KeptLock>> {
        let mut locks: Vec<_> =
            self.locks.by_owner.iter().filter(|it| it.0.0.volume == volume).collect();
        locks.sort_by_key(|(_, (locker, _))| locker.taken.at);
        locks
            .into_iter()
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

    /// Fences all who have a lock or a lock file in a volume. Returns how many locks those are.
    pub(super) fn lose_locks_in(&mut self, volume: VolumeId) -> usize {
        let locks = self.locks.by_owner.extract_if(.., |(file, _), _| file.volume == volume);
        let files = self.locks.files.extract_if(.., |(dir, ..), _| dir.volume == volume);
        let files = files.map(|((dir, ..), (locker, .., slot))| (dir, (locker, slot)));
        let lost: Vec<_> = locks.map(|((file, _), lock)| (file, lock)).chain(files).collect();
        let count = lost.len();
        let left = self.locks.disowned.extract_if(.., |file, _| file.volume == volume);
        let left: Vec<_> = left.map(|(_, (dir, locker, slot))| (dir, (locker, slot))).collect();
        for (file, (locker, slot)) in lost.into_iter().chain(left) {
            self.lose_lock(file, locker, slot);
        }
        count
    }

    /// Learns that the locks of `owner` are a process's own. Nothing in a request for a lock tells
    /// those from the locks of an open file description.
    pub fn note_owner(&mut self, process: ProcessId, owner: LockOwner) {
        if self.locks.owners.insert(process, owner) == Some(owner) {
            return;
        }
        self.unshare_lost_locks(process, owner);
        let is_its = |locker: &Locker| locker.process == Some(process) && !locker.is_own;
        let own = self
            .locks
            .by_owner
            .iter()
            .filter(|(key, (locker, _))| key.1 == owner && is_its(locker));
        for (key, locker) in own.map(|(&key, it)| (key, it.0)).collect::<Vec<_>>() {
            let locker = Locker { is_own: true, ..locker };
            self.callers.unshare(locker.family);
            self.clear_heads(locker.taken.at);
            let threadless = Locker { thread: None, ..locker };
            let entry = RecoveryEntry::OwnLock(key.0.volume, locker);
            let newer = self.take_any_slot().inspect(|it| self.put_lock(it, &entry, threadless));
            let lock = self.locks.by_owner.get_mut(&key).expect("it was just found");
            lock.0 = locker;
            if let Some(newer) = newer {
                let older = std::mem::replace(&mut lock.1, newer);
                self.table.move_lock(&older, &lock.1);
                self.free(Some(older));
            }
        }
    }
}
