//! Opening, copying, locking and closing.

use std::ffi::{c_char, c_int};
use std::os::fd::IntoRawFd;

use emberfs_client::{Served, calls};
use emberfs_types::{Lock, LockMode};
use libc::{AT_FDCWD, mode_t, off_t};

use crate::hook::{at, descriptor, fail, hook, is_plausible, status};
use crate::signals::try_lock;

unsafe fn open_at(
    dir: c_int,
    path: *const c_char,
    flags: c_int,
    mode: mode_t,
    next: impl FnOnce() -> c_int,
) -> c_int {
    match unsafe { at(dir, path) }.and_then(|at| calls::open(at, flags, mode)) {
        Some(Ok(fd)) => fd.into_raw_fd(),
        Some(Err(errno)) => fail(errno.0).into(),
        None => opened(next()),
    }
}

fn opened(fd: c_int) -> c_int {
    calls::forget(fd);
    fd
}

/// The checked forms, which stop the program if it would create a file without giving a mode.
unsafe fn open_existing(
    dir: c_int,
    path: *const c_char,
    flags: c_int,
    next: impl FnOnce() -> c_int,
) -> c_int {
    if flags & libc::O_CREAT == 0 { unsafe { open_at(dir, path, flags, 0, next) } } else { next() }
}

hook!(open | open64(path: *const c_char, flags: c_int, mode: mode_t) -> c_int,
    |next| open_at(AT_FDCWD, path, flags, mode, next));
hook!(openat | openat64(dir: c_int, path: *const c_char, flags: c_int, mode: mode_t) -> c_int,
    |next| open_at(dir, path, flags, mode, next));
hook!(__open_2 | __open64_2(path: *const c_char, flags: c_int) -> c_int,
    |next| open_existing(AT_FDCWD, path, flags, next));
hook!(__openat_2 | __openat64_2(dir: c_int, path: *const c_char, flags: c_int) -> c_int,
    |next| open_existing(dir, path, flags, next));
hook!(creat | creat64(path: *const c_char, mode: mode_t) -> c_int,
    |next| open_at(AT_FDCWD, path, libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC, mode, next));

hook!(close(fd: c_int) -> c_int, |next| {
    calls::forget(fd);
    next()
});

fn duplicated(old: c_int, new: c_int) -> c_int {
    calls::duplicated(old, new);
    new
}

hook!(dup(old: c_int) -> c_int, |next| duplicated(old, next()));
hook!(dup2(old: c_int, new: c_int) -> c_int, |next| duplicated(old, next()));
hook!(dup3(old: c_int, new: c_int, flags: c_int) -> c_int, |next| duplicated(old, next()));

/// The first and last byte of a lock, in the forms that are common.
fn range(start: off_t, len: off_t) -> Option<(u64, u64)> {
    let (start, len) = (u64::try_from(start).ok()?, u64::try_from(len).ok()?);
    let end = if len == 0 { Lock::END } else { start + (len - 1) };
    (end <= Lock::END).then_some((start, end))
}

unsafe fn lock_range(fd: c_int, command: c_int, lock: *mut libc::flock) -> Served<()> {
    let asked = is_plausible(lock, size_of::<libc::flock>()).then(|| unsafe { lock.read() })?;
    let (start, end) = range(asked.l_start, asked.l_len)
        .filter(|_| c_int::from(asked.l_whence) == libc::SEEK_SET)?;
    let mode = match c_int::from(asked.l_type) {
        libc::F_RDLCK => LockMode::Shared,
        libc::F_WRLCK => LockMode::Exclusive,
        libc::F_UNLCK if command != libc::F_GETLK => LockMode::Unlocked,
        _ => return None,
    };
    if command != libc::F_GETLK {
        let waits = command == libc::F_SETLKW;
        return try_lock(waits, || calls::lock(descriptor(fd)?, mode, start, end));
    }
    let free = calls::test_lock(descriptor(fd)?, mode, start, end)?;
    Some(free.map(|()| unsafe { (*lock).l_type = libc::F_UNLCK as i16 }))
}

fn own_flags(fd: c_int, flags: c_int) -> c_int {
    descriptor(fd).filter(|_| flags >= 0).map_or(0, |fd| calls::own_flags(fd, flags))
}

hook!(fcntl | fcntl64(fd: c_int, command: c_int, argument: *mut libc::flock) -> c_int, |next| {
    match command {
        libc::F_SETLK | libc::F_SETLKW | libc::F_GETLK => status(|| lock_range(fd, command, argument), next),
        libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => duplicated(fd, next()),
        libc::F_GETFL => {
            let flags = next();
            flags & !own_flags(fd, flags)
        }
        libc::F_SETFL => {
            let old = libc::syscall(libc::SYS_fcntl, fd, libc::F_GETFL) as c_int;
            let new = argument.addr().cast_signed() as c_int;
            // A raw append will go by the kernel's size, which knows nothing of logged writes.
            if new & !old & libc::O_APPEND != 0 {
                descriptor(fd).map(calls::refresh);
            }
            match own_flags(fd, old) {
                0 => next(),
                own => libc::syscall(libc::SYS_fcntl, fd, command, new | own) as c_int,
            }
        }
        libc::F_SETLEASE | libc::F_NOTIFY => {
            descriptor(fd).map(calls::untag);
            next()
        }
        _ => next(),
    }
});

fn lock_from_here(fd: c_int, command: c_int, len: off_t) -> Served<()> {
    let mode = match command {
        libc::F_LOCK | libc::F_TLOCK => LockMode::Exclusive,
        libc::F_ULOCK => LockMode::Unlocked,
        _ => return None,
    };
    let (start, end) = range(calls::offset(descriptor(fd)?)?.try_into().ok()?, len)?;
    try_lock(command == libc::F_LOCK, || calls::lock(descriptor(fd)?, mode, start, end))
}

hook!(lockf | lockf64(fd: c_int, command: c_int, len: off_t) -> c_int,
    |next| status(|| lock_from_here(fd, command, len), next));

fn lock_whole(fd: c_int, operation: c_int) -> Served<()> {
    let mode = match operation & !libc::LOCK_NB {
        libc::LOCK_SH => LockMode::Shared,
        libc::LOCK_EX => LockMode::Exclusive,
        libc::LOCK_UN => LockMode::Unlocked,
        _ => return None,
    };
    try_lock(operation & libc::LOCK_NB == 0, || calls::flock(descriptor(fd)?, mode))
}

hook!(flock(fd: c_int, operation: c_int) -> c_int, |next| status(|| lock_whole(fd, operation), next));
