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

/// How long a change that exceeds the quota waits for removed files to be closed.
const CLOSE_WAIT: Duration = Duration::from_secs(1);

/// The kernel passes on the changes to one file or directory one at a time, so their waits add up (R11).
/// For this long after a refusal, a change waits only for the removed files that nobody has open.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);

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
        let (arrived, is_queued) = (job.arrived, job.arrived < self.is_over_quota_until);
        if has_orphans
            && self.reaper.has_started(now)
            && (self.reaper.hurry(arrived, now) || (!is_queued && now - arrived < CLOSE_WAIT))
        {
            return None;
        }
        if has_orphans {
            self.is_over_quota_until = now + REFUSAL_LASTS;
        }
        Some(Outcome::plain(Err(Errno::EDQUOT), self.commits.last()))
    }
}
