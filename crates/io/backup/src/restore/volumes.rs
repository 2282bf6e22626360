//! Restores the trees of a plan's backups. One engine thread serves a volume, so into emberfs several go at once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::contents::download_xattrs;
use super::plan::top;
use super::target::Target;
use super::tree::{Taken, Tree};
use super::{Directories, RestorePlan, Start, no_backup_of_volume};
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
}

/// What is left to do, and to report, once some volumes' trees are in place.
#[derive(Default)]
pub struct Filled {
    pub tops: Directories,
    pub missing: Vec<PathBuf>,
    pub displaced: Vec<PathBuf>,
    /// The volumes below the path in which nothing has been skipped.
    pub whole: BTreeSet<PathBuf>,
}

impl Filled {
    pub fn add(&mut self, others: impl IntoIterator<Item = Self>) {
        for other in others {
            self.tops.extend(other.tops);
            self.missing.extend(other.missing);
            self.displaced.extend(other.displaced);
            self.whole.extend(other.whole);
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
        Start { backup, path, inode, listing }: Start,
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
        // The restored path itself has been checked before the restore began.
        if path != Path::new("") {
            let whole = self.plan.whole_path().join(&path);
            self.target.or_skip(&path, listing.expect_finished(index, &whole))?;
        }
        let (attributes, mut tops) = (listing.attributes, Directories::new());
        self.target.enter(&path)?;
        if let Some(kept) = attributes.filter(|_| !self.has_other_names || path != Path::new("")) {
            self.target.restrict(&path, &kept)?;
        }
        let taken = Taken { tops: self.tops, backup, displaced: &displaced };
        Tree::new(index, self.target, self.progress, &mount_point)
            .beside(taken)
            .standing_for(self.plan.whole_path())
            .restore(listing)?;
        if let Some(attributes) = attributes {
            tops.insert(path, (attributes, download_xattrs(index, inode, &attributes)?));
        }
        let (missing, displaced) = (missing.into_inner(), displaced.into_inner());
        Ok(Filled { tops, missing, displaced, whole: BTreeSet::new() })
    }

    /// Restores the volumes below the path. They go by depth, since an outer one enters an inner one's top.
    pub fn restore_inner(&self, all: &mut Filled) -> Result<()> {
        let (Self { plan, target, .. }, mut by_depth) = (self, BTreeMap::<_, Vec<_>>::new());
        for backup in &plan.backups[usize::from(plan.holder().is_some())..] {
            by_depth.entry(top(backup).len()).or_default().push(backup);
        }
        let restore = |backup: &Summary| {
            let (path, skipped) = (plan.relative(&top(backup)), target.skipped());
            let restored = plan.repository.index(backup).and_then(|index| {
                plan.start(backup, &index)?.map(|start| self.restore(&index, start)).transpose()
            });
            let mut filled = target.or_skip(&path, restored)?.flatten().unwrap_or_default();
            filled.whole.extend((target.skipped() == skipped).then_some(path));
            Ok(filled)
        };
        let threads = if target.is_emberfs() { AT_ONCE } else { 1 };
        for backups in by_depth.into_values() {
            all.add(parallel::map_on(threads, backups, restore)?);
        }
        Ok(())
    }
}
