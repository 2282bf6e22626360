//! The event feed, which says where each volume is.

use emberfs_types::{Epoch, NodeId, Placement, VolumeId};
use serde::{Deserialize, Serialize};

/// In the runtime directory. Whoever connects gets a line of JSON for each volume, and then one for
/// each move.
pub const SOCKET: &str = "events.sock";

/// A placement as it is shown to operators and scripts, which rely on the field names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The volume.
    pub volume: VolumeId,
    /// Where it appears in the namespace.
    pub path: String,
    /// The node that leads it, or is about to.
    pub primary: NodeId,
    /// The other nodes with a copy.
    pub replicas: Vec<NodeId>,
    /// The primary's epoch.
    pub epoch: Epoch,
}

/// The answer to `locate`.
#[derive(Serialize)]
pub struct Located {
    /// Where the path is kept.
    #[serde(flatten)]
    pub location: Location,
    /// Whether only the node's copy of the map says so. That lacks what has changed while the node could not
    /// reach the map, so the path may be in a newer volume.
    pub hint: bool,
}

impl From<&Placement> for Location {
    fn from(placement: &Placement) -> Self {
        let &Placement { volume, primary, epoch, .. } = placement;
        let replicas = placement.copies.iter().copied().filter(|&node| node != primary).collect();
        Self { volume, path: placement.path.clone(), primary, replicas, epoch }
    }
}

impl Location {
    /// The location as the feed sends it.
    pub fn to_line(&self) -> Vec<u8> {
        let mut line = serde_json::to_vec(self).expect("a location is plain data");
        line.push(b'\n');
        line
    }
}
