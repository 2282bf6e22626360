//! Reports bare copies, and starts ageing and refills. It never waits for a slow disk.
//!
//! Segments are numbered in the order of writing, so their numbers say what is old. A file's `mtime` does
//! not, since mail servers and migrations set it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use emberfs_store::{Choice, Refills, ShelfId};
use emberfs_types::{StoreEvent, VolumeId};

use super::repacker::Task;
use super::{Pending, homes};
use crate::lock;
use crate::maintenance::succeeded;
use crate::service::Shared;

const TICK: Duration = Duration::from_millis(100);

/// Ageing starts when less than this percentage of the node's own disk is available.
const AVAILABLE_PERCENT: u64 = 30;
/// With less than this, it also takes files that are in use, and waits for no copy's own slow disk.
const URGENT_PERCENT: u64 = 20;

/// The pause after an ageing, in which its segments are deleted. One that moved under `FUTILE_RATE` bytes
/// a second has mostly searched the index in vain, so it also rests for `FUTILE_FACTOR` times as long.
const REST: Duration = Duration::from_secs(1);
const FUTILE_RATE: f64 = 100_000.0;
const FUTILE_FACTOR: u32 = 20;
const REST_MAX: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct Watch {
    bare: BTreeSet<VolumeId>,
    ageing: BTreeMap<VolumeId, Ageing>,
    refills: Refills,
}

enum Ageing {
    Since(Instant, Pending),
    RestsUntil(Instant),
}

impl Watch {
    /// Reports the copies that are bare now.
    pub fn new(shared: &Shared) -> Self {
        let mut this = Self::default();
        this.report_bare_copies(shared);
        this
    }

    pub fn run(mut self, shared: &Shared) {
        let started = Instant::now();
        for tick in (0..10).cycle().take_while(|_| shared.sleep(TICK)) {
            self.report_bare_copies(shared);
            let lost = lock(&shared.cold.homes).lost();
            let now = emberfs_types::Instant(0) + started.elapsed();
            for damage in self.refills.tick(&shared.medium, &lost, now) {
                shared.report(StoreEvent::Damaged(damage));
            }
            self.age(shared);
            if tick == 0 {
                shared.medium.packs().forget_idle_reads();
                forget_dead_packs(shared, &[lost, vec![ShelfId::UNKNOWN]].concat());
                shared.cold.seeds.tick(shared);
            }
        }
    }

    fn report_bare_copies(&mut self, shared: &Shared) {
        let bare = shared.medium.packs().bare();
        for volume in bare.symmetric_difference(&self.bare) {
            shared.report(StoreEvent::Bare(*volume, bare.contains(volume)));
        }
        self.bare = bare;
    }

    fn age(&mut self, shared: &Shared) {
        self.ageing.retain(|_, ageing| ageing.goes_on());
        let Some(before) = first_young_segment(shared) else { return };
        // A copy that finishes early must not pack ever younger files while the others catch up.
        let is_busy = self.ageing.values().any(|ageing| matches!(ageing, Ageing::Since(..)));
        if is_busy && !is_urgent(shared) {
            return;
        }
        let choice = Choice::Age { before, spares_busy_files: !is_urgent(shared) };
        let choice = shared.cold.ageing(choice);
        let volumes = lock(&shared.writer).stored().into_keys();
        for volume in volumes {
            self.ageing.entry(volume).or_insert_with(|| {
                let task = (homes::choose(shared, volume), Task::Age(volume, Arc::clone(&choice)));
                Ageing::Since(Instant::now(), Pending::of(shared, vec![task]))
            });
        }
    }
}

impl Ageing {
    fn goes_on(&mut self) -> bool {
        match self {
            Self::RestsUntil(end) => return Instant::now() < *end,
            Self::Since(began, pending) => {
                if let Some(outcome) = pending.wait(Duration::ZERO) {
                    let least = FUTILE_RATE * began.elapsed().as_secs_f64();
                    let factor =
                        if outcome.is_ok_and(|it| it as f64 > least) { 0 } else { FUTILE_FACTOR };
                    let rest = REST_MAX.min(REST + began.elapsed() * factor);
                    *self = Self::RestsUntil(Instant::now() + rest);
                }
            }
        }
        true
    }
}

/// Drops the rows of dead packs that no disk will ever be asked to delete.
fn forget_dead_packs(shared: &Shared, lost: &[ShelfId]) {
    if shared.medium.packs().has_dead_on(lost) {
        let forget = |&id| lock(&shared.writer).forget_dead_packs(id);
        let retired = shared.medium.retire_dead_packs();
        succeeded(shared, retired.and_then(|()| lost.iter().try_for_each(forget)));
    }
}

/// Whether the node's own disk is about to run out of room.
pub fn is_urgent(shared: &Shared) -> bool {
    available_percent(shared) < URGENT_PERCENT
        || shared.disk.usage().used / 2 > shared.cold.hot_bytes
}

fn available_percent(shared: &Shared) -> u64 {
    let space = shared.space();
    (space.available + lock(&shared.space_monitor).reclaimable()) / space.total.div_ceil(100).max(1)
}

/// If ageing is due, the segment before which the older half of the live bytes lie.
fn first_young_segment(shared: &Shared) -> Option<u64> {
    let is_due = available_percent(shared) < AVAILABLE_PERCENT
        || lock(&shared.counters).content_bytes > shared.cold.hot_bytes;
    let closed = is_due.then(|| shared.disk.closed_segments())?;
    let (live, mut older) = (closed.iter().map(|(_, usage)| usage.used).sum::<u64>(), 0);
    closed.into_iter().find_map(|(segment, usage)| {
        older += usage.used;
        (older > 0 && 2 * older >= live).then_some(segment + 1)
    })
}
