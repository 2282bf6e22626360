//! Lets a backup visit only the inodes that the copy's change log names.
//!
//! The parent's rows then stand for all the others, unread. That is right only if the parent is whole,
//! and it is known where its history and the copy's last agreed. Whenever that is in doubt, every inode is visited.

use std::collections::{BTreeMap, BTreeSet};

use chrono::TimeDelta;
use emberfs_store::{View, VolumeSnapshot};
use emberfs_types::{Index, InodeId, Kind, Position, Timestamp};

use crate::Result;
use crate::index::Value;
use crate::manifest::{BackupId, Manifest, Object, ObjectId, Seen};

/// Every inode is visited this often. That also reads all of the parent's index, and so checks it.
const WHOLE_SCAN_EVERY: TimeDelta = TimeDelta::days(1);
/// Only a whole scan finds all that is left in the sparse packs. It is due once their dead bytes are one
/// part in so many of the backup.
const GARBAGE_SHARE: u64 = 32;
/// Some inode that the parent's last records changed must not have changed again. A manifest lists those
/// of as many of these records as its copy had logged.
const LAST_RECORDS: [u64; 3] = [4096, 256, 16];
const LAST_INODES_MAX: usize = 4096;
/// This bounds the memory.
pub const INODES_MAX: usize = 1 << 20;

/// Whether the backup `id` must visit every inode, although it may know which have changed. `sound`
/// are the parent's objects that are not known to be lost or damaged.
pub fn is_whole_scan_due(
    parent: &Manifest,
    sound: &BTreeMap<ObjectId, Object>,
    id: BackupId,
) -> bool {
    let is_recent = |last: BackupId| id.time() - last.time() < WHOLE_SCAN_EVERY;
    let sparse = sound.values().filter(|it| it.is_sparse());
    let garbage: u64 = sparse.map(|it| it.size - it.live).sum();
    !parent.seen.last_whole_scan.is_some_and(is_recent)
        || parent.summary.unreadable_bytes > 0
        || sound.len() < parent.objects.len()
        || garbage * GARBAGE_SHARE > sound.values().map(|it| it.size).sum()
}

/// The inodes whose rows may differ from those of a parent that was taken at `position`, if the snapshot
/// can tell.
pub fn since<V: View>(
    snapshot: &VolumeSnapshot<V>,
    position: Position,
    parent: &Seen,
) -> Result<Option<BTreeSet<InodeId>>> {
    // Positions repeat after a whole cluster has gone back in time. But if one record has given an inode the
    // same `ctime` in both histories, they agree up to that record. So only what either has changed since
    // can differ.
    let mut inodes: BTreeSet<_> = parent.to_revisit.iter().copied().collect();
    for &(version, id, ctime) in parent.last_changed.iter().rev() {
        if !was_stamped(snapshot, id, version, ctime)? {
            inodes.insert(id);
            continue;
        }
        for &id in &parent.last_removed {
            inodes.extend(snapshot.inode(id)?.filter(|(_, inode)| inode.links > 0).map(|_| id));
        }
        let changed = logged(snapshot, Position { index: version, ..position }, INODES_MAX)?;
        return Ok(changed.map(|changed| changed.into_iter().chain(inodes).collect()));
    }
    Ok(None)
}

/// Whether an inode is at `version`, and that record is known to have set its `ctime`.
fn was_stamped<V: View>(
    snapshot: &VolumeSnapshot<V>,
    id: InodeId,
    version: Index,
    ctime: Timestamp,
) -> Result<bool> {
    let same = snapshot.inode(id)?.filter(|(ours, inode)| (*ours, inode.ctime) == (version, ctime));
    match same {
        // The lease that comes with a lock gives a file a new version, and leaves its `ctime`.
        Some((_, inode)) if inode.kind == Kind::File => Ok(snapshot.was_written_at(id, version)?),
        other => Ok(other.is_some()),
    }
}

/// Notes what the snapshot's last records have done, as far back as its log reaches.
pub fn note_last<V: View>(snapshot: &VolumeSnapshot<V>, seen: &mut Seen) -> Result<()> {
    let end = snapshot.position();
    for records in LAST_RECORDS {
        let index = Index(end.index.0.saturating_sub(records));
        let Some(inodes) = logged(snapshot, Position { index, ..end }, LAST_INODES_MAX)? else {
            continue;
        };
        for id in inodes {
            match snapshot.inode(id)?.filter(|(_, inode)| inode.links > 0) {
                Some((version, inode)) => seen.last_changed.push((version, id, inode.ctime)),
                None => seen.last_removed.push(id),
            }
        }
        break;
    }
    seen.last_changed.sort_unstable();
    Ok(())
}

fn logged<V: View>(
    snapshot: &VolumeSnapshot<V>,
    after: Position,
    limit: usize,
) -> Result<Option<Vec<InodeId>>> {
    let changed = snapshot.changed_since(after, InodeId(0), limit)?;
    Ok(changed.filter(|it| it.next.is_none()).map(|it| it.inodes))
}

/// The totals of the parent's rows that a scan has not visited.
#[derive(Default)]
pub struct Unvisited {
    pub files: u64,
    pub bytes: u64,
    /// The bytes that they use of each pack.
    pub live: BTreeMap<ObjectId, u64>,
}

impl Unvisited {
    pub fn all_of(parent: &Manifest) -> Self {
        let mut live: BTreeMap<_, _> =
            parent.objects.iter().map(|(&id, it)| (id, it.live)).collect();
        for table in parent.runs.iter().flat_map(|run| &run.tables) {
            live.remove(&table.id);
        }
        Self { files: parent.summary.files, bytes: parent.summary.bytes, live }
    }

    /// Takes a row out. `None` means that the parent's totals did not include it.
    pub fn subtract(&mut self, value: &Value) -> Option<()> {
        match value {
            Value::Attributes(it) => self.files = self.files.checked_sub((it.links > 0).into())?,
            Value::Extent(extent) => {
                self.bytes = self.bytes.checked_sub(extent.len.into())?;
                let live = self.live.get_mut(&extent.pack)?;
                *live = live.checked_sub(extent.block.len.into())?;
            }
            Value::Entry { .. } | Value::Tombstone | Value::Unreadable => {}
        }
        Some(())
    }
}
