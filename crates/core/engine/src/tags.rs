//! Keeps a call from outlasting a lock that its process holds in another volume.
//!
//! Volumes share no order, and any clock may stop. So the lock's volume asks the call's volume before it
//! takes a lock away:
//!
//! 1. The lock's volume commits a *note* that the node's session relies on some files' locks in the other volume.
//!    The note's position is the *tag* that such calls carry (`primary/notes.rs`).
//! 2. A note ends only once the other volume has committed that it refuses the tag
//!    (`primary/revocations.rs`).
//! 3. The locks and lock files of a session that has ended stay held while a note of it names their file.
//!
//! The other volume's stream orders a late call against the revocation. Either the call comes first, and so
//! before the next grant, or it is refused. A refusal changes nothing, and the route may try again with a new
//! tag (`route/guarded.rs`). So revoking is always safe. It waits for no lock, so it cannot deadlock.
//! `testing/model` checks these rules.

use std::collections::BTreeSet;

use emberfs_types::{Errno, InodeId, NodeId, Position, VolumeId};
use serde::{Deserialize, Serialize};

use crate::callers::Guard;

/// The answer to a call that was not executed, because a lock that it relies on may have passed on. It
/// never reaches a process.
pub(crate) const REVOKED: Errno = Errno::EKEYREVOKED;

/// Names a note. A later note of the same volume has a greater position, even after an accepted loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tag {
    /// The volume that has the locks.
    pub volume: VolumeId,
    pub note: Position,
}

impl Tag {
    /// A tag that every volume refuses.
    pub fn void() -> Self {
        Self { volume: VolumeId::ROOT, note: Position::default() }
    }
}

/// The files whose locks are relied on. A lock file counts as a lock on its directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LockedFiles {
    Only(BTreeSet<InodeId>),
    All,
}

impl Default for LockedFiles {
    fn default() -> Self {
        Self::Only(BTreeSet::new())
    }
}

impl LockedFiles {
    /// More files than this count as all, which keeps a note under a kilobyte.
    const MAX: usize = 64;

    pub fn of(files: impl IntoIterator<Item = InodeId>) -> Self {
        let files: BTreeSet<_> = files.into_iter().collect();
        if files.len() > Self::MAX { Self::All } else { Self::Only(files) }
    }

    pub fn union(&self, other: &Self) -> Self {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => Self::of(ours | theirs),
            _ => Self::All,
        }
    }

    pub fn contains(&self, file: InodeId) -> bool {
        !matches!(self, Self::Only(files) if !files.contains(&file))
    }

    pub fn covers(&self, other: &Self) -> bool {
        match other {
            Self::Only(files) => files.iter().all(|&file| self.contains(file)),
            Self::All => *self == Self::All,
        }
    }
}

/// How a primary checks, as it executes a call, that the caller still has its locks in other volumes.
#[derive(Clone, Debug, Default)]
pub(crate) enum Reliance {
    /// The caller has no such lock.
    #[default]
    None,
    /// The primary is on the caller's node, which trusts its clock. So it can see for itself whether the
    /// locks' sessions still last (R10), and no note is needed.
    Local(Box<Guard>),
    /// None of these may have been revoked.
    Tags(Vec<Tag>),
}

/// A message between the primaries of two volumes. It is valid in every epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Revocation {
    /// Asks a volume to refuse a node's calls with this tag, or with an earlier one of the same volume.
    Revoke { node: NodeId, tag: Tag },
    /// The volume `by` has committed that.
    Revoked { node: NodeId, by: VolumeId, upto: Position },
}
