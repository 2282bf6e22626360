//! Passes on to a node's other processes that a file has lost another machine's leased write (R2).
//!
//! The primary fails a node's fsyncs until that node has acknowledged the loss. It does not know the
//! descriptors, so the node fails one fsync of each other process that uses a descriptor from before then.
//! As at the primary, a later change ends that. A loss is put in the recovery table before it is
//! acknowledged, because from then on nobody else knows who is owed an error.

use std::collections::BTreeMap;

use emberfs_types::{
    Arrival, Call, FileId, Handle, Op, ProcessId, RecoveryTable, SessionId, Version,
};

use super::{RecoveryEntry, Slot, Writers};

/// Beyond this many processes for one file, all are told again.
const TOLD_MAX: usize = 1 << 12;

/// The last loss that the primary has reported for a file.
pub(super) struct Loss {
    /// The session that held the lease.
    holder: SessionId,
    /// The newest handle at the time.
    newest: Handle,
    slot: Option<Slot>,
    /// A process that has no slot is told again by the next daemon.
    told: BTreeMap<ProcessId, Option<Slot>>,
}

impl<L: RecoveryTable> Writers<L> {
    /// Takes an earlier daemon's entries, once the open files are known.
    pub(super) fn recover_owed_errors(&mut self, mut entries: Vec<(RecoveryEntry, Slot)>) {
        // A crash while a loss was being replaced leaves two. The stricter comes last, and stays.
        entries.sort_by_key(|(entry, _)| match *entry {
            RecoveryEntry::Owed(_, _, newest) => newest,
            _ => Handle(u64::MAX),
        });
        for (entry, slot) in entries {
            match entry {
                // A file can be open without an entry, if the table was half full.
                RecoveryEntry::Owed(file, holder, newest)
                    if self.is_open(file) || self.newest_slot.is_some() =>
                {
                    self.track_loss(file, holder, newest, Some(slot));
                }
                RecoveryEntry::Told(file, process) if self.owed.contains_key(&file) => {
                    self.track_told(file, process, Some(slot));
                }
                _ => self.free(Some(slot)),
            }
        }
    }

    /// Notes that the primary has failed an fsync, because `holder` was lost with the file's lease.
    pub fn note_lost_lease(&mut self, call: &Call, holder: SessionId) {
        let file = call.file;
        if !self.is_open(file) {
            return;
        }
        if self.known_lost_lease(file) != Some(holder) {
            self.forget_told(file);
            let newest = self.lock_holders.newest();
            let slot = self.store(&RecoveryEntry::Owed(file, holder, newest), Version::V2);
            self.track_loss(file, holder, newest, slot);
        }
        self.tell(file, call.caller.process);
    }

    /// The holder of a file's lost lease, if this node has taken on telling its processes.
    pub fn known_lost_lease(&self, file: FileId) -> Option<SessionId> {
        self.owed.get(&file).map(|loss| loss.holder)
    }

    /// Whether a call is an fsync that must fail. That is asked before the call is made, and again
    /// before an fsync succeeds, because the loss may have been reported while it was in flight.
    pub fn pay_owed_error(&mut self, call: &Call) -> bool {
        if call.op.changes_contents() {
            self.forget_loss(call.file);
        }
        let Some(loss) = self.owed.get(&call.file).filter(|_| call.op == Op::Sync) else {
            return false;
        };
        let was_open = call.handle.is_some_and(|it| it <= loss.newest);
        // The last daemon may have counted this very call as told, and died before it answered.
        was_open && (self.tell(call.file, call.caller.process) || call.arrival == Arrival::Repeated)
    }

    /// Counts a process as told. Returns false if it was already.
    fn tell(&mut self, file: FileId, process: ProcessId) -> bool {
        let told = &self.owed[&file].told;
        if told.contains_key(&process) {
            return false;
        } else if told.len() >= TOLD_MAX {
            self.forget_told(file);
        }
        let has_room = self.free.lock().len() > self.recovery_table.slots() as usize / 2;
        let slot = has_room.then(|| self.store(&RecoveryEntry::Told(file, process), Version::V2));
        self.track_told(file, process, slot.flatten());
        true
    }

    fn track_loss(&mut self, file: FileId, holder: SessionId, newest: Handle, slot: Option<Slot>) {
        self.forget_loss(file);
        self.owed.insert(file, Loss { holder, newest, slot, told: BTreeMap::new() });
    }

    fn track_told(&mut self, file: FileId, process: ProcessId, slot: Option<Slot>) {
        let loss = self.owed.get_mut(&file).expect("the caller found the loss");
        let older = loss.told.insert(process, slot);
        self.free(older.flatten());
    }

    fn forget_told(&mut self, file: FileId) {
        let told = self.owed.get_mut(&file).map(|loss| std::mem::take(&mut loss.told));
        self.free(told.into_iter().flat_map(BTreeMap::into_values).flatten());
    }

    pub(super) fn forget_loss(&mut self, file: FileId) {
        if let Some(loss) = self.owed.remove(&file) {
            self.free(loss.told.into_values().flatten().chain(loss.slot));
        }
    }
}
