//! Keeps a lock from passing on while a change that may have been made under it is in doubt.
//!
//! The kernel closes a killed process's files without waiting for its calls through the library. So
//! such a change can still be parked, or on its way, when the lock that guarded it is released. A
//! change that has timed out is in the same state, until its session is gone at the primary. Either
//! can be in any of the node's volumes, and would land on top of the next holder's writes.
//!
//! A *release* is an unlock, a downgrade, or the removal or disowning of a lock file. It is *held*
//! in the queue while a [pending change](crate::callers::PendingChanges) that began during the lock's tenure
//! is the releaser's, is the taker's, or has been abandoned by a process that may have relied on the
//! lock. If the releaser may be dying, or `exec` may have ended its other threads, the daemon
//! first drains its logs, so that no change of its own is still on its way to an engine.
//!
//! A release also waits for the commit of the changes that have returned to its holders in other volumes. Those
//! would otherwise be lost with this node after the next holder had begun. In the lock's own volume they come first.

use std::time::Duration;

use emberfs_types::{
    Arrival, CALL_DEADLINE, Call, Errno, Instant, Lock, LockMode, LockOwner, Op, PageCacheRole,
    ProcessId, RecoveryTable, Reply, TIMING,
};
use rustc_hash::FxHashSet;

use super::barriers::{is_change, is_unlock, lock_barrier};
use super::holdings::Tenure;
use super::{Pending, Route};
use crate::callers::{ChangeNumber, PendingChange};
use crate::fencing::Writers;
use crate::message::RequestId;
use crate::{CommitWait, Config, Drain, Output, Shared};

/// How long a caller waits for a release that is held. It is then answered, and the route goes on
/// alone.
const HELD_WAIT_MAX: Duration = Duration::from_secs(1);

/// Why a call must stay in the queue.
#[derive(Clone, Copy, Debug)]
pub(super) enum Hold {
    /// The daemon has yet to answer the [`Drain`] with this id. A call without a tenure releases
    /// nothing: it closes one of the descriptors that share a lock.
    Draining(RequestId, Option<Tenure>),
    /// The changes from the start of the tenure until this one may have been made under the lock.
    Changes(Tenure, ChangeNumber),
}

/// Whether a call is what the kernel sends whenever a process closes a descriptor, or exits.
pub(super) fn is_close(call: &Call, role: PageCacheRole) -> bool {
    let Op::Lock { lock: Lock { owner, mode, start, end, .. }, .. } = call.op else { return false };
    role != PageCacheRole::Bypassed
        && matches!(owner, LockOwner::Range(_))
        && (mode, start, end) == (LockMode::Unlocked, 0, Lock::END)
}

/// Marks the changes of a process that is closing a file whose lock it shares, or did until that was lost.
fn abandon_at_close<L: RecoveryTable>(close: &Call, writers: &Writers<L>, shared: &Shared) {
    let process = close.caller.process;
    shared.callers.changes().abandon(process, Some(close.file));
    if writers.is_unaware_sharer(close) {
        shared.callers.changes().void(|it| it.process == process);
    }
}

impl Hold {
    /// Begins a release's wait for changes. Its caller may have seen a child end in the middle of one.
    fn for_changes(release: &Call, tenure: Tenure, shared: &mut Shared) -> Self {
        let (changes, holders) = (shared.callers.changes(), holders(release, tenure));
        changes.look_for_exits(release.file, holders.as_ref().map(|it| &it[..]), tenure.since);
        let (releaser, locks) = (release.caller.process, release.file.volume);
        let writers = [releaser, tenure.taker, tenure.opener.unwrap_or(releaser)];
        for (process, volume) in changes.written_outside(&writers, locks) {
            let number = changes.begin(releaser, volume, false).expect("no caller is looked for");
            let wait = CommitWait { volume, process, since: tenure.since, holds: (number, locks) };
            shared.outputs.push_back(Output::AwaitCommit(wait));
        }
        Self::Changes(tenure, changes.next())
    }
}

/// The processes whose descendants may rely on a lock, if the node knows them all.
fn holders(release: &Call, Tenure { taker, opener, .. }: Tenure) -> Option<[ProcessId; 3]> {
    // Pid 0 stands for all the processes that the node cannot see.
    let opener = opener.filter(|it| it.pid != 0 && taker.pid != 0)?;
    Some([opener, taker, release.caller.process])
}

impl Route {
    /// The tenure that a call would end, if it is a release.
    fn tenure_ended_by(&self, call: &Call, is_routes_own: bool) -> Option<Tenure> {
        let inode = call.file.inode;
        match &call.op {
            &Op::Lock { lock, .. } if lock.mode != LockMode::Exclusive => {
                self.holdings.overlapping(inode, lock)
            }
            Op::Remove { name, .. } | Op::Rename { name, .. } => {
                self.holdings.lock_file(inode, name)
            }
            Op::SetAttr(_) if is_routes_own => self.holdings.lock_file_by_inode(inode),
            _ => None,
        }
    }

    /// Decides what a new call must wait for, and numbers it if it is a change. Returns false for a
    /// change whose process has ended.
    pub(super) fn note_arrival<L: RecoveryTable>(
        &mut self,
        pending: &mut Pending,
        writers: &Writers<L>,
        shared: &mut Shared,
    ) -> bool {
        let Pending { id, ref call, role, .. } = *pending;
        let (process, changes) = (call.caller.process, shared.callers.changes());
        self.quiet_since.take_if(|_| matches!(call.arrival, Arrival::Logged(_)));
        let tenure = self.tenure_ended_by(call, id.is_none());
        let shares_lock = is_close(call, role)
            && (call.handle.is_some_and(|it| self.holdings.has_lock_through(call.file.inode, it))
                || writers.is_unaware_sharer(call));
        let may_be_dying =
            shares_lock || (tenure.is_some() && (id.is_none() || is_close(call, role)));
        // The program after an `exec` has a new channel, or does without.
        let may_have_execed = tenure.is_some_and(|it| {
            role != PageCacheRole::Bypassed || changes.has_connected_since(process, it.since)
        });
        let follows_fence = id.is_none()
            && process == ProcessId::default()
            && call.op == crate::primary::lock_files::disowning();
        if follows_fence || ((may_be_dying || may_have_execed) && changes.has_log(process)) {
            let drain = Drain {
                follows_fence,
                process,
                volume: self.volume,
                id: self.take_request_id(),
                close_check: None,
            };
            shared.outputs.push_back(Output::Drain(drain));
            self.drains += 1;
            pending.hold = Some(Hold::Draining(drain.id, tenure));
            return true;
        }
        if shares_lock {
            abandon_at_close(call, writers, shared);
        }
        pending.take_place(tenure, shared)
    }

    /// Whether a change may have returned to a process here during a tenure that began `since`.
    pub fn may_have_returned_since(&self, since: ChangeNumber) -> bool {
        self.quiet_since.is_none_or(|mark| since <= mark)
    }

    /// Takes the daemon's answer to a [`Drain`].
    pub fn handle_drained<L: RecoveryTable>(
        &mut self,
        drain: Drain,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        if let Some(check) = drain.close_check {
            return self.end_close_check(check, shared);
        }
        self.drains = self.drains.saturating_sub(1);
        let is_it = |it: &Pending| matches!(it.hold, Some(Hold::Draining(id, _)) if id == drain.id);
        let Some(at) = self.queued.iter().position(is_it) else { return };
        let Some(Hold::Draining(_, tenure)) = self.queued[at].hold else { return };
        let Pending { ref call, role, .. } = self.queued[at];
        if is_close(call, role) {
            abandon_at_close(call, writers, shared);
        }
        let has_caller = self.queued[at].take_place(tenure, shared);
        if !has_caller || self.releases_nothing(&self.queued[at].call, writers) {
            let pending = self.queued.remove(at).expect("it was just found");
            let answer = if has_caller { Ok(Reply::Done) } else { Err(Errno::EINTR) };
            self.finish(pending, answer, writers, shared);
        }
        self.send_queued(writers, shared);
    }

    /// Whether a call could see a lock whose release only waits for a drain. Its caller may know that
    /// the holder has exited, and expect the lock to be free.
    pub(super) fn follows_drain(&self, call: &Call, config: &Config) -> bool {
        let sees_locks = || match &call.op {
            Op::Lock { .. } | Op::TestLock(_) => !is_unlock(call),
            Op::Lookup(name) => config.is_lock_file(name),
            op => config.lock_files_ended_by(call.file.inode, op).next().is_some(),
        };
        self.drains > 0
            && sees_locks()
            && self.queued.iter().any(|it| matches!(it.hold, Some(Hold::Draining(..))))
    }

    /// Whether a call is an unlock by an owner that neither has a lock on the file nor is getting
    /// one. Every `close` asks this. A lock taken by a repeated call went with its session.
    pub(super) fn releases_nothing<L: RecoveryTable>(
        &self,
        call: &Call,
        writers: &Writers<L>,
    ) -> bool {
        matches!(call.op, Op::Lock { lock, .. } if is_unlock(call)
            && self.barriers.lock_calls(call.file.inode, lock.owner) <= 1
            && !writers.may_hold_lock(call.file, lock.owner))
    }

    /// Answers the callers that have waited long enough for a held release, keeps the rest from
    /// timing out, and sends what is no longer held. Other shards give no notice, so this polls.
    pub(super) fn tend_releases<L: RecoveryTable>(
        &mut self,
        writers: &mut Writers<L>,
        shared: &mut Shared,
    ) {
        if self.queued.iter().all(|pending| pending.hold.is_none()) {
            return;
        }
        let mut held = FxHashSet::default();
        for mut pending in std::mem::take(&mut self.queued) {
            let is_held = pending.is_held(shared);
            held.extend(lock_barrier(&pending.call).filter(|_| is_held));
            let is_late = shared.now - pending.arrived >= HELD_WAIT_MAX;
            let is_concerned = match pending.call.op {
                Op::Lock { lock, .. } => {
                    is_held || held.contains(&(pending.call.file.inode, lock.owner))
                }
                _ => is_held && pending.id.is_none(),
            };
            if is_concerned {
                // If the hold ends before its caller is answered, it counts against that caller's time (R11).
                let has_caller = pending.id.is_some() && !is_late && !pending.waits_for_lock();
                let began = if has_caller { pending.counted_from() } else { shared.now };
                pending.deadline = began + CALL_DEADLINE;
            }
            if is_concerned && is_late && pending.id.is_some() && !pending.waits_for_lock() {
                if !is_unlock(&pending.call) {
                    // A downgrade conflicts with nothing, so its caller does not expect `EAGAIN`.
                    let errno = if is_held { Errno::ENOLCK } else { Errno::EAGAIN };
                    self.finish(pending, Err(errno), writers, shared);
                    continue;
                }
                let id = pending.id.take().expect("it has just been checked");
                shared.answer(id, Ok(Reply::Done));
                // A change that is still queued in another volume needs the record, or it would go unguarded.
                let (process, changes) = (pending.call.caller.process, shared.callers.changes());
                let is_far = |it: &PendingChange| {
                    (it.process == process || it.is_abandoned) && it.volume != self.volume
                };
                // So does a write that was logged after the lock may have passed on.
                let had_lapsed = pending.arrived >= shared.callers.session_lasts_until(self.volume);
                if !had_lapsed && !changes.any(ChangeNumber::default()..changes.next(), is_far) {
                    self.forget_holder(&pending, writers);
                }
            }
            self.queued.push_back(pending);
        }
        self.send_queued(writers, shared);
        shared.wake_soon();
    }

    /// Forgets a holder that has been told of the end of all its locks on a file, so that it is not
    /// fenced if the session ends before the unlock is sent. An unlock that is still being drained
    /// needs the record, to know that it has something to release.
    fn forget_holder<L: RecoveryTable>(&mut self, unlock: &Pending, writers: &mut Writers<L>) {
        let Call { file, op: Op::Lock { lock, .. }, ref caller, .. } = unlock.call else { return };
        if !matches!(unlock.hold, Some(Hold::Draining(..)))
            && writers.locker(file, lock.owner) == Some(caller.process)
            && self.holdings.is_within(file.inode, lock)
        {
            self.holdings.unlocked(file.inode, lock);
            writers.unlocked(file, lock.owner);
        }
    }

    /// Keeps a change pending although its caller is about to get `EIO`. The session in which it
    /// was sent has ended here, but the primary may not know that yet.
    pub(super) fn keep_in_doubt(&mut self, pending: &mut Pending, shared: &mut Shared) {
        if let Some(number) = pending.number.take_if(|_| self.session.id().is_none()) {
            self.in_doubt.push_back((number, shared.now + TIMING.session_expiry()));
            // The error may well make the process exit.
            shared.callers.find_ancestors(pending.call.caller.process);
        }
    }

    /// Forgets the changes in doubt whose sessions are gone by `time`.
    pub(super) fn end_doubts(&mut self, time: Instant, shared: &mut Shared) {
        if self.has_doubted_tags(shared) {
            return shared.wake_soon();
        }
        while let Some((number, _)) = self.in_doubt.pop_front_if(|(_, until)| *until <= time) {
            shared.callers.changes().end(number);
        }
        if let Some(&(_, until)) = self.in_doubt.front() {
            shared.wake_at(until);
        }
    }
}

impl Pending {
    /// Puts the call after the changes so far. Returns false for a change whose process has ended.
    fn take_place(&mut self, tenure: Option<Tenure>, shared: &mut Shared) -> bool {
        let call = &self.call;
        self.hold = tenure.map(|tenure| Hold::for_changes(call, tenure, shared));
        if self.id.is_none() || !is_change(&call.op) || matches!(call.arrival, Arrival::Logged(_)) {
            return true;
        }
        let may_outlive_process = self.role == PageCacheRole::Bypassed;
        self.number = shared.callers.changes().begin(
            call.caller.process,
            call.file.volume,
            may_outlive_process,
        );
        self.number.is_some()
    }

    /// Whether the call must stay in the queue. A hold that has ended is forgotten.
    pub(super) fn is_held(&mut self, shared: &Shared) -> bool {
        if let Some(Hold::Changes(tenure @ Tenure { since, taker, .. }, until)) = self.hold {
            let (call, holders) = (&self.call, holders(&self.call, tenure));
            let is_holder = |it: ProcessId| it == taker || it == call.caller.process;
            // Waiting can fail any other call, and a stranger in another volume must not cause that.
            let cannot_fail = is_unlock(call) || self.id.is_none();
            let concerns = |it: &PendingChange| {
                let is_related = holders.is_some_and(|all| it.is_related_to(call.file, &all));
                let may_be_related = (cannot_fail || it.volume == call.file.volume)
                    && holders.is_none_or(|all| it.may_rely_on(call.file, &all));
                is_holder(it.process) || (it.is_abandoned && (is_related || may_be_related))
            };
            if !shared.callers.changes().any(since..until, concerns) {
                self.hold = None;
            }
        }
        self.hold.is_some()
    }
}
