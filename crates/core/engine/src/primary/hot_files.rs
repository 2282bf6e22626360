//! Throttles a file that many processes write at once, so that it does not delay the mail in other
//! files.
//!
//! Hundreds of processes that append at full speed saturate the engine, and each commit then
//! releases a thundering herd that every other call must wait behind. So while other files are
//! being written, only [`SHARE`] of a contended file's writers are admitted per commit, and the
//! rest wait here in order. If no other file is being written, the file is not throttled.
//!
//! A write is held only while its process is waiting for it, so holding it reorders nothing (R2).
//! If the process is killed, its write still goes before the unlock that its death causes.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use emberfs_types::{InodeId, Instant, Journal, Op, ProcessId, SharedArea};
use rustc_hash::FxHashMap;

use super::{Env, Job, Primary};
use crate::Shared;

/// How many processes may write one file for each commit.
const SHARE: usize = 5;

/// A write that has waited this long goes with the next commit. On slow disks, the last write of a
/// long queue would otherwise miss its deadline.
const HOLD_MAX: Duration = Duration::from_millis(500);

/// How long a file counts as contended, or other mail as active, after the last write that showed
/// it.
const ACTIVE_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct HotFiles {
    /// For each file that has been written again since the last commit: its last writer, and how
    /// often the writer has changed.
    writers: FxHashMap<InodeId, (ProcessId, usize)>,
    /// The contended files, each with the time when it was last contended, and its waiting writes.
    /// The sessions' limits on outstanding calls bound these queues.
    queues: BTreeMap<InodeId, (Instant, VecDeque<Job>)>,
}

impl HotFiles {
    pub fn remove(&mut self, inode: InodeId, is_it: impl Fn(&Job) -> bool) -> bool {
        let Some((_, queue)) = self.queues.get_mut(&inode) else { return false };
        queue.iter().position(is_it).and_then(|at| queue.remove(at)).is_some()
    }

    pub fn remove_all(&mut self, is_it: impl Fn(&Job) -> bool) {
        self.queues.values_mut().for_each(|(_, queue)| queue.retain(|job| !is_it(job)));
    }

    /// Counts a write against its file's share, and says whether that is used up.
    fn count(&mut self, job: &Job) -> bool {
        let (last, count) = self.writers.entry(job.request.inode).or_default();
        *count += usize::from(std::mem::replace(last, job.request.caller.process) != *last);
        *count > SHARE
    }

    fn is_overdue(&self, inode: InodeId, now: Instant) -> bool {
        let first = self.queues.get(&inode).and_then(|(_, queue)| queue.front());
        first.is_some_and(|job| now - job.arrived >= HOLD_MAX)
    }
}

impl Primary {
    /// Returns a new call, unless it must wait in a contended file's queue.
    pub(super) fn throttle_hot_file<J: Journal, S: SharedArea>(
        &mut self,
        job: Job,
        env: &mut Env<'_, J, S>,
    ) -> Option<Job> {
        let (inode, now) = (job.request.inode, env.shared.now);
        if !matches!(job.request.op, Op::Write(_)) {
            if matches!(job.request.op, Op::Lock { .. }) {
                while self.admit_next(inode, env) {}
            }
            return Some(job);
        }
        if self.fs.last_change(inode) <= self.commits.committed()
            && !self.hot_files.queues.contains_key(&inode)
        {
            env.shared.mail_until = now + ACTIVE_FOR;
            return Some(job);
        }
        if job.request.returned || !self.hot_files.count(&job) {
            return Some(job);
        }
        let is_throttling = self.is_throttling(env.shared);
        let (contended_at, queue) = self.hot_files.queues.entry(inode).or_default();
        *contended_at = now;
        if queue.is_empty() && !is_throttling {
            return Some(job);
        }
        queue.push_back(job);
        None
    }

    /// Admits each contended file's share of the next commit.
    pub(super) fn admit_hot_files<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let now = env.shared.now;
        self.hot_files.writers.clear();
        self.hot_files.queues.retain(|_, (contended_at, queue)| {
            !queue.is_empty() || now - *contended_at < ACTIVE_FOR
        });
        for inode in self.hot_files.queues.keys().copied().collect::<Vec<_>>() {
            let mut count = 0;
            while (count < SHARE
                || self.hot_files.is_overdue(inode, now)
                || !self.is_throttling(env.shared))
                && self.admit_next(inode, env)
            {
                count += 1;
            }
            self.hot_files.writers.insert(inode, (ProcessId::default(), count));
        }
    }

    /// Whether contended files are throttled now. They are not unless a commit is pending, because
    /// only a commit releases the held writes.
    fn is_throttling(&self, shared: &Shared) -> bool {
        shared.now < shared.mail_until && self.commits.committed() < self.commits.last()
    }

    /// Executes the first write that waits for a file, and says whether there was one.
    fn admit_next<J: Journal, S: SharedArea>(
        &mut self,
        inode: InodeId,
        env: &mut Env<'_, J, S>,
    ) -> bool {
        let first = self.hot_files.queues.get_mut(&inode).and_then(|(_, queue)| queue.pop_front());
        let Some(job) = first else { return false };
        if self.session_mut(job.node, job.session).is_some() {
            self.start(job, env);
        }
        true
    }
}
