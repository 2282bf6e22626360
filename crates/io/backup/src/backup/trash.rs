//! Finds the part of a volume's trash that a backup must hold: the removals since its parent.

use std::collections::BTreeSet;

use emberfs_store::{View, VolumeSnapshot};
use emberfs_types::{InodeId, Removal, Trash};

use super::scan::for_each_range;
use crate::Result;
use crate::manifest::SavedTrash;

/// The removals that a backup holds.
pub struct Removed {
    pub saved: SavedTrash,
    /// Their files.
    pub inodes: BTreeSet<InodeId>,
    /// Whether the trash has let go of a removal that no backup holds.
    pub is_partial: bool,
}

impl Removed {
    /// `parent` is what the last backup of the same volume holds.
    pub fn find<V: View>(
        snapshot: &VolumeSnapshot<V>,
        parent: Option<&SavedTrash>,
    ) -> Result<Option<Self>> {
        let Some(trash @ Trash { log, head, tail, gaps, mark, .. }) = snapshot.trash()? else {
            return Ok(None);
        };
        let parent = parent.filter(|parent| parent.log == log && parent.span.end <= tail);
        let wanted = parent.map_or(trash.saved_tail, |parent| parent.span.end);
        // Without a parent, nothing says when the removals before `wanted` were made.
        let span = parent.map_or(head, |_| wanted.max(head))..tail;
        let mut bytes = Vec::new();
        for_each_range(snapshot, log, span.clone(), |it| Ok(snapshot.read(&it, &mut bytes)?))?;
        let removals = Removal::decode_all(span.start, &bytes);
        let since = parent.iter().map(|it| it.latest).fold(trash.complete_since, Ord::max);
        let latest = removals.iter().map(|it| it.time).fold(since, Ord::max);
        Ok(Some(Self {
            saved: SavedTrash { log, span, gaps, mark, since, latest },
            inodes: removals.iter().map(|it| it.inode).collect(),
            is_partial: gaps != trash.saved_gaps || wanted < head,
        }))
    }
}
