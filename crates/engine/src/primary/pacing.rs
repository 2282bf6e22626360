//! Slows heavy writers as the journal fills, and leaves light ones alone.
//!
//! Each byte costs its writer time, at a price that doubles many times over as pressure rises from 0
//! to 1. The price settles where the heavy writers together match digestion, so there is no cliff at
//! "full". A writer may run up a little cost for free, and so one that writes a few kilobytes every
//! few milliseconds never waits.
//!
//! It is the *answer* that is kept back, not the write: the record ships at once, and nobody who
//! reads or fsyncs the file waits for its writer's pause.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_fs::Author;
use emberfs_types::{Instant, ProcessId, SessionId};

/// The price of a byte at no pressure, which is 4 GB/s, and how often it doubles on the way to
/// full pressure, which is about 500 KB/s.
const NANOS_PER_BYTE: f64 = 0.25;
const DOUBLINGS: f64 = 13.0;

/// What a record costs beyond its data.
const RECORD_BYTES: usize = 512;

/// What a writer may owe without waiting.
const FREE_BYTES: usize = 64 << 10;

/// The most that a writer can owe, so that no pause comes near a call's deadline.
const DEBT_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pacer {
    /// When each writer will have paid for what it has written.
    paid_at: BTreeMap<(SessionId, ProcessId), Instant>,
}

impl Pacer {
    /// Charges for a record, and says how long its writer must pause.
    pub fn charge(
        &mut self,
        now: Instant,
        writer: Author,
        bytes: usize,
        pressure: f64,
    ) -> Duration {
        if pressure <= 0.0 {
            return Duration::ZERO;
        }
        let price = NANOS_PER_BYTE * (DOUBLINGS * pressure.min(1.0)).exp2();
        let cost = |bytes: usize| Duration::from_secs_f64(bytes as f64 * price / 1e9);
        let paid_at = self.paid_at.entry((writer.session, writer.process)).or_default();
        *paid_at = (now.max(*paid_at) + cost(bytes + RECORD_BYTES)).min(now + DEBT_MAX);
        (*paid_at - now).saturating_sub(cost(FREE_BYTES))
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.paid_at.retain(|_, paid_at| *paid_at > now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many bytes a writer gets through in ten seconds, and how long it pauses in all.
    fn run(pressure: f64, bytes: usize, gap: Duration) -> (usize, Duration) {
        let writer = Author { session: SessionId(1), process: ProcessId::default() };
        let (mut pacer, mut now) = (Pacer::default(), Instant(0));
        let (mut written, mut paused) = (0, Duration::ZERO);
        while now - Instant(0) < Duration::from_secs(10) {
            let pause = pacer.charge(now, writer, bytes, pressure);
            (written, paused, now) = (written + bytes, paused + pause, now + pause + gap);
        }
        (written, paused)
    }

    #[test]
    fn a_mailbox_process_never_pauses() {
        assert_eq!(run(1.0, 8 << 10, Duration::from_millis(24)).1, Duration::ZERO);
    }

    #[test]
    fn a_heavy_writer_slows_by_degrees() {
        let written = |tenths| run(f64::from(tenths) / 10.0, 64 << 10, Duration::from_micros(10)).0;
        for tenths in 1..10 {
            let (before, after) = (written(tenths), written(tenths + 1));
            assert!(after < before && after > before / 3, "{before} then {after}");
        }
    }
}
