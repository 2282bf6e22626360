//! Lets the supervisor notice a daemon that is stopped or deadlocked, for which calls on the mount would
//! wait without limit (R11).
//!
//! An engine thread wakes at least once a second, and waits for no disk or peer. So one that has been blocked
//! for a whole lease term is stuck, and its leases and locks have already expired. A daemon with any runnable
//! thread is never killed: it may only be short of processor time, and a restart would make that worse.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use emberfs_host::ThreadState;
use emberfs_types::LEASE_TERM;

/// A directory in the runtime directory. Each engine thread that is serving has a file there, named by its id.
const THREADS: &str = "engine-threads";
/// A file beside it, which the last of them leaves.
const STOPPED: &str = "engine-threads-stopped";

const LOOK_GAP_MIN: Duration = Duration::from_millis(100);
/// A longer gap between two looks counts as only this much, since the whole machine may have been paused.
const LOOK_GAP_MAX: Duration = Duration::from_millis(400);
/// This leaves a resumed daemon time to wake, and the next one time to answer the calls that have waited.
const KILL_AFTER: Duration = LEASE_TERM.saturating_add(Duration::from_millis(500));

/// Has the supervisor watch the calling thread for as long as it runs `serve`.
pub fn watched<T>(runtime_dir: &Path, serve: impl FnOnce() -> T) -> T {
    let dir = runtime_dir.join(THREADS);
    let path = dir.join(rustix::thread::gettid().to_string());
    let made = fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir);
    if let Err(error) = made.and_then(|()| fs::write(&path, "")) {
        tracing::warn!("a hang would go unnoticed: cannot create {}: {error}", path.display());
    }
    let outcome = serve();
    _ = fs::remove_file(path);
    if fs::remove_dir(dir).is_ok() {
        _ = fs::write(runtime_dir.join(STOPPED), "");
    }
    outcome
}

/// Whether the daemon will take no further call. It may still wait without limit for a disk that hangs.
pub fn has_stopped_serving(runtime_dir: &Path) -> bool {
    runtime_dir.join(STOPPED).exists()
}

/// Forgets the threads of the last daemon. It must come before the start of the next.
pub fn forget_threads(runtime_dir: &Path) {
    _ = fs::remove_dir_all(runtime_dir.join(THREADS));
    _ = fs::remove_file(runtime_dir.join(STOPPED));
}

/// What to do with a daemon that is stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// Send it `SIGCONT`, which fails no call.
    Resume,
    /// Kill it. Calls may have `waited` for this long.
    Kill { waited: Duration },
}

/// Watches one daemon.
pub struct Watchdog {
    dir: PathBuf,
    looked: Instant,
    timers: Timers,
}

impl Watchdog {
    pub fn new(runtime_dir: &Path) -> Self {
        let dir = runtime_dir.join(THREADS);
        Self { dir, looked: Instant::now(), timers: Timers::default() }
    }

    pub fn look(&mut self, pid: u32, now: Instant) -> Option<Remedy> {
        let gap = Some(now - self.looked).filter(|&gap| gap >= LOOK_GAP_MIN)?;
        self.looked = now;
        let has_runnable_thread = || {
            let all = PathBuf::from(format!("/proc/{pid}/task"));
            states(pid, &all).any(|(_, state)| state == ThreadState::Runnable)
        };
        self.timers.advance(gap, states(pid, &self.dir), has_runnable_thread)
    }
}

/// The states of those threads of a process that a directory names.
fn states(pid: u32, dir: &Path) -> impl Iterator<Item = (u32, ThreadState)> {
    fs::read_dir(dir).into_iter().flatten().filter_map(move |entry| {
        let tid = entry.ok()?.file_name().to_str()?.parse().ok()?;
        Some((tid, ThreadState::read(pid, tid)?))
    })
}

/// The engine threads that are blocked, and for how long each has been.
#[derive(Default)]
struct Timers(BTreeMap<u32, (ThreadState, Duration)>);

impl Timers {
    fn advance(
        &mut self,
        gap: Duration,
        engine_threads: impl Iterator<Item = (u32, ThreadState)>,
        has_runnable_thread: impl FnOnce() -> bool,
    ) -> Option<Remedy> {
        let before = self.longest();
        let timer = |(tid, state)| {
            let same = self.0.get(&tid).filter(|(earlier, _)| *earlier == state);
            (tid, (state, same.map_or(Duration::ZERO, |(_, age)| *age + gap.min(LOOK_GAP_MAX))))
        };
        self.0 = engine_threads.filter(|(_, it)| *it != ThreadState::Runnable).map(timer).collect();
        let waited = self.longest();
        if waited >= KILL_AFTER && !has_runnable_thread() {
            return Some(Remedy::Kill { waited });
        }
        (before < LEASE_TERM && waited >= LEASE_TERM).then_some(Remedy::Resume)
    }

    fn longest(&self) -> Duration {
        self.0.values().map(|&(_, age)| age).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use ThreadState::{Blocked, Runnable};

    use super::*;

    const GAP: Duration = Duration::from_millis(200);
    const STUCK: ThreadState = Blocked { times: 7 };

    /// The first two remedies in a minute, by the number of the look. One engine thread is sound, and `look`
    /// gives the gap, the state of a second, and whether any thread of the daemon is runnable.
    fn remedies(look: impl Fn(u64) -> (Duration, ThreadState, bool)) -> Vec<(u64, Remedy)> {
        let mut timers = Timers::default();
        let remedy = |number| {
            let (gap, state, is_busy) = look(number);
            let threads = [(1, Blocked { times: number / 5 }), (2, state)];
            Some((number, timers.advance(gap, threads.into_iter(), || is_busy)?))
        };
        (0..300).filter_map(remedy).take(2).collect()
    }

    #[test]
    fn a_daemon_with_one_stuck_engine_thread_is_resumed_and_then_killed() {
        let expected = [(15, Remedy::Resume), (18, Remedy::Kill { waited: 18 * GAP })];
        assert_eq!(remedies(|_| (GAP, STUCK, false)), expected);
    }

    #[test]
    fn a_daemon_that_wakes_in_time_or_when_it_is_resumed_is_not_killed() {
        assert_eq!(remedies(|look| (GAP, Blocked { times: look / 15 }, false)), []);
        let wakes_late = |look: u64| (GAP, Blocked { times: look.max(16) }, false);
        assert_eq!(remedies(wakes_late), [(15, Remedy::Resume)]);
    }

    #[test]
    fn a_daemon_that_is_short_of_processor_time_is_not_killed() {
        assert_eq!(remedies(|_| (GAP, Runnable, true)), []);
        assert_eq!(remedies(|_| (GAP, STUCK, true)), [(15, Remedy::Resume)]);
    }

    #[test]
    fn a_pause_of_the_whole_machine_does_not_count() {
        let gap = |look| if look == 5 { Duration::from_hours(1) } else { GAP };
        assert_eq!(remedies(|look| (gap(look), Blocked { times: look / 10 }, false)), []);
    }
}
