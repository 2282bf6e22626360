//! Changes of the process's credentials, umask, limit on descriptors, root directory and mounts (R16).

use std::ffi::{c_int, c_uint, c_void};

use emberfs_client::calls;
use libc::mode_t;

use crate::hook::{hook, quiet_hook};
use crate::trampoline::forward;

#[used]
#[unsafe(link_section = ".init_array")]
static ON_LOAD: extern "C" fn() = {
    extern "C" fn on_load() {
        calls::changes_are_reported();
        calls::number_chosen(libc::STDERR_FILENO);
    }
    on_load
};

/// Makes a call that changes what the node must read from `/proc`.
fn changing(prepare: fn(), next: impl FnOnce() -> c_int) -> c_int {
    prepare();
    let result = next();
    calls::credentials_changed();
    result
}

/// Defines functions that have at most five integer arguments, which are passed on unseen.
macro_rules! changes_credentials {
    ($prepare:expr; $($name:ident)|+) => {
        hook!($($name)|+(a: usize, b: usize, c: usize, d: usize, e: usize) -> c_int,
            |next| changing($prepare, next));
    };
}

changes_credentials!(calls::before_credentials_change; setuid | setreuid | setresuid | setgroups | initgroups);
// The node reads user and group ids for every call, so it need not be told of these.
forward!(|_| calls::before_credentials_change(); seteuid setegid setgid setregid setresgid);
// After these the mount may be out of reach, and an upgrade with it.
changes_credentials!(calls::upgrade_all;
    chroot | pivot_root | mount | umount | umount2 | move_mount | mount_setattr);

// These change one thread alone.
changes_credentials!(|| { calls::before_thread_changes(); calls::before_credentials_change(); }; capset);
changes_credentials!(|| { calls::before_thread_changes(); calls::upgrade_all(); }; setns);
// Threads may then differ in their umask and working directory, or even in their descriptors.
changes_credentials!(|| { calls::before_thread_changes(); calls::use_real_descriptors(); }; unshare);
hook!(setfsuid | setfsgid(id: c_uint) -> c_int, |next| {
    calls::leave_paths_to_kernel();
    calls::before_credentials_change();
    next()
});

quiet_hook!(umask(mask: mode_t) -> c_int, |next| {
    let old = next();
    calls::umask_changed(mask);
    old
});

fn limiting(resource: c_uint, new: *const c_void, next: impl FnOnce() -> c_int) -> c_int {
    if resource == libc::RLIMIT_NOFILE && !new.is_null() {
        calls::setting_descriptor_limit(next)
    } else {
        next()
    }
}

hook!(setrlimit | setrlimit64(resource: c_uint, new: *const c_void) -> c_int,
    |next| limiting(resource, new, next));
hook!(prlimit | prlimit64(pid: c_int, resource: c_uint, new: *const c_void, old: *mut c_void) -> c_int,
    |next| limiting(resource, new, next));

/// Runs in `exit`, after the program's own handlers.
#[used]
#[unsafe(link_section = ".fini_array")]
static ON_EXIT: extern "C" fn() = {
    extern "C" fn on_exit() {
        calls::before_exit();
    }
    on_exit
};

/// Does not look for the C library's function, which is unsafe in a signal handler or after `vfork`.
#[unsafe(export_name = "_exit")]
extern "C" fn end_process(status: c_int) -> ! {
    calls::before_exit();
    loop {
        // Its hook checks the exit.
        unsafe { libc::syscall(libc::SYS_exit_group, status) };
    }
}

#[unsafe(no_mangle)]
extern "C" fn _Exit(status: c_int) -> ! {
    end_process(status)
}
