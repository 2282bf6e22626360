//! The paths that must be preserved, as for a lawsuit. `prune` keeps every backup that has one.
//!
//! They are all in the object `holds`. If that is lost or cannot be read, nothing is pruned or erased.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::index::Index;
use crate::manifest::Manifest;
use crate::mutable::Mutable;
use crate::repository::VolumeStore;
use crate::restore::{has_path, held_in_trash};
use crate::{Error, Repository, Result};

const HOLDS: &str = "holds";
/// This empty object shows if that one is lost.
const WITNESS: &str = "catalogs/holds";

/// Paths from the top of the file system, each with the Unix time since which it has been held.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holds(BTreeMap<Vec<u8>, i64>);

impl Mutable for Holds {
    const IS_EXPENDABLE: bool = false;
}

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

    /// Whether a backup has a held path, in its tree or in its trash. One that cannot be read may have it.
    pub(crate) fn need(&self, volume: &VolumeStore<'_>, manifest: &Manifest) -> Result<bool> {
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
        let top = volume.prefix.strip_suffix(crate::names::VOLUME).unwrap_or_default();
        let mut held = self.0.keys().map(|it| volume.repository.prefix(it) + "/");
        held.any(|held| held.starts_with(top) || top.starts_with(&held))
    }
}

impl Repository {
    /// The paths that are held.
    pub fn holds(&self) -> Result<Holds> {
        if self.storage.exists(WITNESS)? && !self.storage.exists(HOLDS)? {
            return Err(explain(Error::Missing(HOLDS.into())));
        }
        self.read_mutable(HOLDS).map_err(explain)
    }

    /// Holds or releases these paths, and returns all the holds. One that exists keeps its time.
    pub fn set_holds(&self, paths: &[impl AsRef<Path>], is_held: bool) -> Result<Holds> {
        let change = |Holds(all): &mut Holds| {
            for path in paths.iter().map(|it| it.as_ref().as_os_str().as_bytes()) {
                if is_held {
                    all.entry(path.into()).or_insert_with(|| Utc::now().timestamp());
                } else {
                    all.remove(path);
                }
            }
        };
        self.holds()?;
        let holds = self.update_mutable(HOLDS, change).map_err(explain)?;
        if holds != Holds::default() {
            self.storage.put(WITNESS, Vec::new())?;
        }
        Ok(holds)
    }
}

fn explain(error: Error) -> Error {
    if !error.is_unusable() {
        return error;
    }
    Error::Refused(format!(
        "the repository's object `{HOLDS}` cannot be read, so nothing is pruned or erased. Put back an earlier \
         version, or delete it and `{WITNESS}`, and add the holds again while no node has a schedule"
    ))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use emberfs_types::{Change, InodeId};

    use crate::Retention;
    use crate::test_site::Site;

    #[test]
    fn prune_keeps_the_backups_that_have_a_held_path_and_all_if_it_cannot_tell() {
        let mut site = Site::new();
        site.deliver("bob", InodeId(10), b"mail");
        let before = site.back_up().id;
        site.deliver("ada", InodeId(11), b"mail");
        let held = [site.back_up().id, site.back_up().id];
        site.unlink("ada", Change::RemoveInode { inode: InodeId(11), size: 4 });
        let after = [site.back_up().id, site.back_up().id];
        site.repository.set_holds(&["/ada", "/ad"], true).unwrap();
        let prune = |site: &Site| site.repository.prune_volume("/", Retention::only_last(1));

        let path = site.dir.path().join("holds");
        let sound = fs::read(&path).unwrap();
        fs::write(&path, &sound[1..]).unwrap();
        assert!(prune(&site).is_err() && site.repository.set_holds(&["/bob"], true).is_err());
        fs::remove_file(&path).unwrap();
        assert!(prune(&site).is_err() && site.repository.set_holds(&["/bob"], true).is_err());
        fs::write(&path, sound).unwrap();
        site.repository.storage.faulty = vec![site.repository.volume(b"/").manifest_name(held[0])];
        assert_eq!(prune(&site).unwrap().removed, [after[0], before]);
        site.repository.storage.faulty.clear();
        site.repository.set_holds(&["/ada"], false).unwrap();
        assert_eq!(prune(&site).unwrap().removed, [held[1], held[0]]);
    }
}
