//! The changes that must be committed before they return, because the node would not see a later `sync`.
//!
//! Most kernels answer `sync` and `syncfs` on a FUSE mount by themselves, with success. The library
//! sends both to the node, so its processes are exempt in the calls on open files that they leave to the
//! kernel. The file's [close](crate::closes) waits for those. An `exec` may keep the file and drop the
//! library, so only a process with an exit guard is exempt.

use emberfs_types::{Call, Op, Recipient};

use crate::Shared;

pub(super) fn must_commit_first(call: &Call, shared: &Shared) -> bool {
    !shared.config.kernel_passes_sync
        && matches!(call.caller.recipient, Recipient::Kernel(_))
        && !matches!(call.op, Op::Lock { .. })
        && (call.handle.is_none()
            || !shared.pending_changes.has_exit_guard(call.caller.process, shared.config.shard))
}
