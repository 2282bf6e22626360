//! A shard's lost locks, for as long as their [families](crate::callers) can gain members.
//!
//! Each member that is found gets a fence of its own, which outlasts the family and the daemon. The lock's entry
//! lets the next daemon find the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    Call, FileId, Handle, Instant, Lock, LockOwner, ProcessId, RecoveryTable, VolumeId,
};

use super::{Locker, RecoveryEntry, Scope, Slot, Writers};
use crate::Output;
use crate::callers::{Search, Serial, SharedLock, Sighting};

/// A search reads all of `/proc`, so the next begins no sooner than this after it, unless another lock is lost.
const SEARCH_GAP: Duration = Duration::from_secs(1);

/// How often a search is repeated, for locks that stay in doubt or an open file that nobody has been found to have.
const SEARCH_AGAIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct LostLocks {
    by_file: BTreeMap<(FileId, Serial), (Locker, Option<Slot>)>,
    /// When to look whether a search is needed.
    search_at: Option<Instant>,
    is_searching: bool,
    /// The volumes whose locks are in doubt, and await a search.
    doubted: BTreeSet<VolumeId>,
    searched: Instant,
    /// The open files with a lock, held or lost, whose taker has closed a descriptor for them.
    pub left: BTreeMap<Handle, Option<Slot>>,
}

impl LostLocks {
    pub fn takers(&self) -> impl Iterator<Item = ProcessId> {
        self.by_file.values().filter_map(|it| it.0.process)
    }

    fn on(&self, file: FileId) -> impl Iterator<Item = Locker> {
        self.by_file.range((file, Serial(0))..=(file, Serial::LATEST)).map(|it| it.1.0)
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Fences the heads of a lock that is lost, and its open file. `file` is the lock's, and `slot` has its entry.
    pub(super) fn lose_lock(&mut self, file: FileId, locker: Locker, slot: Slot) {
        let open = locker.handle.filter(|&handle| self.handles.file(handle).is_some());
        for process in self.callers.lose_lock(locker.family, open.is_none(), false) {
            // A taker that has exited is still watched while another shard has its last calls.
            if Some(process) != locker.exited {
                self.store_loser(process, file.volume);
            }
        }
        if let (None, Some(taker)) = (locker.process, locker.exited) {
            self.callers.lose_after_exit(taker);
        }
        if !locker.is_own && self.shared_lock(file, locker).is_none() {
            self.callers.note_last_close(locker.family, self.now);
        }
        if let Some(handle) = open {
            self.fence(Scope::Handle(handle, file.volume), true);
        }
        self.track_lost_lock(file, locker, None);
        self.lost.search_at = Some(self.now);
        self.free(Some(slot));
    }

    /// Stores the fences of a process that [has become a loser](crate::callers).
    fn store_loser(&mut self, process: ProcessId, volume: VolumeId) {
        let Some(upto) = self.callers.loser(process).and_then(|it| it.upto) else { return };
        self.fence(Scope::Process(process, volume), false);
        self.record_lost_locks(process, volume, upto);
    }

    fn track_lost_lock(&mut self, file: FileId, locker: Locker, slot: Option<Slot>) {
        self.store_heads(file.volume, locker);
        let slot = slot.or_else(|| self.store_lost_lock(file, locker));
        self.lost.by_file.insert((file, locker.family), (locker, slot));
        self.lost.search_at.get_or_insert(self.now);
    }

    fn store_lost_lock(&mut self, file: FileId, locker: Locker) -> Option<Slot> {
        let entry = match (self.shared_lock(file, locker), locker.owner) {
            (Some(_), None) => RecoveryEntry::LostLock(file.volume, locker),
            (Some(_), Some(owner)) => RecoveryEntry::LostRangeLock(file.volume, locker, owner),
            (None, _) => RecoveryEntry::LostOwnLock(file, locker),
        };
        let slot = if locker.is_own { self.reserve() } else { self.take_any_slot() }?;
        self.put_lock(&slot, &entry, Locker { thread: None, ..locker });
        Some(slot)
    }

    /// Takes an earlier daemon's lost lock, after its fences.
    pub(super) fn recover_lost_lock(&mut self, file: Option<FileId>, locker: Locker, slot: Slot) {
        let open = locker.handle.and_then(|it| self.handles.file(it));
        let Some(file) = file.or(open) else { return self.free(Some(slot)) };
        let locker = self.begin_family(file, locker, None);
        self.callers.note_unseen_closes(locker.family, self.now);
        self.callers.lose_lock(locker.family, open.is_none(), true);
        self.track_lost_lock(file, locker, Some(slot));
    }

    /// An earlier daemon may have told a taker of its loss without storing when. That was before it `ended`.
    pub(super) fn date_told_takers(&self, ended: Instant) {
        for taker in self.lost.takers() {
            if self.callers.loser(taker).is_none_or(|it| it.is_told) {
                self.callers.note_head_told(taker, ended);
            }
        }
    }

    /// Stores the entries that found no slot until recovery had freed some.
    pub(super) fn store_lost_locks(&mut self) {
        for ((file, _), (locker, slot)) in std::mem::take(&mut self.lost.by_file) {
            self.track_lost_lock(file, locker, slot);
        }
    }

    /// The open files that have lost a lock which they may own.
    pub fn lost_locks(&self) -> impl Iterator<Item = SharedLock> {
        self.lost.by_file.iter().filter_map(|(key, it)| self.shared_lock(key.0, it.0))
    }

    /// Whether a call is on such an open file, and its process has had no error for a loss.
    pub fn is_unaware_sharer(&self, call: &Call) -> bool {
        self.lost
            .on(call.file)
            .any(|it| !it.is_own && it.handle.is_some() && it.handle == call.handle)
            && self.callers.loser(call.caller.process).is_none_or(|it| !it.is_told)
    }

    /// Notes that a process has given up `lock`, or has closed a descriptor, which gives up its own locks on the file.
    pub fn note_unlock(&mut self, call: &Call, lock: Lock, is_close: bool) {
        let (process, file) = (call.caller.process, call.file);
        let is_owners = |it: &Locker| match lock.owner {
            LockOwner::Range(owner) => {
                (it.is_own || it.owner == Some(owner)) && (lock.start, lock.end) == (0, Lock::END)
            }
            LockOwner::Flock(_) => !it.is_own && it.owner.is_none() && it.handle == call.handle,
        };
        let (unlocked, mut left): (Vec<_>, Vec<_>) = self.lost.on(file).partition(is_owners);
        for &locker in &unlocked {
            self.callers.note_leaving(locker.family, process, true, self.now);
            self.store_head(file.volume, locker, process);
        }
        if let Some(locker) = self.locks.get(file, lock.owner).filter(is_owners) {
            self.callers.note_leaving(locker.family, process, true, self.now);
        }
        let Some(handle) = call.handle.filter(|_| is_close) else { return };
        left.retain(|it| it.handle == Some(handle));
        let held = self.locks.through(file, handle).filter(|it| it.0 != lock.owner);
        left.extend(held.map(|it| it.1));
        let is_opener = self.opener(handle) == Some(process);
        for &locker in &left {
            if self.callers.note_close(locker.family, process, is_opener, self.now) {
                self.store_loser(process, file.volume);
            }
            self.store_head(file.volume, locker, process);
        }
        if left.iter().any(|it| it.process == Some(process))
            && self.handles.file(handle).is_some()
            && !self.lost.left.contains_key(&handle)
        {
            let slot = self.reserve_for_lock(call.caller.uid);
            slot.as_ref().inspect(|it| self.put(it, &RecoveryEntry::Left(file.volume, handle)));
            self.lost.left.insert(handle, slot);
        }
    }

    /// Takes a close that no daemon has served. Recovery has already allowed for the taker's and the opener's.
    pub fn note_refused_close(&mut self, process: ProcessId, handle: Handle, at: Instant) {
        let is_opener = self.opener(handle) == Some(process) && process.pid != 0;
        let Some(file) = self.handles.file(handle).filter(|_| !is_opener) else { return };
        let is_shared = |it: &Locker| it.handle == Some(handle) && it.process != Some(process);
        for locker in self.lost.on(file).filter(is_shared).collect::<Vec<_>>() {
            self.asks.extend((process.pid != 0).then_some(Output::Watch(process)));
            if self.callers.note_close(locker.family, process, false, at) {
                self.store_loser(process, file.volume);
            }
            self.store_head(file.volume, locker, process);
        }
    }

    /// Learns that the lost locks of `owner` were a process's own.
    pub(super) fn unshare_lost_locks(&self, process: ProcessId, owner: LockOwner) {
        for (locker, _) in self.lost.by_file.values() {
            if (locker.process, locker.owner.map(LockOwner::Range)) == (Some(process), Some(owner))
            {
                self.callers.unshare(locker.family);
            }
        }
    }

    pub(super) fn recover_left(&mut self, handle: Handle, slot: Slot) {
        let twin = self.lost.left.insert(handle, Some(slot));
        self.free(twin.flatten());
    }

    /// Notes the last close of an open file. Its lost locks keep entries until a search has fenced their families.
    pub(super) fn close_lost_locks(&mut self, file: FileId, handle: Handle) {
        let left = self.lost.left.remove(&handle);
        self.free(left.flatten());
        let closed: Vec<_> = self.lost.on(file).filter(|it| it.handle == Some(handle)).collect();
        for locker in closed {
            let older = self.lost.by_file.remove(&(file, locker.family)).and_then(|it| it.1);
            self.callers.note_last_close(locker.family, self.now);
            self.track_lost_lock(file, Locker { handle: None, ..locker }, None);
            self.free(older);
        }
    }

    fn store_lost_heads(&mut self) {
        let all = self.lost.by_file.iter().map(|(key, it)| (key.0.volume, it.0));
        for (volume, locker) in all.collect::<Vec<_>>() {
            self.store_heads(volume, locker);
        }
    }

    /// Has the families of a volume's locks found while their heads are alive, since its session may have expired.
    /// Returns when that is due again.
    pub fn doubt_locks(&mut self, volume: VolumeId) -> Instant {
        self.lost.doubted.insert(volume);
        self.lost.search_at = Some(self.now);
        self.now + SEARCH_AGAIN
    }

    /// Asks for a search, if one is due. Returns when it must next be called.
    pub fn plan_search(&mut self) -> Instant {
        let (lost, now) = (&mut self.lost, self.now);
        let Some(due) = lost.search_at.filter(|_| !lost.is_searching) else {
            return Instant::NEVER;
        };
        if now < due {
            return due;
        }
        let doubted = self.locks.families_in(&std::mem::take(&mut lost.doubted));
        let ids = lost.by_file.keys().map(|it| it.1).chain(doubted);
        let search = self.callers.plan_search(ids, now - lost.searched >= SEARCH_AGAIN, now);
        lost.is_searching = search.is_some();
        lost.search_at = (search.is_none() && !lost.by_file.is_empty()).then_some(now + SEARCH_GAP);
        self.asks.extend(search.map(Output::Search));
        // Other shards tell heads of their losses too.
        self.store_lost_heads();
        now + SEARCH_GAP
    }

    /// Fences the members that a search has found. Returns how many those are.
    pub fn searched(&mut self, search: &Search, sightings: &[Sighting]) -> u64 {
        let (members, ended) = self.callers.searched(search, sightings);
        let is_watched =
            |it: &&Sighting| !it.shares.is_empty() || members.contains_key(&it.process);
        self.asks.extend(sightings.iter().filter(is_watched).map(|it| Output::Watch(it.process)));
        let losers: Vec<_> = members.into_iter().filter_map(|it| Some((it.0, it.1?))).collect();
        for &(process, volume) in &losers {
            self.store_loser(process, volume);
        }
        // An inspection makes a loser of a process, but only that process's next call would store its fence.
        if let Some((&(FileId { volume, .. }, _), _)) = self.lost.by_file.first_key_value() {
            for &Sighting { process, .. } in sightings {
                let is_untold = self.callers.loser(process).is_some_and(|it| !it.is_told);
                if is_untold && !self.is_fenced(process) {
                    self.store_loser(process, volume);
                    self.asks.push_back(Output::Watch(process));
                }
            }
        }
        let ended = self.lost.by_file.extract_if(.., |key, _| ended.contains(&key.1));
        for (locker, slot) in ended.map(|it| it.1).collect::<Vec<_>>() {
            self.free(slot);
            self.clear_heads(locker.taken.at);
        }
        self.store_lost_heads();
        (self.lost.is_searching, self.lost.searched) = (false, self.now);
        self.lost.search_at.get_or_insert(self.now + SEARCH_GAP);
        losers.len() as u64
    }
}
