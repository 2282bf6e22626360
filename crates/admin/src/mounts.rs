//! Finds the node that serves a path.
//!
//! A node names its runtime directory as the source of its mount, so the kernel's mount table is
//! enough to find it. Nothing here accesses an emberfs mount, because this must work while the node
//! is frozen or down.
//!
//! Any user can make a FUSE mount with our type and any source. So only the mounts of root and of
//! this process's own user count.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io, path};

use emberfs_shm::mount_table::{self, Escaped};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

const TABLE: &str = "/proc/self/mountinfo";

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

/// Whether a command may believe what this user's mount, socket or file says.
pub fn is_trusted(user: u32) -> bool {
    user == 0 || user == rustix::process::geteuid().as_raw()
}

/// Every mount of emberfs that this process can see and trusts, oldest first.
pub fn all() -> io::Result<Vec<Mount>> {
    Ok(parse(&fs::read(TABLE)?).map(|(_, mount)| mount).collect())
}

/// Where anything is mounted, of any type.
pub fn points() -> io::Result<Vec<PathBuf>> {
    let table = fs::read(TABLE)?;
    let lines = table.split(|&byte| byte == b'\n').filter_map(mount_table::parse);
    Ok(lines.map(|line| unescaped(line.point)).collect())
}

fn unescaped(field: Escaped) -> PathBuf {
    OsString::from_vec(field.bytes().collect()).into()
}

/// Whether `point` leads to the top of a node's mount, which has been neither detached, moved nor covered.
pub fn leads_to(point: &Path, runtime_dir: &Path) -> io::Result<bool> {
    // With this flag the kernel makes no request.
    let Ok(found) = statx(CWD, point, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID) else {
        return Ok(false);
    };
    Ok(parse(&fs::read(TABLE)?).any(|(id, mount)| {
        id == found.stx_mnt_id && mount.runtime_dir == runtime_dir && mount.root == Path::new("/")
    }))
}

/// The trusted mounts of emberfs in a table, each with its id.
fn parse(table: &[u8]) -> impl Iterator<Item = (u64, Mount)> {
    table.split(|&byte| byte == b'\n').filter_map(mount_table::parse).filter_map(move |line| {
        let runtime_dir = unescaped(line.node.filter(|_| line.owner.is_some_and(is_trusted))?);
        let (point, root) = (unescaped(line.point), unescaped(line.root));
        Some((line.id, Mount { point, root, runtime_dir }))
    })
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
        let ours = br"9 1 0:5 /a /my\040mail rw shared:7 - fuse.emberfs /dev/shm/e rw,user_id=0,group_id=0";
        let expected =
            Mount { point: "/my mail".into(), root: "/a".into(), runtime_dir: "/dev/shm/e".into() };
        let table = [&ours[..], b"\n9 1 8:1 / / rw - ext4 /dev/sda1 rw\n"].concat();
        assert_eq!(parse(&table).collect::<Vec<_>>(), [(9, expected)]);
    }

    #[test]
    fn only_a_trusted_users_mount_is_found_however_long_its_line() {
        let other = format!("{}7", rustix::process::geteuid().as_raw());
        for length in (1950..2050).chain([1, 4000]) {
            for (user, count) in [("0", 1), (&*other, 0)] {
                let (point, options) =
                    ("x".repeat(length), format!("rw,user_id={user},group_id=0"));
                let line = format!("9 1 0:5 / /{point} rw - fuse.emberfs /dev/shm/e {options}\n");
                assert_eq!(parse(line.as_bytes()).count(), count);
            }
        }
    }
}
