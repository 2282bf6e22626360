//! Chooses the node for a new copy among those that can take one.
//!
//! A try costs 4 s, and the best nodes on paper may be a whole rack that is down. So the candidates are
//! [probed](crate::probes) from shortly before a copy is due. A node that answers, and then fails to take
//! its copy, is passed over until all the others have had their turn.

use std::collections::BTreeSet;
use std::time::Duration;

use emberfs_replication::VolumeStatus;
use emberfs_types::{Instant, NodeId};

use super::{Planner, members};
use crate::Fleet;
use crate::fleet::owner_of;
use crate::probes::PROBING_TIME;

/// How long a node that failed to take a copy is passed over.
const AVOID_TIME: Duration = Duration::from_secs(30);
/// A little longer than a primary takes to give a new copy up.
const TRY_TIME: Duration = Duration::from_secs(5);

impl Planner {
    /// The nodes to ask now whether they are up. To be called after [`Self::decide`].
    pub fn poll_probes(&mut self, now: Instant, fleet: &Fleet) -> BTreeSet<NodeId> {
        let others = self.candidates.iter().copied().filter(|&it| it != self.node);
        self.probes.poll(now, others.filter(|&it| fleet.is_active(it)))
    }

    /// Notes that a node has answered.
    pub fn handle_answer(&mut self, now: Instant, node: NodeId) {
        self.probes.handle_answer(now, node);
    }

    /// Notes that a node has said, with its answer, that it has no room for a copy.
    pub fn handle_full(&mut self, now: Instant, node: NodeId) {
        self.probes.handle_full(now, node);
    }

    /// The nodes among which a place may soon be sought for a copy of one of these volumes. They include the
    /// neighbours of every absent node, which show whether its site is up.
    pub(super) fn soon_wanted(
        &self,
        now: Instant,
        fleet: &Fleet,
        led: &[&VolumeStatus],
    ) -> BTreeSet<NodeId> {
        let soon = now + PROBING_TIME;
        let (mut nodes, mut kept_sets) = (BTreeSet::new(), BTreeSet::new());
        for copy in led {
            let lent =
                self.seat_to_lend(soon, fleet, copy).or_else(|| self.seat_to_move(soon, copy));
            if let Some(leaving) = lent {
                // The thin copies of a lost site spread over the whole group.
                nodes.extend(fleet.group_of(self.node));
                kept_sets.insert(self.kept(copy, leaving));
            }
            let leaving = members(copy).map(|it| it.node).filter(|_| copy.joining.is_none());
            for leaving in leaving.filter(|&it| self.is_due(soon, fleet, copy, it)) {
                let owner = owner_of(copy.thin_seat, leaving);
                if !self.awaits_site(fleet, copy, owner) {
                    nodes.extend(fleet.neighbours(owner));
                    kept_sets.insert(self.kept(copy, leaving));
                }
            }
        }
        nodes.extend(kept_sets.iter().flat_map(|kept| fleet.shortlist(kept)));
        let absent = self.failing.keys().chain(self.unseated.keys().map(|(_, owner)| owner));
        nodes.extend(absent.flat_map(|&node| fleet.neighbours(node)));
        nodes
    }

    /// The nodes of the full copies that stay if a replica leaves, this one first. An owner stands for its thin copy.
    pub(super) fn kept(&self, copy: &VolumeStatus, leaving: NodeId) -> Vec<NodeId> {
        let others = members(copy).map(|it| it.node).filter(|&node| node != leaving);
        [self.node].into_iter().chain(others.map(|it| owner_of(copy.thin_seat, it))).collect()
    }

    /// As [`Fleet::choose`], among the nodes that may be able to take the place of `leaving`.
    pub(super) fn choose(
        &self,
        fleet: &Fleet,
        copy: &VolumeStatus,
        leaving: NodeId,
        cost: impl Fn(NodeId) -> Option<usize>,
    ) -> Option<NodeId> {
        let is_fit = |node| {
            self.candidates.contains(&node)
                && !self.probes.is_unfit(node)
                && !self.failing.contains_key(&node)
                && !self.avoided.contains_key(&node)
                && copy.thin_seat.is_none_or(|seat| seat.owner != node)
                && members(copy).all(|it| it.node != node || node == leaving)
        };
        fleet.choose(copy.volume, &self.kept(copy, leaving), |it| cost(it).filter(|_| is_fit(it)))
    }

    /// Passes over a node that has failed to take a copy. The time of that try does not count for the others.
    pub(super) fn avoid(&mut self, now: Instant, node: NodeId) {
        if !self.avoided.contains_key(&node) {
            self.avoided.values_mut().for_each(|until| *until = *until + TRY_TIME);
        }
        self.avoided.insert(node, now + AVOID_TIME);
    }
}
