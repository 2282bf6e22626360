//! Reads some of the objects that a backup is about to use again.
//!
//! An incremental backup refers to its parent's packs without reading them, so one flipped bit would
//! spoil every later backup. Each object therefore has a turn to be read, once in [`CYCLE`]. A backup
//! reads those whose turn has come since its parent, those that `verify` has reported, and a little
//! more. What it needs of a damaged one is uploaded again.

use std::collections::BTreeMap;

use chrono::TimeDelta;
use rand::seq::SliceRandom;

use crate::manifest::{BackupId, Object, ObjectId};
use crate::repository::VolumeStore;
use crate::{Result, crypto, parallel};

const CYCLE: TimeDelta = TimeDelta::days(30);
/// How much is read out of turn. So a small volume's objects are all read by every backup.
const EXTRA_BYTES: u64 = 1 << 20;

pub fn drop_damaged(
    volume: &VolumeStore<'_>,
    objects: &mut BTreeMap<ObjectId, Object>,
    parent: BackupId,
    backup: BackupId,
) -> Result<()> {
    let (reported, mut extra) = (volume.reported_objects()?, EXTRA_BYTES);
    let mut chosen: Vec<_> = objects.iter().map(|(&id, &object)| (id, object)).collect();
    chosen.shuffle(&mut rand::rng());
    chosen.retain(|&(id, object)| {
        reported.contains(&id)
            || cycles(id, parent) != cycles(id, backup)
            || extra.checked_sub(object.size).map(|left| extra = left).is_some()
    });
    let damaged = parallel::map(chosen, |(id, object)| {
        volume.storage().check_cancelled()?;
        match volume.check_object(id, &object) {
            Err(error) if !error.is_damage() => Err(error),
            outcome => Ok(outcome.is_err().then_some(id)),
        }
    })?;
    let damaged: Vec<_> = damaged.into_iter().flatten().collect();
    for &id in &damaged {
        tracing::warn!(
            object = volume.object_name(id),
            "the object is damaged, and is not used again"
        );
        // This backup may fail, and the next has the same parent.
        volume.report_object(id)?;
        objects.remove(&id);
    }
    let mut outdated = reported.into_iter().filter(|id| !damaged.contains(id));
    outdated.try_for_each(|id| volume.withdraw_report(id))
}

/// How many turns an object has had by the time of a backup. The turns are spread over the cycle.
fn cycles(object: ObjectId, at: BackupId) -> i64 {
    let hash = crypto::hash(format!("{}_{}", object.backup, object.number).as_bytes());
    let phase = u32::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    (at.time().timestamp() + i64::from(phase)).div_euclid(CYCLE.num_seconds())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn daily_backups_read_each_object_once_in_a_cycle_and_share_the_work() {
        let day =
            |day: i64| BackupId::new(chrono::DateTime::UNIX_EPOCH + TimeDelta::days(day), None);
        let (backup, mut read_on) = ("20260101T000000.000Z-0".parse().unwrap(), [0; 30]);
        for object in (0..3000).map(|number| ObjectId { backup, number }) {
            let is_due = |&at: &i64| cycles(object, day(at)) != cycles(object, day(at + 1));
            let [at] = (0..30).filter(is_due).collect::<Vec<_>>()[..] else { panic!("{object:?}") };
            read_on[usize::try_from(at).unwrap()] += 1;
        }
        assert!(read_on.iter().all(|count| (50..150).contains(count)), "{read_on:?}");
    }
}
