//! The paths that the operator has named in one volume.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use emberfs_types::{InodeId, Removal, VolumeId};

use super::filed::{InFolders, folder_of, is_for_deliveries};
use super::listing::files_below;
use super::returned::Returned;

pub struct Wanted {
    /// Each has the files that have a name below it. A program may rename by a link and a removal, so those are not
    /// missed. But users share messages by hard links, so a name below another of the paths does not count.
    paths: BTreeMap<PathBuf, BTreeSet<InodeId>>,
    pub returned: Returned,
    /// The files that may have been put back by an earlier command, and renamed since.
    renamed: InFolders,
}

impl Wanted {
    pub fn new(paths: &[PathBuf], volume: VolumeId, removals: &[Removal]) -> Result<Self> {
        let returned = Returned::among(removals);
        let mut renamed = InFolders::new();
        let present = |path: &PathBuf| {
            Ok((path.clone(), files_below(path, volume, &returned, &mut renamed)?))
        };
        let paths = paths.iter().map(present).collect::<Result<_>>()?;
        Ok(Self { paths, returned, renamed })
    }

    /// Whether a file's other name may only be the work of an interrupted command, so that `dir` still lacks it.
    pub fn may_lack(&self, dir: &Path, file: InodeId) -> bool {
        let mut folders =
            self.renamed.range((file, PathBuf::new())..).take_while(|it| it.0 == file);
        folders.next().is_some()
            && !self.renamed.contains(&(file, folder_of(dir)))
            && !is_for_deliveries(dir)
    }

    /// Whether the operator has given this very path.
    pub fn names(&self, path: &Path) -> bool {
        self.paths.contains_key(path)
    }

    /// The innermost of the paths that is at or above this one, with its files.
    pub fn around(&self, path: &Path) -> Option<(&PathBuf, &BTreeSet<InodeId>)> {
        path.ancestors().find_map(|it| self.paths.get_key_value(it))
    }

    pub fn covers(&self, path: &Path) -> bool {
        self.around(path).is_some()
    }

    /// Whether a directory is wanted, or is on the way to what is.
    pub fn concerns(&self, dir: &Path) -> bool {
        self.covers(dir)
            || self.paths.range(dir.to_owned()..).next().is_some_and(|it| it.0.starts_with(dir))
    }
}
