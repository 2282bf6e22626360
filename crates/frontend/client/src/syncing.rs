//! `sync` and `syncfs`, which most kernels do not pass on to a FUSE mount.

use std::ffi::CStr;
use std::ops::ControlFlow;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use emberfs_shm::{SyncProbe, mount_table};
use emberfs_types::Errno;
use rustix::fs::{Mode, OFlags, fgetxattr, getxattr, open};
use rustix::io::Errno as Raw;

use crate::io::is_on_mount;
use crate::mounts::ShortPath;
use crate::open_file::{cached_stat, may_be_on_mount};
use crate::sys::{self, NoCancellation};

/// `syncfs`, where `kernel` makes the system call. On a mount that call would add nothing.
/// It could only wait a second time, in a request that does not name the descriptor.
pub fn syncfs(fd: BorrowedFd, kernel: impl FnOnce() -> Result<(), Errno>) -> Result<(), Errno> {
    crate::debts::pay();
    crate::upgrade::upgrade(fd.as_raw_fd())?;
    if !is_on_mount(fd) {
        kernel()?;
    }
    sync_mount(fd)
}

fn sync_mount(fd: BorrowedFd) -> Result<(), Errno> {
    // The table of mounts may lack this one, so every file system that could be ours is asked.
    if cached_stat(fd).is_some_and(|cached| !may_be_on_mount(&cached)) {
        return Ok(());
    }
    // An earlier daemon or a sandbox refuses the `ioctl` with some other error.
    let answer = is_on_mount(fd)
        .then(|| sys::ask_for_syncfs(fd))
        .filter(|it| matches!(*it, Err(Raw::NODATA | Raw::IO)));
    match answer.unwrap_or_else(|| fgetxattr(fd, SyncProbe::Syncfs.name(), &mut [0u8; 0]).map(drop))
    {
        Ok(()) | Err(Raw::NODATA) => Ok(()),
        // This is how other file systems refuse the name.
        Err(Raw::OPNOTSUPP | Raw::INVAL | Raw::RANGE | Raw::ACCESS | Raw::PERM)
            if !is_on_mount(fd) =>
        {
            Ok(())
        }
        Err(errno) => Err(Errno(errno.raw_os_error())),
    }
}

/// What follows the kernel's `sync`. The mounts of other users are left out, since they could stall it.
pub fn sync_mounts() {
    let _cancellation = NoCancellation::new();
    let Ok(table) = open(c"/proc/self/mountinfo", OFlags::CLOEXEC, Mode::empty()) else { return };
    let owners = [Some(0), Some(rustix::process::geteuid().as_raw())];
    let _ = mount_table::read(table.as_fd(), |line| {
        if line.node.is_some()
            && owners.contains(&line.owner)
            && let Some(point) = ShortPath::<2048>::collect(line.point.bytes().chain([0]))
            && let Ok(point) = CStr::from_bytes_with_nul(point.as_bytes())
        {
            let _ = getxattr(point, SyncProbe::Sync.name(), &mut [0u8; 0]);
        }
        ControlFlow::Continue(())
    });
}
