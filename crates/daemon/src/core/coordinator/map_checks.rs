//! Finds out which nodes of this node's group have checked the map since this daemon started (R13).
//!
//! etcd can go back without a trace, when its disks do. If a volume's former copies go back with it,
//! they look like a volume after a power cut. Only the nodes to which it has since moved know better,
//! and each of those corrects the map when it lists it. So a recovery waits while enough nodes to hold
//! a volume have not been heard. The operator ends that wait by giving one up.

use std::collections::BTreeSet;

use emberfs_types::NodeId;

use super::Coordinator;
use crate::core::wire::Control;

#[derive(Default)]
pub struct MapChecks {
    /// The nodes that have answered, or have been given up.
    settled: BTreeSet<NodeId>,
    /// What the engines were last told.
    unheard: Vec<NodeId>,
}

impl Coordinator {
    /// Asks the nodes that have not answered, if a volume here waits for an election.
    pub(super) fn ask_for_map_checks(&mut self) {
        self.report_unheard();
        if !self.map_checks.unheard.is_empty()
            && self.copies().iter().any(|copy| copy.waiting_for.is_some())
        {
            self.map_checks.unheard.iter().for_each(|&node| self.send(node, Control::CheckMap));
        }
    }

    pub(super) fn answer_map_check(&self, asker: NodeId) {
        if self.map.has_listed() {
            self.send(asker, Control::CheckedMap);
        }
    }

    pub(super) fn settle_map_check(&mut self, node: NodeId) {
        if self.map_checks.settled.insert(node) {
            self.report_unheard();
        }
    }

    pub(super) fn report_unheard(&mut self) {
        let me = self.about.config.node;
        let is_awaited = |node: &NodeId| *node != me && !self.map_checks.settled.contains(node);
        let unheard: Vec<_> = self.members.expected_beside(me).filter(is_awaited).collect();
        if unheard != self.map_checks.unheard {
            self.map_checks.unheard.clone_from(&unheard);
            self.common.mailboxes.tell_all(move |shard| shard.engine().set_unheard(unheard));
        }
    }
}
