//! Finds damage in the objects that backups share.
//!
//! An incremental backup refers to its parent's packs, so one flipped bit would spoil every later backup. A
//! *thorough* backup therefore reads all the objects that it uses again. A *quick* one reads none, and leaves that
//! to the check, which takes the newest backup as its target and reads that one's objects in a random order.
//! Whoever reads an object enters the outcome in the [ledger]. So any node can resume the check, and no backup
//! uses an object that is known to be damaged. A backup that cannot write to the ledger is thorough, since the check
//! could not tell it anything.
//!
//! A backup is *checked whole* if each of its objects has been written by it, or found sound since it began.

mod ledger;
mod read;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::time::Duration;

use chrono::Utc;
use emberfs_types::{NodeId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::manifest::{BackupId, Manifest, Object, ObjectId, Summary};
use crate::repository::VolumeStore;
use crate::{Repository, Result};
pub use ledger::Ledger;
pub use read::read_objects;

/// Whether each of some objects was sound when it was read.
pub type Findings = BTreeMap<ObjectId, bool>;

/// How far a backup has been checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checked {
    /// The share of its stored bytes that it has written, or that have been found sound since it began.
    pub percent: u8,
    /// Every object has been written or read since this backup began.
    pub as_of: BackupId,
    /// How many of its objects were missing or damaged when they were last read.
    pub damaged_objects: u64,
}

impl Checked {
    /// That of a thorough backup which has just ended.
    pub const fn whole(id: BackupId) -> Self {
        Self { percent: 100, as_of: id, damaged_objects: 0 }
    }

    /// Whether the backup is checked whole.
    pub const fn is_whole(&self) -> bool {
        self.percent == 100 && self.damaged_objects == 0
    }
}

/// A volume's newest backup.
#[derive(Clone, Copy, Debug)]
pub struct Latest {
    /// The backup.
    pub id: BackupId,
    /// The node that took it.
    pub node: NodeId,
    /// How far it has been checked.
    pub checked: Checked,
}

/// How the check reads.
#[derive(Clone, Copy, Debug)]
pub struct CheckOptions {
    /// A new target is chosen once the last one is this old, or damage has been replaced.
    pub every: Duration,
    /// How fast it may read.
    pub bytes_per_second: u64,
    /// For how long one call reads.
    pub turn: Duration,
}

/// What one turn of the check has come to.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    /// The volume's newest backup, with what is now known of it.
    pub latest: Latest,
    /// Whether it has read anything. If not, there is nothing to do until the next backup.
    pub has_read: bool,
}

impl Repository {
    /// The newest backup under `path`, unless it is unusable, or of another cluster or volume.
    pub fn latest(&self, path: &str, cluster: &str, volume: VolumeId) -> Result<Option<Latest>> {
        let store = self.volume(path.as_bytes());
        let is_own = |it: &Manifest| {
            (&*it.summary.origin.cluster, it.summary.origin.volume) == (cluster, volume)
        };
        let newest = store.usable_manifest(store.backups()?.pop())?.filter(is_own);
        newest.map(|newest| Ok(latest(&store.ledger()?, &newest))).transpose()
    }

    /// How far a backup has been checked.
    pub fn checked(&self, backup: &Summary) -> Result<Checked> {
        let volume = self.volume(backup.origin.path.as_bytes());
        Ok(volume.ledger()?.checked(&volume.manifest(backup.id)?))
    }

    /// Takes the check of the volume at `path` one turn further, unless its newest backup is unusable or missing.
    pub fn check(&self, path: &str, options: CheckOptions) -> Result<Option<Turn>> {
        let volume = self.volume(path.as_bytes());
        let Some(newest) = volume.usable_manifest(volume.backups()?.pop())? else {
            return Ok(None);
        };
        let (id, mut ledger) = (newest.summary.id, volume.ledger()?);
        // A thorough backup has done the work of any earlier check.
        let target = ledger.target.filter(|&it| it > newest.summary.last_thorough());
        let mut left =
            volume.usable_manifest(target)?.map_or_else(Vec::new, |it| unread(&ledger, &it));
        if left.is_empty() && is_due(&ledger, &newest, options.every) {
            left = unread(&ledger, &newest);
            if !left.is_empty() {
                // From now on `prune` keeps it.
                volume.update_ledger(|it| it.target = Some(id))?;
            }
        }
        let has_read = !left.is_empty();
        if has_read {
            // An object that the store refuses, as after a lifecycle rule has archived it, is of no use to a restore.
            // If the whole store is at fault, the ledger cannot be written either.
            let is_sound = |id, object: &_| Ok(volume.is_sound(id, object).unwrap_or(false));
            let findings =
                read_objects(&volume, left, options.bytes_per_second, options.turn, is_sound)?;
            ledger = volume.update_ledger(|it| it.note(&findings, id))?;
        }
        Ok(Some(Turn { latest: latest(&ledger, &newest), has_read }))
    }
}

impl VolumeStore<'_> {
    fn usable_manifest(&self, id: Option<BackupId>) -> Result<Option<Manifest>> {
        match id.map(|id| self.manifest(id)).transpose() {
            Err(error) if error.is_unusable() => Ok(None),
            other => other,
        }
    }
}

fn latest(ledger: &Ledger, newest: &Manifest) -> Latest {
    let Summary { id, origin, .. } = &newest.summary;
    Latest { id: *id, node: origin.node, checked: ledger.checked(newest) }
}

/// After a repair no backup may be checked whole. A date in the future must not put the check off.
/// Nor must the youth of all objects, because `prune` keeps the last backup that was checked, with any erased mail.
fn is_due(ledger: &Ledger, newest: &Manifest, every: Duration) -> bool {
    let as_of = ledger.checked(newest).as_of;
    let last = ledger.target.into_iter().fold(newest.summary.last_thorough(), Ord::max).min(as_of);
    newest.summary.addenda.upkeep.last_repair > Some(as_of)
        || (Utc::now() - last.time()).to_std().ok().is_none_or(|age| age >= every)
}

/// The objects that nobody has read since a backup began. Their hashes give an order that has nothing to do with
/// when they were written, so damage to neighbours shows early, and that stays the same, so their turns come evenly.
fn unread(ledger: &Ledger, target: &Manifest) -> Vec<(ObjectId, Object)> {
    let objects = target.objects.iter().map(|(&id, &object)| (id, object));
    let mut unread: Vec<_> =
        objects.filter(|&(id, _)| ledger.last_seen(target, id) < target.summary.id).collect();
    unread.sort_unstable_by_key(|(_, object)| object.hash);
    unread
}
