//! Keeps a dead process's last change from landing on top of a later call (R6).
//!
//! The kernel does not wait for a change through the library. So an exiting process's changes are
//! cancelled, and the daemon holds the exit until they are answered. A change can still outlive its process:
//! if it times out, or if the process had no exit guard. Every later call in the volume then waits until
//! that change is settled. For other machines' sake a lock's [release](super::releases) waits too.

use std::cell::LazyCell;

use emberfs_types::{Call, Errno, Op, PageCacheRole, ProcessId, Recipient, RecoveryTable};

use super::deadlines::Timeout;
use super::{Pending, Route};
use crate::Shared;
use crate::fencing::Writers;
use crate::message::RequestId;

/// A change through the library that has been sent, and may have been answered since.
pub(super) struct SentChange {
    request_id: RequestId,
    /// The last batch in which it was found to need no cancelling. A batch's calls have all begun before
    /// that, so none of their callers can have seen a later exit.
    cleared: Option<u64>,
}

impl Pending {
    /// Whether it is a change that its caller waits for, and the kernel does not.
    fn may_outlive_caller(&self) -> bool {
        self.number.is_some() && self.role == PageCacheRole::Bypassed
    }
}

impl Route {
    /// Must see every call that is about to be sent.
    pub(super) fn note_sent(&mut self, request_id: RequestId, pending: &Pending) {
        if self.library_changes.len() > 4 * self.sent.len() {
            self.library_changes.retain(|it| self.sent.contains_key(&it.request_id));
        }
        if pending.may_outlive_caller() {
            self.library_changes.push(SentChange { request_id, cleared: None });
        }
    }

    /// The unanswered changes of dead processes, which a call must not overtake.
    pub(super) fn dead_changes_before(&mut self, call: &Call, shared: &Shared) -> Vec<RequestId> {
        let mut dead = Vec::new();
        if call.caller.recipient == Recipient::Invalidator
            || matches!(call.op, Op::Lock { .. } | Op::TestLock(_))
        {
            return dead;
        }
        let (caller, changes) = (call.caller.process, shared.callers.changes());
        let is_dead = |it: &Pending| {
            it.has_exited() || it.number.is_some_and(|it| changes.has_lost_caller(it, Some(caller)))
        };
        // An ancestor can see an exit sooner than the caller for which a change was cleared.
        let is_ancestor = LazyCell::new(|| changes.has_descendants(caller));
        let rivals = self.library_changes.iter_mut();
        for rival in rivals.filter(|it| it.cleared != Some(shared.batch) || *is_ancestor) {
            match self.sent.get(&rival.request_id).map(|it| &it.pending) {
                Some(it) if it.call.caller.process == caller => {}
                Some(it) if is_dead(it) => dead.push(rival.request_id),
                _ => rival.cleared = Some(shared.batch),
            }
        }
        dead
    }

    /// Drops or cancels the changes through the library of a process that is exiting, or has exited.
    pub fn cancel_changes<L: RecoveryTable>(
        &mut self,
        process: ProcessId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let is_left = |it: &Pending| it.call.caller.process == process && it.may_outlive_caller();
        while let Some(at) = self.queued.iter().position(is_left) {
            let pending = self.queued.remove(at).expect("it was just found");
            self.finish(pending, Err(Errno::EINTR), writers, shared);
        }
        let left = self.sent.iter().filter(|(_, sent)| is_left(&sent.pending));
        for request_id in left.map(|(&request_id, _)| request_id).collect::<Vec<_>>() {
            self.cancel_early(request_id, shared);
        }
    }

    /// Cancels a change as a timeout would, but gives the primary until its deadline to reply.
    pub(super) fn cancel_early(&mut self, request_id: RequestId, shared: &mut Shared) {
        let sent = self.sent.get_mut(&request_id).expect("it was just found");
        if sent.pending.timeout == Timeout::NotYet {
            // `EIO` would fence the descriptor, which processes that have lost nothing may share.
            (sent.pending.timeout, sent.refusal) = (Timeout::Cancelled, Errno::EINTR);
            self.cancelled.push(request_id);
            self.send_cancellation(request_id, &self.sent[&request_id], shared);
        }
    }
}
