//! Fail-stop programs, which are killed instead of getting `EIO`.
//!
//! A failed local disk stays failed, but an error from emberfs can be transient. Some programs
//! recover correctly from a crash, yet after an error they continue without their lock or with half
//! a listing, and damage their files.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use emberfs_types::Errno;
use rustix::process::{Signal, kill_process, pidfd_send_signal};
use tracing::warn;

/// Which programs, by how their paths begin.
#[derive(Clone, Debug, Default)]
pub struct FailStop(Arc<[String]>);

impl FailStop {
    /// Covers every program whose path begins with one of these.
    pub fn new(prefixes: &[String]) -> Self {
        Self(prefixes.into())
    }

    /// Whether a thread runs such a program.
    pub fn covers(&self, tid: u32) -> bool {
        std::fs::read_link(format!("/proc/{tid}/exe")).is_ok_and(|program| {
            let program = program.as_os_str().as_encoded_bytes();
            self.0.iter().any(|prefix| program.starts_with(prefix.as_bytes()))
        })
    }

    /// Kills such a program because its mount has ended.
    pub fn kill_after_mount(pid: u32, pidfd: &OwnedFd) {
        let killed = pidfd_send_signal(pidfd, Signal::KILL).is_ok();
        warn!(pid, killed, "killing a program whose mount has ended, as `fail_stop` asks");
    }

    /// Must come before an error is given to a thread. Until then the thread cannot end, so its
    /// number is still its own.
    pub fn before_error(&self, tid: u32, errno: Errno) {
        if errno == Errno::EIO {
            self.kill(tid, "EIO");
        }
    }

    /// Likewise for `EDQUOT` or `ENOSPC` under a lock file. Dovecot then hands out a UID that it could not record.
    pub fn before_refusal(&self, tid: u32) {
        self.kill(tid, "EDQUOT or ENOSPC under a lock file");
    }

    fn kill(&self, tid: u32, error: &str) {
        if self.covers(tid)
            && let Some(pid) = crate::pid(tid)
        {
            let killed = kill_process(pid, Signal::KILL).is_ok();
            warn!(
                pid = tid,
                killed, "killing a program in place of giving it {error}, as `fail_stop` asks"
            );
        }
    }
}
