//! Setting a file's mode, owner and times.

use std::ffi::{c_char, c_int};

use emberfs_client::Served;
use emberfs_client::calls::{self, At, Attributes};
use emberfs_types::{SetTime, Timestamp};
use libc::{AT_FDCWD, AT_SYMLINK_NOFOLLOW, gid_t, mode_t, timespec, timeval, uid_t, utimbuf};

use crate::hook::{Followed, at, descriptor, hook, is_plausible, status};

type Path = *const c_char;

unsafe fn set_at(dir: c_int, path: Path, flags: c_int, new: Option<Attributes>) -> Served<()> {
    let at = unsafe { at(dir, path) }.filter(|at| !at.1.is_empty())?;
    (flags & !AT_SYMLINK_NOFOLLOW == 0).then(|| calls::set_attributes(at, new?, flags == 0))?
}

fn set_on(fd: c_int, new: Option<Attributes>) -> Served<()> {
    calls::set_attributes(At(descriptor(fd)?, b""), new?, true)
}

fn mode(mode: mode_t) -> Attributes {
    // A write through a lazy descriptor clears set-id bits, even for a writer who may keep them.
    if mode & (libc::S_ISUID | libc::S_ISGID) != 0 {
        calls::upgrade_all();
    }
    Attributes { mode: Some(mode as u16 & 0o7777), ..Attributes::default() }
}

hook!(chmod(path: Path, new: mode_t) -> c_int, needs [Followed::here(path)],
    |next| status(|| set_at(AT_FDCWD, path, 0, Some(mode(new))), next));
hook!(lchmod(path: Path, new: mode_t) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| set_at(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, Some(mode(new))), next));
hook!(fchmodat(dir: c_int, path: Path, new: mode_t, flags: c_int) -> c_int, needs [Followed(dir, path, flags)],
    |next| status(|| set_at(dir, path, flags, Some(mode(new))), next));
hook!(fchmod(fd: c_int, new: mode_t) -> c_int, needs [fd],
    |next| status(|| set_on(fd, Some(mode(new))), next));

/// An id of -1 stays as it is.
fn owner(uid: uid_t, gid: gid_t) -> Attributes {
    let [uid, gid] = [uid, gid].map(|id| (id != u32::MAX).then_some(id));
    Attributes { uid, gid, ..Attributes::default() }
}

hook!(chown(path: Path, uid: uid_t, gid: gid_t) -> c_int, needs [Followed::here(path)],
    |next| status(|| set_at(AT_FDCWD, path, 0, Some(owner(uid, gid))), next));
hook!(lchown(path: Path, uid: uid_t, gid: gid_t) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| set_at(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, Some(owner(uid, gid))), next));
hook!(fchownat(dir: c_int, path: Path, uid: uid_t, gid: gid_t, flags: c_int) -> c_int, needs [Followed(dir, path, flags)],
    |next| status(|| set_at(dir, path, flags, Some(owner(uid, gid))), next));
hook!(fchown(fd: c_int, uid: uid_t, gid: gid_t) -> c_int, needs [fd],
    |next| status(|| set_on(fd, Some(owner(uid, gid))), next));

/// Reads a pair of times, given how to get seconds and nanoseconds from one. A null pointer means now.
unsafe fn times<T: Copy>(
    pair: *const [T; 2],
    split: fn(T) -> Option<(i64, i64)>,
) -> Option<Attributes> {
    let now = Some(SetTime::Now);
    let convert = |time| match split(time)? {
        (_, libc::UTIME_OMIT) => Some(None),
        (_, libc::UTIME_NOW) => Some(now),
        (seconds, nanos) => {
            Some(Some(SetTime::At(Timestamp { seconds, nanos: nanos.try_into().ok()? })))
        }
    };
    let (atime, mtime) = if pair.is_null() {
        (now, now)
    } else {
        let [atime, mtime] =
            is_plausible(pair, size_of::<[T; 2]>()).then(|| unsafe { pair.read() })?;
        (convert(atime)?, convert(mtime)?)
    };
    // The node would take no time at all for an empty `chown`, which sets the change time.
    atime.or(mtime).map(|_| Attributes { atime, mtime, ..Attributes::default() })
}

unsafe fn nanos(pair: *const [timespec; 2]) -> Option<Attributes> {
    unsafe { times(pair, |time| Some((time.tv_sec, time.tv_nsec))) }
}

unsafe fn micros(pair: *const [timeval; 2]) -> Option<Attributes> {
    let split = |time: timeval| {
        (0..1_000_000).contains(&time.tv_usec).then(|| (time.tv_sec, time.tv_usec * 1000))
    };
    unsafe { times(pair, split) }
}

hook!(utime(path: Path, new: *const utimbuf) -> c_int, needs [Followed::here(path)],
    |next| status(|| set_at(AT_FDCWD, path, 0, times(new.cast(), |time| Some((time, 0)))), next));
hook!(utimes(path: Path, new: *const [timeval; 2]) -> c_int, needs [Followed::here(path)],
    |next| status(|| set_at(AT_FDCWD, path, 0, micros(new)), next));
hook!(lutimes(path: Path, new: *const [timeval; 2]) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| set_at(AT_FDCWD, path, AT_SYMLINK_NOFOLLOW, micros(new)), next));
hook!(utimensat(dir: c_int, path: Path, new: *const [timespec; 2], flags: c_int) -> c_int, needs [Followed(dir, path, flags)],
    |next| status(|| set_at(dir, path, flags, nanos(new)), next));
hook!(futimes(fd: c_int, new: *const [timeval; 2]) -> c_int, needs [fd],
    |next| status(|| set_on(fd, micros(new)), next));
hook!(futimens(fd: c_int, new: *const [timespec; 2]) -> c_int, needs [fd],
    |next| status(|| set_on(fd, nanos(new)), next));
