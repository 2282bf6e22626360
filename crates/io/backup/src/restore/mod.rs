//! Restores a path from the repository into a directory. It needs no cluster.
//!
//! Until a restore has ended and is durable, the target holds a file that says so. A restore that
//! fails leaves that file, or else removes the target if it had made it.

mod contents;
mod files;
mod plan;
mod target;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, DirBuilder};
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use emberfs_types::{Ancestor, Inode, InodeId, Kind, Name, Timestamp, Xattrs};

use crate::index::{Attributes, Index};
use crate::manifest::Summary;
use crate::{Error, Progress, Result};
use contents::download_xattrs;
pub use plan::RestorePlan;
use plan::{resolve, top};
use target::Target;
use tree::{Listing, Tree};

const MARKER: &str = "EMBERFS-RESTORE-INCOMPLETE";
const MARKER_TEXT: &str = "A restore into this directory is running, or has failed. Files are \
    missing. To finish it, give the same command again with --overwrite.\n";

/// How a restore treats what it finds.
#[derive(Clone, Copy, Default)]
pub struct RestoreOptions<'a> {
    /// Replaces files that exist. Nothing else in the target is deleted.
    pub overwrite: bool,
    /// Leaves empty the directory of a volume that has no backup, and does not fail.
    pub allow_missing_volumes: bool,
    /// Called with the top directories of the volumes below the path, while those are empty.
    #[expect(clippy::type_complexity, reason = "a name for the callback would say less")]
    pub create_volumes: Option<&'a dyn Fn(&[PathBuf]) -> Result<()>>,
}

/// Where one backup's part of a restore starts.
struct Start {
    /// Relative to the target.
    path: PathBuf,
    inode: InodeId,
    listing: Listing,
}

impl RestorePlan<'_> {
    /// Puts what the path held into a directory, which is made if need be. If the path was not a
    /// directory, it keeps its name there. Returns the volumes that were left empty.
    pub fn restore(
        &self,
        into: &Path,
        options: RestoreOptions<'_>,
        progress: &Progress,
    ) -> Result<Vec<PathBuf>> {
        let is_new = fs::symlink_metadata(into).is_err();
        let has_other_names = !is_new && self.check_target(into, options.overwrite)?;
        if is_new {
            let parent = into.parent().unwrap_or(into);
            fs::create_dir_all(parent).map_err(Error::file(parent))?;
            DirBuilder::new().mode(0o755).create(into).map_err(Error::file(into))?;
        }
        let outcome = self.fill(into, options, has_other_names, progress);
        if outcome.is_err() && is_new && options.create_volumes.is_none() {
            _ = fs::remove_dir_all(into);
        }
        outcome
    }

    /// Fails, before anything is written, if a file may be in the way. Says whether the target
    /// holds names that have nothing to do with the restore.
    fn check_target(&self, into: &Path, overwrite: bool) -> Result<bool> {
        let mut names = BTreeSet::new();
        for backup in &self.backups {
            let path = self.relative(&top(backup));
            if let Some(first) = path.iter().next() {
                names.insert(PathBuf::from(first));
            } else if let Some(start) = self.start(backup, &self.repository.index(backup)?)? {
                let Listing { directories, files, .. } = start.listing;
                names.extend(directories.into_iter().chain(files).map(|(_, path)| path));
            }
        }
        let mut has_other_names = false;
        for entry in fs::read_dir(into).map_err(Error::file(into))? {
            let entry = entry.map_err(Error::file(into))?;
            if !names.contains(Path::new(&entry.file_name())) {
                has_other_names |= entry.file_name() != MARKER;
            } else if !overwrite
                && let Some(file) = target::first_file(&entry.path()).map_err(Error::file(into))?
            {
                return Err(Error::Refused(format!(
                    "{} exists. Restore into an empty directory, or give --overwrite",
                    file.display()
                )));
            }
        }
        Ok(has_other_names)
    }

    fn fill(
        &self,
        into: &Path,
        options: RestoreOptions<'_>,
        has_other_names: bool,
        progress: &Progress,
    ) -> Result<Vec<PathBuf>> {
        let (target, marker) = (Target::open(into, options.overwrite)?, Path::new(MARKER));
        _ = target.remove(marker);
        let mut file = target.make_file(marker)?;
        let written = file.write_all(MARKER_TEXT.as_bytes()).and_then(|()| file.sync_all());
        written.map_err(target.error(marker))?;
        drop(file);

        let tops: BTreeSet<_> = self.backups.iter().map(|it| self.relative(&top(it))).collect();
        let mut ancestors = self.make_volumes(&target, into, options, has_other_names)?;

        let missing = std::cell::RefCell::new(Vec::new());
        let mount_point = |path: &Path| {
            if !tops.contains(path) {
                let whole = join(Path::new("/"), &self.path).join(path);
                if !options.allow_missing_volumes {
                    return Err(no_backup_of_volume(&whole));
                }
                missing.borrow_mut().push(whole);
            }
            Ok(())
        };
        for backup in &self.backups {
            let index = self.repository.index(backup)?;
            let Some(Start { path, inode, listing }) = self.start(backup, &index)? else {
                continue;
            };
            if let Some(attributes) = listing.attributes {
                let xattrs = download_xattrs(&index, inode, &attributes)?;
                ancestors.insert(path.clone(), (attributes, xattrs));
            }
            Tree::new(&index, &target, progress, &mount_point).restore(listing)?;
            target.sync(&path)?;
        }

        let own = ancestors.remove(Path::new("")).filter(|_| !has_other_names);
        finish_directories(&target, &ancestors)?;
        tops.iter().try_for_each(|top| target.sync(top))?;
        // Removing the marker changes the target's times, so those are set after it.
        target.remove(marker)?;
        finish_directories(&target, &own.map(|own| (PathBuf::new(), own)).into_iter().collect())?;
        target.sync(Path::new(""))?;
        Ok(missing.into_inner())
    }

    /// Makes the top directory of each volume below the path, and the directories above those.
    /// Returns the attributes that they have unless a backup says otherwise.
    fn make_volumes(
        &self,
        target: &Target,
        into: &Path,
        options: RestoreOptions<'_>,
        has_other_names: bool,
    ) -> Result<Directories> {
        // A volume must be empty when it is created, so the outer ones come first.
        let mut by_depth = BTreeMap::<_, Vec<_>>::new();
        for backup in self.backups.iter().filter(|backup| top(backup).len() > self.path.len()) {
            by_depth.entry(top(backup).len()).or_default().push(backup);
        }
        let mut all = Directories::new();
        for backups in by_depth.into_values() {
            let (mut above, mut tops) = (Directories::new(), Vec::new());
            for backup in backups {
                let top = top(backup);
                for depth in self.path.len()..top.len() {
                    target.make_directory(&self.relative(&top[..=depth]))?;
                    let attributes = directory_attributes(backup.origin.ancestors.get(depth));
                    above.insert(self.relative(&top[..depth]), (attributes, Xattrs::default()));
                }
                tops.push(into.join(self.relative(&top)));
                all.insert(self.relative(&top), (directory_attributes(None), Xattrs::default()));
            }
            above.retain(|path, _| !has_other_names || path != Path::new(""));
            if let Some(create_volumes) = options.create_volumes {
                // They cannot be changed once there are volumes below them.
                finish_directories(target, &above)?;
                create_volumes(&tops)?;
            }
            all.extend(above);
        }
        Ok(all)
    }

    /// Finds what a backup holds of the path. That is nothing if the backup is older than the
    /// directories that lead to volumes below the path.
    fn start(&self, backup: &Summary, index: &Index<'_>) -> Result<Option<Start>> {
        let top = top(backup);
        let (path, whole) = (self.relative(&top), join(Path::new("/"), &self.path));
        let (inode, listing) = match resolve(index, self.path.get(top.len()..).unwrap_or_default())?
        {
            None if self.backups.len() > 1 => return Ok(None),
            None => {
                return Err(Error::Refused(format!(
                    "{} is not in the backup {} of the volume {}. The path starts at the top of \
                     the file system, without the mount point. Try an earlier time with --at",
                    whole.display(),
                    backup.id,
                    backup.origin.path
                )));
            }
            Some((_, Some(found))) if found.is_mount_point() && top.len() < self.path.len() => {
                return Err(no_backup_of_volume(&whole));
            }
            Some((inode, Some(found))) if !found.is(Kind::Directory) => {
                let name = whole.file_name().unwrap_or_default().into();
                (inode, Listing { files: vec![(inode, name)], ..Listing::default() })
            }
            Some((inode, _)) => (inode, tree::list(index, &(inode, path.clone()))?),
        };
        Ok(Some(Start { path, inode, listing }))
    }

    /// Where a path goes in the target. A path above the restored one gives the target itself.
    fn relative(&self, path: &[Name]) -> PathBuf {
        join(Path::new(""), path.get(self.path.len()..).unwrap_or_default())
    }
}

type Directories = BTreeMap<PathBuf, (Attributes, Xattrs)>;

/// Sets attributes from the bottom up, since a directory's mode may close the way to those below.
fn finish_directories(target: &Target, directories: &Directories) -> Result<()> {
    let mut directories = directories.iter().rev();
    directories.try_for_each(|(path, (kept, xattrs))| target.finish_directory(path, kept, xattrs))
}

/// The attributes of a directory above a volume, or else of a top directory that was never changed.
fn directory_attributes(above: Option<&Ancestor>) -> Attributes {
    let inode = above.map_or(Inode::empty(Kind::Directory, 0o755, Timestamp::default()), |dir| {
        Inode { uid: dir.uid, gid: dir.gid, ..Inode::empty(Kind::Directory, dir.mode, dir.time) }
    });
    Attributes::new(&inode, emberfs_types::Index(0))
}

fn join(base: &Path, names: &[Name]) -> PathBuf {
    names.iter().fold(base.into(), |path, name| path.join(OsStr::from_bytes(name.as_bytes())))
}

fn no_backup_of_volume(path: &Path) -> Error {
    Error::Refused(format!(
        "{} was in a volume of its own, which has no backup from that time. To restore the rest \
         of a tree without it, give --allow-missing-volumes",
        path.display()
    ))
}
