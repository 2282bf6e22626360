//! The three interfaces to locks.

use std::ffi::c_int;

use emberfs_client::{Served, calls};
use emberfs_types::{Lock, LockMode};
use libc::off_t;

use crate::hook::{cancellation_point, descriptor, hook, is_plausible, status};

/// The first and last byte of a lock, in the forms that are common.
fn range(start: off_t, len: off_t) -> Option<(u64, u64)> {
    let (start, len) = (u64::try_from(start).ok()?, u64::try_from(len).ok()?);
    let end = if len == 0 { Lock::END } else { start + (len - 1) };
    (end <= Lock::END).then_some((start, end))
}

/// `F_SETLK`, `F_SETLKW` and `F_GETLK`.
pub unsafe fn lock_range(fd: c_int, command: c_int, lock: *mut libc::flock) -> Served<()> {
    (command == libc::F_SETLKW).then(cancellation_point);
    let asked = is_plausible(lock, size_of::<libc::flock>()).then(|| unsafe { lock.read() })?;
    let range = range(asked.l_start, asked.l_len)
        .filter(|_| c_int::from(asked.l_whence) == libc::SEEK_SET)?;
    let mode = match c_int::from(asked.l_type) {
        libc::F_RDLCK => LockMode::Shared,
        libc::F_WRLCK => LockMode::Exclusive,
        libc::F_UNLCK if command != libc::F_GETLK => LockMode::Unlocked,
        _ => return None,
    };
    if command != libc::F_GETLK {
        return calls::lock(descriptor(fd)?, mode, range, command == libc::F_SETLKW);
    }
    Some(calls::test_lock(descriptor(fd)?, mode, range)?.map(|conflict| {
        let mut found = libc::flock { l_type: libc::F_UNLCK as i16, ..asked };
        if let Some(calls::Conflict { mode, start, end, pid }) = conflict {
            found.l_type =
                if mode == LockMode::Shared { libc::F_RDLCK } else { libc::F_WRLCK } as i16;
            found.l_len = if end == Lock::END { 0 } else { (end - start + 1).cast_signed() };
            (found.l_start, found.l_pid) = (start.cast_signed(), pid.cast_signed());
        }
        unsafe { lock.write(found) };
    }))
}

/// Leaves a lock to the kernel. Closing a lazy descriptor of the same file must still drop it.
pub fn lock_through_kernel(fd: c_int, next: impl FnOnce() -> c_int) -> c_int {
    let result = next();
    descriptor(fd).filter(|_| result == 0).map(calls::note_kernel_lock);
    result
}

fn lock_from_here(fd: c_int, command: c_int, len: off_t) -> Served<()> {
    (command == libc::F_LOCK).then(cancellation_point);
    let mode = match command {
        libc::F_LOCK | libc::F_TLOCK => LockMode::Exclusive,
        libc::F_ULOCK => LockMode::Unlocked,
        _ => return None,
    };
    let range = range(calls::offset(descriptor(fd)?)?.try_into().ok()?, len)?;
    calls::lock(descriptor(fd)?, mode, range, command == libc::F_LOCK)
}

hook!(lockf | lockf64(fd: c_int, command: c_int, len: off_t) -> c_int, needs [fd],
    |next| status(|| lock_from_here(fd, command, len), || lock_through_kernel(fd, next)));

fn lock_whole(fd: c_int, operation: c_int) -> Served<()> {
    let mode = match operation & !libc::LOCK_NB {
        libc::LOCK_SH => LockMode::Shared,
        libc::LOCK_EX => LockMode::Exclusive,
        libc::LOCK_UN => LockMode::Unlocked,
        _ => return None,
    };
    calls::flock(descriptor(fd)?, mode, operation & libc::LOCK_NB == 0)
}

hook!(flock(fd: c_int, operation: c_int) -> c_int, needs [fd],
    |next| status(|| lock_whole(fd, operation), next));
