//! The work that nobody asks for: giving space back, and looking for damage.
//!
//! A segment whose contents have all been removed is simply deleted. One that is mostly garbage is
//! emptied first, by moving what is left. Moving costs a write for each byte kept, so it is put off
//! until it pays well, unless space is low.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use emberfs_store::{Address, Fault, Medium, Move, Step, Sweep};
use emberfs_types::StoreEvent;
use rocksdb::properties;

use crate::segments::Usage;
use crate::service::Shared;
use crate::{Config, lock};

const TICK: Duration = Duration::from_millis(250);

/// How much is deleted at a time unless space is low, and how often. Checkpoints wait while the file
/// system frees blocks, and writers wait for checkpoints. This keeps up with any burst.
const REAP_MAX: u64 = 64 << 20;
const REAP_EVERY: Duration = Duration::from_millis(100);

/// How long cleaning rests after it could not finish, as when a segment holds a damaged file, or
/// what an import has staged.
const SETBACK: Duration = Duration::from_secs(5);

/// How long an empty segment waits for a checkpoint to come by itself, unless space is low.
const PATIENCE: Duration = Duration::from_secs(2);

/// How much a walk reads at a time.
const STEP: usize = 256 << 10;

/// Keeps the figures fresh and gives space back, until the service stops.
pub fn clean(shared: &Shared) {
    let (mut next_cleaning, mut next_flush) = (Instant::now(), Instant::now());
    loop {
        let low = keep_house(shared);
        if Instant::now() >= next_cleaning {
            let (segment, room) = {
                let gauge = lock(&shared.gauge);
                (gauge.sizes.segment, gauge.free() / 2)
            };
            let victims = choose(shared.disk.closed_segments(), segment, room, low);
            if !victims.is_empty() && !empty(shared, &victims) {
                next_cleaning = Instant::now() + SETBACK;
            }
        }

        let emptied = shared.disk.closed_segments().iter().any(|(_, usage)| usage.used == 0);
        if !emptied {
            next_flush = Instant::now() + PATIENCE;
        }
        if emptied && (low || Instant::now() >= next_flush) || shared.disk.is_cluttered() {
            succeeded(shared, shared.disk.make_durable());
            keep_house(shared);
        }
        if !shared.rest(if shared.disk.segments().has_retired() { REAP_EVERY } else { TICK }) {
            return;
        }
    }
}

/// Deletes what can be deleted, takes the figures, and says whether space is low.
fn keep_house(shared: &Shared) -> bool {
    let disk = &shared.disk;
    disk.segments().reap(if shared.space().low { u64::MAX } else { REAP_MAX });
    let usage = disk.usage();
    let index = disk.figure(properties::TOTAL_SST_FILES_SIZE);
    let cache =
        disk.figure(properties::BLOCK_CACHE_USAGE) + disk.figure(properties::SIZE_ALL_MEM_TABLES);
    let mut counters = lock(&shared.counters);
    (counters.content_bytes, counters.garbage_bytes) = (usage.used, usage.garbage());
    (counters.index_bytes, counters.cache_bytes) = (index, cache);
    drop(counters);
    shared.look_at_space().low
}

/// The segments that are worth emptying now, whose contents fit in `room`.
fn choose(mut closed: Vec<(u64, Usage)>, segment: u64, mut room: u64, low: bool) -> BTreeSet<u64> {
    // A walk looks at every extent, so what it frees must be worth that.
    let total: u64 = closed.iter().map(|(_, usage)| usage.len).sum();
    let (garbage_share, worth_a_walk) = if low { (16, 1) } else { (2, segment.max(total / 16)) };
    closed.retain(|(_, usage)| usage.used > 0 && usage.garbage() >= usage.len / garbage_share);
    closed.sort_by_key(|(_, usage)| usage.used * 1024 / usage.len);
    closed.retain(|(_, usage)| room.checked_sub(usage.used).map(|left| room = left).is_some());
    if closed.iter().map(|(_, usage)| usage.garbage()).sum::<u64>() < worth_a_walk {
        closed.clear();
    }
    closed.into_iter().map(|(segment, _)| segment).collect()
}

/// Moves everything out of these segments, and says whether nothing got in the way.
fn empty(shared: &Shared, victims: &BTreeSet<u64>) -> bool {
    let (mut sweep, mut has_moved) = (Sweep::default(), false);
    let (mut sound, mut low, mut kept_house) = (true, shared.look_at_space().low, Instant::now());
    loop {
        let started = Instant::now();
        let leaving = |address: Address| victims.contains(&address.segment);
        let step = sweep.gather(&shared.disk.snapshot(), STEP, leaving);
        sound &= report(shared, &step);
        if !step.moves.is_empty() {
            has_moved = true;
            let moved = lock(&shared.writer).relocate(&step.moves);
            if !succeeded(shared, moved) {
                return false;
            }
            lock(&shared.counters).relocated_bytes +=
                step.moves.iter().map(Move::bytes).sum::<u64>();
        }
        if kept_house.elapsed() >= TICK {
            (low, kept_house) = (keep_house(shared), Instant::now());
        }
        // Half of the time is left to others, unless they are waiting for the space.
        if step.ended || !shared.rest(if low { Duration::ZERO } else { started.elapsed() }) {
            return sound && has_moved;
        }
    }
}

/// Reads everything over and over, slowly, until the service stops.
pub fn scrub(shared: &Shared, config: &Config) {
    let rate = config.scrub_bytes_per_second as f64;
    let (mut sweep, mut pause) = (Sweep::default(), config.scrub_rest);
    while rate > 0.0 && shared.rest(pause) {
        let step = sweep.scrub(&shared.disk.snapshot(), STEP);
        lock(&shared.counters).scrubbed_bytes += step.bytes as u64;
        report(shared, &step);
        pause = Duration::from_secs_f64(step.bytes as f64 / rate);
        if step.ended {
            pause += config.scrub_rest;
        }
    }
}

/// Reports the damage that a step found, and says whether there was none.
fn report(shared: &Shared, step: &Step) -> bool {
    for &damage in &step.damage {
        shared.report(StoreEvent::Damaged(damage));
    }
    step.damage.is_empty()
}

fn succeeded(shared: &Shared, outcome: Result<(), Fault>) -> bool {
    match outcome {
        Ok(()) => {}
        Err(Fault::Full) => lock(&shared.gauge).release_ballast(),
        Err(Fault::Damaged(damage)) => shared.report(StoreEvent::Damaged(damage)),
    }
    outcome.is_ok()
}
