//! The segment cleaner: it moves the live bytes out of a segment, so that the segment can be deleted.
//!
//! Cleaning starts when garbage exceeds 3/8 of the live data, and always takes the emptiest segment.
//! That keeps the segments at about 1.4 times the live data. If files are removed uniformly at
//! random, which is the worst case, the cleaner then writes about one byte for each that it frees.
//!
//! That much garbage would fill a disk that is three quarters full of live data. So with less than a
//! quarter of the disk available, a segment is cleaned once its share of garbage reaches the share of the
//! disk that is available. Garbage then settles at under a third of the room beside the live data.
//!
//! The segment's [summary](crate::summary) names the files to look at, so the work depends on the
//! size of a segment and not on the size of the store.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use emberfs_store::{Address, Batch, Fault, Medium, Move, Owner, Step, is_segment_named};
use emberfs_types::StoreEvent;

use crate::maintenance::{STEP, TICK, housekeeping, report, succeeded};
use crate::segments::Usage;
use crate::service::Shared;
use crate::{lock, splice};

/// A segment is worth cleaning if at least `1 / GARBAGE_SHARE` of it is garbage, or `1 /
/// TIGHT_GARBAGE_SHARE` while space is tight.
const GARBAGE_SHARE: u64 = 4;
pub const TIGHT_GARBAGE_SHARE: u64 = 16;

/// While this share of the disk is available, the segments that are ageing are left alone.
const PATIENT_SHARE: f64 = 0.1;

/// How long a segment is skipped after it could not be emptied, as when it holds a damaged file or
/// a staged import.
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// The cleaner moves 33 MB/s while that keeps up. A segment's worth at once would reach the disk within
/// a tenth of a second, and delay every commit meanwhile.
const EASY_PER_BYTE: Duration = Duration::from_nanos(30);

/// How much a cleaner that is behind reads at a time. Each step waits for the writer, which digestion
/// hardly lets go of in a burst.
const CATCH_UP_STEP: usize = 4 << 20;

/// How fast a segment is emptied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Pace {
    /// At [`EASY_PER_BYTE`].
    Easy,
    /// The cleaner sleeps for half of the time, unless space is tight.
    HalfTime,
    /// In large steps, and without pauses.
    CatchingUp,
}

#[derive(Default)]
pub struct Cleaner {
    /// The segments that are being passed over, and until when.
    postponed: BTreeMap<u64, Instant>,
    /// How much has been copied out of each segment that a snapshot may still keep on the disk.
    copied: BTreeMap<u64, u64>,
}

impl Cleaner {
    /// Cleans the emptiest segment if that is due, and says whether it was.
    pub fn clean_one(&mut self, shared: &Shared, is_tight: bool) -> bool {
        let (sizes, room) = {
            let space_monitor = lock(&shared.space_monitor);
            (space_monitor.sizes, space_monitor.free() / 2)
        };
        self.postponed.retain(|_, until| *until > Instant::now());
        // Cleaning a segment that a snapshot keeps costs room until the snapshot ends. But some
        // snapshot may always be open, so such segments must be cleaned too, a few at a time.
        let segments = shared.disk.segments();
        self.copied.retain(|&id, _| segments.may_exist(id));
        let copied: u64 = self.copied.values().sum();
        let space = shared.space();
        let available = if is_tight { 0.0 } else { space.available as f64 / space.total as f64 };
        // A backup gives up before the available space runs out, so leave that space to the writers.
        let copied_max = if space.available > 0 { space.available.div_ceil(32) } else { room / 2 };
        let first = if available > PATIENT_SHARE { shared.cold.ageing_before() } else { 0 };
        let is_possible = |(id, usage): &(u64, Usage)| {
            usage.used <= room
                && *id >= first
                && !self.postponed.contains_key(id)
                && !segments.is_spared(*id)
                && (copied < copied_max || !segments.is_in_snapshot(*id))
        };
        // Cleaning cannot win back what other programs have filled, so that is not counted as disk.
        let all = shared.disk.usage();
        let own = all.len + lock(&shared.counters).index_bytes + sizes.low + sizes.ballast;
        let available = available * (space.total as f64 / (own + space.available) as f64).max(1.0);
        let candidates = candidates(shared.disk.closed_segments(), sizes.segment, available);
        let Some((victim, usage)) = candidates.into_iter().find(is_possible) else { return false };

        empty_at(shared, victim, is_tight, pace(all, usage, sizes.segment, available));
        let left = shared.disk.closed_segments().into_iter().find(|&(id, _)| id == victim);
        if left.is_none_or(|(_, left)| left.used == 0) {
            self.copied.insert(victim, usage.used);
        }
        // If it is now empty, it is no longer a candidate anyway.
        self.postponed.insert(victim, Instant::now() + RETRY_AFTER);
        true
    }
}

/// The segments that are worth cleaning now, emptiest first. `available` is that share of the disk, or
/// zero if space is tight.
fn candidates(
    mut closed: Vec<(u64, Usage)>,
    segment_bytes: u64,
    available: f64,
) -> Vec<(u64, Usage)> {
    closed.retain(|(_, usage)| usage.used > 0);
    let live: u64 = closed.iter().map(|(_, usage)| usage.used).sum();
    let garbage: u64 = closed.iter().map(|(_, usage)| usage.garbage()).sum();
    let [least, most] = [TIGHT_GARBAGE_SHARE, GARBAGE_SHARE].map(|share| 1.0 / share as f64);
    if available >= most && garbage <= segment_bytes.max(live / 8 * 3) {
        return Vec::new();
    }
    let share = available.clamp(least, most);
    closed.retain(|(_, usage)| usage.garbage() as f64 >= usage.len as f64 * share);
    closed.sort_by_key(|(_, usage)| usage.used * 1024 / usage.len);
    closed
}

/// The pace for a `victim`, in a store whose segments have `all` together.
fn pace(all: Usage, victim: Usage, segment_bytes: u64, available: f64) -> Pace {
    let keeps_up = all.garbage() <= all.used / 5 * 2 + 4 * segment_bytes;
    if !keeps_up && victim.used <= victim.garbage() {
        Pace::CatchingUp
    } else if keeps_up && available * GARBAGE_SHARE as f64 >= 1.0 {
        Pace::Easy
    } else {
        Pace::HalfTime
    }
}

/// Moves all that it can out of a segment.
pub fn empty(shared: &Shared, segment: u64, is_tight: bool) {
    empty_at(shared, segment, is_tight, Pace::HalfTime);
}

fn empty_at(shared: &Shared, segment: u64, is_tight: bool, pace: Pace) {
    match shared.disk.owners(segment) {
        Err(damage) => shared.report(StoreEvent::Damaged(damage)),
        Ok(owners) => {
            relocate(shared, segment, &owners, is_tight, pace);
            if shared.disk.index_path().parent().is_some_and(splice::has_happened) {
                succeeded(shared, free_if_unnamed(shared, segment, &owners));
            }
        }
    }
}

/// Frees what a segment still counts as live, if the rows that named it have all been lost. No row can
/// come to name a closed segment that none names.
fn free_if_unnamed(shared: &Shared, segment: u64, owners: &[Owner]) -> Result<(), Fault> {
    if is_segment_named(&shared.disk.snapshot(), segment, owners)? {
        return Ok(());
    }
    let _writer = lock(&shared.writer);
    let mut batch = shared.disk.batch();
    for (_, usage) in shared.disk.closed_segments().into_iter().filter(|it| it.0 == segment) {
        batch.free(Address { segment, offset: 0 }, usage.used.try_into().unwrap_or(u32::MAX));
    }
    batch.commit()
}

/// Moves the owners' extents out of a segment, a step at a time, unless a step fails.
fn relocate(shared: &Shared, segment: u64, owners: &[Owner], mut is_tight: bool, pace: Pace) {
    let (mut owners, mut last_housekeeping) = (owners.iter().copied(), Instant::now());
    let leaving = |address: Address| address.segment == segment;
    let budget = if pace == Pace::CatchingUp { CATCH_UP_STEP } else { STEP };
    loop {
        let started = Instant::now();
        let step = Step::gather(&shared.disk.snapshot(), &mut owners, budget, leaving);
        report(shared, &step);
        if !step.moves.is_empty() {
            let moved = lock(&shared.writer).relocate(&step.moves);
            if !succeeded(shared, moved) {
                return;
            }
        }
        let mut counters = lock(&shared.counters);
        counters.relocated_bytes += step.moves.iter().map(Move::bytes).sum::<u64>();
        counters.cleaner_read_bytes += step.bytes as u64;
        drop(counters);
        if last_housekeeping.elapsed() >= TICK {
            (is_tight, last_housekeeping) = (housekeeping(shared), Instant::now());
            if shared.disk.has_many_tombstones() {
                succeeded(shared, shared.disk.make_durable());
            }
        }
        let pause = match pace {
            Pace::CatchingUp => Duration::ZERO,
            Pace::HalfTime => started.elapsed(),
            Pace::Easy => {
                let spent = started.elapsed();
                (EASY_PER_BYTE * step.bytes as u32).saturating_sub(spent).max(spent)
            }
        };
        if step.ended || !shared.sleep(if is_tight { Duration::ZERO } else { pause }) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replaces files uniformly on a disk with this percentage of live data. Returns the share of the disk
    /// that is available in the end, and the bytes that are cleaned for each that is written.
    fn settle(percent: usize) -> (f64, f64) {
        const SEGMENTS: f64 = 1000.0;
        const LEN: u64 = 64 << 20;
        let full = (0, Usage { len: LEN, used: LEN });
        let mut closed = vec![full; 10 * percent];
        let available = |closed: &[_]| 1.0 - closed.len() as f64 / SEGMENTS;
        let (mut tail, mut written, mut cleaned) = (0, 0, 0);
        for _ in 0..1000 {
            for (_, usage) in &mut closed {
                let replaced = usage.used / 500;
                (usage.used, tail, written) =
                    (usage.used - replaced, tail + replaced, written + replaced);
            }
            loop {
                closed.extend(std::iter::repeat_n(full, (tail / LEN) as usize));
                tail %= LEN;
                let numbered = (0..).zip(closed.iter().map(|it| it.1)).collect();
                let Some(&(at, usage)) = candidates(numbered, LEN, available(&closed)).first()
                else {
                    break;
                };
                closed.swap_remove(at as usize);
                (tail, cleaned) = (tail + usage.used, cleaned + usage.used);
            }
        }
        (available(&closed), cleaned as f64 / written as f64)
    }

    #[test]
    fn cleaning_is_slow_only_while_it_keeps_up_and_room_is_ample() {
        let pace = |garbage: u64, available| pace_of(garbage, 40, available);
        assert_eq!(pace(38, 0.5), Pace::Easy);
        assert_eq!([pace(42, 0.5), pace(38, 0.2)], [Pace::HalfTime; 2]);
    }

    #[test]
    fn a_cleaner_that_is_behind_does_not_pause_in_a_segment_that_is_mostly_garbage() {
        assert_eq!([38, 42].map(|it| pace_of(it, 2, 0.5)), [Pace::Easy, Pace::CatchingUp]);
    }

    /// `garbage` is a percentage of the store's live data, and the victim has `live` MiB.
    fn pace_of(garbage: u64, live: u64, available: f64) -> Pace {
        let all = Usage { len: (100 + garbage) << 30, used: 100 << 30 };
        pace(all, Usage { len: 64 << 20, used: live << 20 }, 64 << 20, available)
    }

    #[test]
    fn garbage_leaves_most_of_the_room_beside_the_live_data() {
        for (percent, cost_max) in [(50, 1.5), (75, 5.0), (85, 10.0)] {
            let ((available, cost), live) = (settle(percent), percent as f64 / 100.0);
            println!("{live}: {available:.3} available, {cost:.1} cleaned");
            assert!(available > (1.0 - live) * 0.6 && cost < cost_max);
        }
    }
}
