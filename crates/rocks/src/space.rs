//! Keeps a filling disk from becoming a trap, in which deleting needs room that is not there.
//!
//! There are three lines of defence. While there is still room for all that the journal holds,
//! space is called *low*, and the core refuses everything but deletion. If something else fills the
//! disk, the ballast is let go. And the last half of the ballast's room is never given to new
//! contents, because the index and the cleaning of segments need it to give space back.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, statvfs};
use serde::{Deserialize, Serialize};

use crate::config::{Config, Sizes};

const BALLAST: &str = "ballast";

/// The disk under a shared area, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// Its size.
    pub total: u64,
    /// What may still be written before space is low.
    pub available: u64,
    /// Whether only deleting should be allowed.
    pub low: bool,
}

pub struct Gauge {
    dir: PathBuf,
    pub sizes: Sizes,
    total: u64,
    /// What was free at the last look.
    free: u64,
    low: bool,
    ballasted: bool,
}

impl Gauge {
    pub fn new(dir: &Path, config: &Config) -> io::Result<Self> {
        let disk = statvfs(dir)?;
        let total = disk.f_blocks * disk.f_frsize;
        let (sizes, ballasted) = (Sizes::new(config, total), dir.join(BALLAST).exists());
        Ok(Self { dir: dir.to_owned(), sizes, total, free: 0, low: false, ballasted })
    }

    /// Measures the disk, and takes on or lets go of the ballast.
    pub fn look(&mut self) -> Space {
        let Sizes { ballast, low, ample, .. } = self.sizes;
        self.measure();
        if self.ballasted && self.free < ballast {
            self.release_ballast();
        } else if !self.ballasted && self.free > ample + ballast {
            self.take_on_ballast();
        }
        // The ballast's room is not the clients' to fill, even while it is lent out.
        let spare = self.free.saturating_sub(if self.ballasted { 0 } else { ballast });
        self.low = spare < if self.low { ample } else { low };
        let available = if self.low { 0 } else { spare - low };
        Space { total: self.total, available, low: self.low }
    }

    /// What was free at the last look.
    pub fn free(&self) -> u64 {
        self.free
    }

    /// Whether this many bytes of new contents may be written. It may let go of the ballast.
    pub fn make_room(&mut self, bytes: u64) -> bool {
        let needed = bytes + self.sizes.ballast / 2;
        if self.free < needed {
            self.release_ballast();
        }
        self.free >= needed
    }

    pub fn release_ballast(&mut self) {
        if std::mem::take(&mut self.ballasted) {
            release_ballast(&self.dir);
            self.measure();
        }
    }

    fn take_on_ballast(&mut self) {
        let allocated = File::create(self.dir.join(BALLAST))
            .and_then(|file| Ok(fallocate(file, FallocateFlags::empty(), 0, self.sizes.ballast)?));
        if let Err(error) = allocated {
            tracing::warn!(%error, "cannot hold back room for a full disk");
        }
        self.ballasted = true;
        self.measure();
    }

    fn measure(&mut self) {
        if let Ok(disk) = statvfs(&self.dir) {
            self.free = disk.f_bavail * disk.f_frsize;
        }
    }
}

pub fn release_ballast(dir: &Path) {
    // There may be none, and nothing else could be done about one that stays.
    drop(fs::remove_file(dir.join(BALLAST)));
}
