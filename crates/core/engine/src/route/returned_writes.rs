//! Finds the writes that have returned to a process, for a [close](crate::closes) that must wait for them.

use emberfs_types::{Answer, Arrival, Call, CallId, Errno, Handle, Instant, Op, ProcessId};

use super::{Pending, Route};
use crate::fencing::{Handles, Unconfirmed};
use crate::message::{CallRequest, RequestId};
use crate::{Close, Shared};

impl Route {
    /// The logged writes that a close covers, and that have yet to be made.
    pub fn logged_writes_of(&self, close: &Close) -> Vec<CallId> {
        let is_covered = |Pending { call, .. }: &&Pending| {
            matches!(call.arrival, Arrival::Logged(_)) && close.covers(&Unconfirmed::of(call))
        };
        self.pending().filter(is_covered).filter_map(|it| it.id).collect()
    }

    /// Sends the uncommitted leased writes that a close covers, and gives the last of them.
    pub fn expedite_leased_writes(
        &mut self,
        close: &Close,
        shared: &mut Shared,
    ) -> Option<RequestId> {
        let is_covered = |write: &&CallRequest| {
            let (process, inodes) = (Some(write.caller.process), [Some(write.inode), None]);
            close.covers(&Unconfirmed { process, volume: self.volume, inodes })
        };
        let last = self.leased.iter().filter(is_covered).last()?.request_id;
        self.ship_deferred(shared);
        Some(last)
    }

    /// Must see every answer.
    pub(super) fn note_failure(&mut self, call: &Call, answer: &Answer, handles: &Handles) {
        let is_relevant = call.op.changes_contents() || call.op == Op::Sync;
        let Some(handle) = call.handle.filter(|_| is_relevant) else { return };
        let is_seen = !matches!(call.arrival, Arrival::Logged(_));
        if is_seen && *answer == Err(Errno::EIO) && handles.file(handle).is_some() {
            self.failed.insert(handle, call.caller.process);
        } else {
            self.failed.remove(&handle);
        }
    }

    /// Whether a process got `EIO` from the last write or fsync through a handle.
    pub fn has_reported_failure(&self, handle: Handle, process: ProcessId) -> bool {
        self.failed.get(&handle) == Some(&process)
    }

    /// When every wait for the volume ends, if its primary stays silent (R11).
    pub fn cutoff(&self) -> Instant {
        self.liveness.cutoff()
    }
}
