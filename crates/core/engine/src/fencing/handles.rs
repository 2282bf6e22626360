//! The files that this node's processes have open.
//!
//! Invariant: every open file has an entry in the recovery table. Without one the next daemon would take it
//! for closed, so an open that gets no slot fails.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Call, CallId, FileId, Handle, InodeId, ProcessId, RecoveryTable, VolumeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{RecoveryEntry, Scope, Slot, Writers};
use crate::counts::count_down;

/// A shard's open files.
#[derive(Default)]
pub(crate) struct Handles {
    newest: Handle,
    files: BTreeMap<Handle, (FileId, Slot)>,
    /// The slots for the files that calls are creating.
    creating: BTreeMap<Handle, Slot>,
    /// Who opened each file.
    openers: FxHashMap<Handle, ProcessId>,
    /// How many of them each process has opened in each volume.
    opened: FxHashMap<(ProcessId, VolumeId), u32>,
    /// Those whose `open` has yet to return.
    opening: FxHashSet<Handle>,
    /// The handles that earlier daemons opened, by the call that did so.
    earlier_opens: BTreeMap<CallId, Handle>,
    /// How many handles each file has.
    counts: BTreeMap<FileId, u32>,
    /// The files whose last handle has been closed since their routes last renewed their sessions.
    closed: BTreeSet<FileId>,
}

impl Handles {
    pub const fn newest(&self) -> Handle {
        self.newest
    }

    pub fn file(&self, handle: Handle) -> Option<FileId> {
        self.files.get(&handle).map(|it| it.0)
    }

    pub fn is_open(&self, file: FileId) -> bool {
        self.counts.contains_key(&file)
    }

    fn note_opener(&mut self, handle: Handle, process: ProcessId, volume: VolumeId) {
        self.openers.insert(handle, process);
        *self.opened.entry((process, volume)).or_default() += 1;
    }

    /// Whether any file that a process has opened in a volume is still open.
    pub fn has_any_of(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.opened.contains_key(&(process, volume))
    }

    /// The handles in a volume whose `open` has returned, oldest first.
    pub fn returned_in(&self, volume: VolumeId) -> impl Iterator<Item = (InodeId, Handle)> {
        let own = self.files.iter().filter(move |(_, (file, _))| file.volume == volume);
        own.filter(|it| !self.opening.contains(it.0)).map(|(&it, (file, _))| (file.inode, it))
    }

    pub fn upto(&self, last: Handle) -> impl Iterator<Item = (Handle, FileId)> {
        self.files.range(..=last).map(|(&handle, it)| (handle, it.0))
    }

    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.counts.keys().map(|file| file.volume)
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Counts a file as open while the call that opens it is under way. `None` if the table has no room.
    pub fn begin_open(&mut self, id: CallId, call: &Call, handle: Handle) -> Option<()> {
        let slot = self.reserve_for_handle(call.caller.uid)?;
        let is_new = self.handles.file(handle).is_none();
        self.opened_by(slot, Some(id), call.caller.process, handle, call.file);
        self.handles.opening.extend(is_new.then_some(handle));
        Some(())
    }

    pub fn finish_open(&mut self, handle: Handle) {
        self.handles.opening.remove(&handle);
    }

    /// Sets a slot aside for the file that a call will create and open. `None` if the table has no room.
    pub fn begin_create(&mut self, call: &Call, handle: Handle) -> Option<()> {
        let slot = self.reserve_for_handle(call.caller.uid)?;
        let earlier = self.handles.creating.insert(handle, slot);
        self.free(earlier);
        Some(())
    }

    pub fn finish_create(&mut self, id: Option<CallId>, call: &Call, handle: Handle, file: FileId) {
        let slot = self.handles.creating.remove(&handle).expect("the create has begun");
        self.opened_by(slot, id, call.caller.process, handle, file);
    }

    /// Undoes [`Self::begin_create`], if that was called.
    pub fn cancel_create(&mut self, handle: Handle) {
        let slot = self.handles.creating.remove(&handle);
        self.free(slot);
    }

    pub fn opened_by(
        &mut self,
        slot: Slot,
        id: Option<CallId>,
        process: ProcessId,
        handle: Handle,
        file: FileId,
    ) {
        let entry = match id {
            // A handle that is opened again is already in use.
            Some(id) if self.handles.file(handle).is_none() => {
                RecoveryEntry::OpenedIn(handle, file, id)
            }
            _ => RecoveryEntry::Open(handle, file),
        };
        self.put_with(&slot, &entry, process);
        self.track_open(handle, file, slot);
        self.handles.note_opener(handle, process, file.volume);
    }

    /// Closes the handle that an earlier daemon opened for a call, if that `is_lost`.
    pub fn undo_open(&mut self, id: CallId, is_lost: impl FnOnce(Handle) -> bool) {
        if let Some(lost) = self.handles.earlier_opens.remove(&id).filter(|&it| is_lost(it)) {
            self.closed(lost);
        }
    }

    pub fn opener(&self, handle: Handle) -> Option<ProcessId> {
        self.handles.openers.get(&handle).copied()
    }

    #[cfg(test)]
    pub(super) fn opened(&mut self, handle: Handle, file: FileId) -> Option<()> {
        let slot = self.reserve_for_handle(0)?;
        self.put(&slot, &RecoveryEntry::Open(handle, file));
        self.track_open(handle, file, slot);
        Some(())
    }

    fn track_open(&mut self, handle: Handle, file: FileId, slot: Slot) {
        self.closed(handle);
        self.handles.newest = self.handles.newest.max(handle);
        self.callers.note_handle(handle);
        self.handles.files.insert(handle, (file, slot));
        *self.handles.counts.entry(file).or_default() += 1;
        self.fences.keep_while_open(file);
    }

    pub fn closed(&mut self, handle: Handle) {
        let Some((file, slot)) = self.handles.files.remove(&handle) else { return };
        self.free([slot]);
        if let Some(opener) = self.handles.openers.remove(&handle) {
            count_down(&mut self.handles.opened, &(opener, file.volume));
        }
        self.handles.opening.remove(&handle);
        self.remove_fence(Scope::Handle(handle, file.volume));
        self.close_lost_locks(file, handle);
        let count = self.handles.counts.get_mut(&file).expect("every handle is counted");
        *count -= 1;
        if *count == 0 {
            self.handles.counts.remove(&file);
            self.handles.closed.insert(file);
            self.forget_debt(file);
            self.retire_fence(Scope::File(file));
        }
    }

    pub fn open_in(&self, volume: VolumeId) -> impl Iterator<Item = InodeId> {
        let from = self.handles.counts.range(FileId { volume, inode: InodeId(0) }..);
        from.take_while(move |(file, _)| file.volume == volume).map(|(file, _)| file.inode)
    }

    /// The files of a volume that have been closed since this was last called. Some may be open again.
    pub fn take_closed(&mut self, volume: VolumeId) -> Vec<InodeId> {
        self.handles
            .closed
            .extract_if(FileId::all_in(volume), |_| true)
            .map(|file| file.inode)
            .collect()
    }

    pub fn is_open(&self, file: FileId) -> bool {
        self.handles.is_open(file)
    }

    pub(super) fn recover_open(
        &mut self,
        handle: Handle,
        file: FileId,
        id: Option<CallId>,
        opener: Option<ProcessId>,
        slot: Slot,
    ) {
        self.track_open(handle, file, slot);
        opener.inspect(|&it| self.handles.note_opener(handle, it, file.volume));
        self.handles.earlier_opens.extend(id.map(|id| (id, handle)));
    }
}
