//! Ends what processes have cached once any of the node's locks may have passed on.
//!
//! A cached read never reaches the node, so no fence can fail it. And the node cannot tell which processes rely on a
//! lock without looking. So every shard's cache has a [bound](CacheBound), which is never later than the session of any
//! held lock. A shard whose bound has passed revokes everything, and then goes on without that session: from then on
//! it gives no entry to a caller whose lock is in doubt.

use emberfs_cache::{CacheBound, Generations};
use emberfs_types::{Instant, RENEWAL_INTERVAL, VolumeId};

use super::{Callers, Table};

/// One shard's part.
#[derive(Default)]
pub(crate) struct BoundKeeper {
    /// No entry is left from before this time.
    revoked_at: Instant,
    due: Instant,
}

impl Table {
    /// Must come before a lock in this volume is granted.
    pub(super) fn bound_caches_by(&self, volume: VolumeId) {
        let until = self.sessions.get(volume).1;
        self.cache_bounds.iter().for_each(|it| it.lower(until));
    }

    /// Takes in a session that has been renewed, since it may have lapsed before.
    pub(super) fn bound_caches_again(&self, volume: VolumeId) {
        let until = self.sessions.get(volume).1;
        let is_late = |it: &CacheBound| it.is_after(until);
        if self.cache_bounds.iter().any(is_late) && self.locked_volumes().any(|it| it == volume) {
            self.bound_caches_by(volume);
        }
    }

    /// A lock can be lost before its session would have lapsed.
    pub(super) fn end_caches(&self) {
        self.cache_bounds.iter().for_each(|it| it.lower(Instant::default()));
    }

    fn locked_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.families.by_id.values().filter(|it| it.lost.is_none()).map(|it| it.file.volume)
    }
}

impl Callers {
    pub fn add_cache(&self, bound: CacheBound) {
        let mut table = self.write();
        table.cache_bounds.push(bound);
        table.locked_volumes().for_each(|it| table.bound_caches_by(it));
    }
}

impl BoundKeeper {
    /// Lets a shard's bound follow the renewals of the sessions.
    pub fn tend(&mut self, generations: &Generations, callers: &Callers, now: Instant) {
        if now < self.due && !generations.is_past_bound(now) {
            return;
        }
        self.due = now + RENEWAL_INTERVAL;
        // Bounds are lowered only under the lock for writing.
        let table = callers.read();
        if generations.is_past_bound(now) {
            generations.revoke_all();
            self.revoked_at = now;
        }
        let ends = table.locked_volumes().map(|it| table.sessions.get(it).1);
        generations
            .set_bound(ends.filter(|&it| it > self.revoked_at).min().unwrap_or(Instant::NEVER));
    }
}
