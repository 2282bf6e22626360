//! Reads objects whole, at a limited rate. Nothing cheaper finds damage: a store's own checksum is
//! recorded when an object is written, and its listing stays the same when a bit flips.

use std::thread;
use std::time::{Duration, Instant};

use super::Findings;
use crate::manifest::{Object, ObjectId};
use crate::repository::VolumeStore;
use crate::{Result, parallel};

/// How often a read that waits for its time looks whether the work has been cancelled.
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// Judges the objects in this order. It begins no read after `limit`, except the first.
pub fn read_objects(
    volume: &VolumeStore<'_>,
    objects: impl IntoIterator<Item = (ObjectId, Object)>,
    bytes_per_second: u64,
    limit: Duration,
    is_sound: impl Fn(ObjectId, &Object) -> Result<bool> + Sync,
) -> Result<Findings> {
    let began = Instant::now();
    let reads = objects.into_iter().scan(Duration::ZERO, |next, (id, object)| {
        let due = *next;
        *next += Duration::from_secs_f64(object.size as f64 / bytes_per_second as f64);
        (due <= limit).then_some((id, object, due))
    });
    let found = parallel::map(reads, |(id, object, due)| {
        volume.storage().check_cancelled()?;
        if !due.is_zero() && began.elapsed() > limit {
            return Ok(None);
        }
        while let Some(left) = due.checked_sub(began.elapsed()) {
            thread::sleep(left.min(CHECK_EVERY));
            volume.storage().check_cancelled()?;
        }
        let is_sound = is_sound(id, &object)?;
        if !is_sound {
            tracing::warn!(object = volume.object_name(id), "the object is missing or damaged");
        }
        Ok(Some((id, is_sound)))
    })?;
    Ok(found.into_iter().flatten().collect())
}
