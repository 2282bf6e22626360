//! The calls that the primary cannot execute yet. They wait for a lease recall, for journal space
//! or for a disk read, and are planned again in order of arrival whenever one of those ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use emberfs_types::{
    EioCause, InodeId, Instant, Journal, NodeId, Op, SessionId, SharedArea, TIMING,
};

use super::queues::Queue;
use super::{Env, Job, Primary};
use crate::message::{Dedup, Opening, RequestId, Response, ToSession};

/// How often a read that has met a damaged block is tried, if no repair ends meanwhile. Each try
/// loads all its data, so trying at every tick would take the processor that the repair needs.
const RETRY_DAMAGED: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Parked {
    jobs: Vec<Job>,
    /// The reads among them that wait for a repair, and when each is next tried.
    damaged: BTreeMap<(SessionId, RequestId), Instant>,
    /// Each node's last request for a session, if the journal had no space for it.
    openings: BTreeMap<NodeId, Opening>,
    /// Since when the journal has been full, and has made no progress. A change's timeout counts from then,
    /// because the kernel passes on a file's appends one at a time and their waits must not add up (R11).
    full_since: Option<Instant>,
}

impl Parked {
    pub const fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn jobs(&self) -> impl Iterator<Item = &Job> {
        self.jobs.iter()
    }

    /// Starts the time afresh for the calls in the queues that have moved, and names them.
    pub fn excuse(
        &mut self,
        now: Instant,
        has_moved: impl Fn(Queue) -> bool,
    ) -> impl Iterator<Item = ((NodeId, SessionId), RequestId)> {
        self.full_since = self.full_since.map(|it| if has_moved(Queue::Room) { now } else { it });
        self.jobs.iter_mut().filter(move |job| job.queue.is_some_and(&has_moved)).map(move |job| {
            job.excused = now;
            ((job.node, job.session), job.request.request_id)
        })
    }

    /// Whether a large write waits for room. During a pass, only those ahead count.
    pub fn has_large_write_queued(&self) -> bool {
        self.jobs.iter().any(|job| job.queue == Some(Queue::Room) && job.is_large_write())
    }

    pub fn push_opening(&mut self, node: NodeId, request: Opening) {
        self.openings.insert(node, request);
    }

    pub fn await_repair(&mut self, job: &Job, now: Instant) {
        self.damaged.insert((job.session, job.request.request_id), now + RETRY_DAMAGED);
    }

    /// Notes that the journal has just taken a record.
    pub const fn note_space(&mut self) {
        self.full_since = None;
    }

    pub fn remove(&mut self, is_it: impl Fn(&Job) -> bool) -> bool {
        self.jobs.extract_if(.., |job| is_it(job)).next().is_some()
    }

    pub fn end_session(&mut self, session: SessionId) {
        self.jobs.retain(|job| job.session != session);
    }
}

impl Primary {
    pub(super) fn start<J: Journal, S: SharedArea>(&mut self, job: Job, env: &mut Env<'_, J, S>) {
        let unblocks = job.request.dedup == Dedup::Leased && !self.parked.jobs.is_empty();
        match self.execute(job, env) {
            Some(job) => {
                self.parked.jobs.push(job);
                self.send_recalls(env.shared);
                env.shared.wake_soon();
            }
            None if unblocks => self.retry_parked(env),
            None => {}
        }
    }

    pub fn retry_parked<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let is_full = !self.can_append(0, env);
        self.parked.full_since = is_full.then(|| self.parked.full_since.unwrap_or(env.shared.now));
        self.parked.damaged.retain(|_, retry_at| env.shared.now < *retry_at);
        while self.pass_over_parked(env) {}
        if !self.adoption.awaits_fetch {
            self.fs.forget_fetched(!self.parked.jobs.is_empty());
        }
        self.send_recalls(env.shared);
    }

    /// Starts the time afresh for the reads of files that a busy slow disk has yet to come to.
    pub fn prolong_queued_reads(&mut self, files: &BTreeSet<InodeId>, shared: &mut crate::Shared) {
        let mut reads = BTreeMap::<_, Vec<_>>::new();
        for Job { node, session, request, excused, .. } in &mut self.parked.jobs {
            if matches!(request.op, Op::Read { .. }) && files.contains(&request.inode) {
                *excused = shared.now;
                reads.entry((*node, *session)).or_default().push(request.request_id);
            }
        }
        for ((node, session), reads) in reads {
            self.respond(node, Response::In(session, ToSession::Queued(reads)), shared);
        }
    }

    pub fn handle_repaired(&mut self) {
        self.parked.damaged.clear();
    }

    /// Whether a job that cannot be done may be answered with an error.
    pub(super) fn may_fail(&self, job: &Job) -> bool {
        job.request.dedup != Dedup::Leased && !self.may_be_recorded_as_next_holder(job)
    }

    /// Retries the parked calls in order of arrival. Returns whether to make another pass, because
    /// a leased write was applied that earlier calls were waiting for.
    fn pass_over_parked<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) -> bool {
        let shortage = env.shared.shortages.remove(&self.volume);
        for (node, opening) in std::mem::take(&mut self.parked.openings) {
            self.open(node, opening, env);
        }
        let (mut is_any_early, mut is_worth_repeating) = (false, false);
        for job in std::mem::take(&mut self.parked.jobs) {
            let Some(session) = self.session_mut(job.node, job.session) else { continue };
            is_any_early |= job.request.after > session.leased;
            let is_leased = job.request.dedup == Dedup::Leased;
            let is_logged = job.request.returned && !is_leased;
            let wanted_room = job.queue == Some(Queue::Room);
            let awaits_repair =
                self.parked.damaged.contains_key(&(job.session, job.request.request_id));
            let Some(job) = (if awaits_repair { Some(job) } else { self.execute(job, env) }) else {
                // The writer's route sends its next logged write only now, and that write is older
                // than most parked calls, so the volume keeps its place in the queue for space.
                env.shared
                    .shortages
                    .extend(shortage.filter(|_| is_logged).map(|it| (self.volume, it)));
                is_worth_repeating |= is_leased && is_any_early;
                if wanted_room {
                    self.queues.served = env.shared.now;
                }
                continue;
            };
            let full_since = self.parked.full_since.filter(|_| job.request.op.mutates());
            let since = full_since.map_or(job.excused, |since| since.min(job.excused));
            let is_late = env.shared.now - since >= TIMING.parked_max()
                || self.has_waited_too_long(&job, env);
            if is_late && self.may_fail(&job) {
                self.fail(&job, EioCause::Blocked, env);
            } else {
                self.parked.jobs.push(job);
            }
        }
        is_worth_repeating
    }
}
