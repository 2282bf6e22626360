//! `stat` in all its forms. Each field is filled as the kernel fills it from the mount.

use std::ffi::{c_char, c_int, c_long, c_uint};
use std::mem;

use emberfs_client::{Served, Stat, calls};
use emberfs_types::{FileId, Inode, Timestamp};
use libc::{AT_EMPTY_PATH, AT_FDCWD, AT_NO_AUTOMOUNT, AT_SYMLINK_NOFOLLOW};

use crate::hook::{
    Followed, at, descriptor, is_plausible, past_placeholders, quiet_hook, status, string,
};

type Path = *const c_char;
type Out = *mut libc::stat;

const ITSELF: Path = c"".as_ptr();

unsafe fn find(dir: c_int, path: Path, flags: c_int) -> Served<Stat> {
    let known = libc::AT_STATX_FORCE_SYNC | AT_EMPTY_PATH | AT_NO_AUTOMOUNT | AT_SYMLINK_NOFOLLOW;
    let at = unsafe { at(dir, path) }.filter(|_| flags & !known == 0)?;
    if at.1.is_empty() && flags & AT_EMPTY_PATH != 0 {
        return calls::fstat(descriptor(dir)?);
    }
    calls::stat(at, flags & AT_SYMLINK_NOFOLLOW == 0)
}

/// The kernel's 32-bit form of a device number is the low half of the C library's.
fn special_device(inode: &Inode) -> libc::dev_t {
    inode.device.into()
}

unsafe fn stat_at(dir: c_int, path: Path, out: Out, flags: c_int) -> Served<()> {
    (flags & libc::AT_STATX_SYNC_TYPE == 0 && is_plausible(out, size_of::<libc::stat>()))
        .then_some(())?;
    Some(unsafe { find(dir, path, flags) }?.map(|Stat { device, file, inode }| {
        let mut stat: libc::stat = unsafe { mem::zeroed() };
        (stat.st_dev, stat.st_ino, stat.st_rdev) = (device, file.number(), special_device(&inode));
        stat.st_mode = inode.st_mode();
        (stat.st_nlink, stat.st_uid, stat.st_gid) = (inode.links.into(), inode.uid, inode.gid);
        stat.st_size = inode.size.cast_signed();
        stat.st_blocks = inode.stored.div_ceil(512).cast_signed();
        stat.st_blksize = Inode::BLOCK_SIZE.cast_signed().into();
        let time = |time: Timestamp| (time.seconds, time.nanos.into());
        (stat.st_atime, stat.st_atime_nsec) = time(inode.atime);
        (stat.st_mtime, stat.st_mtime_nsec) = time(inode.mtime);
        (stat.st_ctime, stat.st_ctime_nsec) = time(inode.ctime);
        unsafe { out.write(stat) };
    }))
}

unsafe fn statx_at(
    dir: c_int,
    path: Path,
    flags: c_int,
    mask: c_uint,
    out: *mut libc::statx,
) -> Served<()> {
    let basic = mask & !(libc::STATX_BASIC_STATS | libc::STATX_BTIME) == 0;
    (basic && is_plausible(out, size_of::<libc::statx>())).then_some(())?;
    // The top of a mount has an attribute that says so.
    let found = unsafe { find(dir, path, flags) }
        .filter(|found| found.map(|it| it.file) != Ok(FileId::ROOT));
    Some(found?.map(|Stat { device, file, inode }| {
        let mut stat: libc::statx = unsafe { mem::zeroed() };
        (stat.stx_mask, stat.stx_ino) = (libc::STATX_BASIC_STATS, file.number());
        let halves = |device| (libc::major(device), libc::minor(device));
        (stat.stx_dev_major, stat.stx_dev_minor) = halves(device);
        (stat.stx_rdev_major, stat.stx_rdev_minor) = halves(special_device(&inode));
        stat.stx_mode = inode.st_mode() as u16;
        (stat.stx_nlink, stat.stx_uid, stat.stx_gid) = (inode.links, inode.uid, inode.gid);
        (stat.stx_size, stat.stx_blocks) = (inode.size, inode.stored.div_ceil(512));
        stat.stx_blksize = Inode::BLOCK_SIZE;
        let times = [&mut stat.stx_atime, &mut stat.stx_mtime, &mut stat.stx_ctime];
        for (field, time) in times.into_iter().zip([inode.atime, inode.mtime, inode.ctime]) {
            (field.tv_sec, field.tv_nsec) = (time.seconds, time.nanos);
        }
        unsafe { out.write(stat) };
    }))
}

/// Leaves a call to the kernel. If it follows links and still finds one, that is most likely a placeholder.
unsafe fn through_kernel(
    path: Path,
    flags: c_int,
    next: impl Fn() -> c_int,
    mode: impl Fn() -> u32,
) -> c_int {
    let follows = || {
        flags & AT_SYMLINK_NOFOLLOW == 0 && unsafe { string(path) }.is_some_and(|it| !it.is_empty())
    };
    past_placeholders(next, |&result| {
        result == 0 && mode() & libc::S_IFMT == libc::S_IFLNK && follows()
    })
}

quiet_hook!(stat | stat64(path: Path, out: Out) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| stat_at(AT_FDCWD, path, out, 0), || through_kernel(path, 0, next, || (*out).st_mode)));
quiet_hook!(lstat | lstat64(path: Path, out: Out) -> c_int, needs [(AT_FDCWD, path)],
    |next| status(|| stat_at(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW), next));
quiet_hook!(fstat | fstat64(fd: c_int, out: Out) -> c_int, needs [fd],
    |next| status(|| stat_at(fd, ITSELF, out, AT_EMPTY_PATH), next));
quiet_hook!(fstatat | fstatat64(dir: c_int, path: Path, out: Out, flags: c_int) -> c_int, needs [(dir, path)],
    |next| status(|| stat_at(dir, path, out, flags), || through_kernel(path, flags, next, || (*out).st_mode)));
quiet_hook!(statx(dir: c_int, path: Path, flags: c_int, mask: c_uint, out: *mut libc::statx) -> c_int, needs [(dir, path)],
    |next| status(|| statx_at(dir, path, flags, mask, out), || through_kernel(path, flags, next, || (*out).stx_mode.into())));

// The C library guesses this limit from the type of the file system, and for FUSE it guesses 127.

fn limit(name: c_int, found: c_long, device: impl FnOnce(Out) -> c_int) -> c_long {
    let mut stat: libc::stat = unsafe { mem::zeroed() };
    let is_guess = name == libc::_PC_LINK_MAX && found != -1;
    let is_ours = is_guess && device(&raw mut stat) == 0 && calls::is_mount(stat.st_dev);
    if is_ours { Inode::LINK_MAX.into() } else { found }
}

quiet_hook!(pathconf(path: Path, name: c_int) -> c_long, needs [Followed::here(path)], |next| limit(name, next(), |out| stat(path, out)));
quiet_hook!(fpathconf(fd: c_int, name: c_int) -> c_long, needs [fd], |next| limit(name, next(), |out| fstat(fd, out)));

// Programs that were built before glibc 2.33 call these. Later versions hide them from `dlsym`.

macro_rules! old_hook {
    ($name:ident | $alias:ident $parameters:tt = $body:expr) => {
        old_hook!($name $parameters = $body);
        old_hook!($alias $parameters = $body);
    };
    ($name:ident $parameters:tt = $body:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name $parameters -> c_int {
            unsafe { $body }
        }
    };
}

old_hook!(__xstat | __xstat64(_version: c_int, path: Path, out: Out) = fstatat(AT_FDCWD, path, out, 0));
old_hook!(__lxstat | __lxstat64(_version: c_int, path: Path, out: Out) =
    fstatat(AT_FDCWD, path, out, AT_SYMLINK_NOFOLLOW));
old_hook!(__fxstat | __fxstat64(_version: c_int, fd: c_int, out: Out) =
    fstatat(fd.max(-1), ITSELF, out, AT_EMPTY_PATH));
old_hook!(__fxstatat | __fxstatat64(_version: c_int, dir: c_int, path: Path, out: Out, flags: c_int) =
    fstatat(dir, path, out, flags));
