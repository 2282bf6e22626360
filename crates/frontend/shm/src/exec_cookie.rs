//! The exec cookie, which shows a node that a process has not called `exec` since it connected
//! (R16).
//!
//! A pid survives `exec`. So a process could pass its log to a child, gain a privilege by running
//! `sudo`, and have the child make calls with that privilege. Comparing the executable would not
//! detect this, because `sudo` may run the same program again. But `exec` deletes a process's
//! timers before it changes its ids, and the kernel lists the timers in `/proc/PID/timers`. So the
//! library creates a timer that names its channel, and never arms it.

#![allow(unsafe_code)]

use std::ffi::c_int;
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::{io, mem, ptr};

/// The top half of the timer's value. No address has it, so no other timer does.
const TAG: u64 = 0x7e3b_e4f5 << 32;

/// Ties a channel to the running program. `exec` removes the cookie, and no child inherits it.
#[derive(Debug)]
pub struct ExecCookie(c_int);

impl ExecCookie {
    /// Sets the cookie in this process. It may set `errno`.
    pub fn new(channel: u32) -> io::Result<Self> {
        let mut timer: c_int = 0;
        // SAFETY: all zeros is a valid event, and the kernel only reads it and writes one `int`.
        let result = unsafe {
            let mut event: libc::sigevent = mem::zeroed();
            event.sigev_notify = libc::SIGEV_NONE;
            event.sigev_value.sival_ptr =
                ptr::without_provenance_mut((TAG | u64::from(channel)) as usize);
            let clock = libc::CLOCK_MONOTONIC;
            libc::syscall(libc::SYS_timer_create, clock, &raw const event, &raw mut timer)
        };
        if result == 0 { Ok(Self(timer)) } else { Err(io::Error::last_os_error()) }
    }

    /// Whether a process is seen to have a channel's cookie.
    pub fn is_in(pid: u32, channel: u32) -> bool {
        File::open(format!("/proc/{pid}/timers"))
            .is_ok_and(|it| Self::channels(it.as_fd()).contains(&channel))
    }

    /// The channels whose cookies a process has, given its open `timers`. Only its newest fifty
    /// timers are read.
    pub fn channels(timers: BorrowedFd) -> Vec<u32> {
        let mut text = [0; 4096];
        let len = rustix::io::pread(timers, &mut text, 0).unwrap_or(0);
        let value_in = |line: &[u8]| {
            let (_, digits) =
                str::from_utf8(line.strip_prefix(b"signal:")?).ok()?.split_once('/')?;
            u64::from_str_radix(digits, 16).ok()
        };
        let values = text[..len].split(|&byte| byte == b'\n').filter_map(value_in);
        values.filter_map(|value| u32::try_from(value ^ TAG).ok()).collect()
    }
}

impl Drop for ExecCookie {
    fn drop(&mut self) {
        // SAFETY: the call takes only a number.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("exec-cookie").bytes("tag", TAG.to_le_bytes()).check();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cookie_is_seen_for_its_own_channel_and_for_as_long_as_it_lasts() {
        let timers = File::open("/proc/self/timers").unwrap();
        let seen = || [7, 8].map(|channel| ExecCookie::channels(timers.as_fd()).contains(&channel));
        let cookie = ExecCookie::new(7).unwrap();
        assert_eq!(seen(), [true, false]);
        drop(cookie);
        assert_eq!(seen(), [false, false]);
    }
}
