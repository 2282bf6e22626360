//! The descriptor numbers that the C library's streams use.
//!
//! Streams make their system calls directly, so such a number must never be a placeholder, even if
//! the program closes it and gets it again. A forked child inherits the streams, and this record.

use std::os::fd::RawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use crate::table::DESCRIPTORS_MAX;

static NUMBERS: [AtomicU64; DESCRIPTORS_MAX / 64] = [const { AtomicU64::new(0) }; _];

fn place(fd: RawFd) -> Option<(&'static AtomicU64, u64)> {
    let number = usize::try_from(fd).ok()?;
    Some((NUMBERS.get(number / 64)?, 1 << (number % 64)))
}

/// Says that a stream has been opened on this number.
pub fn stream_opened(fd: RawFd) {
    place(fd).map(|(word, bit)| word.fetch_or(bit, SeqCst));
    crate::offsets::share(fd);
}

/// Says that the stream on this number is about to be closed.
pub fn stream_closing(fd: RawFd) {
    place(fd).map(|(word, bit)| word.fetch_and(!bit, SeqCst));
}

/// Whether a stream may use this number. The standard ones always may.
pub fn has_stream(fd: RawFd) -> bool {
    fd <= libc::STDERR_FILENO || place(fd).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0)
}
