//! Decides what a backup takes over from its parent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_store::View;
use emberfs_types::InodeId;

use super::Backup;
use super::changes::{self, Unvisited};
use crate::index::{self, Index};
use crate::manifest::{BackupId, Manifest, Object, ObjectId, Seen, Upkeep};
use crate::repository::VolumeStore;
use crate::{Result, check};

pub struct Base<'a> {
    pub index: Index<'a>,
    /// How many of its runs the new one lies on. The others are merged into that.
    pub kept_runs: usize,
    /// The parent's objects that are not known to be damaged.
    pub sound: BTreeMap<ObjectId, Object>,
    /// Those that a visited file may go on using. Whatever it needs of the others is uploaded again from
    /// the snapshot. That replaces lost packs, and lets `prune` delete packs without having to rewrite them.
    pub reusable: BTreeSet<ObjectId>,
    /// The inodes to visit, if not all.
    pub chosen: Option<BTreeSet<InodeId>>,
    /// What is known of the others.
    pub unvisited: Unvisited,
    pub seen: Seen,
    /// Its `marked` has only directories that are not to be visited.
    pub upkeep: Upkeep,
}

impl<'a> Base<'a> {
    /// That of a full backup.
    pub fn empty(volume: &VolumeStore<'a>) -> Self {
        let index = Index::for_scans(volume.clone(), Vec::new());
        let (kept_runs, sound, reusable, chosen, unvisited, seen) = Default::default();
        let upkeep = Upkeep { marked: Some(BTreeSet::new()), ..Upkeep::default() };
        Self { index, kept_runs, sound, reusable, chosen, unvisited, seen, upkeep }
    }

    /// With `purges`, the backup `id` shares no object that has dead bytes.
    pub fn of<V: View>(
        backup: &Backup<'a, V>,
        id: BackupId,
        parent: &Manifest,
        purges: bool,
    ) -> Result<Self> {
        let (volume, summary) = (backup.volume, &parent.summary);
        let (sound, is_quick) = sound_objects(backup, id, parent)?;
        // The parent's own packs hold its part of the trash, which dies with this backup.
        let is_reusable = |&(id, it): &(&ObjectId, &Object)| {
            if purges { it.live == it.size && id.backup != summary.id } else { !it.is_sparse() }
        };
        let mut base = Self {
            index: Index::for_scans(volume.clone(), parent.runs.clone()),
            kept_runs: if purges { 0 } else { index::runs_to_keep(&parent.runs) },
            reusable: sound.iter().filter(is_reusable).map(|(&id, _)| id).collect(),
            sound,
            ..Self::empty(volume)
        };
        if is_quick {
            let repairs = base.sound.len() < parent.objects.len();
            base.upkeep.last_thorough = Some(summary.last_thorough());
            base.upkeep.last_repair = repairs.then_some(id).or(summary.addenda.upkeep.last_repair);
        }
        match base.changed_inodes(backup, id, parent)? {
            Ok(chosen) => {
                let Seen { last_whole_scan, last_change, .. } = parent.seen;
                base.seen = Seen { last_whole_scan, last_change, ..Seen::default() };
                base.upkeep.marked = summary.addenda.upkeep.marked.as_ref().map(|it| it - &chosen);
                (base.unvisited, base.chosen) = (Unvisited::all_of(parent), Some(chosen));
            }
            Err(reason) => tracing::info!(
                path = backup.origin.path,
                "the backup visits every file, because {reason}"
            ),
        }
        Ok(base)
    }

    /// The inodes to visit, or the reason to visit all.
    fn changed_inodes<V: View>(
        &self,
        backup: &Backup<'_, V>,
        id: BackupId,
        parent: &Manifest,
    ) -> Result<std::result::Result<BTreeSet<InodeId>, &'static str>> {
        if self.kept_runs == 0 || !parent.summary.origin.is_like(backup.origin) {
            return Ok(Err("it writes a new index"));
        } else if changes::is_whole_scan_due(parent, &self.sound, id) {
            return Ok(Err("a day has passed, or the last backup has damage or many dead bytes"));
        }
        let Some(mut chosen) =
            changes::since(backup.snapshot, parent.summary.position, &parent.seen)?
        else {
            return Ok(Err("the change log does not show what has changed since the last backup"));
        };
        for inode in self.index.inodes_above(self.kept_runs) {
            if chosen.insert(inode?) && chosen.len() > changes::INODES_MAX {
                break;
            }
        }
        Ok(if chosen.len() <= changes::INODES_MAX {
            Ok(chosen)
        } else {
            Err("too many have changed")
        })
    }
}

/// Also returns whether the backup is quick, and so goes by the ledger. A thorough one reads them all.
fn sound_objects<V>(
    backup: &Backup<'_, V>,
    id: BackupId,
    parent: &Manifest,
) -> Result<(BTreeMap<ObjectId, Object>, bool)> {
    let (Backup { volume, options, .. }, mut objects) = (backup, parent.objects.clone());
    let warn = |error: &_| {
        tracing::warn!(
            path = backup.origin.path,
            "the ledger of checks cannot be written: {error}"
        );
    };
    if options.quick
        && let Ok(ledger) = volume.update_ledger(|it| it.last_quick = Some(id)).inspect_err(warn)
    {
        objects.retain(|&id, _| !ledger.is_damaged(id));
        return Ok((objects, true));
    }
    let (rate, is_sound) = (options.bytes_per_second, |id, object: &_| volume.is_sound(id, object));
    let findings = check::read_objects(volume, objects.clone(), rate, Duration::MAX, is_sound)?;
    _ = volume.note_reads(&findings, parent.summary.id, false).inspect_err(warn);
    objects.retain(|id, _| findings[id]);
    Ok((objects, false))
}
