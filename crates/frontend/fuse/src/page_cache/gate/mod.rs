//! The gate: makes a call that the kernel would answer from its cache wait for this node's consent.
//!
//! A cached size or page cannot expire, so after a pause a program could use it before the node has
//! had a processor. But each call that reads a file first waits for fanotify's `FAN_ACCESS_PERM`, if
//! somebody listens. The invalidator does, on the node's own file system, and [decides](keeper) on each.
//!
//! Only regular files have events. To report one, the kernel opens the file. Whoever reads the mount must [`answer`] that at once,
//! or the caller gets `EPERM`.
//!
//! Invariants:
//! - The file system is marked before anybody can reach it, since the kernel decides at each open
//!   whether to report the file's reads.
//! - A closed group allows every call. So the mark is removed only once every size has been poisoned,
//!   and the group is [kept](store) beyond the node's processes.

pub mod callers;
pub mod keeper;
mod rounds;
mod store;

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd, RawFd};
use std::path::Path;
use std::sync::Arc;

use emberfs_types::Errno;
use rustix::fs::CWD;
use rustix::io::ioctl_fionread;
use zerocopy::IntoBytes;

use crate::abi::{self, opcode};
use crate::decode::Arguments;
use crate::device::Device;
use crate::sys;

/// The flags with which the kernel opens a file for the gate. No program can forge them, because `open`
/// adds `O_DSYNC` to the other bit of `O_SYNC`. With `O_NONBLOCK` nobody's lease delays the open.
const FLAGS: i32 = libc::O_SYNC & !libc::O_DSYNC | libc::O_NOATIME | libc::O_NONBLOCK;
/// The handle of every file that is opened for the gate. It is later than any time since boot.
const HANDLE: u64 = u64::MAX;
/// A test for a lock at this offset is from [`is_in_doubt`]. No announcement has it, since it names no thread.
const DOUBT_OFFSET: u64 = 1;

/// The fanotify group of one mount.
#[derive(Clone, Debug)]
pub struct Gate(Arc<OwnedFd>);

impl Gate {
    /// Makes a group that watches nothing yet.
    pub fn new() -> io::Result<Self> {
        // Only a group of this class may choose the error of a call that it denies.
        let flags = libc::FAN_CLASS_PRE_CONTENT
            | libc::FAN_CLOEXEC
            | libc::FAN_REPORT_TID
            | libc::FAN_UNLIMITED_QUEUE;
        sys::fanotify_init(flags, FLAGS | libc::O_LARGEFILE | libc::O_CLOEXEC).map(Self::from)
    }

    /// Watches a file system that is not attached anywhere yet, and so has no other callers. The mark also
    /// covers its bind mounts, and its copies in other mount namespaces.
    pub(crate) fn watch(&self, detached: BorrowedFd) -> io::Result<()> {
        self.mark(libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM, detached, Path::new("."))
    }

    /// Stops watching.
    pub(crate) fn unwatch(&self) {
        _ = self.mark(libc::FAN_MARK_FLUSH | libc::FAN_MARK_FILESYSTEM, CWD, Path::new(""));
    }

    /// How many events have not been read yet.
    fn queued(&self) -> usize {
        ioctl_fionread(self).unwrap_or(0) as usize / size_of::<libc::fanotify_event_metadata>()
    }

    /// Lets the call of an event go on, or fails it. Returns false if no event has that descriptor.
    fn respond(&self, file: RawFd, verdict: Result<(), Errno>) -> bool {
        let send =
            |response: u32| rustix::io::write(self, [file.cast_unsigned(), response].as_bytes());
        match verdict {
            Ok(()) => send(libc::FAN_ALLOW),
            // Before Linux 6.14 the error can only be `EPERM`.
            Err(errno) => send(libc::FAN_DENY | errno.0.cast_unsigned() << 24)
                .or_else(|_| send(libc::FAN_DENY)),
        }
        .is_ok()
    }

    fn mark(&self, how: u32, directory: BorrowedFd, path: &Path) -> io::Result<()> {
        sys::fanotify_mark(self.as_fd(), how, libc::FAN_ACCESS_PERM, directory, path)
    }
}

impl From<OwnedFd> for Gate {
    fn from(group: OwnedFd) -> Self {
        Self(group.into())
    }
}

impl AsFd for Gate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// Answers a request if it opens or closes a file for the gate or is from [`is_in_doubt`], and returns whether it did.
/// `may_have_been_stale` says whether the caller may have found an old size in the kernel.
pub fn answer(
    device: &Device,
    header: &abi::InHeader,
    mut args: Arguments,
    backing: Option<u32>,
    may_have_been_stale: impl FnOnce() -> bool,
) -> bool {
    let is_gates = |flags: i32| flags & (FLAGS | libc::O_DSYNC) == FLAGS;
    let asks_for_doubt = |it: abi::LockIn| it.fh == HANDLE && it.lock.start == DOUBT_OFFSET;
    match header.opcode {
        opcode::OPEN if args.take().is_ok_and(is_gates) => {
            let opened =
                abi::OpenOut::direct(HANDLE, abi::FOPEN_KEEP_CACHE | abi::FOPEN_NOFLUSH, backing);
            device.reply(header.unique, Ok(opened.as_bytes()));
        }
        opcode::RELEASE | opcode::FLUSH if args.take() == Ok(HANDLE) => {
            device.reply(header.unique, Ok(&[]));
        }
        opcode::GETLK if args.take().is_ok_and(asks_for_doubt) => {
            let kind = if may_have_been_stale() { libc::F_WRLCK } else { libc::F_UNLCK };
            let lock = abi::FileLock { kind, ..Default::default() };
            device.reply(header.unique, Ok(lock.as_bytes()));
        }
        _ => return false,
    }
    true
}

/// Asks the daemon whether the caller may have found an old size.
fn is_in_doubt(file: &OwnedFd) -> bool {
    let conflict = sys::conflict_at(file.as_fd(), DOUBT_OFFSET);
    !conflict.is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
}

/// Tells the daemon that a thread begins a [transfer](super::transfers) of `len` bytes of an event's file, or
/// with 0 any other call. The message has the form of a test for a lock.
fn announce(file: &OwnedFd, tid: u32, len: u32) {
    // If this fails there is no daemon, and the next one knows of no transfer.
    _ = sys::conflict_at(file.as_fd(), u64::from(tid) << 32 | u64::from(len));
}

/// Answers a request if it is from [`announce`], and gives its thread and its length.
pub fn take_announcement(
    device: &Device,
    header: &abi::InHeader,
    mut args: Arguments,
) -> Option<(u32, u32)> {
    let request = (header.opcode == opcode::GETLK).then(|| args.take::<abi::LockIn>().ok())??;
    (request.fh == HANDLE).then(|| {
        let unlocked = abi::FileLock { kind: libc::F_UNLCK, ..Default::default() };
        device.reply(header.unique, Ok(unlocked.as_bytes()));
        ((request.lock.start >> 32) as u32, request.lock.start as u32)
    })
}
