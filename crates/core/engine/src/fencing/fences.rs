//! The fences: which calls must fail because a change or a lock was lost, and when each fence is lifted.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Arrival, Call, Caller, EioCause, FileId, Handle, Op, PageCacheRole, ProcessId, Recipient,
    RecoveryTable, ShardId, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::entry::Telling;
use super::{RecoveryEntry, Slot, Unconfirmed, Writers};
use crate::callers::Reliant;

/// What a fence stops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Scope {
    /// A process's changes to a volume, and all use of its open handles there.
    Process(ProcessId, VolumeId),
    /// Anyone's fsync of a file that lost a write.
    File(FileId),
    /// All use of a handle that lost its lock or its provisional open, or through which a write has failed,
    /// also by those who inherited it. The loss of an open never counts as reported.
    Handle(Handle, VolumeId),
    /// A process's next write to a file in which it lost a change, or its next fsync of that file.
    /// The error of [`Self::Process`] may have gone to a call on another file.
    Writes(ProcessId, FileId),
    /// The next `syncfs`, by anyone, after a change to a volume was lost. It stays once it is reported,
    /// for the sake of the handles that were open at the time, in any volume.
    Volume(VolumeId),
    /// All use of a process's open handles in any volume, after it has lost a lock. It is stored with
    /// a [`Self::Process`] fence on this volume, and raises one on each other volume that is used.
    Locks(ProcessId, VolumeId),
}

impl Scope {
    pub const fn volume(self) -> VolumeId {
        match self {
            Self::Process(_, volume)
            | Self::Handle(_, volume)
            | Self::Volume(volume)
            | Self::Locks(_, volume) => volume,
            Self::File(file) | Self::Writes(_, file) => file.volume,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Fence {
    /// Handles up to this one were open at the time, and fail for good.
    upto: Handle,
    /// Until the error has been given once, newer handles fail too.
    pub is_reported: bool,
    /// If a process has lost a lock or a change of names, its reads and lookups fail too, until it has
    /// seen one fail. That is no report, since programs ignore a failed `stat`.
    #[serde(skip)]
    reads: Reads,
}

impl Fence {
    pub const fn unreported(upto: Handle) -> Self {
        Self { upto, is_reported: false, reads: Reads::Refused }
    }
}

/// What a fence that has not been reported does to calls that change nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Reads {
    #[default]
    Refused,
    /// A call through the kernel has failed. If that was the library's upgrade of a descriptor before
    /// a `fork`, the program was not told either.
    RefusedInLibrary,
    Allowed,
}

/// A call through the kernel that a fence has refused, to a process that has yet to see any call fail.
#[derive(Clone, Copy, Debug)]
pub struct RefusedRead {
    /// The thread that is waiting for the answer.
    pub thread: u32,
    process: ProcessId,
    volume: VolumeId,
    is_lookup: bool,
}

#[derive(Default)]
pub(super) struct Fences {
    by_scope: BTreeMap<Scope, (Fence, Option<Slot>)>,
    /// The fences that wait for a call on a file which may never be opened again, oldest first.
    evictable: BTreeSet<(Handle, Scope)>,
    /// The threads that have had one lookup refused by each [`Scope::Process`] fence. The kernel repeats
    /// each lookup at once, and the first repetition ends the set's growth.
    refused_lookups: BTreeMap<(ProcessId, VolumeId), BTreeSet<u32>>,
    /// The writer of each [`Scope::File`] fence that is known to stand for one process's changes alone.
    sole_losers: BTreeMap<FileId, ProcessId>,
    /// The unreported [`Scope::Process`] fences that the next daemon would extend to every volume.
    unconfined: BTreeSet<(ProcessId, VolumeId)>,
    /// The others, each with the [entry](super::entry::Telling::Confined) that says so.
    confined: BTreeMap<(ProcessId, VolumeId), Slot>,
    /// The [`Scope::Process`] fences whose process has seen a read fail, each with the entry that says so.
    seen: BTreeMap<(ProcessId, VolumeId), Slot>,
    /// How many changes this daemon has lost.
    losses: u64,
}

impl Fences {
    pub fn scopes(&self) -> impl Iterator<Item = Scope> {
        self.by_scope.keys().copied()
    }

    /// Keeps the fence of a file that has been opened from being evicted.
    pub fn keep_while_open(&mut self, file: FileId) {
        if let Some((fence, _)) = self.by_scope.get(&Scope::File(file)) {
            self.evictable.remove(&(fence.upto, Scope::File(file)));
        }
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Fences the process and the files of a change that is lost, or may be.
    pub fn lose(&mut self, Unconfirmed { process, volume, inodes }: Unconfirmed) {
        self.fences.losses += 1;
        if !is_planted(Bug::SkipFence) {
            self.fence_volume(volume);
        }
        if let Some(process) = process {
            // Nothing that a process reads can have rested on a lost write (R5). A change of names
            // has two inodes, and one of locks has none.
            let may_read =
                matches!(inodes, [Some(_), None]) && !self.refuses_reads(process, volume);
            let scope = Scope::Process(process, volume);
            self.fence(scope, false);
            if let Some((fence, _)) = self.fences.by_scope.get_mut(&scope).filter(|_| may_read) {
                fence.reads = Reads::Allowed;
            }
        }
        for inode in inodes.into_iter().flatten() {
            let file = FileId { volume, inode };
            let is_alone = !self.is_unreported(Scope::File(file))
                || self.fences.sole_losers.get(&file).copied() == process;
            self.fence(Scope::File(file), false);
            if let Some(process) = process {
                if is_alone && self.fences.by_scope.contains_key(&Scope::File(file)) {
                    self.fences.sole_losers.insert(file, process);
                }
                self.fence(Scope::Writes(process, file), false);
            }
        }
    }

    fn fence_volume(&mut self, volume: VolumeId) {
        let upto = self.callers.newest();
        self.callers.note_lost_change(upto);
        self.set_fence(Scope::Volume(volume), Fence::unreported(upto));
    }

    pub const fn losses(&self) -> u64 {
        self.fences.losses
    }

    /// Whether a fence's error has yet to be given.
    pub(super) fn is_unreported(&self, scope: Scope) -> bool {
        self.fences.by_scope.get(&scope).is_some_and(|(fence, _)| !fence.is_reported)
            || self.evicted.may_have(scope)
    }

    pub(super) fn volume_fences(&self) -> impl Iterator<Item = Scope> {
        let all = Scope::Volume(VolumeId(0))..=Scope::Volume(VolumeId(u32::MAX));
        self.fences.by_scope.range(all).map(|(&scope, _)| scope)
    }

    pub(super) fn record_lost_locks(&mut self, process: ProcessId, volume: VolumeId, upto: Handle) {
        let fence = Fence { upto, is_reported: true, reads: Reads::Allowed };
        self.set_fence(Scope::Locks(process, volume), fence);
    }

    /// The fence that a process must yet get on a volume, for a lock that it has lost anywhere.
    pub(super) fn missing_fence(
        &self,
        process: ProcessId,
        volume: VolumeId,
        writes: bool,
    ) -> Option<Fence> {
        let loss = self.callers.loss(process, volume)?;
        let upto = loss.upto.or((writes && !loss.is_told).then_some(self.handles.newest()))?;
        let mut fence = Fence { upto, is_reported: loss.is_told, reads: Reads::Refused };
        if let Some((own, _)) = self.fences.by_scope.get(&Scope::Process(process, volume)) {
            (own.upto < upto || (own.is_reported && !loss.is_told)).then_some(())?;
            (fence.upto, fence.is_reported) = (upto.max(own.upto), loss.is_told && own.is_reported);
        }
        Some(fence).filter(|_| !is_planted(Bug::SkipFence))
    }

    /// Fences a process that is about to get `EIO` for a change that may or may not be made.
    pub fn fence_in_doubt(&mut self, process: ProcessId, volume: VolumeId) {
        self.callers.note_told(process, self.now);
        self.fence(Scope::Process(process, volume), true);
    }

    /// As [`Self::fence_in_doubt`], but that `EIO` does not count as the report of another loss, which
    /// the process may have met afterwards.
    pub fn fence_for_earlier_doubt(&mut self, process: ProcessId, volume: VolumeId) {
        let scope = Scope::Process(process, volume);
        self.fence(
            scope,
            self.fences.by_scope.get(&scope).is_none_or(|(fence, _)| fence.is_reported),
        );
    }

    /// Fences a handle through which a write is about to fail with `EIO`. A later write through it would
    /// leave a gap in the file. Returns whether that is news.
    pub fn fence_failed_write(&mut self, handle: Handle) -> bool {
        let scope = self.handles.file(handle).map(|file| Scope::Handle(handle, file.volume));
        let new = scope.filter(|it| !self.fences.by_scope.contains_key(it));
        new.inspect(|&scope| self.fence(scope, true)).is_some()
    }

    pub(super) fn fence(&mut self, scope: Scope, is_reported: bool) {
        if !is_planted(Bug::SkipFence) {
            self.set_fence(
                scope,
                Fence { upto: self.handles.newest(), is_reported, reads: Reads::Refused },
            );
        }
    }

    fn set_fence(&mut self, scope: Scope, fence: Fence) {
        self.clear_softening(scope);
        // The last slots are kept for the filter, the summaries, and the few entries that each volume has.
        let has_room =
            matches!(scope, Scope::Volume(_)) || self.table.free_slots() > self.table.slots() / 16;
        let slot = has_room.then(|| self.store(&RecoveryEntry::Fence(scope, fence))).flatten();
        match scope {
            _ if slot.is_some() => self.remove_from_summary(scope),
            Scope::File(file) | Scope::Writes(_, file) => {
                if !fence.is_reported {
                    self.add_to_filter(scope);
                }
                // The filter gives one error, but the file's older handles must fail for good.
                if self.is_open(file) {
                    self.add_to_summary(scope, fence.upto);
                }
            }
            _ => self.add_to_summary(scope, fence.upto),
        }
        self.track_fence(scope, fence, slot);
    }

    fn track_fence(&mut self, scope: Scope, fence: Fence, slot: Option<Slot>) {
        self.untrack_fence(scope);
        self.fences.by_scope.insert(scope, (fence, slot));
        match scope {
            Scope::File(file) if !self.is_open(file) => self.retire_fence(scope),
            Scope::Writes(..) => self.retire_fence(scope),
            Scope::Process(process, volume) if !fence.is_reported => {
                self.fences.unconfined.insert((process, volume));
            }
            _ => {}
        }
    }

    /// Lifts a fence that no open handle needs, if its error has been reported. Otherwise the fence
    /// waits for the next call on its file, which may never come. So such fences may fill only a
    /// quarter of the recovery table, and beyond that the oldest is moved to the filter.
    pub(super) fn retire_fence(&mut self, scope: Scope) {
        match self.fences.by_scope.get(&scope) {
            Some((Fence { is_reported: true, .. }, _)) => self.remove_fence(scope),
            Some((fence, _)) => _ = self.fences.evictable.insert((fence.upto, scope)),
            None => {}
        }
        // While the recovery table is nearly full, each shard may keep only its share of that quarter.
        let (kept, quarter) = (self.fences.evictable.len(), self.table.slots() / 4);
        if (kept > quarter
            || (kept > quarter / ShardId::COUNT && self.table.free_slots() < quarter))
            && let Some((_, oldest)) = self.fences.evictable.pop_first()
        {
            self.add_to_filter(oldest);
            self.remove_fence(oldest);
        }
    }

    pub(super) fn remove_fence(&mut self, scope: Scope) {
        self.untrack_fence(scope);
        self.remove_from_summary(scope);
        self.clear_softening(scope);
    }

    /// Records which unreported fences concern only their own volume, because their process has lost no
    /// lock or has had the error for that elsewhere. That error may have come from another shard.
    pub fn confine_fences(&mut self) {
        let is_due = |&(process, _): &_| self.callers.loser(process).is_none_or(|it| it.is_told);
        for key @ (process, volume) in
            self.fences.unconfined.extract_if(.., is_due).collect::<Vec<_>>()
        {
            if !self.fences.confined.contains_key(&key)
                && let Some(slot) = self.store_if_room(&Telling::Confined(volume).entry(process))
            {
                self.fences.confined.insert(key, slot);
            }
        }
    }

    /// Clears the entries that soften a fence, before that is replaced or lifted.
    fn clear_softening(&mut self, scope: Scope) {
        if let Scope::Process(process, volume) = scope {
            let Fences { confined, seen, .. } = &mut self.fences;
            let slots = [confined, seen].map(|it| it.remove(&(process, volume)));
            self.free(slots.into_iter().flatten());
        }
    }

    pub(super) fn recover_confinement(&mut self, process: ProcessId, volume: VolumeId, slot: Slot) {
        let spare = self.fences.confined.insert((process, volume), slot);
        self.free(spare);
    }

    fn untrack_fence(&mut self, scope: Scope) {
        let Some((fence, slot)) = self.fences.by_scope.remove(&scope) else { return };
        self.fences.evictable.remove(&(fence.upto, scope));
        match scope {
            Scope::Process(process, volume) => {
                self.fences.refused_lookups.remove(&(process, volume));
                self.fences.unconfined.remove(&(process, volume));
            }
            Scope::File(file) => _ = self.fences.sole_losers.remove(&file),
            _ => {}
        }
        self.free(slot);
    }

    /// Fails a call that a fence stands in the way of.
    pub fn admit(&mut self, call: &Call) -> Result<(), EioCause> {
        // A program takes a lock that fails for one that is busy. So a lock is refused as a read is, and reports nothing.
        let writes =
            (call.op.mutates() && !matches!(call.op, Op::Lock { .. })) || call.op == Op::Sync;
        let (process, volume) = (call.caller.process, call.file.volume);
        if let Some(fence) = self.missing_fence(process, volume, writes) {
            self.set_fence(Scope::Process(process, volume), fence);
            if let Some(upto) = self.callers.loss(process, volume).and_then(|it| it.upto) {
                self.record_lost_locks(process, volume, upto);
            }
        }
        self.fence_if_lent_by_loser(call);
        if self.fences.by_scope.is_empty() && self.evicted.is_empty() {
            return Ok(());
        }
        let process = Scope::Process(call.caller.process, call.file.volume);
        let file = Scope::File(call.file);
        let own_writes = Some(Scope::Writes(call.caller.process, call.file))
            .filter(|_| call.op.changes_contents() || call.op == Op::Sync);
        let was_open = |scope| {
            let fence = self.fences.by_scope.get(&scope);
            fence.is_some_and(|(fence, _)| call.handle.is_some_and(|handle| handle <= fence.upto))
        };
        let stops = |scope| was_open(scope) || (writes && self.is_unreported(scope));
        // The only loser of a file hears of that by its own fence, and leaves the file's to others.
        let is_sole_loser = self.fences.sole_losers.get(&call.file) == Some(&call.caller.process);
        let stopped = stops(process)
            || own_writes.is_some_and(stops)
            || (call.op == Op::Sync && if is_sole_loser { was_open(file) } else { stops(file) })
            || call.handle.is_some_and(|handle| stops(Scope::Handle(handle, call.file.volume)));
        if !stopped {
            return Ok(());
        }
        // Nobody is waiting to see the error of a logged write.
        if writes && !matches!(call.arrival, Arrival::Logged(_)) {
            self.callers.note_told(call.caller.process, self.now);
            // The file's fence is there for other writers too, and so only an fsync reports it.
            let file = Some(file).filter(|_| call.op == Op::Sync);
            for scope in [Some(process), file, own_writes].into_iter().flatten() {
                self.note_reported(scope);
            }
        }
        Err(EioCause::Fenced)
    }

    /// Whether [`Self::admit`] could fail a process's write through a handle that it has just opened.
    pub fn may_be_fenced(&self, process: ProcessId, file: FileId) -> bool {
        let is_fenced = |it| self.fences.by_scope.contains_key(&it) || self.evicted.may_have(it);
        is_fenced(Scope::Process(process, file.volume))
            || is_fenced(Scope::Writes(process, file))
            || self.callers.loss(process, file.volume).is_some()
    }

    /// Whether a process may have yet to see any error for what it has lost on a volume.
    pub fn refuses_reads(&self, process: ProcessId, volume: VolumeId) -> bool {
        let fence = self.fences.by_scope.get(&Scope::Process(process, volume));
        fence.is_some_and(|(fence, _)| !fence.is_reported && fence.reads != Reads::Allowed)
    }

    /// Whether a call that [`Self::admit`] has passed must fail because it is its process's first.
    pub fn refuses_read(&self, call: &Call, role: PageCacheRole) -> bool {
        // Every path begins here. An error that does not count would be given again for each.
        let is_top = call.file == FileId::ROOT && call.caller.recipient == Recipient::Upgrade;
        if is_top || call.caller.recipient == Recipient::Adoption {
            return false;
        }
        let fence =
            self.fences.by_scope.get(&Scope::Process(call.caller.process, call.file.volume));
        fence.filter(|(fence, _)| !fence.is_reported).is_some_and(|(fence, _)| match fence.reads {
            Reads::Refused => true,
            Reads::RefusedInLibrary => role == PageCacheRole::Bypassed,
            Reads::Allowed => false,
        })
    }

    /// Notes that a call which a fence has refused is being answered with the error. Gives the refusal
    /// back if it could be a step of an upgrade, and so counts only once the daemon has ruled that out.
    pub fn note_refused(&mut self, call: &Call, role: PageCacheRole) -> Option<RefusedRead> {
        let Caller { process, recipient, .. } = call.caller;
        let volume = call.file.volume;
        let (fence, _) = self.fences.by_scope.get(&Scope::Process(process, volume))?;
        if matches!(call.arrival, Arrival::Logged(_)) || recipient == Recipient::Upgrade {
            return None;
        } else if role == PageCacheRole::Bypassed {
            self.allow_reads(process, volume, Reads::Allowed);
            return None;
        }
        (fence.reads == Reads::Refused).then_some(())?;
        let thread = if let Recipient::Kernel(thread) = recipient { thread } else { 0 };
        let is_lookup = matches!(call.op, Op::Lookup(_) | Op::LookupLink { .. });
        let refused = RefusedRead { thread, process, volume, is_lookup };
        if matches!(recipient, Recipient::Kernel(_)) {
            return Some(refused);
        }
        self.count_refused(refused);
        None
    }

    /// Counts a refusal of a call that the program itself has made through the kernel.
    pub fn count_refused(
        &mut self,
        RefusedRead { thread, process, volume, is_lookup }: RefusedRead,
    ) {
        let fence = self.fences.by_scope.get(&Scope::Process(process, volume));
        if fence.is_none_or(|(it, _)| it.reads != Reads::Refused) {
            return;
        }
        let threads = self.fences.refused_lookups.entry((process, volume)).or_default();
        // Of two lookups that fail on one thread, the program has seen at least one.
        if !is_lookup || !threads.insert(thread) {
            self.allow_reads(process, volume, Reads::RefusedInLibrary);
        }
    }

    /// Lets a process read again, under the next daemon too.
    fn allow_reads(&mut self, process: ProcessId, volume: VolumeId, reads: Reads) {
        if !self.refuses_reads(process, volume) {
            return;
        }
        self.fences
            .by_scope
            .entry(Scope::Process(process, volume))
            .and_modify(|it| it.0.reads = reads);
        let telling = match reads {
            Reads::Allowed => Telling::LibraryReadFailed(volume),
            _ => Telling::KernelReadFailed(volume),
        };
        if let Some(slot) = self.store_if_room(&telling.entry(process)) {
            let older = self.fences.seen.insert((process, volume), slot);
            self.free(older);
        }
    }

    /// Takes such an entry of an earlier daemon, after its fences and before any new loss.
    pub(super) fn recover_seen_refusal(
        &mut self,
        process: ProcessId,
        volume: VolumeId,
        reads: Reads,
        slot: Slot,
    ) {
        self.allow_reads(process, volume, reads);
        self.free(Some(slot));
    }

    pub(super) fn note_reported(&mut self, scope: Scope) {
        self.evicted.note_reported(scope);
        if let Some(&(fence @ Fence { is_reported: false, .. }, _)) =
            self.fences.by_scope.get(&scope)
        {
            self.set_fence(scope, Fence { is_reported: true, ..fence });
        }
    }

    pub(super) fn fences_of(&self, process: ProcessId) -> impl Iterator<Item = Scope> {
        let scope = |volume| Scope::Process(process, VolumeId(volume));
        let locks = |volume| Scope::Locks(process, VolumeId(volume));
        let writes = |number| Scope::Writes(process, FileId::from_number(number));
        (self.fences.by_scope.range(scope(0)..=scope(u32::MAX)))
            .chain(self.fences.by_scope.range(writes(0)..=writes(u64::MAX)))
            .chain(self.fences.by_scope.range(locks(0)..=locks(u32::MAX)))
            .map(|(&scope, _)| scope)
    }

    /// Whether a file has lost a change, and the process that closes it has been fenced, since a handle was opened.
    pub fn fails_close(&self, process: ProcessId, file: FileId, handle: Handle) -> bool {
        let covers = |scope| self.fences.by_scope.get(&scope).is_some_and(|it| handle <= it.0.upto);
        covers(Scope::Process(process, file.volume))
            && (covers(Scope::File(file)) || self.evicted.may_have(Scope::File(file)))
    }

    pub fn has_lost_open(&self, handle: Handle, volume: VolumeId) -> bool {
        self.fences.by_scope.get(&Scope::Handle(handle, volume)).is_some_and(|it| !it.0.is_reported)
    }

    pub fn is_fenced(&self, process: ProcessId) -> bool {
        self.fences_of(process).next().is_some()
    }

    /// Whether a call's process has, or may have, lost a lock for which it is not yet fenced on the call's volume.
    pub fn is_in_doubt(&self, call: &Reliant) -> bool {
        self.callers.is_in_doubt(call, self.now)
            || self.missing_fence(call.process, call.volume, false).is_some()
    }

    /// Whether a fence may stop a process from reading a file through one of its descriptors.
    pub fn may_refuse_reads(&self, caller: &Caller, file: FileId) -> bool {
        let handle = |number| Scope::Handle(Handle(number), VolumeId::ROOT);
        let is_on_file = |(scope, _): (&Scope, _)| matches!(scope, Scope::Handle(it, _) if self.handles.file(*it).is_none_or(|it| it == file));
        self.fences.by_scope.contains_key(&Scope::Process(caller.process, file.volume))
            || self.is_in_doubt(&Reliant::reader(caller, file.volume))
            || self.missing_fence(caller.process, file.volume, false).is_some()
            || self.fences.by_scope.range(handle(0)..handle(u64::MAX)).any(is_on_file)
    }

    /// A handle of a file that fails for a process.
    pub fn fenced_handle(&self, process: ProcessId, file: FileId) -> Option<Handle> {
        self.is_open(file).then_some(())?;
        let own = self.fences.by_scope.get(&Scope::Process(process, file.volume)).map(|it| it.0);
        let upto = self.missing_fence(process, file.volume, false).or(own).map(|it| it.upto);
        let scope = |number| Scope::Handle(Handle(number), VolumeId::ROOT);
        let failed = self.fences.by_scope.range(scope(0)..scope(u64::MAX)).filter_map(|it| {
            if let Scope::Handle(handle, _) = *it.0 { Some(handle) } else { None }
        });
        let older = upto.into_iter().flat_map(|it| self.handles.upto(it)).map(|it| it.0);
        older.chain(failed).find(|&it| self.handles.file(it) == Some(file))
    }

    pub fn fenced(&self) -> BTreeSet<ProcessId> {
        let process = |scope: &Scope| match *scope {
            Scope::Process(process, _) => Some(process),
            _ => None,
        };
        self.fences.by_scope.keys().map_while(process).collect()
    }

    pub(super) fn recover_fences(&mut self, mut fences: Vec<(Scope, Fence, Slot)>) {
        // A crash while a fence was being replaced leaves two. The stricter comes last, and stays.
        fences.sort_by_key(|(_, fence, _)| (fence.upto, !fence.is_reported));
        for (scope, fence, slot) in fences {
            self.track_fence(scope, fence, Some(slot));
            match scope {
                // This entry does not say whether it was a lock that the process lost.
                Scope::Process(process, volume)
                    if !fence.is_reported
                        && !self.fences.confined.contains_key(&(process, volume)) =>
                {
                    self.callers.lose(process, volume, None, false);
                }
                Scope::Locks(process, volume) => {
                    self.callers.lose(process, volume, Some(fence.upto), true);
                }
                Scope::Volume(_) => self.callers.note_lost_change(fence.upto),
                _ => {}
            }
        }
    }

    /// Stores the fences that found no slot until recovery had freed some.
    pub(super) fn store_fences(&mut self) {
        let unstored = self.fences.by_scope.iter().filter(|(_, (_, slot))| slot.is_none());
        for (scope, fence) in unstored.map(|(&scope, it)| (scope, it.0)).collect::<Vec<_>>() {
            self.set_fence(scope, fence);
        }
    }
}
