//! Blocking lock requests, which may wait for any length of time.
//!
//! A wait holds a slot of the reply cache. One that finds no slot *polls* instead: it asks for the lock
//! now and then, without waiting. A signal or a deadlock turns a wait into one last attempt, since only
//! the primary knows whether the lock has been granted meanwhile.

use std::sync::Arc;
use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, CallId, Errno, Instant, Op, PageCacheRole, RecoveryTable};

use super::barriers::is_unlock;
use super::{Pending, Route, Sent};
use crate::Shared;
use crate::fencing::Writers;
use crate::message::{InSession, RequestId, SLOTS};

/// A wait for a lock holds a slot of the reply cache for any length of time. So waits may have only
/// this many, and the rest are kept for unlocks and other changes.
const WAITS_MAX: usize = SLOTS as usize / 4 * 3;

/// A wait that finds none of those asks for its lock this often instead, if its user has fewer than
/// `POLLING_MAX` waits and the route fewer than `POLLERS_MAX` that poll. At most `POLLS_MAX` such
/// requests have a slot at once.
const POLL_EVERY: Duration = Duration::from_millis(100);

/// Many such waits poll less often, so that their requests are about this far apart. Each goes
/// through all the route's waits several times.
const POLL_SPACING: Duration = Duration::from_millis(20);
const POLLING_MAX: usize = 16;
const POLLERS_MAX: usize = 128;
const POLLS_MAX: usize = 64;

/// What only a request for a lock needs to remember.
#[derive(Debug, Default)]
pub(super) struct LockWait {
    /// The error that the caller gets unless the last attempt succeeds.
    interruption: Option<Errno>,
    /// While it polls: when it may next ask for the lock, and a clone of [`Route::pollers`].
    poll: Option<(Instant, Arc<()>)>,
    /// Only a waiter has kept it from the lock, so its process is inspected for a lock that it shares.
    pub is_behind_waiter: bool,
}

impl LockWait {
    /// Turns the wait into one last attempt. The first reason for that is the one reported.
    pub fn interrupt(&mut self, errno: Errno) {
        self.interruption.get_or_insert(errno);
    }

    pub const fn interruption(&self) -> Option<Errno> {
        self.interruption
    }

    pub const fn polls(&self) -> bool {
        self.poll.is_some()
    }

    pub fn awaits_poll(&self, now: Instant) -> bool {
        self.poll.as_ref().is_some_and(|&(at, _)| now < at)
    }
}

impl Pending {
    pub(super) fn waits_for_lock(&self) -> bool {
        matches!(self.call.op, Op::Lock { wait: true, .. })
            && !is_unlock(&self.call)
            && self.lock_wait.interruption.is_none()
    }
}

impl Route {
    /// Whether a call for a lock or a lock file is still unanswered.
    pub fn awaits_lock(&self) -> bool {
        self.sent.values().any(|sent| sent.lock.is_some())
            || self.queued.iter().any(|pending| matches!(pending.call.op, Op::Lock { .. }))
    }

    /// The calls that are waiting for a lock, and have not been interrupted.
    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        let pending = self.queued.iter().chain(self.sent.values().map(|sent| &sent.pending));
        pending.filter(|it| it.waits_for_lock()).filter_map(|it| it.id)
    }

    /// Whether a wait for a lock may take a slot. Each user gets half of what the others' waits leave.
    fn has_room_to_wait(&self, wait: &Pending) -> bool {
        if self.sent.len() < WAITS_MAX / 2 {
            return true;
        }
        let waits = self.sent.values().map(|sent| &sent.pending).filter(|it| it.waits_for_lock());
        let weight = |it: &Pending| 1 + usize::from(it.call.caller.uid == wait.call.caller.uid);
        waits.map(weight).sum::<usize>() < WAITS_MAX
    }

    fn count_pollers(&self) -> usize {
        Arc::strong_count(&self.pollers) - 1
    }

    pub(super) fn postpone_poll(&self, wait: &mut LockWait, now: Instant) {
        let (at, _) = wait.poll.get_or_insert_with(|| (now, self.pollers.clone()));
        *at = now + POLL_EVERY.max(POLL_SPACING * self.count_pollers() as u32);
    }

    /// Gives back a wait for a lock if it is to be sent now, as a wait or as a poll.
    pub(super) fn place_wait<L: RecoveryTable>(
        &mut self,
        mut wait: Pending,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) -> Option<Pending> {
        if self.has_room_to_wait(&wait) {
            wait.lock_wait.poll = None;
            return Some(wait);
        }
        // On `EINTR` the library asks again through the mount, where the caller's user is certain.
        let (is_library, uid) = (wait.role == PageCacheRole::Bypassed, wait.call.caller.uid);
        let is_users = |it: &&mut Pending| it.waits_for_lock() && it.call.caller.uid == uid;
        if !wait.lock_wait.polls()
            && (is_library
                || self.count_pollers() >= POLLERS_MAX
                || self.pending_mut().filter(is_users).count() >= POLLING_MAX)
        {
            let errno = if is_library { Errno::EINTR } else { Errno::ENOLCK };
            self.finish(wait, Err(errno), writers, shared);
            return None;
        }
        self.postpone_poll(&mut wait.lock_wait, shared.now);
        if self.sent.values().filter(|it| it.pending.lock_wait.polls()).count() < POLLS_MAX {
            return Some(wait);
        }
        self.await_poll(wait, shared);
        None
    }

    pub(super) fn await_poll(&mut self, wait: Pending, shared: &mut Shared) {
        self.awaits_other_session = true;
        shared.wake_soon();
        self.queued.push_back(wait);
    }

    pub fn handle_interrupt<L: RecoveryTable>(
        &mut self,
        id: CallId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let is_it = |pending: &Pending| pending.id == Some(id) && pending.waits_for_lock();
        if let Some(at) = self.queued.iter().position(is_it) {
            let pending = self.queued.remove(at).expect("it was just found");
            self.finish(pending, Err(Errno::EINTR), writers, shared);
        } else if let Some((&request_id, sent)) =
            self.sent.iter_mut().find(|(_, it)| is_it(&it.pending))
        {
            // Only the primary knows whether the lock has been granted meanwhile.
            sent.pending.lock_wait.interrupt(Errno::EINTR);
            let request = sent.request(request_id);
            if self.is_ready() {
                self.tell(InSession::Call(request), shared);
            }
        }
    }

    /// The waits for locks that have been sent and not answered, even if they were interrupted.
    pub(super) fn lock_waits(&self) -> Vec<RequestId> {
        let is_wait = |sent: &Sent| matches!(sent.pending.call.op, Op::Lock { wait: true, .. });
        self.sent
            .iter()
            .filter(|(_, sent)| is_wait(sent))
            .map(|(&request_id, _)| request_id)
            .collect()
    }

    /// Extends the deadlines of blocking lock requests, which may wait for as long as the primary
    /// is reachable.
    pub(super) fn prolong_lock_waits(&mut self, heard: Instant) {
        let polling = self.queued.iter_mut().filter(|it| it.lock_wait.polls());
        for pending in self.sent.values_mut().map(|sent| &mut sent.pending).chain(polling) {
            if pending.waits_for_lock() {
                pending.deadline = pending.deadline.max(heard + CALL_DEADLINE);
            }
        }
    }
}
