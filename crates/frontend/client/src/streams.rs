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
}

/// Says that the stream on this number is about to be closed.
pub fn stream_closing(fd: RawFd) {
    place(fd).map(|(word, bit)| word.fetch_and(!bit, SeqCst));
}

/// Whether a file that is put under this number must be real, because a stream or an
/// [interrupted call](crate::nesting) may use it. The standard streams always may.
pub fn must_be_real(fd: RawFd) -> bool {
    fd <= libc::STDERR_FILENO
        || place(fd).is_some_and(|(word, bit)| word.load(SeqCst) & bit != 0)
        || crate::nesting::is_nested()
}
