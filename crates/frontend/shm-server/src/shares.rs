//! Limits on time, memory and descriptors, so that one user cannot starve the others.
//!
//! A process that is refused falls back to the mount. So a limit makes its user slower, but never
//! makes a call fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_shm::thread_cpu_time;
use emberfs_types::Instant;

/// The most memory that one shard keeps for long writes that are being staged, and long reads that are
/// being fetched. Further ones go through the mount.
pub const BUFFERED_MAX: usize = 128 << 20;
/// A user may spend its share of this much time in one burst, as when a mail server starts.
const BURST: Duration = Duration::from_secs(10);

/// The account to which a process's costs are charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Tenant {
    User(u32),
    /// All processes in other user namespaces, where one user can have thousands of ids.
    Contained,
}

/// The descriptors that may be held open in `/proc`.
pub struct Descriptors {
    limit: usize,
    held: Arc<AtomicUsize>,
}

/// Some of those. Dropping it gives them back.
pub struct Held(usize, Arc<AtomicUsize>);

impl Descriptors {
    pub fn new(limit: usize) -> Self {
        Self { limit, held: Arc::default() }
    }

    /// Takes descriptors without which a process must use the mount.
    pub fn take(&self, count: usize) -> Option<Held> {
        self.take_within(count, self.limit)
    }

    /// Takes descriptors that only save time.
    pub fn take_spare(&self, count: usize) -> Option<Held> {
        self.take_within(count, self.limit / 2)
    }

    fn take_within(&self, count: usize, limit: usize) -> Option<Held> {
        let add = |held| Some(held + count).filter(|&it| it <= limit);
        self.held.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Held(count, self.held.clone()))
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.1.fetch_sub(self.0, Relaxed);
    }
}

/// What tenants have used of one thread's time.
pub struct Shares {
    /// Each may use one part in so many.
    parts: u32,
    /// The time by which each tenant's share will have paid for all the time that it has used.
    paid_by: HashMap<Tenant, Instant>,
}

impl Shares {
    pub fn new(parts: u32) -> Self {
        Self { parts, paid_by: HashMap::new() }
    }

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
        *paid_by = now.max(*paid_by) + used * self.parts;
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
    fn a_user_that_never_stops_asking_gets_a_burst_and_then_a_tenth_of_the_time() {
        let (mut shares, greedy) = (Shares::new(10), Tenant::User(1));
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
