//! How much time this process's processors have to spare.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity};

/// What was left of some processors over a period, as shares of their time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Idleness {
    /// Their idle time, less what a hypervisor has withheld, since its host is then short of processors.
    pub idle: f64,
    /// The work that had a low priority.
    pub background: f64,
}

/// The kernel's counts of ticks at the last reading, over the processors that we may use.
#[derive(Debug, Default)]
pub struct IdleProcessors {
    idle: u64,
    stolen: u64,
    background: u64,
    total: u64,
}

impl IdleProcessors {
    /// What has been left since the last call.
    pub fn read(&mut self) -> Idleness {
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        sched_getaffinity(None).map(|allowed| self.advance(&stat, &allowed)).unwrap_or_default()
    }

    fn advance(&mut self, stat: &str, allowed: &CpuSet) -> Idleness {
        let before = std::mem::take(self);
        let lines = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
        for (processor, counts) in lines {
            if processor.parse().is_ok_and(|it| it < CpuSet::MAX_CPU && allowed.is_set(it)) {
                // The columns after the eighth repeat time that the first two have counted.
                let ticks = counts.split(' ').take(8).filter_map(|it| it.parse::<u64>().ok());
                self.idle += ticks.clone().skip(3).take(2).sum::<u64>();
                self.stolen += ticks.clone().nth(7).unwrap_or(0);
                self.background += ticks.clone().nth(1).unwrap_or(0);
                self.total += ticks.sum::<u64>();
            }
        }
        let total = self.total.saturating_sub(before.total);
        let share =
            |ticks: u64| if before.total > 0 { ticks as f64 / total.max(1) as f64 } else { 0.0 };
        Idleness {
            idle: share((self.idle + before.stolen).saturating_sub(before.idle + self.stolen)),
            background: share(self.background.saturating_sub(before.background)),
        }
    }
}

#[test]
fn only_recent_idle_time_of_our_own_processors_counts() {
    let mut allowed = CpuSet::new();
    allowed.set(2);
    let mut idle = IdleProcessors::default();
    let mut percent = |other: u64, ours: &str| {
        let stat = format!("cpu  0 0 0 {other} 0\ncpu0 0 0 0 {other} 0\ncpu2 {ours}\nintr 5 1\n");
        let Idleness { idle, background } = idle.advance(&stat, &allowed);
        [idle, background].map(|it| (it * 100.0).round() as i32)
    };
    assert_eq!(percent(1000, "0 0 0 1000 0"), [0, 0], "the first reading covers all since boot");
    assert_eq!(percent(1020, "10 0 0 1005 5"), [50, 0]);
    assert_eq!(percent(1040, "10 19 0 1006 5"), [5, 95]);
    assert_eq!(percent(1040, "10 19 0 1006 5"), [0, 0]);
    assert_eq!(percent(1060, "30 19 0 1006 5"), [0, 0]);
    assert_eq!(
        percent(1080, "30 19 0 1021 5 0 0 5"),
        [50, 0],
        "stolen time is a want of processors"
    );
}
