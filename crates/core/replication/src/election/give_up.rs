//! The operator's statements that a recovery need not wait for a node (R13).
//!
//! A recovery waits for the third copy because one of the other two may have started with an old
//! disk. So a give-up says that those two have not, and it can say so only of the daemons that were
//! running when it was made. The third node may have returned and confirmed writes since, without
//! this node hearing of it. Those writes are safe for as long as the same daemons run.
//!
//! Invariant: a give-up counts for a volume only while none of its other copies has restarted since.

use std::collections::BTreeMap;

use emberfs_types::{Instant, NodeId};

use crate::context::Cx;

/// The nodes that are given up, and when that was last said of each.
#[derive(Default)]
pub(crate) struct GiveUps(BTreeMap<NodeId, Instant>);

impl GiveUps {
    pub fn note(&mut self, node: NodeId, said: Instant) {
        let latest = self.0.entry(node).or_default();
        *latest = said.max(*latest);
    }

    pub fn withdraw(&mut self, node: NodeId) {
        self.0.remove(&node);
    }
}

impl Cx<'_> {
    /// Whether a volume whose other copies are on `peers` may do without the one on `node`.
    pub fn is_given_up(&self, node: NodeId, mut peers: impl Iterator<Item = NodeId>) -> bool {
        let Some(&said) = self.give_ups.0.get(&node) else { return false };
        // A peer that is not heard may have restarted.
        let has_stayed_up = |peer| {
            self.links.get(&peer).is_some_and(|link| link.met <= said && link.is_heard(self.now))
        };
        peers.all(|peer| has_stayed_up(peer) || self.is_still_away(peer))
    }

    fn is_still_away(&self, node: NodeId) -> bool {
        let met = self.links.get(&node).map(|link| link.met).unwrap_or_default();
        self.give_ups.0.get(&node).is_some_and(|&said| met <= said)
    }
}
