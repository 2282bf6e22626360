//! Keeps one volume of a standby equal to its newest backup, as [the planner](RestorePlan) chooses that.
//!
//! A step goes by the difference of two backups, or else compares every file as `--exact` does. It records
//! its [`Stage`] before its first change, and that it is over only once all is durable. So the volume is a whole
//! backup, or its [`Applied`] says that it is not. While its files change, a directory at its top says so too.
//!
//! No step removes a name before it has the bytes that are to take its place, since the repository may be damaged, and
//! may die with its region.
//!
//! Nobody else changes the volume meanwhile. The volumes directly inside it are made and removed here, and filled by
//! their own followers.

mod apply;
mod diff;
mod erasures;
mod gaps;
mod names;
mod route;
#[cfg(test)]
mod tests;
mod volumes;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::{InodeId, Ownership, Version};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};

use super::contents::download_xattrs;
use super::exact::Exact;
use super::plan::{attributes, resolve, top};
use super::target::Target;
use super::temporary::Temporaries;
use super::tree::{self, Pass, Taken, Tree};
use super::{RestoreOptions, RestorePlan, finish_directories, join};
use crate::crypto::{self, Hash};
use crate::index::Index;
use crate::manifest::{BackupId, Summary, VolumeSettings};
use crate::{Error, Progress, Repository, Result, sets};
use route::Route;

pub use super::walk::first_file;
pub use erasures::Erasures;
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
    /// Whether it may have files that the followed cluster has never had. Each step then sets aside what it replaces.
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
    /// Whether the backup has files in the place of one of those, which then have other names here, or lacks the
    /// way to a removed one, which is still here.
    pub displaces: bool,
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
    /// The last backups that one of those and the volumes inside it have been given, by their whole paths.
    fn last_backups(&mut self, volume: &Path) -> Result<BTreeMap<PathBuf, BackupId>>;
    /// Those that have been removed, but whose way cannot change until every node has heard of that.
    fn unreleased_volumes(&mut self) -> Result<BTreeSet<PathBuf>>;
    /// Removes one of those, with all that is in it.
    fn remove_volume(&mut self, volume: &Path) -> Result<()>;
    /// Makes each of these empty directories a volume of the standby, unless it is one. Returns false, and makes
    /// none, if too few nodes are up.
    fn create_volumes(&mut self, volumes: &BTreeSet<PathBuf>) -> Result<bool>;
    /// Has the disks drop the bytes of all that has been removed, because these paths or others have been erased.
    fn note_erasures(&mut self, paths: &[PathBuf]) -> Result<()>;
    /// Destroys what these cover in the trash, and among the files that have been set aside.
    fn erase_leftovers(&mut self, erasures: &Erasures<'_>) -> Result<()>;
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
    /// The standby's own name in backups.
    pub cluster: &'a str,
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
    /// Whether it has no backup because its whole path has been erased.
    is_erased: bool,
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
        let mut goal = self.goal(at)?;
        if applied.step.is_none() && applied.whole == Some(goal.edition) && at.is_none() {
            return Ok(());
        }
        // Only the directories that the step will remove lead to the trash's files.
        if goal.edition.erasures > applied.whole.map_or(0, |it| it.erasures) {
            cluster.erase_leftovers(&Erasures::of(self)?)?;
        }
        // The standby may have the only copy of what the repository has lost.
        if let Some(last) = applied.whole.and_then(|it| it.backup)
            && goal.edition.backup.is_none_or(|it| it < last && at.is_none())
            && !goal.is_erased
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
        let lingering = self.lingering(&goal, cluster)?;
        goal.edition.displaces |= !lingering.is_empty();
        let mut step = Step { follower: *self, goal: &goal, existing, lingering, applied, cluster };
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
        let volume = self.repository.volume(self.path.as_bytes());
        let erasures = volume.erasure_count()?;
        let plan = self.repository.plan_standby(self.path, at)?;
        let backups = plan.iter().flat_map(|it| &it.backups);
        let backup = backups.into_iter().find(|it| it.origin.path == self.path).cloned();
        let doubt = plan.as_ref().and_then(|it| it.doubts.first());
        if let (None, Some(doubt)) = (&backup, doubt) {
            return Err(Error::Refused(doubt.clone()));
        }
        let mut is_erased = false;
        if backup.is_none()
            && erasures > 0
            && let Some(newest) = volume.backups()?.pop()
        {
            let erased = self.repository.erased_from(&volume.manifest(newest)?.summary)?;
            is_erased = erased.covers(self.path.as_bytes());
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
                displaces |= !volumes::has_room_for_volume(&index, path)?;
            }
        }
        let paths = inner.iter().map(|it| it.as_os_str().as_bytes()).collect::<Vec<_>>().join(&0);
        let (id, hash) = (backup.as_ref().map(|it| it.id), Some(crypto::hash(&paths)));
        Ok(Goal {
            is_inner_complete: doubt.is_none()
                && backup.as_ref().is_some_and(|it| it.addenda.set.is_some()),
            edition: Edition { backup: id, erasures, inner: hash, displaces },
            is_dated: at.is_some(),
            is_erased,
            plan,
            backup,
            inner,
            removed,
        })
    }

    /// Opens a backup's index, once every row of it has been read.
    fn read_whole_index(&self, backup: &Summary) -> Result<Index<'a>> {
        let volume = self.repository.volume(self.path.as_bytes());
        let whole = Index::for_scans(volume.clone(), volume.manifest(backup.id)?.runs);
        let mut rows = whole.scan(whole.runs().len());
        while rows.next()?.is_some() {}
        self.repository.index(backup)
    }

    /// As [`Self::target`], once the volume has a marker with nothing in it. Only downloads may be in it.
    fn empty_marker(&self) -> Result<Target> {
        let target = self.target(true)?;
        for name in target.names_in(self.marker).map_err(target.error(self.marker))? {
            apply::remove_tree(&target, &self.marker.join(name))?;
        }
        self.target(true)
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
            // What an earlier attempt has put there stays until the step is over.
            let own = format!("{}/replaced-{:016x}", self.marker.display(), rand::random::<u64>());
            target.exact = Some(Exact::of_standby(own).into());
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
    /// The directories that the backup lacks, and that can only be emptied so far.
    lingering: BTreeSet<PathBuf>,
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
        if from.displaces
            || to.displaces
            || !self.lingering.is_empty()
            || to.erasures != self.goal.edition.erasures
        {
            return Ok(false);
        }
        let route = Route::find(&self.follower, old, new, &self.existing, lacks_deep_directories)?;
        let Some(mut route) = route else { return Ok(false) };
        let (follower, marker) = (self.follower, self.follower.marker);
        let gaps = || (route.new.unreadable_bytes > 0).then(|| Gaps::new(Damage::Contents));
        let (unfetched, gaps) = (gaps(), gaps());
        if self.applied.unfinished().is_none() {
            self.enter(to, Stage::Fetching)?;
            let mut target = follower.empty_marker()?;
            target.gaps = unfetched;
            // A comparison would meet the same damage, and could not stop half-way.
            apply::fetch(&target, marker, &mut route).map_err(inapplicable(new))?;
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
        let open = |it: &Summary| follower.read_whole_index(it).map_err(inapplicable(it.id));
        let index = goal.backup.as_ref().map(open).transpose()?;
        self.enter(to, Stage::Comparing)?;
        let (top, backup) = (Path::new(""), goal.backup.as_ref().zip(index.as_ref()));
        let mut target = follower.target(!self.applied.has_own_files)?;
        target.gaps =
            backup.filter(|it| it.0.unreadable_bytes > 0).map(|_| Gaps::new(Damage::Metadata));
        // A directory is kept if it leads to a volume, and no backup has a name like the marker's.
        let mut tops =
            &self.existing | &self.lingering.iter().map(|it| it.join(follower.marker)).collect();
        let mut spared = tops.clone();
        spared.insert(follower.marker.into());
        tops.extend(goal.inner.iter().cloned());
        let aside = if self.applied.keeps_files { set_aside_in(&target)? } else { BTreeSet::new() };
        if let Some((backup, index)) = backup {
            let list = || tree::list(index, &(InodeId::ROOT, PathBuf::new()));
            let listing = list()?;
            listing.expect_whole(&target, top)?;
            listing.attributes.map_or(Ok(()), |it| target.restrict(top, &it))?;
            spared.extend(&aside - &listing.directories.into_iter().map(|it| it.1).collect());
            let is_empty = target.names_in(top).map_err(target.error(top))?.len() == 1;
            for &pass in if is_empty { &[Pass::Both][..] } else { &[Pass::Adding, Pass::Removing] }
            {
                Tree::new(index, &target, &Progress::default(), &|_| Ok(()))
                    .beside(Taken {
                        tops: &tops,
                        backup: backup.id,
                        displaced: &RefCell::default(),
                    })
                    .alone_in(top, &spared)
                    .in_standby(pass)
                    .restore(list()?)?;
            }
        } else if !self.applied.has_own_files {
            target.set_aside_others(top, &BTreeSet::new(), &(&(&spared | &aside) | &tops))?;
        }
        self.finish(&target, to, backup, &[])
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
        if self.applied.has_own_files && to.erasures > 0 {
            self.cluster.erase_leftovers(&Erasures::of(&self.follower)?)?;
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
        // And the followed cluster may have been promoted without this one's last backup.
        let is_foreign = backup.is_some_and(|it| it.0.origin.cluster != self.follower.cluster);
        let has_own_files = self.applied.has_own_files && (!is_foreign || damage.is_some());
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

    /// As [`Self::plan_restore`], unless no volume at or below the path has had a backup by that time, or all
    /// of those have been erased.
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
        match self.plan_restore(path, at) {
            Err(Error::Erased(_)) => Ok(None),
            plan => plan.map(Some),
        }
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

/// Turns damage in a backup into a refusal, from which no comparison follows.
fn inapplicable(backup: BackupId) -> impl FnOnce(Error) -> Error {
    move |error| {
        if !error.is_unusable() {
            return error;
        }
        Error::Refused(format!("the backup {backup} cannot be applied: {error}"))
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
