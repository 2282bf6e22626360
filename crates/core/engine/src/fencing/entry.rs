//! The entries of the recovery table, and what can be read from a table while no engine has it.

use std::collections::BTreeSet;

use emberfs_types::{
    CallId, Epoch, FileId, Handle, InodeId, Instant, Position, ProcessId, RecoveryTable, VolumeId,
};
use serde::{Deserialize, Serialize};

use super::{Fence, Locker, Scope, Summary, Unconfirmed, evicted, owed_errors};
use crate::callers::Head;
use crate::losses::LossNumber;

/// An entry of the recovery table.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum RecoveryEntry {
    /// This and [`Self::OpenedIn`] may be followed by the opener's [`ProcessId`].
    Open(Handle, FileId),
    /// Appended here as primary. A later primary can say whether it survived.
    Appended(Unconfirmed, Position),
    /// Written under a lease. Only this incarnation can deliver it.
    Leased(Unconfirmed),
    /// Since version 5, each entry of a lock is followed by its [thread](Locker::thread) and by [when it was taken](Locker::taken).
    Lock(VolumeId, Locker),
    Fence(Scope, Fence),
    /// As [`Self::Appended`], for the change that made its second file.
    Created(Unconfirmed, Position),
    /// A numbered block of the filter of `Evicted` fences, of this volume's shard.
    Evicted(VolumeId, u32, evicted::Bits),
    /// Who took the lock that a fenced handle has lost.
    LostLock(VolumeId, Locker),
    /// No longer stored.
    Newest(VolumeId, Handle),
    /// As [`Self::Lock`], for a lock that [is its process's own](Locker::is_own).
    OwnLock(VolumeId, Locker),
    /// The taker of this handle's lock has closed a descriptor for it.
    Left(VolumeId, Handle),
    /// As [`Self::Lock`], for an `fcntl` lock with [this owner](Locker::owner). Its [thread](Locker::thread) may follow.
    RangeLock(VolumeId, Locker, u64),
    /// As [`Self::LostLock`], for the same.
    LostRangeLock(VolumeId, Locker, u64),
    /// No longer stored.
    Guarded(VolumeId),
    /// The primary has yet to learn that the last session lost leased writes.
    LostLeased(VolumeId),
    /// This file may have lost another node's change. Each process is owed a failed fsync on the handles
    /// up to this one.
    Owed(FileId, owed_errors::Cause, Handle),
    /// This process has had that error, or see [`Telling`].
    Told(FileId, ProcessId),
    /// Descriptors have been marked for the losses up to the start of this epoch.
    Present(VolumeId, Epoch),
    /// As [`Self::Open`], with the call that opened it. If that is repeated, its caller never got this handle.
    OpenedIn(Handle, FileId, CallId),
    /// The last loss for which descriptors have been marked, unless [`Self::Present`] says it. Since version 3.
    KnowsLosses(VolumeId, LossNumber),
    /// As [`Self::Appended`], for the provisional open of this handle and whichever record follows it. Since version 3.
    Provisional(Unconfirmed, Position, Handle),
    /// Stands for the fences of this volume's shard that [found no room](super::overflow).
    Summary(VolumeId, Summary),
    /// Who took a lost lock that nobody shares, or made a lost lock file in this directory. Since version 5.
    LostOwnLock(FileId, Locker),
    /// A [head](super::heads) of the lock that was taken at this time. Since version 5.
    /// Since version 6 it is followed by [when it left in doubt](Head::left_in_doubt).
    Head(VolumeId, Instant, Head),
    /// The first process has [no mark](super::unmarked), and was started by the second. Since version 6.
    Child(VolumeId, ProcessId, ProcessId),
}

/// What a [`RecoveryEntry::Told`] says of its process. All but the first are stored with an inode number that no file has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Telling {
    /// It has had the error that this file owes.
    Error(FileId),
    /// Its fence on this volume calls for no error in any other.
    Confined(VolumeId),
    /// It is fenced, and has seen a read through the kernel fail.
    KernelReadFailed(VolumeId),
    /// It is fenced, and has seen a read in the library fail.
    LibraryReadFailed(VolumeId),
}

impl Telling {
    const CONFINED: InodeId = InodeId(0);
    const KERNEL_READ: InodeId = InodeId(u64::MAX);
    const LIBRARY_READ: InodeId = InodeId(u64::MAX - 1);

    pub const fn read(file: FileId) -> Self {
        match file.inode {
            Self::CONFINED => Self::Confined(file.volume),
            Self::KERNEL_READ => Self::KernelReadFailed(file.volume),
            Self::LIBRARY_READ => Self::LibraryReadFailed(file.volume),
            _ => Self::Error(file),
        }
    }

    pub const fn entry(self, process: ProcessId) -> RecoveryEntry {
        let file = match self {
            Self::Error(file) => file,
            Self::Confined(volume) => FileId { volume, inode: Self::CONFINED },
            Self::KernelReadFailed(volume) => FileId { volume, inode: Self::KERNEL_READ },
            Self::LibraryReadFailed(volume) => FileId { volume, inode: Self::LIBRARY_READ },
        };
        RecoveryEntry::Told(file, process)
    }
}

impl RecoveryEntry {
    pub const fn volume(&self) -> VolumeId {
        match *self {
            Self::Open(_, file)
            | Self::OpenedIn(_, file, _)
            | Self::Owed(file, ..)
            | Self::LostOwnLock(file, _)
            | Self::Told(file, _) => file.volume,
            Self::Appended(change, _)
            | Self::Created(change, _)
            | Self::Provisional(change, ..)
            | Self::Leased(change) => change.volume,
            Self::Lock(volume, _)
            | Self::LostLock(volume, _)
            | Self::Newest(volume, _)
            | Self::Summary(volume, _)
            | Self::OwnLock(volume, _)
            | Self::Left(volume, _)
            | Self::Head(volume, ..)
            | Self::Child(volume, ..)
            | Self::Guarded(volume)
            | Self::Present(volume, _)
            | Self::KnowsLosses(volume, _)
            | Self::LostLeased(volume)
            | Self::RangeLock(volume, ..)
            | Self::LostRangeLock(volume, ..)
            | Self::Evicted(volume, ..) => volume,
            Self::Fence(scope, _) => scope.volume(),
        }
    }
}

/// The files that were open when the last daemon ended.
pub fn open_files(recovery_table: &impl RecoveryTable) -> BTreeSet<FileId> {
    let entries = (0..recovery_table.slots()).filter_map(|slot| recovery_table.get(slot));
    let file_in = |entry: Vec<u8>| match postcard::from_bytes(&entry) {
        Ok(RecoveryEntry::Open(_, file) | RecoveryEntry::OpenedIn(_, file, _)) => Some(file),
        _ => None,
    };
    entries.filter_map(file_in).collect()
}

/// The greatest handle that was open when the last daemon ended, in any shard.
pub(crate) fn newest_handle(recovery_table: &impl RecoveryTable) -> Handle {
    let entries = (0..recovery_table.slots()).filter_map(|slot| recovery_table.get(slot));
    let handle_in = |entry: Vec<u8>| match postcard::from_bytes(&entry) {
        Ok(RecoveryEntry::Open(handle, _) | RecoveryEntry::OpenedIn(handle, ..)) => Some(handle),
        _ => None,
    };
    entries.filter_map(handle_in).max().unwrap_or_default()
}

#[test]
fn the_inode_numbers_that_no_file_has_keep_their_meanings() {
    let volume = VolumeId(7);
    let file = |inode| FileId { volume, inode: InodeId(inode) };
    for (inode, telling) in [
        (0, Telling::Confined(volume)),
        (1, Telling::Error(file(1))),
        (u64::MAX, Telling::KernelReadFailed(volume)),
        (u64::MAX - 1, Telling::LibraryReadFailed(volume)),
    ] {
        assert_eq!(Telling::read(file(inode)), telling);
        let entry = telling.entry(ProcessId::default());
        assert!(matches!(entry, RecoveryEntry::Told(it, _) if it == file(inode)));
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("recovery-table").postcard::<RecoveryEntry>("entry").check();
    emberfs_golden::Golden::new("lock-thread")
        .postcard::<Option<emberfs_types::Task>>("suffix")
        .check();
    emberfs_golden::Golden::new("lock-taken").postcard::<crate::callers::Taken>("suffix").check();
    emberfs_golden::Golden::new("head-doubt").postcard::<Option<Instant>>("suffix").check();
}
