//! Reads some of the objects that a backup is about to use again.
//!
//! An incremental backup refers to its parent's packs without reading them, so one flipped bit would
//! spoil every later backup. Each object therefore has a turn to be read, once in [`CYCLE`]. A backup
//! reads those whose turn has come since its parent, those that `verify` has reported, and a little
//! more. One that an operator has asked for reads them all. What it needs of a damaged one is uploaded
//! again.

use std::collections::BTreeMap;

use chrono::{DateTime, TimeDelta, Utc};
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
    reads_all: bool,
) -> Result<()> {
    let (from, to) = period(volume, parent, backup)?;
    let (reported, mut extra) = (volume.reported_objects()?, EXTRA_BYTES);
    let mut chosen: Vec<_> = objects.iter().map(|(&id, &object)| (id, object)).collect();
    chosen.shuffle(&mut rand::rng());
    chosen.retain(|&(id, object)| {
        reads_all
            || reported.contains(&id)
            || cycles(id, from) != cycles(id, to)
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

/// The time between two backups. After an id that is dated in the future, the ids hardly advance, so
/// the store's date of the parent stands for its id.
fn period(
    volume: &VolumeStore<'_>,
    parent: BackupId,
    backup: BackupId,
) -> Result<(DateTime<Utc>, DateTime<Utc>)> {
    let now = Utc::now();
    if parent.time() <= now {
        return Ok((parent.time(), backup.time()));
    }
    Ok((volume.storage().modified(&volume.manifest_name(parent))?.min(now), now))
}

/// How many turns an object has had by a time. The turns are spread over the cycle.
fn cycles(object: ObjectId, at: DateTime<Utc>) -> i64 {
    let hash = crypto::hash(format!("{}_{}", object.backup, object.number).as_bytes());
    let phase = u32::from_le_bytes(*hash.first_chunk().expect("a hash is longer"));
    (at.timestamp() + i64::from(phase)).div_euclid(CYCLE.num_seconds())
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use super::*;
    use crate::{Access, Repository, Secret};

    /// Whether a backup finds the damage in a large pack of its parent, which is of that date and was
    /// stored that long ago.
    fn finds_damage(date: DateTime<Utc>, age: TimeDelta, is_reported: bool) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().to_str().unwrap().into(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let repository = Repository::open(&access).unwrap();
        let (volume, parent, now) =
            (repository.volume(b"/"), BackupId::new(date, None), Utc::now());
        volume.storage().put(&volume.manifest_name(parent), Vec::new()).unwrap();
        let manifest = File::open(dir.path().join(volume.manifest_name(parent))).unwrap();
        manifest.set_modified((now - age).into()).unwrap();

        // The pack's turn is not within a day of now.
        let has_turn = |&id: &ObjectId| {
            cycles(id, now - TimeDelta::days(1)) != cycles(id, now + TimeDelta::days(1))
        };
        let mut ids = (0..).map(|number| ObjectId { backup: parent, number });
        let id = ids.find(|id| !has_turn(id)).unwrap();
        let mut objects = BTreeMap::from([(id, volume.put_object(id, vec![0; 4 << 20]).unwrap())]);
        volume.put_object(id, vec![1; 4 << 20]).unwrap();
        if is_reported {
            volume.report_object(id).unwrap();
        }
        let backup = BackupId::new(now, Some(parent));
        drop_damaged(&volume, &mut objects, parent, backup, false).unwrap();
        objects.is_empty()
    }

    #[test]
    fn a_scheduled_backup_reads_a_pack_that_has_been_reported() {
        assert!(finds_damage(Utc::now(), TimeDelta::zero(), true));
    }

    #[test]
    fn objects_have_their_turns_while_the_ids_are_dated_in_the_future() {
        assert!(finds_damage(Utc::now() + TimeDelta::days(365), CYCLE, false));
    }

    #[test]
    #[should_panic(expected = "the new backup needs the damaged pack")]
    fn known_bug_a_scheduled_backup_uses_a_damaged_pack_until_its_turn_to_be_read() {
        let is_found = finds_damage(Utc::now(), TimeDelta::zero(), false);
        assert!(is_found, "the new backup needs the damaged pack");
    }

    #[test]
    fn daily_backups_read_each_object_once_in_a_cycle_and_share_the_work() {
        let day = |day: i64| DateTime::UNIX_EPOCH + TimeDelta::days(day);
        let (backup, mut read_on) = ("20260101T000000.000Z-0".parse().unwrap(), [0; 30]);
        for object in (0..3000).map(|number| ObjectId { backup, number }) {
            let is_due = |&at: &i64| cycles(object, day(at)) != cycles(object, day(at + 1));
            let [at] = (0..30).filter(is_due).collect::<Vec<_>>()[..] else { panic!("{object:?}") };
            read_on[usize::try_from(at).unwrap()] += 1;
        }
        assert!(read_on.iter().all(|count| (50..150).contains(count)), "{read_on:?}");
    }
}
