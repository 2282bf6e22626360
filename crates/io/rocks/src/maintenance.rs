//! Reclaims space in the background.
//!
//! A segment whose contents have all been removed is simply deleted. Other segments are first
//! emptied by the [cleaner](crate::cleaner).

use std::time::{Duration, Instant};

use emberfs_store::{Fault, Medium, Step};
use emberfs_types::StoreEvent;
use rocksdb::properties;

use crate::cleaner::{Cleaner, TIGHT_GARBAGE_SHARE};
use crate::lock;
use crate::segments::Usage;
use crate::service::Shared;

pub const TICK: Duration = Duration::from_millis(250);

/// How soon to go on while segments wait to be deleted.
const REAP_EVERY: Duration = Duration::from_millis(100);

/// How long an empty segment waits for a checkpoint to come by itself, unless space is tight.
const CHECKPOINT_WAIT: Duration = Duration::from_secs(2);

/// How much a walk reads at a time.
pub const STEP: usize = 256 << 10;

/// Updates the space figures and reclaims space, until the service stops.
pub fn clean(shared: &Shared) {
    let (mut cleaner, mut next_flush) = (Cleaner::default(), Instant::now());
    loop {
        let tight = housekeeping(shared);
        let has_cleaned = cleaner.clean_one(shared, tight);

        let emptied = shared.disk.closed_segments().iter().any(|(_, usage)| usage.used == 0);
        if !emptied {
            next_flush = Instant::now() + CHECKPOINT_WAIT;
        }
        if emptied && (tight || Instant::now() >= next_flush) || shared.disk.has_many_tombstones() {
            succeeded(shared, shared.disk.make_durable());
            housekeeping(shared);
        }
        let pause = if tight || shared.disk.segments().retired() > 0 { REAP_EVERY } else { TICK };
        if !shared.sleep(if has_cleaned { Duration::ZERO } else { pause }) {
            return;
        }
    }
}

/// Deletes unused segments and tables, updates the counters, and returns whether space is tight.
pub fn housekeeping(shared: &Shared) -> bool {
    let disk = &shared.disk;
    count_reclaimable(shared);
    let tight = lock(&shared.space_monitor).is_tight();
    disk.segments().reap(tight);
    disk.free_old_tables(tight);
    count_reclaimable(shared);
    let usage = disk.usage();
    let index = disk.property(properties::TOTAL_SST_FILES_SIZE);
    if index != lock(&shared.counters).index_bytes {
        disk.refresh_spares();
    }
    let cache = disk.property(properties::BLOCK_CACHE_USAGE)
        + disk.property(properties::SIZE_ALL_MEM_TABLES);
    let mut counters = lock(&shared.counters);
    (counters.content_bytes, counters.garbage_bytes) = (usage.used, usage.garbage());
    (counters.index_bytes, counters.cache_bytes) = (index, cache);
    drop(counters);
    shared.refresh_space();
    lock(&shared.space_monitor).is_tight()
}

/// Tells the space monitor how much cleaning and deleting would give back if space were tight.
fn count_reclaimable(shared: &Shared) {
    let closed = shared.disk.closed_segments().into_iter();
    let closed = closed.filter(|it| !shared.disk.segments().is_spared(it.0)).map(|it| it.1);
    let worth_cleaning = closed.filter(|usage| usage.garbage() >= usage.len / TIGHT_GARBAGE_SHARE);
    let garbage: u64 = worth_cleaning.map(Usage::garbage).sum();
    let retired = shared.disk.segments().retired();
    let mut space_monitor = lock(&shared.space_monitor);
    let reclaimable = garbage + retired * space_monitor.sizes.segment;
    space_monitor.set_reclaimable(reclaimable);
}

/// Reports the damage that a step found, and says whether there was none.
pub fn report(shared: &Shared, step: &Step) -> bool {
    for &damage in &step.damage {
        shared.report(StoreEvent::Damaged(damage));
    }
    step.damage.is_empty()
}

pub fn succeeded(shared: &Shared, outcome: Result<(), Fault>) -> bool {
    match outcome {
        Ok(()) => {}
        Err(Fault::Full) => lock(&shared.space_monitor).release_ballast(),
        Err(Fault::Damaged(damage)) => shared.report(StoreEvent::Damaged(damage)),
    }
    outcome.is_ok()
}
