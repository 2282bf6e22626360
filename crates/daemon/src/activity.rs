//! Statistics on this machine's calls: their latency, and the busiest processes and files.
//!
//! Every fsync is timed, from when the engine receives the call until it has the reply. Other calls
//! are counted only while `emberfs top` is running, one second at a time. So the tables need no
//! eviction, and cost nothing otherwise.

use std::cmp::Reverse;
use std::hash::Hash;
use std::time::Duration;

use emberfs_types::{Call, CallId, FileId, Instant, LockMode, Op};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_secs(1);
/// How long calls are counted after the last request for the tables.
const COUNT_FOR: Duration = Duration::from_secs(5);
/// Beyond this many, further processes or files are not counted for the rest of that second.
const TABLE_MAX: usize = 4096;
const REPORTED: usize = 20;

/// A histogram of latencies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// One count for each of [`Self::BOUNDS`], and one for what is longer.
    pub counts: Vec<u64>,
    /// All the waits together.
    pub sum: Duration,
}

impl Default for Histogram {
    fn default() -> Self {
        Self { counts: vec![0; Self::BOUNDS.len() + 1], sum: Duration::ZERO }
    }
}

impl Histogram {
    /// The longest wait in each bucket, in microseconds.
    pub const BOUNDS: [u32; 30] = [
        10, 15, 20, 30, 50, 70, 100, 150, 200, 300, 500, 700, 1_000, 1_500, 2_000, 3_000, 5_000,
        7_000, 10_000, 15_000, 20_000, 30_000, 50_000, 100_000, 200_000, 500_000, 1_000_000,
        2_000_000, 3_000_000, 5_000_000,
    ];

    fn record(&mut self, wait: Duration) {
        let nanos = wait.as_nanos() as u64;
        self.counts[Self::BOUNDS.partition_point(|&bound| u64::from(bound) * 1000 < nanos)] += 1;
        self.sum += wait;
    }

    /// How many waits there have been.
    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// The waits of two histograms together.
    #[must_use]
    pub fn plus(&self, other: &Self) -> Self {
        let counts = self.counts.iter().zip(&other.counts).map(|(one, two)| one + two).collect();
        Self { counts, sum: self.sum + other.sum }
    }

    /// The waits that have been added since `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        let pairs = self.counts.iter().zip(&earlier.counts);
        let counts = pairs.map(|(now, then)| now.saturating_sub(*then)).collect();
        Self { counts, sum: self.sum.saturating_sub(earlier.sum) }
    }

    /// The upper bound of the bucket that holds this percentile, or `None` if the histogram is
    /// empty. It is [`Duration::MAX`] for the overflow bucket.
    pub fn percentile(&self, percent: u64) -> Option<Duration> {
        let (wanted, mut seen) = ((self.count() * percent).div_ceil(100).max(1), 0);
        let bucket = self.counts.iter().position(|count| {
            seen += count;
            seen >= wanted
        })?;
        Some(Self::BOUNDS.get(bucket).map_or(Duration::MAX, |&it| Duration::from_micros(it.into())))
    }
}

/// The calls of one process, or on one file, during one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Calls answered.
    pub calls: u64,
    /// Those that were fsyncs, or writes with `O_SYNC`.
    pub fsyncs: u64,
    /// Bytes written.
    pub written: u64,
    /// How long the calls waited, together.
    pub waited: Duration,
    /// The part of that which was for locks.
    pub waited_for_locks: Duration,
    /// The last process to call.
    pub pid: u32,
    /// Whether more than one process made calls.
    pub shared: bool,
}

/// The busiest processes and files of the last whole second, if calls were being counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busiest {
    /// The processes that made the most calls.
    pub processes: Vec<Usage>,
    /// The files that were waited for longest.
    pub files: Vec<(FileId, Usage)>,
}

struct Waiting {
    since: Instant,
    file: FileId,
    pid: u32,
    written: u32,
    is_fsync: bool,
    is_lock: bool,
}

impl Busiest {
    /// Ranks what the shards have seen. A process may have used several, but a file is in one.
    pub(crate) fn of(windows: Vec<Window>) -> Self {
        let (mut processes, mut files) = (FxHashMap::<u32, Usage>::default(), Vec::new());
        for window in windows {
            for (pid, usage) in window.processes {
                let total = processes.entry(pid).or_insert(Usage { pid, ..Usage::default() });
                total.calls += usage.calls;
                total.fsyncs += usage.fsyncs;
                total.written += usage.written;
                total.waited += usage.waited;
                total.waited_for_locks += usage.waited_for_locks;
            }
            files.extend(window.files);
        }
        Self {
            processes: greatest(processes.into_values().collect(), |usage| usage.calls),
            files: greatest(files, |(_, usage)| usage.waited),
        }
    }
}

/// What one shard has seen in one second.
#[derive(Clone, Default)]
pub(crate) struct Window {
    processes: FxHashMap<u32, Usage>,
    files: FxHashMap<FileId, Usage>,
}

#[derive(Default)]
pub(crate) struct Activity {
    pub fsyncs: Histogram,
    pub failed_fsyncs: u64,
    /// Every call is answered, so this is bounded as the calls are.
    waiting: FxHashMap<CallId, Waiting>,
    /// When the shard last read its inputs.
    now: Instant,
    counting_until: Instant,
    window_ends: Instant,
    current: Window,
    last: Window,
}

impl Activity {
    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
        if now >= self.window_ends {
            std::mem::swap(&mut self.current, &mut self.last);
            self.current.clear();
            if now >= self.window_ends + WINDOW {
                self.last.clear();
                self.window_ends = now;
            }
            self.window_ends = self.window_ends + WINDOW;
        }
    }

    pub fn begin(&mut self, id: CallId, call: &Call) {
        let (is_fsync, written) = match &call.op {
            Op::Write(write) => (write.sync, write.data.len() as u32),
            op => (matches!(op, Op::Sync), 0),
        };
        if is_fsync || self.now < self.counting_until {
            let is_lock =
                matches!(&call.op, Op::Lock { lock, .. } if lock.mode != LockMode::Unlocked);
            let (since, file, pid) = (self.now, call.file, call.caller.process.pid);
            self.waiting.insert(id, Waiting { since, file, pid, written, is_fsync, is_lock });
        }
    }

    /// The clock is read only for a call that is being timed.
    pub fn end(&mut self, id: CallId, has_failed: bool, clock: impl FnOnce() -> Instant) {
        let Some(call) = self.waiting.remove(&id) else { return };
        let wait = clock() - call.since;
        if call.is_fsync {
            self.fsyncs.record(wait);
            self.failed_fsyncs += u64::from(has_failed);
        }
        if self.now < self.counting_until {
            charge(&mut self.current.processes, call.pid, &call, wait);
            charge(&mut self.current.files, call.file, &call, wait);
        }
    }

    /// Returns the last second's counts, and keeps counting for [`COUNT_FOR`].
    pub fn look(&mut self) -> Window {
        self.counting_until = self.now + COUNT_FOR;
        self.last.clone()
    }
}

impl Window {
    fn clear(&mut self) {
        self.processes.clear();
        self.files.clear();
    }
}

fn charge<K: Hash + Eq>(table: &mut FxHashMap<K, Usage>, key: K, call: &Waiting, wait: Duration) {
    if table.len() == TABLE_MAX && !table.contains_key(&key) {
        return;
    }
    let usage = table.entry(key).or_insert(Usage { pid: call.pid, ..Usage::default() });
    usage.calls += 1;
    usage.fsyncs += u64::from(call.is_fsync);
    usage.written += u64::from(call.written);
    usage.waited += wait;
    usage.waited_for_locks += if call.is_lock { wait } else { Duration::ZERO };
    usage.shared |= std::mem::replace(&mut usage.pid, call.pid) != call.pid;
}

fn greatest<T, K: Ord>(mut rows: Vec<T>, weight: impl Fn(&T) -> K) -> Vec<T> {
    if rows.len() > REPORTED {
        rows.select_nth_unstable_by_key(REPORTED, |row| Reverse(weight(row)));
        rows.truncate(REPORTED);
    }
    rows.sort_unstable_by_key(|row| Reverse(weight(row)));
    rows
}

#[cfg(test)]
mod tests {
    use emberfs_types::{Arrival, Caller, ProcessId};

    use super::*;

    const START: Instant = Instant(1 << 40);

    fn call(activity: &mut Activity, pid: u32, file: u64, op: Op, micros: u64) {
        let caller = Caller { process: ProcessId { pid, started: 0 }, ..Caller::default() };
        let file = FileId::from_number(file);
        let call = Call { caller, file, handle: None, op, arrival: Arrival::Waiting };
        activity.begin(CallId(1), &call);
        let answered = activity.now + Duration::from_micros(micros);
        activity.end(CallId(1), false, || answered);
    }

    #[test]
    fn a_percentile_is_the_bound_of_its_bucket_and_counts_only_fsyncs() {
        let mut activity = Activity::default();
        assert_eq!(activity.fsyncs.percentile(99), None);
        for micros in [100; 98].into_iter().chain([101, 9_000_000]) {
            call(&mut activity, 1, 1, Op::Sync, micros);
            call(&mut activity, 1, 1, Op::GetAttr, 1);
        }
        let bounds = [98, 99, 100].map(|percent| activity.fsyncs.percentile(percent).unwrap());
        assert_eq!(bounds, [Duration::from_micros(100), Duration::from_micros(150), Duration::MAX]);
    }

    #[test]
    fn the_tables_are_bounded_and_kept_only_while_somebody_watches() {
        let mut activity = Activity::default();
        let second = |activity: &mut Activity, from: Instant| {
            activity.set_time(from);
            call(activity, 7, 1, Op::Sync, 500);
            (0..10_000).for_each(|n| call(activity, n, n.into(), Op::Sync, 1));
            activity.set_time(from + WINDOW);
            (activity.last.files.len(), Busiest::of(vec![activity.look()]))
        };
        assert_eq!(second(&mut activity, START), (0, Busiest::default()));
        let (rows, Busiest { processes, files }) = second(&mut activity, START + WINDOW);
        assert_eq!((rows, processes[0].pid, processes[0].calls), (TABLE_MAX, 7, 2));
        assert!(files[0].0.number() == 1 && files[0].1.shared && !files[1].1.shared);
        assert_eq!(second(&mut activity, START + 2 * COUNT_FOR).0, 0);
    }
}
