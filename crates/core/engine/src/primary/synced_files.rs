//! Commits the name that publishes a synced file, before the call that makes the name returns.
//!
//! Postfix, Exim and OpenSMTPD write a message, sync it, link or rename it into place, and accept it. They
//! never sync the directory. So the first link or rename of a file after its sync is not unstable. Nor are
//! further ones by the same process, until that process shows that it does sync directories. Dovecot's
//! rename thus takes over the commit that its fsync of the directory would have waited for.
//!
//! There is one exception. A process that holds a lock, and renames a file that is still open within its
//! directory, is in the middle of a transaction that a later fsync ends. That is Dovecot's mdbox format.
//!
//! The stream is ordered, so the commit of a name also covers the directories above it. Only calls from the
//! primary's own node matter here, since no other node's change of names is ever unstable.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::{Change, Edit, FileId, InodeId, Kind, Op, ProcessId, SharedArea, Write};

use super::{Env, Job, Primary};

/// A file is remembered until at least this many others have been synced, or published, after it.
const REMEMBERED: usize = 1 << 13;

/// A new primary does not know what was synced under its predecessor. For this long it takes every file for
/// synced, which is twice as long as a call can wait for it.
const UNCERTAIN: Duration = Duration::from_secs(10);

/// A set that keeps its latest members, in two generations.
#[derive(Default)]
struct Recent<T>([BTreeSet<T>; 2]);

impl<T: Ord> Recent<T> {
    fn insert(&mut self, member: T) {
        if self.0[0].insert(member) && self.0[0].len() == REMEMBERED {
            self.0[1] = std::mem::take(&mut self.0[0]);
        }
    }

    fn remove(&mut self, member: &T) -> bool {
        self.0[0].remove(member) | self.0[1].remove(member)
    }
}

#[derive(Default)]
pub(super) struct SyncedFiles {
    /// The files that have had no new name since they were synced.
    unpublished: Recent<InodeId>,
    /// The others, by the process that gave them that name.
    published: Recent<(ProcessId, InodeId)>,
}

impl Primary {
    /// Notes a call that is being executed, if it is an fsync or a synchronous write.
    pub(super) fn note_synced<J, S: SharedArea>(&mut self, job: &Job, env: &Env<'_, J, S>) {
        let (inode, process) = (job.request.inode, job.request.caller.process);
        if job.node != env.shared.config.node
            || !matches!(job.request.op, Op::Sync | Op::Write(Write { sync: true, .. }))
        {
            return;
        }
        self.synced.unpublished.insert(inode);
        let own = (process, InodeId(0))..=(process, InodeId(u64::MAX));
        for published in &mut self.synced.published.0 {
            if published.range(own.clone()).next().is_some()
                && matches!(self.fs.inode(env.area, inode), Ok(Some(it)) if it.kind == Kind::Directory)
            {
                published.extract_if(own.clone(), |_| true).for_each(drop);
            }
        }
    }

    /// Whether a change that is about to be made gives a synced file a new path. The rename of a directory
    /// may always do so, and is how OpenSMTPD adds a message to its queue.
    pub(super) fn publishes<J, S>(&mut self, job: &Job, edit: &Edit, env: &Env<'_, J, S>) -> bool {
        if job.node != env.shared.config.node
            || !matches!(job.request.op, Op::Link { .. } | Op::Rename { .. })
        {
            return false;
        }
        let mut publishes = self.history.len() > 1 && env.shared.now < self.promoted + UNCERTAIN;
        let is_locked_step = matches!(job.request.op, Op::Rename { to_dir, .. } if to_dir == job.request.inode)
            && self.locks.holds_any(job);
        for change in &edit.changes {
            let Change::PutEntry { entry, .. } = change else { continue };
            let SyncedFiles { unpublished, published } = &mut self.synced;
            let key = (job.request.caller.process, entry.inode);
            let is_under_way = is_locked_step
                && env.handles.is_open(FileId { volume: self.volume, inode: entry.inode });
            if !is_under_way && (unpublished.remove(&entry.inode) | published.remove(&key)) {
                published.insert(key);
                publishes = true;
            }
            publishes |= entry.kind == Kind::Directory;
        }
        publishes
    }
}
