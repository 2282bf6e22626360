//! How long a process expects each kind of call to take, so that it polls only while the answer is likely.
//!
//! Polling saves a wake-up of about 60 µs. That is worth a core for a call that is answered from memory, but
//! not for one that waits a millisecond for a disk or another site. A process sleeps through most of such a call,
//! and polls only around its usual end (`journal/polling-near-the-end.md`).

use std::ops::Range;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use emberfs_shm::{FileCall, PathCall, Request};

/// Calls that usually take less than this are polled for from their start.
const LONG: Duration = Duration::from_micros(350);
/// A longer one is polled for from so long before its usual end, which allows for the timer's lateness.
const BEFORE: Duration = Duration::from_micros(120);
const AFTER: Duration = Duration::from_micros(200);
/// Beyond this a wake-up adds too little to matter, and a stall must not be remembered for long.
const USUAL_MAX: Duration = Duration::from_millis(4);

/// The kinds differ in whether they wait for a commit. Each serves all of the process's channels.
static SYNCS: Expectation = Expectation::new();
static NAMINGS: Expectation = Expectation::new();
static OTHERS: Expectation = Expectation::new();

/// The usual duration of one kind of call in nanoseconds, or zero before the first.
pub struct Expectation(AtomicU32);

impl Expectation {
    const fn new() -> Self {
        Self(AtomicU32::new(0))
    }

    /// There is none for a wait for a lock, whose end depends on another process.
    pub const fn of(request: &Request) -> Option<&'static Self> {
        use FileCall::{Flush, Sync, SyncAndRenew, Write};
        match request {
            Request::File { call, .. } if call.waits() => None,
            Request::File { call: Sync | SyncAndRenew | Flush | Write { sync: true, .. }, .. } => {
                Some(&SYNCS)
            }
            Request::Path { call: PathCall::Link { .. } | PathCall::Rename { .. }, .. } => {
                Some(&NAMINGS)
            }
            _ => Some(&OTHERS),
        }
    }

    /// When to poll, counted from the call's start, if such calls are long.
    pub fn window(&self) -> Option<Range<Duration>> {
        let usual = Duration::from_nanos(self.0.load(Relaxed).into());
        (usual >= LONG).then(|| usual.saturating_sub(BEFORE)..usual + AFTER)
    }

    /// Moves towards the duration of a call, by at most a sixteenth. So it follows the median.
    pub fn note(&self, took: Duration) {
        let (usual, took) = (self.0.load(Relaxed), took.min(USUAL_MAX).as_nanos() as u32);
        let near = took.clamp(usual - usual / 4, usual + usual / 4);
        self.0.store(if usual == 0 { took } else { (3 * usual + near) / 4 }, Relaxed);
    }
}
