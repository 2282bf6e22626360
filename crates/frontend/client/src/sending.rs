//! Writes to a pipe or a socket as one part of a longer call, such as `sendfile`.
//!
//! A handler that ran inside a blocking `write` would find that call half made, and nothing would tell it how
//! much had been written. So signals are blocked, no write waits, and handlers run only in the waits between writes.

use std::io::IoSlice;
use std::os::fd::BorrowedFd;
use std::time::Duration;

use emberfs_types::Errno;
use rustix::fs::{OFlags, fcntl_getfl};
use rustix::io::{ReadWriteFlags, pwritev2};
use rustix::net::sockopt::{Timeout, socket_timeout};

use crate::io::errno;
use crate::sys::{self, BlockedSignals};

/// How long a wait can delay a handler that has `SA_RESTART`, if another handler lacks it.
const RESTARTS_EVERY: Duration = Duration::from_millis(20);

/// One call's writes to a target. Signals are blocked until it is dropped.
pub struct Sending<'a> {
    target: BorrowedFd<'a>,
    signals: BlockedSignals,
}

impl<'a> Sending<'a> {
    /// Begins the call.
    pub fn to(target: BorrowedFd<'a>) -> Self {
        Self { target, signals: BlockedSignals::new() }
    }

    /// Writes what fits now. Gives `EOPNOTSUPP` for a target that has no such write, as a terminal or a named pipe.
    pub fn write(&self, data: &[u8]) -> Result<usize, Errno> {
        pwritev2(self.target, &[IoSlice::new(data)], u64::MAX, ReadWriteFlags::NOWAIT)
            .map_err(errno)
    }

    /// Runs the handlers of the signals that have come, and returns whether there were any.
    pub fn is_interrupted(&self) -> bool {
        self.signals.wait(None, Some(Duration::ZERO), |_| false).is_err()
    }

    /// Waits for room as a `write` would, and gives its errors. Unless the call `has_sent` something, it is to
    /// begin afresh afterwards, since a handler may have run.
    pub fn wait(&self, has_sent: bool) -> Result<(), Errno> {
        if fcntl_getfl(self.target).map_err(errno)?.contains(OFlags::NONBLOCK) {
            return Err(Errno::EAGAIN);
        }
        let target = Some(self.target);
        let limit = socket_timeout(self.target, Timeout::Send).ok().flatten();
        if has_sent || limit.is_some() {
            return self.signals.wait(target, limit, |_| false)?.then_some(()).ok_or(Errno::EAGAIN);
        }
        if !self.signals.program_takes().any(sys::interrupts) {
            _ = self.signals.wait(target, None, |_| false);
            return Ok(());
        }
        // A wait does not say which signal has ended it, so the two kinds are let in by turns.
        let slice = self.signals.program_takes().any(sys::restarts).then_some(RESTARTS_EVERY);
        while !self.signals.wait(target, slice, sys::restarts)?
            && self.signals.wait(None, Some(Duration::ZERO), sys::interrupts).is_ok()
        {}
        Ok(())
    }
}
