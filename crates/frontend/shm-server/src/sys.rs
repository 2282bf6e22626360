//! The system calls that rustix does not wrap.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};

use rustix::process::{PidfdFlags, getpid, pidfd_open};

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

/// The user namespace of the process behind a pidfd. Needs Linux 6.11.
pub fn user_namespace(pidfd: BorrowedFd) -> io::Result<OwnedFd> {
    const GET_USER_NAMESPACE: libc::Ioctl = libc::_IO(0xff, 9);
    // SAFETY: the request takes no memory, and its result is a new descriptor that nothing else owns.
    unsafe {
        match libc::ioctl(pidfd.as_raw_fd(), GET_USER_NAMESPACE, 0) {
            -1 => Err(io::Error::last_os_error()),
            fd => Ok(OwnedFd::from_raw_fd(fd)),
        }
    }
}

/// The inode of a pidfd for the process that connected to a socket, which is that process's
/// [`emberfs_types::ProcessId::started`]. `None` before Linux 6.5.
pub fn peer_started(socket: BorrowedFd) -> io::Result<Option<u64>> {
    const SO_PEERPIDFD: libc::c_int = 77;
    let (mut pidfd, mut len) = (-1_i32, size_of::<i32>() as libc::socklen_t);
    let (fd, value) = (socket.as_raw_fd(), (&raw mut pidfd).cast());
    // SAFETY: the kernel writes at most `len` bytes.
    if unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, SO_PEERPIDFD, value, &raw mut len) } != 0 {
        let error = io::Error::last_os_error();
        return if error.raw_os_error() == Some(libc::ENOPROTOOPT) { Ok(None) } else { Err(error) };
    }
    // SAFETY: the kernel has just made this descriptor, and nothing else owns it.
    let pidfd = unsafe { OwnedFd::from_raw_fd(pidfd) };
    Ok(Some(rustix::fs::fstat(pidfd)?.st_ino))
}

/// Moves this thread to a new network namespace.
pub fn leave_network() -> io::Result<()> {
    // SAFETY: the descriptors stay shared, which is all that this call could make unsound.
    Ok(unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNET) }?)
}

/// Whether the kernel tells a process's ids without `/proc`.
pub fn has_cheap_credentials() -> bool {
    pidfd_open(getpid(), PidfdFlags::empty()).is_ok_and(|it| ids(it.as_fd()).is_ok())
}
