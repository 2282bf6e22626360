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

use crate::Flush;

/// A write that takes longer than this gains little from being polled for.
const SPIN: Duration = Duration::from_millis(2);
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_FDSYNC: u16 = 3;
const IOCB_FLAG_RESFD: u32 = 1;

/// The kernel's `io_event`.
#[derive(Default)]
#[repr(C)]
struct Event {
    _request: [u64; 2],
    result: i64,
    _spare: i64,
}

/// A queue in the kernel, with room for the writes of one batch.
#[derive(Debug)]
pub(crate) struct Aio(libc::c_ulong);

fn checked(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

fn request(command: u16, file: BorrowedFd, eventfd: Option<BorrowedFd>) -> libc::iocb {
    // SAFETY: it is all integers.
    let mut request: libc::iocb = unsafe { mem::zeroed() };
    request.aio_lio_opcode = command;
    request.aio_fildes = file.as_raw_fd().cast_unsigned();
    if let Some(eventfd) = eventfd {
        request.aio_flags = IOCB_FLAG_RESFD;
        request.aio_resfd = eventfd.as_raw_fd().cast_unsigned();
    }
    request
}

impl Aio {
    /// Fails if the kernel has no such queues, or too many already.
    pub fn new() -> io::Result<Self> {
        let mut context = 0;
        // SAFETY: the kernel writes only `context`.
        checked(unsafe { libc::syscall(libc::SYS_io_setup, Flush::RANGES_MAX, &raw mut context) })?;
        Ok(Self(context))
    }

    /// Starts these writes of memory to offsets, each of whose ends signals `eventfd`. This can wait for
    /// the disk. Only the kernel reads the memory.
    ///
    /// Returns how many have begun. The others have not, as when the kernel is short of memory, so the
    /// caller may make them another way. The disk's errors come only as results.
    pub fn submit(
        &self,
        file: BorrowedFd,
        writes: impl Iterator<Item = (libc::iovec, i64)>,
        is_durable: bool,
        eventfd: Option<BorrowedFd>,
    ) -> usize {
        let mut requests = [request(IOCB_CMD_PWRITE, file, eventfd); Flush::RANGES_MAX];
        let mut count = 0;
        for (from, at) in writes {
            let request = &mut requests[count];
            request.aio_rw_flags = if is_durable { libc::RWF_DSYNC } else { 0 };
            request.aio_buf = from.iov_base.expose_provenance() as u64;
            request.aio_nbytes = from.iov_len as u64;
            request.aio_offset = at;
            count += 1;
        }
        self.submit_first(count, requests)
    }

    /// Starts an `fdatasync`, and returns whether it has begun. This never waits for the disk, since
    /// the kernel leaves all the work to a thread of its own.
    pub fn submit_sync(&self, file: BorrowedFd, eventfd: Option<BorrowedFd>) -> bool {
        self.submit_first(1, [request(IOCB_CMD_FDSYNC, file, eventfd)]) == 1
    }

    fn submit_first<const N: usize>(&self, count: usize, mut requests: [libc::iocb; N]) -> usize {
        let pointers = requests.each_mut().map(ptr::from_mut);
        let count = count.min(N);
        // SAFETY: the kernel copies the requests, and writes to no memory but those.
        let begun = unsafe { libc::syscall(libc::SYS_io_submit, self.0, count, &pointers) };
        begun.try_into().unwrap_or(0)
    }

    /// Waits for the next result. If it `polls`, it sleeps only once the disk is slow.
    pub fn wait(&self, polls: bool) -> io::Result<usize> {
        let began = Instant::now();
        loop {
            match self.take_result(!polls || began.elapsed() >= SPIN) {
                Some(result) => return result,
                // The kernel's worker may need this very processor for the second step.
                None => thread::yield_now(),
            }
        }
    }

    /// `None` if no request has ended. A wait ends early if the process is stopped.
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
