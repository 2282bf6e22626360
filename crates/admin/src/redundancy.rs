//! Says whether a volume is safe without some nodes, for every command that asks.
//!
//! The map alone cannot. It names a thin copy in place of the seat's owner, and knows nothing of a copy's state.
//! Nor can the primary, which is not told that a thin copy is bare or damaged. So a copy counts as sound only
//! if both its primary and its own node say so, and what no node has said counts against the request.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use emberfs_replication::VolumeStatus;
use emberfs_types::{NodeId, Placement, ThinSeat, VolumeId};
use serde::{Deserialize, Serialize};

use crate::summary::Summary;

/// How many copies a volume needs to commit.
const QUORUM: usize = 2;

/// What a node says of one of its own copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnCopy {
    /// The volume.
    pub volume: VolumeId,
    /// The thin seat that it knows of.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub thin_seat: Option<ThinSeat>,
    /// Whether it needs another copy for some of what it should have.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_impaired: bool,
}

impl From<&VolumeStatus> for OwnCopy {
    fn from(copy: &VolumeStatus) -> Self {
        let is_impaired = copy.bare || copy.incomplete || is_being_repaired(copy);
        Self { volume: copy.volume, thin_seat: copy.thin_seat, is_impaired }
    }
}

/// Whether a copy has damage that another may still mend.
pub(crate) const fn is_being_repaired(copy: &VolumeStatus) -> bool {
    (copy.damaged_files > 0 || copy.has_lost_rows) && copy.unrepairable.is_none()
}

/// What the nodes that have answered a survey say of the volumes' copies.
#[derive(Default)]
pub struct Redundancy {
    answered: BTreeSet<NodeId>,
    /// By volume and by the node that serves it: the copies that it finds sound, and its thin seat.
    served: BTreeMap<(VolumeId, NodeId), (Vec<NodeId>, Option<ThinSeat>)>,
    own: BTreeMap<(VolumeId, NodeId), OwnCopy>,
    /// The copies that lack contents although they have a full seat, or whose replicas do.
    unfilled: BTreeSet<(VolumeId, NodeId)>,
}

/// What a node has of a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stake {
    /// It has a seat.
    Member,
    /// It has lent its seat to a thin copy, and has one of the three copies of the old mail.
    Owner,
    /// It has no seat, and no copy has said whether it owns one.
    Unknown,
    /// Nothing.
    None,
}

/// Why a volume would lack two sound copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Risk {
    /// This many of its copies would be lost.
    Together(usize),
    /// The copy on this node is not sound.
    Unsound(NodeId),
    /// The map names this node as its primary, which has not said that it serves it.
    Unserved(NodeId),
}

impl Redundancy {
    /// Gathers the answers of a survey.
    pub fn new<'a>(answers: impl IntoIterator<Item = (NodeId, &'a Summary)>) -> Self {
        let mut all = Self::default();
        for (node, summary) in answers {
            all.answered.insert(node);
            let seats: BTreeMap<_, _> = summary.thin_seats.iter().copied().collect();
            for (volume, sound) in &summary.sound_copies {
                all.served.insert((*volume, node), (sound.clone(), seats.get(volume).copied()));
            }
            all.own.extend(summary.own_copies.iter().map(|&copy| ((copy.volume, node), copy)));
            all.unfilled.extend(summary.unfilled.iter().map(|&volume| (volume, node)));
        }
        all
    }

    /// What the nodes that serve a volume say. Two may, if it has changed hands during the survey.
    fn primaries(
        &self,
        volume: VolumeId,
    ) -> impl Iterator<Item = &(Vec<NodeId>, Option<ThinSeat>)> {
        self.served.range((volume, NodeId(0))..=(volume, NodeId(u32::MAX))).map(|(_, said)| said)
    }

    /// Whether some node serves a volume.
    pub fn is_served(&self, volume: VolumeId) -> bool {
        self.primaries(volume).next().is_some()
    }

    /// What `node` has of a volume, whose entry was read before the survey.
    pub fn stake(&self, Placement { volume, copies, .. }: &Placement, node: NodeId) -> Stake {
        let mut seats: Vec<_> = self.primaries(*volume).map(|&(_, seat)| seat).collect();
        if seats.is_empty() {
            let members = copies.iter().filter_map(|&it| self.own.get(&(*volume, it)));
            seats.extend(members.map(|copy| copy.thin_seat));
        }
        if copies.contains(&node) {
            Stake::Member
        } else if seats.iter().flatten().any(|seat| seat.owner == node) {
            Stake::Owner
        } else if self.primaries(*volume).any(|(sound, _)| sound.contains(&node)) {
            Stake::Member
        } else if seats.is_empty() {
            Stake::Unknown
        } else {
            Stake::None
        }
    }

    /// Whether a volume is served while a copy with a full seat lacks contents. Nothing says whose seat that was.
    pub fn is_unfilled(&self, Placement { volume, copies, .. }: &Placement) -> bool {
        self.is_served(*volume)
            && copies.iter().any(|&node| self.unfilled.contains(&(*volume, node)))
    }

    /// The members of a volume that are not sound, unless its primary has not reported on them.
    pub fn unsound(
        &self,
        Placement { volume, primary, copies, .. }: &Placement,
    ) -> Option<Vec<NodeId>> {
        let (sound, _) = self.served.get(&(*volume, *primary))?;
        // A primary takes a moment to notice that a replica has gone.
        let is_sound = |node: &NodeId| {
            sound.contains(node)
                && self.answered.contains(node)
                && self.own.get(&(*volume, *node)).is_none_or(|copy| !copy.is_impaired)
        };
        Some(copies.iter().copied().filter(|it| !is_sound(it)).collect())
    }

    /// Why a volume in which the `lost` nodes have a stake would lack two sound copies without them, if it would.
    /// At most one member is thin, so two include a full one.
    pub fn risk_without(&self, placement: &Placement, lost: &BTreeSet<NodeId>) -> Option<Risk> {
        let Placement { volume, primary, copies, .. } = placement;
        let known = copies.iter().filter_map(|&it| self.own.get(&(*volume, it))?.thin_seat);
        let owners = self.primaries(*volume).filter_map(|it| it.1).chain(known).map(|it| it.owner);
        let mut holders = copies.iter().copied().chain(owners);
        holders.find(|&it| lost.contains(&it) && self.stake(placement, it) != Stake::None)?;
        let left = copies.iter().filter(|node| !lost.contains(node)).count();
        if left < QUORUM {
            return Some(Risk::Together(copies.len() - left));
        }
        let Some(mut unsound) = self.unsound(placement) else {
            return Some(Risk::Unserved(*primary));
        };
        unsound.retain(|node| !lost.contains(node));
        (left - unsound.len() < QUORUM).then(|| Risk::Unsound(unsound[0]))
    }
}

impl fmt::Display for Risk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Together(count) => write!(f, "{count} of its copies are there"),
            Self::Unsound(node) => {
                write!(f, "its copy on node {node} is down, behind or on a sick disk")
            }
            Self::Unserved(node) => write!(f, "node {node} does not report that it serves it"),
        }
    }
}

#[cfg(test)]
mod tests {
    use emberfs_types::Position;

    use super::*;

    const V: VolumeId = VolumeId(1);
    const NODES: [NodeId; 5] = [NodeId(1), NodeId(2), NodeId(3), NodeId(4), NodeId(5)];

    /// Node 1 leads, node 2 has a full copy, and node 3 has lent its seat to node 4. Only the `up` nodes answer.
    fn survey(up: &[u32], thin_copy: &VolumeStatus) -> (Redundancy, Placement) {
        let [primary, full, owner, thin, _] = NODES;
        let seat = ThinSeat { node: thin, owner, horizon: Position::default(), neighbour: None };
        let copies = vec![primary, full, thin];
        let summary = |node| {
            let state = if node == thin { thin_copy.clone() } else { VolumeStatus::default() };
            let own = OwnCopy::from(&VolumeStatus { volume: V, thin_seat: Some(seat), ..state });
            Summary {
                own_copies: copies.contains(&node).then_some(own).into_iter().collect(),
                sound_copies: (node == primary).then(|| (V, copies.clone())).into_iter().collect(),
                thin_seats: (node == primary).then_some((V, seat)).into_iter().collect(),
                ..Summary::default()
            }
        };
        let answers: Vec<_> = up.iter().map(|&it| (NodeId(it), summary(NodeId(it)))).collect();
        let redundancy = Redundancy::new(answers.iter().map(|(node, it)| (*node, it)));
        (redundancy, Placement { volume: V, primary, copies, ..Placement::default() })
    }

    #[test]
    fn a_thin_copy_counts_unless_its_node_says_that_it_is_bare_or_damaged() {
        let risks = |thin_copy: VolumeStatus| {
            let (redundancy, placement) = survey(&[1, 2, 4, 5], &thin_copy);
            NODES.map(|node| redundancy.risk_without(&placement, &[node].into()))
        };
        let (sound, risk) = (VolumeStatus::default, Some(Risk::Unsound(NodeId(4))));
        assert_eq!(risks(sound()), [None; 5]);
        assert_eq!(risks(VolumeStatus { bare: true, ..sound() }), [risk, risk, None, None, None]);
        assert_eq!(risks(VolumeStatus { damaged_files: 1, ..sound() })[1], risk);
    }

    #[test]
    fn an_owner_is_known_from_any_copy_and_is_never_ruled_out_by_silence() {
        let stakes = |up| {
            let (redundancy, placement) = survey(up, &VolumeStatus::default());
            let risk = redundancy.risk_without(&placement, &[NodeId(3)].into());
            ([3, 5].map(|it| redundancy.stake(&placement, NodeId(it))), risk)
        };
        assert_eq!(stakes(&[1, 2, 4]), ([Stake::Owner, Stake::None], None));
        assert_eq!(stakes(&[4]), ([Stake::Owner, Stake::None], Some(Risk::Unserved(NodeId(1)))));
        assert_eq!(stakes(&[3, 5]).0, [Stake::Unknown; 2]);
    }
}
