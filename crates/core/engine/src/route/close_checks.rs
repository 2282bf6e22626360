//! Tells the primary that a lock is still held, once the daemon has read the closes that the kernel has queued.

use emberfs_types::{Op, ProcessId};

use super::barriers::is_unlock;
use super::{Pending, Route};
use crate::message::{CloseCheck, InSession};
use crate::primary::lock_files;
use crate::{Drain, Output, Shared};

impl Route {
    pub(super) fn begin_close_check(&self, check: CloseCheck, shared: &mut Shared) {
        let (process, volume) = (ProcessId::default(), self.volume);
        let drain =
            Drain { process, volume, id: 0, follows_fence: false, close_check: Some(check) };
        shared.outputs.push_back(Output::Drain(drain));
    }

    /// If an unlock or a disowning is under way, that will be the answer.
    pub(super) fn end_close_check(&mut self, check: CloseCheck, shared: &mut Shared) {
        let ends_lock = |Pending { call, .. }: &mut Pending| {
            let unlocks = matches!(call.op, Op::Lock { lock, .. } if lock.owner == check.owner)
                && is_unlock(call);
            call.file.inode == check.inode && (unlocks || call.op == lock_files::disowning())
        };
        if self.is_ready() && !self.pending_mut().any(ends_lock) {
            self.tell(InSession::StillOpen(check), shared);
        }
    }
}
