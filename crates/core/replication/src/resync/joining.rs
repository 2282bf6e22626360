//! Lets the transfer to a new copy resume. Such a transfer takes hours, in which any node may restart.
//!
//! Only its primary knows of a replacement until the new copy is whole, and a handover or a takeover ends it.
//! So the new copy keeps what it has for a while, and tells all the members. The next primary's planner
//! then carries on with it. A primary that has three sound copies, and does not, tells it to give up.
//!
//! A thin copy tells nobody, and starts afresh. It is quickly made, and a planner would take its report for
//! that of a rebuild whose grace has already passed.
//!
//! Each copy writes packs of its own, so those that have arrived help only with the same source. The new
//! copy therefore stays with that source, whoever leads, and waits for it if it is away.

use std::time::Duration;

use emberfs_types::{Index, Instant, NodeId, StoredCopy};

use crate::Rebuild;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Topic;

/// How long an unfinished copy is kept after its last chunk. A server can reboot in that time.
const KEPT_FOR: Duration = Duration::from_mins(15);

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_TERM: Duration = REPORT_INTERVAL.saturating_mul(4);

/// A source is waited for as long as it has been sending, within these limits.
const SOURCE_WAIT_MIN: Duration = Duration::from_secs(1);
const SOURCE_WAIT_MAX: Duration = Duration::from_mins(10);

/// A source that has sent for this long without a break has recovered. It takes less to send any one pack.
const STEADY: Duration = Duration::from_mins(1);

/// What a copy that is not yet a member has received.
#[derive(Clone, Copy)]
pub(crate) struct Joining {
    began: Instant,
    last_chunk: Instant,
    bytes: u64,
    source: Option<NodeId>,
    /// When it first had to ask that source again.
    interrupted: Option<Instant>,
    report_at: Instant,
}

impl Joining {
    const fn new(now: Instant) -> Self {
        Self {
            began: now,
            last_chunk: now,
            bytes: 0,
            source: None,
            interrupted: None,
            report_at: now,
        }
    }

    pub fn recover(stored: StoredCopy, now: Instant) -> Option<Self> {
        stored.resume.map(|_| Self::new(now))
    }

    /// Notes a chunk of the import that began at `asked`.
    pub fn note_chunk(
        this: &mut Option<Self>,
        from: NodeId,
        bytes: usize,
        asked: Instant,
        now: Instant,
    ) {
        let this = this.get_or_insert(Self::new(now));
        this.interrupted.take_if(|_| this.source != Some(from) || now - asked >= STEADY);
        (this.source, this.last_chunk) = (Some(from), now);
        this.bytes += bytes as u64;
    }

    /// The only source to ask for packs, unless it has failed for too long.
    pub fn insist_on_source(&mut self, now: Instant) -> Option<NodeId> {
        let wait = (self.last_chunk - self.began).clamp(SOURCE_WAIT_MIN, SOURCE_WAIT_MAX);
        self.source.filter(|_| now < *self.interrupted.get_or_insert(now) + wait)
    }
}

/// A member's latest report from an unfinished copy.
#[derive(Clone, Copy)]
pub(crate) struct Unfinished {
    pub node: NodeId,
    pub progress: Rebuild,
    heard: Instant,
    /// When a report last found that the volume may need another copy.
    needed: Instant,
}

impl VolumeCopy {
    pub fn handle_unfinished(&mut self, cx: &mut Cx<'_>, node: NodeId, progress: Rebuild) {
        let is_content = self.serving().is_some_and(|it| {
            it.replacement.is_none() && it.peers.iter().all(|peer| peer.is_in_sync(cx))
        });
        let earlier = self.unfinished_copy(cx.now);
        let needed = earlier.filter(|_| is_content).map_or(cx.now, |it| it.needed);
        let report = Unfinished { node, progress, heard: cx.now, needed };
        // Of several, the one that is being filled counts, or else the one that has got furthest.
        let worth = |it: &Unfinished| {
            (self.serving().is_some_and(|own| own.is_learner(it.node)), it.progress.sent_bytes)
        };
        let better = earlier.filter(|it| it.node != node && worth(it) >= worth(&report));
        self.unfinished = Some(Unfinished { needed, ..better.unwrap_or(report) });
        // The planner of a drain has had time to carry on.
        if cx.now - needed >= REPORT_TERM {
            cx.send(node, self.volume, Topic::Unwanted);
        }
    }

    /// Tells the members of this copy, if it is unfinished. Returns when to call it again.
    pub fn report_if_joining(&mut self, cx: &mut Cx<'_>) -> Instant {
        if self.imports.joining.is_none() {
            return Instant::NEVER;
        }
        let is_over = self.is_member(cx)
            || self.members.current().is_removed()
            || self.has_diverged()
            || self.is_thin()
            || self.allowed_horizon() > Some(Index(0));
        let has_left = self.has_left(cx);
        self.imports.joining.take_if(|it| is_over || cx.now - it.last_chunk >= KEPT_FOR);
        let Some(joining) = &mut self.imports.joining else { return Instant::NEVER };
        // Waiting for a primary is not waiting for the source.
        joining.interrupted.take_if(|_| has_left);
        if cx.now < joining.report_at {
            return joining.report_at;
        }
        joining.report_at = cx.now + REPORT_INTERVAL;
        let progress = Rebuild { sent_bytes: joining.bytes, elapsed: cx.now - joining.began };
        for node in self.others(cx.config.node) {
            cx.links.entry(node).or_default();
            cx.send(node, self.volume, Topic::Unfinished(progress));
        }
        cx.now + REPORT_INTERVAL
    }

    /// Whether it keeps what it has staged although no primary is filling it. That puts off its erasure, so
    /// it must have nothing else, and least of all records in the journal.
    pub fn awaits_next_primary(&self) -> bool {
        self.imports.joining.is_some()
            && self.log.last().index == Index(0)
            && self.log.last_detached().is_none()
    }

    pub fn unfinished_copy(&self, now: Instant) -> Option<Unfinished> {
        let is_member = |node| self.members.current().copies.contains(&node);
        self.unfinished.filter(|it| now - it.heard < REPORT_TERM && !is_member(it.node))
    }
}
