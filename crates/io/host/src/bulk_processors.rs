//! Keeps the threads that copy whole volumes away from most of the machine's processors.
//!
//! The scheduler often queues a thread that wakes behind one that runs, even while other processors are idle.
//! A mail process then waits for as long as it takes to copy a few megabytes, whatever the copier's priority
//! (`journal/rebuilds.md`).

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Bulk work gets one processor in so many.
const SHARE: usize = 4;
/// It gets at least so many, since a rebuild is a pipeline of several threads.
const PROCESSORS_MIN: usize = 3;

/// Confines this thread, and those that it starts, to the last of its processors. A failure affects only
/// speed, so it is ignored.
pub fn keep_to_bulk_processors() {
    _ = sched_getaffinity(None).and_then(|all| sched_setaffinity(None, &bulk_share(&all)));
}

fn bulk_share(all: &CpuSet) -> CpuSet {
    let (mut share, count) = (CpuSet::new(), (all.count() as usize / SHARE).max(PROCESSORS_MIN));
    (0..CpuSet::MAX_CPU)
        .rev()
        .filter(|&it| all.is_set(it))
        .take(count)
        .for_each(|it| share.set(it));
    share
}

#[test]
fn bulk_work_gets_the_last_quarter_of_the_processors_that_are_allowed() {
    let set = |processors: std::ops::Range<usize>| {
        let mut set = CpuSet::new();
        processors.for_each(|it| set.set(it));
        set
    };
    for (all, share) in [(0..32, 24..32), (8..16, 13..16), (4..6, 4..6)] {
        assert_eq!(bulk_share(&set(all)), set(share));
    }
}
