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
//! A change through the library can outlive its process, and reach an engine long after: it may have been
//! throttled, or its path resolved slowly. Whoever has seen that process end may release a lock before the
//! node hears of the exit. So both sides ask the kernel. A change is *first* numbered, and then dropped if
//! its process has ended. A release abandons the numbered changes of those that have ended. One of the
//! two must notice.
//!
//! A write that has returned is not here, because other calls on its file wait for it (R8, R9). While a release
//! in another volume [waits for its commit](crate::CommitWait), that wait stands in for it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::{FileId, ProcessId, ShardId, VolumeId};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::ProcessProbe;
use crate::counts::count_down;

/// A change's place in the order of arrival at the node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ChangeNumber(u64);

pub(crate) struct PendingChange {
    pub process: ProcessId,
    pub volume: VolumeId,
    /// Set if it came through the library, so that its process can die without waiting for it.
    probe: Option<Arc<dyn ProcessProbe>>,
    /// Its process has exited, or has closed a file whose lock it shared.
    pub is_abandoned: bool,
    is_void: bool,
    /// The locked files that its process has closed since.
    closed: Vec<FileId>,
    /// Its process's ancestors, if they are known.
    ancestors: Option<Arc<[ProcessId]>>,
}

impl PendingChange {
    /// Whether its process has since closed a locked file of this volume.
    pub fn has_closed_in(&self, volume: VolumeId) -> bool {
        self.closed.iter().any(|it| it.volume == volume)
    }

    /// Whether its process is known to have shared the descriptor of a lock on `file`, or to have been
    /// started by one of that lock's `holders`.
    pub fn is_related_to(&self, file: FileId, holders: &[ProcessId]) -> bool {
        let has_holder = |all: &[ProcessId]| holders.iter().any(|it| all.contains(it));
        self.closed.contains(&file)
            || holders.contains(&self.process)
            || self.ancestors.as_deref().is_some_and(has_holder)
    }

    /// Whether that cannot be ruled out, so that its process may have relied on the lock.
    pub fn may_rely_on(&self, file: FileId, holders: &[ProcessId]) -> bool {
        self.ancestors.is_none() || self.is_related_to(file, holders)
    }
}

#[derive(Default)]
pub(crate) struct PendingChanges(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Bounded by the calls in the routes, and by those that have failed in the last few seconds.
    changes: BTreeMap<ChangeNumber, PendingChange>,
    next: ChangeNumber,
    users: FxHashMap<ProcessId, LibraryUser>,
    /// How many of those descend from each process.
    descendants: FxHashMap<ProcessId, u32>,
}

/// A process that uses the library.
#[derive(Default)]
struct LibraryUser {
    /// A bit for each shard that has a log of it.
    shards: u32,
    /// A bit for each shard that has last seen it with an exit guard.
    guarded: u32,
    probe: Option<Arc<dyn ProcessProbe>>,
    ancestors: Option<Arc<[ProcessId]>>,
    /// The number that its latest channel took. A process needs new channels after an `exec`.
    connected: ChangeNumber,
    /// How many locks its ancestors have released, and after how many of them it was last seen not to be exiting.
    releases: u64,
    outlived: u64,
    /// The volumes in which a change may have returned to it ahead of its commit.
    written: SmallVec<[VolumeId; 2]>,
}

impl Table {
    fn note_written(&mut self, process: ProcessId, volume: VolumeId) -> Option<&LibraryUser> {
        let user = self.users.get_mut(&process)?;
        if !user.written.contains(&volume) {
            user.written.push(volume);
        }
        Some(user)
    }
}

impl PendingChanges {
    fn lock(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("a panic ends the daemon")
    }

    /// Numbers a change. Returns `None` if its process has ended, and the change must not be made.
    pub fn begin(
        &self,
        process: ProcessId,
        volume: VolumeId,
        may_outlive_process: bool,
    ) -> Option<ChangeNumber> {
        let mut table = self.lock();
        let user = table.note_written(process, volume);
        let (closed, ancestors) = (Vec::new(), user.and_then(|it| it.ancestors.clone()));
        let probe = user.filter(|_| may_outlive_process).and_then(|it| it.probe.clone());
        let unchecked = user.filter(|it| it.outlived < it.releases).map(|it| it.releases);
        // No release tells a process whose ancestors are unknown to look.
        let must_look = unchecked.is_some() || ancestors.is_none();
        let change = PendingChange {
            process,
            volume,
            probe: probe.clone(),
            is_abandoned: false,
            is_void: false,
            closed,
            ancestors,
        };
        let number = table.next;
        table.next.0 += 1;
        table.changes.insert(number, change);
        drop(table);

        let Some(probe) = probe else { return Some(number) };
        if probe.has_exited() || (must_look && probe.is_exiting()) {
            self.end(number);
            return None;
        }
        if let Some(releases) = unchecked {
            self.lock().users.entry(process).and_modify(|it| it.outlived = releases);
        }
        Some(number)
    }

    /// Notes that a process may log a write to a volume, without having made any change there.
    pub fn note_logging(&self, process: ProcessId, volume: VolumeId) {
        self.lock().note_written(process, volume);
    }

    /// Notes that a process's changes to a volume are committed, and that it can log no more there.
    pub fn note_committed(&self, process: ProcessId, volume: VolumeId) {
        self.lock().users.entry(process).and_modify(|it| it.written.retain(|it| *it != volume));
    }

    /// The volumes but one in which each of some processes may have changes that are not committed.
    pub fn written_outside(
        &self,
        writers: &[ProcessId],
        volume: VolumeId,
    ) -> BTreeSet<(ProcessId, VolumeId)> {
        let table = self.lock();
        let users = writers.iter().filter_map(|it| table.users.get_key_value(it));
        let all =
            users.flat_map(|(&process, user)| user.written.iter().map(move |&it| (process, it)));
        all.filter(|it| it.1 != volume).collect()
    }

    /// Forgets a change that has been made, or never will be.
    pub fn end(&self, number: ChangeNumber) {
        self.lock().changes.remove(&number);
    }

    /// The number that the next change will get.
    pub fn next(&self) -> ChangeNumber {
        self.lock().next
    }

    /// A number that is below every later [`Self::next`], and below no earlier one.
    pub fn mark(&self) -> ChangeNumber {
        let next = &mut self.lock().next;
        std::mem::replace(next, ChangeNumber(next.0 + 1))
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

    /// Whether a process is known to have started one that uses the library.
    pub fn has_descendants(&self, process: ProcessId) -> bool {
        self.lock().descendants.contains_key(&process)
    }

    pub(super) fn note_ancestors(&self, process: ProcessId, all: Arc<[ProcessId]>) {
        let table = &mut *self.lock();
        for change in table.changes.values_mut().filter(|it| it.process == process) {
            change.ancestors.get_or_insert_with(|| Arc::clone(&all));
        }
        if let Some(user) = table.users.get_mut(&process).filter(|it| it.ancestors.is_none()) {
            for &ancestor in user.ancestors.insert(all).iter() {
                *table.descendants.entry(ancestor).or_default() += 1;
            }
        }
    }

    pub fn is_abandoned(&self, number: ChangeNumber) -> bool {
        self.lock().changes.get(&number).is_some_and(|it| it.is_abandoned)
    }

    /// Whether a change's process has ended, as far as anyone or an `observer` that started it can tell.
    pub fn has_lost_caller(&self, number: ChangeNumber, observer: Option<ProcessId>) -> bool {
        let ask = |it: &PendingChange| {
            let may_have_started =
                |by: ProcessId| it.ancestors.as_ref().is_none_or(|all| all.contains(&by));
            Some((it.probe.clone()?, observer.is_some_and(may_have_started)))
        };
        let found = self.lock().changes.get(&number).and_then(ask);
        found.is_some_and(|(probe, is_ancestor)| {
            probe.has_exited() || (is_ancestor && probe.is_exiting())
        })
    }

    pub fn any(&self, among: Range<ChangeNumber>, test: impl Fn(&PendingChange) -> bool) -> bool {
        self.lock().changes.range(among).any(|(_, change)| test(change))
    }

    /// Looks for exits that have not been reported, among the processes that may rely on a lock on `file`.
    /// Its `holders` have had it `since` this change, and are releasing it.
    pub fn look_for_exits(&self, file: FileId, holders: Option<&[ProcessId]>, since: ChangeNumber) {
        let mut table = self.lock();
        for holder in holders.into_iter().flatten() {
            if table.descendants.contains_key(holder) {
                for user in table.users.values_mut() {
                    let descends = user.ancestors.as_ref().is_some_and(|it| it.contains(holder));
                    user.releases += u64::from(descends);
                }
            }
        }
        let suspects: BTreeMap<_, _> = (table.changes.range(since..).map(|(_, change)| change))
            .filter(|it| !it.is_abandoned && holders.is_none_or(|all| it.may_rely_on(file, all)))
            .filter_map(|it| Some((it.process, it.probe.clone()?)))
            .collect();
        drop(table);
        for (process, probe) in suspects {
            if probe.has_exited() || (holders.is_some() && probe.is_exiting()) {
                self.abandon(process, None);
            }
        }
    }

    pub(super) fn add_channel(
        &self,
        process: ProcessId,
        shard: ShardId,
        probe: Arc<dyn ProcessProbe>,
    ) {
        let table = &mut *self.lock();
        table.next.0 += 1;
        let user = table.users.entry(process).or_default();
        user.probe.get_or_insert(probe);
        (user.shards, user.connected) = (user.shards | 1 << shard.index(), table.next);
    }

    /// Whether a process has got a channel since [`Self::next`] gave this number.
    pub fn has_connected_since(&self, process: ProcessId, since: ChangeNumber) -> bool {
        self.lock().users.get(&process).is_some_and(|it| it.connected > since)
    }

    /// Notes that a shard has handled a process's exit, and so will take no more changes from it.
    pub(super) fn remove_log(&self, process: ProcessId, shard: ShardId) {
        let mut table = self.lock();
        let Some(user) = table.users.get_mut(&process) else { return };
        user.shards &= !(1 << shard.index());
        if user.shards == 0
            && let Some(ancestors) = table.users.remove(&process).and_then(|it| it.ancestors)
        {
            ancestors.iter().for_each(|it| count_down(&mut table.descendants, it));
        }
    }

    pub(super) fn note_exit_guard(&self, process: ProcessId, shard: ShardId, is_open: bool) {
        if let Some(user) = self.lock().users.get_mut(&process) {
            user.guarded &= !(1 << shard.index());
            user.guarded |= u32::from(is_open) << shard.index();
        }
    }

    /// Whether the program that a process is now running has the library, and its exit guard in this shard.
    pub fn has_exit_guard(&self, process: ProcessId, shard: ShardId) -> bool {
        self.lock().users.get(&process).is_some_and(|it| it.guarded & 1 << shard.index() != 0)
    }

    /// Whether the process may have begun a change that has not reached an engine yet.
    pub fn has_log(&self, process: ProcessId) -> bool {
        self.lock().users.contains_key(&process)
    }
}
