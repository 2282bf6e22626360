//! Kills a `fail_stop` program in place of giving it the error of a mount that has ended.
//!
//! A node that was killed whole cannot do that, and the kernel then fails every call itself.

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};

use rustix::fs::OFlags;

use crate::mounts::MountId;
use crate::process::Process;
use crate::sys::{self, replace_errno};

/// The last mount whose node has said that this program is in `fail_stop`. No mount has device 0.
static DEVICE: AtomicU64 = AtomicU64::new(0);
static INDEX: AtomicUsize = AtomicUsize::new(0);

pub fn watch(mount: MountId) {
    INDEX.store(mount.index, Relaxed);
    DEVICE.store(mount.device, Relaxed);
}

const fn may_mean_end(errno: i32) -> bool {
    matches!(errno, libc::ENOTCONN | libc::ECONNABORTED)
}

/// Runs one of the program's calls, whose first argument may be the descriptor `fd`.
pub fn checking<T>(fd: RawFd, call: impl FnOnce() -> T) -> T {
    let is_suspect = || DEVICE.load(Relaxed) != 0 && may_mean_end(sys::errno());
    // An earlier call's error must not pass for this one's.
    let earlier = is_suspect().then(|| replace_errno(0));
    let result = call();
    if is_suspect() {
        sys::preserving_errno(|| stop_if_ended(fd));
    } else if let Some(earlier) = earlier.filter(|_| sys::errno() == 0) {
        replace_errno(earlier);
    }
    result
}

/// Sockets and other mounts give the same errors.
#[cold]
fn stop_if_ended(fd: RawFd) {
    let is_socket = fd >= 0
        && crate::open_file::cached_stat(sys::borrow(fd))
            .is_some_and(|it| u32::from(it.stx_mode) & libc::S_IFMT == libc::S_IFSOCK);
    let Some(process) = Process::get().filter(|_| !is_socket) else { return };
    let _guards = (sys::BlockedSignals::new(), sys::NoCancellation::new());
    let mount = MountId { index: INDEX.load(Relaxed), device: DEVICE.load(Relaxed) };
    let opened =
        process.mounts.open_probe(mount, &[process.directory], OFlags::PATH | OFlags::CLOEXEC);
    if opened.is_err_and(|errno| may_mean_end(errno.raw_os_error())) {
        crate::killing::fail_stop();
    }
}
