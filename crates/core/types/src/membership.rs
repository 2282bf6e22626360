//! A volume's membership: the nodes that hold its copies, as the copies themselves record it.
//!
//! The map has the same information, but the map can be restored from a backup. So each membership
//! has a version, and the highest version wins wherever it is found: in the map, on a disk or in a
//! message.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, Index, NodeId, Placement, Position, take_or_default};

/// Orders a volume's memberships. Only a primary issues one, so versions are unique.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MembershipVersion {
    /// The epoch whose primary issued the membership.
    pub epoch: Epoch,
    /// How many memberships that primary had issued before.
    pub step: u32,
}

/// A joint configuration, in which one node is replacing another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JointConfig {
    /// The node that leaves.
    pub outgoing: NodeId,
    /// The node that joins.
    pub incoming: NodeId,
}

/// The seat of an absent copy, while a *thin* copy has it. That has every row of the volume, and only
/// the bytes that were written after its horizon. It came with version 5.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ThinSeat {
    /// The node that holds the thin copy.
    pub node: NodeId,
    /// The node of the absent copy, which is kept.
    pub owner: NodeId,
    /// The end of a change that the owner and both full copies have flushed.
    pub horizon: Position,
    /// The member that is in the thin copy's site or rack, if any is.
    pub neighbour: Option<NodeId>,
}

/// The nodes that vote in a volume's quorums.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "StoredMembership", into = "StoredMembership")]
pub struct Membership {
    /// The version of this membership.
    pub version: MembershipVersion,
    /// The nodes, including both the outgoing and the incoming one of a joint configuration. Empty
    /// once the volume has been removed.
    pub copies: Vec<NodeId>,
    /// While this is set, a decision needs a majority of the old copies and a majority of the new.
    pub joint: Option<JointConfig>,
    /// The seats of thin copies. There are two only while one of them replaces the other. The map does
    /// not know them.
    pub thin: Vec<ThinSeat>,
}

/// A [`Membership`] as it is stored and sent. Version 1 has frozen these fields.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Membership")]
pub struct StoredMembership {
    version: MembershipVersion,
    copies: Vec<NodeId>,
    joint: StoredJoint,
}

/// The first two variants are encoded as an `Option` is.
#[derive(Serialize, Deserialize)]
enum StoredJoint {
    None,
    Some(JointConfig),
    /// It came with version 5.
    Thin(Option<JointConfig>, Vec<ThinSeat>),
}

impl From<Membership> for StoredMembership {
    fn from(Membership { version, copies, joint, thin }: Membership) -> Self {
        let joint = match joint {
            _ if !thin.is_empty() => StoredJoint::Thin(joint, thin),
            Some(joint) => StoredJoint::Some(joint),
            None => StoredJoint::None,
        };
        Self { version, copies, joint }
    }
}

impl From<StoredMembership> for Membership {
    fn from(StoredMembership { version, copies, joint }: StoredMembership) -> Self {
        let (joint, thin) = match joint {
            StoredJoint::None => (None, Vec::new()),
            StoredJoint::Some(joint) => (Some(joint), Vec::new()),
            StoredJoint::Thin(joint, thin) => (joint, thin),
        };
        Self { version, copies, joint, thin }
    }
}

impl Membership {
    /// A membership in which no copy is thin, or is being replaced.
    pub const fn new(version: MembershipVersion, copies: Vec<NodeId>) -> Self {
        Self { version, copies, joint: None, thin: Vec::new() }
    }

    /// A node's seat, if it is thin.
    pub fn thin_seat_of(&self, node: NodeId) -> Option<&ThinSeat> {
        self.thin.iter().find(|seat| seat.node == node)
    }

    /// Whether a thin copy has this node's seat.
    pub fn is_owner(&self, node: NodeId) -> bool {
        self.thin.iter().any(|seat| seat.owner == node)
    }

    /// The thin seats that a later membership with these copies inherits. A neighbour's successor is
    /// taken to be in the same site.
    pub fn thin_among(&self, copies: &[NodeId]) -> Vec<ThinSeat> {
        let successor = |node| self.joint.filter(|it| it.outgoing == node).map(|it| it.incoming);
        let staying =
            |node| [node].into_iter().chain(successor(node)).find(|it| copies.contains(it));
        let kept = self.thin.iter().filter(|seat| copies.contains(&seat.node));
        kept.map(|&seat| ThinSeat { neighbour: seat.neighbour.and_then(staying), ..seat }).collect()
    }

    /// Whether the volume has been removed.
    pub fn is_removed(&self) -> bool {
        self.copies.is_empty()
    }

    /// Whether it replaces `other`. Nothing replaces a removal.
    pub fn supersedes(&self, other: &Self) -> bool {
        (self.is_removed(), self.version) > (other.is_removed(), other.version)
    }

    /// The sets of copies in each of which a quorum is needed.
    pub fn sets(&self) -> impl Iterator<Item = impl Iterator<Item = NodeId> + Clone> {
        let first = self.joint.map(|joint| joint.incoming);
        let second = self.joint.map(|joint| Some(joint.outgoing));
        let without = |outsider| self.copies.iter().copied().filter(move |&n| Some(n) != outsider);
        [first].into_iter().chain(second).map(without)
    }

    /// How many copies are a majority of a set.
    pub fn majority(&self) -> usize {
        (self.copies.len() - usize::from(self.joint.is_some())) / 2 + 1
    }
}

impl From<&Placement> for Membership {
    fn from(placement: &Placement) -> Self {
        Self::new(placement.version, placement.copies.clone())
    }
}

/// What a node persists about a volume besides its records. It is kept after the copy has been
/// erased, so that the node never again votes under an old membership.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyMetadata {
    /// The entry to write back if the map is restored without it.
    pub placement: Placement,
    /// The latest membership that the node knows of.
    pub membership: Membership,
    /// The first positions of the last few epochs that were elected without a node that the
    /// operator had declared lost.
    pub unclean_elections: Vec<Position>,
    /// What the copy knows that it has lost.
    pub integrity: Integrity,
    /// The ids of the latest epochs, in order. They came with version 2, and are stored after the rest.
    #[serde(skip)]
    pub lineage: Vec<EpochId>,
    /// A primary has shown that the copy belongs to a fork. If so, that is stored after the ids.
    #[serde(skip)]
    pub has_fork_mark: bool,
    /// A position that all three copies have flushed. It came with version 5, and is stored after the mark.
    #[serde(skip)]
    pub horizon: Position,
}

/// Tells an epoch from one that has the same number in a fork of the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct EpochId {
    /// The epoch.
    pub epoch: Epoch,
    /// The epoch of the record before its first.
    pub follows: Epoch,
    /// A random number, which its primary chose.
    pub id: u32,
}

/// A loss that an operator has accepted (R17). It begins a new *history* of the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The last record that the new history shares with the old.
    pub kept: Position,
    /// The first epoch of the new history, which also names it.
    pub epoch: Epoch,
}

/// What a copy knows that it has lost (R17). The default describes an empty disk, which may have
/// lost anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Integrity {
    /// The copy has caught up with the volume, and has since lost no more than `damaged_through`
    /// says.
    pub is_complete: bool,
    /// The shared area has durably digested at least this far, so one that has less has lost data.
    pub checkpoint: Index,
    /// The log has reached this position. The journal may lack the records up to it, because they
    /// were damaged, or were released after the checkpoint.
    pub damaged_through: Option<Position>,
    /// The first few damaged records that began or ended an epoch. Only these show which of the
    /// other copies' records belong in the gaps.
    pub damaged_epoch_bounds: [Option<Position>; 4],
}

impl CopyMetadata {
    /// As the journal keeps it. Each later part is left out if it and all that follow it are empty.
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("a vector grows");
        let has_horizon = self.horizon != Position::default();
        if !self.lineage.is_empty() || self.has_fork_mark || has_horizon {
            bytes = postcard::to_extend(&self.lineage, bytes).expect("a vector grows");
        }
        bytes.extend((self.has_fork_mark || has_horizon).then_some(u8::from(self.has_fork_mark)));
        if has_horizon {
            bytes = postcard::to_extend(&self.horizon, bytes).expect("a vector grows");
        }
        bytes.into()
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (metadata, mut rest) = postcard::take_from_bytes(bytes)?;
        let lineage = take_or_default(&mut rest)?;
        let has_fork_mark = take_or_default(&mut rest)?;
        Ok(Self { lineage, has_fork_mark, horizon: take_or_default(&mut rest)?, ..metadata })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_parts_are_stored_with_or_without_each_other() {
        let id = EpochId { epoch: Epoch(2), follows: Epoch(1), id: 1 };
        for parts in 0..8 {
            let (ids, has_fork_mark, index) = (parts & 2, parts & 1 == 1, Index(parts as u64 & 4));
            let metadata = CopyMetadata {
                placement: Placement::default(),
                membership: Membership::from(&Placement::default()),
                unclean_elections: Vec::new(),
                integrity: Integrity::default(),
                lineage: vec![id; ids],
                has_fork_mark,
                horizon: Position { epoch: Epoch(0), index },
            };
            assert_eq!(CopyMetadata::decode(&metadata.encode()), Ok(metadata));
        }
    }
}
