//! Reading, writing and syncing.

use std::ffi::{c_int, c_uint, c_void};
use std::io::IoSlice;
use std::slice;

use emberfs_client::{Served, calls};
use libc::{iovec, off_t};

use crate::hook::{buffer, count, descriptor, hook, is_plausible, status};

/// The offset of `read` and `write`: wherever the descriptor is.
const HERE: Option<off_t> = None;

unsafe fn read_into(
    fd: c_int,
    into: *mut c_void,
    len: usize,
    offset: Option<off_t>,
) -> Served<usize> {
    let offset = offset.map(u64::try_from).transpose().ok()?;
    calls::read(descriptor(fd)?, unsafe { buffer(into, len) }?, offset)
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
    let [only] = unsafe { pieces(vector, len) }? else { return None };
    unsafe { read_into(fd, only.iov_base, only.iov_len, offset) }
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
    calls::write_as(descriptor(fd)?, data, offset, extra)
}

/// In the calls that end in 2, an offset of -1 is none.
fn optional(offset: off_t) -> Option<off_t> {
    (offset != -1).then_some(offset)
}

hook!(read(fd: c_int, into: *mut c_void, len: usize) -> isize,
    |next| count(|| read_into(fd, into, len, HERE), next));
hook!(__read_chk(fd: c_int, into: *mut c_void, len: usize, room: usize) -> isize,
    |next| count(|| (len <= room).then(|| read_into(fd, into, len, HERE))?, next));
hook!(pread | pread64(fd: c_int, into: *mut c_void, len: usize, offset: off_t) -> isize,
    |next| count(|| read_into(fd, into, len, Some(offset)), next));
hook!(__pread_chk | __pread64_chk(fd: c_int, into: *mut c_void, len: usize, offset: off_t, room: usize) -> isize,
    |next| count(|| (len <= room).then(|| read_into(fd, into, len, Some(offset)))?, next));
hook!(readv(fd: c_int, vector: *const iovec, len: c_int) -> isize,
    |next| count(|| read_pieces(fd, vector, len, HERE), next));
hook!(preadv | preadv64(fd: c_int, vector: *const iovec, len: c_int, offset: off_t) -> isize,
    |next| count(|| read_pieces(fd, vector, len, Some(offset)), next));
hook!(preadv2 | preadv64v2(fd: c_int, vector: *const iovec, len: c_int, offset: off_t, flags: c_int) -> isize,
    |next| count(|| (flags == 0).then(|| read_pieces(fd, vector, len, optional(offset)))?, next));

hook!(write(fd: c_int, from: *const c_void, len: usize) -> isize,
    |next| count(|| write_from(fd, from, len, HERE), next));
hook!(pwrite | pwrite64(fd: c_int, from: *const c_void, len: usize, offset: off_t) -> isize,
    |next| count(|| write_from(fd, from, len, Some(offset)), next));
hook!(writev(fd: c_int, vector: *const iovec, len: c_int) -> isize,
    |next| count(|| write_pieces(fd, vector, len, HERE, 0), next));
hook!(pwritev | pwritev64(fd: c_int, vector: *const iovec, len: c_int, offset: off_t) -> isize,
    |next| count(|| write_pieces(fd, vector, len, Some(offset), 0), next));
hook!(pwritev2 | pwritev64v2(fd: c_int, vector: *const iovec, len: c_int, offset: off_t, flags: c_int) -> isize,
    |next| count(|| write_pieces(fd, vector, len, optional(offset), flags), next));

hook!(fsync | fdatasync(fd: c_int) -> c_int, |next| status(|| calls::sync(descriptor(fd)?), next));
hook!(ftruncate | ftruncate64(fd: c_int, size: off_t) -> c_int,
    |next| status(|| calls::truncate(descriptor(fd)?, size.try_into().ok()?), next));

// These read through the kernel's page cache, which has not seen what the library did.

fn refresh(fd: c_int) -> bool {
    descriptor(fd).is_some_and(calls::refresh)
}

fn refreshed(from: c_int, next: impl FnOnce() -> isize) -> isize {
    refresh(from);
    next()
}

hook!(sendfile | sendfile64(to: c_int, from: c_int, offset: *mut off_t, len: usize) -> isize,
    |next| refreshed(from, next));
hook!(splice | copy_file_range(
    from: c_int, from_offset: *mut off_t, to: c_int, to_offset: *mut off_t, len: usize, flags: c_uint
) -> isize, |next| refreshed(from, next));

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
    let is_ours = flags & libc::MAP_ANONYMOUS == 0 && refresh(fd);
    // The node refuses writeback, so fail now instead of at `msync`.
    if is_ours && flags & libc::MAP_SHARED != 0 && access & libc::PROT_WRITE != 0 {
        unsafe { *libc::__errno_location() = libc::ENODEV };
        return libc::MAP_FAILED;
    }
    let [access, flags, number] = [access, flags, fd].map(i64::from);
    let mapped = unsafe { libc::syscall(libc::SYS_mmap, at, len, access, flags, number, offset) };
    // The kernel keeps a shared mapping in step only with writes that pass through it.
    if is_ours && mapped != -1 && flags & i64::from(libc::MAP_SHARED) != 0 {
        calls::leave_to_kernel(fd);
    }
    std::ptr::with_exposed_provenance_mut(mapped.cast_unsigned() as usize)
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
