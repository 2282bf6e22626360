//! Passes on to a node's other processes that a file has lost another machine's leased write (R2).
//!
//! The primary fails one fsync of each node. It does not know the descriptors, so the route fails one of each
//! other process that uses a descriptor from before then. As at the primary, a later change ends that.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{Call, Handle, InodeId, Op, ProcessId};

use crate::message::RequestId;

/// Beyond this many processes for one file, all are told again.
const TOLD_MAX: usize = 1 << 12;

/// The last loss that the primary has reported for a file.
struct Loss {
    /// The newest handle at the time.
    newest: Handle,
    /// The next request at the time. The primary can fail several earlier ones for the same loss.
    next_request: RequestId,
    told: BTreeSet<ProcessId>,
}

#[derive(Default)]
pub(super) struct OwedErrors(BTreeMap<InodeId, Loss>);

impl OwedErrors {
    /// Notes that the primary has failed the fsync that was sent as `request`.
    pub fn note_loss(
        &mut self,
        call: &Call,
        request: RequestId,
        next_request: RequestId,
        newest: Handle,
    ) {
        let same_loss = self.0.remove(&call.file.inode).filter(|it| request < it.next_request);
        let mut loss = same_loss.unwrap_or(Loss { newest, next_request, told: BTreeSet::new() });
        loss.newest = newest;
        loss.told.insert(call.caller.process);
        self.0.insert(call.file.inode, loss);
    }

    /// Whether a call is an fsync that must fail. That is asked before the call is made, and again
    /// before an fsync succeeds, because the loss may have been reported while it was in flight.
    pub fn fails(&mut self, call: &Call) -> bool {
        if call.op.changes_contents() {
            self.forget(call.file.inode);
        }
        let Some(Loss { newest, told, .. }) = self.0.get_mut(&call.file.inode) else {
            return false;
        };
        if told.len() > TOLD_MAX {
            told.clear();
        }
        call.op == Op::Sync
            && call.handle.is_some_and(|it| it <= *newest)
            && told.insert(call.caller.process)
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.0.remove(&inode);
    }
}
