//! Rebuilds a shard's fencing state from what the previous daemon left.

use std::collections::BTreeMap;

use emberfs_types::{
    Handle, InodeId, LockOwner, Name, ProcessId, RecoveryTable, SessionId, ShardId, Task,
    Undecodable, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::entry::{ALL_READS, KERNEL_READS};
use super::{FreeSlots, LockHolders, Locker, RecoveryEntry, Slot, Writers};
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

/// An earlier daemon's session, and the slots of its locks.
type Resumable = (KeptSession, Vec<Slot>);

impl<L: RecoveryTable> Writers<L> {
    #[cfg(test)]
    pub fn recover(
        recovery_table: L,
        shard: ShardId,
        free: FreeSlots,
        lock_holders: LockHolders,
    ) -> Result<Self, Undecodable> {
        Self::recover_keeping(recovery_table, shard, free, lock_holders, &[]).map(|(this, _)| this)
    }

    /// Reads what the previous incarnation left about a shard's volumes. Whoever relied on one of its
    /// sessions for a lock or a leased write is fenced, unless that session is `offered` and the table
    /// has exactly its locks. Gives each such session with the slots of its locks, and it must be resumed.
    pub fn recover_keeping(
        recovery_table: L,
        shard: ShardId,
        free: FreeSlots,
        lock_holders: LockHolders,
        offered: &[KeptSession],
    ) -> Result<(Self, Vec<Resumable>), Undecodable> {
        let slots = recovery_table.slots();
        let mut this = Self::new(recovery_table, shard, free, lock_holders);
        let (mut writes, mut locks, mut fences) = (Vec::new(), Vec::new(), Vec::new());
        let (mut lost_locks, mut owed, mut seen) = (Vec::new(), Vec::new(), Vec::new());
        let mut summaries = Vec::new();
        for slot in (0..slots).rev() {
            let Some(entry) = this.table.get(slot) else { continue };
            let slot = Slot(slot);
            let (recovery_entry, suffix) = postcard::take_from_bytes::<RecoveryEntry>(&entry)?;
            let opener = postcard::from_bytes(suffix).ok();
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
                RecoveryEntry::Lock(volume, locker) => locks.push((volume, locker, slot)),
                RecoveryEntry::OwnLock(volume, locker) => {
                    locks.push((volume, Locker { is_own: true, ..locker }, slot));
                }
                RecoveryEntry::Left(_, handle) => _ = this.heirs.left.insert(handle, Some(slot)),
                RecoveryEntry::LostLock(_, locker) => lost_locks.push((locker, slot)),
                RecoveryEntry::RangeLock(volume, locker, owner) => {
                    let thread = postcard::from_bytes(suffix).unwrap_or_default();
                    locks.push((volume, Locker { owner: Some(owner), thread, ..locker }, slot));
                }
                RecoveryEntry::LostRangeLock(_, locker, owner) => {
                    lost_locks.push((Locker { owner: Some(owner), ..locker }, slot));
                }
                RecoveryEntry::Fence(scope, fence) => fences.push((scope, fence, slot)),
                RecoveryEntry::Summary(volume, it) => summaries.push((volume, it, slot)),
                RecoveryEntry::Told(file, process) if file.inode == super::entry::WHOLE_VOLUME => {
                    this.recover_confinement(process, file.volume, slot);
                }
                RecoveryEntry::Told(file, process)
                    if [KERNEL_READS, ALL_READS].contains(&file.inode) =>
                {
                    seen.push((process, file, slot));
                }
                RecoveryEntry::Owed(..)
                | RecoveryEntry::Told(..)
                | RecoveryEntry::Present(..)
                | RecoveryEntry::KnowsLosses(..) => {
                    owed.push((recovery_entry, slot));
                }
            }
        }
        this.recover_owed_errors(owed);
        this.recover_fences(fences);
        this.recover_summaries(summaries);
        for (process, mark, slot) in seen {
            this.recover_seen_refusal(process, mark, slot);
        }
        for (locker, slot) in lost_locks {
            this.track_lost_lock(locker, Some(slot));
        }
        for (change, slot) in writes {
            this.lose_leased(change, slot);
        }
        let kept = offered.iter().filter_map(|it| this.claim_locks(it, &mut locks)).collect();
        for (volume, locker, slot) in locks {
            this.lose_lock(volume, locker, slot);
        }
        this.store_fences();
        this.store_filter();
        this.store_lost_locks();
        this.finish_recovering_changes();
        Ok((this, kept))
    }

    /// Takes a session's entries out of `found`. They do not match if another daemon has run since, and
    /// their files are not open if the node has been mounted again.
    fn claim_locks(
        &self,
        kept: &KeptSession,
        found: &mut Vec<(VolumeId, Locker, Slot)>,
    ) -> Option<Resumable> {
        let key = |locker: &Locker| (locker.process, locker.handle);
        let mut kept = kept.clone();
        kept.locks.sort_by_key(|lock| (lock.taker, lock.handle));
        kept.lock_files.sort_by_key(|file| file.holder);
        found.sort_by_key(|(_, locker, _)| (locker.handle.is_none(), key(locker)));
        let entries = found.iter().filter(|it| it.0 == kept.volume).map(|it| key(&it.1));
        let locks = kept.locks.iter().map(|it| (Some(it.taker), Some(it.handle)));
        let lock_files = kept.lock_files.iter().map(|it| (Some(it.holder), None));
        let is_same = entries.eq(locks.chain(lock_files))
            && kept.locks.iter().all(|lock| self.handles.file(lock.handle).is_some())
            && !self.has_lost_leased(kept.volume);
        is_same.then_some(())?;
        let thread = |(_, it, _): &(_, Locker, _)| {
            Some(((it.handle?, LockOwner::Range(it.owner?)), it.thread?))
        };
        let threads: BTreeMap<_, _> =
            found.iter().filter(|it| it.0 == kept.volume).filter_map(thread).collect();
        for lock in &mut kept.locks {
            lock.thread = threads.get(&(lock.handle, lock.owner)).copied();
        }
        let slots = found.extract_if(.., |it| it.0 == kept.volume).map(|it| it.2).collect();
        Some((kept, slots))
    }
}
