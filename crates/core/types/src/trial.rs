//! Switches variants at random every 25 ms, and logs the engine's time and requests in each slice.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static BITS: AtomicU64 = AtomicU64::new(0);
static SLICE: AtomicU64 = AtomicU64::new(0);
static SPENT: AtomicU64 = AtomicU64::new(0);
static TURNS: AtomicU64 = AtomicU64::new(0);
static REQUESTS: AtomicU64 = AtomicU64::new(0);

/// Whether a variant is on in this slice.
#[inline]
pub fn on(bit: u32) -> bool {
    BITS.load(Relaxed) >> bit & 1 == 1
}

/// Counts a request of a process.
pub fn count() {
    REQUESTS.fetch_add(1, Relaxed);
}

/// Counts a turn, in nanoseconds.
pub fn turn(began: u64, ended: u64) {
    SPENT.fetch_add(ended - began, Relaxed);
    TURNS.fetch_add(1, Relaxed);
    let slice = ended / 25_000_000;
    if SLICE.swap(slice, Relaxed) != slice {
        let bits =
            BITS.swap(siphasher::sip::SipHasher13::new().hash(&slice.to_le_bytes()), Relaxed);
        let [spent, turns, requests] = [&SPENT, &TURNS, &REQUESTS].map(|it| it.swap(0, Relaxed));
        if requests > 0
            && let Some(path) = std::env::var_os("TRIAL_LOG")
            && let Ok(mut log) = std::fs::File::options().create(true).append(true).open(path)
        {
            let line = format!("{slice} {bits} {spent} {turns} {requests}\n");
            let _ = std::io::Write::write_all(&mut log, line.as_bytes());
        }
    }
}

/// As [`on`], in another process.
pub fn on_at(now: u64, bit: u32) -> bool {
    siphasher::sip::SipHasher13::new().hash(&(now / 25_000_000).to_le_bytes()) >> bit & 1 == 1
}
