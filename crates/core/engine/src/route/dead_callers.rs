//! Keeps a dead process's last change from landing on top of a later call.
//!
//! The kernel does not wait for a change through the library, so that can be parked at the primary long after
//! its process has been reaped. Meanwhile the parent may repair the file, or the next command rewrite it.
//! So a call that finds such a change to its file or directory cancels it, and waits until it is settled.
//! For other machines' sake a lock's [release](super::releases) waits, and the exit itself cancels a large write.

use std::cell::LazyCell;

use emberfs_types::{
    Call, Errno, InodeId, Op, PageCacheRole, ProcessId, Recipient, RecoveryTable, TIMING, Version,
};

use super::deadlines::Timeout;
use super::{Pending, Route};
use crate::Shared;
use crate::fencing::Writers;
use crate::message::RequestId;
use crate::primary::large_writes::is_large_write;

/// A change through the library that has been sent, and may have been answered since.
pub(super) struct SentChange {
    inode: InodeId,
    is_append: bool,
    request_id: RequestId,
    /// The last batch in which it was found to need no cancelling. A batch's calls have all begun before
    /// that, so none of their callers can have seen a later exit.
    cleared: Option<u64>,
}

const fn is_append(op: &Op) -> bool {
    matches!(op, Op::Write(write) if write.offset.is_none())
}

/// A call's file or directory, and the other directory of a rename.
fn inodes(call: &Call) -> impl Iterator<Item = InodeId> {
    let to_dir = if let Op::Rename { to_dir, .. } = call.op { Some(to_dir) } else { None };
    [call.file.inode].into_iter().chain(to_dir)
}

impl Route {
    /// Must see every call that is about to be sent.
    pub(super) fn note_sent(&mut self, request_id: RequestId, pending: &Pending) {
        if self.library_changes.len() > 4 * self.sent.len() {
            self.library_changes.retain(|it| self.sent.contains_key(&it.request_id));
        }
        if pending.number.is_some() && pending.role == PageCacheRole::Bypassed {
            let is_append = is_append(&pending.call.op);
            let entry = |inode| SentChange { inode, is_append, request_id, cleared: None };
            self.library_changes.extend(inodes(&pending.call).map(entry));
        }
    }

    /// A dead process's change that a call must not overtake, and that has yet to be cancelled.
    pub(super) fn dead_change_before(&mut self, call: &Call, shared: &Shared) -> Option<RequestId> {
        if call.caller.recipient == Recipient::Invalidator
            || matches!(call.op, Op::Lock { .. } | Op::TestLock(_) | Op::Sync)
        {
            return None;
        }
        // The order of two appends loses nothing, and a hot file has many under way.
        let rivals = (self.library_changes.iter_mut())
            .filter(|it| inodes(call).any(|inode| inode == it.inode))
            .filter(|it| !(it.is_append && is_append(&call.op)));
        let (caller, changes) = (call.caller.process, &shared.pending_changes);
        let is_dead = |it: &Pending| {
            it.has_exited() || it.number.is_some_and(|it| changes.has_lost_caller(it, Some(caller)))
        };
        // An ancestor can see an exit sooner than the caller for which a change was cleared.
        let is_ancestor = LazyCell::new(|| changes.has_descendants(caller));
        for rival in rivals.filter(|it| it.cleared != Some(shared.batch) || *is_ancestor) {
            match self.sent.get(&rival.request_id).map(|it| &it.pending) {
                Some(it) if it.call.caller.process == caller => {}
                Some(it) if it.timeout == Timeout::NotYet && is_dead(it) => {
                    return Some(rival.request_id);
                }
                _ => rival.cleared = Some(shared.batch),
            }
        }
        None
    }

    /// Cancels those changes. Returns whether there were any, so that the call must wait.
    pub(super) fn cancel_dead_changes<L: RecoveryTable>(
        &mut self,
        call: &Call,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> bool {
        // A primary of version 2 drops a change only with its session.
        if shared.version < Version::V3 {
            return self.dead_change_before(call, shared).is_some();
        }
        let earlier = self.cancelled.len();
        while let Some(request_id) = self.dead_change_before(call, shared) {
            self.cancel_dead(request_id, writers, shared);
        }
        self.cancelled.len() > earlier
    }

    /// Cancels the large writes of a process that has exited. On slow disks, others pass them for seconds.
    pub fn cancel_large_writes<L: RecoveryTable>(
        &mut self,
        process: ProcessId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let is_left = |it: &Pending| {
            (it.call.caller.process == process && it.timeout == Timeout::NotYet)
                && (it.number.is_some() && it.role == PageCacheRole::Bypassed)
                && is_large_write(&it.call.op)
        };
        while shared.version >= Version::V3
            && let Some((&request_id, _)) = self.sent.iter().find(|(_, it)| is_left(&it.pending))
        {
            self.cancel_dead(request_id, writers, shared);
        }
    }

    fn cancel_dead<L: RecoveryTable>(
        &mut self,
        request_id: RequestId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let mut sent = self.sent.remove(&request_id).expect("it was just found");
        self.cancelled.push(request_id);
        self.send_cancellation(request_id, &sent, shared);
        self.answer_caller(&sent.pending, Err(Errno::EIO), writers, shared);
        sent.pending.timeout = Timeout::Reported;
        sent.pending.deadline = shared.now + TIMING.session_expiry();
        self.doubt_guard(&mut sent, shared);
        self.sent.insert(request_id, sent);
    }
}
