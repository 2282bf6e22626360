//! `sync` and `syncfs`: waits for the changes that have returned to this node's processes.
//!
//! Those changes are on their way to a commit already, and the node tracks each until it is committed
//! or lost (R6). So a sync sends nothing, and only watches those that it found.

use emberfs_types::{
    CALL_DEADLINE, CallId, FileId, Handle, Instant, Journal, LATE, Position, ProcessId,
    RecoveryTable, SharedArea, VolumeId,
};

use crate::Engine;
use crate::message::RequestId;
use crate::route::{Excuse, Route};
use crate::stalls::Stall;

/// What a sync still waits for in one engine.
#[derive(Debug)]
pub struct SyncPoint {
    began: Instant,
    /// The restart or freeze that it may have waited through. That counts only while the primaries are silent.
    behind: Option<Stall>,
    excuse: Excuse,
    /// How many changes had been lost when it began.
    losses: u64,
    /// The logged writes that had yet to be made. They come first, since they join the rest.
    logged: Vec<CallId>,
    last: Option<Last>,
}

/// The last change of each kind in each volume.
#[derive(Debug)]
struct Last {
    appended: Vec<(VolumeId, Position)>,
    leased: Vec<(VolumeId, RequestId)>,
}

impl SyncPoint {
    /// When it fails, if it is still waiting.
    pub fn deadline(&self) -> Instant {
        self.began + self.excuse.total + CALL_DEADLINE
    }
}

impl<J: Journal, S: SharedArea, L: RecoveryTable> Engine<J, S, L> {
    /// Begins to wait for every change that has returned so far.
    pub fn begin_sync(&self) -> SyncPoint {
        let logged = self.routes.values().flat_map(Route::logged_writes).collect();
        let began = self.shared.now;
        let (behind, excuse) = (self.shared.stalls.absence_before(began), Excuse::new(began));
        SyncPoint { began, behind, excuse, losses: self.writers.losses(), logged, last: None }
    }

    /// Whether those changes are committed, or `None` while that is not known.
    pub fn poll_sync(&self, point: &mut SyncPoint) -> Option<bool> {
        if self.writers.losses() != point.losses || self.shared.now >= point.deadline() {
            return Some(false);
        }
        let now = self.shared.now;
        if now - point.began >= LATE {
            self.shared.stalls.note_unanswered(point.began + point.excuse.total, now);
        }
        let has_logged = |it: &&Route| it.logged_writes().any(|id| point.logged.contains(&id));
        let mut logging = self.routes.values().filter(has_logged).peekable();
        if point.last.is_none() && logging.peek().is_some() {
            point.excuse.extend_by_all(logging.map(Route::progress));
            return None;
        }
        let last_leased =
            |(&volume, route): (_, &Route)| Some((volume, route.leased_writes().last()?));
        let Last { appended, leased } = point.last.get_or_insert_with(|| Last {
            appended: self.writers.last_appended().collect(),
            leased: self.routes.iter().filter_map(last_leased).collect(),
        });
        appended.retain(|&(volume, last)| self.writers.has_appended_upto(volume, last));
        leased.retain(|(volume, last)| {
            let first = self.routes.get(volume).and_then(|route| route.leased_writes().next());
            first.is_some_and(|first| first <= *last)
        });
        let mut left = appended.iter().map(|it| it.0).chain(leased.iter().map(|it| it.0));
        let routes = left.clone().filter_map(|volume| self.routes.get(&volume));
        point.excuse.extend_by_all(routes.map(Route::progress));
        if now - point.began >= LATE
            && left.all(|volume| self.is_primary_silent(volume))
            && let Some(stall) = point.behind.take()
        {
            point.began = point.began.min(stall.began());
        }
        (appended.is_empty() && leased.is_empty()).then_some(true)
    }

    /// Whether a process's `syncfs` of a descriptor for `file` must fail for an earlier loss.
    pub fn report_losses(
        &mut self,
        process: ProcessId,
        file: FileId,
        handle: Option<Handle>,
    ) -> bool {
        self.writers.report_losses(process, file, handle)
    }
}
