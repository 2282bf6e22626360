//! Reads the umask of a program that has never set it, so that an engine thread need not (R16).
//!
//! The node can find a umask only by a full reading of `/proc`, during which commits wait. The process's own reading
//! lasts no longer than the node's would, and a umask gives no permission (`journal/cheaper-calls.md`).

use std::cell::Cell;

use emberfs_shm::{RECHECK_AFTER, now};
use emberfs_types::Instant;
use rustix::fs::{Mode, OFlags, open};

use crate::sys::NoCancellation;

thread_local! {
    /// The last reading, the version of the credentials that it was made under, and when it expires.
    static READING: Cell<(Option<u16>, u32, Instant)> = const { Cell::new((None, 0, Instant(0))) };
}

/// The umask as it was at most [`RECHECK_AFTER`] ago, if `/proc` shows it. The caller has blocked signals.
pub fn recent(version: u32) -> Option<u16> {
    let (now, (_, read_under, until)) = (now(), READING.get());
    if now >= until || version != read_under {
        READING.set((read(), version, now + RECHECK_AFTER));
    }
    READING.get().0
}

#[cold]
#[inline(never)]
fn read() -> Option<u16> {
    let (_guard, mut text) = (NoCancellation::new(), [0; 128]);
    let status = open(c"/proc/self/status", OFlags::CLOEXEC, Mode::empty()).ok()?;
    let len = rustix::io::read(status, &mut text).ok()?;
    parse(&text[..len])
}

/// The umask is the second line. The first has the program's name, in which the kernel escapes line breaks.
fn parse(status: &[u8]) -> Option<u16> {
    let line = status.split_inclusive(|&byte| byte == b'\n').nth(1)?;
    let digits = line.strip_prefix(b"Umask:\t")?.strip_suffix(b"\n")?;
    u16::from_str_radix(str::from_utf8(digits).ok()?, 8).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_second_line_gives_the_umask() {
        assert_eq!(parse(b"Name:\tUmask:\t0777\nUmask:\t0027\nState:"), Some(0o27));
        assert_eq!(parse(b"Name:\tx\nUmask:\t002"), None);
        assert_eq!(parse(b"Name:\tx\nState:\tZ (zombie)\n"), None);
    }

    #[test]
    fn a_reading_ends_with_its_time_or_its_version() {
        let real = read().unwrap();
        for (version, until, expected) in
            [(7, Instant::NEVER, 0o777), (8, Instant::NEVER, real), (7, now(), real)]
        {
            READING.set((Some(0o777), 7, until));
            assert_eq!(recent(version), Some(expected));
        }
    }
}
