//! Reading, writing and syncing.

use std::ffi::{c_int, c_void};
use std::io::{IoSlice, IoSliceMut};
use std::slice;

use emberfs_client::{Served, calls};
use emberfs_types::Errno;
use libc::{iovec, off_t};
use rustix::mm::{MapFlags, ProtFlags};

use crate::hook::{
    Written, buffer, cancellation_point, count, descriptor, fail, hook, is_plausible, quiet_hook,
    status,
};

/// The offset of `read` and `write`: wherever the descriptor is.
const HERE: Option<off_t> = None;

unsafe fn read_into(
    fd: c_int,
    into: *mut c_void,
    len: usize,
    offset: Option<off_t>,
) -> Served<usize> {
    let offset = offset.map(u64::try_from).transpose().ok()?;
    cancellation_point();
    calls::read(descriptor(fd)?, &mut [IoSliceMut::new(unsafe { buffer(into, len) }?)], offset)
}

unsafe fn write_from(
    fd: c_int,
    from: *const c_void,
    len: usize,
    offset: Option<off_t>,
) -> Served<usize> {
    let piece = iovec { iov_base: from.cast_mut(), iov_len: len };
    unsafe { write_pieces(fd, &raw const piece, 1, offset, 0) }
}

unsafe fn pieces<'a>(vector: *const iovec, len: c_int) -> Option<&'a [iovec]> {
    let len = usize::try_from(len).ok().filter(|&len| len <= libc::UIO_MAXIOV as usize)?;
    let pieces =
        is_plausible(vector, len).then(|| unsafe { slice::from_raw_parts(vector, len) })?;
    pieces.iter().all(|piece| is_plausible(piece.iov_base, piece.iov_len)).then_some(pieces)
}

unsafe fn read_pieces(
    fd: c_int,
    vector: *const iovec,
    len: c_int,
    offset: Option<off_t>,
) -> Served<usize> {
    let offset = offset.map(u64::try_from).transpose().ok()?;
    let len = unsafe { pieces(vector, len) }?.len();
    // An `IoSliceMut` is laid out as an `iovec`, and only the buffers that these point to are written.
    let buffers = unsafe { slice::from_raw_parts_mut(vector.cast_mut().cast::<IoSliceMut>(), len) };
    cancellation_point();
    calls::read(descriptor(fd)?, buffers, offset)
}

unsafe fn write_pieces(
    fd: c_int,
    vector: *const iovec,
    len: c_int,
    offset: Option<off_t>,
    flags: c_int,
) -> Served<usize> {
    let (appends, syncs) = (libc::RWF_APPEND, libc::RWF_DSYNC | libc::RWF_SYNC);
    let flag = |asked, meant| if flags & asked == 0 { 0 } else { meant };
    let extra = (flags & !(appends | syncs) == 0)
        .then(|| flag(appends, libc::O_APPEND) | flag(syncs, libc::O_DSYNC))?;
    let offset = offset.map(u64::try_from).transpose().ok()?;
    let pieces = unsafe { pieces(vector, len) }?;
    // An `IoSlice` is guaranteed to be laid out as an `iovec`.
    let data = unsafe { slice::from_raw_parts(pieces.as_ptr().cast::<IoSlice>(), pieces.len()) };
    cancellation_point();
    calls::write_as(descriptor(fd)?, data, offset, extra)
}

/// Passes on the result of a write or a sync. A program that is given its error may still exit with 0.
fn noting_failure<T: From<i8> + PartialEq>(fd: c_int, result: T) -> T {
    if let Some(fd) = descriptor(fd).filter(|_| result == T::from(-1)) {
        calls::note_failure(fd);
    }
    result
}

/// `syncfs`, where `next` makes the system call.
pub fn sync_file_system(fd: c_int, next: impl Fn() -> c_int) -> c_int {
    let errno = || Errno(unsafe { *libc::__errno_location() });
    let kernel = || if next() == 0 { Ok(()) } else { Err(errno()) };
    noting_failure(fd, status(|| Some(calls::syncfs(descriptor(fd)?, kernel)), &next))
}

fn written(
    fd: c_int,
    served: impl FnOnce() -> Served<usize>,
    next: impl FnOnce() -> isize,
) -> isize {
    noting_failure(fd, count(served, next))
}

/// In the calls that end in 2, an offset of -1 is none.
fn optional(offset: off_t) -> Option<off_t> {
    (offset != -1).then_some(offset)
}

quiet_hook!(read | __read(fd: c_int, into: *mut c_void, len: usize) -> isize, needs [fd],
    |next| count(|| read_into(fd, into, len, HERE), next));
quiet_hook!(__read_chk(fd: c_int, into: *mut c_void, len: usize, room: usize) -> isize, needs [fd],
    |next| count(|| (len <= room).then(|| read_into(fd, into, len, HERE))?, next));
quiet_hook!(pread | pread64 | __pread64(fd: c_int, into: *mut c_void, len: usize, offset: off_t) -> isize, needs [fd],
    |next| count(|| read_into(fd, into, len, Some(offset)), next));
quiet_hook!(__pread_chk | __pread64_chk(fd: c_int, into: *mut c_void, len: usize, offset: off_t, room: usize) -> isize, needs [fd],
    |next| count(|| (len <= room).then(|| read_into(fd, into, len, Some(offset)))?, next));
quiet_hook!(readv(fd: c_int, vector: *const iovec, len: c_int) -> isize, needs [fd],
    |next| count(|| read_pieces(fd, vector, len, HERE), next));
quiet_hook!(preadv | preadv64(fd: c_int, vector: *const iovec, len: c_int, offset: off_t) -> isize, needs [fd],
    |next| count(|| read_pieces(fd, vector, len, Some(offset)), next));
quiet_hook!(preadv2 | preadv64v2(fd: c_int, vector: *const iovec, len: c_int, offset: off_t, flags: c_int) -> isize, needs [fd],
    |next| count(|| (flags == 0).then(|| read_pieces(fd, vector, len, optional(offset)))?, next));

hook!(write | __write(fd: c_int, from: *const c_void, len: usize) -> isize, needs [Written(fd)],
    |next| written(fd, || write_from(fd, from, len, HERE), next));
hook!(pwrite | pwrite64 | __pwrite64(fd: c_int, from: *const c_void, len: usize, offset: off_t) -> isize, needs [Written(fd)],
    |next| written(fd, || write_from(fd, from, len, Some(offset)), next));
hook!(writev(fd: c_int, vector: *const iovec, len: c_int) -> isize, needs [Written(fd)],
    |next| written(fd, || write_pieces(fd, vector, len, HERE, 0), next));
hook!(pwritev | pwritev64(fd: c_int, vector: *const iovec, len: c_int, offset: off_t) -> isize, needs [Written(fd)],
    |next| written(fd, || write_pieces(fd, vector, len, Some(offset), 0), next));
hook!(pwritev2 | pwritev64v2(fd: c_int, vector: *const iovec, len: c_int, offset: off_t, flags: c_int) -> isize, needs [Written(fd)],
    |next| written(fd, || write_pieces(fd, vector, len, optional(offset), flags), next));

hook!(fsync | fdatasync(fd: c_int) -> c_int, needs [fd], |next| {
    cancellation_point();
    noting_failure(fd, status(|| calls::sync(descriptor(fd)?), next))
});
hook!(syncfs(fd: c_int) -> c_int, |next| sync_file_system(fd, next));
// It returns nothing, so the caller ignores the result.
hook!(sync() -> c_int, |next| {
    next();
    calls::sync_mounts();
    0
});
hook!(ftruncate | ftruncate64(fd: c_int, size: off_t) -> c_int, needs [Written(fd)],
    |next| status(|| calls::truncate(descriptor(fd)?, size.try_into().ok()?), next));

quiet_hook!(lseek | __lseek | lseek64(fd: c_int, offset: off_t, whence: c_int) -> off_t, needs [fd], |next| {
    match descriptor(fd).and_then(|fd| calls::seek(fd, offset, whence)) {
        Some(moved) => moved.map_or_else(|errno| fail(errno.0).into(), u64::cast_signed),
        None => next(),
    }
});

fn allocate(fd: c_int, mode: c_int, offset: off_t, len: off_t) -> Served<()> {
    calls::allocate(descriptor(fd)?, mode, offset.try_into().ok()?, len.try_into().ok()?)
}

hook!(fallocate | fallocate64(fd: c_int, mode: c_int, offset: off_t, len: off_t) -> c_int, needs [Written(fd)], |next| {
    cancellation_point();
    status(|| allocate(fd, mode, offset, len), next)
});
// This one returns its error.
hook!(posix_fallocate | posix_fallocate64(fd: c_int, offset: off_t, len: off_t) -> c_int, |next| {
    match allocate(fd, 0, offset, len).or_else(|| calls::upgrade_to_write(fd.max(-1)).err().map(Err)) {
        Some(result) => result.map_or_else(|errno| errno.0, |()| 0),
        None => next(),
    }
});

/// Looks no function up: allocators call this, and looking up can allocate.
#[unsafe(no_mangle)]
unsafe extern "C" fn mmap(
    at: *mut c_void,
    len: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: off_t,
) -> *mut c_void {
    let file = descriptor(fd).filter(|_| flags & libc::MAP_ANONYMOUS == 0);
    let map = || {
        file.map_or(Ok(()), |_| calls::upgrade(fd))?;
        file.map_or(Ok(()), calls::refresh)?;
        let is_shared_for_reading = flags & libc::MAP_SHARED != 0 && access & libc::PROT_WRITE == 0;
        let flags = if is_shared_for_reading && file.is_some_and(calls::map_privately) {
            flags & !libc::MAP_TYPE | libc::MAP_PRIVATE
        } else {
            flags
        };
        let access = ProtFlags::from_bits_retain(access.cast_unsigned());
        let raw_flags = MapFlags::from_bits_retain(flags.cast_unsigned());
        // The kernel ignores the descriptor of an anonymous mapping, and refuses this one otherwise.
        let file = descriptor(fd).unwrap_or(rustix::fs::CWD);
        unsafe { rustix::mm::mmap(at, len, access, raw_flags, file, offset.cast_unsigned()) }
            .map_err(|error| Errno(error.raw_os_error()))
    };
    let mapped = if file.is_some() { calls::in_call(map) } else { map() };
    mapped.unwrap_or_else(|errno| {
        fail(errno.0);
        libc::MAP_FAILED
    })
}

#[unsafe(no_mangle)]
unsafe extern "C" fn mmap64(
    at: *mut c_void,
    len: usize,
    access: c_int,
    flags: c_int,
    fd: c_int,
    offset: off_t,
) -> *mut c_void {
    unsafe { mmap(at, len, access, flags, fd, offset) }
}

fn may_protect(at: *mut c_void, len: usize, access: c_int) -> Result<(), Errno> {
    let addresses = at.addr() as u64..at.addr().saturating_add(len) as u64;
    if access & libc::PROT_WRITE == 0 { Ok(()) } else { calls::before_making_writable(&addresses) }
}

/// Looks no function up, as [`mmap`].
#[unsafe(no_mangle)]
unsafe extern "C" fn mprotect(at: *mut c_void, len: usize, access: c_int) -> c_int {
    let flags = rustix::mm::MprotectFlags::from_bits_retain(access.cast_unsigned());
    let protect =
        |()| unsafe { rustix::mm::mprotect(at, len, flags) }.map_err(|it| Errno(it.raw_os_error()));
    may_protect(at, len, access).and_then(protect).map_or_else(|errno| fail(errno.0).into(), |()| 0)
}

hook!(pkey_mprotect(at: *mut c_void, len: usize, access: c_int, key: c_int) -> c_int,
    |next| may_protect(at, len, access).map_or_else(|errno| fail(errno.0).into(), |()| next()));
