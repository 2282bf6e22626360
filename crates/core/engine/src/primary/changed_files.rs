//! Keeps the stream's [summary of changed files](crate::changed_files) (R10).
//!
//! Invariant: if a record changes a file on which a session's node has a callback, then every later prefix of the
//! stream includes the file in the summary, unless the node has acknowledged the change or the session has ended.
//!
//! So a file is added by the very record that changes it. Until every inherited session has resumed its
//! callbacks, this primary cannot tell which files have any: it adds each that it changes, and removes none. That
//! is why the summary holds through any number of takeovers.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{Edit, Instant, Journal, NodeId, Undecodable};

use super::{Env, Job, Primary};
use crate::changed_files::ChangedFiles;

/// How often files are removed. One that keeps changing stays, and so costs its records nothing.
const CLEAR_EVERY: Duration = Duration::from_secs(2);

pub(super) struct Summary {
    /// What the stream says.
    pub recorded: ChangedFiles,
    /// The files that have been added since the last removal, or would have been.
    recent: ChangedFiles,
    clear_at: Instant,
    /// The nodes whose inherited sessions have yet to resume their callbacks.
    pub unresumed: BTreeSet<NodeId>,
}

impl Summary {
    pub fn new(now: Instant) -> Self {
        let (recorded, recent) = (ChangedFiles::ALL, ChangedFiles::NONE);
        Self { recorded, recent, clear_at: now + CLEAR_EVERY, unresumed: BTreeSet::new() }
    }

    pub fn restore(&mut self, word: u8, entry: &[u8]) -> Result<(), Undecodable> {
        if is_planted(Bug::IgnoreChangedFiles) {
            return self.recorded.restore(word, &[0]);
        }
        self.recorded.restore(word, entry)
    }
}

impl Primary {
    /// Has a call's record add its file, if some kernel may have to be told. This does not depend on the
    /// cluster version, of which an earlier primary may have known more.
    pub(super) fn note_changed_file(&mut self, job: &Job, edit: &mut Edit) {
        let may_be_cached = !self.summary.unresumed.is_empty() && job.request.op.outdates_kernel();
        if (may_be_cached && !is_planted(Bug::ForgetUnresumed)) || self.needs_invalidation(job) {
            let mut with_file = self.summary.recorded;
            with_file.insert(job.request.inode);
            edit.changes.extend(self.summary.recorded.replace(with_file));
            self.summary.recent.insert(job.request.inode);
        }
    }

    /// Removes the files that have not changed lately, and that every kernel has been told of.
    pub(super) fn clear_changed_files<J: Journal, S>(&mut self, env: &mut Env<'_, J, S>) {
        if env.shared.now < self.summary.clear_at {
            return;
        }
        self.summary.clear_at = env.shared.now + CLEAR_EVERY;
        let mut kept = std::mem::replace(&mut self.summary.recent, ChangedFiles::NONE);
        let may_clear = self.summary.unresumed.is_empty() && self.has_unwanted_room(0, env);
        if may_clear && let Some(busy) = self.callbacks.unacknowledged() {
            for &inode in busy {
                kept.insert(inode);
            }
            let changes = self.summary.recorded.replace(kept);
            if !changes.is_empty() {
                self.append(Edit::of(changes), None, env);
            }
        }
    }
}
