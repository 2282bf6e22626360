//! A command's standard output and standard error.
//!
//! The standard library's macros panic if a write fails, and so would end a command half way through its work.
//! Here no failure ends anything. A reader that has gone, such as `head`, is no error. Any other failure is kept,
//! so that the command can fail at its end, and no script takes a truncated report for a whole one.
//!
//! `#[macro_use] extern crate emberfs_host` puts this module's macros in place of the standard ones.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

static FIRST_FAILURE: Mutex<Option<io::Error>> = Mutex::new(None);

/// Writes to standard output, and returns whether all was written.
pub fn out(text: &str) -> bool {
    note(write_all(io::stdout().lock().as_fd(), text))
}

/// Writes to standard error.
pub fn err(text: &str) {
    note(write_all(io::stderr().lock().as_fd(), text));
}

/// Takes the outcome of a write to either stream, and returns whether it succeeded.
pub fn note(outcome: io::Result<()>) -> bool {
    let Err(error) = outcome else { return true };
    if !matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) {
        first_failure().get_or_insert(error);
    }
    false
}

/// Fails if any output has been lost that somebody could have read.
pub fn finish() -> io::Result<()> {
    // A network file system may report a full disk only when a descriptor is closed.
    if let Ok(copy) = io::stdout().as_fd().try_clone_to_owned() {
        note(crate::sys::close(copy));
    }
    first_failure().take().map_or(Ok(()), Err)
}

fn first_failure() -> MutexGuard<'static, Option<io::Error>> {
    FIRST_FAILURE.lock().unwrap_or_else(PoisonError::into_inner)
}

fn write_all(stream: BorrowedFd<'_>, text: &str) -> io::Result<()> {
    let mut left = text.as_bytes();
    while !left.is_empty() {
        match rustix::io::write(stream, left) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(count) => left = &left[count..],
            // Another program that shares the pipe or the terminal has made it non-blocking.
            Err(Errno::AGAIN) => _ = poll(&mut [PollFd::new(&stream, PollFlags::OUT)], None),
            Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(())
}

/// As the standard macro, through [`out`].
#[macro_export]
macro_rules! print {
    ($($words:tt)+) => {{ $crate::console::out(&format!($($words)+)); }};
}

/// As the standard macro, through [`out`].
#[macro_export]
macro_rules! println {
    () => { $crate::print!("\n") };
    ($($words:tt)+) => { $crate::print!("{}\n", format_args!($($words)+)) };
}

/// As the standard macro, through [`err`].
#[macro_export]
macro_rules! eprint {
    ($($words:tt)+) => { $crate::console::err(&format!($($words)+)) };
}

/// As the standard macro, through [`err`].
#[macro_export]
macro_rules! eprintln {
    ($($words:tt)+) => { $crate::eprint!("{}\n", format_args!($($words)+)) };
}
