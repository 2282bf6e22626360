//! Quick backups, the check that reads their objects, and what `prune` makes of both.

use std::fs;

use emberfs_types::InodeId;
use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use super::*;
use crate::test_site::Site;
use crate::{Progress, Retention};

const DAY: Duration = Duration::from_hours(24);
/// Each turn reads one object.
const STEPWISE: CheckOptions =
    CheckOptions { every: Duration::ZERO, bytes_per_second: 1 << 30, turn: Duration::ZERO };

impl Site {
    /// Has a thorough backup with three large packs.
    fn with_packs() -> Self {
        let (mut site, mut mail) = (Self::new(), vec![0; 1 << 19]);
        for number in 10..60 {
            StdRng::seed_from_u64(number).fill_bytes(&mut mail);
            site.deliver(&number.to_string(), InodeId(number), &mail);
        }
        site.back_up();
        assert_eq!(site.packs().len(), 3);
        site
    }

    fn packs(&self) -> Vec<ObjectId> {
        let objects = self.last_manifest().objects.into_iter();
        objects.filter(|(_, it)| it.size > 4 << 20).map(|(id, _)| id).collect()
    }

    fn spoil(&self, object: ObjectId) {
        self.repository.volume(b"/").put_object(object, b"damage".into()).unwrap();
    }

    fn quick(&mut self) -> Summary {
        self.deliver(&format!("new{}", self.records), InodeId(100 + self.records), b"mail");
        self.back_up_with(|it| it.quick = true).unwrap()
    }

    /// Takes a turn, as a process that remembers nothing. Returns whether it read.
    fn turn(&self, options: CheckOptions) -> bool {
        self.reopen().check("/", options).unwrap().unwrap().has_read
    }

    fn finish_check(&self, options: CheckOptions) -> usize {
        std::iter::repeat_with(|| self.turn(options)).take_while(|&has_read| has_read).count()
    }

    fn checked(&self, backup: &Summary) -> Checked {
        self.repository.checked(backup).unwrap()
    }

    fn kept_by_prune(&self) -> Vec<BackupId> {
        self.repository.prune_volume("/", Retention::only_last(1)).unwrap();
        self.repository.volume(b"/").backups().unwrap()
    }

    fn is_newest_good(&self) -> bool {
        let mut verified = self.repository.verify(b"/", &Progress::default()).unwrap();
        verified.pop().unwrap().bad_objects.is_empty()
    }
}

#[test]
fn a_backup_uses_no_damaged_pack_wherever_in_a_large_volume_that_is() {
    let site = Site::with_packs();
    for pack in site.packs().into_iter().rev() {
        site.spoil(pack);
        let backup = site.back_up();
        assert!(site.checked(&backup).is_whole() && !backup.is_full && site.is_newest_good());
    }
}

#[test]
fn a_quick_backup_and_its_prune_read_under_a_hundredth_of_the_volume() {
    let mut site = Site::with_packs();
    site.quick();
    site.quick();
    let before = site.repository.downloaded_bytes();
    let backup = site.quick();
    assert_eq!(site.kept_by_prune().len(), 2);
    assert!(site.repository.downloaded_bytes() - before < backup.bytes / 100);
}

#[test]
fn the_check_resumes_reads_each_object_once_and_shows_how_far_it_is() {
    let mut site = Site::with_packs();
    let (old, backup) = (site.last_manifest().objects.len(), site.quick());
    let mut percents = vec![site.checked(&backup).percent];
    while site.turn(STEPWISE) {
        percents.push(site.checked(&backup).percent);
    }
    assert!(
        percents.is_sorted() && percents.iter().any(|it| (20..80).contains(it)),
        "{percents:?}"
    );
    assert_eq!((percents[0], percents.len()), (0, old + 1));
    assert_eq!(site.checked(&backup), Checked::whole(backup.id));
}

#[test]
fn the_backup_after_a_check_replaces_what_that_found_and_is_checked_at_once() {
    let (mut site, monthly) = (Site::with_packs(), CheckOptions { every: 30 * DAY, ..STEPWISE });
    for pack in site.packs() {
        site.spoil(pack);
        let spoilt = site.quick();
        assert!(!site.turn(monthly));
        site.finish_check(STEPWISE);
        assert_eq!(site.checked(&spoilt).damaged_objects, 1);
        let repaired = site.quick();
        assert!(!repaired.is_full && !site.checked(&repaired).is_whole());
        site.finish_check(monthly);
        assert!(site.checked(&repaired).is_whole() && site.is_newest_good());
    }
}

#[test]
fn a_check_is_due_after_its_period_although_every_object_is_younger() {
    let (mut site, monthly) = (Site::with_packs(), CheckOptions { every: 30 * DAY, ..STEPWISE });
    let backup = site.quick();
    let long_ago = Some(BackupId::new(Utc::now() - 31 * DAY, None));
    site.edit_last_manifest(|it| it.summary.addenda.upkeep.last_thorough = long_ago);
    site.finish_check(monthly);
    assert!(site.checked(&backup).is_whole());
    site.quick();
    assert!(!site.turn(monthly));
}

#[test]
fn a_quick_backup_replaces_what_verify_has_found_unless_that_has_passed() {
    let mut site = Site::with_packs();
    let packs = site.packs();
    site.repository.storage.faulty = vec![site.repository.volume(b"/").object_name(packs[0])];
    assert!(!site.is_newest_good());
    site.repository.storage.faulty.clear();
    site.spoil(packs[1]);
    assert!(!site.is_newest_good());
    site.quick();
    assert!(site.packs().contains(&packs[0]) && site.is_newest_good());
}

#[test]
fn prune_keeps_the_newest_backup_that_is_checked_whole_and_the_one_that_is_being_checked() {
    let mut site = Site::with_packs();
    let thorough = site.last_manifest().summary.id;
    site.quick();
    let target = site.quick().id;
    assert_eq!(site.kept_by_prune(), [thorough, target]);
    site.turn(STEPWISE);
    site.quick();
    let newest = site.quick().id;
    assert_eq!(site.kept_by_prune(), [thorough, target, newest]);
    while !site.repository.list(b"/").unwrap()[1].as_ref().unwrap().1.is_whole() {
        site.turn(STEPWISE);
    }
    assert_eq!(site.kept_by_prune(), [target, newest]);
    let by_hand = site.back_up().id;
    assert_eq!(site.kept_by_prune(), [by_hand]);
    let needed = site.last_manifest().objects;
    let ledger = site.repository.volume(b"/").ledger().unwrap();
    assert!(ledger.objects().all(|object| needed.contains_key(&object)));
}

#[test]
fn a_ledger_that_is_lost_damaged_or_unreadable_only_costs_a_new_check() {
    let mut site = Site::with_packs();
    let (backup, name) = (site.quick(), site.repository.volume(b"/").ledger_name());
    let (turns, path) = (site.finish_check(STEPWISE), site.dir.path().join(&name));
    let sound = fs::read(&path).unwrap();
    for bytes in [None, Some(&sound[..10]), Some(&sound[..sound.len() - 1])] {
        bytes.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, it)).unwrap();
        assert!(!site.checked(&backup).is_whole());
        assert_eq!(site.finish_check(STEPWISE), turns);
    }
    site.repository.storage.faulty = vec![name];
    let backup = site.quick();
    assert!(site.checked(&backup).is_whole());
}

#[test]
fn an_object_that_the_store_refuses_is_replaced_like_a_damaged_one() {
    let mut site = Site::with_packs();
    let path = site.dir.path().join(site.repository.volume(b"/").object_name(site.packs()[0]));
    fs::remove_file(&path).unwrap();
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let spoilt = site.quick();
    site.finish_check(STEPWISE);
    assert_eq!(site.checked(&spoilt).damaged_objects, 1);
    let repaired = site.quick();
    site.finish_check(STEPWISE);
    assert!(site.checked(&repaired).is_whole());
}

#[test]
fn a_backup_that_cannot_write_the_ledger_reads_everything_and_replaces_damage() {
    let mut site = Site::with_packs();
    fs::write(site.dir.path().join("checks"), "no directory").unwrap();
    let pack = site.packs()[0];
    site.spoil(pack);
    site.quick();
    assert!(!site.packs().contains(&pack) && site.is_newest_good());
}
