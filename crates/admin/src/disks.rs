//! What a node says of its slow disks, and what it can be told to do with them.

use std::collections::BTreeSet;
use std::path::PathBuf;

use emberfs_shelf::{ShelfId, ShelfSpace, Trouble};
use emberfs_types::VolumeId;
use serde::{Deserialize, Serialize};

/// The disks need attention once less than one part in this many is free.
const FREE_SHARE_MIN: u64 = 20;

/// An order about a node's slow disks. Each only begins its work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskOrder {
    /// Reads `cold_dirs` from the configuration again.
    Rescan,
    /// Fetches a failed disk's contents from the other copies, until it works again. Nothing is erased.
    Refill(ShelfId),
    /// Moves all contents to the slow disks, however new they are.
    Age,
    /// Removes the packs on a disk that the node's index does not know.
    Clean(ShelfId),
}

/// A node's slow disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowDisks {
    /// Each of `cold_dirs`, and then each disk that has contents and is in none of them.
    pub disks: Vec<SlowDisk>,
    /// Whether an order to age or to clean is being carried out.
    pub is_busy: bool,
    /// Why the last such order failed.
    pub error: Option<String>,
}

/// One slow disk, or a directory in which one is expected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowDisk {
    /// Its directory, unless it has not been found.
    pub dir: Option<PathBuf>,
    /// The id in its label, if that has been read.
    pub id: Option<ShelfId>,
    /// Why its directory cannot be used.
    pub trouble: Option<Trouble>,
    /// Whether its packs are being moved to the other disks.
    pub is_draining: bool,
    /// Whether its contents are being fetched from other nodes.
    pub is_refilling: bool,
    /// Its size when that was last measured.
    pub space: ShelfSpace,
    /// The volumes that have contents on it.
    pub volumes: BTreeSet<VolumeId>,
    /// The size of those contents.
    pub content_bytes: u64,
    /// The rest of its packs.
    pub garbage_bytes: u64,
    /// The packs on it that the node's index does not know.
    pub stray_bytes: u64,
    /// Why the last attempt to write or move its packs failed.
    pub error: Option<String>,
}

impl SlowDisk {
    /// Whether it can be read.
    pub const fn works(&self) -> bool {
        self.dir.is_some() && self.trouble.is_none()
    }

    /// Whether it is given new packs.
    pub const fn is_active(&self) -> bool {
        self.works() && !self.is_draining
    }

    /// What `emberfs disk` calls it: its directory, or else its id.
    pub fn name(&self) -> String {
        let dir = self.dir.as_ref().map(|dir| dir.display().to_string());
        dir.or(self.id.map(|id| id.to_string())).unwrap_or_default()
    }

    fn problem(&self) -> Option<String> {
        let trouble = self.trouble.as_ref().map_or("is missing".into(), ToString::to_string);
        let (name, runbook) = (self.name(), "\"A failed slow disk\" in the runbook");
        let advice = match self.trouble {
            _ if self.works() => return None,
            _ if self.is_refilling => "Its contents are being fetched from other nodes.".into(),
            Some(Trouble::Unlabelled) => format!(
                "Mount the disk. If it is new, run `emberfs disk add {name}`, or `replace` if it \
                 takes the place of a failed one."
            ),
            None => format!("Mount it in one of `cold_dirs`, or see {runbook}."),
            Some(_) => format!("See {runbook}."),
        };
        Some(format!("The slow disk {name} {trouble}. {advice}"))
    }
}

impl SlowDisks {
    /// The size of the disks that are given new packs.
    pub fn active_space(&self) -> ShelfSpace {
        let active = || self.disks.iter().filter(|it| it.is_active()).map(|it| it.space);
        ShelfSpace {
            total: active().map(|it| it.total).sum(),
            free: active().map(|it| it.free).sum(),
        }
    }

    pub(crate) fn problems(&self) -> impl Iterator<Item = String> {
        let ShelfSpace { total, free } = self.active_space();
        let full = "This node's slow disks are nearly full, after which old mail stays on its main disk. \
                    Add one with `emberfs disk add`, or move volumes away.";
        let full = (free < total / FREE_SHARE_MIN).then(|| full.into());
        self.disks.iter().filter_map(SlowDisk::problem).chain(full)
    }
}
