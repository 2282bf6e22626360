//! Fails an fsync through each descriptor that was open when its file lost another machine's change (R2).
//!
//! The primary knows the [losses](crate::losses), but not the descriptors. So a node that hears of a loss marks
//! the descriptors that it concerns, and each process then gets one error through those, whatever it has changed
//! since. The marks are put in the recovery table before the loss's number is. A daemon that has lost some of
//! them therefore hears of that loss again.

use std::collections::BTreeMap;

use emberfs_types::{
    Arrival, Call, FileId, Handle, InodeId, Op, ProcessId, RecoveryTable, SessionId, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::entry::Telling;
use super::{RecoveryEntry, Slot, Writers};
use crate::losses::LossNumber;

/// Beyond this many processes for one file, all are told again.
const TOLD_MAX: usize = 1 << 12;

/// Why a file may have lost a change, in the terms of version 2.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Cause {
    holder: Option<SessionId>,
    /// No later change ends the debt. That is always so in the entries that this release makes.
    was_away: bool,
    /// The handles up to this one are owed an error too.
    warning: Option<(SessionId, Handle)>,
}

/// The errors that are owed for one file.
struct Debt {
    /// The newest handle that is older than the loss.
    upto: Handle,
    slot: Option<Slot>,
    /// A process that has no slot is told again by the next daemon.
    told: BTreeMap<ProcessId, Option<Slot>>,
}

#[derive(Default)]
pub(super) struct OwedErrors {
    files: BTreeMap<FileId, Debt>,
    /// The last loss that the node has heard of, in each volume that it uses.
    known: BTreeMap<VolumeId, (LossNumber, Option<Slot>)>,
}

impl<L: RecoveryTable> Writers<L> {
    /// Takes an earlier daemon's entries, once the open files are known.
    pub(super) fn recover_owed_errors(&mut self, mut entries: Vec<(RecoveryEntry, Slot)>) {
        let reach = |cause: Cause, upto: Handle| cause.warning.map_or(upto, |it| it.1.max(upto));
        // A crash while an entry was being replaced leaves two. The stricter comes last, and stays.
        entries.sort_by_key(|(entry, _)| match *entry {
            RecoveryEntry::Owed(_, cause, upto) => reach(cause, upto),
            _ => Handle(u64::MAX),
        });
        for (entry, slot) in entries {
            match entry {
                RecoveryEntry::Owed(file, cause, upto) if self.is_open(file) => {
                    self.track_debt(file, reach(cause, upto), Some(slot));
                }
                RecoveryEntry::Told(file, process) if self.owed.files.contains_key(&file) => {
                    self.track_told(file, process, Some(slot));
                }
                RecoveryEntry::Present(volume, epoch) => {
                    self.recover_known(volume, LossNumber::first_of(epoch), slot);
                }
                RecoveryEntry::KnowsLosses(volume, known) => {
                    self.recover_known(volume, known, slot);
                }
                _ => self.free(Some(slot)),
            }
        }
    }

    /// A volume without open files gets a new entry if it is used.
    fn recover_known(&mut self, volume: VolumeId, known: LossNumber, slot: Slot) {
        if self.open_in(volume).next().is_none() || known <= self.known_losses(volume) {
            return self.free(Some(slot));
        }
        self.forget_known_losses(volume);
        self.owed.known.insert(volume, (known, Some(slot)));
    }

    /// The last loss in a volume for which descriptors have been marked.
    pub fn known_losses(&self, volume: VolumeId) -> LossNumber {
        self.owed.known.get(&volume).map(|it| it.0).unwrap_or_default()
    }

    pub fn note_known_losses(&mut self, volume: VolumeId, upto: LossNumber) {
        let upto = upto.max(self.known_losses(volume));
        if self.owed.known.get(&volume).is_some_and(|it| it.0 == upto && it.1.is_some()) {
            return;
        }
        let entry = if upto == LossNumber::first_of(upto.epoch) {
            RecoveryEntry::Present(volume, upto.epoch)
        } else {
            RecoveryEntry::KnowsLosses(volume, upto)
        };
        let mut debts = self.owed.files.iter().filter(|(file, _)| file.volume == volume);
        let are_marks_stored = debts.all(|(_, debt)| debt.slot.is_some());
        let newer = are_marks_stored.then(|| self.store_if_room(&entry)).flatten();
        let (known, slot) = self.owed.known.entry(volume).or_default();
        *known = upto;
        let older = newer.and_then(|newer| slot.replace(newer));
        self.free(older);
    }

    pub fn forget_known_losses(&mut self, volume: VolumeId) {
        let slot = self.owed.known.remove(&volume).and_then(|it| it.1);
        self.free(slot);
    }

    /// Marks the descriptors in a volume that a loss `concerns`. An open that has yet to return is later than it.
    pub fn owe_errors(&mut self, volume: VolumeId, concerns: impl Fn(InodeId, Handle) -> bool) {
        let marked = self.handles.returned_in(volume).filter(|&(inode, it)| concerns(inode, it));
        // Handles come in order, so each file's newest stays.
        for (inode, upto) in marked.collect::<BTreeMap<_, _>>() {
            let file = FileId { volume, inode };
            let earlier = self.owed.files.get(&file);
            let upto = earlier.map_or(upto, |it| it.upto.max(upto));
            self.forget_told(file);
            let cause = Cause { holder: None, was_away: true, warning: None };
            let slot = self.store_if_room(&RecoveryEntry::Owed(file, cause, upto));
            self.track_debt(file, upto, slot);
        }
    }

    /// Fences a volume's handles up to `last`, and returns how many they are.
    pub fn fence_handles(&mut self, volume: VolumeId, last: Handle) -> u64 {
        let handles = self.handles.returned_in(volume).map(|(_, handle)| handle);
        let older: Vec<_> = handles.filter(|&handle| handle <= last).collect();
        older.into_iter().filter(|&handle| self.fence_failed_write(handle)).count() as u64
    }

    /// Like open files, these entries leave half the table to locks, writes and fences.
    pub(super) fn store_if_room(&mut self, entry: &RecoveryEntry) -> Option<Slot> {
        (self.table.free_slots() > self.table.slots() / 2).then(|| self.store(entry))?
    }

    /// Whether a call that is being answered is its process's first fsync through a marked descriptor.
    pub fn pay_owed_error(&mut self, call: &Call) -> bool {
        let is_marked = |debt: &Debt| call.handle.is_some_and(|it| it <= debt.upto);
        call.op == Op::Sync
            && self.owed.files.get(&call.file).is_some_and(is_marked)
            // The last daemon may have counted this very call as told, and died before it answered.
            && (self.tell(call.file, call.caller.process) || call.arrival == Arrival::Repeated)
    }

    /// Counts a process as told. Returns false if it was already.
    fn tell(&mut self, file: FileId, process: ProcessId) -> bool {
        let told = &self.owed.files[&file].told;
        if told.contains_key(&process) {
            return false;
        } else if told.len() >= TOLD_MAX {
            self.forget_told(file);
        }
        let slot = self.store_if_room(&Telling::Error(file).entry(process));
        self.track_told(file, process, slot);
        true
    }

    fn track_debt(&mut self, file: FileId, upto: Handle, slot: Option<Slot>) {
        self.forget_debt(file);
        self.owed.files.insert(file, Debt { upto, slot, told: BTreeMap::new() });
    }

    fn track_told(&mut self, file: FileId, process: ProcessId, slot: Option<Slot>) {
        let debt = self.owed.files.get_mut(&file).expect("the caller found the debt");
        let older = debt.told.insert(process, slot);
        self.free(older.flatten());
    }

    fn forget_told(&mut self, file: FileId) {
        let told = self.owed.files.get_mut(&file).map(|debt| std::mem::take(&mut debt.told));
        self.free(told.into_iter().flat_map(BTreeMap::into_values).flatten());
    }

    pub(super) fn forget_debt(&mut self, file: FileId) {
        if let Some(debt) = self.owed.files.remove(&file) {
            self.free(debt.told.into_values().flatten().chain(debt.slot));
        }
    }
}
