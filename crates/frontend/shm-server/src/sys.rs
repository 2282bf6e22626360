//! The one system call that rustix does not wrap.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

/// The real, effective, saved and file system user, and then the same four groups.
pub type Ids = [u32; 8];

/// The ids of the process behind a pidfd. Needs Linux 6.13.
pub fn ids(pidfd: BorrowedFd) -> io::Result<Ids> {
    /// The first version of `struct pidfd_info`.
    #[repr(C)]
    #[derive(Default)]
    struct Info {
        mask: u64,
        cgroup: u64,
        pids: [u32; 3],
        /// Users and groups in turn.
        ids: [u32; 8],
        spare: u32,
    }
    const GET_INFO: libc::Ioctl = libc::_IOWR::<Info>(0xff, 11);
    const CREDENTIALS: u64 = 1 << 1;

    let mut info = Info { mask: CREDENTIALS, ..Info::default() };
    // SAFETY: the request carries the size of `info`, and the kernel touches no more than that.
    if unsafe { libc::ioctl(pidfd.as_raw_fd(), GET_INFO, &raw mut info) } != 0 {
        return Err(io::Error::last_os_error());
    }
    if info.mask & CREDENTIALS == 0 {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok([0, 2, 4, 6, 1, 3, 5, 7].map(|at| info.ids[at]))
}
