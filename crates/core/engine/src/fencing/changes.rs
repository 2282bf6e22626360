//! The changes that have returned to this node's processes, and are not known to be committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use emberfs_types::{
    Call, Epoch, FileId, Handle, Index, InodeId, Op, Position, ProcessId, RecoveryTable, Ticket,
    VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{RecoveryEntry, Scope, Slot, Writers};

/// A change that has returned to its process, and is not known to be committed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Unconfirmed {
    /// `None` once it has exited.
    pub process: Option<ProcessId>,
    pub volume: VolumeId,
    /// The files whose fsync would have covered the change.
    pub inodes: [Option<InodeId>; 2],
}

impl Unconfirmed {
    pub fn of(call: &Call) -> Self {
        let inodes = match call.op {
            Op::Lock { .. } | Op::Open { .. } => [None, None],
            Op::Rename { to_dir, .. } => [Some(call.file.inode), Some(to_dir)],
            _ => [Some(call.file.inode), None],
        };
        Self { process: Some(call.caller.process), volume: call.file.volume, inodes }
    }
}

/// A change with its record's position, or a provisional open with that of the next record.
struct Appended {
    position: Position,
    change: Unconfirmed,
    slot: Option<Slot>,
    open: Option<ProvisionalOpen>,
}

#[derive(Clone, Copy)]
struct ProvisionalOpen {
    handle: Handle,
    /// What confirms the open if no record follows. An earlier daemon's open has none.
    ticket: Option<Ticket>,
}

/// The handle of a [deferred confirmation](crate::debts), which is kept as a provisional open of no file.
const NO_HANDLE: Handle = Handle(u64::MAX);

impl Appended {
    fn is_debt_of(&self, process: ProcessId) -> bool {
        self.change.process == Some(process) && self.open.is_some_and(|it| it.handle == NO_HANDLE)
    }
}

#[derive(Default)]
pub(super) struct Changes {
    /// In order of position.
    appended: BTreeMap<VolumeId, VecDeque<Appended>>,
    /// The files that those changes have made.
    created: BTreeMap<(VolumeId, Position), InodeId>,
    /// In the order written.
    leased: BTreeMap<VolumeId, VecDeque<(Unconfirmed, Slot)>>,
    /// The volumes whose last session took leased writes with it, until there is a new one.
    lost_leased: BTreeMap<VolumeId, Option<Slot>>,
}

impl Changes {
    /// The volumes in which this node has appended changes as primary.
    pub fn volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.appended.keys().copied()
    }

    /// The processes that made those changes.
    pub fn authors(&self) -> impl Iterator<Item = ProcessId> {
        self.appended.values().flatten().filter_map(|it| it.change.process)
    }

    fn insert(&mut self, new: Appended) {
        // A guest's reply to a write waits for its confirmation, and later changes' replies can pass it.
        let all = self.appended.entry(new.change.volume).or_default();
        let at =
            all.iter().rposition(|it| it.position <= new.position).map_or(0, |before| before + 1);
        all.insert(at, new);
    }

    pub fn forget(&mut self, process: ProcessId) {
        let appended = self.appended.values_mut().flatten().map(|it| &mut it.change.process);
        let leased = self.leased.values_mut().flatten().map(|(it, _)| &mut it.process);
        for author in appended.chain(leased) {
            author.take_if(|author| *author == process);
        }
    }
}

impl<L: RecoveryTable> Writers<L> {
    /// Whether every change that a process has been told of is committed.
    pub fn is_settled(&self) -> bool {
        self.changes.appended.values().all(VecDeque::is_empty)
            && self.changes.leased.values().all(VecDeque::is_empty)
    }

    /// The processes that have been told of a change which is not known to be committed, or owe a confirmation.
    pub fn uncommitted_writers(&self) -> impl Iterator<Item = ProcessId> {
        let counts = |it: &&Appended| it.open.is_none_or(|open| open.handle == NO_HANDLE);
        let appended = self.changes.appended.values().flatten().filter(counts);
        let leased = self.changes.leased.values().flatten().map(|(it, _)| it);
        appended.map(|it| &it.change).chain(leased).filter_map(|it| it.process)
    }

    /// Records an unstable change. `named` are the files that it gave a name or took one from, whose
    /// fsyncs cover it too.
    pub fn appended(
        &mut self,
        slot: Slot,
        call: &Call,
        named: [Option<InodeId>; 2],
        position: Position,
    ) {
        let mut change = Unconfirmed::of(call);
        if let Op::Rename { .. } = call.op {
            let moved = Unconfirmed { process: None, inodes: named, ..change };
            let slot = self.store(&RecoveryEntry::Appended(moved, position));
            self.track_appended(moved, position, false, slot);
        } else {
            change.inodes[1] = named[0];
        }
        let is_create = matches!(call.op, Op::Create(_));
        if is_create {
            self.put(&slot, &RecoveryEntry::Created(change, position));
        } else {
            self.put(&slot, &RecoveryEntry::Appended(change, position));
        }
        self.track_appended(change, position, is_create, Some(slot));
    }

    /// Records an open that is right only if `ticket` is confirmed, or a later record at `position` is committed.
    /// Fails if the table is full.
    pub fn opened_provisionally(
        &mut self,
        call: &Call,
        handle: Handle,
        (ticket, position): (Ticket, Position),
    ) -> Option<()> {
        let (slot, change) = (self.reserve()?, Unconfirmed::of(call));
        self.put(&slot, &RecoveryEntry::Provisional(change, position, handle));
        self.track_provisional(change, position, (handle, Some(ticket)), slot);
        Some(())
    }

    /// The same for all that a process is told of a volume. It replaces the process's last debt of this epoch.
    pub fn owe_confirmation(
        &mut self,
        process: ProcessId,
        volume: VolumeId,
        (ticket, position): (Ticket, Position),
    ) -> Option<()> {
        let slot = self.reserve()?;
        let earlier = self.changes.appended.get_mut(&volume).and_then(|all| {
            let is_it =
                |it: &Appended| it.is_debt_of(process) && it.position.epoch == position.epoch;
            all.remove(all.iter().rposition(is_it)?)
        });
        let change = Unconfirmed { process: Some(process), volume, inodes: [None; 2] };
        self.put(&slot, &RecoveryEntry::Provisional(change, position, NO_HANDLE));
        self.track_provisional(change, position, (NO_HANDLE, Some(ticket)), slot);
        self.free(earlier.and_then(|it| it.slot));
        Some(())
    }

    pub fn owes_confirmation(&self, process: ProcessId, volume: VolumeId) -> bool {
        self.changes.appended.get(&volume).into_iter().flatten().any(|it| it.is_debt_of(process))
    }

    pub(super) fn track_provisional(
        &mut self,
        change: Unconfirmed,
        position: Position,
        (handle, ticket): (Handle, Option<Ticket>),
        slot: Slot,
    ) {
        let open = Some(ProvisionalOpen { handle, ticket });
        self.changes.insert(Appended { position, change, slot: Some(slot), open });
    }

    pub(super) fn track_appended(
        &mut self,
        change: Unconfirmed,
        position: Position,
        is_create: bool,
        slot: Option<Slot>,
    ) {
        if let Some(inode) = change.inodes[1].filter(|_| is_create) {
            self.changes.created.insert((change.volume, position), inode);
        }
        self.changes.insert(Appended { position, change, slot, open: None });
    }

    /// Forgets the changes of the current epoch up to `committed`.
    pub fn confirm(&mut self, volume: VolumeId, committed: Position) {
        let is_committed = |Appended { position, .. }: &mut Appended| {
            position.epoch == committed.epoch && position.index <= committed.index
        };
        while let Some(Appended { position, slot, .. }) =
            self.changes.appended.get_mut(&volume).and_then(|all| all.pop_front_if(is_committed))
        {
            self.changes.created.remove(&(volume, position));
            self.free(slot);
        }
    }

    /// Forgets the provisional opens of the current epoch whose tickets are confirmed.
    pub fn confirm_opens(
        &mut self,
        volume: VolumeId,
        epoch: Epoch,
        is_confirmed: impl Fn(Ticket) -> bool,
    ) {
        let Some(all) = self.changes.appended.get_mut(&volume) else { return };
        let mut slots = Vec::new();
        all.retain_mut(|it| {
            let ticket =
                it.open.and_then(|open| open.ticket).filter(|_| it.position.epoch == epoch);
            let is_done = ticket.is_some_and(&is_confirmed);
            slots.extend(it.slot.take_if(|_| is_done));
            !is_done
        });
        for slot in slots {
            self.free(Some(slot));
        }
    }

    /// Each volume's last change that is not known to be committed.
    pub fn last_appended(&self) -> impl Iterator<Item = (VolumeId, Position)> {
        let last =
            |all: &VecDeque<Appended>| Some(all.iter().rfind(|it| it.open.is_none())?.position);
        self.changes.appended.iter().filter_map(move |(&volume, all)| Some((volume, last(all)?)))
    }

    /// The last of a volume's changes that a close covers.
    pub fn last_appended_of(&self, volume: VolumeId, close: &crate::Close) -> Option<Position> {
        let all = self.changes.appended.get(&volume)?;
        Some(all.iter().rfind(|it| close.covers(&it.change))?.position)
    }

    pub fn has_appended_upto(&self, volume: VolumeId, position: Position) -> bool {
        self.changes
            .appended
            .get(&volume)
            .and_then(VecDeque::front)
            .is_some_and(|it| it.position <= position)
    }

    pub fn oldest_appended(&self, volume: VolumeId) -> Option<Epoch> {
        Some(self.changes.appended.get(&volume)?.front()?.position.epoch)
    }

    /// Settles the changes of ended epochs, given where each epoch began. A change survived if its
    /// epoch did, and it comes before the start of the next. Returns how many were lost.
    pub fn settle(&mut self, volume: VolumeId, history: &[(Epoch, Index)]) -> u64 {
        let Some(&(current, _)) = history.last() else { return 0 };
        let (mut lost, mut unmade) = (0, BTreeSet::new());
        while let Some(Appended { position, change, slot, open }) =
            (self.changes.appended.get_mut(&volume))
                .and_then(|all| all.pop_front_if(|it| it.position.epoch < current))
        {
            let survived = history
                .windows(2)
                .any(|pair| pair[0].0 == position.epoch && position.index < pair[1].1);
            let created = self.changes.created.remove(&(volume, position));
            if !survived {
                // The name may have led to another file by then, so no child may use the handle either.
                if let Some(ProvisionalOpen { handle, .. }) = open
                    && self.handles.file(handle).is_some()
                {
                    self.fence(Scope::Handle(handle, volume), false);
                }
                unmade.extend(created);
                let (mut change, changes_names) = (change, change.inodes[1].is_some());
                // Nobody can open a file that was never made, so only its open handles need a fence.
                for inode in &mut change.inodes {
                    if let Some(inode) = inode.take_if(|inode| unmade.contains(inode)) {
                        self.fence(Scope::File(FileId { volume, inode }), true);
                    }
                }
                if changes_names {
                    change.inodes[1] = change.inodes[1].or(change.inodes[0]);
                }
                self.lose(change);
                lost += 1;
            }
            self.free(slot);
        }
        lost
    }

    pub fn leased(&mut self, slot: Slot, change: Unconfirmed) {
        self.put(&slot, &RecoveryEntry::Leased(change));
        self.changes.leased.entry(change.volume).or_default().push_back((change, slot));
    }

    /// Forgets the oldest leased write, which is committed.
    pub fn confirm_leased(&mut self, volume: VolumeId) {
        let oldest = self.changes.leased.get_mut(&volume).and_then(VecDeque::pop_front);
        self.free(oldest.map(|(_, slot)| slot));
    }

    /// Whether the primary has yet to learn that the last session may have lost leased writes.
    pub fn has_lost_leased(&self, volume: VolumeId) -> bool {
        self.changes.lost_leased.contains_key(&volume)
    }

    fn note_lost_leased(&mut self, volume: VolumeId) {
        let slot = self.changes.lost_leased.remove(&volume).flatten();
        let slot = slot.or_else(|| self.store(&RecoveryEntry::LostLeased(volume)));
        self.changes.lost_leased.insert(volume, slot);
    }

    pub fn begin_session(&mut self, volume: VolumeId) {
        let slot = self.changes.lost_leased.remove(&volume).flatten();
        self.free(slot);
    }

    pub(super) fn lose_leased(&mut self, change: Unconfirmed, slot: Slot) {
        self.note_lost_leased(change.volume);
        self.lose(change);
        self.free(Some(slot));
    }

    /// Fences all who have an uncommitted leased write in a volume. Returns how many writes those are.
    pub(super) fn lose_leased_in(&mut self, volume: VolumeId) -> usize {
        let writes = self.changes.leased.remove(&volume).unwrap_or_default();
        let count = writes.len();
        for (change, slot) in writes {
            self.lose_leased(change, slot);
        }
        count
    }

    pub(super) fn recover_lost_leased(&mut self, volume: VolumeId, slot: Slot) {
        self.changes.lost_leased.insert(volume, Some(slot));
    }

    /// Puts the recovered changes in order, and stores what found no slot until recovery had freed some.
    pub(super) fn finish_recovering_changes(&mut self) {
        for appended in self.changes.appended.values_mut() {
            appended.make_contiguous().sort_by_key(|it| it.position);
        }
        for volume in self.changes.lost_leased.keys().copied().collect::<Vec<_>>() {
            self.note_lost_leased(volume);
        }
    }
}
