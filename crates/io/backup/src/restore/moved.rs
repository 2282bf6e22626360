//! Keeps a restore of several volumes from losing a file that was moved between them.
//!
//! A move between volumes is a copy and a removal. If the source was backed up after it, and the
//! destination before it, neither tree has the file. But each backup holds its volume's removals since
//! the last. Nothing tells a move from any other removal, so all those that came after another volume's
//! snapshot are restored, in a directory of their own. A volume that has been removed has lost every file.
//!
//! The backups lack some removals if they are older than the trash, if a shortage of space emptied it, or
//! if one of them has been pruned. The files are then also [looked for](vanished) in the earlier trees.

use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, TimeDelta, Utc};
use emberfs_types::{InodeId, Name, Removal, Timestamp, TrashMark};

use super::plan::top;
use super::target::Target;
use super::tree::{self, Listing, Tree};
use super::{RestorePlan, removals, vanished};
use crate::index::Index;
use crate::manifest::{BackupId, Manifest, SavedTrash, Summary, date, in_run};
use crate::{Progress, Result};

pub(super) const PREFIX: &str = "EMBERFS-MAYBE-MOVED-";

/// How far two primaries' clocks may differ, plus how long a write may stay on its node under a lease.
const MARGIN: TimeDelta = TimeDelta::minutes(1);

/// What a restore has done about the files that one volume lost after another volume's backup.
#[derive(Debug)]
pub struct MaybeMoved {
    /// The volume.
    pub volume: String,
    /// Where the files are, relative to the target, if any were found.
    pub directory: Option<PathBuf>,
    /// False if an earlier backup is damaged, so that some may be missing.
    pub is_whole: bool,
}

impl RestorePlan<'_> {
    /// Also returns the time after which a file that was moved may be missing, if there is one.
    pub(super) fn restore_maybe_moved(
        &self,
        target: &Target,
        progress: &Progress,
    ) -> Result<(Vec<MaybeMoved>, Option<DateTime<Utc>>)> {
        let (mut by_age, mut runs) = (Vec::from_iter(&self.backups), BTreeMap::<_, Vec<_>>::new());
        by_age.sort_by_key(|backup| backup.as_of());
        for &backup in &by_age {
            runs.entry(backup.id.run()).or_default().push(backup);
        }
        let (mut all, mut gaps) = (Vec::new(), Vec::new());
        let removed = self.lately_removed().into_iter().map(|backup| (backup, true));
        for (backup, is_removed) in self.backups.iter().map(|it| (it, false)).chain(removed) {
            let others = Others { own: backup, by_age: &by_age, runs: &runs };
            let Some(oldest) = others.oldest(&[]) else { continue };
            // The backups that were asked for are whole without these files.
            let target = &target.skipping_quietly()?;
            // No user could know the id in time to put a directory of that name in the backup.
            let place = if is_removed { PathBuf::new() } else { self.relative(&top(backup)) };
            let directory = place.join(format!("{PREFIX}{}", backup.id));
            let mut search =
                Search { plan: self, backup, target, progress, directory, has_found: false };
            let is_complete = target.or_skip(Path::new(""), search.trash(&others, oldest))?;
            if is_removed {
                target.or_skip(Path::new(""), search.last_tree())?;
            }
            let has_gap = is_complete != Some(true)
                && backup.id.time() > oldest
                && target.or_skip(Path::new(""), search.earlier_trees(oldest))? != Some(false);
            if is_removed || has_gap {
                gaps.push(oldest);
            }
            let is_whole = target.skipped() == 0;
            if search.has_found || !is_whole {
                let directory = search.has_found.then_some(search.directory);
                all.push(MaybeMoved { volume: backup.origin.path.clone(), directory, is_whole });
            }
        }
        Ok((all, gaps.into_iter().min()))
    }

    /// The last backups of the removed volumes that may still have existed at the oldest snapshot.
    fn lately_removed(&self) -> Vec<&Summary> {
        let has_peers = |it: &&Summary| {
            top(it).starts_with(&self.path)
                && self.backups.iter().any(|other| other.origin.cluster == it.origin.cluster)
        };
        let mut removed: Vec<_> = self.removed().iter().filter(has_peers).collect();
        let (path, oldest) = (self.whole_path(), self.backups.iter().map(|it| it.id.time()).min());
        if !removed.is_empty()
            && let Ok(then) = self.repository.plan_restore(path.as_os_str().as_bytes(), oldest)
        {
            removed.retain(|backup| then.removed().iter().all(|it| it.id != backup.id));
        }
        removed
    }
}

/// The backups of the volumes to which one volume's files may have moved.
struct Others<'a> {
    own: &'a Summary,
    by_age: &'a [&'a Summary],
    runs: &'a BTreeMap<u64, Vec<&'a Summary>>,
}

impl Others<'_> {
    /// The time of the oldest snapshot that is of none of these marks' runs.
    fn oldest(&self, marks: &[TrashMark]) -> Option<DateTime<Utc>> {
        let is_marked = |it: &Summary| marks.iter().any(|mark| in_run(mark.run, 0) == it.id.run());
        self.by_age.iter().find(|it| it.id != self.own.id && !is_marked(it)).map(|it| it.as_of())
    }

    fn cutoff(&self, marks: impl Iterator<Item = TrashMark>) -> Cutoff {
        let has_other = |run: &Vec<&Summary>| run.iter().any(|it| it.id != self.own.id);
        let marks = marks.filter(|mark| self.runs.get(&in_run(mark.run, 0)).is_some_and(has_other));
        let marks: Vec<_> = marks.collect();
        let mark = marks.iter().copied().min_by_key(|mark| (mark.offset, mark.time));
        Cutoff { mark, time: self.oldest(&marks) }
    }
}

/// A point in a volume's trash that precedes the snapshots of all the other volumes.
struct Cutoff {
    /// For the snapshots of runs that included this volume, so that no two clocks are compared.
    mark: Option<TrashMark>,
    /// For all the others, by their own clocks.
    time: Option<DateTime<Utc>>,
}

impl Cutoff {
    fn precedes(&self, removal: &Removal) -> bool {
        self.mark.is_some_and(|mark| mark.offset <= removal.span.start)
            || self.time.is_some_and(|time| time - MARGIN <= date(removal.time))
    }

    fn follows(&self, since: Timestamp) -> bool {
        self.mark.is_none_or(|mark| since <= mark.time)
            && self.time.is_none_or(|it| date(since) <= it)
    }
}

/// Restores what one volume has lost.
struct Search<'a> {
    plan: &'a RestorePlan<'a>,
    backup: &'a Summary,
    target: &'a Target,
    progress: &'a Progress,
    directory: PathBuf,
    has_found: bool,
}

impl Search<'_> {
    /// Restores the removals that may have followed another snapshot. Returns whether the backups had them all.
    fn trash(&mut self, others: &Others<'_>, oldest: DateTime<Utc>) -> Result<bool> {
        let backups = self.backups_since(oldest - MARGIN)?;
        let saved = || backups.iter().filter_map(|it| Some((it, it.addenda.trash.as_ref()?)));
        let cutoff = others.cutoff(saved().filter_map(|(_, trash)| trash.mark));
        let inside = super::join(Path::new(""), self.inside());
        for (backup, trash) in saved().filter(|(_, trash)| !trash.span.is_empty()) {
            let (target, progress) = (self.target, self.progress);
            let into = &self.directory.join(backup.id.to_string());
            let restored = self.plan.repository.index(backup).and_then(|index| {
                let mut found = removals::find(&index, trash, &inside, |it| cutoff.precedes(it))?;
                let erased = self.plan.repository.erased_from(backup)?;
                let above = Path::new(&backup.origin.path).join(&inside);
                found.retain(|(path, it)| {
                    !erased.covers_removal(above.join(path).as_os_str().as_bytes(), it.time)
                });
                if found.is_empty() {
                    return Ok(());
                }
                self.has_found = true;
                target.make_directory(&self.directory)?;
                removals::restore(&index, &found, into, target, progress)
            });
            target.or_skip(into, restored)?;
        }

        // Each backup has the removals since its parent, which may have been pruned.
        let mut unbroken: Option<&SavedTrash> = self.backup.addenda.trash.as_ref();
        for (_, earlier) in saved() {
            if unbroken.is_some_and(|later| later.continues(earlier)) {
                unbroken = Some(earlier);
            }
        }
        Ok(unbroken.is_some_and(|trash| cutoff.follows(trash.since)))
    }

    /// Restores what each backup has and the next lacks, back to the last one before `since`. Returns
    /// false if the volume has removed no name since then.
    fn earlier_trees(&mut self, since: DateTime<Utc>) -> Result<bool> {
        let (repository, target) = (self.plan.repository, self.target);
        let mut later = repository.index(self.backup)?;
        if !vanished::has_changed_a_directory(&later, since)? {
            return Ok(false);
        }
        for id in self.earlier_ids()? {
            let Some(backup) = self.earlier(id)? else { continue };
            let into = self.directory.join(format!("{id}-tree"));
            let goes_on = repository.index(&backup).and_then(|index| {
                let found = vanished::find(&index, &later, self.inside(), &into, target)?;
                self.restore(&index, found)?;
                later = index;
                // Otherwise what this backup lacks had been removed by that time, or was made later.
                Ok(id.time() > since && vanished::has_changed_a_directory(&later, since)?)
            });
            if target.or_skip(&into, goes_on)? == Some(false) {
                break;
            }
        }
        Ok(true)
    }

    /// The volume's backups from a time up to the restored one, newest first.
    fn backups_since(&self, time: DateTime<Utc>) -> Result<Vec<Summary>> {
        let mut backups = vec![self.backup.clone()];
        for id in self.earlier_ids()?.into_iter().take_while(|id| id.time() >= time) {
            backups.extend(self.earlier(id)?);
        }
        Ok(backups)
    }

    /// The backups at the volume's path that precede the restored one, newest first.
    fn earlier_ids(&self) -> Result<Vec<BackupId>> {
        let volume = self.plan.repository.volume(self.backup.origin.path.as_bytes());
        // A backup that has lost its manifest counts as damaged.
        let ids: BTreeSet<_> = volume.receipts()?.into_iter().chain(volume.backups()?).collect();
        Ok(ids.range(..self.backup.id).rev().copied().collect())
    }

    /// One of those, unless it is damaged or is of another volume.
    fn earlier(&self, id: BackupId) -> Result<Option<Summary>> {
        let volume = self.plan.repository.volume(self.backup.origin.path.as_bytes());
        let manifest = self.target.or_skip(&self.directory, volume.manifest(id))?;
        let summary = manifest.map(|Manifest { summary, .. }| summary);
        Ok(summary.filter(|it| it.origin.is_like(&self.backup.origin)))
    }

    /// The way from the volume's top to the restored path.
    fn inside(&self) -> &[Name] {
        self.plan.path.get(top(self.backup).len()..).unwrap_or_default()
    }

    /// Restores all that the last backup of a removed volume holds.
    fn last_tree(&mut self) -> Result<()> {
        let index = self.plan.repository.index(self.backup)?;
        let into = self.directory.join(format!("{}-tree", self.backup.id));
        self.restore(&index, tree::list(&index, &(InodeId::ROOT, into))?)
    }

    /// Restores files and whole directories, and makes the directories above them.
    fn restore(&mut self, index: &Index<'_>, listing: Listing) -> Result<()> {
        let paths = listing.files.iter().chain(&listing.directories);
        let above = paths.flat_map(|(_, path)| path.ancestors().skip(1));
        let above: BTreeSet<_> = above.filter(|it| it.starts_with(&self.directory)).collect();
        if above.is_empty() {
            return Ok(());
        }
        above.into_iter().try_for_each(|it| self.target.make_directory(it).map(drop))?;
        self.has_found = true;
        Tree::new(index, self.target, self.progress, &|_| Ok(())).restore(listing)
    }
}
