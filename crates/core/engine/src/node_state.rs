//! What the engines of one node have in common, besides its journal and its shared area.
//!
//! Volumes share no order (R2), so an engine needs little from another to decide a call. What is
//! here are budgets, the debts of paced writers, the record of stalls, which follows a system call
//! from volume to volume, and the [callers](crate::callers), whose locks reach into every volume.

use std::sync::Arc;

use emberfs_fs::Cache;
use emberfs_replication::NodeTotals;
use emberfs_types::{Instant, RecoveryTable};

use crate::callers::{Callers, Host};
use crate::fencing::{FreeSlots, KeptSession, newest_handle};
use crate::primary::pacing::Pacer;
use crate::refresh_window::RefreshCount;
use crate::route::Probes;
use crate::stalls::Stalls;

/// The state that a node's [`Engine`](crate::Engine)s share.
pub struct NodeState {
    pub(crate) cache: Cache,
    pub(crate) free_slots: FreeSlots,
    pub(crate) kept_sessions: Vec<KeptSession>,
    pub(crate) callers: Callers,
    pub(crate) pacer: Pacer,
    pub(crate) probes: Probes,
    pub(crate) refreshes: RefreshCount,
    pub(crate) stalls: Stalls,
    pub(crate) totals: Arc<NodeTotals>,
}

impl NodeState {
    /// The state of a node that is starting, with the [`Config::cache_bytes`](crate::Config::cache_bytes)
    /// and the recovery table that its engines will be given.
    pub fn new(
        cache_bytes: usize,
        recovery_table: &impl RecoveryTable,
        host: Arc<dyn Host>,
    ) -> Self {
        let callers = Callers::new(host);
        callers.note_handle(newest_handle(recovery_table));
        Self {
            cache: Cache::new(cache_bytes / 2),
            free_slots: FreeSlots::of(recovery_table),
            callers,
            kept_sessions: Vec::new(),
            pacer: Pacer::default(),
            probes: Probes::default(),
            refreshes: RefreshCount::default(),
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
