//! Statistics on this machine's calls: their latency, and the busiest processes and files.
//!
//! Every fsync is timed, from when the engine receives the call until it has the reply. Other calls
//! are counted only while `emberfs top` is running, one second at a time. So the tables need no
//! eviction, and cost nothing otherwise.

use std::cmp::Reverse;
use std::hash::Hash;
use std::time::Duration;

use emberfs_admin::activity::{Busiest, Histogram, Usage};
use emberfs_types::{Call, CallId, FileId, Instant, LockMode, Op};
use rustc_hash::FxHashMap;

const WINDOW: Duration = Duration::from_secs(1);
/// How long calls are counted after the last request for the tables.
const COUNT_FOR: Duration = Duration::from_secs(5);
/// Beyond this many, further processes or files are not counted for the rest of that second.
const TABLE_MAX: usize = 4096;
const PROCESSES_REPORTED: usize = 20;
/// `top` adds these up by home.
const FILES_REPORTED: usize = 1000;

struct Waiting {
    since: Instant,
    file: FileId,
    pid: u32,
    written: u32,
    is_fsync: bool,
    is_lock: bool,
}

/// Ranks what the shards have seen. A process may have used several, but a file is in one.
pub(crate) fn busiest(windows: Vec<Window>) -> Busiest {
    let (mut processes, mut files) = (FxHashMap::<u32, Usage>::default(), Vec::new());
    for window in windows {
        for (pid, usage) in window.processes {
            processes.entry(pid).or_insert(Usage { pid, ..Usage::default() }).add(&usage);
        }
        files.extend(window.files);
    }
    Busiest {
        processes: greatest(processes.into_values().collect(), PROCESSES_REPORTED, |usage| {
            usage.calls
        }),
        files: greatest(files, FILES_REPORTED, |(_, usage)| usage.waited),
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

    /// Counts a call that has been answered without any wait.
    pub fn count(&mut self, call: &Call) {
        if self.now < self.counting_until {
            let (id, now) = (CallId(u64::MAX), self.now);
            self.begin(id, call);
            self.end(id, false, || now);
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

fn greatest<T, K: Ord>(mut rows: Vec<T>, count: usize, weight: impl Fn(&T) -> K) -> Vec<T> {
    if rows.len() > count {
        rows.select_nth_unstable_by_key(count, |row| Reverse(weight(row)));
        rows.truncate(count);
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
            (activity.last.files.len(), busiest(vec![activity.look()]))
        };
        assert_eq!(second(&mut activity, START), (0, Busiest::default()));
        let (rows, Busiest { processes, files }) = second(&mut activity, START + WINDOW);
        assert_eq!((rows, processes[0].pid, processes[0].calls), (TABLE_MAX, 7, 2));
        assert!(files[0].0.number() == 1 && files[0].1.shared && !files[1].1.shared);
        assert_eq!(second(&mut activity, START + 2 * COUNT_FOR).0, 0);
    }
}
