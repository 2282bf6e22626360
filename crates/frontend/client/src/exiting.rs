//! Keeps a process from ending in success over a change that it may have lost (R6).
//!
//! The kernel's close of the [exit guard](crate::connection::Connection::guard_exit) waits for the process's changes,
//! but by then the status is fixed. So an exit with status 0 and an `exec` first ask the node through the guard,
//! unless the process log shows that every change is committed, or has been followed by an error.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::Ordering::SeqCst;

use emberfs_types::{Errno, Lock};
use rustix::fs::fstatfs;

use crate::connection::{CHANNELS_MAX, ChannelSlot};
use crate::hidden::LOCK_OWNERS;
use crate::killing::kill;
use crate::open_file::{Descriptor, cached_stat, may_be_on_mount, with_descriptor};
use crate::process::Process;
use crate::{debts, sys};

const MESSAGE: &[u8] = b"emberfs: killed in place of exiting with 0, since a change may be lost\n";

/// Waits until the process's changes are committed, and fails if one is lost or stays in doubt.
pub fn confirm_changes() -> Result<(), Errno> {
    let Some(process) = Process::get() else { return Ok(()) };
    if process.has_lost_stream.load(SeqCst) {
        return Err(Errno::EIO);
    }
    let is_unconfirmed = |&index: &usize| {
        let known = process.channels.get(index).map_or(Some(false), ChannelSlot::has_unconfirmed);
        known.unwrap_or_else(|| LOCK_OWNERS[index].is_kept())
    };
    (0..CHANNELS_MAX).filter(is_unconfirmed).try_for_each(|index| {
        let _guards = (sys::BlockedSignals::for_upgrade(), sys::NoCancellation::new());
        let check = |guard: BorrowedFd| {
            sys::lock(guard, libc::F_UNLCK, (0, Lock::END)).map_err(|_| Errno::EIO)
        };
        match LOCK_OWNERS[index].number() {
            Some(guard) => check(sys::borrow(guard)),
            None => check(process.open_spare_guard(index).ok_or(Errno::EIO)?.as_fd()),
        }
    })
}

/// Comes last in an exit. Any status but 0 tells of a failure already, and is kept unless a debt is lost.
pub fn check_exit(status: i32) {
    debts::pay_for_good();
    if is_success(status) && confirm_changes().is_err() {
        kill(MESSAGE);
    }
}

/// The same for the end of a thread, which is an exit if the process has no other.
pub fn check_thread_exit(status: i32) {
    if Process::get().is_some_and(|process| !process.has_threads.load(SeqCst)) {
        check_exit(status);
    }
}

/// The same for `exit`, which would flush the streams only after this, and ignore their errors.
pub(crate) fn check_exit_with_streams(status: i32) {
    if is_success(status) {
        _ = flush_streams();
    }
    check_exit(status);
}

/// Flushes the streams that may be on a mount, before the C library drops their errors. Gives the last error.
pub fn flush_streams() -> Option<i32> {
    debts::pay_for_good();
    let mut error = None;
    sys::flush_streams(may_be_on_any_mount, |fd| {
        error = Some(sys::errno());
        note_failed_flush(fd);
    });
    error
}

/// Notes that a stream's buffer is lost with `errno`, in a call whose error a program cannot see or seldom looks at.
pub fn note_failed_flush(fd: BorrowedFd) {
    sys::preserving_errno(|| {
        if means_loss(sys::errno()) && may_be_on_any_mount(fd) && !is_foreign(fd) {
            Process::get().inspect(|it| it.has_lost_stream.store(true, SeqCst));
        }
    });
}

/// Notes that a write or a sync through `fd` is failing with `errno`. The kernel may have made that call.
pub fn note_failure(fd: BorrowedFd) {
    let note = |it: Descriptor| {
        it.process.note_reported(it.key, it.file.volume);
        Some(Ok(()))
    };
    if means_loss(sys::errno()) {
        sys::preserving_errno(|| with_descriptor(fd, note));
    }
}

const fn is_success(status: i32) -> bool {
    status.trailing_zeros() >= u8::BITS
}

const fn means_loss(errno: i32) -> bool {
    matches!(errno, libc::EIO | libc::ENOTCONN | libc::ECONNABORTED)
}

/// The mount of a stream's file may have ended, and then nothing tells it from another file system's.
fn may_be_on_any_mount(fd: BorrowedFd) -> bool {
    crate::io::is_on_mount(fd) || cached_stat(fd).is_none_or(|it| may_be_on_mount(&it))
}

/// Whether a file's file system says that it is of another kind. Those of `/proc` and `/sys` refuse some writes with `EIO`.
fn is_foreign(fd: BorrowedFd) -> bool {
    !crate::io::is_on_mount(fd) && fstatfs(fd).is_ok_and(|it| it.f_type != libc::FUSE_SUPER_MAGIC)
}
