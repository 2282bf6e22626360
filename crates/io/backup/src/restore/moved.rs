//! Keeps a restore of several volumes from losing a file that was moved between them.
//!
//! A move between volumes is a copy and a removal. If the source was backed up after it, and the
//! destination before it, neither tree has the file. But each backup holds its volume's removals since
//! the last. Nothing tells a move from any other removal, so all those that came after another volume's
//! snapshot are restored, in a directory of their own. A volume that has been removed has lost every file.
//!
//! A site may be restored one volume at a time, so the volumes outside the restored path count too. Those above it
//! and the removed ones get no such restore of their own, so the other volumes' restores put what those have lost
//! at the top of the file system, where one copy serves them all.
//!
//! The backups lack some removals if they are older than the trash, if a shortage of space emptied it, or
//! if one of them has been pruned. The files are then also [looked for](vanished) in the earlier trees.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, TimeDelta, Utc};
use emberfs_types::{InodeId, Name, Removal, Timestamp, TrashMark};
use rustix::fs::Access;
use rustix::process::geteuid;

use super::plan::{attributes, top};
use super::removals::{Log, Parents};
use super::target::Target;
use super::temporary::Temporaries;
use super::tree::{self, Listing, Tree};
use super::{RestoreOptions, RestorePlan, is_left_by_restore, removals, vanished};
use crate::index::Index;
use crate::manifest::{BackupId, Manifest, SavedTrash, Summary, date, in_run};
use crate::{Error, Progress, Result, parallel};

pub(super) const PREFIX: &str = "EMBERFS-MAYBE-MOVED-";
pub(super) const REMOVED: &str = "EMBERFS-REMOVED-";

/// How far two primaries' clocks may differ, plus how long a write may stay on its node under a lease.
/// It also covers the time by which a backup without a trash is dated later than its snapshot.
pub const MARGIN: TimeDelta = TimeDelta::minutes(1);

/// What a restore has done about the files that one volume lost after another volume's backup.
#[derive(Debug)]
pub struct MaybeMoved {
    /// The volume.
    pub volume: String,
    /// Where the files are, if any were found. The path is relative to the target, unless it is outside that.
    pub directory: Option<PathBuf>,
    /// False if an earlier backup is damaged, so that some may be missing.
    pub is_whole: bool,
}

/// The volumes outside the restored path.
#[derive(Default)]
struct Outside {
    /// The backups from which they would be restored.
    backups: Vec<Summary>,
    /// The last backups of those that have been removed.
    removed: Vec<Summary>,
    /// Whether all could be found.
    knows_all: bool,
}

impl RestorePlan<'_> {
    /// Also returns the time after which a file that was moved may be missing, if there is one.
    ///
    /// Files that may have left the restored path are restored only in place. Elsewhere they count as missing.
    /// Each volume's directory for them goes to its top, unless all are to be `gathered_in` one place.
    pub(super) fn restore_maybe_moved(
        &self,
        target: &Target,
        gathered_in: Option<&Path>,
        options: RestoreOptions<'_>,
        progress: &Progress,
    ) -> Result<(Vec<MaybeMoved>, Option<DateTime<Utc>>)> {
        let (mut all, mut gaps) = (Vec::new(), Vec::new());
        let is_in_place = options.create_volumes.is_some();
        let Outside { backups: outside, removed: removed_outside, knows_all } = self.outside()?;
        // The backup of a volume that is not known may be of any age.
        gaps.extend((!knows_all).then_some(DateTime::UNIX_EPOCH));
        let restored = Snapshots::of(&self.backups);
        let site = Snapshots::of(self.backups.iter().chain(&outside));
        let removed = self.lately_removed(
            self.removed().iter().filter(|it| self.has_all_of(it)),
            &self.whole_path(),
        )?;
        let removed = removed.into_iter().map(|backup| (backup, true));
        for (backup, is_removed) in self.backups.iter().map(|it| (it, false)).chain(removed) {
            // The backups that were asked for are whole without these files.
            let target = &target.skipping_quietly()?;
            // No user could know the id in time to put a directory of that name in the backup.
            let place = if is_removed { PathBuf::new() } else { self.relative(&top(backup)) };
            let directory = &gathered_in.unwrap_or(&place).join(format!("{PREFIX}{}", backup.id));
            let search = |writes| Search {
                plan: self,
                backup,
                target,
                progress,
                directory,
                inside: self.path.get(top(backup).len()..).unwrap_or_default(),
                writes,
                has_found: false,
                needs: Room::default(),
            };
            let may_have_left = !outside.is_empty() && self.has_all_of(backup);
            let mut written = search(true);
            let snapshots = if may_have_left && is_in_place { &site } else { &restored };
            gaps.extend(written.run(snapshots, is_removed)?);
            if may_have_left && !is_in_place {
                gaps.extend(search(false).run(&site, is_removed)?);
            }
            all.extend(written.report());
        }
        let above = outside.iter().filter(|it| self.path.starts_with(&top(it)));
        let holder = self.holder().filter(|it| !self.has_all_of(it));
        let above = above.chain(holder).map(|it| (it, false));
        let removed = self.lately_removed(removed_outside.iter(), Path::new("/"))?;
        for (backup, is_removed) in above.chain(removed.into_iter().map(|it| (it, true))) {
            let mut search = Search {
                plan: self,
                backup,
                target: &target.skipping_quietly()?,
                progress,
                directory: Path::new(""),
                inside: &[],
                writes: false,
                has_found: false,
                needs: Room::default(),
            };
            let since = search.run(&restored, is_removed)?;
            // A backup is dated after those that exist below it, so this comparison needs no margin.
            let is_later = self.backups.iter().any(|it| it.id < backup.id);
            let gap = since.filter(|_| is_removed || is_later || search.has_found);
            let write = |top| search.write_at(top, options, &restored, is_removed);
            let written = match options.top.filter(|_| gap.is_some()) {
                // The root volume may be down, and must keep room for its own mail.
                Some(top) if options.is_own_cluster => {
                    let written = search.needs.is_spare_at(top).then(|| write(top));
                    unless_unreachable(written.unwrap_or(Ok(None)))?.flatten()
                }
                Some(top) => write(top)?,
                None => None,
            };
            let (report, gap) = written.unwrap_or((None, gap));
            all.extend(report);
            gaps.extend(gap);
        }
        Ok((all, gaps.into_iter().min()))
    }

    /// Restores all that the backups' trash has of the path since a time. `is_whole` is false for a volume
    /// whose backups lack some of that.
    pub(super) fn restore_removed(
        &self,
        target: &Target,
        since: DateTime<Utc>,
        progress: &Progress,
    ) -> Result<Vec<MaybeMoved>> {
        let restore = |backup: &Summary| {
            let directory = &self.relative(&top(backup)).join(format!("{REMOVED}{}", backup.id));
            let inside = self.path.get(top(backup).len()..).unwrap_or_default();
            let mut search = Search {
                plan: self,
                backup,
                target,
                progress,
                directory,
                inside,
                writes: true,
                has_found: false,
                needs: Room::default(),
            };
            let is_whole =
                search.trash(since - MARGIN, |_| Cutoff { mark: None, time: Some(since) })?;
            let directory = search.has_found.then(|| directory.clone());
            Ok(MaybeMoved { volume: backup.origin.path.clone(), directory, is_whole })
        };
        self.backups.iter().map(restore).collect()
    }

    fn has_all_of(&self, backup: &Summary) -> bool {
        top(backup).starts_with(&self.path)
    }

    /// If the path holds a whole volume, its cluster's other volumes.
    fn outside(&self) -> Result<Outside> {
        let whole = self.backups.iter().filter(|it| self.has_all_of(it));
        let clusters: BTreeSet<_> = whole.map(|it| &it.origin.cluster).collect();
        if self.path.is_empty() || clusters.is_empty() {
            return Ok(Outside { knows_all: true, ..Outside::default() });
        }
        // A volume that has been restored already may have later backups, from the new cluster.
        let of_same_cluster = |newest: Summary| {
            if clusters.contains(&newest.origin.cluster) {
                return Ok(Some(newest));
            }
            let volume = self.repository.volume(newest.origin.path.as_bytes());
            for id in volume.backups()?.into_iter().rev().filter(|&id| id < newest.id) {
                let summary = volume.manifest(id)?.summary;
                if clusters.contains(&summary.origin.cluster) {
                    return Ok(Some(summary));
                }
            }
            Ok(None)
        };
        let among = |all: &[Summary]| -> Result<Vec<_>> {
            let others = all.iter().filter(|it| {
                !self.has_all_of(it) && self.backups.iter().all(|own| own.id != it.id)
            });
            Ok(parallel::map(others.cloned(), of_same_cluster)?.into_iter().flatten().collect())
        };
        let found = self.repository.plan_restore(b"/", self.at).and_then(|site| {
            let (mut backups, mut removed) = (among(&site.backups)?, Vec::new());
            for backup in among(site.removed())? {
                // A volume that only a later cluster lacks may still be waiting for its restore.
                let is_removed = site.was_removed_by_its_cluster(&backup)?;
                if is_removed { &mut removed } else { &mut backups }.push(backup);
            }
            Ok(Outside { backups, removed, knows_all: site.doubts.is_empty() })
        });
        Ok(unless_unreachable(found)?.unwrap_or_default())
    }

    /// Of the last backups of removed volumes below `path`, those whose volumes may still have existed at the
    /// oldest snapshot.
    fn lately_removed<'a>(
        &self,
        removed: impl Iterator<Item = &'a Summary>,
        path: &Path,
    ) -> Result<Vec<&'a Summary>> {
        let has_peers = |it: &&Summary| {
            self.backups.iter().any(|other| other.origin.cluster == it.origin.cluster)
        };
        let mut removed: Vec<_> = removed.filter(has_peers).collect();
        let oldest = self.backups.iter().map(|it| it.id.time()).min();
        if !removed.is_empty()
            && let Some(then) = unless_unreachable(
                self.repository.plan_restore(path.as_os_str().as_bytes(), oldest),
            )?
        {
            removed.retain(|backup| then.removed().iter().all(|it| it.id != backup.id));
        }
        Ok(removed)
    }
}

/// The top of the file system, unless this user cannot have `directory` there.
fn shared_target(
    top: &Path,
    directory: &Path,
    options: RestoreOptions<'_>,
) -> Result<Option<Target>> {
    let is_anothers =
        top.join(directory).symlink_metadata().is_ok_and(|it| it.uid() != geteuid().as_raw());
    if is_anothers || rustix::fs::access(top, Access::READ_OK | Access::WRITE_OK).is_err() {
        return Ok(None);
    }
    let dir = File::open(top).map_err(Error::file(top))?.into();
    let options = RestoreOptions { overwrite: true, exact: false, ..options };
    let mut target =
        Target::new(top, dir, Temporaries::beside_others(), options)?.skipping_quietly()?;
    target.keep_complete_files();
    target.enter(Path::new(""))?;
    Ok(Some(target))
}

/// Trouble with backups that were not asked for must not fail a restore, unless the whole store has it.
pub fn unless_unreachable<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error @ Error::Storage { .. }) => Err(error),
        other => Ok(other.ok()),
    }
}

/// The backups of the volumes between which files may have moved.
struct Snapshots<'a> {
    by_age: Vec<&'a Summary>,
    runs: BTreeMap<u64, Vec<&'a Summary>>,
}

impl<'a> Snapshots<'a> {
    fn of(backups: impl IntoIterator<Item = &'a Summary>) -> Self {
        let (mut by_age, mut runs) = (Vec::from_iter(backups), BTreeMap::<_, Vec<_>>::new());
        by_age.sort_by_key(|backup| backup.as_of());
        for &backup in &by_age {
            runs.entry(backup.id.run()).or_default().push(backup);
        }
        Self { by_age, runs }
    }
}

/// The backups of the volumes to which one volume's files may have moved.
struct Others<'a> {
    own: &'a Summary,
    by_age: &'a [&'a Summary],
    runs: &'a BTreeMap<u64, Vec<&'a Summary>>,
}

impl Others<'_> {
    /// A time that by any node's clock precedes all the snapshots that are of none of these marks' runs.
    fn oldest(&self, marks: &[TrashMark]) -> Option<DateTime<Utc>> {
        let is_marked = |it: &Summary| marks.iter().any(|mark| in_run(mark.run, 0) == it.id.run());
        self.by_age
            .iter()
            .find(|it| it.id != self.own.id && !is_marked(it))
            .map(|it| it.as_of() - MARGIN)
    }

    fn cutoff(&self, mut marks: Vec<TrashMark>) -> Cutoff {
        let has_other = |run: &Vec<&Summary>| run.iter().any(|it| it.id != self.own.id);
        marks.retain(|mark| self.runs.get(&in_run(mark.run, 0)).is_some_and(has_other));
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
            || self.time.is_some_and(|time| time <= date(removal.time))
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
    directory: &'a Path,
    /// The way from the volume's top to the part that is searched.
    inside: &'a [Name],
    /// Otherwise it only finds out whether there is anything to restore.
    writes: bool,
    has_found: bool,
    /// What the files that it has not written would take, at most.
    needs: Room,
}

/// An amount of a volume's quota.
#[derive(Clone, Copy, Default)]
struct Room {
    bytes: u64,
    files: u64,
}

impl Room {
    const fn add(&mut self, bytes: u64, files: u64) {
        (self.bytes, self.files) =
            (self.bytes.saturating_add(bytes), self.files.saturating_add(files));
    }

    /// Whether this is at most a tenth of what is free in a directory's volume.
    fn is_spare_at(self, dir: &Path) -> bool {
        rustix::fs::statvfs(dir).is_ok_and(|free| {
            self.bytes <= free.f_bavail / 10 * free.f_frsize && self.files <= free.f_ffree / 10
        })
    }
}

/// What a search has done, and the time after which a moved file may still be missing.
type Written = (Option<MaybeMoved>, Option<DateTime<Utc>>);

impl Search<'_> {
    /// Repeats the search, and writes at the `top` of the file system, unless this user may not.
    fn write_at(
        &self,
        top: &Path,
        options: RestoreOptions<'_>,
        snapshots: &Snapshots<'_>,
        is_removed: bool,
    ) -> Result<Option<Written>> {
        let directory = &PathBuf::from(format!("{PREFIX}{}", self.backup.id));
        let Some(target) = &shared_target(top, directory, options)? else { return Ok(None) };
        let mut written = Search { target, directory, writes: true, has_found: false, ..*self };
        let gap = written.run(snapshots, is_removed)?;
        target.sync()?;
        let whole =
            |it: MaybeMoved| MaybeMoved { directory: it.directory.map(|it| top.join(it)), ..it };
        Ok(Some((written.report().map(whole), gap)))
    }

    fn report(&self) -> Option<MaybeMoved> {
        let (volume, is_whole) = (self.backup.origin.path.clone(), self.target.skipped() == 0);
        let directory = self.has_found.then(|| self.directory.into());
        (self.has_found || !is_whole).then_some(MaybeMoved { volume, directory, is_whole })
    }

    /// Returns the time after which a file that was moved to another of these volumes may be missing.
    fn run(
        &mut self,
        snapshots: &Snapshots<'_>,
        is_removed: bool,
    ) -> Result<Option<DateTime<Utc>>> {
        let (target, everything) = (self.target, Path::new(""));
        let others = Others { own: self.backup, by_age: &snapshots.by_age, runs: &snapshots.runs };
        let Some(oldest) = others.oldest(&[]) else { return Ok(None) };
        let is_complete =
            target.or_skip(everything, self.trash(oldest, |marks| others.cutoff(marks)))?;
        if is_removed && self.writes {
            target.or_skip(everything, self.last_tree())?;
        } else if is_removed {
            self.needs.add(self.backup.bytes, self.backup.files);
        }
        let has_gap = is_complete != Some(true)
            && self.backup.id.time() > oldest
            && target.or_skip(everything, self.earlier_trees(oldest))? != Some(false);
        let leaves_out = self.has_found && !self.writes;
        Ok((is_removed || has_gap || leaves_out).then_some(oldest))
    }

    /// Restores the removals after a cutoff, which is no earlier than `oldest`, and may depend on the backups'
    /// marks. Returns whether the backups had them all.
    fn trash(
        &mut self,
        oldest: DateTime<Utc>,
        cutoff: impl FnOnce(Vec<TrashMark>) -> Cutoff,
    ) -> Result<bool> {
        let backups = self.backups_since(oldest)?;
        let saved = || backups.iter().filter_map(|it| Some((it, it.addenda.trash.as_ref()?)));
        let cutoff = cutoff(saved().filter_map(|(_, trash)| trash.mark).collect());
        let inside = super::join(Path::new(""), self.inside);
        let (earlier_ids, mut restored_tree, mut is_whole) = (self.earlier_ids()?, None, true);
        for (backup, trash) in saved().filter(|(_, trash)| !trash.span.is_empty()) {
            let (target, progress) = (self.target, self.progress);
            let into = &self.directory.join(backup.id.to_string());
            let restored = self.plan.repository.index(backup).and_then(|index| {
                let is_wanted = |it: &_| cutoff.precedes(it) && !is_left_by_restore(it);
                let log = Log::read(&index, trash, is_wanted)?;
                // A directory may have been renamed into the path since, or out of it just before.
                let mut before = Parents::default();
                if !log.is_empty() && !self.inside.is_empty() {
                    if restored_tree.is_none() {
                        restored_tree = self.directories_in(self.backup.id)?;
                    }
                    let earlier = earlier_ids.iter().find(|&&id| id < backup.id);
                    let found = earlier.map(|&id| self.directories_in(id)).transpose()?;
                    is_whole &= restored_tree.is_some() && !matches!(found, Some(None));
                    before = found.flatten().unwrap_or_default();
                }
                let others: Vec<_> = restored_tree.iter().chain([&before]).collect();
                let (erased, top) =
                    (self.plan.repository.erased_from(backup)?, Path::new(&backup.origin.path));
                let (mut found, has_every_way) = log.select(&inside, &others, |path, it| {
                    erased.covers_removal(top.join(path).as_os_str().as_bytes(), it.time)
                });
                is_whole &= has_every_way;
                // Otherwise a file that the backup lacks may have been damaged, and not erased.
                if backup.unreadable_bytes == 0 {
                    found = removals::without_erased(&index, found)?;
                }
                self.has_found |= !found.is_empty();
                if found.is_empty() || !self.writes {
                    let sizes = parallel::map(&found, |it| attributes(&index, it.1.inode))?;
                    sizes.into_iter().flatten().for_each(|it| self.needs.add(it.size, 1));
                    return Ok(());
                }
                target.make_directory(self.directory)?;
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
        Ok(is_whole && unbroken.is_some_and(|trash| cutoff.follows(trash.since)))
    }

    /// The directories that one of the volume's backups has around the searched part, unless it is damaged.
    fn directories_in(&self, id: BackupId) -> Result<Option<Parents>> {
        let volume = self.plan.repository.volume(self.backup.origin.path.as_bytes());
        unless_unreachable(volume.manifest(id).and_then(|Manifest { summary, runs, .. }| {
            if !summary.origin.is_like(&self.backup.origin) {
                return Ok(Parents::default());
            }
            Parents::around(&Index::for_lookups(volume.clone(), runs), self.inside)
        }))
    }

    /// Restores what each backup has and the next lacks, back to the last one before `since`. Returns
    /// false if the volume has removed no name since then.
    fn earlier_trees(&mut self, since: DateTime<Utc>) -> Result<bool> {
        let (repository, target) = (self.plan.repository, self.target);
        let mut later = repository.index(self.backup)?;
        if !vanished::has_changed_a_directory(&later, since)? {
            return Ok(false);
        }
        if !self.writes {
            for id in self.earlier_ids()? {
                self.earlier(id)?.inspect(|it| self.needs.add(it.bytes, it.files));
                if id.time() <= since {
                    break;
                }
            }
            return Ok(true);
        }
        for id in self.earlier_ids()? {
            let Some(backup) = self.earlier(id)? else { continue };
            let into = self.directory.join(format!("{id}-tree"));
            let goes_on = repository.index(&backup).and_then(|index| {
                let found = vanished::find(&index, &later, self.inside, &into, target)?;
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
        let manifest = self.target.or_skip(self.directory, volume.manifest(id))?;
        let summary = manifest.map(|Manifest { summary, .. }| summary);
        Ok(summary.filter(|it| it.origin.is_like(&self.backup.origin)))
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
        let above: BTreeSet<_> = above.filter(|it| it.starts_with(self.directory)).collect();
        if above.is_empty() {
            return Ok(());
        }
        above.into_iter().try_for_each(|it| self.target.make_directory(it).map(drop))?;
        self.has_found = true;
        Tree::new(index, self.target, self.progress, &|_| Ok(()))
            .without_leftovers()
            .restore(listing)
    }
}
