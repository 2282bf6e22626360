//! Finds a *straggler*, a node that is starved of processor time or far from its peers, and moves its
//! volumes away (R19).
//!
//! A straggler keeps its leases, and cannot judge itself: while it runs, its peers answer it at once.
//! So each node times the answers to its heartbeats. One late link does not show which end is at fault,
//! but a volume's three copies do. A node *complains* to a peer that has been late for some seconds, and
//! names the other copies that were prompt meanwhile. A copy is a straggler if both others complain and
//! name each other. When the whole cluster is overloaded nobody is prompt, and so nothing moves.
//!
//! A node may look well once it leads nothing, so its peers put it on [probation](crate::probation).
//! Nothing here affects safety.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_types::{HEARTBEAT_INTERVAL, Instant, NodeId};

use crate::commit::primary::Leading;
use crate::commit::ship::Peer;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::message::Body;
use crate::term::Role;

/// The round trip from which an answer is late, unless the node's settings say otherwise. An answer is
/// prompt if it takes less than half of that.
pub const STRAGGLER_LIMIT: Duration = Duration::from_millis(40);

/// Answers are judged in periods of at least this long, and this many. A period goes by when they arrive,
/// so all that a pause has held up falls into one.
const PERIOD: Duration = Duration::from_secs(1);
const ANSWERS_MIN: u32 = 5;

/// A period is as bad as the worst answers that make up one part in this many.
const WORST_SHARE: u32 = 4;

/// How long a finding holds. It outlasts a period or two that look better.
const HOLD: Duration = Duration::from_secs(3);

/// A turn that begins this late has overslept.
const OVERSLEEP: Duration = Duration::from_millis(10);

/// An interval at which ten heartbeats meet every part of a quota's usual period.
const SWEEPING_INTERVAL: Duration = Duration::from_millis(90);

/// Keeps a straggler from hiding between heartbeats.
///
/// A processor quota stops a node for the same part of every 100 ms, and its peers' heartbeats may always
/// miss that part. So a node that keeps oversleeping says so, and they beat at another interval for a while.
#[derive(Default)]
pub(crate) struct Sweep {
    /// When the next turn is due.
    pub due: Option<Instant>,
    overslept: Option<Instant>,
    tell_at: Instant,
    until: Instant,
}

impl Sweep {
    /// Takes the start of a turn. Returns whether to tell the peers that this node oversleeps.
    pub fn begin_turn(&mut self, now: Instant) -> bool {
        let must_tell = self.due.is_some_and(|due| now - due >= OVERSLEEP)
            && self.overslept.replace(now).is_some_and(|last| now - last < PERIOD)
            && now >= self.tell_at;
        if must_tell {
            self.tell_at = now + PERIOD;
        }
        must_tell
    }

    /// Has the heartbeats sweep for a while.
    pub fn extend(&mut self, now: Instant) {
        self.until = now + HOLD;
    }

    pub fn heartbeat_interval(&self, now: Instant) -> Duration {
        if now < self.until { SWEEPING_INTERVAL } else { HEARTBEAT_INTERVAL }
    }
}

/// How promptly one incarnation of a peer answers, and what it says of this node.
#[derive(Default)]
pub(crate) struct Promptness {
    period: Period,
    /// When the last heartbeat was sent whose answer has been counted.
    sampled: Instant,
    late: Periods,
    prompt: Periods,
    late_until: Instant,
    /// The witnesses in the peer's last complaint, and until when that holds.
    witnesses: Vec<NodeId>,
    complains_until: Instant,
}

#[derive(Default)]
struct Period {
    began: Instant,
    answers: u32,
    late: u32,
    not_prompt: u32,
}

/// Which of the last five periods have had some quality, one bit for each.
#[derive(Default)]
struct Periods(u8);

impl Periods {
    fn push(&mut self, has_it: bool) {
        self.0 = (self.0 << 1 | u8::from(has_it)) & 0b1_1111;
    }

    /// One odd period is overlooked, or a little noise would put a handover off for seconds.
    const fn mostly(&self) -> bool {
        self.0.count_ones() >= 4
    }
}

impl Promptness {
    /// Takes the answer to a heartbeat that was sent at `asked`. Returns whether to complain.
    pub fn handle_answer(&mut self, now: Instant, asked: Instant, limit: Duration) -> bool {
        // Extra heartbeats follow one another's answers, so most are sent while the peer is quick.
        if (self.sampled..self.sampled + HEARTBEAT_INTERVAL / 2).contains(&asked) {
            return false;
        }
        self.sampled = asked;
        let mut must_complain = false;
        if now - self.period.began >= PERIOD && self.period.answers >= ANSWERS_MIN {
            let ended =
                std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
            let is_common = |count| count * WORST_SHARE >= ended.answers;
            self.late.push(is_common(ended.late));
            self.prompt.push(!is_common(ended.not_prompt));
            must_complain = is_common(ended.late) && self.late.mostly();
        }
        self.period.answers += 1;
        self.period.late += u32::from(now - asked >= limit);
        self.period.not_prompt += u32::from(now - asked >= limit / 2);
        if must_complain {
            self.late_until = now + HOLD;
        }
        must_complain
    }

    pub fn handle_complaint(&mut self, now: Instant, witnesses: Vec<NodeId>) {
        (self.witnesses, self.complains_until) = (witnesses, now + HOLD);
    }

    /// Whether the peer has lately found this node late.
    pub fn complains(&self, now: Instant) -> bool {
        now < self.complains_until
    }
}

impl Cx<'_> {
    fn promptness_of(&self, node: NodeId) -> Option<&Promptness> {
        self.links.get(&node).filter(|link| link.is_live(self.now)).map(|link| &link.promptness)
    }

    fn is_prompt(&self, node: NodeId) -> bool {
        self.promptness_of(node).is_some_and(|it| it.prompt.mostly())
    }

    fn is_late(&self, node: NodeId) -> bool {
        self.promptness_of(node).is_some_and(|it| self.now < it.late_until)
    }

    /// Whether these two find this node late, and each other prompt.
    fn is_outpaced_by(&self, one: NodeId, other: NodeId) -> bool {
        let names = |node, witness| {
            let said = self.links.get(&node).map(|link| &link.promptness);
            said.is_some_and(|it| it.complains(self.now) && it.witnesses.contains(&witness))
        };
        names(one, other) && names(other, one)
    }

    /// Tells `node` that it is late, if another copy of one of its volumes is prompt.
    pub fn complain<'a>(&mut self, node: NodeId, copies: impl Iterator<Item = &'a VolumeCopy>) {
        let (me, mut witnesses) = (self.config.node, BTreeSet::new());
        let mut needs_probation = self.is_on_probation(node);
        for copy in copies.filter(|it| it.is_member(self) && it.others(me).any(|it| it == node)) {
            let is_led = matches!(copy.term.role(), Role::Following(it) if it.primary == node);
            for witness in copy.others(me).filter(|&it| self.is_prompt(it)) {
                witnesses.insert(witness);
                needs_probation |= is_led;
            }
        }
        if witnesses.is_empty() {
            return;
        }
        if needs_probation {
            self.put_on_probation(node);
        }
        self.send_body(node, Body::Complaint(witnesses.into_iter().collect()));
    }
}

impl VolumeCopy {
    /// Whether two other copies find this one late, and each other prompt.
    pub fn is_straggler(&self, cx: &Cx<'_>) -> bool {
        let others = || self.others(cx.config.node);
        others().any(|one| others().any(|other| cx.is_outpaced_by(one, other)))
    }
}

impl Leading {
    /// Whether a replica is late, although another is prompt.
    pub fn straggles(&self, cx: &Cx<'_>, replica: &Peer) -> bool {
        cx.is_late(replica.node) && self.peers.iter().any(|it| cx.is_prompt(it.node))
    }

    /// Whether a replica would be a poor choice of primary, because it straggles or has done so.
    pub fn is_shunned(&self, cx: &Cx<'_>, replica: &Peer) -> bool {
        cx.is_on_probation(replica.node) || self.straggles(cx, replica)
    }

    /// Whether the volume should move, because this node straggles and a majority can do without it.
    pub fn should_leave_straggler(&self, cx: &Cx<'_>) -> bool {
        let voters = || self.peers.iter().filter(|it| !self.is_learner(it.node));
        let is_better = |peer: &Peer| {
            peer.is_sound(cx) && voters().any(|other| cx.is_outpaced_by(peer.node, other.node))
        };
        voters().any(|it| is_better(it) && !self.is_thin(it.node) && !self.is_shunned(cx, it))
            && self.has_majority(false, is_better)
            && !self.is_sheltered(cx.now)
    }
}
