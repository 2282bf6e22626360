//! Notices a thread whose rights differ from the main thread's, which are all that the node sees (R16).
//!
//! The hooks report such a change at once. This finds one that was made without the C library.

use std::cell::Cell;
use std::ffi::CStr;
use std::hash::{BuildHasher, Hasher};

use emberfs_shm::{RECHECK_AFTER, now};
use emberfs_types::Instant;
use rustc_hash::FxBuildHasher;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, statx};
use rustix::thread::gettid;

use crate::process::Process;
use crate::settings;
use crate::sys::{BlockedSignals, NoCancellation};

/// The lines of a thread's status that decide what a call on a path does.
const FIELDS: [&[u8]; 6] = [b"Umask:", b"Uid:", b"Gid:", b"Groups:", b"CapPrm:", b"CapEff:"];

thread_local! {
    /// The last comparison, and when it expires.
    static VERDICT: Cell<(bool, Instant)> = const { Cell::new((false, Instant(0))) };
}

/// Whether the calling thread has the main thread's credentials, umask and root directory.
pub fn is_like_main_thread(process: &Process) -> bool {
    if gettid() == process.pid {
        return true;
    }
    let now = now();
    if now >= VERDICT.get().1 || settings::may_change_unseen() {
        let own = describe(c"/proc/thread-self/status", c"/proc/thread-self/root");
        let is_alike = own.is_some() && own == describe(c"/proc/self/status", c"/proc/self/root");
        VERDICT.set((is_alike, now + RECHECK_AFTER));
    }
    VERDICT.get().0
}

/// A hash of a thread's [`FIELDS`], and the mount and inode of its root directory.
#[cold]
#[inline(never)]
fn describe(status: &CStr, root: &CStr) -> Option<[u64; 3]> {
    let _guards = (BlockedSignals::new(), NoCancellation::new());
    let mut text = [0; 2048];
    let status = open(status, OFlags::CLOEXEC, Mode::empty()).ok()?;
    let len = rustix::io::read(status, &mut text).ok()?;
    let lines = text[..len].split_inclusive(|&byte| byte == b'\n');
    let is_wanted =
        |line: &&[u8]| line.ends_with(b"\n") && FIELDS.iter().any(|it| line.starts_with(it));
    let mut hasher = FxBuildHasher.build_hasher();
    // Some are missing if the thread has exited, or is in hundreds of groups.
    (lines.filter(is_wanted).map(|line| hasher.write(line)).count() == FIELDS.len())
        .then_some(())?;
    let wanted = StatxFlags::INO | StatxFlags::MNT_ID;
    let root = statx(CWD, root, AtFlags::STATX_DONT_SYNC, wanted).ok()?;
    Some([hasher.finish(), root.stx_mnt_id, root.stx_ino])
}
