//! File locks at the primary.
//!
//! The holders of a file's locks are a metadata entry in the stream, so a lock survives a takeover
//! if its holder's node does. Waiters are not recorded: a waiter's route repeats its request to the
//! new primary, which queues it by how long it has waited.
//!
//! Granting a lock to another node would therefore cost a commit, in addition to the commit for
//! each holder's fsync. To save it, the entry also names the first waiter as the *next holder*, and
//! is committed together with the current holder's writes. The next holder then gets the lock the
//! moment that it is free, and all changes that have returned are committed.
//! A new primary assumes that a recorded next holder has the lock, until
//! that node's route reports that it is still waiting. So a next holder may be refused only after
//! an entry without it has been committed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use emberfs_lease::{GrantReason, Holder, LockTable};
use emberfs_replication::Deferral;
use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Change, Edit, EioCause, Errno, Index, Inode, InodeId, Instant, Journal, Kind, Lock, LockMode,
    LockOwner, NodeId, Op, PageCacheRole, Premise, Reply, SessionId, SharedArea, TIMING,
    Undecodable,
};

use super::execute::{Outcome, Urgency};
use super::replay::{Owed, REPLAY_WAIT};
use super::{Env, Job, Primary, Session};
use crate::Shared;
use crate::message::{BEHIND_WAITER, CallRequest, Grant, Probe, RequestId, Response, ToSession};

/// The largest size of the metadata entry for one file's locks.
const LOCKS_ENTRY_MAX: usize = 64 << 10;

/// How many bytes from each end of a file are sent to the next holder with its lock. A mail index
/// has a header, and grows at its end.
const END_BYTES: u64 = 4 << 10;
const END_FRAGMENTS: usize = 16;

/// How long no next holder is named after a node has announced waits from an earlier epoch. Another
/// node may have an older one, and no waiter can be put ahead of a next holder.
const REGROUPING: Duration = Duration::from_millis(250);

/// A call that waits for a lock.
struct LockWait {
    job: Job,
    /// The record that named it as the next holder, if one has.
    named: Option<Index>,
}

#[derive(Default)]
pub(super) struct Locks {
    table: LockTable<(NodeId, RequestId)>,
    waits: BTreeMap<(NodeId, RequestId), LockWait>,
    /// The next holders that the previous primary recorded. It may have granted each its lock and a
    /// write lease.
    inherited: BTreeSet<(InodeId, SessionId)>,
    /// Files whose lock may be grantable to a waiter, and those of them whose locks have changed
    /// since they were last recorded.
    unsettled: BTreeSet<InodeId>,
    unrecorded: BTreeSet<InodeId>,
    /// When each session's waits from earlier epochs began, in nanoseconds on this node's clock. That
    /// can be before the clock started.
    earlier_waits: BTreeMap<SessionId, BTreeMap<RequestId, i128>>,
    /// Those of them that have yet to be resent.
    announced: BTreeSet<(SessionId, RequestId)>,
    /// See [`REGROUPING`].
    regroups_until: Instant,
    pub close_checks: super::close_checks::CloseChecks,
}

impl Locks {
    /// Loads a file's locks from its metadata entry.
    pub fn restore(&mut self, inode: InodeId, entry: &[u8]) -> Result<(), Undecodable> {
        self.table.restore(inode, entry)
    }

    /// Notes which next holders the previous primary left, once all locks have been restored.
    pub fn inherit_next_holders(&mut self) {
        self.inherited = self.table.next_holders().collect();
    }

    /// Whether the previous primary may have granted this session the file's lock and write lease.
    pub fn was_next_holder(&self, inode: InodeId, session: SessionId) -> bool {
        self.inherited.contains(&(inode, session))
    }

    /// Whether a session, or one `owner` in it, may hold an exclusive lock on any of the file.
    pub fn is_exclusive(
        &self,
        inode: InodeId,
        session: SessionId,
        owner: Option<LockOwner>,
    ) -> bool {
        self.table.exclusive_owners(inode, session).any(|it| owner.is_none_or(|owner| it == owner))
    }

    /// The files for which that is so.
    pub fn exclusive_files(&self, session: SessionId) -> impl Iterator<Item = InodeId> {
        let own = self.table.locks().filter(move |(_, holder, _)| holder.session == session);
        own.filter(|(.., lock)| lock.mode == LockMode::Exclusive).map(|(inode, ..)| inode)
    }

    pub fn has_waiters(&self, inode: InodeId) -> bool {
        self.table.has_waiters(inode)
    }

    /// How long a record of a file's locks may wait. A flush that began between two holders would delay all who queue.
    pub fn deferral(&self, inode: InodeId) -> Deferral {
        if self.has_waiters(inode) { Deferral::Long } else { Deferral::Brief }
    }

    /// A lock that conflicts with `lock`, if there is one.
    pub fn test(&self, inode: InodeId, session: SessionId, lock: &Lock) -> Option<Lock> {
        self.table.test(inode, session, lock)
    }

    /// See [`LockTable::blocking_open_file`].
    pub fn blocking_open_file(
        &self,
        inode: InodeId,
        session: SessionId,
        lock: Lock,
    ) -> Option<(SessionId, LockOwner)> {
        self.table.blocking_open_file(inode, session, lock)
    }

    /// Takes a session's report of how long the waits that it is about to resend have lasted.
    pub fn note_earlier_waits(
        &mut self,
        session: SessionId,
        ages: &[(RequestId, Duration)],
        now: Instant,
    ) {
        let began =
            |&(id, age): &(_, Duration)| (id, i128::from(now.0) - age.as_nanos().cast_signed());
        self.earlier_waits.insert(session, ages.iter().map(began).collect());
        self.announced.extend(ages.iter().map(|it| (session, it.0)));
        self.regroups_until = now + REGROUPING;
    }

    /// Keeps the call that has just been queued. One from an earlier epoch moves ahead of later ones.
    fn add_wait(&mut self, job: Job) {
        let Self { table, waits, earlier_waits, .. } = self;
        let began = |job: &Job| earlier_waits.get(&job.session)?.get(&job.request.request_id);
        if let Some(own) = began(&job) {
            table.advance_last(job.request.inode, |other| {
                waits.get(other).and_then(|it| began(&it.job)).is_none_or(|it| it > own)
            });
        }
        waits.insert((job.node, job.request.request_id), LockWait { job, named: None });
    }

    /// A grant that drops the `flock` of a converting owner must be committed before any reply shows it. Unlike
    /// an unlock, nobody would resend that to the next primary.
    fn note_grant(&mut self, inode: InodeId, may_drop_another: bool) {
        self.unrecorded.extend(may_drop_another.then_some(inode));
    }

    /// Takes a call that is to be refused out of its queue.
    fn end_wait(&mut self, token: (NodeId, RequestId)) -> Job {
        let LockWait { job, named } = self.waits.remove(&token).expect("every waiter has its call");
        let inode = job.request.inode;
        self.table.cancel(inode, &token);
        self.unrecorded.extend(named.map(|_| inode));
        self.unsettled.insert(inode);
        job
    }

    pub fn end_waits(&mut self, session: SessionId) {
        self.earlier_waits.remove(&session);
        self.announced.retain(|it| it.0 != session);
        self.waits.retain(|_, wait| wait.job.session != session);
    }
}

impl Primary {
    /// Executes a lock request. The journal must [have space](Self::can_record_locks) for the result.
    pub(super) fn lock<J: Journal, S: SharedArea>(
        &mut self,
        job: Job,
        lock: Lock,
        wait: bool,
        env: &mut Env<'_, J, S>,
    ) {
        let inode = job.request.inode;
        let holder = Holder { session: job.session, process: job.request.caller.process };
        let token = (job.node, job.request.request_id);
        let holds_another = job.request.is_by_holder;
        let is_shared = job.request.caller.premise == Some(Premise::SharesOwner);
        self.locks.announced.remove(&(job.session, job.request.request_id));
        // A holder waits for no waiter, and would give up its `flock` by joining the queue.
        let may_queue = wait
            && lock.mode != LockMode::Unlocked
            && !self.locks.table.is_held_by(inode, job.session, lock.owner);
        let may_drop_another =
            lock.mode == LockMode::Exclusive && self.locks.table.has_converting(inode);
        let set = if may_queue && self.awaits_earlier_waits(env.shared.now) {
            Err(Errno::EAGAIN)
        } else {
            self.locks.table.set_holding(inode, holder, lock, holds_another)
        };
        let granted = match set {
            Err(Errno::EAGAIN) if wait => self
                .locks
                .table
                .wait_holding(inode, holder, lock, (holds_another, is_shared), token)
                .map(|()| false),
            Err(Errno::EAGAIN) if self.locks.test(inode, job.session, &lock).is_none() => {
                Err(BEHIND_WAITER)
            }
            set => set.map(|_| true),
        };
        match granted {
            Ok(true) => {
                self.locks.note_grant(inode, may_drop_another);
                self.conclude_lock(&job, None, env);
            }
            Ok(false) => self.locks.add_wait(job),
            Err(errno) => self.refuse_lock(&job, errno, env),
        }
        self.locks.unsettled.insert(inode);
        self.settle_locks(env);
    }

    /// Whether a node may be about to resend a wait from the last epoch, which no other wait may overtake.
    fn awaits_earlier_waits(&self, now: Instant) -> bool {
        let is_unheard = |it: &Session| it.owed == Owed::Unknown && !it.refused;
        now < self.promoted + REPLAY_WAIT
            && (!self.locks.announced.is_empty() || self.sessions.values().any(is_unheard))
    }

    /// Passes a search for a deadlock on to the nodes whose `fcntl` locks keep a call waiting.
    pub(super) fn pass_probes(
        &self,
        wait: (NodeId, RequestId),
        probes: &[Probe],
        shared: &mut Shared,
    ) {
        let Some(LockWait { job, .. }) = self.locks.waits.get(&wait) else { return };
        let CallRequest { inode, op: Op::Lock { lock, .. }, .. } = job.request else { return };
        for (id, owner) in self.locks.table.blocking_owners(inode, job.session, lock) {
            if let Some((&node, _)) = self.sessions.iter().find(|(_, it)| it.id == id) {
                let probes = ToSession::Probes { inode, owner, probes: probes.to_vec() };
                self.respond(node, Response::In(id, probes), shared);
            }
        }
    }

    fn refuse_lock<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        errno: Errno,
        env: &mut Env<'_, J, S>,
    ) {
        let inode = job.request.inode;
        if self.locks.unrecorded.contains(&inode) {
            let edit = self.record_locks(inode, env);
            self.append(edit, None, env);
        }
        // If the file has waiters, the refusal depends on no uncommitted record: they would ask
        // again after a takeover, so the lock would still be contended.
        let commit_dependency = if self.locks.table.has_waiters(inode) {
            self.commits.committed()
        } else {
            self.commits.last()
        };
        self.conclude(job, Outcome::plain(Err(errno), commit_dependency), env);
    }

    /// Whether the stream may still name this call as a next holder, although it has left the
    /// queue.
    pub(super) fn may_be_recorded_as_next_holder(&self, Job { request, .. }: &Job) -> bool {
        matches!(request.op, Op::Lock { .. }) && self.locks.unrecorded.contains(&request.inode)
    }

    /// Handles a resend of a call that is still in progress. If the resend no longer wants to wait,
    /// the caller has been interrupted. It may also say that the caller has been found to hold a lock.
    pub(super) fn handle_repeated_lock<J: Journal, S: SharedArea>(
        &mut self,
        repeat: Job,
        env: &mut Env<'_, J, S>,
    ) {
        let (token, inode) = ((repeat.node, repeat.request.request_id), repeat.request.inode);
        if let Op::Lock { wait: false, .. } = repeat.request.op
            && let Some(LockWait { job, named }) = self.locks.waits.remove(&token)
        {
            self.locks.table.cancel(inode, &token);
            self.locks.unsettled.insert(inode);
            if named.is_some() && !is_planted(Bug::KeepRefusedNextHolder) {
                // The last attempt waits until the journal has space to record that it is no longer
                // the next holder.
                self.locks.unrecorded.insert(inode);
                self.start(repeat, env);
            } else {
                self.conclude(
                    &job,
                    Outcome::plain(Err(Errno::EAGAIN), self.commits.committed()),
                    env,
                );
            }
            self.settle_locks(env);
        } else if repeat.request.is_by_holder && self.locks.table.let_overtake(inode, &token) {
            self.locks.unsettled.insert(inode);
            self.settle_locks(env);
        }
    }

    /// Takes a session's report of which of the previous primary's next holders are still
    /// `waiting`.
    pub(super) fn resolve_next_holders<J: Journal, S: SharedArea>(
        &mut self,
        session: SessionId,
        waiting: &[RequestId],
        env: &mut Env<'_, J, S>,
    ) {
        for &(inode, _) in
            self.locks.inherited.iter().filter(|&&(_, next_holder)| next_holder == session)
        {
            if self.locks.table.resolve_next_holders(inode, session, waiting) {
                self.locks.unrecorded.insert(inode);
                self.locks.unsettled.insert(inode);
            }
        }
        self.settle_locks(env);
    }

    /// Fails the calls that have waited long for the locks of these ended sessions. Those stay held until
    /// another volume answers, and no call may wait for an unreachable volume without limit (R11).
    pub(super) fn fail_waits_behind<J: Journal, S: SharedArea>(
        &mut self,
        ended: &[SessionId],
        env: &mut Env<'_, J, S>,
    ) {
        let is_stuck = |job: &Job| {
            let CallRequest { inode, op: Op::Lock { lock, .. }, .. } = job.request else {
                return false;
            };
            let owners = || self.locks.table.blocking_owners(inode, job.session, lock);
            env.shared.now - job.arrived >= TIMING.parked_max()
                && owners().iter().any(|it| ended.contains(&it.0))
        };
        let stuck = self.locks.waits.iter().filter(|(_, wait)| is_stuck(&wait.job));
        for (token, inode) in
            stuck.map(|(&token, it)| (token, it.job.request.inode)).collect::<Vec<_>>()
        {
            if self.can_record_locks(inode, env) {
                let job = self.locks.end_wait(token);
                let errno =
                    EioCause::Blocked.report(self.file(inode), job.request.caller.process.pid);
                self.refuse_lock(&job, errno, env);
            }
        }
        self.settle_locks(env);
    }

    /// Drops the waits of the sessions that have ended, and their locks unless a [note](crate::tags) keeps them.
    pub(super) fn drop_ended_locks(&mut self) {
        let is_live = |id| self.sessions.values().any(|it| it.id == id);
        let may_hold = |id, inode| is_live(id) || self.notes.keepers(inode).any(|it| it == id);
        let inodes = self.locks.table.retain_sessions(may_hold, is_live);
        self.locks.unrecorded.extend(&inodes);
        self.locks.unsettled.extend(inodes);
    }

    /// Records the locks that ended with a session, and grants the locks that have become free.
    pub(super) fn settle_locks<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        while let Some(&inode) = self.locks.unsettled.first() {
            if !self.holds_lease(env)
                || !self.can_record_locks(inode, env)
                || self.awaits_earlier_waits(env.shared.now)
            {
                return env.shared.wake_soon();
            }
            let may_drop_another = self.locks.table.has_converting(inode);
            if let Some((token, ..)) = self.locks.table.grant_next(inode) {
                self.locks.note_grant(inode, may_drop_another);
                let wait = self.locks.waits.remove(&token).expect("every waiter has its call");
                if self.locks.table.has_waiters(inode) {
                    env.shared.outputs.push_back(crate::Output::LockPassed);
                }
                self.conclude_lock(&wait.job, wait.named, env);
            } else if let Some(&token) = self.locks.table.waiter_beyond_limit(inode) {
                let job = self.locks.end_wait(token);
                self.refuse_lock(&job, Errno::ENOLCK, env);
            } else if self.locks.unrecorded.contains(&inode)
                || self.next_holder_candidate(inode, env).is_some()
            {
                let edit = self.record_locks(inode, env);
                self.append_deferred(edit, None, self.locks.deferral(inode), env);
            } else {
                self.locks.unsettled.remove(&inode);
            }
        }
    }

    pub(super) fn can_record_locks<J: Journal, S>(
        &self,
        inode: InodeId,
        env: &Env<'_, J, S>,
    ) -> bool {
        // One more lock adds far less to the entry than the slack that every record is given.
        self.can_append(LOCKS_ENTRY_MAX, env)
            || match self.locks.table.meta_change(inode) {
                Change::PutMeta(_, meta) => self.can_append(meta.len(), env),
                _ => self.can_append(0, env),
            }
    }

    /// A waiter on this machine gains nothing by being the next holder, since its grant is unstable.
    fn next_holder_candidate<J, S>(
        &self,
        inode: InodeId,
        env: &Env<'_, J, S>,
    ) -> Option<(NodeId, RequestId)> {
        self.locks
            .table
            .candidate(inode)
            .copied()
            .filter(|&(node, _)| node != env.shared.config.node)
            .filter(|_| env.shared.now >= self.locks.regroups_until)
    }

    /// The edit that records a file's locks. It must be the very next to be appended.
    fn record_locks<J, S>(&mut self, inode: InodeId, env: &Env<'_, J, S>) -> Edit {
        let index = self.commits.last().next();
        if self.locks.unrecorded.remove(&inode) {
            self.commits.set_min_dependency(index);
        }
        if let Some(token @ (_, request_id)) = self.next_holder_candidate(inode, env) {
            self.locks.table.name_next_holder(inode, request_id);
            self.locks.waits.get_mut(&token).expect("every waiter has its call").named =
                Some(index);
        }
        Edit::of([self.locks.table.meta_change(inode)])
    }

    /// Replies to a successful lock request. If the caller was the next holder, `named` is the
    /// record that says so.
    fn conclude_lock<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        named: Option<Index>,
        env: &mut Env<'_, J, S>,
    ) {
        let inode = job.request.inode;
        let mut edit = self.record_locks(inode, env);
        let mut grant = self.lease_with_lock(job, env);
        edit.changes.extend(grant.iter().map(|it| Change::PutInode(it.inode, it.attributes)));
        let is_unlock =
            matches!(job.request.op, Op::Lock { lock, .. } if lock.mode == LockMode::Unlocked);
        // The library leaves the locks of open file descriptions to the kernel.
        if let Op::Lock { lock: Lock { owner: owner @ LockOwner::Range(_), .. }, .. } =
            job.request.op
            && job.request.role == PageCacheRole::Bypassed
            && !is_unlock
        {
            self.locks.table.note_process_owner(inode, job.session, owner);
        }
        let (commit_dependency, urgency) = match named {
            Some(named) => {
                env.shared.counters.inheritances += 1;
                if let Some(grant) = &mut grant {
                    grant.contents = self.recent_writes(inode, grant.attributes.size);
                }
                // The last holder may have changed any file under the lock.
                let written = self.fs.last_change(inode).max(self.commits.returned_change());
                (named.max(written), Urgency::AlreadyRecorded)
            }
            // The next holder's fsync would have to wait for a flush that began now.
            None if is_unlock && self.locks.table.has_waiters(inode) => {
                (self.commits.committed(), Urgency::Deferred)
            }
            None => (self.commits.committed(), Urgency::Usual),
        };
        let (answer, grants) = (Ok(Reply::Done), grant.into_iter().collect());
        self.conclude(
            job,
            Outcome { answer, edit: Some(edit), commit_dependency, grants, urgency },
            env,
        );
    }

    /// The recent writes at both ends of a file, which the next holder has not seen. A read of any
    /// other range must wait for the commit of the grant.
    fn recent_writes(&self, inode: InodeId, size: u64) -> Vec<(u64, Bytes)> {
        let last = size.saturating_sub(END_BYTES).max(END_BYTES);
        let ends = [0..END_BYTES, last..last + END_BYTES];
        ends.into_iter().flat_map(|end| self.fs.recent(inode, end).take(END_FRAGMENTS)).collect()
    }

    /// Grants a write lease along with an exclusive lock, so that all writes under the lock share
    /// one commit. The inode in the grant names the new writer, and must be recorded.
    fn lease_with_lock<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> Option<Grant> {
        let exclusive =
            matches!(job.request.op, Op::Lock { lock, .. } if lock.mode == LockMode::Exclusive);
        // The files of a replay queue are identified by their last writer, so that must not change
        // yet.
        let has_replay = self.sessions.values().any(Session::may_have_replay);
        // A lock does not wait for a logged write, but what is written under it must (R2).
        let is_behind = env.shared.logging.has_writes(self.file(job.request.inode));
        if !exclusive || has_replay || is_behind || !self.may_lease_writes(job, env) {
            return None;
        }
        let file = self.fs.inode(env.area, job.request.inode).ok()??;
        let file = (file.kind == Kind::File).then_some(Inode { writer: job.session, ..file })?;
        self.reaper.spare(job.request.inode);
        self.grant(job, job.request.inode, file, GrantReason::Lock, env)
    }
}
