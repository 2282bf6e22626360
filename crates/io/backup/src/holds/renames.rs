//! Lets a hold follow its file or directory through a rename.
//!
//! Nothing records a rename, but the number of a file stays. `hold add` records that number. A hold that
//! was added without a mount, or by release 0.6, has only the backups just before and after it began.

use std::path::{Path, PathBuf};

use emberfs_types::{FileId, InodeId, VolumeId};
use serde::{Deserialize, Serialize};

use super::{Holds, concerns};
use crate::index::Index;
use crate::repository::VolumeStore;
use crate::restore::inode_at;
use crate::{Error, Repository, Result};

/// The file or directory that had a held path when the hold began.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldFile {
    /// That path.
    #[serde(skip)]
    pub path: PathBuf,
    /// Its number in its volume.
    pub inode: InodeId,
    cluster: String,
    volume: VolumeId,
}

impl HeldFile {
    /// `cluster` is its cluster's name in backups.
    pub const fn new(path: PathBuf, cluster: String, FileId { volume, inode }: FileId) -> Self {
        Self { path, inode, cluster, volume }
    }

    /// Whether it is in this volume of the cluster that has this name in backups.
    pub fn is_of(&self, cluster: &str, volume: VolumeId) -> bool {
        self.cluster == cluster && self.volume == volume
    }
}

impl Repository {
    /// The held files that may be in the volume at `top`.
    pub fn held_files(&self, holds: &Holds, top: &str) -> Result<Vec<HeldFile>> {
        holds.files_in(&self.volume(top.as_bytes()))
    }
}

impl Holds {
    pub(crate) fn files_in(&self, volume: &VolumeStore<'_>) -> Result<Vec<HeldFile>> {
        if !self.may_concern(volume) {
            return Ok(Vec::new());
        }
        let (backups, mut files) = (volume.backups()?, Vec::new());
        for (path, since) in self.around(Path::new("/")).filter(|it| concerns(volume, it.0)) {
            let recorded = volume.repository.recorded_file(self, path)?;
            files.extend(recorded.map(|it| HeldFile { path: path.into(), ..it }));
            // `since` lacks its fraction of a second.
            let [before, after] = [0, 1].map(|late| {
                backups.partition_point(|id| id.time().timestamp() < since.timestamp() + late)
            });
            for &id in backups.iter().take(after + 1).skip(before.saturating_sub(1)) {
                let find = || {
                    let manifest = volume.manifest(id)?;
                    let index = Index::for_lookups(volume.clone(), manifest.runs);
                    let inode = inode_at(&index, &manifest.summary, path)?;
                    let origin = manifest.summary.origin;
                    let (cluster, volume) = (origin.cluster, origin.volume);
                    Ok::<_, Error>(inode.map(|inode| HeldFile {
                        path: path.into(),
                        inode,
                        cluster,
                        volume,
                    }))
                };
                match find() {
                    Err(error) if error.is_unusable() || matches!(error, Error::Unreadable(_)) => {}
                    found => files.extend(found?),
                }
            }
        }
        Ok(files)
    }
}
