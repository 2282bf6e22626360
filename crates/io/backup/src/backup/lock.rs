//! The lock of a running backup, which tells `prune` which objects to keep. It does not exclude
//! other backups.
//!
//! The lock names the backup and its parent, and `prune` keeps the objects of both. If the backup
//! has written nothing for a long time, `prune` takes it for dead, and deletes its lock before its
//! objects. A backup is valid only if its lock still exists after its manifest has been written. So
//! a wrong guess, or a wrong clock, can make a backup fail, but cannot leave one that lacks
//! objects.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, TimeDelta, Utc};
use emberfs_types::Timestamp;

use crate::manifest::{BackupId, ObjectId};
use crate::repository::VolumeStore;
use crate::{Error, Result, parallel};

pub const ABANDONED_AFTER: TimeDelta = TimeDelta::hours(6);
/// How far a node's clock may be from the store's. S3 refuses requests at about this skew.
const SKEW_MAX: TimeDelta = TimeDelta::minutes(15);
/// How far a node's clock may be behind the store's and still date a backup. S3 gives whole seconds.
const LAG_MAX: TimeDelta = TimeDelta::seconds(1);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lock {
    pub backup: BackupId,
    pub parent: Option<BackupId>,
}

impl Lock {
    /// Starts a backup whose parent is the volume's newest, and which this node would date at `time`.
    pub fn take(volume: &VolumeStore<'_>, time: DateTime<Utc>, run: u64) -> Result<Self> {
        Self::take_ahead(volume, time, Duration::ZERO, run)
    }

    /// As [`Self::take`], with `margin` added to the date.
    pub fn take_ahead(
        volume: &VolumeStore<'_>,
        time: DateTime<Utc>,
        margin: Duration,
        run: u64,
    ) -> Result<Self> {
        let lock = Self::take_at(volume, time + margin, run)?;
        let stored = volume.storage().find(&lock.name(volume))?;
        let date = stored.map_or(Ok(time), |it| choose_date(time, it.modified, Utc::now()));
        if date.as_ref().is_ok_and(|&date| date == time) {
            return Ok(lock);
        }
        lock.release(volume)?;
        let date = date?;
        tracing::warn!("this node's clock says {time}, but the backup store's says {date}");
        Self::take_at(volume, date + margin, run)
    }

    /// Fails if the backup has the store's date, and holds a change that is much later. The store's
    /// clock is then the wrong one, and a restore as of a time would bring changes from after it.
    pub fn check_date(self, own_time: DateTime<Utc>, last_change: Timestamp) -> Result<()> {
        let (date, changed) =
            (self.backup.time(), DateTime::from_timestamp(last_change.seconds, 0));
        if own_time - date > SKEW_MAX && changed.is_some_and(|it| it - date > SKEW_MAX) {
            return Err(Error::Refused(format!(
                "the store's clock says {date}, and this node's says {own_time}. Set the wrong one"
            )));
        }
        Ok(())
    }

    fn take_at(volume: &VolumeStore<'_>, time: DateTime<Utc>, run: u64) -> Result<Self> {
        let mut parent = volume.backups()?.pop();
        loop {
            let lock = Self { backup: BackupId::new(time, parent).joining(run), parent };
            volume.storage().put(&lock.name(volume), Vec::new())?;
            volume.enter_in_catalogs(Some(lock)).inspect_err(|_| _ = lock.release(volume))?;
            // A `prune` that has not seen the lock keeps the newest backup, and may delete any other.
            parent = volume.backups()?.pop();
            if parent == lock.parent {
                return Ok(lock);
            }
            lock.release(volume)?;
        }
    }

    /// Whether the backup has written nothing for a long time. `listed` has the volume's objects.
    pub fn seems_dead(
        self,
        volume: &VolumeStore<'_>,
        listed: &BTreeMap<ObjectId, u64>,
    ) -> Result<bool> {
        let is_recent = |name: String| -> Result<_> {
            let found = volume.storage().find(&name)?;
            Ok(found.map(|it| Utc::now() - it.modified <= ABANDONED_AFTER))
        };
        if is_recent(self.name(volume))? != Some(false) {
            return Ok(false);
        }
        // The listing may lack the latest objects. Packs have even numbers, and tables odd ones.
        for parity in [0, 1] {
            let is_own = |id: &&ObjectId| id.backup == self.backup && id.number % 2 == parity;
            let last = listed.keys().rfind(is_own).map_or(parity, |id| id.number);
            for number in (last..u32::MAX).step_by(2) {
                match is_recent(volume.object_name(ObjectId { backup: self.backup, number }))? {
                    Some(true) => return Ok(false),
                    Some(false) => {}
                    None => break,
                }
            }
        }
        Ok(true)
    }

    pub fn exists(self, volume: &VolumeStore<'_>) -> Result<bool> {
        volume.storage().exists(&self.name(volume))
    }

    /// Fails if `prune` has taken the backup for dead.
    pub fn check(self, volume: &VolumeStore<'_>) -> Result<()> {
        match volume.storage().get(&self.name(volume)) {
            Err(Error::Missing(_)) => Err(Error::TakenForDead),
            other => other.map(drop),
        }
    }

    /// Deletes the objects of a backup that will write no manifest, and then the lock.
    pub fn abandon(self, volume: &VolumeStore<'_>) -> Result<()> {
        let own = volume.objects()?.into_keys().filter(|id| id.backup == self.backup);
        parallel::map(own, |id| volume.storage().delete(&volume.object_name(id)))?;
        self.release(volume)
    }

    pub fn release(self, volume: &VolumeStore<'_>) -> Result<()> {
        volume.storage().delete(&self.name(volume))
    }

    fn name(self, volume: &VolumeStore<'_>) -> String {
        format!("locks{}/{self}", volume.prefix)
    }
}

/// The date of a backup that this node would date at `time`. The store has dated its lock at `stored`,
/// and this node's clock has said `now` after that.
///
/// With a date that is too early, a restore as of a time would bring changes from after it. But each later
/// backup has a later id, so a date far in the future would pass to them all, whichever clock it is from.
fn choose_date(
    time: DateTime<Utc>,
    stored: DateTime<Utc>,
    now: DateTime<Utc>,
) -> Result<DateTime<Utc>> {
    if stored - now > SKEW_MAX {
        Err(Error::ClockBehind { store: stored, node: now })
    } else if time - stored > SKEW_MAX {
        Ok(stored)
    } else if stored - now > LAG_MAX {
        Ok(time.max(stored))
    } else {
        Ok(time)
    }
}

impl fmt::Display for Lock {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let parent = self.parent.map_or_else(|| "none".into(), |parent| parent.to_string());
        write!(f, "{}_{parent}", self.backup)
    }
}

impl FromStr for Lock {
    type Err = ();

    fn from_str(name: &str) -> std::result::Result<Self, ()> {
        let (backup, parent) = name.split_once('_').ok_or(())?;
        Ok(Self { backup: backup.parse()?, parent: parent.parse().ok() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Access, Repository, Secret};

    #[test]
    fn a_store_whose_clock_is_behind_does_not_date_a_backup_before_its_contents() {
        let (now, day) = (Utc::now(), TimeDelta::days(1));
        let lock = Lock { backup: BackupId::new(now - day, None), parent: None };
        let at = |time: DateTime<Utc>| Timestamp { seconds: time.timestamp(), nanos: 0 };
        assert!(lock.check_date(now, at(now)).is_err());
        assert!(lock.check_date(now, at(now - day)).is_ok());
        assert!(lock.check_date(now - day, at(now)).is_ok());
    }

    #[test]
    fn a_clock_that_is_behind_does_not_date_a_backup() {
        let (stored, minute) = (Utc::now(), TimeDelta::minutes(1));
        let behind = |lag: TimeDelta| choose_date(stored - lag, stored, stored - lag);
        assert_eq!(behind(TimeDelta::seconds(2)).unwrap(), stored);
        assert_eq!(behind(minute * 14).unwrap(), stored);
        assert!(matches!(behind(minute * 16), Err(Error::ClockBehind { .. })));
        // A backup above this volume has a later date still.
        assert_eq!(choose_date(stored + minute, stored, stored - minute).unwrap(), stored + minute);
    }

    #[test]
    fn a_slow_store_is_not_taken_for_a_wrong_clock() {
        let now = Utc::now();
        let time = now - TimeDelta::hours(1);
        assert_eq!(choose_date(time, now, now).unwrap(), time);
    }

    #[test]
    fn a_clock_that_is_far_ahead_does_not_date_a_backup() {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().to_str().unwrap().into(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let repository = Repository::open(&access).unwrap();
        let lock =
            Lock::take(&repository.volume(b"/"), Utc::now() + TimeDelta::days(30), 0).unwrap();
        assert!(lock.backup.time() < Utc::now() + SKEW_MAX);
    }
}
