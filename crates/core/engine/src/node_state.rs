//! What the engines of one node have in common, besides its journal and its shared area.
//!
//! Volumes share no order (R2), so an engine needs little from another to decide a call. What is
//! here are budgets, the debts of paced writers, the record of stalls, which follows a system call
//! from volume to volume, and the pending changes, for which a lock in any volume may have to wait.

use std::sync::Arc;

use emberfs_fs::Cache;
use emberfs_replication::NodeTotals;
use emberfs_types::{Instant, ProcessId, RecoveryTable};

use crate::fencing::{FreeSlots, KeptSession, LockHolders, newest_handle};
use crate::pending_changes::PendingChanges;
use crate::primary::pacing::Pacer;
use crate::stalls::Stalls;

/// The state that a node's [`Engine`](crate::Engine)s share.
pub struct NodeState {
    pub(crate) cache: Cache,
    pub(crate) free_slots: FreeSlots,
    pub(crate) kept_sessions: Vec<KeptSession>,
    pub(crate) lock_holders: LockHolders,
    pub(crate) pacer: Pacer,
    pub(crate) pending_changes: PendingChanges,
    pub(crate) stalls: Stalls,
    pub(crate) totals: Arc<NodeTotals>,
}

impl NodeState {
    /// The state of a node that is starting, with the [`Config::cache_bytes`](crate::Config::cache_bytes)
    /// and the recovery table that its engines will be given.
    pub fn new(cache_bytes: usize, recovery_table: &impl RecoveryTable) -> Self {
        let lock_holders = LockHolders::default();
        lock_holders.note_handle(newest_handle(recovery_table));
        Self {
            cache: Cache::new(cache_bytes / 2),
            free_slots: FreeSlots::of(recovery_table),
            lock_holders,
            kept_sessions: Vec::new(),
            pacer: Pacer::default(),
            pending_changes: PendingChanges::default(),
            stalls: Stalls::default(),
            totals: Arc::default(),
        }
    }

    /// Has the engines go on with the [sessions](crate::Engine::kept_sessions) of the previous daemon.
    /// No later daemon may be given the same ones.
    #[must_use]
    pub fn resuming(self, kept_sessions: Vec<KeptSession>) -> Self {
        Self { kept_sessions, ..self }
    }

    /// Gives the engines a way to tell when a process started. They ask only after the recovery table has been full.
    pub fn date_processes_by(&self, start_of: fn(ProcessId) -> Option<Instant>) {
        self.lock_holders.date_processes_by(start_of);
    }

    /// Gives the engines a way to list a process's ancestors. They ask at its first write through a descriptor of another's.
    pub fn find_ancestors_by(&self, ancestors_of: fn(ProcessId) -> Vec<ProcessId>) {
        self.lock_holders.find_ancestors_by(ancestors_of);
    }

    /// What the engines' replicators have in common.
    pub const fn totals(&self) -> &Arc<NodeTotals> {
        &self.totals
    }

    /// Charges the calls that arrive next for the time since `began`, which they may have spent
    /// waiting for the previous daemon, and then for this one to start (R11).
    pub fn resume_waits(&self, began: Instant, now: Instant) {
        self.stalls.note_restart(began, now);
    }

    /// What the next daemon's [`Self::resume_waits`] must be told if this one ends now, unless no
    /// call is late.
    pub fn waiting_since(&self, now: Instant) -> Option<Instant> {
        self.stalls.oldest(now)
    }
}
