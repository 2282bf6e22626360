//! Opening, copying, controlling and closing descriptors.

use std::ffi::{c_char, c_int, c_uint, c_ulong};
use std::os::fd::IntoRawFd;

use emberfs_client::calls::{self, Number};
use libc::{AT_FDCWD, FILE, mode_t};

use crate::hook::{
    at, cancellation_point, descriptor, fail, hook, is_plausible, past_placeholders, quiet_hook,
    status,
};
use crate::locks::{lock_range, lock_through_kernel};

const F_CREATED_QUERY: c_int = 1028;
/// The commands of `fcntl` that need not pay a debt.
const QUIET_COMMANDS: [c_int; 6] = [
    libc::F_GETFD,
    libc::F_SETFD,
    libc::F_GETFL,
    libc::F_SETFL,
    libc::F_DUPFD,
    libc::F_DUPFD_CLOEXEC,
];
/// The types of the `ioctl` requests for loop devices, and for cloning and deduplicating.
const LOOP_REQUESTS: c_ulong = 0x4c;
const CLONE_REQUESTS: c_ulong = 0x94;

unsafe fn open_at(
    dir: c_int,
    path: *const c_char,
    flags: c_int,
    mode: mode_t,
    next: impl Fn() -> c_int,
) -> c_int {
    cancellation_point();
    let next = || {
        if flags & (libc::O_ACCMODE | libc::O_CREAT | libc::O_TRUNC) != libc::O_RDONLY {
            calls::pay();
        }
        next()
    };
    match unsafe { at(dir, path) }.and_then(|at| calls::open(at, flags, mode)) {
        Some(Ok(fd)) => fd.into_raw_fd(),
        Some(Err(errno)) => fail(errno.0).into(),
        None => opened(past_placeholders(next, |&fd| {
            flags & libc::O_NOFOLLOW == 0
                && if fd < 0 { is_loop() } else { flags & libc::O_PATH != 0 && close_if_link(fd) }
        })),
    }
}

/// Returns whether it has closed the descriptor. An `open` that follows links finds one only in a placeholder.
fn close_if_link(fd: c_int) -> bool {
    let kind = descriptor(opened(fd)).and_then(crate::transfer::kind);
    kind == Some(rustix::fs::FileType::Symlink)
        && calls::uninterrupted(|| unsafe { libc::close(fd) }) == 0
}

/// Whether the last error was `ELOOP`, which is what opening a placeholder gives.
fn is_loop() -> bool {
    std::io::Error::last_os_error().raw_os_error() == Some(libc::ELOOP)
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
    next: impl Fn() -> c_int,
) -> c_int {
    if flags & libc::O_CREAT == 0 { unsafe { open_at(dir, path, flags, 0, next) } } else { next() }
}

quiet_hook!(open | __open | __open64 | open64(path: *const c_char, flags: c_int, mode: mode_t) -> c_int, needs [(AT_FDCWD, path)],
    |next| open_at(AT_FDCWD, path, flags, mode, next));
quiet_hook!(openat | openat64(dir: c_int, path: *const c_char, flags: c_int, mode: mode_t) -> c_int, needs [(dir, path)],
    |next| open_at(dir, path, flags, mode, next));
quiet_hook!(__open_2 | __open64_2(path: *const c_char, flags: c_int) -> c_int, needs [(AT_FDCWD, path)],
    |next| open_existing(AT_FDCWD, path, flags, next));
quiet_hook!(__openat_2 | __openat64_2(dir: c_int, path: *const c_char, flags: c_int) -> c_int, needs [(dir, path)],
    |next| open_existing(dir, path, flags, next));
hook!(creat | creat64(path: *const c_char, mode: mode_t) -> c_int, needs [(AT_FDCWD, path)],
    |next| open_at(AT_FDCWD, path, libc::O_CREAT | libc::O_WRONLY | libc::O_TRUNC, mode, next));

/// The number of a stream, or -1 if it has none. Keeps `errno`.
unsafe fn number_of(stream: *mut FILE) -> c_int {
    unsafe {
        let errno = *libc::__errno_location();
        let fd = if stream.is_null() { -1 } else { libc::fileno(stream) };
        fail(errno);
        fd
    }
}

unsafe fn new_stream(stream: *mut FILE) -> *mut FILE {
    calls::stream_opened(unsafe { number_of(stream) });
    stream
}

/// The same for a stream whose descriptor is new too.
unsafe fn opened_stream(stream: *mut FILE) -> *mut FILE {
    calls::stream_opened(opened(unsafe { number_of(stream) }));
    stream
}

/// Flushes a stream ahead of a call that would drop its buffer at an error. Gives that error.
unsafe fn flush(stream: *mut FILE) -> Option<c_int> {
    unsafe extern "C" {
        fn __fpending(stream: *mut FILE) -> usize;
    }
    unsafe {
        let fd = descriptor(number_of(stream))?;
        (__fpending(stream) > 0 && libc::fflush(stream) != 0).then(|| {
            calls::note_failed_flush(fd);
            *libc::__errno_location()
        })
    }
}

/// Makes a call that would flush a stream, and cannot report an error.
unsafe fn after_flush(stream: *mut FILE, next: impl FnOnce() -> c_int) -> c_int {
    _ = unsafe { flush(stream) };
    next()
}

/// Makes a call that would flush a stream, and stop at an error that few programs look at.
unsafe fn if_flushed(stream: *mut FILE, next: impl FnOnce() -> c_int) -> c_int {
    unsafe { flush(stream) }.map_or_else(next, |errno| fail(errno).into())
}

/// Copies a descriptor to a number of the program's choice.
fn duplicate_to(old: c_int, new: c_int, next: impl FnOnce() -> c_int) -> c_int {
    let copy = calls::duplicate(old, Number::Exactly(new), next);
    calls::number_chosen(copy);
    copy
}

hook!(fopen | fopen64(path: *const c_char, mode: *const c_char) -> *mut FILE, needs [(AT_FDCWD, path)],
    |next| opened_stream(past_placeholders(next, |stream| stream.is_null() && is_loop())));
hook!(fdopen(fd: c_int, mode: *const c_char) -> *mut FILE, needs [fd], |next| new_stream(next()));
hook!(freopen | freopen64(path: *const c_char, mode: *const c_char, stream: *mut FILE) -> *mut FILE, |next| {
    calls::upgrade_all();
    _ = flush(stream);
    let stream = next();
    calls::number_chosen(number_of(stream));
    stream
});
hook!(rewind(stream: *mut FILE) -> c_int, |next| after_flush(stream, next));
quiet_hook!(fseek | fseeko | fseeko64(stream: *mut FILE, offset: i64, whence: c_int) -> c_int, |next| if_flushed(stream, next));
quiet_hook!(fsetpos | fsetpos64(stream: *mut FILE, position: usize) -> c_int, |next| if_flushed(stream, next));
quiet_hook!(setvbuf(stream: *mut FILE, buffer: usize, mode: c_int, size: usize) -> c_int, |next| if_flushed(stream, next));
quiet_hook!(setbuf(stream: *mut FILE, buffer: usize) -> c_int, |next| after_flush(stream, next));
quiet_hook!(setbuffer(stream: *mut FILE, buffer: usize, size: usize) -> c_int, |next| after_flush(stream, next));
quiet_hook!(endmntent(stream: *mut FILE) -> c_int, |next| after_flush(stream, next));
hook!(fcloseall() -> c_int, |next| {
    let (error, closed) = (calls::flush_streams(), next());
    error.map_or(closed, |errno| fail(errno).into())
});
hook!(tmpfile | tmpfile64() -> *mut FILE, |next| new_stream(next()));
hook!(fclose(stream: *mut FILE) -> c_int, |next| {
    let error = flush(stream);
    calls::stream_closing(number_of(stream));
    let closed = next();
    error.map_or(closed, |errno| fail(errno).into())
});

quiet_hook!(close | __close(fd: c_int) -> c_int, |next| unless_hidden(fd, || {
    let flushed = calls::closing(fd);
    calls::pay_before_close(fd);
    let closed = next();
    flushed.map_or_else(|errno| fail(errno.0).into(), |()| closed)
}));
hook!(closefrom(first: c_int) -> c_int, |next| match close_range(first.max(0).cast_unsigned(), c_uint::MAX, 0) {
    0 => 0,
    // The C library has another way, for a sandbox that refuses the system call.
    _ => next(),
});

#[unsafe(no_mangle)]
pub extern "C" fn close_range(first: c_uint, last: c_uint, flags: c_uint) -> c_int {
    let close = |first: c_uint, last: c_uint| {
        let arguments = [first, last, flags, 0, 0, 0].map(|it| it as usize);
        unsafe { crate::syscall::unhooked(libc::SYS_close_range as usize, arguments) as c_int }
    };
    calls::in_call(|| calls::close_range(first..=last, flags, close))
}

/// Makes a call that works on a placeholder too, unless the descriptor is one of the library's own.
fn unless_hidden(fd: c_int, next: impl FnOnce() -> c_int) -> c_int {
    if calls::is_hidden(fd) { fail(libc::EBADF).into() } else { next() }
}

quiet_hook!(dup(old: c_int) -> c_int, |next| calls::duplicate(old, Number::Lowest, next));
hook!(dup2 | __dup2(old: c_int, new: c_int) -> c_int, |next| duplicate_to(old, new, next));
hook!(dup3(old: c_int, new: c_int, flags: c_int) -> c_int,
    |next| if flags & !libc::O_CLOEXEC == 0 && old != new { duplicate_to(old, new, next) } else { next() });

/// Makes a call that needs a real descriptor.
fn upgraded(fd: c_int, next: impl FnOnce() -> c_int) -> c_int {
    calls::upgrade(fd.max(-1)).map_or_else(|errno| fail(errno.0).into(), |()| next())
}

/// The same for a call that goes by the kernel's size, which knows nothing of logged writes.
fn upgraded_and_refreshed(fd: c_int, next: impl FnOnce() -> c_int) -> c_int {
    upgraded(fd, || {
        let refreshed = descriptor(fd).map_or(Ok(()), calls::refresh);
        refreshed.map_or_else(|errno| fail(errno.0).into(), |()| next())
    })
}

/// Leaves a lock to the kernel.
unsafe fn kernel_lock(fd: c_int, lock: *const libc::flock, next: impl FnOnce() -> c_int) -> c_int {
    let is_from_end = descriptor(fd).is_some_and(calls::is_on_mount)
        && is_plausible(lock, size_of::<libc::flock>())
        && c_int::from(unsafe { (*lock).l_whence }) == libc::SEEK_END;
    if is_from_end { upgraded_and_refreshed(fd, next) } else { upgraded(fd, next) }
}

fn set_flags(fd: c_int, flags: c_int, next: impl FnOnce() -> c_int) -> c_int {
    status(
        || calls::set_flags(descriptor(fd)?, flags),
        || {
            // A raw append will go by the kernel's size, which knows nothing of logged writes.
            if flags & libc::O_APPEND != 0 {
                _ = descriptor(fd).map(calls::refresh);
            }
            upgraded(fd, next)
        },
    )
}

quiet_hook!(fcntl | __fcntl | fcntl64(fd: c_int, command: c_int, argument: *mut libc::flock) -> c_int, |next| {
    let next = || {
        if !QUIET_COMMANDS.contains(&command) {
            calls::pay();
        }
        next()
    };
    match command {
        libc::F_GETFD | libc::F_SETFD => unless_hidden(fd, next),
        libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => {
            calls::duplicate(fd, Number::From(argument.addr().cast_signed() as c_int), next)
        }
        libc::F_GETFL => calls::get_flags(fd.max(-1)).unwrap_or_else(|| unless_hidden(fd, next)),
        F_CREATED_QUERY => calls::was_created(fd.max(-1)).map_or_else(|| unless_hidden(fd, next), c_int::from),
        libc::F_SETFL => set_flags(fd, argument.addr().cast_signed() as c_int, next),
        libc::F_SETLK | libc::F_SETLKW | libc::F_GETLK => {
            status(|| lock_range(fd, command, argument), || lock_through_kernel(fd, || kernel_lock(fd, argument, next)))
        }
        libc::F_OFD_SETLK | libc::F_OFD_SETLKW | libc::F_OFD_GETLK => kernel_lock(fd, argument, next),
        // Whoever holds a lease must see every access.
        libc::F_SETLEASE => upgraded(fd, || {
            calls::leave_to_kernel(fd);
            next()
        }),
        _ => upgraded(fd, next),
    }
});

fn is_lazy(fd: c_int) -> bool {
    calls::is_lazy_directory(fd.max(-1)).is_some()
}

hook!(ioctl(fd: c_int, request: c_ulong, argument: usize) -> c_int, |next| {
    match request {
        libc::FIOCLEX | libc::FIONCLEX => {
            status(|| calls::set_close_on_exec(descriptor(fd)?, request == libc::FIOCLEX), || unless_hidden(fd, next))
        }
        libc::TCGETS | libc::TIOCGWINSZ if is_lazy(fd) => fail(libc::ENOTTY).into(),
        // `cp` tries this first. The mount has no reflinks.
        libc::FICLONE if is_lazy(fd) || is_lazy(argument.cast_signed() as c_int) => {
            fail(libc::EOPNOTSUPP).into()
        }
        libc::FIONREAD => upgraded_and_refreshed(fd, next),
        // These name other descriptors in their argument.
        _ if [LOOP_REQUESTS, CLONE_REQUESTS].contains(&(request >> 8 & 0xff)) => {
            calls::upgrade_all();
            upgraded(fd, next)
        }
        _ => upgraded(fd, next),
    }
});

quiet_hook!(isatty(fd: c_int) -> c_int, |next| {
    let is_hidden = calls::is_hidden(fd);
    if !is_hidden && !is_lazy(fd) {
        return next();
    }
    fail(if is_hidden { libc::EBADF } else { libc::ENOTTY });
    0
});

// The kernel keeps no pages of a lazy file, so there is nothing to advise it of.
quiet_hook!(posix_fadvise | posix_fadvise64(fd: c_int, offset: i64, len: i64, advice: c_int) -> c_int,
    |next| if calls::is_hidden(fd) { libc::EBADF } else if is_lazy(fd) { 0 } else { next() });
