//! Describes all that a backup promises to keep of a directory tree, so that two can be compared.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A line about each file, by its path below the top.
pub type Tree = BTreeMap<PathBuf, String>;

/// A directory and everything below it, in order.
pub fn paths(top: &Path) -> Vec<PathBuf> {
    let mut found = vec![top.to_owned()];
    if fs::symlink_metadata(top).is_ok_and(|it| it.is_dir()) {
        found.extend(fs::read_dir(top).unwrap().flat_map(|it| paths(&it.unwrap().path())));
    }
    found.sort();
    found
}

pub fn describe(top: &Path) -> Tree {
    let mut first_names = HashMap::new();
    let line = |path: PathBuf| {
        let name = path.strip_prefix(top).unwrap().to_owned();
        let found = fs::symlink_metadata(&path).unwrap();
        let contents = match found.file_type() {
            kind if kind.is_symlink() => format!("-> {}", fs::read_link(&path).unwrap().display()),
            kind if kind.is_file() => {
                let mut hash = DefaultHasher::new();
                fs::read(&path).unwrap().hash(&mut hash);
                format!("{} bytes, hash {:x}", found.len(), hash.finish())
            }
            kind if kind.is_dir() => String::new(),
            _ => format!("device {}", found.rdev()),
        };
        let first_name = first_names.entry(found.ino()).or_insert_with(|| name.clone()).display();
        let (mode, uid, gid) = (found.mode(), found.uid(), found.gid());
        let (time, xattrs) = (found.modified().unwrap(), xattrs(&path));
        (name, format!("{mode:o} {uid}:{gid} {time:?} {contents}, is {first_name}, {xattrs:?}"))
    };
    paths(top).into_iter().map(line).collect()
}

fn xattrs(path: &Path) -> BTreeMap<String, Vec<u8>> {
    let (mut names, mut value) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let len = rustix::fs::llistxattr(path, &mut names).unwrap();
    let names = names[..len].split(|&byte| byte == 0).filter(|name| name.starts_with(b"user."));
    let read = |name: &[u8]| {
        let len = rustix::fs::lgetxattr(path, name, &mut value).unwrap();
        (name.escape_ascii().to_string(), value[..len].to_vec())
    };
    names.map(read).collect()
}

/// Names only the files that differ.
#[track_caller]
pub fn assert_same(found: &Tree, expected: &Tree) {
    let names = expected.keys().chain(found.keys().filter(|name| !expected.contains_key(*name)));
    let differences: Vec<_> = names
        .map(|name| (name, found.get(name), expected.get(name)))
        .filter(|(_, found, expected)| found != expected)
        .take(5)
        .collect();
    assert!(differences.is_empty(), "each as found, and as expected: {differences:#?}");
}
