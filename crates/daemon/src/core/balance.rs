//! Decides which engine thread runs which shard.
//!
//! One polling thread answers sooner, and costs less, than several that sleep between calls. So all
//! shards start on the first thread, and leave it only when it is busy. Each thread measures how long
//! its shards' turns take, and after every period may hand one shard to another thread:
//!
//! - A busy thread sheds a shard, to the first thread that has room for it or else to the least busy.
//! - The first thread also reads the mount and runs the quiet shards, so it sheds even its only busy
//!   one. It always keeps the first shard.
//! - Two threads share the load evenly long before one is busy, because calls
//!   already queue at half of its capacity. If they poll, each costs a core, so more join only while two
//!   could not keep up (`journal/two-polling-threads.md`). Otherwise they join early enough to leave room for a burst.
//! - A thread that has been quiet for a while gives its shards to an earlier one, and then sleeps.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub const PERIOD: Duration = Duration::from_millis(10);

/// Loads are percentages of a period. A thread that is more than this busy for so many periods in a
/// row cannot keep up for long.
const BUSY: u32 = 85;
const BUSY_PERIODS: u32 = 3;
/// A thread also counts as busy if one shard alone has this load, since others wait behind its turns.
const HOT: u32 = 55;
/// Two threads are merged when they have had less than this together, for so many periods in a row.
const QUIET: u32 = 70;
const QUIET_PERIODS: u32 = 10;
/// A move between busy threads must leave the receiver this much less busy than the giver was.
const MARGIN: u32 = 15;
/// A thread that has more than this average load shares it. The first two are
/// then merged only below the second figure.
const EASY: u32 = 40;
const EASY_MERGED: u32 = 33;
/// The most threads that are used to keep below [`EASY`].
const EASY_THREADS: usize = 2;
/// Another thread joins once they would each have more than this average load, if they poll, and if they do not.
const FULL_POLLING: u32 = 78;
const FULL: u32 = 50;
/// It leaves once the others would have this much less than that without it.
const FULL_MARGIN: u32 = 8;
/// Any polling threads beyond these join only in a burst, since the averages also count time that others have taken.
const FULL_THREADS: usize = 4;
/// An average follows the load with a lag of about this many periods.
const AVERAGE_PERIODS: u32 = 16;

/// A shard's load: in the last period, and on average.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    last: u32,
    /// The average, times [`AVERAGE_PERIODS`].
    sum: u32,
}

impl Load {
    /// Ends a period in which the shard's turns `ran` for this share of the time, and `lasted` for that.
    ///
    /// A thread that the scheduler or a hypervisor holds up is full long before it has run for a whole
    /// period. So the average goes by how long the turns lasted.
    pub const fn note(&mut self, ran: u32, lasted: u32) {
        (self.last, self.sum) = (ran, self.sum - self.sum.div_ceil(AVERAGE_PERIODS) + lasted);
    }

    const fn average(self) -> u32 {
        self.sum.div_ceil(AVERAGE_PERIODS)
    }
}

/// A thread's load, as the others see it.
#[derive(Default)]
struct Published {
    last: AtomicU32,
    average: AtomicU32,
}

/// One thread's side of the decisions.
pub struct Balancer {
    me: usize,
    loads: Arc<[Published]>,
    quiet_periods: u32,
    busy_periods: u32,
}

/// A shard, by its place in its thread's list, and the thread that is to run it from now on.
#[derive(Debug, PartialEq, Eq)]
pub struct Move {
    pub shard: usize,
    pub to: usize,
}

impl Balancer {
    /// One for each of so many threads.
    pub fn for_threads(count: usize) -> impl Iterator<Item = Self> {
        let loads: Arc<[_]> = (0..count).map(|_| Published::default()).collect();
        (0..count).map(move |me| Self {
            me,
            loads: loads.clone(),
            quiet_periods: 0,
            busy_periods: 0,
        })
    }

    /// The number of the thread that it decides for.
    pub const fn thread(&self) -> usize {
        self.me
    }

    /// Ends a period in which the thread's shards had these loads, and its other work had `other`.
    pub fn decide(&mut self, loads: &[Load], other: u32, polls: bool) -> Option<Move> {
        let (full, most) = if polls { (FULL_POLLING, FULL_THREADS) } else { (FULL, usize::MAX) };
        let (wanted, kept) =
            (self.threads_needed(full).min(most), self.threads_needed(full - FULL_MARGIN));
        let (shards, averages): (Vec<_>, Vec<_>) =
            loads.iter().map(|it| (it.last, it.average())).unzip();
        let (load, average) = (shards.iter().sum::<u32>() + other, averages.iter().sum());
        let is_busy = load > BUSY || shards.iter().any(|&shard| shard > HOT);
        self.busy_periods = if is_busy { self.busy_periods + 1 } else { 0 };
        let decision = if self.busy_periods >= BUSY_PERIODS {
            self.shed(&shards, load)
        } else if self.me >= kept {
            self.leave(&averages, kept)
        } else if average > EASY {
            self.spread(&averages, average, wanted)
        } else {
            self.merge(&shards, load, average)
        };
        let moved = decision.as_ref().map_or_else(Load::default, |it| loads[it.shard]);
        self.loads[self.me].last.store(load - moved.last, Relaxed);
        self.loads[self.me].average.store(average - moved.average(), Relaxed);
        if let Some(Move { to, .. }) = decision {
            // Until the receiver has measured the shard, this keeps others from choosing it too.
            self.loads[to].last.fetch_add(moved.last, Relaxed);
            self.loads[to].average.fetch_add(moved.average(), Relaxed);
        }
        decision
    }

    /// Whether the thread had too little time to spare in the last period to take on more work.
    pub fn is_busy(&self) -> bool {
        self.load_of(self.me) > QUIET
    }

    fn load_of(&self, thread: usize) -> u32 {
        self.loads[thread].last.load(Relaxed)
    }

    fn average_of(&self, thread: usize) -> u32 {
        self.loads[thread].average.load(Relaxed)
    }

    /// How many threads carry the node's average load, if each takes up to `limit`.
    fn threads_needed(&self, limit: u32) -> usize {
        let total: u32 = (0..self.loads.len()).map(|it| self.average_of(it)).sum();
        (total.div_ceil(limit) as usize).max(EASY_THREADS).min(self.loads.len())
    }

    /// The other thread with the least average load, of the first `count`.
    fn least_busy(&self, count: usize) -> Option<usize> {
        let others = (0..count).filter(|&it| it != self.me);
        others.min_by_key(|&it| self.average_of(it))
    }

    /// Gives the least busy of the first `threads` the shard that leaves the two most nearly even.
    fn spread(&mut self, averages: &[u32], average: u32, threads: usize) -> Option<Move> {
        self.quiet_periods = 0;
        // Calls that queue for one shard would queue on any thread.
        if average - averages.iter().max()? < MARGIN {
            return None;
        }
        let to = self.least_busy(threads)?;
        let gap = average.saturating_sub(self.average_of(to));
        let room = 1..=gap.saturating_sub(MARGIN);
        let fitting = (0..averages.len()).filter(|&at| room.contains(&averages[at]));
        Some(Move { shard: fitting.min_by_key(|&at| averages[at].abs_diff(gap / 2))?, to })
    }

    /// Gives a shard to a thread that is needed, once this one has not been for a while.
    fn leave(&mut self, averages: &[u32], threads: usize) -> Option<Move> {
        let has_room =
            |&to: &usize| averages.first().is_some_and(|it| self.average_of(to) + it <= BUSY);
        let to = self.least_busy(threads).filter(has_room);
        self.once_quiet(to.filter(|_| self.busy_periods == 0))
    }

    /// Moves the first shard, once there has been a place for it in enough periods in a row.
    fn once_quiet(&mut self, to: Option<usize>) -> Option<Move> {
        self.quiet_periods = if to.is_some() { self.quiet_periods + 1 } else { 0 };
        (self.quiet_periods >= QUIET_PERIODS).then_some(Move { shard: 0, to: to? })
    }

    fn shed(&mut self, shards: &[u32], load: u32) -> Option<Move> {
        self.quiet_periods = 0;
        let others = || (0..self.loads.len()).filter(|&thread| thread != self.me);
        let mut busiest_first: Vec<_> = (0..shards.len()).filter(|&at| shards[at] > 0).collect();
        busiest_first.sort_by_key(|&at| std::cmp::Reverse(shards[at]));
        busiest_first.into_iter().find_map(|shard| {
            let after = |thread| self.load_of(thread) + shards[shard];
            let has_room = |&thread: &usize| {
                after(thread) <= QUIET && (shards[shard] <= HOT || self.load_of(thread) == 0)
            };
            // Of two equally busy threads, the first is spared.
            let to =
                others().find(has_room).or_else(|| others().rev().min_by_key(|&it| after(it)))?;
            let is_better = after(to) + MARGIN <= load || (self.me == 0 && self.load_of(to) == 0);
            is_better.then_some(Move { shard, to })
        })
    }

    fn merge(&mut self, shards: &[u32], load: u32, average: u32) -> Option<Move> {
        let stays_easy = |to| self.average_of(to) + average < EASY_MERGED;
        let to = (0..self.me).find(|&to| self.load_of(to) + load < QUIET && stays_easy(to));
        self.once_quiet(to.filter(|_| !shards.is_empty() && self.busy_periods == 0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Threads, each with the shards that it runs, the load of each shard, and the percentage of the time
    /// that is stolen from them.
    struct Node(Vec<(Balancer, Vec<usize>)>, [Load; 9], u32);

    impl Node {
        fn new(threads: usize) -> Self {
            let mut all: Vec<_> = Balancer::for_threads(threads).map(|it| (it, vec![])).collect();
            all[0].1.extend(0..9);
            Self(all, Default::default(), 0)
        }

        /// Runs for a second, with shards that want these loads. Returns how many moves were made in
        /// its second half.
        fn run(&mut self, demands: [u32; 9]) -> usize {
            self.run_with(demands, true)
        }

        fn run_with(&mut self, demands: [u32; 9], polls: bool) -> usize {
            let mut late_moves = 0;
            for (period, thread) in (0..100).flat_map(|it| (0..9).map(move |thread| (it, thread))) {
                let Some((balancer, shards)) = self.0.get_mut(thread) else { continue };
                let total = shards.iter().map(|&it| demands[it]).sum::<u32>().max(100);
                for &shard in shards.iter() {
                    let lasted = demands[shard] * 100 / total;
                    self.1[shard].note(lasted * (100 - self.2) / 100, lasted);
                }
                let loads: Vec<_> = shards.iter().map(|&it| self.1[it]).collect();
                if let Some(Move { shard, to }) = balancer.decide(&loads, 0, polls) {
                    let shard = shards.remove(shard);
                    self.0[to].1.push(shard);
                    late_moves += usize::from(period >= 50);
                }
            }
            late_moves
        }

        fn counts(&self) -> Vec<usize> {
            self.0.iter().map(|(_, shards)| shards.len()).collect()
        }
    }

    const NORMAL: [u32; 9] = [0, 3, 3, 3, 3, 3, 3, 3, 3];
    const BURST: [u32; 9] = [0, 90, 90, 90, 90, 90, 90, 90, 90];

    #[test]
    fn a_burst_spreads_over_the_threads_and_normal_load_returns_to_one() {
        let mut node = Node::new(9);
        assert_eq!((node.run(NORMAL), node.counts()[0]), (0, 9));
        assert_eq!((node.run(BURST), node.counts()), (0, vec![1; 9]));
        node.run(NORMAL);
        assert_eq!((node.run(NORMAL), node.counts()[0]), (0, 9));
    }

    #[test]
    fn spare_cores_keep_threads_at_ease_and_are_given_back() {
        let mut node = Node::new(9);
        let steps = [(3, 1), (7, 2), (16, 2), (25, 3), (90, 9), (16, 2), (3, 1)];
        for (each, threads) in steps {
            let demands = [0, each, each, each, each, each, each, each, each];
            node.run_with(demands, true);
            assert_eq!(node.run_with(demands, true), 0, "{each}% each: shards still move");
            assert_eq!(node.counts().iter().filter(|&&it| it > 0).count(), threads, "{each}% each");
        }
    }

    #[test]
    fn two_threads_share_a_server_s_load_evenly() {
        let mut node = Node::new(9);
        node.run_with([0, 15, 15, 15, 15, 15, 15, 15, 15], true);
        assert_eq!(node.counts()[..3], [5, 4, 0]);
    }

    #[test]
    fn threads_that_are_full_because_they_are_held_up_get_help_within_a_limit() {
        let mut node = Node::new(9);
        node.2 = 40;
        node.run_with([0, 50, 50, 50, 50, 50, 50, 50, 50], true);
        assert_eq!(node.counts().iter().filter(|&&it| it > 0).count(), FULL_THREADS);
    }

    #[test]
    fn a_small_machine_takes_its_third_thread_only_while_two_are_full() {
        let mut node = Node::new(3);
        node.2 = 22;
        for (each, threads) in [(15, 2), (28, 3), (15, 2)] {
            node.run_with([0, each, each, each, each, each, each, each, each], true);
            assert_eq!(node.counts().iter().filter(|&&it| it > 0).count(), threads, "{each}% each");
        }
    }

    #[test]
    fn no_spare_core_is_taken_for_a_load_that_is_all_in_one_shard() {
        let mut node = Node::new(9);
        assert_eq!((node.run_with([0, 1, 1, 1, 50, 1, 1, 1, 1], true), node.counts()[0]), (0, 9));
    }

    #[test]
    fn one_hot_shard_gets_a_thread_to_itself() {
        let (mut node, mut demands) = (Node::new(4), NORMAL);
        demands[5] = 100;
        assert_eq!((node.run(demands), node.counts()), (0, vec![8, 0, 0, 1]));
        assert_eq!(node.0[3].1, [5]);
    }

    #[test]
    fn threads_that_do_not_poll_join_early_and_leave_again() {
        let mut node = Node::new(4);
        for (each, threads) in [(3, 1), (10, 2), (16, 3), (24, 4), (8, 2), (3, 1)] {
            let demands = [0, each, each, each, each, each, each, each, each];
            node.run_with(demands, false);
            assert_eq!(node.run_with(demands, false), 0, "{each}% each: shards still move");
            assert_eq!(node.counts().iter().filter(|&&it| it > 0).count(), threads, "{each}% each");
        }
    }

    #[test]
    fn fewer_threads_than_busy_shards_are_all_used() {
        let mut node = Node::new(2);
        assert_eq!((node.run([0, 20, 20, 20, 20, 20, 20, 20, 20]), node.counts()), (0, vec![5, 4]));
        assert_eq!((Node::new(1).run(BURST)), 0);
    }
}
