//! Keeps a mount point from looking like an empty file system while no node serves it.
//!
//! In the underlying directory, a mail server would find every mailbox missing, and would deliver
//! to the root disk. So a node that fails leaves a disconnected mount there, on which every call
//! gives `ENOTCONN`. In case nothing is mounted, only root has access to the directory itself.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use emberfs_fuse::Options;

use crate::mounts;

/// Leaves a disconnected mount at `point`, unless there is a mount of emberfs already.
pub fn block(point: &Path, runtime_dir: &Path) {
    if is_bare(point) {
        deny_access(point);
        let source = runtime_dir.to_string_lossy().into_owned();
        // Dropping the descriptor disconnects the mount.
        if let Err(error) = emberfs_fuse::mount(point, &Options { source, ..Options::default() }) {
            eprintln!("Warning: the mount point looks like an empty file system: {error}");
        }
    }
}

/// Like [`block`], for a node whose runtime directory is not known. It covers only an empty
/// directory.
pub fn block_if_empty(point: &Path) {
    if is_bare_and_empty(point) {
        block(point, Path::new("unavailable"));
    }
}

/// Takes all permissions from a bare, empty mount point. Only root can then mount on it.
pub fn deny_access(point: &Path) {
    if rustix::process::geteuid().is_root() && is_bare(point) {
        _ = fs::create_dir_all(point);
        if is_bare_and_empty(point) {
            _ = fs::set_permissions(point, PermissionsExt::from_mode(0o000));
        }
    }
}

/// Does not touch a mount of ours, which could wait for a frozen node.
fn is_bare(point: &Path) -> bool {
    !matches!(mounts::containing(point), Ok(Some(_)))
}

fn is_bare_and_empty(point: &Path) -> bool {
    is_bare(point) && fs::read_dir(point).is_ok_and(|mut names| names.next().is_none())
}
