//! File locks. Who holds them is a note in the stream, so they survive a takeover if their holder
//! does. Who waits for them is not: a waiter's route asks the new primary again.

use emberfs_lease::{Holder, Occasion};
use emberfs_types::{
    Change, Edit, Errno, FileId, Inode, InodeId, Journal, Kind, Lock, LockMode, Op, Reply,
    SharedArea,
};

use super::execute::Outcome;
use super::{Env, Job, Primary, Session};
use crate::message::Grant;

/// The most that the note of one file's locks can take.
const NOTE_MAX: usize = 64 << 10;

impl Primary {
    /// Executes a request for a lock, or gives it back if there is no room to note the result.
    pub(super) fn lock<J: Journal, S: SharedArea>(
        &mut self,
        job: Job,
        lock: Lock,
        wait: bool,
        env: &mut Env<'_, J, S>,
    ) -> Option<Job> {
        let inode = job.ask.inode;
        if !self.can_note_locks(inode, env) {
            return Some(job);
        }
        let holder = Holder { session: job.session, process: job.ask.caller.process };
        let token = (job.node, job.ask.ticket);
        let granted = match self.locks.set(inode, holder, lock) {
            Err(Errno::EAGAIN) if wait => {
                self.locks.wait(inode, holder, lock, token).map(|()| false)
            }
            set => set.map(|_| true),
        };
        match granted {
            Ok(true) => self.conclude_lock(&job, env),
            Ok(false) => drop(self.lock_waits.insert(token, job)),
            Err(errno) => self.conclude(&job, Outcome::plain(Err(errno), self.last), env),
        }
        self.locks_unsettled.insert(inode);
        self.settle_locks(env);
        None
    }

    /// A call that is already in hand has come again. If it no longer wants to wait, it has been
    /// interrupted.
    pub(super) fn handle_repeated_lock<J: Journal, S: SharedArea>(
        &mut self,
        repeat: &Job,
        env: &mut Env<'_, J, S>,
    ) {
        let token = (repeat.node, repeat.ask.ticket);
        if let Op::Lock { wait: false, .. } = repeat.ask.op
            && let Some(job) = self.lock_waits.remove(&token)
        {
            self.locks.cancel(job.ask.inode, &token);
            self.conclude(&job, Outcome::plain(Err(Errno::EAGAIN), self.committed), env);
            self.locks_unsettled.insert(job.ask.inode);
            self.settle_locks(env);
        }
    }

    /// Drops the locks and the waits of sessions that have ended.
    pub(super) fn drop_ended_locks(&mut self) {
        let inodes = self.locks.retain_sessions(|id| self.sessions.values().any(|it| it.id == id));
        self.locks_unnoted.extend(&inodes);
        self.locks_unsettled.extend(inodes);
    }

    /// Notes the locks that went with a session, and grants those that can now be had.
    pub(super) fn settle_locks<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        while let Some(&inode) = self.locks_unsettled.first() {
            if !self.holds_lease(env) || !self.can_note_locks(inode, env) {
                return env.shared.wake_soon();
            }
            if let Some((token, ..)) = self.locks.grant_next(inode) {
                let job = self.lock_waits.remove(&token).expect("every waiter has its call");
                self.conclude_lock(&job, env);
            } else if self.locks_unnoted.contains(&inode) {
                let edit = self.note_locks(inode);
                self.append(edit, None, env);
            } else {
                self.locks_unsettled.remove(&inode);
            }
        }
    }

    fn can_note_locks<J: Journal, S>(&self, inode: InodeId, env: &Env<'_, J, S>) -> bool {
        // One more lock adds far less to the note than the slack that every record is given.
        self.can_append(NOTE_MAX, env)
            || match self.locks.note(inode) {
                Change::PutNote(_, note) => self.can_append(note.len(), env),
                _ => self.can_append(0, env),
            }
    }

    fn note_locks(&mut self, inode: InodeId) -> Edit {
        self.locks_unnoted.remove(&inode);
        Edit { changes: [self.locks.note(inode)].into_iter().collect(), ..Edit::default() }
    }

    fn conclude_lock<J: Journal, S: SharedArea>(&mut self, job: &Job, env: &mut Env<'_, J, S>) {
        let mut edit = self.note_locks(job.ask.inode);
        let grant = self.lease_with_lock(job, env);
        edit.changes.extend(grant.iter().map(|it| Change::PutInode(it.inode, it.attributes)));
        let (answer, grants) = (Ok(Reply::Done), grant.into_iter().collect());
        self.conclude(
            job,
            Outcome { answer, edit: Some(edit), shows: self.committed, grants },
            env,
        );
    }

    /// The write lease goes with an exclusive lock, so that all the writes made under the lock share
    /// one commit. The inode that comes with it names its new writer, and must be recorded.
    fn lease_with_lock<J: Journal, S: SharedArea>(
        &mut self,
        job: &Job,
        env: &mut Env<'_, J, S>,
    ) -> Option<Grant> {
        let exclusive =
            matches!(job.ask.op, Op::Lock { lock, .. } if lock.mode == LockMode::Exclusive);
        // A backlog's files are known by the writer that they name, so that must not change yet.
        let has_backlog = self.sessions.values().any(Session::may_have_backlog);
        // A lock does not wait for a logged write, but what is written under it must (R2).
        let is_behind =
            env.shared.logged.contains_key(&FileId { volume: self.volume, inode: job.ask.inode });
        if !exclusive || has_backlog || is_behind || !self.may_lease_writes(job, env) {
            return None;
        }
        let file = self.fs.inode(env.area, job.ask.inode).ok()??;
        let file = (file.kind == Kind::File).then_some(Inode { writer: job.session, ..file })?;
        self.reaper.spare(job.ask.inode);
        self.grant(job, job.ask.inode, file, Occasion::Lock, env.shared)
    }
}
