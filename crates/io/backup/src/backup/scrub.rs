//! Reads the objects that a backup is about to use again.
//!
//! An incremental backup refers to its parent's packs, so one flipped bit would spoil every later
//! backup. Damage shows only to whoever reads the object, so each backup reads them all. What it needs
//! of a damaged one is uploaded again.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use crate::manifest::{Object, ObjectId};
use crate::repository::VolumeStore;
use crate::{Result, parallel};

/// How often a read that waits for its time looks whether the backup has been cancelled.
const CHECK_EVERY: Duration = Duration::from_millis(50);

pub fn drop_damaged(
    volume: &VolumeStore<'_>,
    objects: &mut BTreeMap<ObjectId, Object>,
    bytes_per_second: u64,
) -> Result<()> {
    let reported = volume.reported_objects()?;
    let reads = objects.iter().scan(Instant::now(), |next, (&id, &object)| {
        let due = *next;
        *next += Duration::from_secs_f64(object.size as f64 / bytes_per_second as f64);
        Some((id, object, due))
    });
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
    use chrono::{DateTime, TimeDelta, Utc};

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
        drop_damaged(&volume, &mut objects, u64::MAX).unwrap();
        objects.is_empty()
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
