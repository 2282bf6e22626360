//! Slows heavy writers as the journal fills, and leaves light ones alone.
//!
//! Each byte costs its writer time, at a price that doubles many times over as pressure rises from 0
//! to 1. The price settles where the heavy writers together match digestion, so there is no cliff at
//! "full". A writer may run up a little cost for free, and so one that delivers ordinary mail does
//! not wait.
//!
//! A journal holds the records of many volumes, so a writer has one debt for each journal, whichever
//! volumes and shards it writes to. Otherwise a heavy writer that used many volumes would look light
//! in each, and would fill the journal.
//!
//! It is the *answer* that is kept back, not the write: the record ships at once, and nobody who
//! reads or fsyncs the file waits for its writer's pause.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use emberfs_types::{CALL_DEADLINE, Instant, NodeId, ProcessId};
use rustc_hash::FxHashMap;

use super::large_writes::LARGE_WRITE;
use crate::TICK;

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

/// The longest pause after a small write. Debt beyond it is forgiven, so that no pause comes
/// near a call's deadline.
pub(crate) const PAUSE_MAX: Duration = Duration::from_secs(1);

/// A larger write through the library may pause this long for each MiB, or a few such writers
/// would outrun a slow disk.
const PAUSE_MAX_PER_MIB: Duration = Duration::from_secs(3);

/// With this many large writers, their writes take turns from this pressure on. A round of turns
/// then grows to 3 s at a pressure of 0.8, at which ordinary mail is not yet paced.
const MANY_WRITERS: usize = 16;
const SPACED_FROM: f64 = 0.5;
const ROUND_PER_PRESSURE: Duration = Duration::from_secs(10);

/// Whose debt a record adds to.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Debtor {
    pub node: NodeId,
    pub process: ProcessId,
    /// The node whose journal causes the pressure. Each journal has a price of its own, and time
    /// that a writer spends at a low price must not pay for bytes that it wrote at a high one.
    pub bottleneck: NodeId,
}

/// A handle on the debts, which all of a node's shards share. It takes no lock without pressure.
#[derive(Clone, Default)]
pub(crate) struct Pacer(Arc<Mutex<Debts>>);

#[derive(Default)]
struct Debts {
    /// The bytes that each writer had yet to pay for, when it last wrote.
    owed: FxHashMap<Debtor, (f64, Instant)>,
    /// When each writer last made a large write.
    large: FxHashMap<Debtor, Instant>,
    next_large: Instant,
    /// When idle writers are next forgotten.
    sweep_at: Instant,
}

impl Pacer {
    /// Whether a large write must wait for its turn, because there are many large writers.
    pub fn spaces_large_writes(&self, now: Instant, pressure: f64) -> bool {
        pressure > SPACED_FROM && {
            let debts = self.0.lock().expect("a panic has stopped the node");
            debts.large.len() >= MANY_WRITERS && now < debts.next_large
        }
    }

    /// Charges for a record, and says how long its writer must pause.
    pub fn charge(&self, now: Instant, writer: Debtor, bytes: usize, pressure: f64) -> Duration {
        if pressure <= 0.0 {
            return Duration::ZERO;
        }
        let nanos = NANOS_PER_BYTE * (DOUBLINGS * pressure).exp2() / (1.0 - pressure).max(ROOM_MIN);
        let paid_in = |span: Duration| span.as_nanos() as f64 / nanos;
        let Debts { owed, large, next_large, sweep_at } =
            &mut *self.0.lock().expect("a panic has stopped the node");
        if now >= *sweep_at {
            owed.retain(|_, (_, since)| now - *since < 2 * PAUSE_MAX);
            large.retain(|_, since| now - *since < CALL_DEADLINE);
            *sweep_at = now + PAUSE_MAX;
        }
        if bytes >= LARGE_WRITE {
            large.insert(writer, now);
            let round = ROUND_PER_PRESSURE.mul_f64((pressure - SPACED_FROM).max(0.0));
            // Parked writes are looked at only once a tick, so a turn may be taken that much later.
            let began = Instant(now.0.saturating_sub(TICK.as_nanos() as u64));
            *next_large = (*next_large).clamp(began, now) + round / large.len() as u32;
        }
        let (debt, since) = owed.entry(writer).or_default();
        *debt = (*debt - paid_in(now - *since)).max(0.0) + (bytes + RECORD_BYTES) as f64;
        let pause_max = PAUSE_MAX.max(PAUSE_MAX_PER_MIB * bytes as u32 / (1 << 20));
        *debt = debt.min(FREE_BYTES + paid_in(pause_max));
        // Another shard may have read the clock later than this one.
        *since = now.max(*since);
        Duration::from_secs_f64((*debt - FREE_BYTES).max(0.0) * nanos / 1e9)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many bytes a writer gets through in ten seconds, and how long it pauses in all.
    fn run(pressure: f64, bytes: usize, gap: Duration) -> (usize, Duration) {
        let writer =
            Debtor { node: NodeId(1), process: ProcessId::default(), bottleneck: NodeId(1) };
        let (pacer, mut now) = (Pacer::default(), Instant(0));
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

    /// How long it takes to write 8 KB to each of these in turn, a thousand times in all. Each has a
    /// shard's pacer, a bottleneck and its pressure.
    fn time_to_write(volumes: &[(Pacer, NodeId, f64)]) -> Duration {
        let mut now = Instant(0);
        for &(ref pacer, bottleneck, pressure) in volumes.iter().cycle().take(1000) {
            let writer = Debtor { node: NodeId(1), process: ProcessId::default(), bottleneck };
            now = now + pacer.charge(now, writer, 8 << 10, pressure);
        }
        now - Instant(0)
    }

    #[test]
    fn a_heavy_writer_gains_nothing_by_using_many_shards() {
        let in_one = time_to_write(&[(Pacer::default(), NodeId(1), 0.7)]);
        assert!(in_one > Duration::from_secs(1));
        assert_eq!(time_to_write(&vec![(Pacer::default(), NodeId(1), 0.7); 8]), in_one);
    }

    #[test]
    fn writes_to_a_journal_with_room_do_not_pay_for_writes_to_a_full_one() {
        let pacer = Pacer::default();
        let mixed = time_to_write(&[(pacer.clone(), NodeId(2), 0.7), (pacer, NodeId(3), 0.1)]);
        assert!(mixed > time_to_write(&[(Pacer::default(), NodeId(2), 0.7)]) * 2 / 5);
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
