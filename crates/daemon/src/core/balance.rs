//! Decides which engine thread runs which shard.
//!
//! One polling thread answers sooner, and costs less, than several that sleep between calls. So all
//! shards start on the first thread, and leave it only when it is busy. Each thread measures how long
//! its shards' turns take, and after every period may hand one shard to another thread:
//!
//! - A busy thread sheds a shard, to the first thread that has room for it or else to the least busy.
//! - The first thread also reads the mount and runs the quiet shards, so it sheds even its only busy
//!   one. It always keeps the first shard.
//! - A thread that has been quiet for a while gives its shards to an earlier one, and then sleeps.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub const PERIOD: Duration = Duration::from_millis(10);

/// Loads are percentages of a period. A thread that is more than this busy for so many periods in a
/// row has calls queueing. Far less would not do: normal load alone can take half of a thread.
const BUSY: u32 = 85;
const BUSY_PERIODS: u32 = 3;
/// A thread also counts as busy if one shard alone has this load, since others wait behind its turns.
const HOT: u32 = 55;
/// Two threads are merged when they have had less than this together, for so many periods in a row.
const QUIET: u32 = 70;
const QUIET_PERIODS: u32 = 10;
/// A move between busy threads must leave the receiver this much less busy than the giver was.
const MARGIN: u32 = 15;

/// One thread's side of the decisions.
pub struct Balancer {
    me: usize,
    /// The last load of each thread.
    loads: Arc<[AtomicU32]>,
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
        let loads: Arc<[_]> = (0..count).map(|_| AtomicU32::new(0)).collect();
        (0..count).map(move |me| Self {
            me,
            loads: loads.clone(),
            quiet_periods: 0,
            busy_periods: 0,
        })
    }

    /// Ends a period in which the thread's shards had these loads, and its other work had `other`.
    pub fn decide(&mut self, shards: &[u32], other: u32) -> Option<Move> {
        let load = shards.iter().sum::<u32>() + other;
        let is_busy = load > BUSY || shards.iter().any(|&shard| shard > HOT);
        self.busy_periods = if is_busy { self.busy_periods + 1 } else { 0 };
        let decision = if self.busy_periods >= BUSY_PERIODS {
            self.shed(shards, load)
        } else {
            self.merge(shards, load)
        };
        let moved = decision.as_ref().map_or(0, |it| shards[it.shard]);
        self.loads[self.me].store(load - moved, Relaxed);
        if let Some(Move { to, .. }) = decision {
            // Until the receiver has measured the shard, this keeps others from choosing it too.
            self.loads[to].fetch_add(moved, Relaxed);
        }
        decision
    }

    /// Whether the thread had too little time to spare in the last period to take on more work.
    pub fn is_busy(&self) -> bool {
        self.load_of(self.me) > QUIET
    }

    fn load_of(&self, thread: usize) -> u32 {
        self.loads[thread].load(Relaxed)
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

    fn merge(&mut self, shards: &[u32], load: u32) -> Option<Move> {
        let to = (0..self.me).find(|&thread| self.load_of(thread) + load < QUIET);
        let to = to.filter(|_| !shards.is_empty() && self.busy_periods == 0);
        self.quiet_periods = if to.is_some() { self.quiet_periods + 1 } else { 0 };
        (self.quiet_periods >= QUIET_PERIODS).then_some(Move { shard: 0, to: to? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Threads, each with the shards that it runs.
    struct Node(Vec<(Balancer, Vec<usize>)>);

    impl Node {
        fn new(threads: usize) -> Self {
            let mut all: Vec<_> = Balancer::for_threads(threads).map(|it| (it, vec![])).collect();
            all[0].1.extend(0..9);
            Self(all)
        }

        /// Runs for a second, with shards that want these loads. Returns how many moves were made in
        /// its second half.
        fn run(&mut self, demands: [u32; 9]) -> usize {
            let mut late_moves = 0;
            for (period, thread) in (0..100).flat_map(|it| (0..9).map(move |thread| (it, thread))) {
                let Some((balancer, shards)) = self.0.get_mut(thread) else { continue };
                let total = shards.iter().map(|&it| demands[it]).sum::<u32>().max(100);
                let loads: Vec<_> = shards.iter().map(|&it| demands[it] * 100 / total).collect();
                if let Some(Move { shard, to }) = balancer.decide(&loads, 0) {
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

    const NORMAL: [u32; 9] = [0, 7, 7, 7, 7, 7, 7, 7, 7];
    const BURST: [u32; 9] = [0, 90, 90, 90, 90, 90, 90, 90, 90];

    #[test]
    fn a_burst_spreads_over_the_threads_and_normal_load_returns_to_one() {
        let mut node = Node::new(9);
        assert_eq!((node.run(NORMAL), node.counts()[0]), (0, 9));
        assert_eq!((node.run(BURST), node.counts()), (0, vec![1; 9]));
        assert_eq!((node.run(NORMAL), node.counts()[0]), (0, 9));
    }

    #[test]
    fn one_hot_shard_gets_a_thread_to_itself() {
        let (mut node, mut demands) = (Node::new(4), NORMAL);
        demands[5] = 100;
        assert_eq!((node.run(demands), node.counts()), (0, vec![8, 1, 0, 0]));
        assert_eq!(node.0[1].1, [5]);
    }

    #[test]
    fn a_moderate_load_takes_no_more_threads_than_it_needs() {
        let mut node = Node::new(9);
        assert_eq!(node.run([0, 15, 15, 15, 15, 15, 15, 15, 15]), 0);
        assert_eq!(node.counts()[..3], [6, 3, 0]);
    }

    #[test]
    fn fewer_threads_than_busy_shards_are_all_used() {
        let mut node = Node::new(2);
        assert_eq!((node.run([0, 20, 20, 20, 20, 20, 20, 20, 20]), node.counts()), (0, vec![5, 4]));
        assert_eq!((Node::new(1).run(BURST)), 0);
    }
}
