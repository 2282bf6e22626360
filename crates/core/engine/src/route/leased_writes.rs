//! The writes that this node has acknowledged under write leases, until they are committed.
//!
//! They are numbered within the session, and the primary applies them in that order. So a reply to
//! one confirms all before it, and after a takeover the rest are replayed (R8).

use std::collections::VecDeque;

use emberfs_types::{Epoch, Instant, Op};

use crate::message::{CallRequest, ReplayQueue, RequestId};

/// The most that may be written under leases and not yet be committed. Beyond it, writers wait.
/// The primary cannot hold these writes back, so slow disks must be able to take all of them quickly.
const LEASED_BYTES_MAX: usize = 1 << 20;
const LEASED_WRITES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct LeasedWrites {
    /// Leased writes not yet committed, each with when it was last sent, and their total size.
    uncommitted: VecDeque<(CallRequest, Instant)>,
    bytes: usize,
    /// The last few leased writes, which are deferred and have not been sent yet.
    deferred: Vec<CallRequest>,
    /// How many leased writes this session has made.
    count: u64,
    /// The leased writes that were made under an earlier primary's leases.
    replay: Option<ReplayQueue>,
}

impl LeasedWrites {
    /// For a session whose `count` leased writes have all been committed.
    pub fn after(count: u64) -> Self {
        Self { count, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.uncommitted.is_empty()
    }

    pub fn has_room(&self, len: usize) -> bool {
        self.uncommitted.len() < LEASED_WRITES_MAX && self.bytes + len < LEASED_BYTES_MAX
    }

    pub const fn count(&self) -> u64 {
        self.count
    }

    pub const fn replay(&self) -> Option<ReplayQueue> {
        self.replay
    }

    /// The uncommitted writes, oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &CallRequest> {
        self.uncommitted.iter().map(|(request, _)| request)
    }

    /// The same, each with the time when it was last sent.
    pub fn with_send_times(&mut self) -> impl Iterator<Item = &mut (CallRequest, Instant)> {
        self.uncommitted.iter_mut()
    }

    /// Adds a write, which is deferred until [`Self::take_deferred`].
    pub fn push(&mut self, request: CallRequest, now: Instant) {
        self.count += 1;
        self.bytes += length(&request);
        self.deferred.push(request.clone());
        self.uncommitted.push_back((request, now));
    }

    pub fn take_deferred(&mut self) -> Vec<CallRequest> {
        std::mem::take(&mut self.deferred)
    }

    /// Removes and returns the writes up to `id`, or none if that is not a leased write's id.
    pub fn confirm(&mut self, id: RequestId) -> Vec<CallRequest> {
        let found = self.uncommitted.binary_search_by_key(&id, |(it, _)| it.request_id);
        let count = found.map_or(0, |at| at + 1);
        let confirmed: Vec<_> = self.uncommitted.drain(..count).map(|(it, _)| it).collect();
        for request in &confirmed {
            self.bytes -= length(request);
            self.replay.take_if(|replay| request.after + 1 >= replay.upto);
        }
        confirmed
    }

    /// Marks the uncommitted writes for replay, because the primary of `epoch` has been replaced.
    pub fn end_epoch(&mut self, epoch: Epoch) {
        let since = self.replay.map_or(epoch, |replay| replay.since);
        self.replay = (!self.is_empty()).then_some(ReplayQueue { since, upto: self.count });
    }
}

fn length(request: &CallRequest) -> usize {
    if let Op::Write(write) = &request.op { write.data.len() } else { 0 }
}
