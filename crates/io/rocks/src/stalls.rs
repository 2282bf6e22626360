//! Keeps the index from waiting for a compaction that has no room.
//!
//! RocksDB holds up writes and flushes while level 0 has too many tables. But deleted mail gives its room back only
//! after a write and a flush, so on a full disk that wait would never end. Compactions therefore *rest* once the index
//! has found no room, and RocksDB never waits for compactions that are turned off. So each stall ends with its
//! compaction, whether that succeeds or fails.
//!
//! The rule has a thread of its own, because every thread that writes may be waiting.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use rocksdb::properties;

use crate::lock;
use crate::maintenance::TICK;
use crate::service::Shared;

/// An attempt fills the disk for a second. So the rest doubles with each failure, while space is low.
const REST_MIN: Duration = Duration::from_secs(2);
const REST_MAX: Duration = Duration::from_mins(1);

/// Runs until `others` is closed, which must wait until no other thread writes.
pub fn prevent(shared: &Shared, others: &Receiver<()>) {
    let (disk, mut seen) = (&shared.disk, 0);
    let (mut resting_since, mut rest) = (None::<Instant>, REST_MIN);
    while others.recv_timeout(TICK) == Err(RecvTimeoutError::Timeout) {
        let failures = disk.failures_for_room();
        if std::mem::replace(&mut seen, failures) != failures {
            tracing::warn!("the index has found no room on the disk, so its compactions rest");
            disk.set_compacting(false);
            lock(&shared.space_monitor).release_ballast();
            resting_since = Some(Instant::now());
        }
        if disk.property(properties::NUM_RUNNING_COMPACTIONS) == 0 {
            lock(&shared.space_monitor).take_back_reserve();
        }
        let is_low = shared.space().low;
        rest = if is_low { rest } else { REST_MIN };
        let Some(since) = resting_since else { continue };

        if is_low && !lock(&shared.space_monitor).has_room_for_index() {
            // Only memtables that cannot be flushed still stop a write, and that writer gets no error to act on.
            if disk.property(properties::IS_WRITE_STOPPED) > 0 {
                if shared.sleep(Duration::ZERO) {
                    lock(&shared.space_monitor).release_more();
                } else {
                    disk.end_writing();
                }
            }
        } else if since.elapsed() >= rest {
            lock(&shared.space_monitor).lend_reserve();
            if disk.set_compacting(true) {
                (resting_since, rest) = (None, REST_MAX.min(2 * rest));
            }
        }
    }
}
