//! Directory streams.
//!
//! The C library's streams make their system calls directly, so a lazy directory gets a stream of
//! ours. Every function that takes a `DIR` is hooked, and tells the two kinds apart.

use std::ffi::{c_char, c_int, c_long, c_void};
use std::mem::offset_of;
use std::os::fd::IntoRawFd;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::{ptr, slice};

use emberfs_client::{Served, calls};
use libc::{AT_FDCWD, dirent64};

use crate::hook::{Failure, buffer, count, descriptor, fail, here, quiet_hook};

type Path = *const c_char;

/// The C library's `DIR` begins with its descriptor, which is never negative.
const OURS: c_int = c_int::MIN;
const BUFFER_BYTES: usize = 32 << 10;

#[repr(C)]
struct Stream {
    tag: c_int,
    fd: c_int,
    cursor: Mutex<Cursor>,
    entries: [u8; BUFFER_BYTES],
    /// Programs may copy a whole `dirent`, however short its name is.
    spare: dirent64,
}

#[derive(Default)]
struct Cursor {
    /// The entries that have yet to be returned.
    next: usize,
    end: usize,
    is_last: bool,
    /// What `telldir` gives.
    position: c_long,
}

/// A stream of ours.
#[derive(Clone, Copy)]
struct Ours(*mut Stream);

impl Ours {
    /// A stream that takes over a descriptor, or null if there is no memory.
    unsafe fn create(fd: c_int) -> *mut c_void {
        let stream = unsafe { libc::malloc(size_of::<Stream>()) }.cast::<Stream>();
        if !stream.is_null() {
            unsafe {
                (&raw mut (*stream).tag).write(OURS);
                (&raw mut (*stream).fd).write(fd);
                (&raw mut (*stream).cursor).write(Mutex::default());
            }
        }
        stream.cast()
    }

    unsafe fn of(dir: *mut c_void) -> Option<Self> {
        (!dir.is_null() && unsafe { dir.cast::<c_int>().read() } == OURS).then(|| Self(dir.cast()))
    }

    fn fd(self) -> c_int {
        unsafe { (*self.0).fd }
    }

    fn cursor<'a>(self) -> MutexGuard<'a, Cursor> {
        unsafe { &(*self.0).cursor }.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The next entry, or null at the end of the directory. An error is an `errno`.
    unsafe fn read(self, cursor: &mut Cursor) -> Result<*mut dirent64, c_int> {
        let entries = unsafe { (&raw mut (*self.0).entries).cast::<u8>() };
        if cursor.next == cursor.end && !cursor.is_last {
            let into = unsafe { slice::from_raw_parts_mut(entries, BUFFER_BYTES) };
            let served = descriptor(self.fd()).and_then(|fd| calls::read_entries(fd, into));
            (cursor.end, cursor.is_last) = match served {
                Some(served) => served.map_err(|errno| errno.0)?,
                None => unsafe { read_through_kernel(self.fd(), entries) }?,
            };
            cursor.next = 0;
        }
        if cursor.next == cursor.end {
            return Ok(ptr::null_mut());
        }
        #[expect(clippy::cast_ptr_alignment, reason = "the buffer and the entries are aligned")]
        let entry = unsafe { entries.add(cursor.next) }.cast::<dirent64>();
        unsafe {
            cursor.next += usize::from((*entry).d_reclen);
            cursor.position = (*entry).d_off;
        }
        Ok(entry)
    }

    fn seek(self, position: c_long) -> c_int {
        let mut cursor = self.cursor();
        unsafe { libc::lseek(self.fd(), position, libc::SEEK_SET) };
        *cursor = Cursor { position, ..Cursor::default() };
        0
    }

    unsafe fn close(self) -> c_int {
        let fd = self.fd();
        unsafe {
            libc::free(self.0.cast());
            calls::uncancelled(|| libc::close(fd))
        }
    }
}

unsafe fn read_through_kernel(fd: c_int, into: *mut u8) -> Result<(usize, bool), c_int> {
    calls::upgrade(fd).map_err(|errno| errno.0)?;
    let errno = unsafe { libc::__errno_location() };
    let before = unsafe { *errno };
    match usize::try_from(unsafe { libc::syscall(libc::SYS_getdents64, fd, into, BUFFER_BYTES) }) {
        Ok(len) => Ok((len, false)),
        Err(_) => match unsafe { errno.replace(before) } {
            // A directory that has been removed is empty.
            libc::ENOENT => Ok((0, true)),
            error => Err(error),
        },
    }
}

unsafe fn open_stream(path: Path) -> Served<*mut c_void> {
    let flags = libc::O_RDONLY | libc::O_DIRECTORY | libc::O_NONBLOCK | libc::O_CLOEXEC;
    Some(calls::open(unsafe { here(path) }?, flags, 0)?.and_then(|fd| {
        let fd = fd.into_raw_fd();
        let stream = unsafe { Ours::create(fd) };
        if stream.is_null() {
            unsafe { libc::close(fd) };
            return Err(emberfs_types::Errno(libc::ENOMEM));
        }
        Ok(stream)
    }))
}

quiet_hook!(opendir(path: Path) -> *mut c_void, needs [(AT_FDCWD, path)],
    |next| open_stream(path).map_or_else(next, |stream| stream.unwrap_or_else(|errno| Failure::with(errno.0))));

quiet_hook!(fdopendir(fd: c_int) -> *mut c_void, needs [fd], |next| {
    if fd < 0 || calls::is_lazy_directory(fd) != Some(true) {
        return next();
    }
    libc::fcntl(fd, libc::F_SETFD, libc::FD_CLOEXEC);
    Ours::create(fd)
});

quiet_hook!(closedir(dir: *mut c_void) -> c_int, |next| {
    if let Some(ours) = Ours::of(dir) {
        return ours.close();
    } else if !dir.is_null() {
        calls::pay_before_close(dirfd(dir));
    }
    next()
});
quiet_hook!(dirfd(dir: *mut c_void) -> c_int, |next| Ours::of(dir).map_or_else(next, Ours::fd));
quiet_hook!(telldir(dir: *mut c_void) -> c_long,
    |next| Ours::of(dir).map_or_else(next, |ours| ours.cursor().position));
quiet_hook!(seekdir(dir: *mut c_void, position: c_long) -> c_int,
    |next| Ours::of(dir).map_or_else(next, |ours| ours.seek(position)));
quiet_hook!(rewinddir(dir: *mut c_void) -> c_int, |next| Ours::of(dir).map_or_else(next, |ours| ours.seek(0)));

quiet_hook!(readdir | readdir64(dir: *mut c_void) -> *mut dirent64,
    |next| Ours::of(dir).map_or_else(next, |ours| ours.read(&mut ours.cursor()).unwrap_or_else(Failure::with)));

/// The bytes of an entry up to the end of its name.
unsafe fn used_len(entry: *const dirent64) -> usize {
    offset_of!(dirent64, d_name) + unsafe { libc::strlen((&raw const (*entry).d_name).cast()) } + 1
}

quiet_hook!(readdir_r | readdir64_r(dir: *mut c_void, into: *mut dirent64, result: *mut *mut dirent64) -> c_int, |next| {
    let Some(ours) = Ours::of(dir) else { return next() };
    let mut cursor = ours.cursor();
    let entry = ours.read(&mut cursor);
    *result = ptr::null_mut();
    if let Some(entry) = entry.ok().filter(|entry| !entry.is_null()) {
        into.cast::<u8>().copy_from_nonoverlapping(entry.cast(), used_len(entry));
        *result = into;
    }
    entry.err().unwrap_or(0)
});

quiet_hook!(getdents64(fd: c_int, into: *mut c_void, len: usize) -> isize, needs [fd],
    |next| count(|| Some(calls::read_entries(descriptor(fd)?, buffer(into, len)?)?.map(|it| it.0)), next));

type Filter = Option<unsafe extern "C" fn(*const dirent64) -> c_int>;
type Order = Option<unsafe extern "C" fn(*const c_void, *const c_void) -> c_int>;

/// Copies of the entries that pass a filter, each in memory from `malloc`.
unsafe fn collect(ours: Ours, filter: Filter, kept: &mut Vec<*mut c_void>) -> Result<(), c_int> {
    loop {
        let entry = unsafe { ours.read(&mut ours.cursor()) }?;
        if entry.is_null() {
            return Ok(());
        }
        if filter.is_none_or(|filter| unsafe { filter(entry) } != 0) {
            let len = unsafe { (*entry).d_reclen }.into();
            let copy = Some(unsafe { libc::malloc(len) }).filter(|copy| !copy.is_null());
            kept.push(copy.ok_or(libc::ENOMEM)?);
            unsafe { kept[kept.len() - 1].copy_from_nonoverlapping(entry.cast(), len) };
        }
    }
}

unsafe fn scan(ours: Ours, list: *mut *mut *mut c_void, filter: Filter, order: Order) -> c_int {
    let mut kept = Vec::new();
    unsafe {
        let collected = collect(ours, filter, &mut kept);
        ours.close();
        let array = libc::calloc(kept.len().max(1), size_of::<usize>()).cast::<*mut c_void>();
        if let Some(errno) = collected.err().or(array.is_null().then_some(libc::ENOMEM)) {
            kept.into_iter().chain([array.cast()]).for_each(|memory| libc::free(memory));
            return fail(errno).into();
        }
        array.copy_from_nonoverlapping(kept.as_ptr(), kept.len());
        if order.is_some() {
            libc::qsort(array.cast(), kept.len(), size_of::<usize>(), order);
        }
        *list = array;
    }
    kept.len().try_into().unwrap_or(c_int::MAX)
}

quiet_hook!(scandir | scandir64(path: Path, list: *mut *mut *mut c_void, filter: Filter, order: Order) -> c_int,
needs [(AT_FDCWD, path)], |next| match open_stream(path) {
    Some(Ok(stream)) => scan(Ours(stream.cast()), list, filter, order),
    Some(Err(errno)) => fail(errno.0).into(),
    None => next(),
});
