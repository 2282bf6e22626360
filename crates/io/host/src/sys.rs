//! The system calls that rustix does not wrap.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::{IntoRawFd, OwnedFd};
use std::time::Duration;

/// Whether `tid` is now a thread of the process `pid`.
pub fn is_thread_of(tid: u32, pid: u32) -> bool {
    // SAFETY: the arguments are plain integers, and signal 0 is checked but never delivered.
    let result = unsafe { libc::syscall(libc::SYS_tgkill, pid, tid, 0) };
    // A thread that this user may not signal exists all the same.
    result == 0 || io::Error::last_os_error().raw_os_error() == Some(libc::EPERM)
}

/// The pid of the leader of a process's session, or 0 if that is outside the pid namespace, which rustix cannot return.
pub fn session(pid: u32) -> io::Result<u32> {
    // SAFETY: the argument is a plain integer.
    u32::try_from(unsafe { libc::getsid(pid.cast_signed()) })
        .map_err(|_| io::Error::last_os_error())
}

/// Closes a descriptor. Dropping it would discard the error of a delayed write.
pub fn close(file: OwnedFd) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and nothing uses it afterwards.
    let result = unsafe { libc::close(file.into_raw_fd()) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A process's soft and hard limits on a resource, which are then set to `new`. rustix cannot read another's without setting them.
pub fn limit(
    pid: rustix::process::Pid,
    resource: rustix::process::Resource,
    new: Option<[u64; 2]>,
) -> io::Result<[u64; 2]> {
    let (mut old, pid) = ([0; 2], pid.as_raw_nonzero().get());
    let new = new.as_ref().map_or(std::ptr::null(), |it| it.as_ptr());
    // SAFETY: each pointer is null, or points to two words that outlive the call.
    match unsafe { libc::syscall(libc::SYS_prlimit64, pid, resource as u32, new, old.as_mut_ptr()) }
    {
        0 => Ok(old),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Lowers this thread's priority. A failure affects only speed, so it is ignored.
pub fn lower_priority(nice: i32) {
    let _ = rustix::process::nice(nice);
    // Whatever its priority, a running thread gives way at once only to one with a shorter time slice.
    if nice > 0 {
        let _ = set_time_slice(0, Duration::from_millis(30));
    }
}

/// Sets the time slice of the thread `tid`, or of this one if that is 0, and of the threads that it
/// starts. A thread that wakes may preempt one that has a longer slice. Its share of the processor is
/// unchanged. Linux before 6.12 ignores this.
pub fn set_time_slice(tid: i32, slice: Duration) -> io::Result<()> {
    // SAFETY: it is all integers.
    let mut attributes: libc::sched_attr = unsafe { std::mem::zeroed() };
    let size = size_of_val(&attributes);
    // SAFETY: the kernel writes at most `size` bytes.
    if unsafe { libc::syscall(libc::SYS_sched_getattr, tid, &raw mut attributes, size, 0) } != 0 {
        return Err(io::Error::last_os_error());
    }
    attributes.sched_runtime = slice.as_nanos() as u64;
    // SAFETY: the kernel only reads, as many bytes as it has just written.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, tid, &raw const attributes, 0) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

#[test]
fn a_time_slice_leaves_the_priority_as_it_was() {
    let test = || {
        let nice = rustix::process::nice(3).unwrap();
        set_time_slice(0, Duration::from_micros(300)).unwrap();
        assert_eq!(rustix::process::getpriority_process(None), Ok(nice));
    };
    std::thread::spawn(test).join().unwrap();
}
