//! Follows an erased path from the top of its volume, through the tree and the trash's log at once.
//!
//! Any directory on the way may have been removed and made again. A restore may also have put the path's files
//! in a directory of its own, anywhere above the path.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::{fs, io};

use anyhow::{Context, Result};
use emberfs_backup::names_added_by;
use emberfs_types::{FileId, InodeId, Removal, VolumeId};

use super::target::Target;
use crate::show::safe;

/// The trash's log, by directory.
pub type Log = BTreeMap<InodeId, Vec<Removal>>;

/// A name that leads to a file, or once did.
pub enum Place {
    Live(InodeId, PathBuf),
    Removed(Removal),
}

impl Place {
    pub const fn inode(&self) -> InodeId {
        match self {
            Self::Live(inode, _) | Self::Removed(Removal { inode, .. }) => *inode,
        }
    }

    fn name(&self) -> &OsStr {
        match self {
            Self::Live(_, path) => path.file_name().unwrap_or_default(),
            Self::Removed(removal) => OsStr::from_bytes(removal.name.as_bytes()),
        }
    }
}

/// The places of the path, and of its copies. The removals on the ways there are taken out of `log`.
pub fn of(target: &Target, log: &mut Log) -> Result<Vec<Place>> {
    let mut search = Search { volume: target.placement.volume, log };
    let mut level = vec![Place::Live(InodeId::ROOT, target.cluster.path(&target.placement.path))];
    for name in target.within_volume()? {
        let mut next = Vec::new();
        while let Some(dir) = level.pop() {
            next.extend(search.named(&dir, name)?);
            for own in search.matching(&dir, |it| it != name && names_added_by(it).is_some())? {
                if names_added_by(own.name()) == Some(1) {
                    level.push(own);
                } else {
                    level.extend(search.matching(&own, |_| true)?);
                }
            }
        }
        level = next;
    }
    Ok(level)
}

struct Search<'a> {
    volume: VolumeId,
    log: &'a mut Log,
}

impl Search<'_> {
    fn named(&mut self, dir: &Place, name: &OsStr) -> Result<Vec<Place>> {
        let mut found = self.removed(dir, |it| it == name);
        if let Some(path) = directory_of(dir)? {
            found.extend(self.live(path.join(name))?);
        }
        Ok(found)
    }

    fn matching(&mut self, dir: &Place, is_wanted: impl Fn(&OsStr) -> bool) -> Result<Vec<Place>> {
        let mut found = self.removed(dir, &is_wanted);
        let Some(path) = directory_of(dir)? else { return Ok(found) };
        for entry in fs::read_dir(path).with_context(|| safe(path))? {
            let name = entry.with_context(|| safe(path))?.file_name();
            if is_wanted(&name) {
                found.extend(self.live(path.join(name))?);
            }
        }
        Ok(found)
    }

    fn removed(&mut self, dir: &Place, is_wanted: impl Fn(&OsStr) -> bool) -> Vec<Place> {
        let removals = self.log.entry(dir.inode()).or_default();
        let found = removals.extract_if(.., |it| is_wanted(OsStr::from_bytes(it.name.as_bytes())));
        found.map(Place::Removed).collect()
    }

    fn live(&self, path: PathBuf) -> Result<Option<Place>> {
        let found = unless_missing(fs::symlink_metadata(&path)).with_context(|| safe(&path))?;
        let file = found.map(|it| FileId::from_number(it.ino()));
        Ok(file.filter(|it| it.volume == self.volume).map(|it| Place::Live(it.inode, path)))
    }
}

/// The path of a directory that exists. A symbolic link is not followed.
fn directory_of(place: &Place) -> Result<Option<&PathBuf>> {
    let Place::Live(_, path) = place else { return Ok(None) };
    let found = unless_missing(fs::symlink_metadata(path)).with_context(|| safe(path))?;
    Ok(found.is_some_and(|it| it.is_dir()).then_some(path))
}

fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory) => Ok(None),
        other => other.map(Some),
    }
}
