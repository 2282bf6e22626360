//! The one deadline of each call, and what happens when it passes (R11).
//!
//! A call times out [`CALL_DEADLINE`] after its system call [began](crate::stalls), or earlier if its
//! primary has been silent for too long. Takeovers and resends do not move that time. Only a call that
//! waits for a live holder of a lock, or [in a queue that moves](super::excuses), is given more.
//!
//! A timeout fails that call alone, and leaves the session as it is:
//!
//! - A call that has not been sent, or changes nothing, simply fails.
//! - A change is *cancelled*. Its primary then says whether it was made, and never makes it afterwards.
//!   Without a prompt reply the caller gets `EIO` and is fenced, and the route goes on asking. Until it
//!   knows, that process and that file get no other call, and no lock that the change relied on passes on.
//! - A request for a lock becomes one last attempt, and a grant that comes too late is undone.
//! - An unlock succeeds, and the route goes on with it alone.

use emberfs_types::{
    Arrival, CALL_DEADLINE, Call, CallId, EioCause, Errno, Instant, LATE, Op, Recipient,
    RecoveryTable, Reply, TIMING, Task,
};
use std::time::Duration;

use super::barriers::{is_change, is_unlock, lock_barrier};
use super::{Pending, Race, Route, Sent};
use crate::fencing::Writers;
use crate::message::{CallRequest, Dedup, InSession, RequestId};
use crate::stalls::Stall;
use crate::{Output, QueueHead, Shared};

/// A thread that was woken for an inode's lock, and then overtaken, is asleep again after this long.
const ASLEEP_AGAIN: Duration = Duration::from_millis(125);

/// A change goes to its primary and on to a replica, and may first have to recall a lease.
const ROUND_TRIPS: u32 = 3;

/// When a call times out that has `arrived` now, perhaps `behind` a stall. However little time that has left it,
/// distance alone must not fail it.
pub(super) fn deadline_for(arrived: Instant, behind: Option<Stall>, shared: &Shared) -> Instant {
    let earliest = arrived + ROUND_TRIPS * shared.distance;
    behind.map_or(arrived + CALL_DEADLINE, |stall| stall.deadline(earliest))
}

/// How far a call's timeout has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Timeout {
    NotYet,
    /// The call is not to be made any more, and its caller waits to hear whether it has been.
    Cancelled,
    /// The caller has had `EIO`.
    Reported,
}

impl Pending {
    /// The earliest time at which the call's system call may have begun.
    pub(super) fn began(&self) -> Instant {
        self.behind.map_or(self.counted_from(), Stall::began)
    }

    /// Cuts a new call's time short, if it has queued behind one that has just timed out.
    pub(super) fn follow_timeout(&mut self, shared: &Shared) {
        let limit = |stall| shared.stalls.drain_deadline(&self.call, self.role, stall, shared.now);
        self.deadline = self.behind.and_then(limit).unwrap_or(self.deadline);
    }

    /// Whether it is a change that must not be sent again.
    pub(super) fn is_cancelled_change(&self) -> bool {
        self.timeout != Timeout::NotYet && is_change(&self.call.op)
    }

    /// Whether somebody waits for it, and only for a limited time.
    fn is_timed(&self) -> bool {
        self.id.is_some() && self.timeout != Timeout::Reported && !self.waits_for_lock()
    }

    /// When it next needs attention, if the route gives up on its silent primary at `cutoff`.
    fn due(&self, cutoff: Instant) -> Instant {
        let is_awaited = self.id.is_some() && self.timeout == Timeout::NotYet;
        if is_awaited { self.deadline.min(cutoff) } else { self.deadline }
    }
}

impl Route {
    /// Whether a call that has just arrived has no time left to wait.
    pub(super) fn is_out_of_time(&self, pending: &Pending, shared: &Shared) -> bool {
        let (Pending { id, call, behind, deadline, .. }, now) = (pending, shared.now);
        let has_waited_in_vain = |stall: Stall| {
            (self.liveness.has_proved_silent(now) && now >= stall.began() + CALL_DEADLINE)
                || now >= *deadline
        };
        id.is_some()
            && (self.liveness.refuses(call.op.mutates(), now)
                || behind.is_some_and(has_waited_in_vain))
    }

    /// Whether a call must wait, because a change that has failed could still be made after it. The
    /// invalidator never does, since the reply to that change may be waiting for its acknowledgement.
    pub(super) fn follows_cancelled_change(&self, call: &Call) -> bool {
        let mut changes = self.cancelled.iter().filter_map(|it| self.sent.get(it));
        changes.any(|Sent { pending: it, .. }| {
            it.timeout == Timeout::Reported
                && call.caller.recipient != Recipient::Invalidator
                && (it.call.caller.process == call.caller.process || it.call.file == call.file)
        })
    }

    /// Whether a caller has waited for at least this long, and not for the holder of a lock.
    pub fn has_call_as_old_as(&self, age: Duration, now: Instant) -> bool {
        self.pending().any(|it| it.is_timed() && now - it.arrived >= age)
    }

    /// Leaves a `gap` in which this node was not running out of every call's wait.
    pub fn handle_pause(&mut self, gap: Duration, now: Instant) {
        self.liveness.handle_pause(now);
        for pending in self.pending_mut() {
            pending.arrived = now.min(pending.arrived + gap);
            pending.behind = pending.behind.map(|stall| stall.later_by(gap));
            pending.deadline = (pending.deadline + gap).max(now + LATE);
        }
    }

    pub(super) fn expire_calls<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let (now, cutoff) = (shared.now, self.liveness.cutoff());
        self.cancelled.retain(|it| self.sent.contains_key(it));

        let Some(first) = self.pending().map(|it| it.due(cutoff)).min() else { return };
        if shared.stalls.has_any() {
            self.ask_about_sleepers(shared);
        }
        // A call that is not late itself must not keep on record the stall that it came after.
        let late = self.pending().filter(|it| it.is_timed() && now - it.counted_from() >= LATE);
        // An administrative call is no system call, and ends with this daemon. A wait for a lock has
        // had no limit until it was interrupted.
        let late = late.filter(|it| {
            !matches!(it.call.op, Op::Admin(_) | Op::Lock { wait: true, .. }) || is_unlock(&it.call)
        });
        shared.stalls.note_unanswered(late.map(Pending::began).min().unwrap_or(now), now);
        if now < first {
            return shared.wake_at(first);
        }

        let due = self.sent.iter().filter(|(_, sent)| sent.pending.due(cutoff) <= now);
        for request_id in due.map(|(&request_id, _)| request_id).collect::<Vec<_>>() {
            self.expire_sent(request_id, writers, shared);
        }
        for pending in std::mem::take(&mut self.queued) {
            if pending.due(cutoff) <= now {
                self.time_out(pending, writers, shared);
            } else {
                self.queued.push_back(pending);
            }
        }
        self.send_queued(writers, shared);
        shared.wake_soon();
    }

    fn ask_about_sleepers(&mut self, shared: &mut Shared) {
        for Pending { id, call, arrived, behind, .. } in self.pending_mut() {
            if let (Some(id), Task::Thread(thread)) = (*id, call.caller.task)
                && shared.now - *arrived >= ASLEEP_AGAIN
                && behind.as_mut().is_some_and(Stall::take_doubt)
            {
                let (file, may_be_directory) = (call.file, !call.op.changes_contents());
                let head = QueueHead { id, file, may_be_directory, thread };
                shared.outputs.push_back(Output::FindSleepers(head));
            }
        }
    }

    /// Stops charging a change for the waits of the threads that it might have overtaken, and for the time
    /// before its own `started`.
    pub fn restore_own_deadline(&mut self, id: CallId, started: Instant, shared: &Shared) {
        if let Some(it) = self.pending_mut().find(|it| it.id == Some(id))
            && let (Timeout::NotYet, Some(old)) = (it.timeout, it.behind)
        {
            it.behind = shared.stalls.behind_alone(id, &it.call, it.role, old, started);
            it.behind = it.behind.map(|stall| stall.later_by(it.excuse.total));
            it.deadline = deadline_for(it.counted_from(), it.behind, shared);
        }
    }

    fn expire_sent<L: RecoveryTable>(
        &mut self,
        request_id: RequestId,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let (now, is_silent) = (shared.now, self.liveness.is_silent(shared.now));
        let Some(mut sent) = self.sent.remove(&request_id) else { return };
        let pending = &mut sent.pending;
        match pending.timeout {
            Timeout::NotYet if sent.dedup == Dedup::Idempotent => {
                let pending = self.retire(sent, writers);
                return self.time_out(pending, writers, shared);
            }
            Timeout::NotYet if pending.id.is_none() || is_unlock(&pending.call) => {
                go_on_alone(pending, shared);
            }
            Timeout::NotYet => {
                let wait = pending.behind.map_or(TIMING.cancel_wait(), |it| it.cancel_wait(now));
                pending.deadline = if is_silent { now } else { now + wait };
                self.cancel(request_id, &mut sent, shared);
            }
            Timeout::Cancelled => {
                self.report_unknown_outcome(pending, writers, shared);
                self.doubt_guard(&mut sent, shared);
            }
            Timeout::Reported if is_silent && self.has_doubted_tags(shared) => {
                pending.deadline = now + LATE;
            }
            // No primary can still be holding the request. If the change was made, others wait for its commit.
            Timeout::Reported if is_silent => {
                pending.number.take().inspect(|&number| shared.callers.changes().end(number));
                pending.deadline = Instant::NEVER;
            }
            Timeout::Reported if self.liveness.was_silent_since(pending.arrived, now) => {
                (pending.arrived, pending.deadline) = (now, now + TIMING.session_expiry());
            }
            // A working primary has ignored the request for two terms, so the session is of no use.
            Timeout::Reported => {
                self.sent.insert(request_id, sent);
                return self.end_session(writers, shared);
            }
        }
        self.sent.insert(request_id, sent);
    }

    fn cancel(&mut self, request_id: RequestId, sent: &mut Sent, shared: &mut Shared) {
        sent.pending.timeout = Timeout::Cancelled;
        self.note_timeout(shared);
        if is_change(&sent.pending.call.op) {
            self.cancelled.push(request_id);
            self.send_cancellation(request_id, sent, shared);
        } else {
            sent.pending.lock_wait.interrupt(Errno::EIO);
            if self.is_ready() {
                self.tell(InSession::Call(sent.request(request_id)), shared);
            }
        }
    }

    /// Comes before each renewal, so that a primary which keeps the session has dropped these changes.
    pub(super) fn repeat_cancellations(&self, shared: &mut Shared) {
        for &request_id in &self.cancelled {
            if let Some(sent) = self.sent.get(&request_id) {
                self.send_cancellation(request_id, sent, shared);
            }
        }
    }

    pub(super) fn send_cancellation(
        &self,
        request_id: RequestId,
        sent: &Sent,
        shared: &mut Shared,
    ) {
        if self.is_ready() {
            let mut request = CallRequest { repeated: true, ..sent.request(request_id) };
            if let Op::Write(write) = &mut request.op {
                write.data.clear();
            }
            self.tell(InSession::Cancel(request), shared);
        }
    }

    /// Gives `EIO` to the caller of a request that stays with the route.
    fn report_unknown_outcome<L: RecoveryTable>(
        &mut self,
        pending: &mut Pending,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let call = &pending.call;
        let is_in_doubt = match call.op {
            // An undo would also end what the owner held before.
            Op::Lock { lock, .. } => self.holdings.ranges(call.file.inode, lock.owner).is_some(),
            _ => true,
        };
        if !is_in_doubt {
            pending.race = Some(Race::GrantMustBeUndone);
        } else if !matches!(call.arrival, Arrival::Logged(_)) {
            writers.fence_in_doubt(call.caller.process, self.volume);
            shared.note_fences(1);
            // The error may well make the process exit.
            shared.callers.find_ancestors(call.caller.process);
        }
        let errno = match pending.lock_wait.interruption() {
            _ if is_in_doubt => EioCause::UnknownOutcome.report(call.file, call.caller.process.pid),
            Some(errno) if errno != Errno::EIO => errno,
            _ => self.timeout_cause().report(call.file, call.caller.process.pid),
        };
        self.answer_caller(pending, Err(errno), writers, shared);
        (pending.timeout, pending.deadline) =
            (Timeout::Reported, shared.now + TIMING.session_expiry());
    }

    fn note_timeout(&mut self, shared: &mut Shared) {
        shared.counters.timeouts += 1;
        if self.liveness.call_timed_out(shared.now) {
            tracing::warn!(volume = %self.volume, "no primary answers: calls fail until one does");
        }
    }

    const fn timeout_cause(&self) -> EioCause {
        if self.liveness.is_unreachable() { EioCause::NoPrimary } else { EioCause::Timeout }
    }

    /// Ends the wait for a call that has changed nothing. All earlier calls must be in the queue.
    pub(super) fn time_out<L: RecoveryTable>(
        &mut self,
        mut pending: Pending,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        if pending.awaits_room.is_some() {
            return self.finish(pending, Err(Errno::ENOSPC), writers, shared);
        } else if pending.id.is_some() && !is_unlock(&pending.call) {
            self.note_timeout(shared);
            return self.fail(pending, self.timeout_cause(), writers, shared);
        }
        let owner = lock_barrier(&pending.call);
        let earlier =
            self.queued.iter().rfind(|it| owner.is_some() && lock_barrier(&it.call) == owner);
        // Locks and lock files end with their session, and each close repeats the last one's unlock.
        if earlier.map_or(self.session.id().is_none(), |it| it.call.op == pending.call.op) {
            return self.finish(pending, Ok(Reply::Done), writers, shared);
        }
        go_on_alone(&mut pending, shared);
        self.queued.push_back(pending);
        self.awaits_other_session = true;
        shared.wake_soon();
    }
}

/// Answers the caller of a release, if it has one. Nothing else would end the lock while the session lasts.
fn go_on_alone(release: &mut Pending, shared: &mut Shared) {
    release.deadline = shared.now + CALL_DEADLINE;
    if let Some(id) = release.id.take() {
        shared.answer(id, Ok(Reply::Done));
    }
}
