//! The map: which volume is where, and in which epoch. It is never on the path of a call.

use serde::{Deserialize, Serialize};

use crate::{Epoch, FileId, Name, NodeId, VolumeId};

/// The map's entry for a volume.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// The volume.
    pub volume: VolumeId,
    /// Where it appears in the namespace, for people.
    pub path: String,
    /// The directory and name at which it appears. The root volume has none.
    pub junction: Option<(FileId, Name)>,
    /// The greatest epoch claimed so far.
    pub epoch: Epoch,
    /// Who claimed it, and so leads or is about to. In epoch 0, who should lead first.
    pub primary: NodeId,
    /// The nodes that hold a copy, the primary among them.
    pub copies: Vec<NodeId>,
}

/// What the core asks of the map. The shell answers each with one [`MapEvent`], in any order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MapRequest {
    /// A linearizable read.
    Read(VolumeId),
    /// Stores `new` if the entry is still `old`.
    Swap {
        /// What the claimant last saw.
        old: Box<Placement>,
        /// What it wants.
        new: Box<Placement>,
    },
}

/// What the core hears from the map.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MapEvent {
    /// News from watching the map, which may be old.
    Seen(Placement),
    /// The entry as it was at some moment after a read, or a swap that lost, was asked for.
    Read(Placement),
    /// This node's swap stored this entry.
    Swapped(Placement),
    /// The request got no answer. A swap may or may not have happened.
    Failed(VolumeId),
}
