//! Writes to a pipe, a socket or a device as one part of a longer call, such as `sendfile`.
//!
//! A handler that ran inside a blocking `write` would find that call half made, and nothing would tell it how
//! much had been written. So signals are blocked, no write waits, and handlers run only in the waits between writes.

use std::io::IoSlice;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use emberfs_shm::now;
use emberfs_types::Errno;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, OFlags, fcntl_getfl};
use rustix::io::{Errno as Raw, ReadWriteFlags, pwritev2, write};
use rustix::net::sockopt::{Timeout, socket_timeout};
use rustix::net::{SendFlags, send};

use crate::io::errno;
use crate::sys::{self, BlockedSignals, PrivateMemory};

/// How often a wait tries its write again, since no poll reports that a full Unix socket has been shut down.
/// It can delay a handler that has `SA_RESTART` for as long.
const TRY_EVERY: Duration = Duration::from_millis(50);

/// One call's writes to a target. Signals are blocked until it is dropped.
pub struct Sending<'a> {
    target: BorrowedFd<'a>,
    kind: FileType,
    signals: BlockedSignals,
}

impl<'a> Sending<'a> {
    /// Begins the call.
    pub fn to(target: BorrowedFd<'a>, kind: FileType) -> Self {
        let signals = BlockedSignals::new();
        crate::debts::pay();
        Self { target, kind, signals }
    }

    /// Runs the handlers of the signals that have come, and returns whether there were any.
    pub fn is_interrupted(&self) -> bool {
        self.signals.wait(None, Duration::ZERO, |_| false).is_err()
    }

    /// Writes some bytes, and waits for room as the kernel would. `None` if a handler has run and the call is
    /// to begin afresh, which is never so once it `has_sent` something.
    pub fn write(&self, data: &[u8], has_sent: bool) -> Option<Result<usize, Errno>> {
        let began = now();
        loop {
            match self.write_now(data, has_sent) {
                Err(Errno::EAGAIN) if self.may_wait(has_sent) => {}
                result => return Some(result),
            }
            let limit = socket_timeout(self.target, Timeout::Send).ok().flatten();
            let left =
                limit.map_or(TRY_EVERY, |it| it.saturating_sub(now() - began).min(TRY_EVERY));
            if left.is_zero() {
                return Some(Err(Errno::EAGAIN));
            }
            // A wait does not say which signal has ended it, so the two kinds are let in by turns.
            let may_restart = !has_sent && limit.is_none();
            let takes_turns = may_restart && self.signals.program_takes().any(sys::interrupts);
            let held = if takes_turns { sys::restarts } else { |_| false };
            if let Err(errno) = self.signals.wait(Some(self.target), left, held) {
                return (takes_turns || !may_restart).then_some(Err(errno));
            } else if takes_turns {
                self.signals.wait(None, Duration::ZERO, sys::interrupts).ok()?;
            }
        }
    }

    /// The kernel never waits for a pipe that has taken something.
    fn may_wait(&self, has_sent: bool) -> bool {
        !(has_sent && self.kind == FileType::Fifo)
            && fcntl_getfl(self.target).is_ok_and(|it| !it.contains(OFlags::NONBLOCK))
    }

    fn write_now(&self, data: &[u8], has_sent: bool) -> Result<usize, Errno> {
        if self.kind == FileType::Socket {
            let quiet = if has_sent { SendFlags::NOSIGNAL } else { SendFlags::empty() };
            return send(self.target, data, SendFlags::DONTWAIT | quiet).map_err(errno);
        }
        match pwritev2(self.target, &[IoSlice::new(data)], u64::MAX, ReadWriteFlags::NOWAIT) {
            // A pipe that was opened by a name. It keeps the pages that it is given.
            Err(Raw::OPNOTSUPP) if self.kind == FileType::Fifo => {
                let mut pages = PrivateMemory::new(data.len()).ok_or(Errno(libc::ENOMEM))?;
                pages.copy_from_slice(data);
                sys::give_to_pipe(self.target, pages)
            }
            // Another device. A terminal promises room for only one byte.
            Err(Raw::OPNOTSUPP) => {
                let polled = &mut [PollFd::new(&self.target, PollFlags::OUT)];
                if poll(polled, Some(&Timespec::default())).map_err(errno)? == 0 {
                    return Err(Errno::EAGAIN);
                }
                let len = if sys::is_terminal(self.target) { 1 } else { data.len() };
                write(self.target, &data[..len]).map_err(errno)
            }
            result => result.map_err(errno),
        }
    }
}
