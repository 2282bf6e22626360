//! The changes through the kernel that must be committed before they return.
//!
//! A process without the library cannot be told of a loss as it exits, and most kernels answer its `sync` and
//! `syncfs` by themselves, with success. The library does both through the node, so its processes are exempt
//! in the calls on open files that they leave to the kernel. The file's [close](crate::closes) waits for those.
//! An `exec` may keep the file and drop the library, so only a process with an exit guard is exempt.

use emberfs_types::{Call, Op, Recipient};

use crate::Shared;

pub(super) fn must_commit_first(call: &Call, shared: &Shared) -> bool {
    matches!(call.caller.recipient, Recipient::Kernel(_))
        && !matches!(call.op, Op::Lock { .. })
        && (call.handle.is_none()
            || !shared.callers.changes().has_exit_guard(call.caller.process, shared.config.shard))
}
