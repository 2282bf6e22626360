//! Where the nodes stand, and how far they are from each other and from the map.

use std::time::Duration;

use emberfs_types::{Member, NodeId};

/// The racks or sites of a cluster. There are three *domains*, and the nodes take turns among them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    /// What the domains are, if the nodes are told of any.
    pub domains: Option<Domains>,
    /// How much longer a message takes on its way into or out of each.
    pub distances: [Duration; 3],
    /// How much longer one takes to or from the map.
    pub map_distance: Duration,
}

/// What may fail as a whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Domains {
    Racks,
    Sites,
}

impl Layout {
    pub(crate) fn member(&self, node: NodeId) -> Member {
        let name = |kind| (self.domains == Some(kind)).then(|| domain_of(node).to_string());
        let (rack, site) = (name(Domains::Racks), name(Domains::Sites));
        Member { rack, site, ..Member::new(node, String::new()) }
    }

    /// Whether the two may fail together.
    pub(crate) fn are_together(&self, one: NodeId, other: NodeId) -> bool {
        one == other || (self.domains.is_some() && domain_of(one) == domain_of(other))
    }

    pub(crate) fn distance(&self, from: NodeId, to: NodeId) -> Duration {
        let [from, to] = [from, to].map(domain_of);
        if from == to { Duration::ZERO } else { self.distances[from] + self.distances[to] }
    }
}

const fn domain_of(node: NodeId) -> usize {
    node.0 as usize % 3
}
