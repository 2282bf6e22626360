//! Knows the one server that counts as each node (R13).
//!
//! The map decides that. But a node that cannot reach the map would then ignore every peer that has rebooted.
//! So it asks a server that it does not know, and that answers with its tenure once it has read that in the map.
//! A later tenure always wins, so it does not matter by which way each arrives.

use emberfs_types::{Incarnation, Journal, NodeId, ServerId, Tenure, Version};

use super::Replicator;
use crate::message::Body;
use crate::{Message, Output};

impl<J: Journal> Replicator<J> {
    /// Takes a tenure that the map has for a node. No earlier server counts as that node from now on.
    pub fn set_server(&mut self, node: NodeId, tenure: Tenure) {
        let latest = self.cx.tenures.entry(node).or_insert(tenure);
        *latest = tenure.max(*latest);
        let met = self.cx.links.get(&node).and_then(|link| link.incarnation);
        if met.is_some_and(|it| !self.is_named(node, it)) {
            self.reset_link(node, None);
        }
    }

    /// Whether the map names this incarnation's server, or none.
    pub fn is_named(&self, node: NodeId, incarnation: Incarnation) -> bool {
        self.named_server(node).is_none_or(|it| it == incarnation.server())
    }

    /// The server that the map names, if any.
    pub fn named_server(&self, node: NodeId) -> Option<ServerId> {
        self.cx.tenures.get(&node).map(|it| it.server)
    }

    /// Asks an incarnation that is not [named](Self::is_named) whether the map names it by now.
    pub fn ask_for_tenure(&mut self, node: NodeId, incarnation: Incarnation) {
        if self.cx.version >= Version::V6 {
            self.send_past_link(node, incarnation, Body::AskTenure);
        }
    }

    pub(super) fn tell_tenure(&mut self, node: NodeId, asker: Incarnation) {
        let own = self.cx.tenures.get(&self.cx.config.node).copied();
        if let Some(own) = own.filter(|it| it.server == self.cx.config.incarnation.server()) {
            self.send_past_link(node, asker, Body::Tenure(own));
        }
    }

    fn send_past_link(&mut self, node: NodeId, to: Incarnation, body: Body) {
        let message = Message { from: self.cx.config.incarnation, to: Some(to), body };
        self.cx.outputs.push_back(Output::Send(node, message));
    }
}
