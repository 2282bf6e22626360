//! Passes on to a node's other processes that a file has lost another machine's leased write (R2).
//!
//! The primary fails a node's fsyncs until that node has acknowledged the loss. It does not know the
//! descriptors, so the node fails one fsync of each other process that uses a descriptor from before then.
//! As at the primary, a later change from this node ends that. A loss is put in the recovery table before it is
//! acknowledged, because from then on nobody else knows who is owed an error.
//!
//! The primary also *warns* the node of a loss as it happens. The descriptors from before the warning stay owed
//! an error whatever others change. Only a process that has itself changed the file since is spared, because it
//! may be a delivery that was waiting for the lost holder's lock, and its fsync is for its own write.
//!
//! A node that had no session during a takeover fails an fsync of every file that it had open, in the same
//! way. The failed primary did not know of those files, so it may have lost a change to one that had returned.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{
    Arrival, Call, Epoch, FileId, Handle, Op, ProcessId, RecoveryTable, SessionId, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{RecoveryEntry, Slot, Writers};

/// Beyond this many processes for one file, all are told again.
const TOLD_MAX: usize = 1 << 12;

/// How many acknowledged losses are remembered after their files have been closed.
const NOTED_MAX: usize = 1 << 12;

/// Why a file may have lost a change.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Cause {
    /// The last session that was lost with its write lease.
    holder: Option<SessionId>,
    /// This node was away during a takeover. A later change does not end that.
    was_away: bool,
    /// The holder in the last warning, and the newest handle at that time.
    warning: Option<(SessionId, Handle)>,
}

/// The last loss that the primary has reported for a file.
pub(super) struct Loss {
    cause: Cause,
    /// The newest handle at the time. The default stands for none, if there is only a warning.
    newest: Handle,
    /// The descriptors from before the warning through which the file has been changed since.
    spared: BTreeSet<Handle>,
    slot: Option<Slot>,
    /// A process that has no slot is told again by the next daemon.
    told: BTreeMap<ProcessId, Option<Slot>>,
}

#[derive(Default)]
pub(super) struct OwedErrors {
    /// The open files that may have lost another node's change.
    files: BTreeMap<FileId, Loss>,
    /// The holder of each file's last lost lease that this daemon has acknowledged.
    noted: BTreeMap<FileId, SessionId>,
    /// The same, for the last of which it has been warned.
    warned: BTreeMap<FileId, SessionId>,
    /// The last epoch in which the node had a session with each volume that it uses.
    present: BTreeMap<VolumeId, (Epoch, Option<Slot>)>,
}

impl<L: RecoveryTable> Writers<L> {
    /// Takes an earlier daemon's entries, once the open files are known.
    pub(super) fn recover_owed_errors(&mut self, mut entries: Vec<(RecoveryEntry, Slot)>) {
        // A crash while a loss was being replaced leaves two. The stricter comes last, and stays.
        entries.sort_by_key(|(entry, _)| match *entry {
            RecoveryEntry::Owed(_, Cause { warning, .. }, newest) => {
                let warned = warning.map(|it| it.1);
                (newest.max(warned.unwrap_or_default()), warned)
            }
            _ => (Handle(u64::MAX), None),
        });
        for (entry, slot) in entries {
            match entry {
                // A file can be open without an entry, if the table was half full.
                RecoveryEntry::Owed(file, cause, newest)
                    if self.is_open(file) || self.handles.may_be_incomplete() =>
                {
                    self.track_loss(file, cause, newest, Some(slot));
                }
                RecoveryEntry::Told(file, process) if self.owed.files.contains_key(&file) => {
                    self.track_told(file, process, Some(slot));
                }
                // Of two, the earlier stays. A volume without open files gets a new entry if it is used.
                RecoveryEntry::Present(volume, epoch)
                    if self.open_in(volume).next().is_some()
                        && self.owed.present.get(&volume).is_none_or(|it| epoch < it.0) =>
                {
                    self.forget_presence(volume);
                    self.owed.present.insert(volume, (epoch, Some(slot)));
                }
                _ => self.free(Some(slot)),
            }
        }
    }

    /// Notes that the primary has failed an fsync, because `holder` was lost with the file's lease.
    pub fn note_lost_lease(&mut self, call: &Call, holder: SessionId) {
        let file = call.file;
        if self.owed.noted.len() >= NOTED_MAX {
            self.owed.noted.pop_first();
        }
        self.owed.noted.insert(file, holder);
        if !self.is_open(file) {
            return;
        }
        let cause = self.cause(file);
        if cause.holder != Some(holder) {
            if cause.was_away || cause.warning.is_none_or(|it| it.0 != holder) {
                self.forget_told(file);
            }
            self.restate(file, Cause { holder: Some(holder), ..cause }, self.lock_holders.newest());
        }
        self.tell(file, call.caller.process);
    }

    /// Notes which descriptors are older than the loss of a file's lease with `holder`.
    pub fn note_warning(&mut self, file: FileId, holder: SessionId) {
        if self.owed.warned.len() >= NOTED_MAX {
            self.owed.warned.pop_first();
        }
        let cause = self.cause(file);
        if self.owed.warned.insert(file, holder) == Some(holder)
            || cause.warning.is_some_and(|it| it.0 == holder)
            || !self.is_open(file)
        {
            return;
        }
        let warning = Some((holder, self.lock_holders.newest()));
        if cause.was_away || cause.holder == Some(holder) {
            self.restate(file, Cause { warning, ..cause }, self.owed.files[&file].newest);
        } else {
            self.forget_told(file);
            self.restate(file, Cause { warning, ..Cause::default() }, Handle::default());
        }
    }

    /// Stores a file's loss afresh, and keeps those who have been told.
    fn restate(&mut self, file: FileId, cause: Cause, newest: Handle) {
        let slot = self.store(&RecoveryEntry::Owed(file, cause, newest));
        let Some(loss) = self.owed.files.get_mut(&file) else {
            return self.track_loss(file, cause, newest, slot);
        };
        (loss.cause, loss.newest) = (cause, newest);
        let older = std::mem::replace(&mut loss.slot, slot);
        self.free(older);
    }

    /// The holder of a file's lost lease, if this node has taken on telling its processes.
    pub fn known_lost_lease(&self, file: FileId) -> Option<SessionId> {
        self.cause(file).holder.or_else(|| self.owed.noted.get(&file).copied())
    }

    fn cause(&self, file: FileId) -> Cause {
        self.owed.files.get(&file).map(|loss| loss.cause).unwrap_or_default()
    }

    /// Notes that the node has a session in this epoch, and has been told of any takeover that it missed.
    pub fn note_presence(&mut self, volume: VolumeId, epoch: Epoch) {
        if self.owed.present.get(&volume).is_none_or(|it| it.0 != epoch || it.1.is_none()) {
            let slot = self.store_if_room(&RecoveryEntry::Present(volume, epoch));
            self.forget_presence(volume);
            self.owed.present.insert(volume, (epoch, slot));
        }
    }

    pub fn forget_presence(&mut self, volume: VolumeId) {
        let slot = self.owed.present.remove(&volume).and_then(|it| it.1);
        self.free(slot);
    }

    /// Takes the last takeover before the node was last without a session. The node has missed it, unless
    /// it has had a session in that epoch or a later one.
    pub fn note_takeover(&mut self, volume: VolumeId, takeover: Epoch) {
        if self.owed.present.get(&volume).is_none_or(|it| it.0 >= takeover) {
            return;
        }
        let newest = self.lock_holders.newest();
        for inode in self.open_in(volume).collect::<Vec<_>>() {
            let file = FileId { volume, inode };
            let cause = Cause { was_away: true, ..self.cause(file) };
            self.forget_told(file);
            let slot = self.store_if_room(&RecoveryEntry::Owed(file, cause, newest));
            self.track_loss(file, cause, newest, slot);
        }
    }

    /// Like open files, these entries leave half the table to locks, writes and fences.
    fn store_if_room(&mut self, entry: &RecoveryEntry) -> Option<Slot> {
        let has_room = self.table.free_slots() > self.table.slots() / 2;
        has_room.then(|| self.store(entry))?
    }

    /// Whether a call that is about to be made is an fsync that must fail. One that is owed an error only
    /// by a warning goes to the primary first, which may have to report the same loss.
    pub fn pay_owed_error(&mut self, call: &Call) -> bool {
        let Some(&Loss { cause, newest, .. }) = self.owed.files.get(&call.file) else {
            return false;
        };
        if call.op.changes_contents() && !cause.was_away {
            if cause.warning.is_none() {
                self.forget_loss(call.file);
            } else if newest != Handle::default() {
                self.restate(call.file, Cause { holder: None, ..cause }, Handle::default());
            }
        }
        self.spare_changer(call);
        self.pay(call, newest)
    }

    /// Whether a call that has succeeded is an fsync that must fail all the same. A report or a warning
    /// may have come while the call was in flight.
    pub fn fails_success(&mut self, call: &Call) -> bool {
        self.spare_changer(call);
        let Some(loss) = self.owed.files.get(&call.file) else { return false };
        let is_spared = call.handle.is_some_and(|it| loss.spared.contains(&it));
        let warned = loss.cause.warning.filter(|_| !is_spared).map(|it| it.1);
        self.pay(call, loss.newest.max(warned.unwrap_or_default()))
    }

    /// Lets a warning fail no fsync of the process or the descriptor that makes a change.
    fn spare_changer(&mut self, call: &Call) {
        let (file, process) = (call.file, call.caller.process);
        if call.op.changes_contents()
            && let Some(loss) = self.owed.files.get_mut(&file)
            && let Some((_, warned)) = loss.cause.warning
            && call.handle.is_none_or(|it| it <= warned)
        {
            loss.spared.extend(call.handle);
            if !loss.cause.was_away || call.handle.is_some_and(|it| it > loss.newest) {
                self.tell(file, process);
            }
        }
    }

    /// Whether a call is its process's first fsync through a descriptor up to `newest`.
    fn pay(&mut self, call: &Call, newest: Handle) -> bool {
        let was_open = call.op == Op::Sync
            && newest != Handle::default()
            && call.handle.is_some_and(|it| it <= newest);
        // The last daemon may have counted this very call as told, and died before it answered.
        was_open && (self.tell(call.file, call.caller.process) || call.arrival == Arrival::Repeated)
    }

    /// Counts a process as told. Returns false if it was already.
    fn tell(&mut self, file: FileId, process: ProcessId) -> bool {
        let told = &self.owed.files[&file].told;
        if told.contains_key(&process) {
            return false;
        } else if told.len() >= TOLD_MAX {
            self.forget_told(file);
        }
        let slot = self.store_if_room(&RecoveryEntry::Told(file, process));
        self.track_told(file, process, slot);
        true
    }

    fn track_loss(&mut self, file: FileId, cause: Cause, newest: Handle, slot: Option<Slot>) {
        self.forget_loss(file);
        let (spared, told) = Default::default();
        self.owed.files.insert(file, Loss { cause, newest, spared, slot, told });
    }

    fn track_told(&mut self, file: FileId, process: ProcessId, slot: Option<Slot>) {
        let loss = self.owed.files.get_mut(&file).expect("the caller found the loss");
        let older = loss.told.insert(process, slot);
        self.free(older.flatten());
    }

    fn forget_told(&mut self, file: FileId) {
        let told = self.owed.files.get_mut(&file).map(|loss| {
            loss.spared.clear();
            std::mem::take(&mut loss.told)
        });
        self.free(told.into_iter().flat_map(BTreeMap::into_values).flatten());
    }

    pub(super) fn forget_loss(&mut self, file: FileId) {
        if let Some(loss) = self.owed.files.remove(&file) {
            self.free(loss.told.into_values().flatten().chain(loss.slot));
        }
    }
}
