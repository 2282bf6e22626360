//! Whether this process's processors have time to spare.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity};

/// Processors are spare if they were idle for at least `1 / SPARE` of the time.
const SPARE: u64 = 4;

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
        sched_getaffinity(None).is_ok_and(|allowed| self.advance(&stat, &allowed))
    }

    fn advance(&mut self, stat: &str, allowed: &CpuSet) -> bool {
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
        before.total > 0 && total > 0 && self.idle.saturating_sub(before.idle) * SPARE >= total
    }
}

#[test]
fn only_recent_idle_time_of_our_own_processors_counts() {
    let mut allowed = CpuSet::new();
    allowed.set(2);
    let mut idle = IdleProcessors::default();
    let mut were_spare = |other: u64, ours: &str| {
        let stat = format!("cpu  0 0 0 {other} 0\ncpu0 0 0 0 {other} 0\ncpu2 {ours}\nintr 5 1\n");
        idle.advance(&stat, &allowed)
    };
    assert!(!were_spare(1000, "0 0 0 1000 0"), "the first reading covers all the time since boot");
    assert!(were_spare(1020, "10 0 0 1005 5"));
    assert!(!were_spare(1040, "10 19 0 1006 5"), "work of the lowest priority is work too");
    assert!(!were_spare(1040, "10 19 0 1006 5"));
}
