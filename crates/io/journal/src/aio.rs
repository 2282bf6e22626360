//! A durable write whose completion can be polled for.
//!
//! A thread that waits in `pwritev2` sleeps twice, for the write and for the flush of the disk's
//! cache, and its processor halts each time. That costs a fifth of a flush (`journal/flushing.md`).
//! With Linux's asynchronous I/O, the kernel starts the second step from the first one's
//! completion, without waking the thread.

#![allow(unsafe_code)]

use std::ffi::c_long;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::{Duration, Instant};
use std::{io, mem, ptr, thread};

/// A write that takes longer than this gains little from being polled for.
const SPIN: Duration = Duration::from_millis(2);
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_FLAG_RESFD: u32 = 1;

/// The kernel's `io_event`.
#[derive(Default)]
#[repr(C)]
struct Event {
    _request: [u64; 2],
    result: i64,
    _spare: i64,
}

/// A queue in the kernel, with room for one write.
#[derive(Debug)]
pub(crate) struct Aio(libc::c_ulong);

fn checked(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

impl Aio {
    /// Fails if the kernel has no such queues, or too many already.
    pub fn new() -> io::Result<Self> {
        let mut context = 0;
        // SAFETY: the kernel writes only `context`.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, 1 as c_long, &raw mut context) })?;
        Ok(Self(context))
    }

    /// Starts a `pwritev2` with `RWF_DSYNC`, whose end signals `eventfd`. This can wait for the disk.
    /// Only the kernel reads `from`, and it has pinned or copied those pages on return.
    ///
    /// An error means that the write has not begun, as when the kernel is short of memory, so the
    /// caller may make it another way. The disk's errors come only as results.
    pub fn submit(
        &self,
        file: BorrowedFd,
        from: libc::iovec,
        at: i64,
        eventfd: Option<BorrowedFd>,
    ) -> io::Result<()> {
        // SAFETY: it is all integers.
        let mut request: libc::iocb = unsafe { mem::zeroed() };
        request.aio_lio_opcode = IOCB_CMD_PWRITE;
        request.aio_rw_flags = libc::RWF_DSYNC;
        request.aio_fildes = file.as_raw_fd().cast_unsigned();
        request.aio_buf = from.iov_base.expose_provenance() as u64;
        request.aio_nbytes = from.iov_len as u64;
        request.aio_offset = at;
        if let Some(eventfd) = eventfd {
            request.aio_flags = IOCB_FLAG_RESFD;
            request.aio_resfd = eventfd.as_raw_fd().cast_unsigned();
        }
        let requests = [&raw mut request];
        // SAFETY: the kernel copies the request, and writes to no memory but that.
        checked(unsafe { libc::syscall(libc::SYS_io_submit, self.0, 1 as c_long, &requests) })?;
        Ok(())
    }

    /// Polls for the result of the write that has been submitted.
    pub fn wait(&self) -> io::Result<usize> {
        let began = Instant::now();
        loop {
            match self.take_result(began.elapsed() >= SPIN) {
                Some(result) => return result,
                // The kernel's worker may need this very processor for the second step.
                None => thread::yield_now(),
            }
        }
    }

    /// `None` if the write is still under way. A wait ends early if the process is stopped.
    pub fn take_result(&self, wait: bool) -> Option<io::Result<usize>> {
        let (mut event, one) = (Event::default(), 1 as c_long);
        let at_once = libc::timespec { tv_sec: 0, tv_nsec: 0 };
        let limit = if wait { ptr::null() } else { &raw const at_once };
        // SAFETY: the kernel reads `limit`, and writes at most one event.
        let taken = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.0, one, one, &raw mut event, limit)
        };
        if let Err(error) = checked(taken) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "the arguments are valid");
        }
        let failed = |_| io::Error::from_raw_os_error(-event.result as i32);
        (taken == one).then(|| event.result.try_into().map_err(failed))
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: the queue is empty, and nothing else names it.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}
