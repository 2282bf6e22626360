//! Reads a caller's capabilities, for the calls where the kernel's permission check is not enough.
//!
//! The kernel checks `fchmod`, `fchown` and `futimens` against the owner that it has cached. After
//! a `chown` on another machine or through the library, the old owner would keep its rights. So the
//! engine checks these calls again. It skips the check for a caller that has capabilities, which
//! the engine does not model.

use std::fs;

use rustix::thread::CapabilitySet;

use crate::ProcStatus;

/// The groups of a waiting thread, unless it has capabilities over other users' files.
pub fn groups_if_unprivileged(tid: u32) -> Option<Vec<u32>> {
    let ProcStatus { effective, groups, .. } = ProcStatus::read(tid).ok()?;
    (effective.is_empty() || users_within_reach(tid)? <= 1).then_some(groups)
}

/// Whether a waiting thread has `CAP_FSETID` in this process's user namespace.
pub fn may_keep_setid(tid: u32) -> bool {
    let namespace = |thread: &str| fs::read_link(format!("/proc/{thread}/ns/user")).ok();
    ProcStatus::read(tid).is_ok_and(|status| status.effective.contains(CapabilitySet::FSETID))
        && namespace(&tid.to_string()) == namespace("self")
}

/// Anyone can have every capability, in a user namespace that holds nobody else.
fn users_within_reach(tid: u32) -> Option<u64> {
    let map = fs::read_to_string(format!("/proc/{tid}/uid_map")).ok()?;
    map.lines().map(|range| range.split_whitespace().nth(2)?.parse::<u64>().ok()).sum()
}
