//! The daemon's record of what the kernel has cached of each open file. It decides what to
//! invalidate, and sends the commands to the [invalidator](super::invalidator).
//!
//! Invariants:
//! - `i_size` is raised only after the pages that were read at a smaller size are gone. The last of
//!   them is padded with zeros, which would otherwise pass for data.
//! - No cached page or size outlives the primary's promise to report the file's changes (R10).
//! - While a file's size may be [stale](lapses), no reply is sent after which the kernel would use it.

mod files;
mod invalidations;
mod lapses;
mod late_sizes;
mod open_files;
mod resizing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, VecDeque};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use emberfs_host::now;
use emberfs_types::{CallId, FileId, Instant, Invalidation, LeaseTerm, ShardId, VolumeId};
use rustc_hash::FxHashMap;

use super::invalidator::process::resume;
use super::late_replies::LateReplies;
use super::protocol::{Command, Connection, Report};
use crate::device::PendingReply;
use files::{Cached, Files};
use lapses::Restores;

/// How often closed files are forgotten, and deadlines extended.
const ROUND: Duration = Duration::from_millis(200);

/// How long an invalidation waits for a thread to take a [late reply](super::late_replies), and how often
/// that is looked at. Other machines' calls wait meanwhile.
const LATE_REPLY_MAX: Duration = Duration::from_millis(500);
const LATE_REPLY_POLL: Duration = Duration::from_micros(500);

/// Each report can bring the next, so without a limit the invalidator could keep an engine's thread for ever.
const REPORTS_PER_POLL: usize = 32;

#[derive(Debug, Default)]
pub struct Tracker {
    invalidator: Option<Connection>,
    /// The requests for locks whose callers the invalidator is inspecting, and then whether each may be
    /// counted from the end.
    pub inspected_locks: FxHashMap<u64, Option<bool>>,
    files: Files,
    /// By volume, until when the kernel may use its cache, as the invalidator has been told.
    deadlines: BTreeMap<VolumeId, Instant>,
    /// The shortest lease term among each shard's volumes. The rounds and the margins before a deadline shrink with it,
    /// since together they take over half of the longest term.
    lease_terms: [LeaseTerm; ShardId::COUNT],
    restores: Restores,
    /// The least and the greatest size in the replies since each file was last opened. Most of
    /// these files are not open, and have no record.
    reported_sizes: FxHashMap<FileId, (u64, u64)>,
    late_replies: LateReplies,
    /// The files whose first invalidation waits for such a reply, and since when.
    delayed: FxHashMap<FileId, Instant>,
    pub invalidated: VecDeque<Invalidation>,
    /// The library's appends whose new size the kernel now knows.
    pub raised: VecDeque<CallId>,
    /// The replies that have waited for their file's size for too long.
    pub expired: Vec<(FileId, PendingReply)>,
    /// Whether the invalidator may busy-poll while other machines are writing.
    pub may_poll: bool,
    /// Each shard makes its own rounds, over its own volumes.
    round_at: [Instant; ShardId::COUNT],
    /// By shard, whether a deadline must be extended before the next round.
    pub is_due: [bool; ShardId::COUNT],
}

/// The files whose changes the primaries report to one shard of this node.
pub trait CallbackView {
    /// The shard. The other methods know only of its volumes.
    fn shard(&self) -> ShardId;
    /// Whether changes to a file are reported.
    fn covers(&self, file: FileId) -> bool;
    /// Until when changes to a volume's files are sure to be reported.
    fn until(&self, volume: VolumeId) -> Instant;
    /// Whether a file has had no change and no refresh since well before its deadline passed at `lapse`.
    fn is_unaffected(&self, file: FileId, lapse: Instant) -> bool;
    /// How far ahead a renewal puts that time.
    fn lease_term(&self, volume: VolumeId) -> LeaseTerm;
    /// Whether the map shows that a volume does not exist. Unless it has answered `since` then, it shows only removals.
    fn lacks_volume(&self, _volume: VolumeId, _since: Instant) -> bool {
        false
    }
    /// Whether the node has a volume's entry in the map, even one that tells of its removal.
    fn knows_volume(&self, _volume: VolumeId) -> bool {
        true
    }
    /// The directory in which a volume has its name.
    fn above(&self, _volume: VolumeId) -> Option<FileId> {
        None
    }
}

impl Tracker {
    pub fn attach(&mut self, connection: Connection, inherited: Vec<(FileId, bool)>) {
        for (file, has_pages) in inherited {
            self.files.entry(file).cached =
                Some(Cached { has_pages, is_inherited: true, ..Cached::default() });
            self.deadlines.insert(file.volume, Instant::default());
        }
        self.invalidator = Some(connection);
        self.poll_invalidator();
    }

    pub fn descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.invalidator.as_ref().map(|invalidator| invalidator.stream.as_fd())
    }

    pub fn is_invalidator(&self, pid: u32) -> bool {
        self.invalidator.as_ref().is_some_and(|invalidator| invalidator.pid == pid)
    }

    /// Returns false if there is no invalidator.
    pub fn send(&mut self, command: Command) -> bool {
        let Some(invalidator) = &mut self.invalidator else { return false };
        invalidator.send(command);
        true
    }

    /// Handles a bounded number of reports. The descriptor stays readable if there are more.
    pub fn poll_invalidator(&mut self) {
        for _ in 0..REPORTS_PER_POLL {
            let Some(report) = self.invalidator.as_mut().and_then(Connection::next_report) else {
                return;
            };
            match report {
                Report::Restored(file, has_size) => self.handle_restored(file, has_size),
                Report::Invalidated(file) => self.handle_invalidated(file),
                Report::LockInspected { unique, may_be_from_end } => {
                    self.inspected_locks.entry(unique).and_modify(|it| *it = Some(may_be_from_end));
                }
                Report::Inherited(_)
                | Report::WantsThreads
                | Report::InUse(..)
                | Report::Gated
                | Report::Inspected { .. }
                | Report::Extended
                | Report::Spared(_) => {
                    panic!("the invalidator has sent {report:?} after its lists")
                }
            }
        }
    }

    /// Extends the deadlines and restores the sizes that have lapsed, those that are `awaited` first. Returns
    /// when it must next be called.
    pub fn tick(
        &mut self,
        now: Instant,
        awaited: &[FileId],
        callbacks: &impl CallbackView,
    ) -> Instant {
        let shard = callbacks.shard();
        let is_due = std::mem::take(&mut self.is_due[shard.index()]);
        if self.files.is_empty() && self.late_replies.is_empty() {
            return Instant::NEVER;
        }
        let is_round = now >= self.round_at[shard.index()];
        if is_round {
            self.round_at[shard.index()] = now + ROUND;
            self.run_round(callbacks);
        }
        self.tend_late_replies(shard, is_round, now);
        if is_due || is_round || !awaited.is_empty() {
            let mut deadlines = self.deadlines.clone();
            deadlines.retain(|&volume, _| ShardId::of(volume) == shard);
            let term =
                deadlines.keys().map(|&it| callbacks.lease_term(it)).min().unwrap_or_default();
            self.lease_terms[shard.index()] = term;
            self.round_at[shard.index()] =
                self.round_at[shard.index()].min(now + term.scale(ROUND));
            for (volume, old) in deadlines {
                let is_unaffected = |file| callbacks.is_unaffected(file, old);
                self.extend_deadline(volume, old, callbacks.until(volume), is_unaffected);
            }
            self.restore(awaited);
        }
        let is_delaying = self.delayed.keys().any(|file| ShardId::of(file.volume) == shard);
        self.round_at[shard.index()].min(if is_delaying {
            now + LATE_REPLY_POLL
        } else {
            Instant::NEVER
        })
    }

    fn run_round(&mut self, callbacks: &impl CallbackView) {
        self.invalidator.iter().for_each(|invalidator| resume(invalidator.pid));
        let (now, mut closed) = (now(), Vec::new());
        self.files.change_due(callbacks.shard(), |file, record| {
            for invalidation in &mut record.invalidations {
                self.expired.extend(invalidation.count_round(now).into_iter().map(|it| (file, it)));
            }
            closed.extend(record.cached.take_if(|_| !callbacks.covers(file)).map(|_| file));
            if record.cached.is_none() && record.open.is_none() {
                record.truncation.take_if(|it| it.is_old(now));
            }
        });
        for file in closed {
            self.restores.cancel(file);
            self.send(Command::Untrack(file));
        }
        self.deadlines.retain(|&volume, _| {
            ShardId::of(volume) != callbacks.shard()
                || self.files.cached_in(volume).next().is_some()
        });
    }
}
