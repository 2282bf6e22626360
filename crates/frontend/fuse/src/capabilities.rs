//! The capabilities of a caller, where the kernel's own check is not enough.
//!
//! The kernel judges `fchmod`, `fchown` and `futimens` by the owner that it has cached. After a
//! `chown` on another machine or through the library, the old owner would stay in charge. So the
//! engine checks these again, unless the caller has capabilities, which the engine does not model.

use std::fs;

use rustix::process::Pid;
use rustix::thread::{CapabilitySet, capabilities};

/// The groups of a waiting thread, unless it has capabilities over other users' files.
pub fn groups_if_unprivileged(tid: u32) -> Option<Vec<u32>> {
    let status = fs::read(format!("/proc/{tid}/status")).ok()?;
    // A thread's name need not be UTF-8, and cannot hold a newline.
    let status = String::from_utf8_lossy(&status);
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name));
    let is_capable = u64::from_str_radix(field("CapEff:")?.trim(), 16).ok()? != 0;
    if is_capable && users_within_reach(tid)? > 1 {
        return None;
    }
    field("Groups:")?.split_whitespace().map(|group| group.parse().ok()).collect()
}

/// Whether a waiting thread has `CAP_FSETID` in this process's user namespace.
pub fn may_keep_setid(tid: u32) -> bool {
    let namespace = |thread: &str| fs::read_link(format!("/proc/{thread}/ns/user")).ok();
    let sets = Pid::from_raw(tid.cast_signed()).and_then(|tid| capabilities(Some(tid)).ok());
    sets.is_some_and(|sets| sets.effective.contains(CapabilitySet::FSETID))
        && namespace(&tid.to_string()) == namespace("self")
}

/// Anyone can have every capability, in a user namespace that holds nobody else.
fn users_within_reach(tid: u32) -> Option<u64> {
    let map = fs::read_to_string(format!("/proc/{tid}/uid_map")).ok()?;
    map.lines().map(|range| range.split_whitespace().nth(2)?.parse::<u64>().ok()).sum()
}
