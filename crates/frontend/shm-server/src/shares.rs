//! Per-user limits on channels and on engine time, so that one user cannot starve the others.
//!
//! A process that is refused falls back to the mount. So a limit makes its user slower, but never
//! makes a call fail.

use std::collections::HashMap;
use std::time::Duration;

use emberfs_shm::thread_cpu_time;
use emberfs_types::{Instant, ShardId};

/// In each shard, processes beyond this many use the mount. Their logs take 650 MiB between them.
pub const CHANNELS_MAX: usize = 1280;
// The limits for each user protect others only if no limit of the whole node is reached first. As many
// logs again may be waiting to be removed.
const _: () = assert!(2 * CHANNELS_MAX * ShardId::COUNT < emberfs_shm::GUARDED_MAX);
/// The most memory that one shard keeps for long writes that are being staged, and long reads that are
/// being fetched. Further ones go through the mount.
pub const BUFFERED_MAX: usize = 128 << 20;
/// A user may hold this many channels for each one that is still free. Often one user owns all the
/// mail, and so gets 1,120 channels. A second user then gets 140, and a third 18.
const HELD_PER_FREE: usize = 7;
/// Accepting a user's processes and reading their mounts may take `1 / TIME_SHARE` of a shard's
/// time.
const TIME_SHARE: u32 = 10;
/// A user may spend its share of this much time in one burst, as when a mail server starts.
const BURST: Duration = Duration::from_secs(10);

/// The account to which a process's costs are charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tenant {
    User(u32),
    /// All processes in other user namespaces, where one user can have thousands of ids.
    Contained,
}

/// How many of one shard's channels each tenant holds.
#[derive(Default)]
pub struct ChannelQuota(HashMap<Tenant, usize>);

impl ChannelQuota {
    pub fn has_room(&self, tenant: Tenant) -> bool {
        let free = CHANNELS_MAX - self.0.values().sum::<usize>();
        self.0.get(&tenant).copied().unwrap_or(0) < HELD_PER_FREE * free
    }

    pub fn take_channel(&mut self, tenant: Tenant) {
        *self.0.entry(tenant).or_default() += 1;
    }

    pub fn return_channel(&mut self, tenant: Tenant) {
        *self.0.get_mut(&tenant).expect("a holder is counted") -= 1;
        self.0.retain(|_, count| *count > 0);
    }
}

/// What tenants have used of one shard's time.
#[derive(Default)]
pub struct Shares {
    /// The time by which each tenant's share will have paid for all the time that it has used.
    paid_by: HashMap<Tenant, Instant>,
}

impl Shares {
    /// Does costly work for a tenant, unless it has had its share of time.
    pub fn spend<T>(&mut self, tenant: Tenant, work: impl FnOnce() -> T) -> Option<T> {
        let now = emberfs_shm::now();
        self.has_time(tenant, now).then(|| {
            // Use CPU time, so that the tenant is not charged while this thread is preempted.
            let (before, result) = (thread_cpu_time(), work());
            self.charge(tenant, now, thread_cpu_time().saturating_sub(before));
            result
        })
    }

    fn has_time(&self, tenant: Tenant, now: Instant) -> bool {
        self.paid_by.get(&tenant).is_none_or(|&paid_by| paid_by < now + BURST)
    }

    fn charge(&mut self, tenant: Tenant, now: Instant, used: Duration) {
        let paid_by = self.paid_by.entry(tenant).or_default();
        *paid_by = now.max(*paid_by) + used * TIME_SHARE;
    }

    /// Forgets the tenants whose use has been paid for.
    pub fn tidy(&mut self, now: Instant) {
        self.paid_by.retain(|_, paid_by| *paid_by > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_user_that_takes_all_it_can_leaves_some_for_the_next() {
        let mut shares = ChannelQuota::default();
        let mut hoard = |user| {
            let tenant = Tenant::User(user);
            std::iter::from_fn(|| shares.has_room(tenant).then(|| shares.take_channel(tenant)))
                .count()
        };
        assert_eq!([1, 2, 3, 4, 5].map(&mut hoard), [1120, 140, 18, 2, 0]);
    }

    #[test]
    fn a_user_that_never_stops_asking_gets_a_burst_and_then_a_tenth_of_the_time() {
        let (mut shares, greedy) = (Shares::default(), Tenant::User(1));
        let step = Duration::from_millis(1);
        let gets = |&ms: &u32| {
            let now = Instant::default() + step * ms;
            shares.tidy(now);
            assert!(shares.has_time(Tenant::User(2), now));
            shares.has_time(greedy, now).then(|| shares.charge(greedy, now, step)).is_some()
        };
        assert_eq!((0..60_000).filter(gets).count(), 1000 + 6000);
    }
}
