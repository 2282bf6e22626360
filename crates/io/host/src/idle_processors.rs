//! Whether this process's processors have time to spare.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use rustix::thread::{CpuSet, sched_getaffinity};

/// Processors are spare if they were idle for at least `1 / SPARE` of the time.
const SPARE: u64 = 4;

/// Some are still idle if they were for this part of the time. A machine with other work on every processor has none.
const SOME: u64 = 32;

static ARE_SOME_IDLE: AtomicBool = AtomicBool::new(false);

/// Whether the last [`IdleProcessors::were_spare`] found some idle time, if not enough to spare.
pub fn are_some_processors_idle() -> bool {
    ARE_SOME_IDLE.load(Relaxed)
}

/// The kernel's counts of ticks at the last reading, over the processors that we may use.
#[derive(Debug, Default)]
pub struct IdleProcessors {
    idle: u64,
    total: u64,
}

impl IdleProcessors {
    /// Whether processors were spare since the last call.
    pub fn were_spare(&mut self) -> bool {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        let share = sched_getaffinity(None).ok().and_then(|allowed| self.advance(&stat, &allowed));
        ARE_SOME_IDLE.store(share.is_some_and(|it| it <= SOME), Relaxed);
        share.is_some_and(|it| it <= SPARE)
    }

    /// One tick in how many was idle, if any was.
    fn advance(&mut self, stat: &str, allowed: &CpuSet) -> Option<u64> {
        let before = std::mem::take(self);
        let lines = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        for (processor, counts) in lines {
            if processor.parse().is_ok_and(|it| it < CpuSet::MAX_CPU && allowed.is_set(it)) {
                // The columns after the eighth repeat time that the first two have counted.
                let ticks = counts.split(' ').take(8).filter_map(|it| it.parse::<u64>().ok());
                self.idle += ticks.clone().skip(3).take(2).sum::<u64>();
                self.total += ticks.sum::<u64>();
            }
        }
        let total = self.total.saturating_sub(before.total);
        let idle = self.idle.saturating_sub(before.idle);
        (before.total > 0 && total > 0 && idle > 0).then(|| total.div_ceil(idle))
    }
}

#[test]
fn only_recent_idle_time_of_our_own_processors_counts() {
    let mut allowed = CpuSet::new();
    allowed.set(2);
    let mut idle = IdleProcessors::default();
    let mut share = |other: u64, ours: &str| {
        let stat = format!("cpu  0 0 0 {other} 0\ncpu0 0 0 0 {other} 0\ncpu2 {ours}\nintr 5 1\n");
        idle.advance(&stat, &allowed)
    };
    assert_eq!(share(1000, "0 0 0 1000 0"), None, "the first reading covers all since boot");
    assert_eq!(share(1020, "10 0 0 1005 5"), Some(2));
    assert_eq!(share(1040, "10 19 0 1006 5"), Some(20), "work of the lowest priority is work too");
    assert_eq!(share(1040, "10 19 0 1006 5"), None);
    assert_eq!(share(1060, "10 39 0 1006 5"), None);
}
