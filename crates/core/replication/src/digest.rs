//! Decides when to digest committed records into the shared area, and when to checkpoint it (R4).
//!
//! Every copy digests promptly, so that a new primary has only a short tail to replay. A checkpoint
//! makes the digested state durable. Checkpoints cost more and are needed only to free journal
//! space, so they are less frequent.

use std::time::Duration;

use emberfs_types::{Index, Instant, Position, ResumePoint, Staged, StoreJob, StoredCopy};

use crate::commit::backpressure::FILL_EASY;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::{NodeTotals, Notice};

/// Records are digested when they weigh this much, or else at the clock's next multiple of the interval.
/// So all of a node's quiet volumes share one wake-up of the digest thread.
const DIGEST_WEIGHT: u64 = 4 << 20;
const DIGEST_INTERVAL: Duration = Duration::from_millis(50);

/// A node that has digested nothing for this long takes a checkpoint, to shorten its next start.
const IDLE: Duration = Duration::from_secs(3);

/// How much history is freed at a time, and how often at least. A copy that has caught up leaves a
/// journal's worth of it, which takes tens of milliseconds to free.
const FORGET_WEIGHT: u64 = 1 << 20;
const FORGET_PAUSE: Duration = Duration::from_millis(1);

/// The progress of a copy's digestion.
pub(crate) struct Area {
    /// The last index handed to the shared area, the last that it has applied, and the last that is
    /// durable in it.
    pub offered: Index,
    pub digested: Index,
    pub durable: Index,
    /// As in [`StoredCopy`], once the jobs that have been handed out are done.
    pub incomplete: Option<Index>,
    pub staged: Option<Staged>,
    /// As in [`StoredCopy`], by the latest import that has ended.
    pub horizon: Index,
    /// As in [`StoredCopy`], by the latest report. The staged part is kept for as long as this is set.
    pub resume: Option<ResumePoint>,
    /// This copy's share of the history that the node keeps in memory.
    pub history: u64,
    /// When the committed records that have not been offered are to be digested.
    due: Option<Instant>,
    /// When the first record of the running digest arrived, which is its place in the node's budget.
    queued: Option<Instant>,
}

impl Area {
    pub fn new(stored: StoredCopy) -> Self {
        let StoredCopy { digested: Position { index, .. }, incomplete, staged, resume, .. } =
            stored;
        Self {
            offered: index,
            digested: index,
            durable: index,
            incomplete,
            staged,
            horizon: stored.horizon,
            resume,
            history: 0,
            due: None,
            queued: None,
        }
    }

    pub fn is_readable(&self) -> bool {
        self.incomplete.is_none() && self.staged != Some(Staged::Whole)
    }

    pub fn is_digesting(&self) -> bool {
        self.offered > self.digested
    }
}

impl VolumeCopy {
    /// Frees some records that no copy needs, and starts a digest if one is due. Returns when to
    /// call it again.
    pub fn digest(&mut self, cx: &mut Cx<'_>) -> Instant {
        self.count_undigested(cx);
        self.forget_history(cx, self.everywhere, FORGET_WEIGHT);
        let has_more = self.area.history > 0 && self.log.base().index < self.everywhere;
        self.start_digest(cx).min(if has_more { cx.now + FORGET_PAUSE } else { Instant::NEVER })
    }

    fn start_digest(&mut self, cx: &mut Cx<'_>) -> Instant {
        if self.area.is_digesting() || self.imports.is_active() || !self.area.is_readable() {
            return Instant::NEVER;
        }
        let after = self.area.offered;
        let limit = self.repairs.digest_limit(after);
        let through = limit.map_or(self.committed.get(), |limit| limit.min(self.committed.get()));
        let enough = DIGEST_WEIGHT.min(cx.config.log_bytes as u64 / 16).max(1);
        let weight = self.log.weight(after, through);
        self.area.offered =
            if let Some(end) = self.bypass().filter(|_| limit.is_none() && weight < 2 * enough) {
                end
            } else if through > after {
                let arrived = self.log.arrival(after.next()).expect("undigested records are held");
                let next = Instant(cx.now.0.next_multiple_of(DIGEST_INTERVAL.as_nanos() as u64));
                let due = *self.area.due.get_or_insert(next.min(arrived + 2 * DIGEST_INTERVAL));
                if cx.now < due && weight < enough && limit.is_none() {
                    return due;
                }
                let through = self.log.boundary_at_or_before(through);
                if through <= after {
                    return Instant::NEVER;
                }
                let share = cx.totals.digest_budget().begin(self.volume, arrived, 2 * enough);
                self.area.queued = Some(arrived);
                let count = self.log.batch(after, through, share).count();
                self.log.boundary_at_or_after(Index(after.0 + count as u64))
            } else {
                return Instant::NEVER;
            };
        let records = self.log.batch(after, self.area.offered, u64::MAX).collect();
        (self.area.resume, self.area.due) = (None, None);
        cx.checkpoints.jobs.begin(cx.now);
        cx.store(match self.change_log_start(cx) {
            Some(behind) => StoreJob::DigestAhead(self.volume, records, behind),
            None => StoreJob::Digest(self.volume, records),
        });
        Instant::NEVER
    }

    /// The record after which another copy may need the change log (R14, R18). A damaged copy keeps
    /// the log for a replica that has been replaced, too. A disk that is low on space keeps none.
    /// The shared area bounds the log.
    fn change_log_start(&self, cx: &Cx<'_>) -> Option<Index> {
        let start = if self.repairs.is_needed() { Index(0) } else { self.everywhere };
        (!cx.disk.is_space_low()).then_some(start)
    }

    pub fn handle_digested(&mut self, cx: &mut Cx<'_>, index: Index) {
        cx.checkpoints.jobs.end(cx.now);
        if let Some(arrived) = self.area.queued.take() {
            cx.totals.digest_budget().end(self.volume, arrived);
        }
        cx.totals.note_digest(cx.now, self.log.weight(self.area.digested, index));
        self.area.digested = index;
        if self.serving().is_some() {
            cx.notify(Notice::Digested { volume: self.volume, index });
        }
    }

    /// Drops digested records up to `through` from memory, up to a total weight of `limit`.
    pub fn forget_history(&mut self, cx: &mut Cx<'_>, through: Index, limit: u64) {
        let done = self.area.digested.min(self.log.written()).min(self.committed.get());
        self.log.forget(through.min(done), limit);
        let history = self.log.weight(Index(0), done);
        cx.history = cx.history - self.area.history + history;
        cx.totals.replace_history(self.area.history, history);
        self.area.history = history;
    }
}

/// A shard's part in the node's checkpoints. One shard asks for each, and it covers the volumes of all.
#[derive(Default)]
pub(crate) struct Checkpoints {
    /// Whether the running checkpoint is this shard's.
    is_running: bool,
    /// [`NodeTotals::checkpointed`] when a checkpoint last ended.
    checkpointed: u64,
    /// Digests and checkpoints.
    pub jobs: Jobs,
}

impl Checkpoints {
    /// Returns the weight that has become durable, in all shards.
    pub fn handle_checkpointed(&mut self, now: Instant, totals: &NodeTotals) -> u64 {
        if std::mem::take(&mut self.is_running) {
            totals.end_checkpoint();
            self.jobs.end(now);
        }
        let before = std::mem::replace(&mut self.checkpointed, totals.checkpointed());
        self.checkpointed - before
    }

    /// How long the running checkpoint or the next digest has been awaited, if there is either.
    pub fn longest_wait(&self, now: Instant, totals: &NodeTotals) -> Option<Duration> {
        let checkpoint = totals.checkpoint_began().map(|began| now - began);
        checkpoint.max((self.jobs.count > 0).then(|| self.jobs.silence(now)))
    }
}

/// Jobs of one kind that have not been reported, and when the shared area last showed progress.
#[derive(Default)]
pub(crate) struct Jobs {
    count: usize,
    progressed: Instant,
}

impl Jobs {
    pub fn begin(&mut self, now: Instant) {
        if self.count == 0 {
            self.progressed = now;
        }
        self.count += 1;
    }

    pub fn end(&mut self, now: Instant) {
        self.count -= 1;
        self.progressed = now;
    }

    /// How long there has been work and none has been finished.
    pub fn silence(&self, now: Instant) -> Duration {
        if self.count == 0 { Duration::ZERO } else { now - self.progressed }
    }
}

/// Starts a checkpoint if one is due. Returns when the next will be.
pub(crate) fn checkpoint(cx: &mut Cx<'_>) -> Instant {
    let Some((releasable, last_digest)) = cx.totals.releasable() else { return Instant::NEVER };
    // Once writers are being slowed, any room at all is worth having.
    let is_due = releasable >= cx.config.log_bytes as u64 / 4
        || cx.journal.fill() >= FILL_EASY
        || cx.now >= last_digest + IDLE;
    if !is_due {
        return last_digest + IDLE;
    }
    begin_checkpoint(cx);
    Instant::NEVER
}

/// Starts a checkpoint, unless one is running.
pub(crate) fn begin_checkpoint(cx: &mut Cx<'_>) {
    if cx.totals.begin_checkpoint(cx.now) {
        cx.checkpoints.is_running = true;
        cx.checkpoints.jobs.begin(cx.now);
        cx.store(StoreJob::Checkpoint);
    }
}
