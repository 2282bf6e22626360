//! Whether a write is an append, where its request does not say.
//!
//! `pwritev2` with `RWF_APPEND` arrives as a plain write at the size that the kernel remembers. But
//! its caller is asleep in that system call until we answer, and `/proc` shows the arguments.

use std::time::Duration;
use std::{fs, thread};

/// How often a thread that has sent its request and not yet gone to sleep is looked at, and for how
/// long. Only the scheduler keeps it from that.
const PAUSE: Duration = Duration::from_micros(200);
const LOOKS_MAX: usize = 10_000;

/// `None` while the thread runs. One that cannot be looked at is taken at its request's word.
pub fn appends(tid: u32) -> Option<bool> {
    let call = fs::read_to_string(format!("/proc/{tid}/syscall")).unwrap_or_default();
    (!call.starts_with("running")).then(|| is_append(&call).unwrap_or(false))
}

pub fn await_appends(tid: u32) -> bool {
    for _ in 0..LOOKS_MAX {
        match appends(tid) {
            Some(appends) => return appends,
            None => thread::sleep(PAUSE),
        }
    }
    false
}

/// Reads the call's number, and then the last of its six arguments.
fn is_append(call: &str) -> Option<bool> {
    let mut fields = call.split(' ');
    let number: libc::c_long = fields.next()?.parse().ok()?;
    let flags = u64::from_str_radix(fields.nth(5)?.strip_prefix("0x")?, 16).ok()?;
    Some(number == libc::SYS_pwritev2 && flags & libc::RWF_APPEND as u64 != 0)
}
