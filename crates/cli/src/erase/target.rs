//! The path that is to be erased, and the checks that keep a mistake from reaching anything else.

use std::collections::BTreeMap;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{self, Component, Path, PathBuf};
use std::{fmt, fs, io};

use anyhow::{Context, Result, ensure};
use emberfs_admin::mounts;
use emberfs_backup::Erasure;
use emberfs_types::{FileId, InodeId, Placement, Timestamp, TrashOp, erasure_tag};
use rustix::fs::AtFlags;

use super::tree::{self, Entry};
use crate::cluster::Cluster;
use crate::show::safe;
use crate::undelete;
use crate::volume_of::volume_of;

/// Files of one volume, each with one of its paths.
pub type Files = BTreeMap<InodeId, PathBuf>;

pub struct Target {
    pub cluster: Cluster,
    /// On this machine, without symbolic links. It need not exist.
    pub path: PathBuf,
    /// The volume that holds it.
    pub placement: Placement,
    /// The path as the cluster names it.
    pub inside: PathBuf,
    name_in_backups: String,
}

impl Target {
    pub fn find(given: &Path) -> Result<Self> {
        let (absolute, shown) = (path::absolute(given)?, safe(given));
        ensure!(
            absolute.components().all(|name| name != Component::ParentDir),
            "{shown} has `..`; give the path without it"
        );
        // A `/` at the end would hide a link.
        let absolute: PathBuf = absolute.components().collect();
        let outside = || format!("{shown} is not in an emberfs mount");
        let (mount, inside) =
            mounts::containing(&absolute).with_context(outside)?.with_context(outside)?;
        let below = inside.strip_prefix(&mount.root)?.components();
        let path: PathBuf = mount.point.components().chain(below).collect();
        // This fails if the node is frozen, when a call on its mount would hang.
        let cluster = Cluster::for_reading(&path)?;
        let device = fs::metadata(&mount.point)?.dev();
        let way = path.ancestors().take_while(|step| step.starts_with(&mount.point));
        for step in way.clone().chain([&*absolute]) {
            let step_shown = safe(step);
            ensure!(!step.is_symlink(), "{step_shown} is a symbolic link; give the real path");
        }
        let mut found = way.filter_map(|step| fs::symlink_metadata(step).ok());
        ensure!(found.all(|it| it.dev() == device), outside());
        let placement = volume_of(&path)?;
        ensure!(
            Path::new(&placement.path) != inside,
            "{shown} is the top of a volume. Erase the users in it, or see `emberfs volume remove`"
        );
        let name_in_backups = cluster.config.name_in_backups();
        Ok(Self { cluster, path, placement, inside, name_in_backups })
    }

    /// The directories of its volume that lead to the path, as far as they exist.
    pub fn way(&self) -> Result<Vec<InodeId>> {
        let depth = self.within_volume()?.iter().count();
        let number = |dir: &Path| match fs::metadata(dir) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            found => {
                Some(found.map(|it| FileId::from_number(it.ino()).inode).with_context(|| safe(dir)))
            }
        };
        self.path.ancestors().skip(1).take(depth).filter_map(number).collect()
    }

    /// Everything at and below the path. Fails if any of that belongs to another volume or mount.
    pub fn list(&self) -> Result<Files> {
        for Placement { path, .. } in self.cluster.shown_volumes()? {
            ensure!(!Path::new(&path).starts_with(&self.inside), "{self} holds the volume {path}");
        }
        for point in mounts::points()? {
            let shown = safe(&point);
            ensure!(!point.starts_with(&self.path), "{shown} is a mount point; unmount it first");
        }
        let mut files = Files::new();
        let enter = |Entry { shown, number, .. }: &Entry| {
            let file = FileId::from_number(*number);
            ensure!(file.volume == self.placement.volume, "{} is in another volume", safe(shown));
            files.insert(file.inode, shown.clone());
            Ok(())
        };
        tree::walk(&self.path, enter, |_, _| Ok(()))?;
        Ok(files)
    }

    /// Removes all that [`Self::list`] has just found.
    pub fn remove(&self) -> Result<()> {
        let remove = |dir: &OwnedFd, entry: &Entry| {
            let flags = if entry.is_directory { AtFlags::REMOVEDIR } else { AtFlags::empty() };
            match rustix::fs::unlinkat(dir, &entry.name, flags) {
                Err(rustix::io::Errno::NOENT) => Ok(()),
                other => other,
            }
        };
        tree::walk(&self.path, |_| Ok(()), remove).with_context(|| format!("cannot remove {self}"))
    }

    /// The way to the path from the top of its volume.
    pub fn within_volume(&self) -> Result<&Path> {
        Ok(self.inside.strip_prefix(&self.placement.path)?)
    }

    /// When the path was last erased, if its volume remembers that.
    pub fn erased_at(&self) -> Result<Option<Timestamp>> {
        self.ask(TrashOp::FindErasure(erasure_tag(self.bytes())))
    }

    pub fn record_erasure(&self) -> Result<Timestamp> {
        self.record_tag(erasure_tag(self.bytes()))
    }

    pub fn record_tag(&self, tag: u64) -> Result<Timestamp> {
        self.ask(TrashOp::RecordErasure(tag))?.context("the volume has not recorded it")
    }

    pub fn erasure(&self, time: Timestamp) -> Erasure<'_> {
        let Placement { volume, path: ref top, .. } = self.placement;
        Erasure { path: self.bytes(), time, cluster: &self.name_in_backups, volume, top }
    }

    fn bytes(&self) -> &[u8] {
        self.inside.as_os_str().as_bytes()
    }

    fn ask(&self, op: TrashOp) -> Result<Option<Timestamp>> {
        undelete::erased::ask(&self.cluster, self.placement.volume, op)
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&safe(&self.path))
    }
}
