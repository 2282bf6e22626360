//! The changes of a node's processes whose outcome is not known yet, in all of its shards.
//!
//! A lock in one volume can guard files in another, and it must not pass on while a change that was
//! made under it may still take effect. So a route that is about to release a lock looks here
//! (`route/releases.rs`). Changes are numbered in the order in which they reach the node's engines,
//! which tells the route which of them began while the lock was held.
//!
//! A change gets its guard and meets its fence only when it is sent. Whatever removes their grounds before
//! that makes the change *void*: if it has not been sent, it never is.
//!
//! A write that has returned is not here, because other calls on its file wait for it (R8, R9).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::{FileId, ProcessId, ShardId, VolumeId};
use rustc_hash::FxHashMap;

/// A change's place in the order of arrival at the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChangeNumber(u64);

pub(crate) struct PendingChange {
    pub process: ProcessId,
    pub volume: VolumeId,
    /// It came through the library, so its process can die without waiting for it.
    may_outlive_process: bool,
    /// Its process has exited, or has closed a file whose lock it shared.
    pub is_abandoned: bool,
    is_void: bool,
    /// The locked files that its process has closed since.
    closed: Vec<FileId>,
    /// The pids of its process's ancestors, if they are known.
    ancestors: Option<Arc<[u32]>>,
}

impl PendingChange {
    /// Whether its process has since closed a locked file of this volume.
    pub fn has_closed_in(&self, volume: VolumeId) -> bool {
        self.closed.iter().any(|it| it.volume == volume)
    }

    /// Whether its process may have relied on a lock on `file`, which is that of `holders`. It may if
    /// it shared the lock's descriptor, or if one of them started it.
    pub fn may_rely_on(&self, file: FileId, holders: &[ProcessId]) -> bool {
        let has_holder = |pids: &[u32]| holders.iter().any(|it| pids.contains(&it.pid));
        self.closed.contains(&file)
            || holders.contains(&self.process)
            || self.ancestors.as_deref().is_none_or(has_holder)
    }
}

/// Clones share the table.
#[derive(Clone, Default)]
pub(crate) struct PendingChanges(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// Bounded by the calls in the routes, and by those that have failed in the last few seconds.
    changes: BTreeMap<ChangeNumber, PendingChange>,
    next: ChangeNumber,
    /// For each process that uses the library, a bit for each shard that has a log of it.
    logs: FxHashMap<ProcessId, u32>,
    /// The ancestors of those processes.
    ancestors: FxHashMap<ProcessId, Arc<[u32]>>,
}

impl PendingChanges {
    fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn begin(
        &self,
        process: ProcessId,
        volume: VolumeId,
        may_outlive_process: bool,
    ) -> ChangeNumber {
        let mut table = self.lock();
        let (closed, ancestors) = (Vec::new(), table.ancestors.get(&process).cloned());
        let change = PendingChange {
            process,
            volume,
            may_outlive_process,
            is_abandoned: false,
            is_void: false,
            closed,
            ancestors,
        };
        let number = table.next;
        table.next.0 += 1;
        table.changes.insert(number, change);
        number
    }

    /// Forgets a change that has been made, or never will be.
    pub fn end(&self, number: ChangeNumber) {
        self.lock().changes.remove(&number);
    }

    /// The number that the next change will get.
    pub fn next(&self) -> ChangeNumber {
        self.lock().next
    }

    /// Notes that a process has exited, or has `closed` a locked file.
    pub fn abandon(&self, process: ProcessId, closed: Option<FileId>) {
        for change in self.lock().changes.values_mut().filter(|it| it.process == process) {
            change.is_abandoned = true;
            let closed = closed.filter(|file| !change.closed.contains(file));
            change.closed.extend(closed);
        }
    }

    /// Keeps some changes from being sent. Those that have been sent go on.
    pub fn void(&self, is_chosen: impl Fn(&PendingChange) -> bool) {
        self.lock().changes.values_mut().for_each(|it| it.is_void |= is_chosen(it));
    }

    pub fn is_void(&self, number: ChangeNumber) -> bool {
        self.lock().changes.get(&number).is_some_and(|it| it.is_void)
    }

    pub fn knows_ancestors(&self, process: ProcessId) -> bool {
        self.lock().ancestors.contains_key(&process)
    }

    pub fn note_ancestors(&self, process: ProcessId, pids: Arc<[u32]>) {
        let mut table = self.lock();
        for change in table.changes.values_mut().filter(|it| it.process == process) {
            change.ancestors.get_or_insert_with(|| Arc::clone(&pids));
        }
        if table.logs.contains_key(&process) {
            table.ancestors.entry(process).or_insert(pids);
        }
    }

    pub fn is_abandoned(&self, number: ChangeNumber) -> bool {
        self.lock().changes.get(&number).is_some_and(|it| it.is_abandoned)
    }

    pub fn any(&self, among: Range<ChangeNumber>, test: impl Fn(&PendingChange) -> bool) -> bool {
        self.lock().changes.range(among).any(|(_, change)| test(change))
    }

    /// The processes that may have died unnoticed during a change that began at `since` or later.
    pub fn authors(&self, since: ChangeNumber) -> Vec<ProcessId> {
        let table = self.lock();
        let changes = table.changes.range(since..).map(|(_, change)| change);
        changes
            .filter(|it| it.may_outlive_process && !it.is_abandoned)
            .map(|it| it.process)
            .collect()
    }

    pub fn add_log(&self, process: ProcessId, shard: ShardId) {
        *self.lock().logs.entry(process).or_default() |= 1 << shard.index();
    }

    /// Notes that a shard has handled a process's exit, and so will take no more changes from it.
    pub fn remove_log(&self, process: ProcessId, shard: ShardId) {
        let mut table = self.lock();
        if let Some(shards) = table.logs.get_mut(&process) {
            *shards &= !(1 << shard.index());
            if *shards == 0 {
                table.logs.remove(&process);
                table.ancestors.remove(&process);
            }
        }
    }

    /// Whether the process may have begun a change that has not reached an engine yet.
    pub fn has_log(&self, process: ProcessId) -> bool {
        self.lock().logs.contains_key(&process)
    }
}
