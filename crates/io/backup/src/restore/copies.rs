//! Tells where the files belong that a restore has put in directories of its own.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use super::{exact, moved};

/// If a restore makes a directory of this name, how many names a path has there that the original lacks. That is
/// this name, and perhaps a backup's id below it.
pub fn names_added_by(name: &OsStr) -> Option<usize> {
    let kinds = [(exact::PREFIX, 1), (moved::PREFIX, 2), (moved::REMOVED, 2)];
    kinds.into_iter().find(|it| name.as_bytes().starts_with(it.0.as_bytes())).map(|it| it.1)
}

/// The path that a file had before a restore put it in such a directory. Any other path stays as it is.
pub fn original_path(path: &Path) -> PathBuf {
    let (mut names, mut original) = (path.iter(), PathBuf::new());
    while let Some(name) = names.next() {
        match names_added_by(name) {
            Some(count) => names.by_ref().take(count - 1).for_each(drop),
            None => original.push(name),
        }
    }
    original
}
