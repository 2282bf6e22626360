//! The files that the kernel could read from memory, as the daemon and the warden each list them.
//!
//! Each volume has a *deadline*, shortly before its watches run out, which the daemon keeps putting
//! off. If it passes, the warden [blinds](crate::blinding) the volume's files (R10).

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_types::{FileId, InodeId, Instant, VolumeId};
use rustix::time::{ClockId, clock_gettime};

/// What the warden is given to blind a volume's files, before its watches run out.
pub const MARGIN: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct Guards {
    /// With whether the kernel has read pages of it.
    pub files: BTreeMap<FileId, bool>,
    pub deadlines: BTreeMap<VolumeId, Instant>,
}

impl Guards {
    pub fn files_in(&self, volume: VolumeId) -> impl Iterator<Item = (FileId, bool)> {
        let [first, last] = [0, u64::MAX].map(|inode| FileId { volume, inode: InodeId(inode) });
        self.files.range(first..=last).map(|(&file, &has_pages)| (file, has_pages))
    }
}

/// The engine's clock.
pub fn now() -> Instant {
    let now = clock_gettime(ClockId::Boottime);
    Instant(now.tv_sec.cast_unsigned() * 1_000_000_000 + now.tv_nsec.cast_unsigned())
}
