//! A repository that has lost objects, cannot read them, or has wrong dates.

use std::fs;
use std::path::PathBuf;

use emberfs_types::{Change, Edit, InodeId, MetaKey, Timestamp, Trash, TrashMark};

use crate::backup::Lock;
use crate::test_site::Site;
use crate::{BackupId, Progress, Pruned, Retention};

impl Site {
    /// Takes full backups, each with one more message.
    fn with_backups<const N: usize>() -> (Self, [BackupId; N]) {
        let mut site = Self::new();
        let ids = std::array::from_fn(|it| {
            site.deliver(&it.to_string(), InodeId(10 + it as u64), b"mail");
            site.back_up_with(|options| options.full = true).unwrap().id
        });
        (site, ids)
    }

    fn path_of(&self, kind: &str, name: impl std::fmt::Display) -> PathBuf {
        self.dir.path().join(format!("{kind}/volume/{name}"))
    }

    fn keep_last(&self, last: usize) -> Pruned {
        self.repository.prune_volume("/", Retention::only_last(last)).unwrap()
    }

    fn bad_backups(&self) -> Vec<BackupId> {
        let all = self.repository.verify(b"/", &Progress::default()).unwrap();
        all.into_iter().filter(|it| !it.bad_objects.is_empty()).map(|it| it.id).collect()
    }
}

#[test]
fn a_backup_that_has_lost_its_manifest_and_its_receipt_is_missed_until_it_expires() {
    let (site, [_, _, lost, _]) = Site::with_backups();
    for kind in ["manifests", "receipts"] {
        fs::remove_file(site.path_of(kind, lost)).unwrap();
    }
    site.back_up();
    assert_eq!(site.keep_last(3).removed.len(), 1);
    assert_eq!(site.bad_backups(), [lost]);
    assert!(site.repository.plan_restore(b"/", Some(lost.time())).is_err());
    site.keep_last(2);
    assert_eq!(site.bad_backups(), []);
}

#[test]
fn prune_goes_past_manifests_that_cannot_be_read_and_keeps_what_they_may_need() {
    let (mut site, [first, expired, kept, _]) = Site::with_backups();
    let names = [expired, kept].map(|id| site.repository.volume(b"/").manifest_name(id));
    site.repository.storage.faulty = names.to_vec();
    let pruned = site.keep_last(2);
    assert_eq!((pruned.removed, &pruned.unreadable[..]), (vec![expired, first], &names[1..]));
    site.repository.storage.faulty.clear();
    assert_eq!(site.bad_backups(), []);
}

#[test]
fn prune_keeps_a_manifest_that_cannot_be_read_if_no_later_backup_is_whole() {
    let (mut site, [good, damaged]) = Site::with_backups();
    fs::remove_file(site.path_of("data", format!("{damaged}_0"))).unwrap();
    site.repository.storage.faulty = vec![site.repository.volume(b"/").manifest_name(good)];
    assert_eq!(site.keep_last(1).removed, []);
    site.repository.storage.faulty.clear();
    assert_eq!(site.bad_backups(), [damaged]);
}

#[test]
fn prune_does_its_work_although_a_listed_manifest_is_gone() {
    let (mut site, [first, _, gone, _]) = Site::with_backups();
    let stale = site.repository.storage.list("manifests").unwrap();
    site.repository.storage.spoil_listing =
        Some(Box::new(
            move |prefix, listed| {
                if prefix.starts_with("manifests") { stale.clone() } else { listed }
            },
        ));
    fs::remove_file(site.path_of("manifests", gone)).unwrap();
    assert_eq!(site.keep_last(2).removed, [first]);
}

#[test]
fn prune_removes_the_unfinished_files_of_all_but_running_backups() {
    let (site, [ended]) = Site::with_backups();
    let running = Lock::take(&site.repository.volume(b"/"), chrono::Utc::now(), 0).unwrap().backup;
    let paths = [
        site.path_of("data", format!("{ended}_8#1")),
        site.path_of("manifests", format!("{ended}#1")),
        site.path_of("data", format!("{running}_0#1")),
    ];
    paths.iter().try_for_each(|path| fs::write(path, "half")).unwrap();
    assert_eq!(site.keep_last(1).freed_bytes, 8);
    assert_eq!(paths.map(|path| path.exists()), [false, false, true]);
}

#[test]
fn with_exact_listings_a_catalog_that_a_stalled_writer_has_set_back_costs_nothing() {
    let (mut site, [first]) = Site::with_backups();
    let catalog = site.dir.path().join("catalogs/volume");
    let old = fs::read(&catalog).unwrap();
    site.deliver("late", InodeId(99), b"mail");
    let newest = site.back_up().id;
    fs::write(catalog, old).unwrap();
    fs::write(site.dir.path().join(crate::catalog::VOLUMES), "").unwrap();
    assert_eq!(site.repository.plan_restore(b"/", None).unwrap().backups()[0].id, newest);
    assert_eq!(site.keep_last(1).removed, [first]);
    assert_eq!(site.bad_backups(), []);
}

#[test]
fn a_backup_that_its_primary_dates_later_does_not_pass_for_an_earlier_time() {
    let (mut site, [_]) = Site::with_backups();
    let true_date = chrono::Utc::now() + chrono::TimeDelta::hours(2);
    let time = Timestamp { seconds: true_date.timestamp(), nanos: 0 };
    let mark = Some(TrashMark { run: 0, time, offset: 0 });
    let trash = Trash { log: InodeId(99), mark, ..Trash::default() };
    site.digest(&Edit::of([Change::put_meta(MetaKey::Trash, &trash)]));
    let date = site.back_up().id.time();
    let passes = |at| {
        let plan = site.repository.plan_restore(b"/", at).unwrap();
        plan.check(&site.dir.path().join("into"), crate::RestoreOptions::default()).is_ok()
    };
    assert!(!passes(Some(date + chrono::TimeDelta::hours(1))));
    assert!(passes(None) && passes(Some(date)) && passes(Some(true_date)));
}

#[test]
#[should_panic(expected = "it is taken for lost")]
fn known_bug_a_backup_that_release_0_4_has_pruned_is_not_missed() {
    let (site, [pruned, _]) = Site::with_backups();
    // That release deletes all of a full backup's objects, and leaves the catalog alone.
    let storage = &site.repository.storage;
    for object in
        ["manifests", "receipts", "data"].into_iter().flat_map(|it| storage.list(it).unwrap())
    {
        if object.name.contains(&pruned.to_string()) {
            storage.delete(&object.name).unwrap();
        }
    }
    assert_eq!(site.bad_backups(), [], "it is taken for lost");
}

#[test]
#[should_panic(expected = "it passes")]
fn known_bug_a_backup_by_three_late_clocks_does_not_pass_for_an_earlier_time() {
    // This machine's clock stands for all three, and is two hours late.
    let (site, [backup]) = Site::with_backups();
    let before = backup.time() + chrono::TimeDelta::hours(1);
    let plan = site.repository.plan_restore(b"/", Some(before)).unwrap();
    let checked = plan.check(&site.dir.path().join("into"), crate::RestoreOptions::default());
    assert!(checked.is_err(), "it passes");
}

#[test]
fn the_search_for_markers_reads_no_index_for_a_summary_that_a_node_has_sent() {
    let (site, _) = Site::with_backups::<1>();
    let stored = site.last_manifest().summary;
    let sent = crate::Summary { addenda: Box::default(), ..stored.clone() };
    let [of_stored, of_sent] = [stored, sent].map(|backup| {
        let before = site.repository.downloaded_bytes();
        assert!(site.repository.half_restored([&backup].into_iter()).unwrap().is_empty());
        site.repository.downloaded_bytes() - before
    });
    assert_eq!(of_sent, of_stored);
}
