//! Ends the watches of a dead mount that have had no [last rescan](super::last_rescan).
//!
//! No call can raise an event on that mount any more, and `IN_UNMOUNT` waits for its last user. But anybody who has a
//! copy of the inotify descriptor can remove a watch, and its owner then gets `IN_IGNORED`, as after `IN_UNMOUNT`.

use std::os::fd::AsRawFd;
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use rustix::fs::{inotify, major, minor};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use super::finder::{inotify_descriptors, watch_field};
use super::watch_list::WatchList;

/// The type of FUSE's file handles, which `/proc` shows for each watch.
const FUSE_HANDLE: u64 = 0x81;

/// How long the node's last mount may take to tell its watches of its end.
pub fn time_for_last_rescans(runtime_dir: &Path) -> Duration {
    super::last_rescan::time_allowed(WatchList::at(runtime_dir).read().len())
}

/// Whether the node's last mount has ended without telling all of its watches. This says so only once.
pub fn take_untold_watches(runtime_dir: &Path) -> bool {
    let list = WatchList::at(runtime_dir);
    let has_any = !list.read().is_empty();
    list.remove();
    has_any
}

/// Ends a process's watches on the FUSE mounts that have one of these devices, if that `is_dead`.
pub fn end_watches(pid: u32, devices: &[u64], is_dead: impl Fn(u64) -> bool) -> io::Result<()> {
    const PIDFD_THREAD: PidfdFlags = PidfdFlags::from_bits_retain(libc::O_EXCL.cast_unsigned());
    let (thread, numbers) = inotify_descriptors(pid)?;
    for number in numbers {
        let owner =
            pidfd_open(emberfs_host::pid(thread).ok_or(io::ErrorKind::NotFound)?, PIDFD_THREAD)?;
        let number = number.parse().map_err(io::Error::other)?;
        let Ok(copy) = pidfd_getfd(owner, number, PidfdGetfdFlags::empty()) else { continue };
        let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", copy.as_raw_fd()))?;
        // A device is judged after its watches were read, since a new file system can take its number at any time.
        for &device in devices {
            let listed = u64::from(major(device)) << 20 | u64::from(minor(device));
            let is_on = |line: &&str| {
                watch_field(line, "sdev:") == Some(listed)
                    && watch_field(line, "fhandle-type:") == Some(FUSE_HANDLE)
            };
            let watches: Vec<_> =
                info.lines().filter(is_on).filter_map(|it| watch_field(it, "wd:")).collect();
            if !watches.is_empty() && is_dead(device) {
                for watch in watches {
                    _ = inotify::remove_watch(&copy, watch as i32);
                }
            }
        }
    }
    Ok(())
}
