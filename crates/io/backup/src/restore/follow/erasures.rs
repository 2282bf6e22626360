//! Tells which paths have been erased, for the files that a standby has and no backup does.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use emberfs_types::{Timestamp, VolumeId};

use super::Follower;
use crate::Result;

/// The erasures of one volume. The repository has only pseudonyms, so they cannot be listed.
pub struct Erasures<'a> {
    follower: Follower<'a>,
    /// The last time at which each prefix was erased.
    times: BTreeMap<String, Timestamp>,
}

impl<'a> Erasures<'a> {
    pub(super) fn of(&follower: &Follower<'a>) -> Result<Self> {
        let mut times = follower.repository.volume(follower.path.as_bytes()).erasure_times()?;
        times.sort_unstable();
        Ok(Self { follower, times: times.into_iter().collect() })
    }

    /// When the follower's own volume, which has this number, last erased something while it was writable.
    pub fn last_own(&self, volume: VolumeId) -> Result<Option<Timestamp>> {
        let Follower { repository, cluster, path, .. } = self.follower;
        repository.volume(path.as_bytes()).last_erasure_by(cluster, volume)
    }

    /// When a path of the file system, or a directory above it, was last erased.
    pub fn last_of(&self, path: &Path) -> Option<Timestamp> {
        self.last_above(&self.follower.repository.prefix(path.as_os_str().as_bytes()))
    }

    /// Whether that has ever happened, or whether anything below the path has been erased.
    pub fn concern(&self, path: &Path) -> bool {
        let prefix = self.follower.repository.prefix(path.as_os_str().as_bytes());
        self.last_above(&prefix).is_some()
            || self.times.range(prefix.clone()..).next().is_some_and(|it| it.0.starts_with(&prefix))
    }

    fn last_above(&self, prefix: &str) -> Option<Timestamp> {
        let ends = prefix.match_indices('/').map(|(at, _)| at).chain([prefix.len()]);
        ends.filter_map(|end| self.times.get(&prefix[..end]).copied()).max()
    }
}
