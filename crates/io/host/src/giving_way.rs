//! Has a background thread offer its processor back between small steps of its work.
//!
//! A mail process yields while it polls for an answer, and nothing wakes a thread that has yielded. If a
//! background thread takes the processor, the process waits until that blocks or the next tick comes
//! (`journal/background-threads.md`).

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A thread works for at least this long between two offers, so that they cost it about 1%.
const STEP: Duration = Duration::from_micros(40);
/// Extra time that a thread may give away, so that one long wait does not stop its offers.
const GRACE: Duration = Duration::from_millis(2);

static CALLERS_YIELD: AtomicBool = AtomicBool::new(false);

thread_local! {
    static OFFERS: Cell<Offers> = Cell::new(Offers { last: Instant::now(), even_at: Instant::now() });
}

#[derive(Clone, Copy)]
struct Offers {
    last: Instant,
    /// When the thread will have worked for as long as it has given away.
    even_at: Instant,
}

impl Offers {
    fn is_due(self, now: Instant) -> bool {
        now >= self.last + STEP && now + GRACE >= self.even_at
    }

    fn after(self, began: Instant, ended: Instant) -> Self {
        Self { last: ended, even_at: self.even_at.max(began) + 2 * (ended - began) }
    }
}

/// Says whether this node's callers yield. They do so only while processors are spare.
pub fn set_callers_yield(is_so: bool) {
    CALLERS_YIELD.store(is_so, Relaxed);
}

/// Yields, if that is due and a caller may have yielded.
pub fn give_way() {
    if CALLERS_YIELD.load(Relaxed) {
        give_way_even_if_busy();
    }
}

/// Yields, if that is due. On a busy machine each yield costs a time slice, so they at most double a job's duration.
pub fn give_way_even_if_busy() {
    let (offers, now) = (OFFERS.get(), Instant::now());
    if offers.is_due(now) {
        std::thread::yield_now();
        OFFERS.set(offers.after(now, Instant::now()));
    }
}

#[test]
fn a_thread_offers_often_but_gives_away_at_most_half_of_its_time() {
    const WORK: Duration = Duration::from_millis(100);
    for (wait, least) in [(Duration::from_micros(1), 2000), (Duration::from_millis(3), 30)] {
        let start = Instant::now();
        let (mut offers, mut now, mut count) = (Offers { last: start, even_at: start }, start, 0);
        for _ in 0..10_000 {
            now += WORK / 10_000;
            if offers.is_due(now) {
                (offers, now, count) = (offers.after(now, now + wait), now + wait, count + 1);
            }
        }
        assert!((least..=2500).contains(&count) && now - start <= 2 * WORK + GRACE + wait);
    }
}
