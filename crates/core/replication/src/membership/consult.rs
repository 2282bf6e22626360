//! Lets a former member supply what every member has lost (R18).
//!
//! A patch needs both copies at one position. So when a former member asks whether it may erase its
//! copy, a primary with unrepairable damage *consults* it: it has that node follow as a learner, which
//! keeps its sound version as it catches up, and then asks it for patches like any replica. The node
//! never counts toward a quorum, and gives way to any handover or replacement.
//! Only a thin copy that is being filled in gives way to it, since that may wait for the same repair.

use std::time::Duration;

use emberfs_types::{NodeId, SpaceLevel};

use crate::commit::primary::Leading;
use crate::commit::ship::Peer;
use crate::context::Cx;
use crate::copy::VolumeCopy;
use crate::election::handover::is_fit;
use crate::membership::replace::Replacement;
use crate::message::Condition;

/// How often one node is consulted at most.
const CONSULT_EVERY: Duration = Duration::from_mins(1);

/// Whether a node's disk can take an import at all. One that is slow or short of space can.
pub(super) fn can_catch_up(cx: &Cx<'_>, node: NodeId) -> bool {
    let health = cx.health_of(node);
    health.space < SpaceLevel::Full && !health.stalled
}

impl Leading {
    /// The peers whose disks may hold writers back, which the consultant's must not.
    pub fn pacing_peers(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(|peer| Some(peer.node) != self.consultant())
    }

    /// The former member that is being consulted.
    pub fn consultant(&self) -> Option<NodeId> {
        self.replacement.as_ref().filter(|it| it.is_consultation()).map(|it| it.incoming)
    }

    /// That node, once it has caught up and can be asked for patches. A thin learner is asked likewise,
    /// since it may be a former member that is about to import everything again.
    pub fn ready_consultant(&self, cx: &Cx<'_>) -> Option<NodeId> {
        let learner = self.peers.iter().find(|peer| self.is_learner(peer.node))?;
        let is_ready = match learner.condition? {
            Condition::Thin => is_fit(cx, learner, Condition::Thin),
            _ => self.consultant().is_some() && is_fit(cx, learner, Condition::Damaged),
        };
        is_ready.then_some(learner.node)
    }

    pub fn end_consultation(&mut self) {
        if self.consultant().is_some() {
            self.drop_learner();
        }
    }
}

impl VolumeCopy {
    /// Asks a consultant as soon as it is ready. It could be gone again before the repair's next round.
    pub fn greet_consultant(&mut self, cx: &Cx<'_>) {
        let Some(leading) = self.term.leading_mut() else { return };
        if leading.ready_consultant(cx).is_some()
            && let Some(change) = &mut leading.replacement
            && !std::mem::replace(&mut change.is_greeted, true)
        {
            self.repairs.retry_now();
        }
    }

    /// Begins to consult a former member, if that may help and nothing else is under way.
    pub fn consult(&mut self, cx: &mut Cx<'_>, node: NodeId) {
        let Some(leading) = self.term.leading_mut() else { return };
        if self.repairs.unrepairable().is_none()
            || leading.consulted.get(&node).is_some_and(|&at| cx.now - at < CONSULT_EVERY)
            || !can_catch_up(cx, node)
        {
            return;
        }
        let is_filling_in = |it: &Replacement| {
            let has_refused = !self.repairs.may_need(it.incoming);
            it.thin.is_none() && !it.is_move && leading.is_thin(it.incoming) && has_refused
        };
        if leading.replacement.as_ref().is_some_and(is_filling_in) {
            leading.drop_learner();
        }
        if leading.busy_with().is_some() {
            return;
        }
        leading.consulted.insert(node, cx.now);
        // It will be erased afterwards, so its acknowledgements must never count in this epoch.
        if !leading.departed.contains(&node) {
            leading.departed.push(node);
        }
        leading.peers.push(Peer::new(node, self.log.last().index, cx.now));
        leading.replacement = Some(Replacement::consultation(node, cx.now));
        cx.links.entry(node).or_default().is_urgent = true;
        tracing::info!(volume = self.volume.0, %node, "repair: asking a former member");
    }
}
