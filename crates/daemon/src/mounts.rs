//! Finds the node that serves a path.
//!
//! A node names its runtime directory as the source of its mount, so the kernel's mount table is
//! enough to find it. Nothing here accesses an emberfs mount, because this must work while the node
//! is frozen or down.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::path::{Component, Path, PathBuf};
use std::{fs, io, path};

/// The type that the mount table shows.
pub const FILE_SYSTEM_TYPE: &str = "fuse.emberfs";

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
    Ok(fs::read("/proc/self/mountinfo")?.split(|&byte| byte == b'\n').filter_map(parse).collect())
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

/// Reads `36 35 0:52 ROOT POINT OPTIONS... - TYPE SOURCE OPTIONS`.
fn parse(line: &[u8]) -> Option<Mount> {
    let mut fields = line.split(|&byte| byte == b' ').skip(3);
    let (root, point) = (fields.next()?, fields.next()?);
    let mut fields = fields.skip_while(|&field| field != b"-").skip(1);
    let (kind, source) = (fields.next()?, fields.next()?);
    (kind == FILE_SYSTEM_TYPE.as_bytes()).then(|| Mount {
        point: unescape(point),
        root: unescape(root),
        runtime_dir: unescape(source),
    })
}

/// The kernel writes white space and backslashes as `\ooo`.
fn unescape(mut field: &[u8]) -> PathBuf {
    let mut path = Vec::with_capacity(field.len());
    loop {
        field = match field {
            [b'\\', a @ b'0'..=b'3', b @ b'0'..=b'7', c @ b'0'..=b'7', rest @ ..] => {
                path.push((a - b'0') << 6 | (b - b'0') << 3 | (c - b'0'));
                rest
            }
            [byte, rest @ ..] => {
                path.push(*byte);
                rest
            }
            [] => return OsString::from_vec(path).into(),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_our_mounts_are_found_and_their_paths_are_unescaped() {
        let ours = br"9 1 0:5 /a /my\040mail rw shared:7 - fuse.emberfs /dev/shm/e rw,user_id=0";
        let expected =
            Mount { point: "/my mail".into(), root: "/a".into(), runtime_dir: "/dev/shm/e".into() };
        assert_eq!(parse(ours), Some(expected));
        assert_eq!(parse(b"9 1 8:1 / / rw - ext4 /dev/sda1 rw"), None);
    }
}
