//! Keeps one volume of a standby equal to its newest backup, as [the planner](RestorePlan) chooses that.
//!
//! A step goes by the difference of two backups, or else compares every file as `--exact` does. It records
//! its [`Stage`] before its first change, and that it is over only once all is durable. So the volume is a whole
//! backup, or its [`Applied`] says that it is not. While its files change, a directory at its top says so too.
//!
//! Nobody else changes the volume meanwhile. The volumes directly inside it are made and removed here, and filled by
//! their own followers.

mod apply;
mod diff;
mod gaps;
mod names;
mod route;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::{InodeId, Kind, Ownership, Version};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use super::contents::download_xattrs;
use super::exact::Exact;
use super::plan::{attributes, resolve, top};
use super::target::Target;
use super::temporary::Temporaries;
use super::tree::{self, Taken, Tree};
use super::{RestoreOptions, RestorePlan, finish_directories, join};
use crate::crypto::{self, Hash};
use crate::index::Index;
use crate::manifest::{BackupId, Summary, VolumeSettings};
use crate::{Error, Progress, Repository, Result, sets};
use route::Route;

pub use super::walk::first_file;
pub use gaps::Damage;
pub(super) use gaps::Gaps;

/// How the name of a volume's *marker* begins. It is a directory, and holds what is being added, moved or removed.
pub const INCOMPLETE: &str = "EMBERFS-STANDBY-INCOMPLETE-";

/// What a volume holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Applied {
    /// What it held when it was last whole.
    pub whole: Option<Edition>,
    /// The step that has begun since.
    pub step: Option<(Edition, Stage)>,
    /// Whether it may have files that are in no backup. The next step sets those aside.
    pub has_own_files: bool,
    /// Whether it has such files, or has set them aside. Those then stay, and so does the volume.
    pub keeps_files: bool,
    /// Whether it lacks directories that lie too deep for a restore. Until those have gone, a step that moves a directory compares.
    pub lacks_deep_directories: bool,
    /// What its backup lacks. Those files are missing, or as an earlier backup had them. Since version 6.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub damage: Option<Damage>,
}

impl Applied {
    /// The step that has begun to change the volume's files, if one has.
    pub fn unfinished(&self) -> Option<(Edition, Stage)> {
        self.step.filter(|&(_, stage)| stage != Stage::Fetching)
    }

    /// Whether a volume inside this one is still to be made.
    pub fn lacks_volumes(&self) -> bool {
        self.step.is_none() && self.whole.is_some_and(|it| it.inner.is_none())
    }
}

/// A state of a volume, as the repository describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Edition {
    /// A volume that has no backup only gets the volumes inside it.
    pub backup: Option<BackupId>,
    /// How many erasures the repository has of the volume. They are never deleted.
    erasures: usize,
    /// Of the paths of the volumes directly inside it, once those exist.
    inner: Option<Hash>,
    /// Whether the backup has files in the place of one of those, which then have other names here.
    displaces: bool,
}

/// How far a step has come. Each stage can be repeated from its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It downloads into the marker, and has changed no file. So a repository that fails leaves the old backup whole.
    Fetching,
    /// It removes the names that only the old backup has.
    TakingApart,
    /// It adds those that only the new one has, and changes files in place.
    PuttingTogether,
    /// Nothing is known of the volume's files.
    Comparing,
}

/// What a follower needs of its cluster. Paths are relative to the volume's top.
pub trait Cluster {
    /// Stores this durably, unless another follower has taken over.
    fn record(&mut self, applied: &Applied) -> Result<()>;
    /// The volumes directly inside this one.
    fn inner_volumes(&mut self) -> Result<BTreeSet<PathBuf>>;
    /// The last backup that one of those has been given, or `with_inner` any that is inside it.
    fn last_backup(&mut self, volume: &Path, with_inner: bool) -> Result<Option<BackupId>>;
    /// Removes one of those, with all that is in it.
    fn remove_volume(&mut self, volume: &Path) -> Result<()>;
    /// Makes each of these empty directories a volume of the standby, unless it is one. Returns false, and makes
    /// none, if too few nodes are up.
    fn create_volumes(&mut self, volumes: &BTreeSet<PathBuf>) -> Result<bool>;
    /// Has the disks drop the bytes of all that has been removed, because these paths or others have been erased.
    fn note_erasures(&mut self, paths: &[PathBuf]) -> Result<()>;
    /// Gives the volume its quota and the retention of its trash.
    fn configure(&mut self, settings: VolumeSettings) -> Result<()>;
    /// Is told why a step by the difference has failed, so that every file will be compared.
    fn note_setback(&mut self, error: &Error);
    /// Is told of a path that has been left as it was, because the backup lacks its data.
    fn note_damage(&mut self, path: &Path);
    /// Is told of a directory that cannot be given this owner and mode, because it leads to a volume.
    fn note_fixed(&mut self, dir: &Path, wanted: Ownership) -> Result<()>;
}

/// The follower of one volume.
#[derive(Clone, Copy)]
pub struct Follower<'a> {
    /// Where the backups are.
    pub repository: &'a Repository,
    /// The volume's top directory in the file system.
    pub path: &'a str,
    /// The same on this machine.
    pub into: &'a Path,
    /// The marker's name. No user may have known it in time to put it in a backup.
    pub marker: &'a Path,
    /// A local directory for a cache, which may be lost at any time.
    pub cache: &'a Path,
    /// The node's `lock_files`. A lock would end with the follower, so none is made.
    pub lock_files: &'a [String],
    /// The cluster's version. Release 0.6 would take a volume that lacks damaged files for whole, and never fetch them.
    pub version: Version,
}

/// What the volume is to hold.
struct Goal<'a> {
    plan: Option<RestorePlan<'a>>,
    backup: Option<Summary>,
    /// The volumes directly inside it.
    inner: BTreeSet<PathBuf>,
    /// Whether it is known to have no others.
    is_inner_complete: bool,
    /// Whether the operator has named a time, and so may want to go back.
    is_dated: bool,
    /// The volumes whose backups no longer count.
    removed: BTreeSet<PathBuf>,
    edition: Edition,
}

impl<'a> Follower<'a> {
    /// A number that changes when there is likely to be something to apply. It costs two listings.
    pub fn news(&self) -> Result<Hash> {
        let (storage, prefix) =
            (&self.repository.storage, self.repository.prefix(self.path.as_bytes()));
        let own = self.repository.volume(self.path.as_bytes()).prefix;
        let listed = [
            storage.list(&format!("manifests{prefix}"))?,
            storage.list(&format!("erasures{own}"))?,
        ];
        let names: BTreeSet<_> = listed.into_iter().flatten().map(|it| it.name).collect();
        Ok(crypto::hash(String::from_iter(names).as_bytes()))
    }

    /// Makes the volume equal to its newest backup, or to the last one up to a time.
    pub fn catch_up(
        &self,
        mut applied: Applied,
        at: Option<DateTime<Utc>>,
        cluster: &mut dyn Cluster,
    ) -> Result<()> {
        let goal = self.goal(at)?;
        if applied.step.is_none() && applied.whole == Some(goal.edition) && at.is_none() {
            return Ok(());
        }
        // The standby may have the only copy of what the repository has lost.
        if let Some(last) = applied.whole.and_then(|it| it.backup)
            && goal.edition.backup.is_none_or(|it| it < last && at.is_none())
        {
            return Err(Error::Refused(format!(
                "the repository no longer has the backup {last}, or a later one. Unless the volume is being \
                 removed, take a backup, or promote with --as-is"
            )));
        }
        if self.version < Version::V6
            && let Some(backup) = goal.backup.as_ref().filter(|it| it.unreadable_bytes > 0)
        {
            return Err(Error::Refused(format!(
                "the backup {} lacks data that was damaged on every copy. To apply the rest, run `emberfs finalize`",
                backup.id
            )));
        }
        let existing = self.remove_volumes(&goal, &mut applied, cluster)?;
        let mut step = Step { follower: *self, goal: &goal, existing, applied, cluster };
        if let Some((begun, Stage::TakingApart | Stage::PuttingTogether)) = step.applied.step {
            step.or_compare_next(|step| step.by_difference(begun))?;
        }
        let is_done = step.applied.step.is_none() && step.applied.whole == Some(goal.edition);
        if !is_done && step.applied.unfinished().is_none() {
            step.or_compare_next(|step| step.by_difference(goal.edition))?;
        }
        if step.applied.step.is_some() { step.by_comparison() } else { Ok(()) }
    }

    fn goal(&self, at: Option<DateTime<Utc>>) -> Result<Goal<'a>> {
        // They are counted first, so that none is taken for applied too early.
        let erasures = self.repository.volume(self.path.as_bytes()).erasure_count()?;
        let plan = self.repository.plan_standby(self.path, at)?;
        let backups = plan.iter().flat_map(|it| &it.backups);
        let backup = backups.into_iter().find(|it| it.origin.path == self.path).cloned();
        let doubt = plan.as_ref().and_then(|it| it.doubts.first());
        if let (None, Some(doubt)) = (&backup, doubt) {
            return Err(Error::Refused(doubt.clone()));
        }
        let below = |path: &Path| Some(path.strip_prefix(self.path).ok()?.to_owned());
        let mut inner = BTreeSet::<PathBuf>::new();
        for path in plan.iter().flat_map(RestorePlan::volumes).filter_map(|it| below(&it)) {
            if path != Path::new("") && inner.last().is_none_or(|last| !path.starts_with(last)) {
                inner.insert(path);
            }
        }
        let removed = plan.iter().flat_map(RestorePlan::removed);
        let removed = removed.filter_map(|it| below(it.origin.path.as_ref())).collect();
        let mut displaces = false;
        if let Some(backup) = backup.as_ref().filter(|_| !inner.is_empty()) {
            let index = self.repository.index(backup)?;
            for path in &inner {
                displaces |= !has_room_for_volume(&index, path)?;
            }
        }
        let paths = inner.iter().map(|it| it.as_os_str().as_bytes()).collect::<Vec<_>>().join(&0);
        let (id, hash) = (backup.as_ref().map(|it| it.id), Some(crypto::hash(&paths)));
        Ok(Goal {
            is_inner_complete: doubt.is_none()
                && backup.as_ref().is_some_and(|it| it.addenda.set.is_some()),
            edition: Edition { backup: id, erasures, inner: hash, displaces },
            is_dated: at.is_some(),
            plan,
            backup,
            inner,
            removed,
        })
    }

    /// Returns the volumes that are left directly inside this one.
    fn remove_volumes(
        &self,
        goal: &Goal<'_>,
        applied: &mut Applied,
        cluster: &mut dyn Cluster,
    ) -> Result<BTreeSet<PathBuf>> {
        let mut existing = cluster.inner_volumes()?;
        let remade = self.remade_directories(applied.whole, goal, &existing)?;
        for path in existing.clone() {
            let is_remade = path.ancestors().any(|it| remade.contains(it));
            let is_wanted = goal.inner.contains(&path) && !is_remade;
            if is_wanted && !goal.removed.contains(&path) {
                continue;
            }
            let is_gone = match cluster.last_backup(&path, !is_wanted)? {
                None => !is_wanted && goal.plan.is_some(),
                // This step will make it again, or a volume that has been found around it will.
                Some(last) if !is_wanted && path.ancestors().any(|it| goal.inner.contains(it)) => {
                    goal.is_dated
                        || goal.plan.iter().flat_map(|it| &it.backups).any(|it| it.id == last)
                        || goal.edition.backup > Some(last)
                }
                // Only a later backup shows a removal. An earlier one shows that the repository has gone back.
                Some(last) => {
                    (goal.is_inner_complete || goal.removed.contains(&path))
                        && (goal.is_dated || goal.edition.backup > Some(last))
                }
            };
            if !is_gone {
                continue;
            }
            // The way to it stays behind, and only a backup that had the volume knows that way.
            let stage = match applied.unfinished() {
                None if self.had_volume(applied.whole, &path)? => Stage::Fetching,
                _ => Stage::Comparing,
            };
            applied.step = Some((goal.edition, stage));
            cluster.record(applied)?;
            cluster.remove_volume(&path)?;
            existing.remove(&path);
        }
        Ok(existing)
    }

    /// The directories that led to one of these volumes in the old backup, and have another owner or mode in the goal's.
    /// No such directory can change, so every volume below it has been removed in between.
    fn remade_directories(
        &self,
        old: Option<Edition>,
        goal: &Goal<'_>,
        volumes: &BTreeSet<PathBuf>,
    ) -> Result<BTreeSet<PathBuf>> {
        let is_above = |dir: &&Path| *dir != Path::new("");
        let above = volumes.iter().flat_map(|it| it.ancestors().skip(1).filter(is_above));
        let above: BTreeSet<_> = above.collect();
        let ids = old.and_then(|it| it.backup).zip(goal.edition.backup);
        let Some(ids) = ids.filter(|(old, new)| old != new && !above.is_empty()) else {
            return Ok(BTreeSet::new());
        };
        let volume = self.repository.volume(self.path.as_bytes());
        let find = || -> Result<_> {
            let (before, after) = (volume.manifest(ids.0)?, volume.manifest(ids.1)?);
            let mut remade = BTreeSet::new();
            if !before.summary.origin.is_like(&after.summary.origin) {
                return Ok(remade);
            }
            let indexes = [before, after].map(|it| Index::for_lookups(volume.clone(), it.runs));
            for dir in above {
                let ownership = |index| -> Result<_> {
                    let found = resolve(index, &names_in(dir))?.and_then(|it| it.1);
                    Ok(found.map(|it| (it.uid, it.gid, it.mode)))
                };
                if ownership(&indexes[0])?.zip(ownership(&indexes[1])?).is_none_or(|(a, b)| a == b)
                {
                    continue;
                }
                for path in volumes.iter().filter(|it| it.starts_with(dir)) {
                    remade.extend(self.had_volume(old, path)?.then(|| dir.to_owned()));
                }
            }
            Ok(remade)
        };
        find().or_else(|error| if apply::is_lasting(&error) { Ok([].into()) } else { Err(error) })
    }

    fn had_volume(&self, edition: Option<Edition>, path: &Path) -> Result<bool> {
        let Some(id) = edition.and_then(|it| it.backup) else { return Ok(false) };
        let volume = self.repository.volume(self.path.as_bytes());
        let found = volume.manifest(id).and_then(|manifest| {
            resolve(&Index::for_lookups(volume, manifest.runs), &names_in(path))
        });
        match found {
            Err(error) if apply::is_lasting(&error) => Ok(false),
            found => Ok(found?.and_then(|it| it.1).is_some_and(|it| it.is_mount_point())),
        }
    }

    /// As [`Self::target`], once the volume has a marker with nothing in it.
    fn empty_marker(&self, discards: bool) -> Result<Target> {
        let target = self.target(discards)?;
        for name in target.names_in(self.marker).map_err(target.error(self.marker))? {
            apply::remove_tree(&target, &self.marker.join(name))?;
        }
        self.target(discards)
    }

    /// The volume, with its marker. Whatever is in the way goes there, or else is kept for the operator.
    fn target(&self, discards: bool) -> Result<Target> {
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let dir =
            rustix::fs::open(self.into, flags, Mode::empty()).map_err(Error::file(self.into))?;
        let options = RestoreOptions {
            exact: true,
            lock_files: self.lock_files,
            ..RestoreOptions::default()
        };
        let mut target = Target::new(self.into, dir, Temporaries::of("standby"), options)?;
        if discards {
            target.exact = Some(Exact::of_standby(self.marker.display().to_string()).into());
        }
        target.resume();
        target.make_top(self.marker)?;
        target.enter(Path::new("")).map(|()| target)
    }
}

/// One call of [`Follower::catch_up`] that has something to do.
struct Step<'a> {
    follower: Follower<'a>,
    goal: &'a Goal<'a>,
    /// The volumes directly inside this one. Their tops are their own followers' business.
    existing: BTreeSet<PathBuf>,
    applied: Applied,
    cluster: &'a mut dyn Cluster,
}

impl Step<'_> {
    fn enter(&mut self, edition: Edition, stage: Stage) -> Result<()> {
        self.applied.step = Some((edition, stage));
        self.cluster.record(&self.applied)
    }

    /// Leaves the volume to a comparison if `attempt` declines, or fails for a reason that would not pass.
    fn or_compare_next(&mut self, attempt: impl FnOnce(&mut Self) -> Result<bool>) -> Result<()> {
        match attempt(self) {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(error) if apply::is_lasting(&error) => self.cluster.note_setback(&error),
            Err(error) => return Err(error),
        }
        self.applied.step = Some((self.goal.edition, Stage::Comparing));
        Ok(())
    }

    /// Returns false, and changes nothing, if the two backups do not show how to get from one to the other.
    fn by_difference(&mut self, to: Edition) -> Result<bool> {
        let Applied { whole, has_own_files, lacks_deep_directories, damage, .. } = self.applied;
        let differs = has_own_files || damage == Some(Damage::Metadata);
        let Some(from) = whole.filter(|_| !differs) else { return Ok(false) };
        let (Some(old), Some(new)) = (from.backup, to.backup) else { return Ok(false) };
        if from.displaces || to.displaces || to.erasures != self.goal.edition.erasures {
            return Ok(false);
        }
        let route = Route::find(&self.follower, old, new, &self.existing, lacks_deep_directories)?;
        let Some(mut route) = route else { return Ok(false) };
        let (follower, marker) = (self.follower, self.follower.marker);
        let gaps = || (route.new.unreadable_bytes > 0).then(|| Gaps::new(Damage::Contents));
        let (unfetched, gaps) = (gaps(), gaps());
        if self.applied.unfinished().is_none() {
            self.enter(to, Stage::Fetching)?;
            let mut target = follower.empty_marker(true)?;
            target.gaps = unfetched;
            // A comparison would meet the same damage, and could not stop half-way.
            apply::fetch(&target, marker, &mut route).map_err(|error| {
                if error.is_unusable() {
                    Error::Refused(format!("the backup {new} cannot be applied: {error}"))
                } else {
                    error
                }
            })?;
            target.sync()?;
            self.enter(to, Stage::TakingApart)?;
        }
        if self.applied.step == Some((to, Stage::TakingApart)) {
            let target = follower.target(true)?;
            apply::take_apart(&target, marker, &route)?;
            target.sync()?;
            self.enter(to, Stage::PuttingTogether)?;
        }
        // Directories have been moved, so none of those that were open may be used again.
        let mut target = follower.target(true)?;
        target.gaps = gaps;
        if lacks_deep_directories {
            target.note_doubt(Path::new(""));
        }
        apply::put_together(&target, marker, &route)?;
        self.finish(&target, to, Some((&route.new, &route.index)), &route.erased)?;
        Ok(true)
    }

    fn by_comparison(&mut self) -> Result<()> {
        let (follower, goal, to) = (self.follower, self.goal, self.goal.edition);
        let index = goal.backup.as_ref().map(|it| follower.repository.index(it)).transpose()?;
        self.enter(to, Stage::Comparing)?;
        let mut target = follower.empty_marker(!self.applied.has_own_files)?;
        if let Some((backup, index)) = goal.backup.as_ref().zip(index.as_ref()) {
            target.gaps = (backup.unreadable_bytes > 0).then(|| Gaps::new(Damage::Metadata));
            let listing = tree::list(index, &(InodeId::ROOT, PathBuf::new()))?;
            listing.expect_whole(&target, Path::new(""))?;
            listing.attributes.map_or(Ok(()), |it| target.restrict(Path::new(""), &it))?;
            let mut spared = self.existing.clone();
            spared.insert(follower.marker.into());
            if self.applied.keeps_files {
                let saved = listing.directories.iter().map(|it| it.1.clone()).collect();
                spared.extend(&set_aside_in(&target)? - &saved);
            }
            let (tops, displaced) = (&goal.inner | &self.existing, RefCell::default());
            Tree::new(index, &target, &Progress::default(), &|_| Ok(()))
                .beside(Taken { tops: &tops, backup: backup.id, displaced: &displaced })
                .alone_in(Path::new(""), &spared)
                .in_standby()
                .restore(listing)?;
        }
        self.finish(&target, to, goal.backup.as_ref().zip(index.as_ref()), &[])
    }

    /// Does all that comes after the files, and records that the volume is whole.
    fn finish(
        &mut self,
        target: &Target,
        to: Edition,
        backup: Option<(&Summary, &Index<'_>)>,
        erased: &[PathBuf],
    ) -> Result<()> {
        let (goal, top) = (self.goal, Path::new(""));
        let missing =
            if to == goal.edition { &goal.inner - &self.existing } else { BTreeSet::new() };
        let above = goal.plan.as_ref().filter(|_| !missing.is_empty());
        let mut above =
            above.map(RestorePlan::directories_above_volumes).transpose()?.unwrap_or_default();
        above.retain(|dir, _| missing.iter().any(|it| it.starts_with(dir) && it != dir));
        for path in &missing {
            let way = path.ancestors().skip(1).filter(|&it| it != top).collect::<Vec<_>>();
            way.into_iter().rev().try_for_each(|dir| target.make_directory(dir).map(drop))?;
            apply::clear_for_volume(target, path)?;
            // A volume that has no backup keeps the owner and mode of its mount point.
            let held = backup.map(|(_, index)| resolve(index, &names_in(path))).transpose()?;
            if let Some((_, Some(kept))) = held.flatten().filter(|_| apply::is_open(target, path)) {
                above.insert(path.clone(), (kept, emberfs_types::Xattrs::default()));
            }
        }
        target.sync()?;
        apply::remove_tree(target, self.follower.marker)?;
        if let Some((_, index)) = backup
            && let Some(kept) = attributes(index, InodeId::ROOT)?
        {
            let times = above.get(top).map_or(kept, |it| it.0);
            let kept = crate::Attributes { atime: times.atime, mtime: times.mtime, ..kept };
            let xattrs = target.or_skip(top, download_xattrs(index, InodeId::ROOT, &kept))?;
            above.extend(xattrs.map(|it| (top.into(), (kept, it))));
        }
        finish_directories(target, &above)?;
        target.sync()?;
        for dir in target.unchangeable() {
            let held = backup.map(|(_, index)| resolve(index, &names_in(&dir))).transpose()?;
            if let Some(it) = held.flatten().and_then(|it| it.1).or(above.get(&dir).map(|it| it.0))
            {
                let wanted = Ownership { uid: it.uid, gid: it.gid, mode: it.mode as u16 & 0o7777 };
                self.cluster.note_fixed(&dir, wanted)?;
            }
        }
        let mut has_volumes = to == goal.edition;
        if has_volumes
            && self.applied.whole.is_none_or(|it| it.inner != to.inner || !missing.is_empty())
        {
            has_volumes = self.cluster.create_volumes(&goal.inner)?;
            self.existing.extend(missing.into_iter().filter(|_| has_volumes));
        }
        if let Some(settings) = backup.and_then(|(it, _)| it.addenda.settings) {
            self.cluster.configure(settings)?;
        }
        if to.erasures > self.applied.whole.map_or(0, |it| it.erasures) {
            self.cluster.note_erasures(erased)?;
        }
        target.gaps.iter().flat_map(Gaps::paths).for_each(|it| self.cluster.note_damage(&it));
        let damage = target.gaps.as_ref().map(Gaps::damage);
        // A file of its own may be in a damaged one's place, or in a directory that has lost names.
        let has_own_files = self.applied.has_own_files && (backup.is_none() || damage.is_some());
        self.applied = Applied {
            whole: Some(Edition { inner: to.inner.filter(|_| has_volumes), ..to }),
            step: None,
            has_own_files,
            keeps_files: has_own_files
                || (self.applied.keeps_files && !set_aside_in(target)?.is_empty()),
            lacks_deep_directories: !target.doubted().is_empty(),
            damage,
        };
        self.cluster.record(&self.applied)
    }
}

impl Repository {
    /// A name that only copies of this repository have.
    pub fn id(&self) -> String {
        self.key.pseudonym(b"/id")
    }

    /// As [`Self::plan_restore`], unless no volume at or below the path has had a backup by that time.
    pub fn plan_standby(
        &self,
        path: &str,
        at: Option<DateTime<Utc>>,
    ) -> Result<Option<RestorePlan<'_>>> {
        let path = path.as_bytes();
        let mut ids = self.volumes_below(path)?.into_iter().flat_map(|(_, ids)| ids);
        if !ids.any(|id| at.is_none_or(|at| id.time() <= at)) && self.lost_backups(path)?.is_empty()
        {
            return Ok(None);
        }
        self.plan_restore(path, at).map(Some)
    }
}

impl RestorePlan<'_> {
    /// The tops of the volumes at or below the path, with and without backups.
    pub fn volumes(&self) -> BTreeSet<PathBuf> {
        let tops = self.backups.iter().map(top).chain(self.unsaved.iter().cloned());
        // One that has been removed and made again may have only its predecessor's backups.
        let members = sets::members(&self.backups);
        let tops = tops.chain(members.iter().map(|it| names_in(it.path.as_ref())));
        tops.filter(|it| it.starts_with(&self.path)).map(|it| join(Path::new("/"), &it)).collect()
    }

    /// Restores only the files that may have been moved between the plan's volumes, and so are in no volume's backup.
    /// Each volume that has any gets a directory in `into`.
    pub fn restore_only_maybe_moved(&self, into: &Path) -> Result<super::Restored> {
        let (dir, top) = (std::fs::File::open(into).map_err(Error::file(into))?, Path::new(""));
        let options = RestoreOptions { overwrite: true, ..RestoreOptions::default() };
        let target = Target::new(into, dir.into(), Temporaries::beside_others(), options)?;
        target.enter(top)?;
        let (maybe_moved, moves_may_be_missing_since) =
            self.restore_maybe_moved(&target, Some(top), options, &Progress::default())?;
        target.sync()?;
        Ok(super::Restored { maybe_moved, moves_may_be_missing_since, ..Default::default() })
    }
}

/// The directories at a volume's top that have what has been set aside.
fn set_aside_in(target: &Target) -> Result<BTreeSet<PathBuf>> {
    let names = target.names_in(Path::new("")).map_err(target.error(Path::new("")))?.into_iter();
    Ok(names
        .filter(|it| it.as_bytes().starts_with(crate::SET_ASIDE.as_bytes()))
        .map(PathBuf::from)
        .collect())
}

fn names_in(path: &Path) -> Vec<emberfs_types::Name> {
    super::plan::names(path.as_os_str().as_bytes()).unwrap_or_default()
}

/// Whether a backup has only directories on the way to a path, and nothing inside it.
fn has_room_for_volume(index: &Index<'_>, path: &Path) -> Result<bool> {
    let names = names_in(path);
    for end in (1..=names.len()).rev() {
        if let Some((_, Some(found))) = resolve(index, &names[..end])? {
            return Ok(found.is(Kind::Directory) && (end < names.len() || found.size == 0));
        }
    }
    Ok(true)
}
