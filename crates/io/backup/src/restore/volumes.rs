//! Restores the trees of a plan's backups. One engine thread serves a volume, so into emberfs several go at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use emberfs_types::Name;
use rustix::fs::OFlags;

use super::contents::download_xattrs;
use super::marker::{self, Marker};
use super::plan::{resolve, top};
use super::target::Target;
use super::tree::{Taken, Tree};
use super::{Directories, RestorePlan, Start, no_backup_of_volume, walk};
use crate::index::Index;
use crate::{Progress, Result, Summary, parallel};

const AT_ONCE: usize = 4;

pub struct Volumes<'a> {
    pub plan: &'a RestorePlan<'a>,
    pub target: &'a Target,
    pub progress: &'a Progress,
    /// Where the backups go.
    pub tops: &'a BTreeSet<PathBuf>,
    /// The volumes that have been reported as missing already.
    pub unsaved: &'a BTreeSet<PathBuf>,
    pub allows_missing: bool,
    /// Whether the target keeps its own attributes.
    pub has_other_names: bool,
    /// The target's path, if the restore is in place.
    pub in_place: Option<&'a Path>,
}

/// What is left to do, and to report, once some volumes' trees are in place.
#[derive(Default)]
pub struct Filled {
    pub tops: Directories,
    pub missing: Vec<PathBuf>,
    pub displaced: Vec<PathBuf>,
    /// The markers of the volumes in which something may have been skipped.
    pub markers: Vec<PathBuf>,
}

impl Filled {
    pub fn add(&mut self, others: impl IntoIterator<Item = Self>) {
        for other in others {
            self.tops.extend(other.tops);
            self.missing.extend(other.missing);
            self.displaced.extend(other.displaced);
            self.markers.extend(other.markers);
        }
    }
}

impl Volumes<'_> {
    /// The whole path of the volume at this mount point, if it has no backup and may be left out.
    pub fn missing_at(&self, path: &Path) -> Result<Option<PathBuf>> {
        if self.tops.contains(path) {
            return Ok(None);
        }
        let whole = self.plan.whole_path().join(path);
        let outcome =
            if self.allows_missing { Ok(whole) } else { Err(no_backup_of_volume(&whole)) };
        self.target.or_skip(path, outcome)
    }

    pub fn restore(
        &self,
        index: &Index<'_>,
        Start { backup, path, inode, mut listing, is_directory, .. }: Start,
    ) -> Result<Filled> {
        let (missing, displaced) = (RefCell::new(Vec::new()), RefCell::new(Vec::new()));
        let mount_point = |path: &Path| {
            if !self.unsaved.contains(path)
                && !displaced.borrow().iter().any(|it| path.starts_with(it))
            {
                missing.borrow_mut().extend(self.missing_at(path)?);
            }
            Ok(())
        };
        listing.expect_whole(self.target, &path)?;
        let whole: PathBuf = self.plan.whole_path().iter().chain(&path).collect();
        let finished = listing.expect_finished(index, self.target, &whole);
        // The restored path itself has been checked before the restore began.
        if path != Path::new("") {
            self.target.or_skip(&path, finished)?;
        }
        let (attributes, mut tops) = (listing.attributes, Directories::new());
        self.target.enter(&path)?;
        if path != Path::new("") && self.in_place.is_none() {
            marker::take_over(self.target, &path, &whole, &self.plan.choice)?;
        }
        if let Some(kept) = attributes.filter(|_| !self.has_other_names || path != Path::new("")) {
            self.target.restrict(&path, &kept)?;
        }
        let (taken, volumes) =
            (Taken { tops: self.tops, backup, displaced: &displaced }, self.tops | self.unsaved);
        let tree = Tree::new(index, self.target, self.progress, &mount_point)
            .beside(taken)
            .standing_for(self.plan.whole_path(), &self.plan.choice);
        // A single file leaves the rest of its directory alone.
        if is_directory { tree.alone_in(&path, &volumes) } else { tree }.restore(listing)?;
        if let Some(attributes) = attributes {
            tops.insert(path, (attributes, download_xattrs(index, inode, &attributes)?));
        }
        let (missing, displaced) = (missing.into_inner(), displaced.into_inner());
        Ok(Filled { tops, missing, displaced, markers: Vec::new() })
    }

    /// Marks the volumes below the path that have no file. Any other is as it was until its turn comes.
    pub fn mark_empty(&self) -> Result<()> {
        let (plan, Some(into)) = (self.plan, self.in_place) else { return Ok(()) };
        let inner = plan.backups.iter().filter(|it| top(it).len() > plan.path.len());
        let is_empty = |it: &&Summary| {
            matches!(walk::first_file(&into.join(plan.relative(&top(it)))), Ok(None))
        };
        let empty: Vec<_> = inner.filter(is_empty).collect();
        parallel::map(empty, |backup| self.mark(backup).map(drop)).map(drop)
    }

    /// In place, gives a volume a durable marker. Returns that and the volume's top, unless it is another restore's.
    fn mark(&self, backup: &Summary) -> Result<Option<(PathBuf, OwnedFd)>> {
        let (Self { plan, target, .. }, Some(into)) = (self, self.in_place) else {
            return Ok(None);
        };
        let (path, index) = (plan.relative(&top(backup)), plan.repository.index(backup));
        // The restore of the volume will meet the same failure, and report it.
        let is_in_backup = |name: &Path| {
            let names = Vec::from_iter(Name::new(name.as_os_str().as_bytes()));
            index.as_ref().is_ok_and(|it| matches!(resolve(it, &names), Ok(Some(_))))
        };
        let dir = target.open_beneath(&path, OFlags::DIRECTORY).map_err(target.error(&path))?;
        let marker = Marker::find(&into.join(&path), backup.origin.path.as_ref(), is_in_backup)?;
        let marker =
            target.or_skip(&path, marker.put_in_volume(target, &path, &plan.choice))?.flatten();
        rustix::fs::fsync(&dir).map_err(target.error(&path))?;
        Ok(marker.map(|marker| (marker, dir)))
    }

    /// Restores the volumes below the path. They go by depth, since an outer one enters an inner one's top.
    pub fn restore_inner(&self, all: &mut Filled) -> Result<()> {
        let (Self { plan, target, .. }, mut by_depth) = (self, BTreeMap::<_, Vec<_>>::new());
        for backup in &plan.backups[usize::from(plan.holder().is_some())..] {
            by_depth.entry(top(backup).len()).or_default().push(backup);
        }
        let restore = |backup: &Summary| {
            let path = plan.relative(&top(backup));
            let skipped = target.count_skips_below(&path);
            let own = self.mark(backup)?;
            let restored = plan.repository.index(backup).and_then(|index| {
                plan.start(backup, &index)?.map(|start| self.restore(&index, start)).transpose()
            });
            let mut filled = target.or_skip(&path, restored)?.flatten().unwrap_or_default();
            match own {
                Some((marker, dir)) if skipped() == 0 => {
                    // This commits the whole volume.
                    rustix::fs::fsync(&dir).map_err(target.error(&path))?;
                    marker::remove(target, &marker)?;
                }
                _ => filled.markers.extend(own.map(|(marker, _)| marker)),
            }
            Ok(filled)
        };
        let threads = if target.is_emberfs() { AT_ONCE } else { 1 };
        for backups in by_depth.into_values() {
            all.add(parallel::map_on(threads, backups, restore)?);
        }
        Ok(())
    }
}
