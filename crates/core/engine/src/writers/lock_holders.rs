//! Who holds locks in which volumes, across all of a node's shards.
//!
//! A lock in one volume can guard files in another. So while the session that holds a process's lock
//! may have expired, that process's changes to other volumes wait. Once the lock is lost, its next
//! change fails, in whichever volume that is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::{Instant, ProcessId, VolumeId};

/// Clones share the table.
#[derive(Clone, Default)]
pub(crate) struct LockHolders(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// How many locks and lock files each process has in each volume.
    held: BTreeMap<(ProcessId, VolumeId), u32>,
    /// Until when each volume's session is sure to last.
    sessions: BTreeMap<VolumeId, Instant>,
    /// The processes that have lost a lock, in which volume, and have had no change refused since.
    untold: BTreeSet<(ProcessId, VolumeId)>,
}

fn all_of(process: ProcessId) -> std::ops::RangeInclusive<(ProcessId, VolumeId)> {
    (process, VolumeId(0))..=(process, VolumeId(u32::MAX))
}

impl LockHolders {
    fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn add(&self, holder: (ProcessId, VolumeId)) {
        *self.lock().held.entry(holder).or_default() += 1;
    }

    pub fn remove(&self, holder: (ProcessId, VolumeId)) {
        let held = &mut self.lock().held;
        let count = held.get_mut(&holder).expect("every lock is counted");
        *count -= 1;
        if *count == 0 {
            held.remove(&holder);
        }
    }

    pub fn renew_session(&self, volume: VolumeId, until: Instant) {
        self.lock().sessions.insert(volume, until);
    }

    pub fn end_session(&self, volume: VolumeId) {
        self.lock().sessions.remove(&volume);
    }

    /// Whether a process has a lock outside `volume` that may have passed to another node by now.
    pub fn may_have_lost(&self, process: ProcessId, volume: VolumeId, now: Instant) -> bool {
        let table = self.lock();
        table.held.range(all_of(process)).any(|(&(_, other), _)| {
            other != volume && table.sessions.get(&other).is_none_or(|&until| now >= until)
        })
    }

    pub fn lose(&self, process: ProcessId, volume: VolumeId) {
        self.lock().untold.insert((process, volume));
    }

    /// Whether a process has lost a lock outside `volume`, and has not been told.
    pub fn has_lost(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.lock().untold.range(all_of(process)).any(|&(_, other)| other != volume)
    }

    /// Notes that a process has had a change refused, or has exited.
    pub fn note_told(&self, process: ProcessId) {
        self.lock().untold.extract_if(all_of(process), |_| true).for_each(drop);
    }
}
