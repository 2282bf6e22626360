//! Reads a path in the backups, as `list`, `verify`, `prune` and `restore` take it.
//!
//! Such a path starts at the top of the file system, whereas a shell's paths start in the working directory.
//! `prune` acts on every volume below its path, so text that could name two places is refused.

use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use emberfs_admin::mounts;
use emberfs_backup::Repository;

use crate::show::safe;

/// As [`resolve`], and also takes a path that begins with a mount point, unless the backups have that very path.
pub fn resolve_for(given: &Path, repository: &Repository) -> Result<PathBuf> {
    let path = resolve(given)?;
    match given.is_absolute().then(|| mounts::containing(given)) {
        Some(Ok(Some((_, inside)))) if !repository.knows(&path)? => {
            Ok(inside.components().collect())
        }
        _ => Ok(path),
    }
}

/// The path from the top of the file system.
pub fn resolve(given: &Path) -> Result<PathBuf> {
    // A working directory that has been removed is in no mount.
    let working_dir = || Some(mounts::containing(Path::new(".")).ok()??.1);
    resolve_in(given, working_dir)
}

/// `working_dir` gives the working directory as its cluster names it, if it is in a mount.
fn resolve_in(given: &Path, working_dir: impl FnOnce() -> Option<PathBuf>) -> Result<PathBuf> {
    let (shown, top) = (safe(given), Path::new("/"));
    ensure!(
        given.components().all(|name| name != Component::ParentDir),
        "{shown} has `..`; give the path without it"
    );
    let start = match given.components().next() {
        None => bail!("the path is empty. For every volume, give /"),
        Some(Component::RootDir) => top.into(),
        Some(Component::CurDir) => working_dir().with_context(|| {
            format!("{shown} is not in an emberfs mount. Give a path that begins with /")
        })?,
        Some(_) => match working_dir().filter(|dir| dir != top) {
            None => top.into(),
            Some(dir) => {
                bail!("{shown} could mean /{shown} or {}. Give one of those", safe(dir.join(given)))
            }
        },
    };
    Ok(start.join(given).components().collect())
}

#[test]
fn a_path_is_taken_only_if_it_has_one_meaning() {
    let cases = [
        ("/", Some("/one"), Some("/")),
        ("//two/./ada/", Some("/one"), Some("/two/ada")),
        (".", Some("/one"), Some("/one")),
        ("./ada/", Some("/one"), Some("/one/ada")),
        ("two", None, Some("/two")),
        ("two", Some("/"), Some("/two")),
        ("two", Some("/one"), None),
        (".", None, None),
        ("./", None, None),
        ("", None, None),
        ("", Some("/one"), None),
        ("..", Some("/one"), None),
        ("/one/..", None, None),
    ];
    for (given, working_dir, expected) in cases {
        let resolved = resolve_in(given.as_ref(), || working_dir.map(Into::into)).ok();
        assert_eq!(
            resolved.as_deref().and_then(Path::to_str),
            expected,
            "{given} in {working_dir:?}"
        );
    }
}
