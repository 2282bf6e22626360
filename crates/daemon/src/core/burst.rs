//! Tells when a node is in a *burst*, as a primary or as a replica.
//!
//! In a burst, waking callers costs more than serving them, and most processors have a thread that polls.
//! So callers poll too, and everybody who polls yields (`journal/small-bursts.md`).

use emberfs_types::Instant;

/// In bytes a second. A server's busiest hour brings a quarter of this.
const RATE_MIN: f64 = 100e6;

#[derive(Default)]
pub struct BurstMeter {
    digested: u64,
    at: Instant,
}

impl BurstMeter {
    /// Whether there has been a burst since the last call. `digested` counts all bytes so far.
    pub fn note(&mut self, digested: u64, now: Instant) -> bool {
        let last = std::mem::replace(self, Self { digested, at: now });
        (digested - last.digested) as f64 > RATE_MIN * (now - last.at).as_secs_f64()
    }
}

#[test]
fn a_burst_lasts_as_long_as_its_rate() {
    let mut meter = BurstMeter::default();
    let totals = [(1, 30), (2, 430), (3, 830), (4, 860)];
    let found = totals.map(|(second, mb)| meter.note(mb * 1_000_000, Instant(second * 1_000_000_000)));
    assert_eq!(found, [false, true, true, false]);
}
