//! Replacing one copy of a volume with another, while it is being served.
//!
//! The map alone says which nodes hold the copies, and a claim is a compare-and-swap of the same
//! entry. So a claimant always knows whose votes it needs, and a change of copies and a takeover
//! cannot cross. What the primary must ensure is that a takeover is safe on either side of its
//! swap, since it cannot know when that takes effect:
//!
//! 1. *Learning.* The newcomer follows like any replica, but counts for nothing.
//! 2. *Overlapping.* A commit, and the lease, need a majority of the old copies and a majority of
//!    the new. This lasts until the new ones have all that the old ones alone had vouched for.
//! 3. *Switching.* The primary swaps the map, and tries until it sees the new copies there. There
//!    is no going back, because a swap that seems to have failed may yet arrive.
//!
//! This trusts the map not to forget a change of copies. A primary puts that right as soon as it
//! sees it, but former copies that cannot reach the primary could take over in the meantime.

use std::time::Duration;

use emberfs_types::{Index, Instant, NodeId};

use crate::Refusal;
use crate::context::Cx;
use crate::copy::{Role, VolumeCopy};
use crate::handover::is_fit;
use crate::lead::Leading;
use crate::message::{Condition, Trust};
use crate::ship::Peer;

/// A newcomer that answers no heartbeat for this long is given up, unless it is too late for that.
const NEWCOMER_TIMEOUT: Duration = Duration::from_secs(4);

/// How often a replacement is looked at, when nothing else prompts it.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct Replacement {
    pub outgoing: NodeId,
    pub incoming: NodeId,
    /// Whether the newcomer is then to be handed the volume.
    pub is_move: bool,
    phase: Phase,
    /// When the newcomer was last known to be alive.
    heard: Instant,
}

#[derive(Clone, Copy)]
enum Phase {
    Learning,
    Overlapping(Vouched),
    Switching(Vouched),
}

/// What had been committed, and how long the lease ran, on the word of the old copies alone.
#[derive(Clone, Copy)]
struct Vouched {
    committed: Index,
    lease: Instant,
}

impl Leading {
    /// What `measure` gives for the least of the sets of copies that have a say. It is told which
    /// peer, if any, is outside the set.
    pub fn least_over_sets<T: Ord>(&self, measure: impl Fn(Option<NodeId>) -> T) -> T {
        match &self.replacement {
            None => measure(None),
            Some(Replacement { incoming, phase: Phase::Learning, .. }) => measure(Some(*incoming)),
            Some(change) => measure(Some(change.incoming)).min(measure(Some(change.outgoing))),
        }
    }

    /// Whether this node is a newcomer that counts for nothing yet.
    pub fn is_learner(&self, node: NodeId) -> bool {
        let is_it = |it: &Replacement| it.incoming == node && matches!(it.phase, Phase::Learning);
        self.replacement.as_ref().is_some_and(is_it)
    }

    /// The lease never shortens: file leases already rest on it.
    pub fn vouched_lease(&self) -> Instant {
        match self.replacement.as_ref().map(|change| change.phase) {
            Some(Phase::Overlapping(vouched) | Phase::Switching(vouched)) => vouched.lease,
            Some(Phase::Learning) | None => Instant(0),
        }
    }

    /// What the map should say, given the copies that are in force.
    pub fn intended_copies(&self, copies: &[NodeId]) -> Vec<NodeId> {
        let replace = |node: NodeId| match self.replacement {
            Some(Replacement { outgoing, incoming, phase: Phase::Switching(_), .. })
                if node == outgoing =>
            {
                incoming
            }
            _ => node,
        };
        copies.iter().copied().map(replace).collect()
    }

    /// The replica that would be missed least.
    pub fn most_dispensable(&self, cx: &Cx<'_>) -> Option<NodeId> {
        let worth = |peer: &&Peer| (cx.is_live(peer.node), !peer.is_degraded, peer.condition);
        self.peers.iter().rev().min_by_key(worth).map(|peer| peer.node)
    }
}

impl VolumeCopy {
    pub fn begin_replacement(
        &mut self,
        cx: &mut Cx<'_>,
        outgoing: NodeId,
        incoming: NodeId,
        is_move: bool,
    ) -> Result<(), Refusal> {
        let Role::Leading(leading) = &mut self.role else { return Err(Refusal::NotPrimary) };
        if let Some(node) = leading.busy_with() {
            return Err(Refusal::Busy(node));
        } else if leading.peer(outgoing).is_none() {
            return Err(Refusal::NotReplica(outgoing));
        } else if self.copies.contains(&incoming) {
            return Err(Refusal::HasCopy(incoming));
        } else if leading.departed.contains(&incoming) {
            return Err(Refusal::JustLeft(incoming));
        }
        leading.peers.push(Peer::new(incoming, self.log.last().index, cx.now));
        leading.replacement = Some(Replacement {
            outgoing,
            incoming,
            is_move,
            phase: Phase::Learning,
            heard: cx.now,
        });
        cx.links.entry(incoming).or_default().is_urgent = true;
        Ok(())
    }

    /// Takes a replacement as far as it can go. Returns when there is next something to do.
    pub fn replace(&mut self, cx: &mut Cx<'_>) -> Instant {
        let Role::Leading(leading) = &mut self.role else { return Instant::NEVER };
        let Some(mut change) = leading.replacement.take() else { return Instant::NEVER };
        if cx.is_live(change.incoming) {
            change.heard = cx.now;
        }
        let newcomer = leading.peer(change.incoming).expect("the newcomer is a peer");
        let is_ready = is_fit(cx, newcomer, Condition::Damaged) && newcomer.is_close(&self.log);
        let (old, new) = (Some(change.incoming), Some(change.outgoing));
        change.phase = match change.phase {
            Phase::Learning if cx.now - change.heard > NEWCOMER_TIMEOUT => {
                leading.peers.retain(|peer| peer.node != change.incoming);
                return cx.now;
            }
            Phase::Learning | Phase::Overlapping(_) if !is_ready => Phase::Learning,
            Phase::Learning => Phase::Overlapping(Vouched {
                committed: self.committed,
                lease: leading.lease_without(old, cx.now),
            }),
            // With the lease in hand, no takeover has happened that the map might have forgotten.
            Phase::Overlapping(vouched)
                if leading.flushed_without(new, self.log.flushed()) >= vouched.committed
                    && leading.lease_without(new, cx.now) >= vouched.lease
                    && leading.lease_without(old, cx.now) > cx.now =>
            {
                self.map.read_by(cx.now);
                Phase::Switching(vouched)
            }
            phase => phase,
        };
        leading.replacement = Some(change);
        cx.now + REVIEW_INTERVAL
    }

    /// The map does not name this node, and no primary has wanted it since `unwanted`.
    pub fn retire(&mut self, cx: &mut Cx<'_>, unwanted: Instant) {
        self.role = Role::Waiting;
        self.imports.behind = None;
        if self.map.answered < unwanted {
            return self.map.read_by(cx.now);
        }
        // Within the epoch in which it followed, a swap that names it may yet land, and count on all
        // that it acknowledged. Only the primary can say otherwise, by having it erased.
        if self.placement.epoch <= self.log.sealed() {
            return;
        }
        // Even now its last records stay: if the map was restored, they may be the only ones.
        self.trust = Trust::Unproven;
        self.everywhere = self.committed;
    }

    /// Ends a replacement if the map shows it.
    pub fn complete_replacement(&mut self, cx: &mut Cx<'_>) {
        let Role::Leading(leading) = &mut self.role else { return };
        let intended = leading.intended_copies(&self.copies);
        let is_shown = self.placement.epoch == self.epoch && self.placement.copies == intended;
        let is_done = |change: &mut Replacement| matches!(change.phase, Phase::Switching(_));
        let Some(change) = leading.replacement.take_if(|change| is_shown && is_done(change)) else {
            return;
        };
        self.copies = intended;
        leading.peers.retain(|peer| peer.node != change.outgoing);
        leading.departed.push(change.outgoing);
        if change.is_move {
            // If the newcomer has fallen silent just now, the volume stays where it is.
            let _ = self.begin_handover(cx, change.incoming);
        }
    }
}
