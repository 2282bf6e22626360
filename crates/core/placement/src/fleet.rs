//! Chooses the node for a copy: one in another rack, and in the same small group of peers. The
//! groups are a form of copyset placement.
//!
//! With copies on any three nodes, a node would have two hundred peers, and almost any two failures
//! would hit the same volume. With fixed sets of three, a dead node's whole load would fall on two
//! others. A group of twelve is a compromise: a node has at most eleven peers, and all of them
//! share its load when it dies.
//!
//! Groups are not stored. They are computed from the members in order of id, and no member is ever
//! deleted. So every node computes the same groups, and adding a node changes no existing one.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};

use emberfs_types::{Member, MemberState, NodeId, VolumeId};
use siphasher::sip::SipHasher13;

use crate::COPIES;

const GROUP_MAX: usize = 12;
/// So a full group spans six racks, and has somewhere to rebuild after losing one.
const OF_ONE_RACK_MAX: usize = 2;

/// The members, by rack and group.
#[derive(Clone, Debug, Default)]
pub struct Fleet {
    locations: BTreeMap<NodeId, Location>,
    groups: Vec<Vec<NodeId>>,
}

#[derive(Clone, Copy, Debug)]
struct Location {
    /// A rack is identified by its first node.
    rack: NodeId,
    group: usize,
    state: MemberState,
}

impl Fleet {
    /// Divides the members into groups. They must come in order of node.
    pub fn new<'a>(members: impl IntoIterator<Item = &'a Member>) -> Self {
        let (mut fleet, mut racks) = (Self::default(), BTreeMap::new());
        for Member { node, rack, state, .. } in members {
            let rack = rack.as_ref().map_or(*node, |name| *racks.entry(name).or_insert(*node));
            let has_room = |group: &Vec<NodeId>| {
                let neighbours = group.iter().filter(|peer| fleet.locations[peer].rack == rack);
                group.len() < GROUP_MAX && neighbours.count() < OF_ONE_RACK_MAX
            };
            let group = fleet.groups.iter().position(has_room).unwrap_or(fleet.groups.len());
            if group == fleet.groups.len() {
                fleet.groups.push(Vec::new());
            }
            fleet.groups[group].push(*node);
            fleet.locations.insert(*node, Location { rack, group, state: *state });
        }
        fleet
    }

    /// What the operator wants of a node, if it is a member.
    pub fn state(&self, node: NodeId) -> Option<MemberState> {
        self.locations.get(&node).map(|location| location.state)
    }

    /// Whether a node may be given copies.
    pub fn is_active(&self, node: NodeId) -> bool {
        self.state(node) == Some(MemberState::Active)
    }

    /// The nodes that may be given copies.
    pub fn active(&self) -> impl Iterator<Item = NodeId> {
        self.locations.keys().copied().filter(|&node| self.is_active(node))
    }

    /// The number of a node's group of peers.
    pub fn group(&self, node: NodeId) -> Option<usize> {
        self.locations.get(&node).map(|location| location.group)
    }

    /// Whether two nodes may fail together.
    pub fn share_rack(&self, one: NodeId, other: NodeId) -> bool {
        let rack = |node| self.locations.get(&node).map_or(node, |location| location.rack);
        rack(one) == rack(other)
    }

    /// The best node to join the `kept` copies of a volume, of which the first leads. Racks count
    /// most, then groups, then `cost`, which is `None` for a node that must not be chosen.
    pub fn choose(
        &self,
        volume: VolumeId,
        kept: &[NodeId],
        cost: impl Fn(NodeId) -> Option<usize>,
    ) -> Option<NodeId> {
        let home = kept.first().and_then(|&primary| self.group(primary));
        let rank = |&node: &NodeId| {
            let Location { group, state, .. } = self.locations[&node];
            let cost =
                cost(node).filter(|_| state == MemberState::Active && !kept.contains(&node))?;
            let clashes = kept.iter().filter(|&&copy| self.share_rack(copy, node)).count();
            // A group that is short of racks always borrows from the same other one.
            let distance = home.filter(|&home| home != group).map(|home| shuffle((home, group)));
            Some((clashes, distance, cost, shuffle((volume, node)), node))
        };
        let near = home.and_then(|home| self.groups[home].iter().filter_map(rank).min());
        let best = near.filter(|&(clashes, ..)| clashes == 0);
        best.or_else(|| self.locations.keys().filter_map(rank).min()).map(|(.., node)| node)
    }

    /// The copies of a new volume, the primary first, unless there are too few nodes. `held` says
    /// how many copies each node has.
    pub fn place(
        &self,
        volume: VolumeId,
        primary: NodeId,
        held: impl Fn(NodeId) -> usize,
    ) -> Option<Vec<NodeId>> {
        let mut copies = vec![primary];
        while copies.len() < COPIES {
            copies.push(self.choose(volume, &copies, |node| Some(held(node)))?);
        }
        Some(copies)
    }
}

/// An arbitrary order, the same on every node.
pub(crate) fn shuffle(key: impl Hash) -> u64 {
    let mut hasher = SipHasher13::new();
    key.hash(&mut hasher);
    hasher.finish()
}
