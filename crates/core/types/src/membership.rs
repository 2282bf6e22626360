//! Which nodes hold a volume's copies, as the copies themselves remember it.
//!
//! The map says the same, but it can be restored from a backup. So each choice of copies has an
//! version, and the latest wins wherever it is found: in the map, on a disk or in a message.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, NodeId, Placement, Position};

/// Orders a volume's memberships. Only a primary makes one, so no two have the same.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct MembershipVersion {
    /// The epoch whose primary made it.
    pub epoch: Epoch,
    /// How many it had made before.
    pub step: u32,
}

/// One node takes another's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JointConfig {
    /// The node that leaves.
    pub outgoing: NodeId,
    /// The node that joins.
    pub incoming: NodeId,
}

/// The nodes that have a say in a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// Where it stands among the volume's memberships.
    pub version: MembershipVersion,
    /// The nodes, with both of an exchange. None once the volume has been removed.
    pub copies: Vec<NodeId>,
    /// While there is one, a quorum is needed both without its one node and without its other.
    pub joint: Option<JointConfig>,
}

impl Membership {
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
        Self { version: placement.version, copies: placement.copies.clone(), joint: None }
    }
}

/// What a node keeps of a volume besides its records. It stays after the copy has been erased, so
/// that the node can never again be made to vote as it once did.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CopyMetadata {
    /// The entry to put back, should the map lose it.
    pub placement: Placement,
    /// The latest that the node has heard of.
    pub membership: Membership,
    /// The openings of the last few epochs that began without a node that had been given up.
    pub unclean_elections: Vec<Position>,
    /// What the copy knows that it has lost.
    pub integrity: Integrity,
}

/// What a copy knows that it has lost (R17). The default describes an empty disk, which may have
/// lost anything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Integrity {
    /// The copy has caught up with the volume, and has since lost no more than `damaged_through`
    /// says.
    pub is_complete: bool,
    /// The shared area has made some of the copy durable, so an empty one means that data was lost.
    pub has_checkpoint: bool,
    /// Records in the journal were damaged, and the log ended at this position before that.
    pub damaged_through: Option<Position>,
    /// The first few damaged records that ended an epoch. Only these show what the next one followed.
    pub damaged_epoch_ends: [Option<Position>; 4],
}

impl CopyMetadata {
    /// As the journal keeps it.
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("a vector grows").into()
    }

    /// The inverse of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}
