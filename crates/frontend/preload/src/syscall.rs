//! `syscall()`, through which a program can make any system call.

use std::ffi::c_void;

use emberfs_client::calls;
use emberfs_types::Errno;

use crate::forwarded::{before_clone, before_spawn, integer};
use crate::hook::{Failure, Next, look_up_at_load};
use crate::trampoline::{Arguments, Prepare, forward};

/// Whether a system call needs no descriptor upgraded, and no debt paid.
const fn is_quiet(number: libc::c_long) -> bool {
    matches!(
        number,
        libc::SYS_futex_waitv
            | libc::SYS_gettid
            | libc::SYS_getpid
            | libc::SYS_getrandom
            | libc::SYS_getcpu
            | libc::SYS_membarrier
            | libc::SYS_clock_gettime
            | libc::SYS_sched_yield
            | libc::SYS_sched_getaffinity
            | libc::SYS_timer_create
            | libc::SYS_timer_delete
            | libc::SYS_memfd_create
            | libc::SYS_pidfd_open
            | libc::SYS_capget
    )
}

/// `syscall()` upgrades everything, unless the call is one that is known to need less.
fn system_call(arguments: &Arguments) -> Result<(), Errno> {
    let fd = integer(arguments[1]).max(-1);
    match arguments[0].cast_signed() as libc::c_long {
        number if is_quiet(number) => {}
        libc::SYS_futex | libc::SYS_tgkill => {}
        libc::SYS_dup3 => before_copy(fd, arguments[2])?,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_dup2 => before_copy(fd, arguments[2])?,
        libc::SYS_fcntl
            if matches!(integer(arguments[2]), libc::F_DUPFD | libc::F_DUPFD_CLOEXEC) =>
        {
            before_copy(fd, arguments[3])?;
        }

        libc::SYS_fcntl
        | libc::SYS_fstat
        | libc::SYS_getdents64
        | libc::SYS_lseek
        | libc::SYS_read => calls::upgrade(fd)?,
        libc::SYS_write => calls::upgrade_to_write(fd)?,
        libc::SYS_clone | libc::SYS_clone3 => before_clone()?,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_fork => before_spawn()?,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_vfork => calls::before_child().map(|()| calls::before_vfork())?,
        libc::SYS_execve | libc::SYS_execveat => calls::before_exec()?,
        libc::SYS_exit => {
            calls::check_thread_exit(integer(arguments[1]));
            calls::upgrade_all();
        }
        libc::SYS_exit_group => {
            calls::check_exit(integer(arguments[1]));
            calls::upgrade_all();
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

/// Prepares to copy a descriptor to a number that the program has picked.
fn before_copy(fd: libc::c_int, number: usize) -> Result<(), Errno> {
    calls::upgrade_all();
    calls::upgrade(fd)?;
    calls::vacate(integer(number));
    // The library's descriptor may have moved to `fd`, if that was free.
    if calls::is_hidden(fd) { Err(Errno::EBADF) } else { Ok(()) }
}

static SYSCALL: Next = Next::new("syscall\0");
look_up_at_load!(SYSCALL);

/// `syscall()`, as one call that a signal handler is known to interrupt.
unsafe extern "C-unwind" fn whole_system_call(
    number: usize,
    first: usize,
    second: usize,
    third: usize,
    fourth: usize,
    fifth: usize,
    sixth: usize,
) -> isize {
    calls::in_call_on(integer(first), || {
        match system_call(&[number, first, second, third, fourth, fifth]) {
            Ok(()) => unsafe { unhooked(number, [first, second, third, fourth, fifth, sixth]) },
            Err(errno) => Failure::with(errno.0),
        }
    })
}

/// The C library's own `syscall()`, after the process has paid its debt.
pub unsafe fn unhooked(number: usize, arguments: Arguments) -> isize {
    type Function = unsafe extern "C-unwind" fn(usize, ...) -> isize;
    let [first, second, third, fourth, fifth, sixth] = arguments;
    if !is_quiet(number.cast_signed() as libc::c_long) {
        calls::pay();
    }
    match unsafe { std::mem::transmute::<*mut c_void, Option<Function>>(SYSCALL.get()) } {
        Some(next) => unsafe { next(number, first, second, third, fourth, fifth, sixth) },
        None => Failure::with(libc::ENOSYS),
    }
}

extern "C" fn close_by_number(number: usize, fd: usize) -> isize {
    if calls::is_hidden(integer(fd)) {
        return Failure::with(libc::EBADF);
    }
    calls::in_call(|| {
        let flushed = calls::closing(integer(fd));
        let closed = unsafe { unhooked(number, [fd, 0, 0, 0, 0, 0]) };
        flushed.map_or_else(|errno| Failure::with(errno.0), |()| closed)
    })
}

extern "C" fn close_range_by_number(_: usize, first: u32, last: u32, flags: u32) -> libc::c_long {
    crate::descriptors::close_range(first, last, flags).into()
}

/// The kernel may pass neither `sync` nor `syncfs` on to the node.
extern "C" fn sync_by_number(number: usize, fd: usize) -> isize {
    let next = || unsafe { unhooked(number, [fd, 0, 0, 0, 0, 0]) as libc::c_int };
    calls::in_call(|| {
        if number.cast_signed() as libc::c_long == libc::SYS_syncfs {
            return crate::io::sync_file_system(integer(fd), next) as isize;
        }
        next();
        calls::sync_mounts();
        0
    })
}

/// Dovecot 2.4 makes this call in each delivery.
unsafe extern "C-unwind" fn access_by_number(
    _: usize,
    dir: libc::c_int,
    path: *const libc::c_char,
    mask: libc::c_int,
    flags: libc::c_int,
) -> libc::c_long {
    unsafe { libc::faccessat(dir, path, mask, flags) }.into()
}

/// The mount refuses transfers, so the library makes them even for `syscall()`.
fn system_call_or_transfer(arguments: &Arguments) -> Result<Option<*const c_void>, Errno> {
    match arguments[0].cast_signed() as libc::c_long {
        libc::SYS_sendfile | libc::SYS_splice | libc::SYS_copy_file_range => {
            Ok(Some(crate::transfer::by_number as *const c_void))
        }
        libc::SYS_faccessat2 => Ok(Some(access_by_number as *const c_void)),
        libc::SYS_close => Ok(Some(close_by_number as *const c_void)),
        libc::SYS_sync | libc::SYS_syncfs => Ok(Some(sync_by_number as *const c_void)),
        libc::SYS_close_range => Ok(Some(close_range_by_number as *const c_void)),
        // These do not come back to the frame that made them.
        libc::SYS_clone | libc::SYS_clone3 | libc::SYS_rt_sigreturn => {
            system_call(arguments).map(|()| None)
        }
        #[cfg(target_arch = "x86_64")]
        libc::SYS_vfork => system_call(arguments).map(|()| None),
        libc::SYS_futex => Ok(None),
        _ => Ok(Some(whole_system_call as *const c_void)),
    }
}

forward!(@ Prepare::Replaceable(system_call_or_transfer); syscall);
