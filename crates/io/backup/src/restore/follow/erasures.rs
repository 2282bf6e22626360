//! Tells which paths have been erased, for the files that a standby has and no backup does.

use std::collections::BTreeMap;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use emberfs_types::Timestamp;

use super::Follower;
use crate::{Repository, Result};

/// The erasures of one volume. The repository has only pseudonyms, so they cannot be listed.
pub struct Erasures<'a> {
    repository: &'a Repository,
    /// The last time at which each prefix was erased.
    times: BTreeMap<String, Timestamp>,
}

impl<'a> Erasures<'a> {
    pub(super) fn of(&Follower { repository, path, .. }: &Follower<'a>) -> Result<Self> {
        let mut times = repository.volume(path.as_bytes()).erasure_times()?;
        times.sort_unstable();
        Ok(Self { repository, times: times.into_iter().collect() })
    }

    /// When a path of the file system, or a directory above it, was last erased.
    pub fn last_of(&self, path: &Path) -> Option<Timestamp> {
        self.last_above(&self.repository.prefix(path.as_os_str().as_bytes()))
    }

    /// Whether that has ever happened, or whether anything below the path has been erased.
    pub fn concern(&self, path: &Path) -> bool {
        let prefix = self.repository.prefix(path.as_os_str().as_bytes());
        self.last_above(&prefix).is_some()
            || self.times.range(prefix.clone()..).next().is_some_and(|it| it.0.starts_with(&prefix))
    }

    fn last_above(&self, prefix: &str) -> Option<Timestamp> {
        let ends = prefix.match_indices('/').map(|(at, _)| at).chain([prefix.len()]);
        ends.filter_map(|end| self.times.get(&prefix[..end]).copied()).max()
    }
}
