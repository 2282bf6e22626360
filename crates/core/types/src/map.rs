//! The map: which volume is where, and in which epoch. It is never on the path of a call.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Epoch, FileId, Membership, MembershipVersion, Name, NodeId, Timestamp, VolumeId};

/// The map's entry for a volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placement {
    /// The volume.
    pub volume: VolumeId,
    /// Where it appears in the namespace.
    pub path: String,
    /// The directory and name at which it appears. The root volume has none.
    pub junction: Option<(FileId, Name)>,
    /// The directories that `path` leads through, from `/` to the junction's. The root volume has
    /// none, or `/` itself once an operator has set its owner or mode. That overrides the others.
    #[serde(default)]
    pub way: Vec<Ancestor>,
    /// The greatest epoch claimed so far.
    pub epoch: Epoch,
    /// Who claimed it, and so leads or is about to. In epoch 0, who should lead first.
    pub primary: NodeId,
    /// The nodes that hold a copy, the primary among them.
    pub copies: Vec<NodeId>,
    /// That of a [`Membership`] with just these copies.
    #[serde(default, rename = "edition")]
    pub version: MembershipVersion,
    /// Whether it comes from a backup, or from a node's memory, and nobody has confirmed it since.
    /// Its copies may then be former ones. Only the map can say, so no journal or message holds this.
    #[serde(skip)]
    pub is_restored: bool,
}

impl Placement {
    /// Whether the volume has been removed. Its entry stays, so that its number is never reused.
    pub fn is_removed(&self) -> bool {
        self.copies.is_empty()
    }

    /// A restored entry with what a node knows better, if it knows anything better.
    pub fn mended(&self, known: &Self) -> Option<Self> {
        let is_later = Membership::from(known).supersedes(&Membership::from(self));
        let best = if is_later { known } else { self };
        let mended = Self { epoch: self.epoch.max(known.epoch), is_restored: true, ..best.clone() };
        (self.is_restored && mended != *self).then_some(mended)
    }

    /// The only nodes that need hear of this taking the place of `old`, unless everyone must, as
    /// when a path changes. The others find a volume by asking those that they know to have held it.
    pub fn audience(&self, old: &Self) -> Option<BTreeSet<NodeId>> {
        let Self { epoch, primary, copies, version, is_restored, .. } = self.clone();
        let has_only_moved =
            *self == Self { epoch, primary, copies, version, is_restored, ..old.clone() };
        (has_only_moved && self.is_removed() == old.is_removed())
            .then(|| self.copies.iter().chain(&old.copies).copied().collect())
    }
}

/// A directory above a junction. It is shown like this for as long as a volume lies below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ancestor {
    /// The directory.
    pub dir: FileId,
    /// Its permission bits.
    pub mode: u16,
    /// Its owner.
    pub uid: u32,
    /// Its group.
    pub gid: u32,
    /// When it was last modified, before the first volume was made below it.
    pub time: Timestamp,
}

/// The map's entry for a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The node.
    pub node: NodeId,
    /// The `host:port` at which its peers reach it.
    pub address: String,
    /// What it may fail together with. A node that names no rack is taken to fail alone.
    pub rack: Option<String>,
    /// What the operator wants of it.
    pub state: MemberState,
    /// How often the entry has been changed. The latest wins, in the map or in a node's memory.
    #[serde(default, rename = "edition")]
    pub version: u32,
}

impl Member {
    /// This entry, to be stored in place of `old`.
    #[must_use]
    pub fn replacing(self, old: Option<&Self>) -> Self {
        let Some(old) = old else { return self };
        let same = Self { version: old.version, ..self };
        Self { version: old.version + u32::from(same != *old), ..same }
    }
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// It may be given copies.
    Active,
    /// Its copies are to go elsewhere.
    Draining,
    /// It will never return, and nobody waits for it.
    Forgotten,
}

/// What the core asks of the map. The shell answers each with one [`MapEvent`], in any order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum MapRequest {
    /// A linearizable read.
    Read(VolumeId),
    /// Stores `new` if the entry is still `old`.
    Swap {
        /// What the candidate last saw.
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
