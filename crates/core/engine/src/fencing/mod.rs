//! Fencing: tracks what this node has acknowledged to its own processes, and which of them must get
//! an error because it was lost (R6).
//!
//! A write may return before it is committed. If it is then lost, its process must get an error
//! before any later write of its own is accepted. Otherwise its files would hold a later write
//! without an earlier one. This must hold across a crash of the daemon. So each unstable write is
//! put in the recovery table *before* it is acknowledged, and a fence is put there before the entry
//! that it replaces is cleared.
//!
//! Fencing lies below routing, and knows nothing of routes or primaries. Each kind of state has a module,
//! and only that module's part of [`Writers`] can reach its fields.

mod changes;
mod entry;
mod evicted;
mod fences;
mod handles;
mod heads;
mod loans;
mod locks;
mod lost_locks;
mod mount_end;
mod overflow;
mod owed_errors;
mod past;
mod recovery;
mod syncs;
mod table;
#[cfg(test)]
mod tests;
mod unmarked;

use std::collections::VecDeque;

use emberfs_types::{Instant, ProcessId, RecoveryTable, Version, VolumeId};

use crate::Output;
use crate::callers::Callers;
use changes::Changes;
pub(crate) use changes::Unconfirmed;
use entry::RecoveryEntry;
pub(crate) use entry::newest_handle;
pub use entry::open_files;
use evicted::Evicted;
pub use fences::RefusedRead;
use fences::{Fence, Fences, Scope};
pub(crate) use handles::Handles;
use heads::StoredHeads;
use locks::{Locker, Locks};
use lost_locks::LostLocks;
pub use mount_end::{end_mount, is_settled};
use overflow::Overflow;
pub(crate) use overflow::Summary;
use owed_errors::OwedErrors;
pub use recovery::KeptSession;
pub(crate) use recovery::{KeptLock, KeptLockFile};
use syncs::ToldSyncs;
use table::Table;
pub(crate) use table::{FreeSlots, Slot};
use unmarked::Unmarked;

/// What one shard knows of the node's processes: what they have open, what they could lose, and what
/// they have lost.
pub(crate) struct Writers<L> {
    table: Table<L>,
    handles: Handles,
    changes: Changes,
    locks: Locks,
    fences: Fences,
    evicted: Evicted,
    overflow: Overflow,
    owed: OwedErrors,
    told_syncs: ToldSyncs,
    lost: LostLocks,
    heads: StoredHeads,
    unmarked: Unmarked,
    now: Instant,
    version: Version,
    /// See [`Past::table_id`](crate::message::Past::table_id).
    table_id: u64,
    callers: Callers,
    /// What is to be asked of the host.
    pub asks: VecDeque<Output>,
}

impl<L: RecoveryTable> Writers<L> {
    fn new(recovery_table: L, free: FreeSlots, callers: Callers) -> Self {
        Self {
            evicted: Evicted::new(recovery_table.slots()),
            table: Table::new(recovery_table, free),
            handles: Handles::default(),
            changes: Changes::default(),
            locks: Locks::default(),
            fences: Fences::default(),
            overflow: Overflow::default(),
            owed: OwedErrors::default(),
            told_syncs: ToldSyncs::default(),
            lost: LostLocks::default(),
            heads: StoredHeads::default(),
            unmarked: Unmarked::default(),
            now: Instant::default(),
            version: Version::OLDEST_RUNNABLE,
            asks: VecDeque::new(),
            table_id: 0,
            callers,
        }
    }

    pub const fn set_time(&mut self, now: Instant) {
        self.now = now;
    }

    pub const fn set_version(&mut self, version: Version) {
        self.version = version;
    }

    pub const fn handles(&self) -> &Handles {
        &self.handles
    }

    /// The volumes that have open files, or changes that are not known to be committed.
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.handles.volumes().chain(self.changes.volumes())
    }

    /// Whether a session with the volume is needed even while no calls are made.
    pub fn depends_on(&self, volume: VolumeId) -> bool {
        self.open_in(volume).next().is_some()
            || self.oldest_appended(volume).is_some()
            || self.locks.has_lock_file_in(volume)
    }

    /// Fences all who had a lock or a leased write through a volume's session. Returns how many.
    pub fn end_session(&mut self, volume: VolumeId) -> u64 {
        let lost = self.lose_leased_in(volume) + self.lose_locks_in(volume);
        self.callers.end_session(volume);
        lost as u64
    }

    pub fn processes(&self) -> Vec<ProcessId> {
        let mut processes = self.fenced();
        processes.extend(self.fences.scopes().filter_map(|scope| match scope {
            Scope::Writes(process, _) => Some(process),
            _ => None,
        }));
        processes.extend(self.changes.authors());
        processes.extend(self.lockers().flatten());
        processes.extend(self.lost.takers().chain(self.heads.processes()));
        processes.extend(self.unmarked.processes());
        processes.into_iter().collect()
    }

    /// Forgets a process that has exited, so that no fence is left or later raised for it.
    pub fn forget(&mut self, process: ProcessId) {
        for scope in self.fences_of(process).collect::<Vec<_>>() {
            self.remove_fence(scope);
        }
        self.changes.forget(process);
        self.forget_unmarked(process);
        self.locks.forget(process, &self.callers);
    }
}
