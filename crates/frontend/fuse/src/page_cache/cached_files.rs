//! The files that the kernel could read from its cache. This is the invalidator's list.
//!
//! Each volume has a deadline, shortly before the primary may stop telling this node of changes.
//! The daemon keeps extending it. If it passes, the invalidator drops the pages of the volume's
//! files, and the [gate](super::gate) guards their sizes (R10).

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{FileId, Instant, VolumeId};

/// How long the invalidator has to drop a volume's pages, before the node's callbacks run out.
pub const MARGIN: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct CachedFiles {
    /// Each file, and whether the kernel has read pages of it.
    pub files: BTreeMap<FileId, bool>,
    pub deadlines: BTreeMap<VolumeId, Instant>,
}

impl CachedFiles {
    pub fn files_in(&self, volume: VolumeId) -> impl Iterator<Item = (FileId, bool)> {
        self.files.range(FileId::all_in(volume)).map(|(&file, &has_pages)| (file, has_pages))
    }
}
