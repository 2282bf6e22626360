//! Finds out whether a node without a working copy is cut off.
//!
//! Such a node hears no heartbeats, and once a load balancer has taken its clients away, it makes no calls either.
//! So it probes the copies of one volume, and tries others if those fall silent. Two copies of a volume must answer,
//! since a rack or site that is cut off still hears itself.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_replication::VolumeStatus;
use emberfs_types::{Instant, NodeId, ShardId};

use super::Coordinator;
use crate::core::wire::Control;

const ROUND: Duration = Duration::from_millis(1500);
/// After this many rounds without answers, the node is cut off. A peer's restart is shorter.
const MISSED_MAX: u32 = 3;
/// How many volumes it tries in a round after one has failed.
const TRIED_MAX: usize = 8;

#[derive(Default)]
pub struct Reach {
    /// The copies of the volumes that are being probed, and those that have answered in this round.
    witnesses: Vec<Vec<NodeId>>,
    answered: BTreeSet<NodeId>,
    missed: u32,
    rounds: usize,
    next_at: Instant,
}

impl Reach {
    pub const fn is_cut_off(&self) -> bool {
        self.missed >= MISSED_MAX
    }

    pub fn handle_answer(&mut self, node: NodeId) {
        if self.witnesses.iter().flatten().any(|&it| it == node) {
            self.answered.insert(node);
        }
        if self.witness().is_some() {
            self.missed = 0;
        }
    }

    fn witness(&self) -> Option<&Vec<NodeId>> {
        let answers =
            |copies: &[NodeId]| copies.iter().filter(|it| self.answered.contains(it)).count();
        self.witnesses.iter().find(|copies| 2 * answers(copies) > copies.len())
    }
}

impl Coordinator {
    pub(super) fn check_reach(&mut self, now: Instant, copies: &[VolumeStatus]) {
        if copies.iter().any(|copy| copy.waiting_for.is_none()) {
            self.reach = Reach { next_at: self.reach.next_at, ..Reach::default() };
            return;
        } else if now < self.reach.next_at {
            return;
        }
        let (me, reach) = (self.about.config.node, &mut self.reach);
        (reach.next_at, reach.rounds) = (now + ROUND, reach.rounds + 1);
        if let Some(witness) = reach.witness() {
            reach.witnesses = vec![witness.clone()];
        } else {
            let is_first = reach.witnesses.is_empty();
            // Copies that wait have shown as much already, and may be about to lose their seats.
            reach.missed = if copies.is_empty() {
                reach.missed.saturating_add(u32::from(!is_first))
            } else {
                MISSED_MAX
            };
            let (wanted, turn) =
                (if is_first { 1 } else { TRIED_MAX }, me.0 as usize + reach.rounds);
            reach.witnesses = self.common.mailboxes.ask(ShardId::FIRST, move |shard| {
                let engine = shard.engine();
                let all = || engine.holders().map(|it| it.1).filter(|copies| !copies.is_empty());
                let stride = all().count().div_ceil(wanted).max(1);
                all().skip(turn % stride).step_by(stride).map(<[_]>::to_vec).collect()
            });
        }
        reach.answered.clear();
        let nodes: BTreeSet<_> = reach.witnesses.iter().flatten().copied().collect();
        for node in nodes.into_iter().filter(|&it| it != me) {
            self.send(node, Control::Missing(node));
        }
    }
}
