//! Calls on paths.

use std::ffi::{c_char, c_int, c_uint};

use emberfs_client::{Served, calls};
use libc::{AT_EACCESS, AT_FDCWD, AT_SYMLINK_FOLLOW, AT_SYMLINK_NOFOLLOW, mode_t};

use crate::hook::{Followed, at, buffer, count, here, hook, quiet_hook, status, string};

type Path = *const c_char;

unsafe fn access_at(dir: c_int, path: Path, mask: c_int, flags: c_int) -> Served<()> {
    let at =
        unsafe { at(dir, path) }.filter(|_| flags & !(AT_EACCESS | AT_SYMLINK_NOFOLLOW) == 0)?;
    calls::access(at, mask, flags & AT_SYMLINK_NOFOLLOW == 0, flags & AT_EACCESS != 0)
}

quiet_hook!(access(path: Path, mask: c_int) -> c_int, needs [Followed::here(path)],
    |next| status(|| calls::access(here(path)?, mask, true, false), next));
quiet_hook!(euidaccess | eaccess(path: Path, mask: c_int) -> c_int, needs [Followed::here(path)],
    |next| status(|| calls::access(here(path)?, mask, true, true), next));
quiet_hook!(faccessat(dir: c_int, path: Path, mask: c_int, flags: c_int) -> c_int, needs [Followed(dir, path, flags)],
    |next| status(|| access_at(dir, path, mask, flags), next));

/// The kernel takes the size as an `int`.
unsafe fn readlink_at(dir: c_int, path: Path, into: *mut c_char, len: usize) -> Served<usize> {
    c_int::try_from(len).ok()?;
    unsafe { calls::readlink(at(dir, path)?, buffer(into.cast(), len)?) }
}

quiet_hook!(readlink(path: Path, into: *mut c_char, len: usize) -> isize, needs [(AT_FDCWD, path)],
    |next| count(|| readlink_at(AT_FDCWD, path, into, len), next));
quiet_hook!(readlinkat(dir: c_int, path: Path, into: *mut c_char, len: usize) -> isize, needs [(dir, path)],
    |next| count(|| readlink_at(dir, path, into, len), next));

hook!(mkdir(path: Path, mode: mode_t) -> c_int, needs [(AT_FDCWD, path)], |next| status(|| calls::mkdir(here(path)?, mode), next));
hook!(mkdirat(dir: c_int, path: Path, mode: mode_t) -> c_int, needs [(dir, path)],
    |next| status(|| calls::mkdir(at(dir, path)?, mode), next));

hook!(symlink(target: Path, path: Path) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| calls::symlink(string(target)?, here(path)?), next));
hook!(symlinkat(target: Path, dir: c_int, path: Path) -> c_int, needs [(dir, path)],
    |next| status(|| calls::symlink(string(target)?, at(dir, path)?), next));

quiet_hook!(__readlink_chk(path: Path, into: *mut c_char, len: usize, room: usize) -> isize, needs [(AT_FDCWD, path)],
    |next| count(|| (len <= room).then(|| readlink_at(AT_FDCWD, path, into, len))?, next));
quiet_hook!(__readlinkat_chk(dir: c_int, path: Path, into: *mut c_char, len: usize, room: usize) -> isize,
    needs [(dir, path)], |next| count(|| (len <= room).then(|| readlink_at(dir, path, into, len))?, next));

hook!(unlink(path: Path) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| calls::remove(here(path)?, false), next));
hook!(remove(path: Path) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| calls::remove(here(path)?, false), next));
hook!(rmdir(path: Path) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| calls::remove(here(path)?, true), next));
hook!(unlinkat(dir: c_int, path: Path, flags: c_int) -> c_int, needs [(dir, path)], |next| status(
    || calls::remove(at(dir, path).filter(|_| flags & !libc::AT_REMOVEDIR == 0)?, flags != 0), next));

hook!(link(from: Path, to: Path) -> c_int, needs [(AT_FDCWD, from), (AT_FDCWD, to)],
    |next| status(|| calls::link(here(from)?, here(to)?, false), next));
hook!(linkat(from_dir: c_int, from: Path, to_dir: c_int, to: Path, flags: c_int) -> c_int, needs [(from_dir, from), (to_dir, to)], |next| {
    let from = at(from_dir, from).filter(|_| flags & !AT_SYMLINK_FOLLOW == 0);
    status(|| calls::link(from?, at(to_dir, to)?, flags != 0), next)
});

unsafe fn rename_at(names: [(c_int, Path); 2], flags: c_uint, next: impl Fn() -> c_int) -> c_int {
    let [from, to] = names.map(|(dir, path)| unsafe { at(dir, path) });
    let served =
        || calls::rename(from.filter(|_| flags & !libc::RENAME_NOREPLACE == 0)?, to?, flags == 0);
    let next = || {
        let result = next();
        if let (0, Some(from), Some(to)) = (result, from, to) {
            calls::renamed(from, to);
        }
        result
    };
    status(served, next)
}

hook!(rename(from: Path, to: Path) -> c_int, needs [(AT_FDCWD, from), (AT_FDCWD, to)], |next| rename_at([(AT_FDCWD, from), (AT_FDCWD, to)], 0, next));
hook!(renameat(from_dir: c_int, from: Path, to_dir: c_int, to: Path) -> c_int, needs [(from_dir, from), (to_dir, to)],
    |next| rename_at([(from_dir, from), (to_dir, to)], 0, next));
hook!(renameat2(from_dir: c_int, from: Path, to_dir: c_int, to: Path, flags: c_uint) -> c_int, needs [(from_dir, from), (to_dir, to)],
    |next| rename_at([(from_dir, from), (to_dir, to)], flags, next));
