//! The shards, where every engine thread can reach them.
//!
//! Each shard has one *home* thread, which polls it and sleeps for it. But while that thread is held
//! up, by a long turn or by the scheduler, calls for all its other shards would wait too. So a thread
//! that has nothing to do *covers* for it: it gives turns to those of its shards that are not running
//! (`journal/covering-for-a-thread.md`).
//!
//! A lock keeps a shard to one thread at a time, and nobody waits for it while serving. A shard that
//! has been told that its home will sleep is not covered, so the wake-ups that it has asked for stand.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use emberfs_types::{Instant, ShardId};

/// A thread is held up once a pass over its shards has lasted this long. Shorter waits cost less than
/// moving a shard's state to another core's cache.
const HELD_UP_AFTER: Duration = Duration::from_micros(25);

/// `S` is a shard.
pub struct ShardPool<S> {
    slots: Vec<CachePadded<Slot<S>>>,
    homes: Vec<CachePadded<Home>>,
}

struct Slot<S> {
    /// `None` once the shard has stopped.
    shard: Mutex<Option<S>>,
    /// The nanoseconds that its turns have taken in this period, on any thread.
    spent: AtomicU64,
    /// When its oldest deferred call is overdue.
    deferred_until: AtomicU64,
}

/// What an engine thread shows the others.
#[derive(Default)]
struct Home {
    /// A bit for each of its shards, while it is awake.
    shards: AtomicU32,
    pass_began: AtomicU64,
}

impl<S> ShardPool<S> {
    /// Takes the shards in order.
    pub fn new(shards: Vec<S>, threads: usize) -> Self {
        let slot = |shard| {
            let (spent, deferred_until) = (0.into(), Instant::NEVER.0.into());
            Slot { shard: Mutex::new(Some(shard)), spent, deferred_until }.into()
        };
        let homes = (0..threads).map(|_| CachePadded::default()).collect();
        Self { slots: shards.into_iter().map(slot).collect(), homes }
    }

    /// Locks a shard, unless it is running.
    pub fn try_lock(&self, id: ShardId) -> Option<MutexGuard<'_, Option<S>>> {
        self.slots[id.index()].shard.try_lock().ok()
    }

    /// Locks a shard once its turn has ended.
    pub fn lock(&self, id: ShardId) -> MutexGuard<'_, Option<S>> {
        emberfs_spin::lock(&self.slots[id.index()].shard)
    }

    /// Waits for a shard's turn to end, and lets it have no other.
    pub fn remove(&self, id: ShardId) -> Option<S> {
        self.lock(id).take()
    }

    /// Removes every shard that is still there.
    pub fn remove_rest(&self) -> impl Iterator<Item = S> {
        ShardId::all().filter_map(|id| self.remove(id))
    }

    /// Shows when a shard's oldest deferred call is overdue. The caller has the shard's lock.
    pub fn set_deferred_until(&self, id: ShardId, until: Instant) {
        self.slots[id.index()].deferred_until.store(until.0, Relaxed);
    }

    /// The one of these shards that has the oldest deferred call, if any has one.
    pub fn longest_deferred(&self, shards: impl Iterator<Item = ShardId>) -> Option<ShardId> {
        let until = |id: ShardId| (self.slots[id.index()].deferred_until.load(Relaxed), id);
        shards.map(until).min().filter(|&(until, _)| until != Instant::NEVER.0).map(|(_, id)| id)
    }

    pub fn add_spent(&self, id: ShardId, spent: Duration) {
        self.slots[id.index()].spent.fetch_add(spent.as_nanos() as u64, Relaxed);
    }

    /// How long a shard's turns have taken since the last call.
    pub fn take_spent(&self, id: ShardId) -> Duration {
        Duration::from_nanos(self.slots[id.index()].spent.swap(0, Relaxed))
    }

    /// Says that a thread begins a pass over these shards. It gives none before it sleeps.
    pub fn begin_pass(&self, thread: usize, shards: impl Iterator<Item = ShardId>, now: Instant) {
        let home = &self.homes[thread];
        home.pass_began.store(now.0, Relaxed);
        home.shards.store(shards.map(|id| 1 << id.index()).sum(), Relaxed);
    }

    /// The shards of the other threads that are held up. A thread with one shard is held up by that very
    /// shard, which would only be snatched as its turn ends, and so move from core to core.
    pub fn neglected(&self, thread: usize, now: Instant) -> impl Iterator<Item = ShardId> + use<S> {
        let is_held_up = |home: &Home| now - Instant(home.pass_began.load(Relaxed)) > HELD_UP_AFTER;
        let others = self.homes.iter().enumerate().filter(|&(it, _)| it != thread);
        let shards = (others.filter(|(_, home)| is_held_up(home)))
            .map(|(_, home)| home.shards.load(Relaxed))
            .filter(|own| own.count_ones() > 1)
            .fold(0, |all, own| all | own);
        ShardId::all().filter(move |id| shards >> id.index() & 1 == 1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_shards_of_another_thread_that_is_awake_and_held_up_are_neglected() {
        let (pool, start) = (ShardPool::new(vec![(); ShardId::COUNT], 3), Instant(1 << 40));
        let neglected = |by, after| -> Vec<_> {
            pool.neglected(by, start + after).map(ShardId::index).collect()
        };
        pool.begin_pass(0, ShardId::all().take(2), start);
        pool.begin_pass(1, ShardId::all().skip(7), start + HELD_UP_AFTER);
        assert_eq!(neglected(2, HELD_UP_AFTER), [0; 0]);
        assert_eq!(neglected(2, 2 * HELD_UP_AFTER), [0, 1]);
        assert_eq!(neglected(2, 3 * HELD_UP_AFTER), [0, 1, 7, 8]);
        assert_eq!(neglected(0, 3 * HELD_UP_AFTER), [7, 8]);
        pool.begin_pass(1, ShardId::all().skip(8), start);
        assert_eq!(neglected(0, 3 * HELD_UP_AFTER), [0; 0], "its only shard is the one that runs");
        pool.begin_pass(1, std::iter::empty(), start);
        assert_eq!(neglected(0, 3 * HELD_UP_AFTER), [0; 0]);
    }

    #[test]
    fn the_oldest_deferred_call_of_the_shards_in_question_comes_first() {
        let (pool, ids) =
            (ShardPool::new(vec![(); ShardId::COUNT], 1), ShardId::all().collect::<Vec<_>>());
        assert_eq!(pool.longest_deferred(ShardId::all()), None);
        pool.set_deferred_until(ids[1], Instant(8));
        pool.set_deferred_until(ids[5], Instant(7));
        assert_eq!(pool.longest_deferred(ShardId::all()), Some(ids[5]));
        assert_eq!(pool.longest_deferred(ShardId::all().take(5)), Some(ids[1]));
    }

    #[test]
    fn a_shard_that_no_thread_has_stopped_is_given_out_once_at_the_end() {
        let pool = ShardPool::new(ShardId::all().collect(), 2);
        pool.remove(ShardId::FIRST);
        assert!(pool.remove_rest().eq(ShardId::all().skip(1)));
        assert_eq!(pool.remove_rest().count(), 0);
    }

    #[test]
    fn a_shard_is_not_given_out_while_it_runs_or_once_it_has_stopped() {
        let pool = ShardPool::new(vec![7], 1);
        let running = pool.try_lock(ShardId::FIRST);
        assert!(running.is_some() && pool.try_lock(ShardId::FIRST).is_none());
        drop(running);
        assert_eq!(pool.remove(ShardId::FIRST), Some(7));
        assert_eq!(pool.try_lock(ShardId::FIRST).as_deref(), Some(&None));
    }
}
