//! The last stages of a call in a route: the primary's reply is taken, and the caller is answered.

use std::time::Duration;

use emberfs_types::{
    Answer, Arrival, Call, Create, EioCause, Errno, FileId, Op, PageCacheRole, RecoveryTable, Reply,
};

use super::barriers::{is_unlock, lock_barrier};
use super::calls::disowning;
use super::deadlines::Timeout;
use super::{Pending, Race, Route, Sent};
use crate::Shared;
use crate::fencing::{Unconfirmed, Writers};
use crate::message::{BEHIND_WAITER, CallReply, Dedup, InSession, RequestId};
use crate::primary::lock_files;
use crate::primary::pacing::PAUSE_MAX;
use crate::stalls::Wait;
use crate::tags::REVOKED;

/// A paced call is answered this long after it arrived, at the latest. The rest of the five seconds
/// is for a large write's way to the daemon, which can take over a second on an overloaded machine.
const PACED_MAX: Duration = Duration::from_secs(3);

impl Route {
    #[expect(clippy::too_many_lines, reason = "it has an arm for each kind of reply")]
    pub(super) fn handle_reply<L: RecoveryTable>(
        &mut self,
        reply: CallReply,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let CallReply { request_id, mut answer, unconfirmed, named, pause, grants, repeated } =
            reply;
        let Some(mut sent) = self.sent.remove(&request_id) else {
            self.take_grants(grants, None, shared);
            return self.confirm_leased(request_id, writers, shared);
        };
        sent.pending.was_lost = repeated;
        if !self.is_leading() {
            self.transfers.note_sizes(&sent.pending.call, &answer, &grants);
        }
        if sent.weight > 0 {
            self.tend_transfers(shared.now);
        }
        if matches!(sent.pending.call.arrival, Arrival::Logged(_)) && answer.is_ok() && !repeated {
            self.excuse_followers_of(&sent.pending.call, shared.now);
        }
        if answer == Err(REVOKED) {
            return self.handle_revoked(sent, writers, shared);
        }
        if answer == Err(BEHIND_WAITER) && matches!(sent.pending.call.op, Op::Lock { .. }) {
            if sent.pending.look_for_shared_lock(shared) {
                self.take_grants(grants, None, shared);
                // Its owner's unlock may be queued, and must still follow it.
                let pending = self.retire(sent, writers);
                self.queued.push_front(pending);
                return self.send_queued(writers, shared);
            }
            answer = Err(Errno::EAGAIN);
        }
        if answer == Err(Errno::EIO) {
            answer = Err(sent.refusal);
        }
        let call = &sent.pending.call;
        if answer == Err(Errno::EIO) && self.primary != Some(shared.config.node) {
            EioCause::Remote.report(call.file, call.caller.process.pid);
        }
        if answer.is_ok() && writers.pay_owed_error(call) {
            answer = Err(EioCause::Fenced.report(call.file, call.caller.process.pid));
        }
        if sent.pending.may_have_read_without_lock(writers) {
            self.take_grants(grants, None, shared);
            return self.repeat(sent, writers, shared);
        }
        // What was read may be older than a leased write made since.
        let is_current = grants.iter().all(|grant| grant.after == self.leased.count());
        // A write lease that its writer cannot use would only fail other nodes' fsyncs, if this node were lost.
        let is_useless = !grants.is_empty()
            && matches!(call.op, Op::Write(_))
            && super::unseen_syncs::must_commit_first(call, shared);
        let current = (is_current && !is_useless).then_some((call, &answer));
        self.take_grants(grants, current, shared);
        if let Some(position) = unconfirmed {
            let slot = sent.unconfirmed.take().expect("only a call with a slot is unstable");
            writers.appended(slot, call, named, position);
            if sent.lock.is_some() {
                shared.callers.note_unstable_grant(self.volume);
            }
        }
        let (mut undo, mut raced_grant) = (None, None);
        if answer == Err(Errno::EAGAIN) {
            undo = self.unlock_after_refusal(&sent.pending, writers);
        }
        match (&call.op, &answer) {
            (&Op::Lock { lock, wait }, Ok(_)) => match sent.lock.take() {
                Some(slot) => {
                    writers.locked(slot, call, lock.owner, sent.pending.role);
                    let opener = call.handle.and_then(|it| writers.opener(it));
                    self.holdings.locked(call, lock, opener, shared.callers.changes().next());
                    raced_grant = sent.pending.race.map(|_| lock);
                    // An unlock that is still unanswered may have come before this.
                    let key = Some((call.file.inode, lock.owner));
                    let mut is_contended = false;
                    for other in self.sent.values_mut().filter(|_| wait).map(|it| &mut it.pending) {
                        if is_unlock(&other.call) && lock_barrier(&other.call) == key {
                            other.race = Some(Race::GrantedDuringUnlock);
                        }
                        is_contended |= other.call.file == call.file && other.waits_for_lock();
                    }
                    shared.outputs.extend(is_contended.then_some(crate::Output::LockPassed));
                }
                None if sent.pending.race.is_none()
                    && self.holdings.unlocked(call.file.inode, lock) =>
                {
                    writers.unlocked(call.file, lock.owner);
                }
                None => {}
            },
            (Op::Lock { .. }, Err(Errno::EAGAIN))
                if let Some(errno) = sent.pending.lock_wait.interruption() =>
            {
                answer = Err(errno);
            }
            (Op::Lock { .. }, Err(Errno::EAGAIN)) if sent.pending.lock_wait.polls() => {
                self.postpone_poll(&mut sent.pending.lock_wait, shared.now);
                sent.pending.race = None;
                return self.repeat(sent, writers, shared);
            }
            // A change whose process has exited is not kept, since no fence would stop it any more.
            (_, Err(Errno::ENOSPC)) if !pause.is_zero() && !sent.pending.is_abandoned(shared) => {
                let until = (shared.now + pause).min(sent.pending.counted_from() + PACED_MAX);
                sent.pending.awaits_room = Some(until);
                shared.wake_at(until);
                return self.repeat(sent, writers, shared);
            }
            // An unlock that would split a range beyond the limit has changed nothing.
            (Op::Lock { .. }, Err(Errno::ENOLCK)) => {}
            (Op::Lock { .. }, Err(_)) if is_unlock(call) => self.end_session(writers, shared),
            // The primary has not taken this link for a lock.
            (Op::Link { name, .. }, Ok(Reply::Found(_, file)))
                if !file.lock_mark().is_some_and(|it| it.is_at(call.file.inode, name)) => {}
            // Both names were one file's, so the lock is where it was.
            (Op::Rename { name, .. }, Ok(Reply::Found(_, file)))
                if file.lock_mark().is_some_and(|it| it.is_at(call.file.inode, name)) =>
            {
                answer = Ok(Reply::Done);
            }
            (
                Op::Create(Create { name, .. })
                | Op::Link { name, .. }
                | Op::Rename { to_name: name, .. },
                &Ok(Reply::Found(file, _)),
            ) => {
                let mut dir = call.file;
                if let Op::Rename { name: old, to_dir, .. } = &call.op {
                    (dir.inode, answer) = (*to_dir, Ok(Reply::Done));
                    writers.removed_lock_file(call, old);
                    self.holdings.removed_lock_file(call.file.inode, old, sent.pending.number);
                }
                if sent.pending.has_exited() || sent.pending.timeout == Timeout::Reported {
                    undo = Some(disowning(call.caller.process, file));
                } else if let Some(slot) = sent.lock.take() {
                    let call = &Call { file: dir, ..call.clone() };
                    writers.made_lock_file(slot, call, name, file);
                    let since = shared.callers.changes().next();
                    self.holdings.made_lock_file(call, name, file.inode, since);
                }
            }
            (Op::Remove { name, .. } | Op::Rename { name, .. }, Ok(_))
                if shared.config.is_lock_file(name) =>
            {
                writers.removed_lock_file(call, name);
                self.holdings.removed_lock_file(call.file.inode, name, sent.pending.number);
            }
            (Op::SetAttr(_), Ok(_) | Err(Errno::ESTALE | Errno::ENOENT))
                if sent.pending.id.is_none() =>
            {
                self.holdings.disowned_lock_file(call.file.inode);
            }
            _ => {}
        }
        let mut pending = self.retire(sent, writers);
        let is_paced =
            !pause.is_zero() && raced_grant.is_none() && pending.timeout == Timeout::NotYet;
        if let Some(id) = pending.id.take_if(|_| is_paced) {
            // Other calls may be queued behind this one in the kernel, and their waits add up (R11).
            let is_alone = pending.role == PageCacheRole::Bypassed;
            let pause = if is_alone { pause } else { pause.min(PAUSE_MAX) };
            let until = pending.deadline.min(pending.arrived + PACED_MAX).min(shared.now + pause);
            self.paused.insert((until, id), answer.clone());
            shared.wake_at(until);
        }
        match raced_grant {
            Some(lock) => self.undo_grant(pending, lock, writers, shared),
            None => self.finish(pending, answer, writers, shared),
        }
        if let Some(undo) = undo {
            self.submit(None, undo, PageCacheRole::Bypassed, writers, shared);
        }
        self.report_orphans(writers, shared);
        self.send_queued(writers, shared);
    }

    fn repeat<L: RecoveryTable>(
        &mut self,
        sent: Sent,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let pending = self.retire(sent, writers);
        self.queued.push_back(pending);
        self.send_queued(writers, shared);
    }

    /// Frees what a sent call held.
    pub(super) fn retire<L: RecoveryTable>(
        &mut self,
        sent: Sent,
        writers: &mut Writers<L>,
    ) -> Pending {
        if let Dedup::Slot(slot) = sent.dedup {
            self.slots.free.push(slot);
        }
        writers.free(sent.unconfirmed);
        writers.free(sent.lock);
        sent.pending
    }

    /// Answers a call with `EIO`.
    pub(super) fn fail<L: RecoveryTable>(
        &mut self,
        pending: Pending,
        cause: EioCause,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let errno = cause.report(pending.call.file, pending.call.caller.process.pid);
        self.finish(pending, Err(errno), writers, shared);
    }

    #[expect(clippy::needless_pass_by_value, reason = "a call ends only once")]
    pub(super) fn finish<L: RecoveryTable>(
        &mut self,
        pending: Pending,
        answer: Answer,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        let call = &pending.call;
        pending.number.inspect(|&number| shared.callers.changes().end(number));
        self.barriers.lower(call);
        if let Arrival::Logged(_) = call.arrival {
            shared.logging.end_write(call.file);
        } else if pending.id.is_none() && call.op == lock_files::disowning() {
            writers.disowned(call.file);
        }
        if pending.timeout != Timeout::Reported {
            self.answer_caller(&pending, answer, writers, shared);
        } else if answer.is_ok() {
            self.watches.note_doubt(&pending);
        }
    }

    pub(super) fn answer_caller<L: RecoveryTable>(
        &mut self,
        pending: &Pending,
        answer: Answer,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        self.note_wait(pending, answer == Err(Errno::EIO), shared);
        let Pending { id, ref call, role, .. } = *pending;
        self.note_failure(call, &answer, writers.handles());
        self.quiet_since.take_if(|_| answer.is_ok() && super::barriers::is_change(&call.op));
        self.callbacks.note_call(call, role, shared.now);
        match (&call.op, call.handle, &answer) {
            (Op::Create(_), Some(handle), &Ok(Reply::Found(file, _))) => {
                writers.finish_create(id, call, handle, file);
                if role == PageCacheRole::Cached {
                    self.callbacks.insert(file.inode, shared.now);
                }
            }
            (Op::Create(_), Some(handle), _) => writers.cancel_create(handle),
            (Op::Open { .. }, Some(handle), Ok(_)) => writers.finish_open(handle),
            (Op::Open { .. }, Some(handle), Err(_)) => writers.closed(handle),
            (_, _, Err(_)) if matches!(call.arrival, Arrival::Logged(_)) => {
                writers.lose(Unconfirmed::of(call));
                shared.note_fences(1);
            }
            (op, Some(handle), Err(Errno::EIO))
                if op.changes_contents() && writers.fence_failed_write(handle) =>
            {
                shared.revoke_all();
            }
            _ => {}
        }
        if let Some(id) = id {
            // One that cannot even write its lock file gives the lock up, and can still read.
            if matches!(answer, Err(Errno::EDQUOT | Errno::ENOSPC))
                && writers.is_under_lock_file(call)
            {
                shared.outputs.push_back(crate::Output::NoRoomUnderLock(call.caller.process));
            }
            shared.answer(id, answer);
        }
    }

    pub(super) fn note_wait(&self, pending: &Pending, has_failed: bool, shared: &mut Shared) {
        if let Pending { id: Some(id), ref call, role, arrived, deadline, behind, .. } = *pending {
            let met_silence = self.liveness.was_silent_since(arrived, shared.now);
            // The inspection may have ended since, but it has taken most of the call's time.
            let was_uninspected =
                pending.uninspected_at.is_some_and(|at| at - arrived >= shared.now - at);
            let wait = Wait {
                // The time that distance alone explains is no stall.
                arrived: pending.counted_from() + 2 * shared.distance,
                deadline,
                behind,
                met_silence,
                was_lost: pending.was_lost,
                has_failed,
                was_uninspected,
            };
            shared.stalls.note_answer(id, call, role, wait, shared.now);
        }
    }

    /// Whether a create that was sent before this request id may yet open a file.
    pub(super) fn is_creating(&self, before: RequestId) -> bool {
        self.sent.range(..before).any(|(_, sent)| matches!(sent.pending.call.op, Op::Create(_)))
    }

    /// Tells the primary which orphans are in use, once no earlier create can still open one.
    pub(super) fn report_orphans<L: RecoveryTable>(
        &mut self,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) {
        let is_due = self.orphans.as_ref().is_some_and(|(.., before)| !self.is_creating(*before));
        let Some((round, mut inodes, _)) = self.orphans.take_if(|_| is_due) else { return };
        inodes.retain(|&inode| {
            writers.is_open(FileId { volume: self.volume, inode })
                || self.barriers.has_logged(inode)
                || self.leased.iter().any(|request| request.inode == inode)
        });
        self.tell(InSession::InUse { round, inodes }, shared);
    }
}
