//! Follows the symbolic links in a path that stands for a volume.
//!
//! A node finds a path's volume by the names alone, so that it can answer while volumes are down. A
//! link would then stand for the volume that holds the link, and a mistyped volume for the one above.

use std::ffi::OsString;
use std::io::ErrorKind;
use std::path::{self, Component, Path, PathBuf};

use anyhow::{Result, ensure};
use emberfs_admin::{self as admin, mounts};

/// As in Linux.
const LINKS_MAX: usize = 40;

/// The same path without symbolic links. It need not exist.
pub fn follow(path: &Path) -> Result<PathBuf> {
    Ok(walk(path)?.0)
}

/// As [`follow`], but fails if the path is known not to exist.
pub fn follow_existing(path: &Path) -> Result<PathBuf> {
    let (followed, is_missing) = walk(path)?;
    ensure!(!is_missing, "{} does not exist", path.display());
    Ok(followed)
}

/// Also returns whether a name is missing. From the first name that cannot be examined, as in a
/// volume that is down, the rest of the path is taken as it is written.
fn walk(path: &Path) -> Result<(PathBuf, bool)> {
    // This fails if the node is frozen, when a call on its mount would hang.
    let volume = admin::locate(path)?.path;
    // No link leads to a volume's own path, so that is known without a call on the mount.
    let is_top = mounts::containing(path)?.is_some_and(|(_, inside)| inside == Path::new(&volume));
    if is_top && path.components().all(|name| name != Component::ParentDir) {
        return Ok((path.into(), false));
    }
    let names = |path: &Path| path.iter().rev().map(OsString::from).collect::<Vec<_>>();
    let (mut left, mut walked, mut links) = (names(&path::absolute(path)?), PathBuf::new(), 0);
    while let Some(name) = left.pop() {
        if name == ".." {
            walked.pop();
            continue;
        }
        walked.push(name);
        match walked.read_link() {
            Ok(contents) => {
                links += 1;
                ensure!(links <= LINKS_MAX, "{} leads through too many links", path.display());
                walked.pop();
                left.extend(names(&contents));
            }
            Err(error) if error.kind() == ErrorKind::InvalidInput => {}
            Err(error) => {
                walked.extend(left.iter().rev());
                let kind = error.kind();
                return Ok((
                    walked,
                    matches!(kind, ErrorKind::NotFound | ErrorKind::NotADirectory),
                ));
            }
        }
    }
    Ok((walked, false))
}
