//! What a volume's stream records about the volumes that are mounted inside it.
//!
//! The map says where each volume appears, but a node's view of it can be old, and a write to it
//! can be late or forged. So the parent volume keeps its own record of each mount point.

use serde::{Deserialize, Serialize};

use crate::{InodeId, Timestamp};

/// The record of one mount point, under [`MetaKey::Junction`](crate::MetaKey::Junction).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Junction {
    /// How far the mounted volume has come.
    pub stage: JunctionStage,
    /// When it reached that stage.
    pub since: Timestamp,
    /// The directories of this volume above the mount point. They are *pinned*: their names,
    /// owners, modes and times cannot be changed while the record exists.
    pub above: Vec<InodeId>,
    /// The owner and mode of the covered directory, which the mounted volume's top inherits.
    pub ownership: Ownership,
}

/// The stages of a mounted volume, in order. None is ever taken back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JunctionStage {
    /// The directory is closed, and the volume's entry may be on its way to the map.
    Creating,
    /// The volume is in use.
    Live,
    /// An operator is removing the volume.
    Removing,
    /// The volume is gone and the directory is open again, but some node may not know that.
    Reopened,
    /// Every node knows. A record that reaches this stage is deleted.
    Released,
}

/// A directory's owner, group and mode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of an inode")]
pub struct Ownership {
    pub uid: u32,
    pub gid: u32,
    pub mode: u16,
}

impl Ownership {
    /// What a volume's top directory has until it inherits another's.
    pub const ROOT: Self = Self { uid: 0, gid: 0, mode: 0o755 };
}
