//! Leaves the time that a call has spent in a moving queue out of its wait (R11).
//!
//! The primary names the calls in [its queues](crate::primary) whenever those have moved. A call's clock then
//! stands still, and is not set back. So all its waits for unreachable nodes still add up to one deadline,
//! and a call that has queued for long still has its time for a takeover.

use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Call, Instant, Op, TIMING};

use super::session::RENEW;
use super::{Pending, Route};
use crate::message::RequestId;
use crate::primary::queues::LONG_WAIT;

/// A request that the primary has just named is not sent again for this long.
const NOT_LOST_FOR: Duration = Duration::from_millis(500);

/// The span of time that ends with a queue's last move, and in which no node was silent.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Progress {
    from: Instant,
    pub until: Instant,
}

/// The part of one wait that does not count.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Excuse {
    pub total: Duration,
    until: Instant,
}

impl Excuse {
    pub const fn new(began: Instant) -> Self {
        Self { total: Duration::ZERO, until: began }
    }

    /// Adds what it did not have of that span, and returns how much that is.
    pub fn extend(&mut self, progress: Progress) -> Duration {
        let more = progress.until - progress.from.max(self.until);
        (self.total, self.until) = (self.total + more, self.until.max(progress.until));
        more
    }

    /// The same for a wait in several volumes, which is excused only while all of them make progress.
    pub fn extend_by_all(&mut self, all: impl Iterator<Item = Progress>) {
        let common = |one: Progress, other: Progress| Progress {
            from: one.from.max(other.from),
            until: one.until.min(other.until),
        };
        all.reduce(common).map(|it| self.extend(it));
    }
}

impl Pending {
    /// When it would have arrived, had it met no queue.
    pub(super) fn counted_from(&self) -> Instant {
        self.arrived + self.excuse.total
    }

    pub(super) fn excuse(&mut self, progress: Progress) {
        let more = self.excuse.extend(progress);
        self.behind = self.behind.map(|stall| stall.later_by(more));
        if self.deadline != Instant::NEVER {
            self.deadline = self.deadline + more;
        }
    }
}

impl Route {
    /// The last progress that the primary has reported.
    pub const fn progress(&self) -> Progress {
        self.progress
    }

    pub(super) fn progress_until(&self, now: Instant) -> Progress {
        // The primary's word can come just before the renewal that ends its silence, which was no queue.
        let span = if self.liveness.is_silent(now) { RENEW } else { TIMING.stuck_after() };
        let earliest = Instant(now.0.saturating_sub(span.as_nanos() as u64));
        Progress { from: earliest.max(self.liveness.silence_ended()), until: now }
    }

    /// Logged writes go one at a time, so the primary never sees their queue. One has just been made without a hitch.
    pub(super) fn excuse_followers_of(&mut self, write: &Call, now: Instant) {
        let progress = self.progress_until(now);
        for it in self.queued.iter_mut().filter(|it| it.is_behind_others) {
            let follows =
                it.call.caller.process == write.caller.process || it.call.file == write.file;
            if follows && now - it.arrived >= LONG_WAIT {
                it.excuse(progress);
                self.progress = progress;
            }
        }
    }

    /// Excuses these calls, and those that wait here behind others.
    pub(super) fn handle_queued(&mut self, requests: &[RequestId], now: Instant) {
        self.progress = self.progress_until(now);
        for request_id in requests {
            let Some(sent) = self.sent.get_mut(request_id) else { continue };
            (sent.at, sent.weight) = (now + NOT_LOST_FOR, 0);
            let it = &mut sent.pending;
            it.excuse(self.progress);
            // A slow disk may take longer for one read than a takeover has left.
            if matches!(it.call.op, Op::Read { .. }) {
                (it.arrived, it.excuse, it.behind) = (now, Excuse::new(now), None);
                it.deadline = now + CALL_DEADLINE;
            }
        }
        for (request, sent_at) in self.leased.with_send_times() {
            if requests.contains(&request.request_id) {
                *sent_at = now + NOT_LOST_FOR;
            }
        }
        if !requests.is_empty() {
            let followers = self.queued.iter_mut().filter(|it| it.is_behind_others);
            followers.for_each(|it| it.excuse(self.progress));
        }
    }
}
