//! The system calls that rustix does not wrap.

#![allow(unsafe_code)]

use std::io;

/// Whether `tid` is now a thread of the process `pid`.
pub fn is_thread_of(tid: u32, pid: u32) -> bool {
    // SAFETY: the arguments are plain integers, and signal 0 is checked but never delivered.
    let result = unsafe { libc::syscall(libc::SYS_tgkill, pid, tid, 0) };
    // A thread that this user may not signal exists all the same.
    result == 0 || io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}
