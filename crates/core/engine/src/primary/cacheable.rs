//! The answers that a primary lets the processes on its own node cache, and their revocation.
//!
//! They rest on the volume lease. Unlike a call, a request for one never waits and never recalls a
//! lease: if anything stands in the way, the answer is simply not cached.

use emberfs_cache::Topic;
use emberfs_fs::{Context, Plan};
use emberfs_replication::Replicator;
use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Answer, Caller, Change, Edit, FileId, Instant, Journal, Kind, Name, Op, Reply, SharedArea,
};

use super::confirmations::trusted_until;
use super::{Env, Primary, Session};
use crate::Shared;

impl Primary {
    /// What a name leads to, and when the volume lease runs out.
    pub fn resolve<J: Journal, S: SharedArea>(
        &self,
        caller: &Caller,
        dir: FileId,
        name: &Name,
        env: &Env<'_, J, S>,
    ) -> Option<(Answer, Instant)> {
        let (context, until) = self.cacheable_context(caller, env)?;
        let Plan { answer, commit_dependency, .. } =
            self.fs.resolve(env.area, &context, dir.inode, name).ok()?;
        let must_go = matches!(&answer, Ok(Reply::Found(_, file)) if self.is_abandoned((dir.inode, name), file, env.shared));
        (commit_dependency <= self.commits.committed() && !must_go).then_some((answer, until))
    }

    /// The reply to a call that only looks at one file, and when the volume lease runs out.
    pub fn peek<J: Journal, S: SharedArea>(
        &mut self,
        caller: &Caller,
        file: FileId,
        op: &Op,
        env: &Env<'_, J, S>,
    ) -> Option<(Reply, Instant)> {
        let (context, until) = self.cacheable_context(caller, env)?;
        // Writes that have returned may not have reached this primary, or every kernel, yet.
        if self.leases.has_writer(file.inode)
            || self.sessions.values().any(Session::may_have_replay)
            || env.shared.logging.has_writes(file)
            || self.is_refreshing(file.inode)
        {
            return None;
        }
        let Plan { answer, commit_dependency, .. } =
            self.fs.plan(env.area, &context, file.inode, op).ok()?;
        self.hints.note(op, &[file.inode]);
        let reply = answer.ok().filter(|it| !env.shared.config.lists_lock_file(it))?;
        (commit_dependency <= self.commits.committed()).then_some((reply, until))
    }

    /// When the answers that are cached now expire.
    pub fn cacheable_until<J: Journal>(
        &self,
        shared: &Shared,
        replicator: &Replicator<J>,
    ) -> Instant {
        self.lease_from(replicator).min(trusted_until(self.volume, shared, replicator))
    }

    fn cacheable_context<'a, J: Journal, S>(
        &self,
        caller: &'a Caller,
        env: &Env<'_, J, S>,
    ) -> Option<(Context<'a>, Instant)> {
        let session = self.sessions.get(&env.shared.config.node)?.id;
        let context = Context { caller, session, now: env.shared.wall, space_low: false };
        let until = self.cacheable_until(env.shared, env.replicator);
        (env.shared.now < until
            && self.commits.min_dependency() <= self.commits.committed()
            && !env.shared.must_guard_reads(caller, self.volume))
        .then_some((context, until))
    }

    /// Revokes the entries that an edit makes untrue.
    pub(super) fn revoke_changed(&self, edit: &Edit, shared: &Shared) {
        let file = |inode| self.file(inode);
        for change in edit.changes.iter().filter(|_| !is_planted(Bug::SkipRevocation)) {
            match change {
                &Change::PutInode(id, inode) => {
                    shared.revoke(Topic::File(file(id)));
                    // A change to one name leaves the directory's other names valid.
                    if inode.kind == Kind::Directory && !edit.changes_names_in(id) {
                        shared.revoke(Topic::Search(file(id)));
                    }
                }
                &Change::RemoveInode { inode, .. } => {
                    shared.revoke(Topic::File(file(inode)));
                    shared.revoke(Topic::Search(file(inode)));
                }
                Change::PutEntry { dir, name, .. } | Change::RemoveEntry { dir, name } => {
                    shared.revoke(Topic::Name(file(*dir), name));
                }
                // An edit that changes a file's contents also puts its inode.
                _ => {}
            }
        }
    }
}
