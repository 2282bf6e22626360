//! The system calls that rustix does not wrap.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

/// `_IOR(229, 0, uint32_t)`
const FUSE_DEV_IOC_CLONE: libc::Ioctl = libc::_IOR::<u32>(229, 0);

/// Attaches a newly opened `/dev/fuse` to the mount that `mounted` serves.
pub fn attach(fresh: BorrowedFd, mounted: BorrowedFd) -> io::Result<()> {
    let mounted = mounted.as_raw_fd().cast_unsigned();
    // SAFETY: this request reads one `u32`, which outlives the call, and writes nothing.
    let result = unsafe { libc::ioctl(fresh.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const mounted) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Writes `parts`, and then one byte from an address that has none.
pub fn write_and_fault(fd: BorrowedFd, parts: [&[u8]; 2]) {
    let [first, second] = parts
        .map(|part| libc::iovec { iov_base: part.as_ptr().cast_mut().cast(), iov_len: part.len() });
    let all = [first, second, libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 }];
    // SAFETY: only the kernel follows these pointers, to read, and it checks them as it does.
    unsafe { libc::writev(fd.as_raw_fd(), all.as_ptr(), 3) };
}

/// Whether `tid` is now a thread of the process `pid`.
pub fn is_thread_of(tid: u32, pid: u32) -> bool {
    // SAFETY: the arguments are plain integers, and signal 0 is checked but never delivered.
    let result = unsafe { libc::syscall(libc::SYS_tgkill, pid, tid, 0) };
    // A thread that this user may not signal exists all the same.
    result == 0 || io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}

/// Asks for a time slice of this length for the calling thread. Linux before 6.12 ignores that.
pub fn ask_for_slice(slice: Duration) {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER.cast_unsigned(),
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which outlives the call and says its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
