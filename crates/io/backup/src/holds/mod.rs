//! The paths that must be preserved, as for a lawsuit. `prune` keeps every backup that has one.
//!
//! If any of them cannot be read, nothing is pruned or erased.

mod mark;
mod records;
mod renames;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::manifest::Manifest;
use crate::repository::VolumeStore;
use crate::restore::{attributes, has_path, held_in_trash};
use crate::{Error, Result};
pub use records::is_record;
pub use renames::HeldFile;

/// Paths from the top of the file system, each with the Unix time since which it has been held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds(BTreeMap<Vec<u8>, i64>);

impl Holds {
    /// The holds on this path, above it and below it, each with the time when it began.
    pub fn around<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a Path, DateTime<Utc>)> {
        let all = self.0.iter().map(|(held, &since)| {
            (
                Path::new(OsStr::from_bytes(held)),
                DateTime::from_timestamp(since, 0).unwrap_or_default(),
            )
        });
        all.filter(move |(held, _)| held.starts_with(path) || path.starts_with(held))
    }

    /// Whether a hold has files in the volume at `top`. `tops` are those of the volumes below it, or of all.
    pub fn reach_into<'a>(&self, top: &Path, tops: impl Iterator<Item = &'a Path> + Clone) -> bool {
        let inner = tops.filter(|it| it.starts_with(top) && *it != top);
        self.around(top).any(|(held, _)| !inner.clone().any(|inner| held.starts_with(inner)))
    }

    /// Whether a backup has a held path, in its tree or in its trash, or one of `files` under any name. One that
    /// cannot be read may have it.
    pub(crate) fn need(
        &self,
        volume: &VolumeStore<'_>,
        manifest: &Manifest,
        files: &[HeldFile],
    ) -> Result<bool> {
        let (backup, index) =
            (&manifest.summary, Index::for_lookups(volume.clone(), manifest.runs.clone()));
        let find = || -> Result<bool> {
            let mut missing = Vec::new();
            for (held, _) in self.around(backup.origin.path.as_ref()) {
                match has_path(&index, backup, held)? {
                    Some(true) => return Ok(true),
                    Some(false) => missing.push(held),
                    None => {}
                }
            }
            for file in
                files.iter().filter(|it| it.is_of(&backup.origin.cluster, backup.origin.volume))
            {
                if attributes(&index, file.inode)?.is_some() {
                    return Ok(true);
                }
            }
            let is_held = |(path, _): &(std::path::PathBuf, _)| {
                missing.iter().any(|held| path.starts_with(held))
            };
            Ok(!missing.is_empty()
                && (backup.unreadable_bytes > 0
                    || held_in_trash(volume, manifest)?.iter().any(is_held)))
        };
        match find() {
            Err(error) if error.is_unusable() || matches!(error, Error::Unreadable(_)) => Ok(true),
            found => found,
        }
    }

    /// Whether a backup of this volume could have a held path.
    pub(crate) fn may_concern(&self, volume: &VolumeStore<'_>) -> bool {
        self.around(Path::new("/")).any(|(held, _)| concerns(volume, held))
    }
}

/// Whether a path is at a volume's top, above it or below it.
fn concerns(volume: &VolumeStore<'_>, held: &Path) -> bool {
    let top = volume.prefix.strip_suffix(crate::names::VOLUME).unwrap_or_default();
    let held = volume.repository.prefix(held.as_os_str().as_bytes()) + "/";
    held.starts_with(top) || top.starts_with(&held)
}
