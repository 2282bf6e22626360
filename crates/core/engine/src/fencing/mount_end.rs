//! What a recovery table must keep when its mount ends: every error that is still owed (R6).

use std::collections::BTreeSet;

use emberfs_types::{Handle, ProcessId, RecoveryTable};

use super::{Fence, RecoveryEntry, Scope};

/// Each entry with its slot. A supervisor keeps its release through upgrades, so it may not know them all.
fn entries(table: &impl RecoveryTable) -> Vec<(u32, Option<RecoveryEntry>)> {
    let read = |slot| Some((slot, postcard::from_bytes(&table.get(slot)?).ok()));
    (0..table.slots()).filter_map(read).collect()
}

impl RecoveryEntry {
    /// The open file of a lock, held or lost, on which other processes than its taker may rely.
    const fn shareable_lock(&self) -> Option<Handle> {
        match self {
            Self::Lock(_, locker)
            | Self::RangeLock(_, locker, _)
            | Self::LostLock(_, locker)
            | Self::LostRangeLock(_, locker, _) => locker.handle,
            _ => None,
        }
    }

    /// The primary must hear of a lost leased write, for which another node's fsync may wait.
    /// A guarded change may still be made, whatever has become of its process.
    const fn concerns_other_nodes(&self) -> bool {
        matches!(self, Self::Leased(_) | Self::LostLeased(_) | Self::Guarded(_))
    }
}

/// Whether no other node depends on anything in a table.
pub fn is_settled(table: &impl RecoveryTable) -> bool {
    entries(table).iter().all(|(_, it)| it.as_ref().is_some_and(|it| !it.concerns_other_nodes()))
}

/// Removes the entries that end with a mount. A file with a shareable lock stays open, since its
/// descriptors outlive the mount and are still inherited. Returns whether anybody may still have to get
/// an error for a lost write or lock, here or on another node. If not, the whole table can be discarded.
pub fn end_mount(
    table: &mut impl RecoveryTable,
    mut is_alive: impl FnMut(ProcessId) -> bool,
) -> bool {
    let entries = entries(table);
    let kept: BTreeSet<_> =
        entries.iter().filter_map(|(_, entry)| entry.as_ref()?.shareable_lock()).collect();
    let has_summary = entries.iter().any(|it| matches!(it.1, Some(RecoveryEntry::Summary(..))));
    let mut is_needed = !kept.is_empty();
    for (slot, entry) in entries {
        let Some(entry) = entry else {
            is_needed = true;
            continue;
        };
        match entry {
            RecoveryEntry::Open(handle, _) | RecoveryEntry::Left(_, handle)
                if kept.contains(&handle) => {}
            // The next mount numbers its calls afresh, and none of them repeats this open.
            RecoveryEntry::OpenedIn(handle, file, _) if kept.contains(&handle) => {
                let old = table.get(slot).unwrap_or_default();
                let opener = postcard::take_from_bytes::<RecoveryEntry>(&old).map(|it| it.1);
                let open = postcard::to_stdvec(&RecoveryEntry::Open(handle, file));
                let mut open = open.expect("an entry can be encoded");
                open.extend(opener.unwrap_or_default());
                table.clear(slot);
                table.put(slot, &open);
            }
            // It shows that its process has had the summary's error.
            RecoveryEntry::Fence(Scope::Locks(..), _) if has_summary => {}
            RecoveryEntry::LostLock(..)
            | RecoveryEntry::LostRangeLock(..)
            | RecoveryEntry::Child(..) => {}
            RecoveryEntry::Open(..)
            | RecoveryEntry::OpenedIn(..)
            | RecoveryEntry::Newest(..)
            | RecoveryEntry::Left(..)
            | RecoveryEntry::Owed(..)
            | RecoveryEntry::Told(..)
            | RecoveryEntry::Present(..)
            | RecoveryEntry::KnowsLosses(..)
            | RecoveryEntry::Fence(Scope::Handle(..), _)
            | RecoveryEntry::Fence(_, Fence { is_reported: true, .. }) => table.clear(slot),
            RecoveryEntry::Provisional(open, ..) => {
                is_needed = is_needed || open.process.is_some_and(&mut is_alive);
            }
            RecoveryEntry::Fence(Scope::Process(process, _) | Scope::Writes(process, _), _) => {
                is_needed = is_needed || is_alive(process);
            }
            // Anybody's `fsync` or `syncfs` must fail for a lost change, even after its writer's exit.
            // A lock's family outlasts its heads too.
            RecoveryEntry::Appended(..)
            | RecoveryEntry::Created(..)
            | RecoveryEntry::Fence(..)
            | RecoveryEntry::Evicted(..)
            | RecoveryEntry::Summary(..)
            | RecoveryEntry::Lock(..)
            | RecoveryEntry::OwnLock(..)
            | RecoveryEntry::RangeLock(..)
            | RecoveryEntry::LostOwnLock(..)
            | RecoveryEntry::Head(..)
            | RecoveryEntry::Leased(_)
            | RecoveryEntry::LostLeased(_)
            | RecoveryEntry::Guarded(_) => is_needed = true,
        }
    }
    is_needed
}

#[test]
fn an_old_supervisor_keeps_the_entries_of_a_later_release() {
    let (mut recovery_table, unknown) = (emberfs_journal::MemoryRecoveryTable::new(1), vec![127]);
    recovery_table.put(0, &unknown);
    assert!(end_mount(&mut recovery_table, |_| false));
    assert_eq!(recovery_table.get(0), Some(unknown));
}
