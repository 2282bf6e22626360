//! Lock requests that race with a close, or with the reuse of their owner.
//!
//! A request through the library outlives a killed caller, and can be granted after the close that
//! should have ended its lock. So a close *cancels* the waits that it races with: they are
//! interrupted, and a grant that comes anyway is undone. A caller that is still alive is told
//! `EINTR`, on which the library goes on waiting through the mount.
//!
//! The kernel names an owner by an address, which it gives to the next process or open file at once.
//! No unlock that the route makes for the old owner may follow a request of the new one. So later
//! requests wait for a cancelled one, and its undo goes ahead of them. A request that was sent before
//! the route heard of the old owner's end is *overtaken*: it is undone too, and then made again.

use emberfs_types::{Call, Errno, Lock, LockMode, LockOwner, Op, PageCacheRole, RecoveryTable};

use super::barriers::is_unlock;
use super::calls::unlocking;
use super::{Pending, Race, Route, Sent};
use crate::Shared;
use crate::fencing::Writers;
use crate::message::InSession;

/// The owner for which a call takes or changes a lock.
fn requester(call: &Call) -> Option<LockOwner> {
    match call.op {
        Op::Lock { lock, .. } if !is_unlock(call) => Some(lock.owner),
        _ => None,
    }
}

impl Route {
    /// Gives up the locks that were taken through a handle that nobody has open any more.
    pub(super) fn release_locks<L: RecoveryTable>(
        &mut self,
        release: &Call,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let Some(handle) = release.handle else { return };
        self.cancel_waits(|it| it.call.handle == Some(handle), writers, shared);
        let mut owners = writers.lock_owners(release.file, handle);
        let own =
            self.pending_mut().filter(|it| it.call.handle == Some(handle) && it.race.is_none());
        owners.extend(own.filter_map(|it| requester(&it.call)));
        for owner in owners {
            let is_new_owners = |Pending { id, call, .. }: &Pending| {
                (call.file == release.file && call.handle != Some(handle) && id.is_some())
                    && matches!(call.op, Op::Lock { lock, .. } if lock.owner == owner)
            };
            for Sent { pending, .. } in self.sent.values_mut() {
                if is_new_owners(pending) && requester(&pending.call).is_some() {
                    pending.race = Some(Race::GrantMustBeUndone);
                }
            }
            let (mut later, earlier) = self.queued.drain(..).partition(is_new_owners);
            self.queued = earlier;
            let lock = Lock { owner, mode: LockMode::Unlocked, start: 0, end: Lock::END, pid: 0 };
            self.submit(None, unlocking(release, lock), PageCacheRole::Bypassed, writers, shared);
            if !later.is_empty() {
                self.queued.append(&mut later);
                self.send_queued(writers, shared);
            }
        }
    }

    /// Cancels the waits through the library that a process has made on a file that it is closing.
    pub(super) fn cancel_waits_at_close<L: RecoveryTable>(
        &mut self,
        close: &Call,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let Op::Lock { lock, .. } = close.op else { return };
        let is_owners = |it: &Pending| {
            (it.call.file, it.role) == (close.file, PageCacheRole::Bypassed)
                && requester(&it.call) == Some(lock.owner)
        };
        self.cancel_waits(is_owners, writers, shared);
    }

    /// A request that does not wait needs no cancelling, because an unlock queues behind it. But if
    /// it has been overtaken, it must not be made again.
    fn cancel_waits<L: RecoveryTable>(
        &mut self,
        is_chosen: impl Fn(&Pending) -> bool,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let is_wait = |it: &Pending| {
            requester(&it.call).is_some()
                && (it.race.is_some() || matches!(it.call.op, Op::Lock { wait: true, .. }))
                && is_chosen(it)
        };
        while let Some(at) = self.queued.iter().position(is_wait) {
            let pending = self.queued.remove(at).expect("it was just found");
            self.finish(pending, Err(Errno::EINTR), writers, shared);
        }
        let mut requests = Vec::new();
        for (&request_id, sent) in self.sent.iter_mut().filter(|(_, it)| is_wait(&it.pending)) {
            sent.pending.race = Some(Race::GrantMustBeUndone);
            sent.pending.lock_wait.interrupt(Errno::EINTR);
            requests.push(sent.request(request_id));
        }
        for request in requests.into_iter().filter(|_| self.is_ready()) {
            self.tell(InSession::Call(request), shared);
        }
    }

    /// Whether a call asks for a lock that the undo of an unanswered request could take away. That
    /// request has raced, or it is a dead process's and the news is on its way: only processes that
    /// follow each other have one owner for their `fcntl` locks.
    pub(super) fn follows_raced_request(&self, call: &Call) -> bool {
        let Some(owner) = requester(call) else { return false };
        self.sent.values().any(|Sent { pending: it, .. }| {
            let is_predecessors = it.role == PageCacheRole::Bypassed
                && matches!(owner, LockOwner::Range(_))
                && it.call.caller.process != call.caller.process;
            (it.call.file, requester(&it.call)) == (call.file, Some(owner))
                && (it.race.is_some() || is_predecessors)
        })
    }

    /// As on Linux, a `flock` that cannot be upgraded is given up. Otherwise two readers that both try would
    /// never succeed. Any other unanswered call of its owner decides what becomes of the lock.
    pub(super) fn unlock_after_refusal<L: RecoveryTable>(
        &self,
        Pending { call, race, .. }: &Pending,
        writers: &Writers<L>,
    ) -> Option<Call> {
        let Op::Lock { lock, .. } = call.op else { return None };
        let is_owners = |it: &Pending| matches!(it.call.op, Op::Lock { lock: it, .. } if it.owner == lock.owner);
        let is_upgrade =
            matches!((lock.owner, lock.mode), (LockOwner::Flock(_), LockMode::Exclusive))
                && writers.may_hold_lock(call.file, lock.owner);
        (is_upgrade && race.is_none() && !self.pending().any(is_owners))
            .then(|| unlocking(call, lock))
    }

    /// Undoes the grant of a request that has raced, ahead of all that is queued.
    pub(super) fn undo_grant<L: RecoveryTable>(
        &mut self,
        mut pending: Pending,
        lock: Lock,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let undo = unlocking(&pending.call, lock);
        if let Some(errno) = pending.lock_wait.interruption() {
            self.finish(pending, Err(errno), writers, shared);
        } else {
            pending.race = None;
            self.queued.push_back(pending);
        }
        let before = self.queued.len();
        self.submit(None, undo, PageCacheRole::Bypassed, writers, shared);
        if self.queued.len() > before && self.queued.back().is_some_and(|it| is_unlock(&it.call)) {
            self.queued.rotate_right(1);
        }
    }
}
