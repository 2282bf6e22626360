//! The C library functions that always go to the kernel, and the descriptors that are upgraded
//! before each.
//!
//! If the upgrade of a descriptor that it names fails, the function fails with that error. A function
//! that is missing from this list gets the placeholder, and fails too.

use std::ffi::{c_char, c_int, c_void};
use std::mem::offset_of;
use std::{ptr, slice};

use emberfs_client::calls;
use emberfs_types::Errno;
use libc::AT_FDCWD;

use crate::hook::{Followed, hook, is_plausible, pass_on, upgrade_at};
use crate::trampoline::{Arguments, Prepare, forward};

pub const fn integer(argument: usize) -> c_int {
    argument.cast_signed() as c_int
}

pub const fn pointer<T>(argument: usize) -> *const T {
    ptr::with_exposed_provenance(argument)
}

/// Argument `N` is a descriptor.
fn descriptor<const N: usize>(arguments: &Arguments) -> Result<(), Errno> {
    calls::upgrade(integer(arguments[N]).max(-1))
}

/// Argument `N` is a path.
unsafe fn path<const N: usize>(arguments: &Arguments) {
    let _ = unsafe { upgrade_at(AT_FDCWD, pointer::<c_char>(arguments[N])) };
}

/// Argument 0 is a directory, and argument 1 a path from there.
unsafe fn path_at(arguments: &Arguments) -> Result<(), Errno> {
    unsafe { upgrade_at(integer(arguments[0]), pointer(arguments[1])) }
}

unsafe fn before_chdir(arguments: &Arguments) {
    unsafe { path::<0>(arguments) };
    calls::before_chdir();
}

fn everything(_: &Arguments) {
    calls::upgrade_all();
}

pass_on!(descriptor::<0>;
    fstatfs fstatfs64 fstatvfs fstatvfs64
    fgetxattr fsetxattr flistxattr fremovexattr sync_file_range readahead getdirentries
    getdirentries64);
// These fail on a file in any case, but programs tell files from sockets and terminals by the error.
pass_on!(descriptor::<0>;
    send __send recv __recv_chk recvfrom recvmsg recvmmsg getsockopt setsockopt getsockname
    getpeername listen accept accept4 shutdown sockatmark
    tcgetattr tcsetattr tcdrain tcflow tcflush tcgetpgrp tcsetpgrp tcgetsid tcsendbreak login_tty
    grantpt unlockpt inotify_rm_watch signalfd timerfd_gettime
    timerfd_settime);
// A signal handler often runs inside these, and that need not make its descriptors real.
forward!(@ Prepare::Fallible(descriptor::<0>); epoll_wait epoll_pwait epoll_pwait2);
// These do not fail with -1, or have more than six arguments.
forward!(|arguments| _ = descriptor::<0>(arguments);
    ttyname ttyname_r __ttyname_r_chk ptsname ptsname_r __ptsname_r_chk __recvfrom_chk);
pass_on!(descriptor::<0>; isfdtype eventfd_read eventfd_write);
pass_on!(|arguments| descriptor::<0>(arguments).and_then(|()| descriptor::<1>(arguments)); tee);
pass_on!(descriptor::<0>; vmsplice);
// A trampoline cannot tell when its function has returned, so the number stays real, as a stream's does.
forward!(@ Prepare::Fallible(|arguments| {
    calls::stream_opened(integer(arguments[0]));
    descriptor::<0>(arguments)
}); dprintf __dprintf_chk);
pass_on!(descriptor::<0>; vdprintf __vdprintf_chk);
pass_on!(descriptor::<1>; backtrace_symbols_fd __backtrace_symbols_fd);
pass_on!(|arguments| descriptor::<0>(arguments).and_then(|()| descriptor::<2>(arguments)); epoll_ctl);

forward!(path::<0>;
    mknod mkfifo realpath __realpath_chk canonicalize_file_name lsetxattr
    lremovexattr mkstemp mkstemp64 mkostemp mkostemp64 mkstemps mkstemps64 mkostemps
    mkostemps64 mkdtemp mktemp ftok glob glob64 ftw ftw64 setmntent catopen swapon
    swapoff acct utmpname utmpxname updwtmp updwtmpx __setmntent tempnam);
hook!(truncate | truncate64 | statfs | statfs64 | __statfs | statvfs | statvfs64 | setxattr | removexattr(
    path: *const c_char, b: usize, c: usize, d: usize, e: usize) -> c_int, needs [Followed::here(path)], |next| next());
hook!(futimesat(dir: c_int, path: *const c_char, times: usize) -> c_int, needs [Followed(dir, path, 0)], |next| next());
forward!(path::<1>; __xmknod dlmopen);
pass_on!(|arguments| upgrade_at(integer(arguments[1]), pointer(arguments[2])); __xmknodat);
pass_on!(path_at;
    openat2 mknodat mkfifoat name_to_handle_at open_tree fspick scandirat scandirat64);
// `dlopen` goes by its caller's address, which the trampoline keeps.
forward!(path::<0>; nftw nftw64 dlopen);
forward!(before_chdir; chdir);
pass_on!(|arguments| descriptor::<0>(arguments).map(|()| calls::before_chdir()); fchdir);

forward!(everything;
    posix_spawn_file_actions_init sendmmsg fanotify_mark fsconfig pidfd_getfd fts_open fts64_open);
pass_on!(|arguments| descriptor::<0>(arguments).map(|()| everything(arguments)); open_by_handle_at);
forward!(|arguments| calls::avoid(integer(arguments[1])); posix_spawn_file_actions_adddup2);
forward!(@ Prepare::Fallible(|_| calls::before_exec());
    execve execv execvp execvpe execl execlp execle fexecve execveat);
// The handler for `fork` upgrades the other files. No trampoline would keep a signal's handler from leaving a
// debt, which the child would know nothing of.
pass_on!(|_| calls::before_child(); fork __fork forkpty);
// Its caller exits with 0, where no hook runs.
forward!(@ Prepare::Fallible(|_| calls::before_child().and_then(|()| calls::confirm_changes())); daemon);
forward!(@ Prepare::Fallible(|_| before_spawn()); _Fork system wordexp);
forward!(@ Prepare::Fallible(|_| calls::before_child().map(|()| calls::before_vfork())); vfork __vfork);
forward!(@ Prepare::Replaceable(|_| Ok(before_spawn().err().map(|_| failed_spawn as *const c_void)));
    posix_spawn posix_spawnp);
// These return their error. That is `ENOSYS` before glibc 2.39, on which callers use `posix_spawn`.
hook!(pidfd_spawn | pidfd_spawnp(a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_int,
    |next| before_spawn().map_or_else(|errno| errno.0, |()| match next() { -1 => libc::ENOSYS, result => result }));
forward!(@ Prepare::Replaceable(|_| Ok(before_spawn().err().map(|_| failed_popen as *const c_void))); popen);
forward!(|_| calls::before_thread(); pthread_create thrd_create getaddrinfo_a);
forward!(|arguments| unsafe { before_notification(arguments[1] as *const libc::sigevent) }; timer_create mq_notify);
forward!(@ Prepare::Fallible(|_| before_clone()); clone __clone);
// These make their calls later, from threads of the C library's own.
forward!(|_| { calls::before_thread(); calls::use_real_descriptors(); };
    aio_read aio_read64 aio_write aio_write64 aio_fsync aio_fsync64 lio_listio lio_listio64);

/// The C library starts the thread of a notification without passing through `pthread_create`.
unsafe fn before_notification(event: *const libc::sigevent) {
    if unsafe { event.as_ref() }.is_some_and(|it| it.sigev_notify == libc::SIGEV_THREAD) {
        calls::before_thread();
    }
}

pub fn before_spawn() -> Result<(), Errno> {
    calls::before_child().map(|()| calls::upgrade_all())
}

pub fn before_clone() -> Result<(), Errno> {
    calls::before_thread();
    calls::before_child().map(|()| calls::before_vfork())
}

const extern "C" fn failed_spawn() -> libc::c_int {
    libc::EIO
}

extern "C" fn failed_popen() -> *mut c_void {
    crate::hook::Failure::with(libc::EIO)
}

/// Upgrades what the path in a socket's address needs. That path need not end in a NUL.
unsafe fn socket_path(address: *const libc::sockaddr_un, len: libc::socklen_t) {
    let (start, len) = (offset_of!(libc::sockaddr_un, sun_path), len as usize);
    if (start + 1..=size_of::<libc::sockaddr_un>()).contains(&len)
        && is_plausible(address, len)
        && calls::has_lazy_files()
        && c_int::from(unsafe { address.cast::<libc::sa_family_t>().read_unaligned() })
            == libc::AF_UNIX
    {
        let bytes = unsafe { slice::from_raw_parts(address.cast::<u8>().add(start), len - start) };
        let path = bytes.split(|&byte| byte == 0).next().unwrap_or_default();
        let _ = calls::upgrade_path(calls::At(rustix::fs::CWD, path));
    }
}

/// Argument 0 is a socket, and argument `N` an address, whose length follows it.
unsafe fn socket_and_address<const N: usize>(arguments: &Arguments) -> Result<(), Errno> {
    unsafe { socket_path(pointer(arguments[N]), arguments[N + 1] as u32) };
    descriptor::<0>(arguments)
}

pass_on!(socket_and_address::<1>; bind connect __connect);
pass_on!(socket_and_address::<4>; sendto);

/// The descriptors that a message passes to another process.
unsafe fn passed_descriptors(arguments: &Arguments) -> Result<(), Errno> {
    descriptor::<0>(arguments)?;
    let message = pointer::<libc::msghdr>(arguments[1]);
    if !calls::has_lazy_files() || !is_plausible(message, size_of::<libc::msghdr>()) {
        return Ok(());
    }
    unsafe {
        socket_path((*message).msg_name.cast(), (*message).msg_namelen);
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(header) = next.as_ref() {
            if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
                let len = header.cmsg_len.min((*message).msg_controllen);
                let len = len.saturating_sub(libc::CMSG_LEN(0) as usize);
                for fd in slice::from_raw_parts(libc::CMSG_DATA(next), len).as_chunks().0 {
                    calls::upgrade(c_int::from_ne_bytes(*fd).max(-1))?;
                }
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    Ok(())
}

pass_on!(passed_descriptors; sendmsg);
