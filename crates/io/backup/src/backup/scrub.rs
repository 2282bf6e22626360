//! Reads a share of the objects that a backup is about to use again.
//!
//! An incremental backup refers to its parent's packs, so one flipped bit would spoil every later
//! backup. Damage shows only to whoever reads the object, so the backups take turns to read them all, and
//! each reads those that have been reported. What it needs of a damaged one is uploaded again.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use chrono::TimeDelta;

use crate::manifest::{Object, ObjectId};
use crate::repository::VolumeStore;
use crate::{Result, parallel};

/// How often a read that waits for its time looks whether the backup has been cancelled.
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// In this time the backups of a volume read all of it once. It is well within the default retention.
const LAP: TimeDelta = TimeDelta::days(14);
/// Each backup reads all of a volume that is no larger than this, and at least one object of any other.
const SMALL_VOLUME: u64 = 16 << 20;

/// The objects whose turn it is, in order, if the last backup was `elapsed` ago and stopped at `last`.
pub fn share(
    objects: &BTreeMap<ObjectId, Object>,
    last: Option<ObjectId>,
    elapsed: TimeDelta,
) -> Vec<ObjectId> {
    let total: u64 = objects.values().map(|object| object.size).sum();
    let fraction = elapsed.abs().as_seconds_f64() / LAP.as_seconds_f64();
    #[expect(clippy::cast_sign_loss, reason = "neither factor is negative")]
    let share = (total as f64 * fraction) as u64;
    let mut left = if total <= SMALL_VOLUME { total } else { share.max(1) };
    let (read, unread): (Vec<_>, Vec<_>) = objects.iter().partition(|it| Some(*it.0) <= last);
    let is_due = |(_, object): &(_, &Object)| {
        let rest = left.saturating_sub(object.size);
        std::mem::replace(&mut left, rest) > 0
    };
    unread.into_iter().chain(read).take_while(is_due).map(|(&id, _)| id).collect()
}

pub fn drop_damaged(
    volume: &VolumeStore<'_>,
    objects: &mut BTreeMap<ObjectId, Object>,
    share: &[ObjectId],
    bytes_per_second: u64,
) -> Result<()> {
    let reported = volume.reported_objects()?;
    let chosen: BTreeSet<_> = share.iter().chain(&reported).collect();
    let reads = objects.iter().filter(|(id, _)| chosen.contains(id)).scan(
        Instant::now(),
        |next, (&id, &object)| {
            let due = *next;
            *next += Duration::from_secs_f64(object.size as f64 / bytes_per_second as f64);
            Some((id, object, due))
        },
    );
    let damaged = parallel::map(reads, |(id, object, due)| {
        volume.storage().check_cancelled()?;
        while let Some(left) = due.checked_duration_since(Instant::now()) {
            thread::sleep(left.min(CHECK_EVERY));
            volume.storage().check_cancelled()?;
        }
        match volume.check_object(id, &object) {
            Err(error) if !error.is_unusable() => Err(error),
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

#[cfg(test)]
mod tests {
    use chrono::{DateTime, Utc};

    use super::*;
    use crate::manifest::BackupId;
    use crate::{Access, Repository, Secret};

    /// Whether a backup finds the damage in a large pack of its parent, which is of that date.
    fn finds_damage(date: DateTime<Utc>, is_reported: bool) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().to_str().unwrap().into(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let repository = Repository::open(&access).unwrap();
        let volume = repository.volume(b"/");
        let id = ObjectId { backup: BackupId::new(date, None), number: 0 };
        let mut objects = BTreeMap::from([(id, volume.put_object(id, vec![0; 4 << 20]).unwrap())]);
        volume.put_object(id, vec![1; 4 << 20]).unwrap();
        if is_reported {
            volume.report_object(id).unwrap();
        }
        let due = if is_reported { Vec::new() } else { share(&objects, None, Utc::now() - date) };
        drop_damaged(&volume, &mut objects, &due, u64::MAX).unwrap();
        objects.is_empty()
    }

    #[test]
    fn hourly_backups_read_every_object_in_a_lap_and_few_at_a_time() {
        let (backup, size) = (BackupId::new(Utc::now(), None), 8 << 20);
        let object = Object { size, hash: crate::crypto::hash(b""), live: size };
        let objects: BTreeMap<_, _> =
            (0..3000).map(|number| (ObjectId { backup, number }, object)).collect();
        let (mut read, mut last) = (BTreeSet::new(), None);
        for _ in 0..LAP.num_hours() {
            let due = share(&objects, last, TimeDelta::hours(1));
            assert!(due.len() < 10);
            last = due.last().copied();
            read.extend(due);
        }
        assert_eq!(read.len(), objects.len());
    }

    #[test]
    fn a_scheduled_backup_reads_a_pack_that_has_been_reported() {
        assert!(finds_damage(Utc::now(), true));
    }

    #[test]
    fn objects_are_read_while_the_ids_are_dated_in_the_future() {
        assert!(finds_damage(Utc::now() + TimeDelta::days(365), false));
    }

    #[test]
    fn a_scheduled_backup_does_not_use_a_damaged_pack() {
        assert!(finds_damage(Utc::now(), false), "the new backup needs the damaged pack");
    }
}
