//! The C library functions that always go to the kernel, and the descriptors that are upgraded
//! before each.
//!
//! If the upgrade of a descriptor that it names fails, the function fails with that error. A function
//! that is missing from this list gets the placeholder, and fails too.

use std::ffi::{c_char, c_int, c_void};
use std::{ptr, slice};

use emberfs_client::calls;
use emberfs_types::Errno;
use libc::AT_FDCWD;

use crate::hook::{is_plausible, upgrade_at};
use crate::trampoline::{Arguments, Prepare, forward};

const fn integer(argument: usize) -> c_int {
    argument.cast_signed() as c_int
}

const fn pointer<T>(argument: usize) -> *const T {
    ptr::with_exposed_provenance(argument)
}

/// Argument `N` is a descriptor.
fn descriptor<const N: usize>(arguments: &Arguments) -> Result<(), Errno> {
    calls::upgrade(integer(arguments[N]).max(-1))
}

/// Argument `N` is a descriptor that the kernel will write at its offset, without the library's lock.
fn written<const N: usize>(arguments: &Arguments) -> Result<(), Errno> {
    descriptor::<N>(arguments).map(|()| calls::share(integer(arguments[N])))
}

/// Argument `N` is a path.
unsafe fn path<const N: usize>(arguments: &Arguments) {
    let _ = unsafe { upgrade_at(AT_FDCWD, pointer::<c_char>(arguments[N])) };
}

/// Argument 0 is a directory, and argument 1 a path from there.
unsafe fn path_at(arguments: &Arguments) -> Result<(), Errno> {
    unsafe { upgrade_at(integer(arguments[0]), pointer(arguments[1])) }
}

fn everything(_: &Arguments) {
    calls::upgrade_all();
}

forward!(try descriptor::<0>;
    fstatfs fstatfs64 fstatvfs fstatvfs64
    fgetxattr fsetxattr flistxattr fremovexattr sync_file_range readahead getdirentries
    getdirentries64);
// These fail on a file in any case, but programs tell files from sockets and terminals by the error.
forward!(try descriptor::<0>; send recv getsockopt getsockname getpeername tcgetattr);
forward!(try |arguments| descriptor::<0>(arguments).and_then(|()| descriptor::<1>(arguments)); tee);
forward!(try descriptor::<0>; vmsplice);
forward!(try written::<0>; dprintf vdprintf __dprintf_chk __vdprintf_chk);
forward!(try written::<1>; backtrace_symbols_fd);
forward!(try descriptor::<2>; epoll_ctl);

forward!(path::<0>;
    truncate truncate64 statfs statfs64 statvfs statvfs64 mknod mkfifo realpath
    __realpath_chk canonicalize_file_name setxattr lsetxattr
    removexattr lremovexattr mkstemp mkstemp64 mkostemp mkostemp64 mkstemps mkstemps64 mkostemps
    mkostemps64 mkdtemp mktemp ftok glob glob64 ftw ftw64 setmntent catopen swapon
    swapoff acct utmpname utmpxname updwtmp updwtmpx);
forward!(path::<1>; inotify_add_watch __xmknod);
forward!(try path_at; mknodat mkfifoat name_to_handle_at open_tree fspick futimesat scandirat scandirat64);
// `dlopen` goes by its caller's address, which the trampoline keeps.
forward!(path::<0>; chdir nftw nftw64 dlopen);
forward!(try descriptor::<0>; fchdir);

forward!(everything;
    _Fork execve execv execvp execvpe execl execlp execle fexecve execveat posix_spawn posix_spawnp
    posix_spawn_file_actions_init system popen wordexp freopen freopen64 sendmmsg fanotify_mark
    open_by_handle_at);
forward!(|_| calls::before_vfork(); vfork);
forward!(|_| calls::before_thread(); pthread_create thrd_create);
forward!(|_| { calls::before_thread(); calls::before_vfork(); }; clone);
// These make their calls later, from threads of the C library's own.
forward!(|_| calls::use_real_descriptors();
    aio_read aio_read64 aio_write aio_write64 aio_fsync aio_fsync64 lio_listio lio_listio64);

/// The descriptors that a message passes to another process.
unsafe fn passed_descriptors(arguments: &Arguments) -> Result<(), Errno> {
    let message = pointer::<libc::msghdr>(arguments[1]);
    let is_needed = calls::has_lazy_files() || calls::has_private_files();
    if !is_needed || !is_plausible(message, size_of::<libc::msghdr>()) {
        return Ok(());
    }
    unsafe {
        let mut next = libc::CMSG_FIRSTHDR(message);
        while let Some(header) = next.as_ref() {
            if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_RIGHTS) {
                let len = header.cmsg_len.min((*message).msg_controllen);
                let len = len.saturating_sub(libc::CMSG_LEN(0) as usize);
                for fd in slice::from_raw_parts(libc::CMSG_DATA(next), len).as_chunks().0 {
                    let fd = c_int::from_ne_bytes(*fd).max(-1);
                    calls::upgrade(fd)?;
                    calls::share(fd);
                }
            }
            next = libc::CMSG_NXTHDR(message, next);
        }
    }
    Ok(())
}

forward!(try passed_descriptors; sendmsg);

/// A descriptor that cannot be upgraded gets `POLLNVAL`, and the others are still polled.
unsafe fn polled_descriptors(arguments: &Arguments) {
    let (polled, len) = (pointer::<libc::pollfd>(arguments[0]), arguments[1]);
    if calls::has_lazy_files() && len < 1 << 20 && is_plausible(polled, len) {
        for polled in unsafe { slice::from_raw_parts(polled, len) } {
            let _ = calls::upgrade(polled.fd.max(-1));
        }
    }
}

forward!(polled_descriptors; poll ppoll __poll_chk __ppoll_chk);

unsafe fn selected_descriptors(arguments: &Arguments) -> Result<(), Errno> {
    let sets = arguments[1..4].iter().map(|&set| pointer::<u64>(set));
    for set in sets.filter(|&set| calls::has_lazy_files() && is_plausible(set, 8)) {
        let is_set = |&fd: &c_int| {
            let bit = fd.cast_unsigned() as usize;
            unsafe { set.add(bit / 64).read() >> (bit % 64) & 1 != 0 }
        };
        // The kernel reads no further than its table goes, so a set may be shorter than the count.
        let end = integer(arguments[0]).min(calls::placeholders_end());
        (0..end).filter(is_set).try_for_each(calls::upgrade)?;
    }
    Ok(())
}

forward!(try selected_descriptors; select pselect);

/// `syscall()` upgrades everything, unless the call is one that is known to need less.
fn system_call(arguments: &Arguments) -> Result<(), Errno> {
    let fd = integer(arguments[1]).max(-1);
    match arguments[0].cast_signed() as libc::c_long {
        libc::SYS_futex
        | libc::SYS_futex_waitv
        | libc::SYS_gettid
        | libc::SYS_getpid
        | libc::SYS_getrandom
        | libc::SYS_getcpu
        | libc::SYS_membarrier
        | libc::SYS_clock_gettime
        | libc::SYS_sched_yield
        | libc::SYS_sched_getaffinity
        | libc::SYS_tgkill
        | libc::SYS_timer_create
        | libc::SYS_timer_delete
        | libc::SYS_memfd_create
        | libc::SYS_pidfd_open
        | libc::SYS_capget => {}
        libc::SYS_close => calls::closing(fd),
        libc::SYS_close_range => {
            calls::closing_range(arguments[1] as u32..=arguments[2] as u32, arguments[3] as u32);
        }
        libc::SYS_fcntl
        | libc::SYS_fstat
        | libc::SYS_getdents64
        | libc::SYS_lseek
        | libc::SYS_read => calls::upgrade(fd)?,
        libc::SYS_write => written::<1>(arguments)?,
        libc::SYS_clone | libc::SYS_clone3 => {
            calls::before_thread();
            calls::before_vfork();
        }
        // Without the C library's wrappers, all of these change one thread alone.
        libc::SYS_setfsuid | libc::SYS_setfsgid => {
            calls::leave_paths_to_kernel();
            calls::upgrade_all();
        }
        libc::SYS_setuid
        | libc::SYS_setgid
        | libc::SYS_setreuid
        | libc::SYS_setregid
        | libc::SYS_setresuid
        | libc::SYS_setresgid => {
            calls::before_thread_changes();
            calls::upgrade_all();
        }
        libc::SYS_capset | libc::SYS_setgroups | libc::SYS_unshare | libc::SYS_setns => {
            calls::before_thread_changes();
            calls::use_real_descriptors();
        }
        // The library would not hear of what these change, or of the calls that follow.
        libc::SYS_io_setup
        | libc::SYS_io_uring_setup
        | libc::SYS_umask
        | libc::SYS_chroot
        | libc::SYS_pivot_root
        | libc::SYS_mount
        | libc::SYS_umount2
        | libc::SYS_move_mount
        | libc::SYS_mount_setattr => calls::use_real_descriptors(),
        _ => calls::upgrade_all(),
    }
    Ok(())
}

/// The mount refuses transfers, so the library makes them even for `syscall()`.
fn system_call_or_transfer(arguments: &Arguments) -> Result<Option<*const c_void>, Errno> {
    match arguments[0].cast_signed() as libc::c_long {
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => {
            Ok(Some(crate::transfer::by_number as *const c_void))
        }
        _ => system_call(arguments).map(|()| None),
    }
}

forward!(@ Prepare::Replaceable(system_call_or_transfer); syscall);
