//! Handles a filling disk. Writers should not fail while space can still be reclaimed, and deleting
//! must always work, although it needs some space itself. There are four stages as the free space
//! shrinks:
//!
//! 1. Space is *tight*. Segments are cleaned as fast as possible, and digestion is slowed in
//!    proportion to the remaining space. The journal then fills, which slows the writers to the
//!    rate at which space is reclaimed.
//! 2. Space is *low*, unless enough is waiting to be reclaimed. Volumes that need this copy for
//!    their quorum accept only deletions. The other volumes keep sending it records.
//! 3. The disk is *full*, and the node is sent no more data (R19). There is still enough space to
//!    digest the whole journal, and the records that a primary has kept for this node.
//! 4. If another program fills the disk, the ballast file is deleted. New contents never get the
//!    last half of the ballast's space, because the index and the cleaner need it in order to
//!    reclaim more. The space for digesting one journal is kept in a second file, the *reserve*,
//!    which is shortened only as jobs need it. The deletions that would free space are behind
//!    those jobs. A compaction that has [found no room](crate::stalls) may borrow it.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use emberfs_types::SpaceLevel;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use serde::{Deserialize, Serialize};

use crate::config::{Config, Sizes};
use crate::disk::lacks_descriptor;

pub const BALLAST: &str = "ballast";
const PROBE: &str = "probe";
pub const RESERVE: &str = "reserve";

/// While space is tight, digestion is held to the rate that would use up what is left in this time.
const RUNWAY: Duration = Duration::from_secs(2);

/// How long the ballast is kept on a full disk, unless a job needs it. A program that is still filling
/// the disk would take its room too, and most stop at their first `ENOSPC`.
const BALLAST_DELAY: Duration = Duration::from_secs(1);

/// The disk under a shared area, in bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// Its size.
    pub total: u64,
    /// What may still be written before space is low.
    pub available: u64,
    /// Whether there is no room for new data, which is so unless the level is ample.
    pub low: bool,
    /// How short of room it is.
    pub level: SpaceLevel,
}

pub struct SpaceMonitor {
    dir: PathBuf,
    pub sizes: Sizes,
    total: u64,
    /// What was free at the last refresh.
    free: u64,
    /// What cleaning and deleting segments would give back, as last counted.
    reclaimable: u64,
    level: SpaceLevel,
    has_ballast: bool,
    /// Since when less than a ballast's size has been free.
    short_since: Option<Instant>,
    /// The length of the reserve.
    reserved: u64,
    /// How much more it had before compactions borrowed it.
    lent: u64,
    pretends_full: bool,
}

impl SpaceMonitor {
    pub fn new(dir: &Path, config: &Config) -> io::Result<Self> {
        let disk = statvfs(dir)?;
        let total = disk.f_blocks * disk.f_frsize;
        let (sizes, has_ballast) = (Sizes::new(config, total), dir.join(BALLAST).exists());
        let reserved = fs::metadata(dir.join(RESERVE)).map_or(0, |file| file.blocks() * 512);
        let (free, reclaimable, level, pretends_full) = Default::default();
        Ok(Self {
            dir: dir.to_owned(),
            sizes,
            total,
            free,
            reclaimable,
            level,
            has_ballast,
            // A disk that is full at the start has been so for a while, and opening needs room.
            short_since: Instant::now().checked_sub(BALLAST_DELAY),
            reserved,
            lent: 0,
            pretends_full,
        })
    }

    /// Measures the free space, and allocates or releases the ballast.
    pub fn refresh(&mut self) -> Space {
        let Sizes { ballast, reserve, full, low, ample, .. } = self.sizes;
        self.measure();
        self.short_since =
            (self.free < ballast).then(|| self.short_since.unwrap_or_else(Instant::now));
        if self.has_ballast && self.short_since.is_some_and(|it| it.elapsed() >= BALLAST_DELAY) {
            self.release_ballast();
        } else if !self.has_ballast && self.free + self.reserved > ample + ballast {
            self.allocate_ballast();
        }
        if self.reserved != reserve && self.has_ballast && self.spare() > ample {
            self.resize_reserve(reserve);
        }
        // Each level has some hysteresis, so that the disk does not flap between two.
        let spare = self.spare();
        let full = if self.level == SpaceLevel::Full { full.midpoint(low) } else { full };
        let wanted = if self.level == SpaceLevel::Ample { low } else { ample };
        self.level = match spare {
            _ if spare < full => SpaceLevel::Full,
            _ if spare + self.reclaimable < wanted => SpaceLevel::Low,
            _ => SpaceLevel::Ample,
        };
        let is_low = self.level >= SpaceLevel::Low;
        let available = if is_low { 0 } else { spare.saturating_sub(low) };
        Space { total: self.total, available, low: is_low, level: self.level }
    }

    /// The free space for clients. It excludes the ballast's space, even while the ballast is
    /// released. It includes the reserve, for which the levels allow.
    fn spare(&self) -> u64 {
        let reserved = if self.pretends_full { 0 } else { self.reserved };
        (self.free + reserved).saturating_sub(if self.has_ballast { 0 } else { self.sizes.ballast })
    }

    pub fn pretend_full(&mut self, is_full: bool) {
        self.pretends_full = is_full;
    }

    pub fn reclaimable(&self) -> u64 {
        self.reclaimable
    }

    pub fn set_reclaimable(&mut self, bytes: u64) {
        self.reclaimable = bytes;
    }

    /// Whether reclaiming space is urgent.
    pub fn is_tight(&self) -> bool {
        self.spare() < self.sizes.tight
    }

    /// Whether the disk is half way from low to full.
    pub fn is_nearly_full(&self) -> bool {
        self.spare() < self.sizes.full.midpoint(self.sizes.low)
    }

    /// How long to wait before storing so many bytes of new contents. Once space is low nothing
    /// waits, because the deletions that will free it are queued behind what is in the journal.
    pub fn backpressure(&self, bytes: u64) -> Duration {
        if !self.is_tight() || self.level != SpaceLevel::Ample {
            return Duration::ZERO;
        }
        let left = self.spare().saturating_sub(self.sizes.low) as f64;
        let rate = (left / RUNWAY.as_secs_f64()).max(self.sizes.digest_rate_min as f64);
        Duration::from_secs_f64(bytes as f64 / rate)
    }

    /// The same for a chunk of an import. It waits only while space is ample thanks to room that has yet
    /// to be reclaimed.
    pub fn import_backpressure(&self, bytes: u64) -> Duration {
        if self.spare() < self.sizes.low { self.backpressure(bytes) } else { Duration::ZERO }
    }

    /// What was free at the last refresh.
    pub fn free(&self) -> u64 {
        self.free
    }

    /// Whether a file of half the ballast's size can be made. The free space shows neither inodes nor quotas.
    pub fn takes_new_file(&self) -> bool {
        let path = self.dir.join(PROBE);
        let made = allocate(&path, self.sizes.ballast / 2);
        drop(fs::remove_file(path));
        made.is_ok()
    }

    /// Whether this many bytes of new contents may be written. It may let go of the ballast, and of
    /// some of the reserve.
    pub fn make_room(&mut self, bytes: u64) -> bool {
        let needed = bytes + self.sizes.ballast / 2;
        if self.free < needed {
            self.release_ballast();
        }
        if self.free < needed && self.reserved > 0 && !self.pretends_full {
            let lacking = (needed - self.free).next_multiple_of(self.sizes.ballast / 16 + 1);
            self.resize_reserve(self.reserved.saturating_sub(lacking));
        }
        self.free >= needed
    }

    /// Gives a job that has run out of room the ballast, or else a step of the reserve.
    pub fn release_more(&mut self) {
        if self.has_ballast {
            self.release_ballast();
        } else if self.reserved > 0 {
            self.resize_reserve(self.reserved.saturating_sub(self.sizes.ballast / 8));
        }
    }

    pub fn release_all(&mut self) {
        self.release_ballast();
        if self.reserved > 0 {
            self.resize_reserve(0);
        }
    }

    /// Whether a memtable can be flushed. If not, another program has taken the ballast's room.
    pub fn has_room_for_index(&mut self) -> bool {
        self.measure();
        self.free >= self.sizes.ballast / 2
    }

    /// Lets compactions use the reserve's room, until [`Self::take_back_reserve`].
    pub fn lend_reserve(&mut self) {
        if self.reserved > 0 {
            self.lent += self.reserved;
            self.resize_reserve(0);
        }
    }

    /// Takes back as much of what was lent as leaves the ballast's room free.
    pub fn take_back_reserve(&mut self) {
        self.lent = self.lent.min(self.sizes.reserve.saturating_sub(self.reserved));
        if self.lent > 0 {
            self.measure();
            let bytes = self.lent.min(self.free.saturating_sub(self.sizes.ballast));
            if bytes > 0 {
                self.lent -= bytes;
                self.resize_reserve(self.reserved + bytes);
            }
        }
    }

    fn resize_reserve(&mut self, len: u64) {
        let is_growing = len > self.reserved;
        let file =
            File::options().write(true).create(true).truncate(false).open(self.dir.join(RESERVE));
        let resized = file.and_then(|file| {
            if is_growing {
                Ok(fallocate(file, FallocateFlags::empty(), 0, len)?)
            } else {
                file.set_len(len)
            }
        });
        match resized {
            Err(error) if lacks_descriptor(&error) => return,
            Err(error) => tracing::warn!(%error, "cannot hold back room for digesting the journal"),
            Ok(()) => {}
        }
        self.reserved = len;
        self.measure();
    }

    pub fn release_ballast(&mut self) {
        if std::mem::take(&mut self.has_ballast) {
            release_ballast(&self.dir);
            self.measure();
        }
    }

    fn allocate_ballast(&mut self) {
        match allocate(&self.dir.join(BALLAST), self.sizes.ballast) {
            // Only this failure passes, so the next refresh tries again.
            Err(error) if lacks_descriptor(&error) => return,
            Err(error) => tracing::warn!(%error, "cannot hold back room for a full disk"),
            Ok(()) => {}
        }
        self.has_ballast = true;
        self.measure();
    }

    fn measure(&mut self) {
        if let Ok(disk) = statvfs(&self.dir) {
            self.total = disk.f_blocks * disk.f_frsize;
            self.free = if self.pretends_full { 0 } else { disk.f_bavail * disk.f_frsize };
        }
    }
}

fn allocate(path: &Path, len: u64) -> io::Result<()> {
    Ok(fallocate(File::create(path)?, FallocateFlags::empty(), 0, len)?)
}

pub fn release_ballast(dir: &Path) {
    // There may be none, and nothing else could be done about one that stays.
    drop(fs::remove_file(dir.join(BALLAST)));
}

#[test]
fn the_size_of_the_disk_is_measured_again() {
    let dir = tempfile::tempdir().unwrap();
    let mut monitor = SpaceMonitor::new(dir.path(), &Config::default()).unwrap();
    let enlarged = monitor.total;
    monitor.total /= 10;
    monitor.measure();
    assert_eq!(monitor.total, enlarged);
}
