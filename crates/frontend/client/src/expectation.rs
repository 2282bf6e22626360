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
            Request::File {
                call: Sync | SyncAndRenew | Flush | Write { sync: true, .. }, ..
            } => Some(&SYNCS),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after 200 calls, which take these microseconds in turn.
    fn window_after(expectation: &Expectation, micros: &[u64]) -> Option<Range<Duration>> {
        micros.iter().cycle().take(200).for_each(|&it| expectation.note(Duration::from_micros(it)));
        expectation.window()
    }

    #[test]
    fn short_calls_are_polled_for_from_their_start_despite_stalls() {
        assert_eq!(Expectation::new().window(), None);
        assert_eq!(window_after(&Expectation::new(), &[5_000_000, 100, 120, 150, 90]), None);
    }

    #[test]
    fn the_window_follows_the_usual_end_of_long_calls() {
        let expectation = Expectation::new();
        window_after(&expectation, &[100]);
        let window = window_after(&expectation, &[1150, 20, 1100, 50_000, 1200]).unwrap();
        for (micros, is_inside) in [(900, false), (1100, true), (1200, true), (1500, false)] {
            assert_eq!(window.contains(&Duration::from_micros(micros)), is_inside, "{window:?}");
        }
        assert_eq!(window_after(&expectation, &[100]), None);
    }
}
