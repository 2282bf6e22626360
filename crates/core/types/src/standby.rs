//! What makes a volume part of a *standby*, a cluster that follows another's backups.
//!
//! Only one process may change such a volume: the *follower* that its primary's node has started in the current
//! epoch. No follower may change any other volume. So one that was paused can harm neither its successor's work, nor
//! the mail of a cluster that has been promoted meanwhile.

use serde::{Deserialize, Serialize};

use crate::{Epoch, ProcessId};

/// The value of [`MetaKey::Standby`](crate::MetaKey::Standby). A volume that has never followed has the default.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standby {
    /// Whether only the follower may change the volume.
    pub is_on: bool,
    /// The epoch in which this was read.
    pub epoch: Epoch,
    /// How often it has been swapped.
    pub swaps: u64,
    /// What the commands and the follower tell each other. Any user can read it, and the core does not.
    pub notes: String,
    /// The same, for what only root may read.
    pub private_notes: String,
}

impl std::fmt::Debug for Standby {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Standby").field("is_on", &self.is_on).finish_non_exhaustive()
    }
}

/// The arguments of [`AdminOp::Standby`](crate::AdminOp::Standby).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyOp {
    /// Gives [`Reply::Standby`](crate::Reply::Standby).
    Report,
    /// Stores this, or fails with `ESTALE` unless its epoch and its count of swaps are still the current ones.
    Swap(Box<Standby>),
    /// Has this node's route mark a process's calls as those of that epoch's follower. Any earlier follower on
    /// this node must have ended.
    Follow(ProcessId, Epoch),
}
