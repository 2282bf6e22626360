//! Slows heavy writers as the journal fills, and leaves light ones alone.
//!
//! Each byte costs its writer time, at a price that doubles many times over as pressure rises from 0
//! to 1. The price settles where the heavy writers together match digestion, so there is no cliff at
//! "full". A writer may run up a little cost for free, and so one that delivers ordinary mail does
//! not wait.
//!
//! It is the *answer* that is kept back, not the write: the record ships at once, and nobody who
//! reads or fsyncs the file waits for its writer's pause.

use std::collections::BTreeMap;
use std::time::Duration;

use emberfs_fs::Author;
use emberfs_types::{Instant, ProcessId, SessionId};

/// The price of a byte at no pressure, which is 4 GB/s, and how often it doubles on the way to full.
const NANOS_PER_BYTE: f64 = 0.25;
const DOUBLINGS: f64 = 12.0;

/// The price also grows as the room that is left shrinks, down to this share of it. So if digestion
/// cannot keep up even with the light writers, they too are slowed before the journal is full.
const ROOM_MIN: f64 = 1.0 / 256.0;

/// What a record costs beyond its data.
const RECORD_BYTES: usize = 512;

/// What a writer may owe without waiting.
const FREE_BYTES: f64 = 65_536.0;

/// The longest pause. Debt beyond it is forgiven, so that no pause comes near a call's deadline.
const PAUSE_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Pacer {
    /// The bytes that each writer had yet to pay for, when it last wrote.
    debts: BTreeMap<(SessionId, ProcessId), (f64, Instant)>,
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
        let nanos = NANOS_PER_BYTE * (DOUBLINGS * pressure).exp2() / (1.0 - pressure).max(ROOM_MIN);
        let paid_in = |span: Duration| span.as_nanos() as f64 / nanos;
        let (debt, since) = self.debts.entry((writer.session, writer.process)).or_default();
        *debt = (*debt - paid_in(now - *since)).max(0.0) + (bytes + RECORD_BYTES) as f64;
        *debt = debt.min(FREE_BYTES + paid_in(PAUSE_MAX));
        *since = now;
        Duration::from_secs_f64((*debt - FREE_BYTES).max(0.0) * nanos / 1e9)
    }

    pub fn forget_idle(&mut self, now: Instant) {
        self.debts.retain(|_, (_, since)| now - *since < 2 * PAUSE_MAX);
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
    fn a_mailbox_process_goes_on_while_heavy_writers_are_held_to_a_trickle() {
        assert_eq!(run(0.8, 8 << 10, Duration::from_millis(24)).1, Duration::ZERO);
        assert!(run(0.8, 64 << 10, Duration::ZERO).0 < 15 << 20);
    }

    #[test]
    fn even_a_mailbox_process_is_slowed_before_the_journal_is_full() {
        assert!(run(1.0, 8 << 10, Duration::from_millis(24)).0 < 256 << 10);
    }

    #[test]
    fn a_heavy_writer_slows_by_degrees() {
        let written = |share| run(f64::from(share) / 100.0, 64 << 10, Duration::from_micros(10)).0;
        for hundredths in 10..100 {
            let (before, after) = (written(hundredths), written(hundredths + 1));
            assert!(after <= before && after > before * 2 / 3, "{before} then {after}");
        }
        for tenths in 1..10 {
            let (before, after) = (written(10 * tenths), written(10 * tenths + 10));
            let is_gentle = after > before / if tenths < 6 { 3 } else { 4 };
            assert!(after < before && (is_gentle || tenths >= 8), "{before} then {after}");
        }
    }
}
