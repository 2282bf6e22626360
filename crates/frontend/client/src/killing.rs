//! Ends a process that must not go on, and says why.
//!
//! The message goes only to the process's standard error. In a process that has closed that, descriptor 2 is
//! whatever was opened next, such as a data file or a client's socket.

use std::os::fd::RawFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::makedev;
use rustix::process::{Signal, getpid, kill_process};
use rustix::stdio::stderr;

use crate::open_file::cached_stat;
use crate::sys;

const FAIL_STOP_MESSAGE: &[u8] = b"emberfs: killed in place of getting EIO, as `fail_stop` asks\n";

/// The device and inode of the standard error. A forked child inherits them.
static STANDARD_ERROR: [AtomicU64; 2] = [const { AtomicU64::new(0) }; _];

fn file_of_descriptor_2() -> Option<[u64; 2]> {
    cached_stat(stderr()).map(|it| [makedev(it.stx_dev_major, it.stx_dev_minor), it.stx_ino])
}

/// Notes that the process has inherited `fd`, or has chosen that number for a file.
pub fn number_chosen(fd: RawFd) {
    if fd == libc::STDERR_FILENO {
        let file = sys::preserving_errno(file_of_descriptor_2).unwrap_or_default();
        STANDARD_ERROR.iter().zip(file).for_each(|(word, value)| word.store(value, Relaxed));
    }
}

/// Kills the process, which must not see `EIO`.
pub(crate) fn fail_stop() -> ! {
    kill(FAIL_STOP_MESSAGE)
}

/// Says why the process must not go on, and kills it.
pub(crate) fn kill(message: &[u8]) -> ! {
    // Dovecot logs what its workers print.
    if file_of_descriptor_2() == Some(STANDARD_ERROR.each_ref().map(|it| it.load(Relaxed))) {
        _ = rustix::io::write(stderr(), message);
    }
    _ = kill_process(getpid(), Signal::KILL);
    // The first process of a pid namespace cannot kill itself.
    sys::exit(128 + libc::SIGKILL)
}
