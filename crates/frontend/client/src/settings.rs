//! What the program has told the library, through its environment or its calls. Unlike
//! [`crate::process`], a forked child inherits all of it.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};

use emberfs_shm::Hints;
use rustix::process::geteuid;
use rustix::thread::gettid;

use crate::process::Process;
use crate::upgrade::upgrade_all;

/// The environment variable that chooses the kind of descriptors: `lazy`, the default, `real`, or
/// `mixed`, which tests the upgrade by making one at every few calls.
///
/// `real` lets a program make system calls without the C library, which fail on a lazy descriptor.
/// It is off because each `open` and `close` then goes through the mount: before there were lazy
/// descriptors, a Dovecot delivery made 46 FUSE requests and ran at 0.44 of local ext4. Choose it
/// for a program that gets `EBADF` under the library. `mixed` gains nothing outside the tests, and
/// was not measured (`journal/lazy-descriptors.md`).
pub const DESCRIPTORS_VARIABLE: &str = "EMBERFS_DESCRIPTORS";

const MIXED_PERIOD: u32 = 7;
const UMASK_UNKNOWN: u32 = u32::MAX;

static IS_REAL: AtomicBool = AtomicBool::new(false);
static IS_MIXED: AtomicBool = AtomicBool::new(false);
static IS_INFORMED: AtomicBool = AtomicBool::new(false);
static LEAVES_PATHS: AtomicBool = AtomicBool::new(false);
static VERSION: AtomicU32 = AtomicU32::new(0);
static UMASK: AtomicU32 = AtomicU32::new(UMASK_UNKNOWN);

/// Runs as the library is loaded, since mail servers soon clear their environment.
pub fn read_environment() {
    let value = std::env::var_os(DESCRIPTORS_VARIABLE).unwrap_or_default();
    IS_REAL.store(value == "real", Relaxed);
    IS_MIXED.store(value == "mixed", Relaxed);
}

/// Whether the program may bypass the C library, so that every descriptor is upgraded at `open`.
pub fn wants_real_descriptors() -> bool {
    IS_REAL.load(SeqCst)
}

/// Whether this call should upgrade its descriptor, to test upgrades in `mixed` mode.
pub fn is_upgrade_due() -> bool {
    static CALLS: AtomicU32 = AtomicU32::new(1);
    IS_MIXED.load(Relaxed) && CALLS.fetch_add(1, Relaxed).is_multiple_of(MIXED_PERIOD)
}

/// Upgrades every descriptor, now and from now on.
pub fn use_real_descriptors() {
    if Process::get().is_some() {
        IS_REAL.store(true, SeqCst);
        upgrade_all();
    }
}

/// Leaves all further calls on paths to the kernel. This is for a process whose threads are about
/// to have different credentials, since the node sees only the main thread's.
pub fn leave_paths_to_kernel() {
    LEAVES_PATHS.store(true, Relaxed);
}

/// Says that the calling thread is about to change its own credentials, umask or mounts. If there
/// are other threads, they keep theirs.
pub fn before_thread_changes() {
    let has_threads = |it: &Process| it.has_threads.load(SeqCst) || gettid() != it.pid;
    if Process::get().is_some_and(has_threads) {
        leave_paths_to_kernel();
    }
}

pub fn leaves_paths_to_kernel() -> bool {
    LEAVES_PATHS.load(Relaxed)
}

/// Promises that the program reports each change to [`credentials_changed`], [`umask_changed`] or
/// [`before_thread_changes`]. Without this promise, the node inspects the process for every call on a path.
pub fn changes_are_reported() {
    IS_INFORMED.store(true, SeqCst);
}

/// Whether the credentials, umask, root directory or mounts may have changed without a report.
pub fn may_change_unseen() -> bool {
    !IS_INFORMED.load(SeqCst) || wants_real_descriptors()
}

/// Says that the process may have changed its groups, capabilities, root directory or mounts.
pub fn credentials_changed() {
    VERSION.fetch_add(1, SeqCst);
}

/// Says that the process has set its umask.
pub fn umask_changed(mask: u32) {
    // A child of `vfork` has a umask of its own, so the node must look.
    let known = Process::get().map(|_| mask & 0o777);
    UMASK.store(known.unwrap_or(UMASK_UNKNOWN), SeqCst);
    known.is_none().then(credentials_changed);
}

/// What a call on a path tells the node.
pub fn hints() -> Hints {
    let uid = geteuid().as_raw();
    if may_change_unseen() {
        return Hints { uid, version: VERSION.fetch_add(1, SeqCst).wrapping_add(1), umask: None };
    }
    Hints { uid, version: VERSION.load(SeqCst), umask: UMASK.load(SeqCst).try_into().ok() }
}
