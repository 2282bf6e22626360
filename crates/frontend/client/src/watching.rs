//! Reports inotify watches to the node, through the mount.

use std::ffi::CStr;

use emberfs_shm::WATCH_PROBE;
use rustix::fs::{getxattr, lgetxattr};

/// What follows the kernel's `inotify_add_watch`. Any other file system refuses the probe.
pub fn note_watch(path: &CStr, follows_link: bool) {
    let nothing = &mut [0u8; 0];
    let _ = if follows_link {
        getxattr(path, WATCH_PROBE, nothing)
    } else {
        lgetxattr(path, WATCH_PROBE, nothing)
    };
}
