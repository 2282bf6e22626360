//! Enforces a volume's quota.
//!
//! The usage and the quota are metadata entries in the stream, so both survive a takeover. A change
//! that would exceed the quota fails with `EDQUOT`.
//!
//! A logged or leased write has already returned success, so it is never refused. Instead a volume
//! that is near its quota gives out neither the permit to log nor write leases, and every write then
//! waits for the primary's answer.

use std::time::Duration;

use emberfs_types::{Errno, InodeId, Instant, VolumeSpace};

use super::execute::Outcome;
use super::{Job, Primary};

/// Writes must wait for their answer once the quota has fewer bytes left than this. It is twice
/// what one node may have written under leases, or the full logs of thirty processes.
const MARGIN: u64 = 16 << 20;

/// How long a change that exceeds the quota waits for removed files to be reclaimed.
const RECLAIM_WAIT: Duration = Duration::from_secs(1);

/// The kernel passes on the changes to one file or directory one at a time, so their waits add up (R11).
/// Once a volume's changes have waited in vain for this long in all, none waits for as long again.
const WAITS_MAX: Duration = Duration::from_secs(2);

/// For how long the changes that were lately refused had waited. A wait that ends with room does not count.
#[derive(Default)]
pub(super) struct QuotaWaits {
    total: Duration,
    /// When the last of those waits ended.
    last: Instant,
}

impl QuotaWaits {
    /// The total, if a change that has waited since `arrived` is refused now. Overlaps count once.
    fn total_with(&self, arrived: Instant, now: Instant) -> Duration {
        let earlier = if arrived - self.last < WAITS_MAX { self.total } else { Duration::ZERO };
        earlier + (now - arrived.max(self.last))
    }

    fn note_refusal(&mut self, arrived: Instant, now: Instant) {
        let was_allowed = self.total_with(arrived, arrived) < WAITS_MAX;
        if was_allowed && now > arrived {
            *self = Self { total: self.total_with(arrived, now), last: now };
        }
    }
}

impl Primary {
    pub fn space(&self) -> VolumeSpace {
        self.fs.space()
    }

    pub(super) fn is_near_quota(&self) -> bool {
        self.space().bytes_left().is_some_and(|left| left < MARGIN)
    }

    /// Refuses a change that exceeds the quota. Returns `None` if the change should be parked,
    /// because removed files still count, and a write that follows an `rm` is expected to succeed.
    pub(super) fn refuse_over_quota(&mut self, job: &Job, now: Instant) -> Option<Outcome> {
        let has_orphans = self.fs.orphans_from(InodeId(0)).next().is_some();
        let may_fit_soon = has_orphans
            && self.reaper.has_started(now)
            && now - job.arrived < RECLAIM_WAIT
            && self.quota_waits.total_with(job.arrived, now) < WAITS_MAX;
        if may_fit_soon {
            return None;
        }
        self.quota_waits.note_refusal(job.arrived, now);
        Some(Outcome::plain(Err(Errno::EDQUOT), self.commits.last()))
    }
}
