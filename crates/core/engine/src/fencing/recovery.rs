//! Rebuilds a shard's fencing state from what the previous daemon left.

use emberfs_types::{
    FileId, Handle, InodeId, Instant, LockOwner, Name, ProcessId, RecoveryTable, SessionId,
    ShardId, Task, Undecodable, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::entry::Telling;
use super::fences::Reads;
use super::{FreeSlots, Locker, RecoveryEntry, Slot, Writers};
use crate::callers::{Callers, Taken};
use crate::message::RequestId;

/// What the next daemon needs in order to go on with a session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeptSession {
    pub(crate) volume: VolumeId,
    pub(crate) id: SessionId,
    pub(crate) next_request_id: RequestId,
    pub(crate) leased_writes: u64,
    pub(crate) locks: Vec<KeptLock>,
    pub(crate) lock_files: Vec<KeptLockFile>,
}

/// A lock file whose holder is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptLockFile {
    pub dir: InodeId,
    pub name: Name,
    pub file: InodeId,
    pub holder: ProcessId,
}

/// One owner's locks on one file.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptLock {
    pub inode: InodeId,
    pub owner: LockOwner,
    pub taker: ProcessId,
    pub handle: Handle,
    /// The taker's children do not inherit it.
    pub is_own: bool,
    pub ranges: Vec<(u64, u64)>,
    /// The next daemon takes this from the lock's entry.
    #[serde(skip)]
    pub thread: Option<Task>,
}

/// An earlier daemon's session, and the slot of each of its locks, with when that was taken.
type Resumable = (KeptSession, Vec<(Slot, Taken)>);

impl<L: RecoveryTable> Writers<L> {
    #[cfg(test)]
    pub fn recover(
        recovery_table: L,
        shard: ShardId,
        free: FreeSlots,
        callers: Callers,
    ) -> Result<Self, Undecodable> {
        Self::recover_keeping(recovery_table, shard, free, callers, &[], Instant::default())
            .map(|(this, _)| this)
    }

    /// Reads what the previous incarnation left about a shard's volumes. Whoever relied on one of its
    /// sessions for a lock or a leased write is fenced, unless that session is `offered` and the table
    /// has exactly its locks. Gives each such session with the slots of its locks, and it must be resumed.
    pub fn recover_keeping(
        recovery_table: L,
        shard: ShardId,
        free: FreeSlots,
        callers: Callers,
        offered: &[KeptSession],
        now: Instant,
    ) -> Result<(Self, Vec<Resumable>), Undecodable> {
        let slots = recovery_table.slots();
        let mut this = Self { now, ..Self::new(recovery_table, free, callers) };
        let (mut writes, mut locks, mut fences) = (Vec::new(), Vec::new(), Vec::new());
        let (mut lost_locks, mut owed, mut seen) = (Vec::new(), Vec::new(), Vec::new());
        let mut summaries = Vec::new();
        for slot in (0..slots).rev() {
            let Some(entry) = this.table.get(slot) else { continue };
            let slot = Slot(slot);
            let (recovery_entry, suffix) = postcard::take_from_bytes::<RecoveryEntry>(&entry)?;
            let opener = postcard::from_bytes(suffix).ok();
            let completed = |locker, owner| Self::complete(Locker { owner, ..locker }, suffix);
            match recovery_entry {
                _ if ShardId::of(recovery_entry.volume()) != shard => {}
                RecoveryEntry::Open(handle, file) => {
                    this.recover_open(handle, file, None, opener, slot);
                }
                RecoveryEntry::OpenedIn(handle, file, id) => {
                    this.recover_open(handle, file, Some(id), opener, slot);
                }
                RecoveryEntry::Appended(change, position) => {
                    this.track_appended(change, position, false, Some(slot));
                }
                RecoveryEntry::Created(change, position) => {
                    this.track_appended(change, position, true, Some(slot));
                }
                RecoveryEntry::Provisional(change, position, handle) => {
                    this.track_provisional(change, position, (handle, None), slot);
                }
                RecoveryEntry::Evicted(volume, number, bits) => {
                    this.evicted.merge(volume, number, bits, Some(slot));
                }
                RecoveryEntry::Guarded(_) | RecoveryEntry::Newest(..) => this.free(Some(slot)),
                RecoveryEntry::LostLeased(id) => this.recover_lost_leased(id, slot),
                RecoveryEntry::Leased(change) => writes.push((change, slot)),
                RecoveryEntry::Lock(volume, locker) => {
                    locks.push((volume, completed(locker, None), slot));
                }
                RecoveryEntry::OwnLock(volume, locker) => {
                    locks.push((volume, Locker { is_own: true, ..completed(locker, None) }, slot));
                }
                RecoveryEntry::Left(_, handle) => this.recover_left(handle, slot),
                RecoveryEntry::Head(_, taken, head) => this.recover_head(taken, head, suffix, slot),
                RecoveryEntry::Child(_, it, parent) => this.recover_unmarked(it, parent, slot),
                RecoveryEntry::LostLock(_, locker) => {
                    lost_locks.push((None, completed(locker, None), slot));
                }
                RecoveryEntry::LostOwnLock(file, locker) => {
                    let locker = Locker { is_own: true, ..completed(locker, None) };
                    lost_locks.push((Some(file), locker, slot));
                }
                RecoveryEntry::RangeLock(volume, locker, owner) => {
                    locks.push((volume, completed(locker, Some(owner)), slot));
                }
                RecoveryEntry::LostRangeLock(_, locker, owner) => {
                    lost_locks.push((None, completed(locker, Some(owner)), slot));
                }
                RecoveryEntry::Fence(scope, fence) => fences.push((scope, fence, slot)),
                RecoveryEntry::Summary(volume, it) => summaries.push((volume, it, slot)),
                RecoveryEntry::Told(file, process) => match Telling::read(file) {
                    Telling::Error(_) => owed.push((recovery_entry, slot)),
                    Telling::Confined(volume) => this.recover_confinement(process, volume, slot),
                    Telling::KernelReadFailed(volume) => {
                        seen.push((process, volume, Reads::RefusedInLibrary, slot));
                    }
                    Telling::LibraryReadFailed(volume) => {
                        seen.push((process, volume, Reads::Allowed, slot));
                    }
                },
                RecoveryEntry::Owed(..)
                | RecoveryEntry::Present(..)
                | RecoveryEntry::KnowsLosses(..) => {
                    owed.push((recovery_entry, slot));
                }
            }
        }
        this.recover_owed_errors(owed);
        this.recover_fences(fences);
        this.recover_summaries(summaries);
        for (process, volume, reads, slot) in seen {
            this.recover_seen_refusal(process, volume, reads, slot);
        }
        let lockers = lost_locks.iter().map(|it| it.1).chain(locks.iter().map(|it| it.1));
        this.retain_heads(&lockers.map(|it| it.taken.at).collect());
        for (file, locker, slot) in lost_locks {
            this.recover_lost_lock(file, locker, slot);
        }
        for (change, slot) in writes {
            this.lose_leased(change, slot);
        }
        let kept = offered.iter().filter_map(|it| this.claim_locks(it, &mut locks)).collect();
        for (volume, locker, slot) in locks {
            this.lose_earlier_lock(volume, locker, slot);
        }
        this.store_fences();
        this.store_filter();
        this.store_lost_locks();
        this.finish_recovering_changes();
        Ok((this, kept))
    }

    fn lose_earlier_lock(&mut self, volume: VolumeId, locker: Locker, slot: Slot) {
        let open = locker.handle.and_then(|it| self.handles.file(it));
        let file = open.unwrap_or_else(|| FileId::root_of(volume));
        let locker = self.begin_family(file, locker, None);
        self.recall_opener(locker);
        self.lose_lock(file, locker, slot);
    }

    /// Adds what follows a lock's entry. Before version 5 all that is known is that its file was opened first.
    fn complete(locker: Locker, suffix: &[u8]) -> Locker {
        let (thread, rest) = postcard::take_from_bytes(suffix).unwrap_or_default();
        let taken = postcard::from_bytes(rest).ok();
        let opened = Taken { at: Instant(locker.handle.unwrap_or_default().0), user: None };
        Locker { thread, taken: taken.unwrap_or(opened), is_own: locker.handle.is_none(), ..locker }
    }

    /// Takes a session's entries out of `found`. They do not match if another daemon has run since, and
    /// their files are not open if the node has been mounted again.
    fn claim_locks(
        &self,
        kept: &KeptSession,
        found: &mut Vec<(VolumeId, Locker, Slot)>,
    ) -> Option<Resumable> {
        // Locks that have one key are kept in the order in which they were taken, and these sorts keep that.
        let key = |it: &Locker| (it.handle.is_none(), it.process, it.handle, it.is_own, it.owner);
        let key_of_lock = |it: &KeptLock| {
            let owner = match it.owner {
                LockOwner::Range(owner) if !it.is_own => Some(owner),
                _ => None,
            };
            (false, Some(it.taker), Some(it.handle), it.is_own, owner)
        };
        let key_of_file = |it: &KeptLockFile| (true, Some(it.holder), None, true, None);
        let mut kept = kept.clone();
        kept.locks.sort_by_key(key_of_lock);
        kept.lock_files.sort_by_key(key_of_file);
        found.sort_by_key(|(_, locker, _)| (key(locker), locker.taken.at));
        let entries = || found.iter().filter(|it| it.0 == kept.volume).map(|it| &it.1);
        let keys =
            kept.locks.iter().map(key_of_lock).chain(kept.lock_files.iter().map(key_of_file));
        let is_same = entries().map(key).eq(keys)
            && kept.locks.iter().all(|lock| self.handles.file(lock.handle).is_some())
            && !self.has_lost_leased(kept.volume);
        is_same.then_some(())?;
        for (lock, entry) in kept.locks.iter_mut().zip(entries()) {
            lock.thread = entry.owner.and(entry.thread);
        }
        let slots = found.extract_if(.., |it| it.0 == kept.volume).map(|it| (it.2, it.1.taken));
        let slots = slots.collect();
        Some((kept, slots))
    }
}
