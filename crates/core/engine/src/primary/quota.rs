//! Enforces a volume's quota.
//!
//! The usage and the quota are metadata entries in the stream, so both survive a takeover. A change
//! that would exceed the quota fails with `EDQUOT`.
//!
//! A logged or leased write has already returned success, so it is never refused. Instead a volume
//! that is near its quota gives out neither the permit to log nor write leases, and every write then
//! waits for the primary's answer.
//!
//! Dovecot must write to its own files in order to delete mail, and does so under a lock file. So in a volume
//! where lock files are used, the last bytes of the quota are a reserve for their holders.

use std::time::Duration;

use emberfs_fs::Miss;
use emberfs_types::{
    Change, Edit, Errno, InodeId, Instant, Journal, MetaKey, Op, SharedArea, Usage, Version,
    VolumeSpace,
};

use super::execute::Outcome;
use super::orphans::BUSY;
use super::{Env, Job, Primary};

/// Writes must wait for their answer once the quota has fewer bytes left than this. It is twice
/// what one node may have written under leases, or the full logs of thirty processes.
const MARGIN: u64 = 16 << 20;

/// How long a change that exceeds the quota waits for removed files to be closed.
const CLOSE_WAIT: Duration = Duration::from_secs(1);

/// The kernel passes on the changes to one file or directory one at a time, so their waits add up (R11).
/// For this long after a refusal, a change waits only if the removed files that nobody has open make room for it.
const REFUSAL_LASTS: Duration = Duration::from_secs(2);

/// How much of a limit of bytes is reserved: a hundredth, or 1 MiB, but never over an eighth.
fn reserve(limit: u64) -> u64 {
    (limit / 100).max(1 << 20).min(limit / 8)
}

impl Primary {
    pub fn space(&self) -> VolumeSpace {
        self.fs.space()
    }

    /// The space as it is for all but the writes of a lock file's holder.
    fn unreserved_space(&self) -> VolumeSpace {
        let mut space = self.space();
        if self.keeps_reserve && !self.fs.standby().is_on {
            space.quota.bytes = space.quota.bytes.map(|limit| limit - reserve(limit));
        }
        space
    }

    fn space_for(&self, Job { request, .. }: &Job) -> VolumeSpace {
        let is_holders_write = request.is_by_holder && matches!(request.op, Op::Write(_));
        if is_holders_write { self.space() } else { self.unreserved_space() }
    }

    /// Begins to keep the reserve if a call shows that lock files are used. Before version 6 no write could use it.
    pub(super) fn note_lock_file_use(&mut self, Job { request, .. }: &Job, version: Version) {
        self.keeps_reserve |= request.is_by_holder
            && !matches!(request.op, Op::Lock { .. })
            && version >= Version::V6;
    }

    /// Whether a change would take room that is reserved for others.
    pub(super) fn takes_reserve(&self, job: &Job, after: Usage) -> bool {
        self.space().allows(after) && !self.space_for(job).allows(after)
    }

    pub(super) fn is_near_quota(&self) -> bool {
        self.unreserved_space().bytes_left().is_some_and(|left| left < MARGIN)
    }

    /// Refuses a change that exceeds the quota. Returns `None` if the change should be parked,
    /// because removed files still count, and a write that follows an `rm` is expected to succeed.
    pub(super) fn refuse_over_quota(
        &mut self,
        job: &Job,
        after: Usage,
        area: &impl SharedArea,
        now: Instant,
    ) -> Option<Outcome> {
        let has_orphans = self.fs.orphans_from(InodeId(0)).next().is_some();
        let (arrived, is_queued) = (job.arrived, job.arrived < self.is_over_quota_until);
        if has_orphans && self.reaper.has_started(now) {
            let has_time = now - arrived < CLOSE_WAIT;
            if self.reaper.awaits_sweep(arrived, now)
                || (has_time && self.may_fit_soon(job, after, area))
            {
                self.reaper.hurry(now);
                return None;
            } else if has_time && !is_queued {
                return None;
            }
        }
        if has_orphans {
            self.is_over_quota_until = now + REFUSAL_LASTS;
        }
        Some(Outcome::plain(Err(Errno::EDQUOT), self.commits.last()))
    }

    /// Goes on counting a file whose cut could not. That must follow each fetch of its map, whose
    /// result is kept only for calls.
    pub(super) fn recount<J: Journal, S: SharedArea>(&mut self, env: &mut Env<'_, J, S>) {
        let Some(inode) = self.fs.recounting().filter(|_| self.is_staying()) else { return };
        env.shared.wake_at(env.shared.now + BUSY);
        let edit = match self.fs.recount(env.area) {
            Ok(None) => return,
            Ok(Some(edit)) => edit,
            Err(Miss::Damaged(damage)) if env.replicator.is_unrepairable(damage) => {
                Edit::of([Change::RemoveMeta(MetaKey::Recount(inode))])
            }
            Err(miss) => return self.handle_miss(miss, env),
        };
        if self.can_append(0, env) {
            self.try_change(edit, &[inode], env);
        }
    }

    /// Whether the quota may allow this usage once the orphans that nobody has open are reclaimed.
    fn may_fit_soon(&self, job: &Job, mut after: Usage, area: &impl SharedArea) -> bool {
        /// With more than these, it is assumed to.
        const COUNTED_MAX: usize = 512;
        let mut space = self.space_for(job);
        self.reaper.closed().enumerate().any(|(counted, inode)| {
            let Ok(freed) = self.fs.orphan_usage(area, inode) else { return true };
            (space.used, after) = (space.used.minus(freed), after.minus(freed));
            counted == COUNTED_MAX || space.allows(after)
        })
    }
}
