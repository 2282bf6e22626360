//! Reads all the objects that a backup is about to use again.
//!
//! An incremental backup refers to its parent's packs, so one flipped bit would spoil every later
//! backup. Damage shows only to whoever reads the object, so each backup reads them all.
//! What it needs of a damaged one is uploaded again.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use crate::manifest::{Object, ObjectId};
use crate::repository::VolumeStore;
use crate::{Result, parallel};

/// How often a read that waits for its time looks whether the backup has been cancelled.
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// Leaves only the objects that the repository has just given back whole.
pub fn drop_damaged(
    volume: &VolumeStore<'_>,
    objects: &mut BTreeMap<ObjectId, Object>,
    bytes_per_second: u64,
) -> Result<()> {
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
    for id in damaged.into_iter().flatten() {
        tracing::warn!(
            object = volume.object_name(id),
            "the object is missing or damaged, and is not used again"
        );
        objects.remove(&id);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use emberfs_types::InodeId;
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use crate::Progress;
    use crate::test_site::Site;

    #[test]
    fn a_backup_uses_no_damaged_pack_wherever_in_a_large_volume_that_is() {
        let (mut site, mut mail) = (Site::new(), vec![0; 1 << 19]);
        for number in 10..60 {
            StdRng::seed_from_u64(number).fill_bytes(&mut mail);
            site.deliver(&number.to_string(), InodeId(number), &mail);
        }
        site.back_up();
        let (volume, mut packs) = (site.repository.volume(b"/"), site.last_manifest().objects);
        packs.retain(|_, pack| pack.size > 4 << 20);
        assert_eq!(packs.len(), 3);
        for (id, pack) in packs.into_iter().rev() {
            volume.put_object(id, vec![0; pack.size as usize]).unwrap();
            let backup = site.back_up();
            let last = site.repository.verify(b"/", &Progress::default()).unwrap().pop().unwrap();
            assert_eq!((last.id, last.bad_objects, backup.is_full), (backup.id, Vec::new(), false));
        }
    }
}
