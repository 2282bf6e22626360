//! Whether the kernel has kept the attributes that the invalidator was to fetch for one open file.
//!
//! The kernel keeps none while an `fallocate` may extend the file, and a process can repeat that call
//! without a pause. The refresh is then *missed*, and the kernel goes on with an old size, mode and owner.
//! The calls that would rely on those, and that make a request, are refused until a refresh has succeeded.

use std::time::Duration;

use emberfs_types::Instant;

/// For how long after a missed refresh has been made up for a lock may yet arrive that used the old size.
const REACHING_DAEMON: Duration = Duration::from_millis(500);

/// Counts the changes to a file's mode and owner that the kernel may have discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RightsVersion(u64);

#[derive(Debug, Default)]
pub struct Refreshes {
    /// Whether the file has had such an `fallocate`.
    pub was_extended: bool,
    is_missed: bool,
    /// Whether one of the missed refreshes may have been needed to lower the size. Raising it needs none.
    is_size_missed: bool,
    size_in_doubt_until: Instant,
    latest: RightsVersion,
    /// What `latest` was when the last refresh began.
    fetching: RightsVersion,
    kept: RightsVersion,
}

impl Refreshes {
    pub const fn note_new_rights(&mut self) {
        self.latest.0 += 1;
    }

    pub const fn begin(&mut self) {
        self.fetching = self.latest;
    }

    pub const fn miss(&mut self, is_for_size: bool) {
        self.is_missed = true;
        self.is_size_missed |= is_for_size;
    }

    /// Notes the end of an invalidation, and whether the kernel kept one of its lookups.
    pub fn end(&mut self, is_kept: bool, now: Instant) {
        if self.is_size_missed && is_kept {
            (self.is_size_missed, self.size_in_doubt_until) = (false, now + REACHING_DAEMON);
        }
        self.is_missed &= !is_kept;
        if !self.is_missed {
            self.kept = self.fetching;
        }
    }

    pub const fn is_missed(&self) -> bool {
        self.is_missed
    }

    pub fn doubts_size(&self, now: Instant) -> bool {
        self.is_size_missed || now < self.size_in_doubt_until
    }

    /// The latest rights, unless the kernel has them.
    pub fn awaited_rights(&self) -> Option<RightsVersion> {
        (self.kept < self.latest).then_some(self.latest)
    }

    pub fn has_kept(&self, rights: RightsVersion) -> bool {
        self.kept >= rights
    }
}
