//! Keeps the threads that copy whole volumes away from most of the machine's processors.
//!
//! The scheduler often queues a thread that wakes behind one that runs, even while other processors are idle.
//! A mail process then waits for as long as it takes to copy a few megabytes, whatever the copier's priority
//! (`journal/rebuilds.md`). So does one that yields to a copier, since nothing wakes a thread that has yielded.
//! Processes are therefore told where bulk work may be going on.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Bulk work gets one processor in so many.
const SHARE: usize = 4;
/// It gets at least so many, since a rebuild is a pipeline of several threads.
const PROCESSORS_MIN: usize = 3;
/// With this many processors, callers lose nothing if they never yield on the bulk ones.
const PROCESSORS_TO_SET_ASIDE: u32 = 16;

/// Confines this thread, and those that it starts, to the last of its processors. A failure affects only
/// speed, so it is ignored.
pub fn keep_to_bulk_processors() {
    _ = sched_getaffinity(None).and_then(|all| sched_setaffinity(None, &bulk_share(&all)));
}

/// Does bulk work there, for a thread that also has other work.
pub fn on_bulk_processors<T>(work: impl FnOnce() -> T) -> T {
    let (all, _work) = (sched_getaffinity(None), BulkWork::begin());
    keep_to_bulk_processors();
    let done = work();
    _ = all.and_then(|all| sched_setaffinity(None, &all));
    done
}

static BEGUN: AtomicUsize = AtomicUsize::new(0);
static ENDED: AtomicUsize = AtomicUsize::new(0);

/// While one of these lives, the process's bulk processors are in use.
#[must_use]
pub struct BulkWork(());

impl BulkWork {
    /// Notes that some has begun.
    pub fn begin() -> Self {
        BEGUN.fetch_add(1, Relaxed);
        Self(())
    }
}

impl Drop for BulkWork {
    fn drop(&mut self) {
        ENDED.fetch_add(1, Relaxed);
    }
}

/// Follows [`BulkWork`] from a thread that is not confined.
#[derive(Debug, Default)]
pub struct BulkProcessors {
    ended: usize,
}

impl BulkProcessors {
    /// The processor from which on callers must not yield. On a large machine they never do, since a small
    /// backup is over before they could be told, and its command runs in another process (`journal/backup-tail.md`).
    pub fn first_to_avoid(&mut self) -> Option<usize> {
        first_to_avoid(&sched_getaffinity(None).ok()?, self.first_in_use().is_some())
    }

    /// The lowest of them, if they have been in use since the last call.
    fn first_in_use(&mut self) -> Option<usize> {
        let ended = std::mem::replace(&mut self.ended, ENDED.load(Relaxed));
        (BEGUN.load(Relaxed) != ended).then_some(())?;
        first_to_avoid(&sched_getaffinity(None).ok()?, true)
    }

    /// Moves this thread off them, if they have been in use since the last call. The scheduler seldom moves
    /// a thread that polls, so the thread need not stay confined.
    pub fn leave_if_in_use(&mut self) {
        if let Some(first) = self.first_in_use().filter(|&first| sched_getcpu() >= first)
            && let Ok(all) = sched_getaffinity(None)
        {
            let mut others = all;
            (first..CpuSet::MAX_CPU).for_each(|it| others.unset(it));
            _ = sched_setaffinity(None, &others).and_then(|()| sched_setaffinity(None, &all));
        }
    }
}

fn first_to_avoid(all: &CpuSet, is_in_use: bool) -> Option<usize> {
    let share = (is_in_use || all.count() >= PROCESSORS_TO_SET_ASIDE).then(|| bulk_share(all))?;
    (0..CpuSet::MAX_CPU).find(|&it| share.is_set(it))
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
fn bulk_processors_are_in_use_until_the_first_reading_after_the_work() {
    let (mut processors, all) = (BulkProcessors::default(), sched_getaffinity(None).unwrap());
    assert_eq!(processors.first_in_use(), None);
    assert_eq!(on_bulk_processors(|| sched_getaffinity(None)), Ok(bulk_share(&all)));
    assert_eq!(sched_getaffinity(None), Ok(all));
    let first = processors.first_in_use();
    assert!(bulk_share(&all).is_set(first.unwrap()));
    assert_eq!(processors.first_in_use(), None);
    let work = BulkWork::begin();
    assert_eq!([(); 2].map(|()| processors.first_in_use()), [first; 2]);
    processors.leave_if_in_use();
    assert_eq!(sched_getaffinity(None), Ok(all));
    drop(work);
    assert_eq!([(); 2].map(|()| processors.first_in_use()), [first, None]);
}

#[cfg(test)]
fn set(processors: std::ops::Range<usize>) -> CpuSet {
    let mut set = CpuSet::new();
    processors.for_each(|it| set.set(it));
    set
}

#[test]
fn bulk_work_gets_the_last_quarter_of_the_processors_that_are_allowed() {
    for (all, share) in [(0..32, 24..32), (8..16, 13..16), (4..6, 4..6)] {
        assert_eq!(bulk_share(&set(all)), set(share));
    }
}

#[test]
fn only_a_large_machine_sets_its_bulk_processors_aside_while_they_are_unused() {
    for (all, unused, used) in [(0..32, Some(24), 24), (16..32, Some(28), 28), (0..15, None, 12)] {
        let found = [false, true].map(|is_in_use| first_to_avoid(&set(all.clone()), is_in_use));
        assert_eq!(found, [unused, Some(used)]);
    }
}
