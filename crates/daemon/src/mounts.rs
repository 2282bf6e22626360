//! Finds the node that serves a path.
//!
//! A node names its runtime directory as the source of its mount, so the kernel's mount table is
//! enough to find it. Nothing here accesses an emberfs mount, because this must work while the node
//! is frozen or down.

use std::ffi::OsString;
use std::fs::File;
use std::ops::ControlFlow;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io, path};

use emberfs_shm::mount_table::{self, Escaped};

/// A mount of emberfs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mount {
    /// Where it is mounted.
    pub point: PathBuf,
    /// What appears there: `/`, unless this is a bind mount of a subtree.
    pub root: PathBuf,
    /// The node's runtime directory.
    pub runtime_dir: PathBuf,
}

/// Every mount of emberfs that this process can see, oldest first.
pub fn all() -> io::Result<Vec<Mount>> {
    read(&File::open("/proc/self/mountinfo")?)
}

fn read(table: &File) -> io::Result<Vec<Mount>> {
    let path = |field: Escaped| PathBuf::from(OsString::from_vec(field.bytes().collect()));
    let mut mounts = Vec::new();
    mount_table::read(table.as_fd(), |line| {
        let (point, root) = (path(line.point), path(line.root));
        mounts.extend(line.node.map(|node| Mount { point, root, runtime_dir: path(node) }));
        ControlFlow::Continue(())
    })?;
    Ok(mounts)
}

/// The mount that holds `path`, and the same path within the cluster's namespace. Symbolic links
/// are followed up to the mount, but not inside it.
pub fn containing(path: &Path) -> io::Result<Option<(Mount, PathBuf)>> {
    let mounts = all()?;
    let path = path::absolute(path)?;
    let mut walked = PathBuf::new();
    let holder = |path: &Path| mounts.iter().rfind(|mount| path.starts_with(&mount.point));
    for component in path.components() {
        if component == Component::ParentDir {
            walked.pop();
        } else {
            walked.push(component);
        }
        if holder(&walked).is_none() {
            walked = fs::canonicalize(&walked)?;
        }
    }
    Ok(holder(&walked).map(|mount| {
        let inside = walked.strip_prefix(&mount.point).expect("the mount holds the path");
        (mount.clone(), mount.root.join(inside).components().collect())
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_mounts_are_found_and_their_paths_are_unescaped() {
        let ours = br"9 1 0:5 /a /my\040mail rw shared:7 - fuse.emberfs /dev/shm/e rw,user_id=0";
        let expected =
            Mount { point: "/my mail".into(), root: "/a".into(), runtime_dir: "/dev/shm/e".into() };
        let table = tempfile::NamedTempFile::new().unwrap();
        fs::write(&table, [&ours[..], b"\n9 1 8:1 / / rw - ext4 /dev/sda1 rw\n"].concat()).unwrap();
        assert_eq!(read(table.as_file()).unwrap(), [expected]);
    }
}
