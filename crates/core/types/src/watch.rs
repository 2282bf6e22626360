//! What a node is told about the files and directories that its processes watch with inotify.

use serde::{Deserialize, Serialize};

use crate::{InodeId, Instant, Name};

/// A name in a watched directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    /// The directory.
    pub dir: InodeId,
    /// The name.
    pub name: Name,
}

/// A file that has changed, as its watchers know it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The file is watched.
    Itself(InodeId),
    /// Its directory is watched.
    Named(Place),
}

/// A committed change that the watching node's kernel has not seen. Since version 3.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants explain their fields")]
pub enum WatchEvent {
    /// A name was added.
    Created { at: Place, is_directory: bool },
    /// A name was removed.
    Removed { at: Place, is_directory: bool },
    /// A rename. An end that is not watched is left out.
    Moved { from: Option<Place>, to: Option<Place>, is_directory: bool },
    /// A file's contents have changed.
    Written(Subject),
    /// Its attributes have changed.
    Attributes(Subject),
    /// Events may have been missed, so the watchers must look for themselves. It `is_urgent` unless the
    /// inode's time of change says that none was.
    Rescan { inode: InodeId, is_urgent: bool },
}

impl WatchEvent {
    /// The watched inodes that it concerns.
    pub fn inodes(&self) -> impl Iterator<Item = InodeId> + use<> {
        let dir = |place: &Option<Place>| place.as_ref().map(|it| it.dir);
        let both = match self {
            Self::Moved { from, to, .. } => [dir(from), dir(to)],
            Self::Created { at, .. }
            | Self::Removed { at, .. }
            | Self::Written(Subject::Named(at))
            | Self::Attributes(Subject::Named(at)) => [Some(at.dir), None],
            Self::Written(Subject::Itself(inode))
            | Self::Attributes(Subject::Itself(inode))
            | Self::Rescan { inode, .. } => [Some(*inode), None],
        };
        both.into_iter().flatten()
    }

    /// Whether a later copy of the event says all that this one does.
    pub const fn is_idempotent(&self) -> bool {
        matches!(self, Self::Written(_) | Self::Attributes(_) | Self::Rescan { .. })
    }
}

/// From when a watch must not miss a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WatchStart {
    /// The watch was added at this time, or later.
    Added(Instant),
    /// The watch is older, and has probably been told of everything before this time.
    Resumed(Instant),
}
