//! Searches the decrypted packs of a repository for an erased message.

use chrono::{TimeDelta, Utc};
use emberfs_types::{Change, Edit, Inode, Kind, MetaKey, Removal, Trash};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::Retention;
use crate::index::Extent;
use crate::test_site::Site;

const ADA: InodeId = InodeId(10);
const BOB: InodeId = InodeId(11);
const EXPUNGED: InodeId = InodeId(12);
const CLEO: InodeId = InodeId(13);
const DAN: InodeId = InodeId(14);
const MARKER: &[u8] = b"a message that is to be erased";
const TIME: Timestamp = Timestamp { seconds: 1, nanos: 2 };
const ERASURE: Erasure<'static> =
    Erasure { path: b"/ada", time: TIME, cluster: "mail", volume: VolumeId::ROOT, top: "/" };

impl Site {
    fn remove_marker(&mut self, name: &str, inode: InodeId) {
        self.unlink(name, Change::RemoveInode { inode, size: MARKER.len() as u64 });
    }

    fn move_marker_to_trash(&mut self) {
        let (log, name) = (InodeId(20), Name::new(b"ada").unwrap());
        let (span, time, dir) = (0..0, self.now, InodeId::ROOT);
        let data = Removal { span, time, dir, inode: ADA, kind: Kind::File, is_empty: false, name }
            .encode();
        let hidden = |size| Inode { links: 0, ..self.file(size) }.hidden(0);
        let (file, logged) = (hidden(MARKER.len()), hidden(data.len()));
        self.unlink("ada", Change::PutInode(ADA, file));
        let trash = Trash { log, tail: data.len() as u64, ..Trash::default() };
        let changes = vec![
            Change::PutInode(log, logged),
            Change::Write { inode: log, offset: 0, fresh: true },
            Change::put_meta(MetaKey::Trash, &trash),
        ];
        self.digest(&Edit { changes, data: data.into() });
    }

    fn erase(&mut self) {
        self.remove_marker("ada", ADA);
        self.digest(&Edit::of([Change::put_meta(MetaKey::LastErasure, &TIME)]));
    }

    /// This keeps most of a pack in use, so an ordinary backup would go on sharing it.
    fn deliver_other(&mut self, name: &str, inode: InodeId) {
        let mut mail = vec![0_u8; 9000];
        StdRng::seed_from_u64(inode.0).fill(&mut mail[..]);
        self.deliver(name, inode, &mail);
    }

    /// Takes a backup as if the chain were so many days old.
    fn back_up_on_day(&self, day: i64) -> Summary {
        let start = Some(BackupId::new(Utc::now() - TimeDelta::days(day), None));
        self.edit_last_manifest(|parent| parent.summary.addenda.chain.start = start);
        self.back_up()
    }

    fn extent(&self, backup: &Summary, inode: InodeId) -> Extent {
        let found = self.repository.index(backup).unwrap().get(&Key::extent(inode, 0));
        let Ok(Some(Value::Extent(extent))) = found else { panic!("{found:?}") };
        extent
    }

    fn prune(&self) {
        self.repository.prune_volume("/", Retention::only_last(1)).unwrap();
    }

    fn remains(&self) -> Remains {
        self.repository.remains_of(ERASURE).unwrap()
    }
}

#[test]
fn an_erased_marker_is_nowhere_once_the_backups_before_the_next_purge_are_pruned() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    site.deliver_other("bob", BOB);
    let extent = site.extent(&site.back_up(), ADA);
    assert_eq!(site.back_up_on_day(100).uploaded_bytes, 0);

    site.erase();
    assert!(site.remains().is_restorable);
    site.repository.record_erasure(ERASURE).unwrap();
    assert!(!site.remains().is_restorable);
    // The primary's clock was far behind those that dated the backups.
    assert!(site.repository.plan_restore(b"/ada", None).is_err());

    let early = site.back_up_on_day(27);
    site.prune();
    assert_eq!(site.remains().backups, [early.id]);
    assert_eq!(site.decrypt(extent).unwrap(), MARKER);

    let purge = site.back_up_on_day(28);
    site.prune();
    assert_eq!((site.remains(), purge.bytes), (Remains::default(), 9000));
    let objects = site.repository.volume(b"/").objects().unwrap();
    assert!(objects.keys().all(|object| object.backup == purge.id));
    assert_eq!(site.back_up_on_day(100).uploaded_bytes, 0);
}

#[test]
fn a_purge_replaces_the_packs_with_erased_or_expunged_mail_and_shares_the_others() {
    let mut site = Site::new();
    site.deliver("expunged", EXPUNGED, MARKER);
    site.deliver_other("bob", BOB);
    let expunged = site.extent(&site.back_up(), EXPUNGED);
    site.remove_marker("expunged", EXPUNGED);
    site.deliver_other("cleo", CLEO);
    let untouched = site.extent(&site.back_up(), CLEO);
    site.deliver("ada", ADA, MARKER);
    site.deliver_other("dan", DAN);
    let erased = site.extent(&site.back_up(), ADA);
    site.back_up();

    site.erase();
    site.repository.record_erasure(ERASURE).unwrap();
    // Its parent still counts the erased mail as live.
    let first = site.back_up_on_day(100);
    site.prune();
    assert_eq!(site.remains().backups, [first.id]);

    let purge = site.back_up();
    assert!((18_000..20_000).contains(&purge.uploaded_bytes), "{purge:?}");
    assert_eq!(site.extent(&purge, CLEO), untouched);
    // As if a prune had been interrupted.
    let volume = site.repository.volume(b"/");
    volume.storage().delete(&volume.manifest_name(first.id)).unwrap();
    assert!(site.remains().unpruned_objects >= 2);
    site.prune();
    assert_eq!(site.remains(), Remains::default());
    assert!(site.decrypt(expunged).is_err() && site.decrypt(erased).is_err());
    assert_eq!(site.decrypt(untouched).unwrap().len(), 9000);
}

#[test]
fn an_erasure_that_the_volume_has_lost_hides_only_the_backups_from_before_it() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    let before = site.back_up();
    site.erase();
    site.repository.record_erasure(ERASURE).unwrap();

    site.lose_every_copy();
    site.now.seconds = Utc::now().timestamp() + 1;
    site.deliver_other("ada", ADA);
    let after = site.back_up_with(|it| it.same_history_only = false).unwrap();
    let is_hidden = |backup| site.repository.erased_from(backup).unwrap().covers(b"/ada");
    assert!(is_hidden(&before) && !is_hidden(&after));
}

#[test]
fn an_erasure_after_a_loss_hides_that_historys_backups_whatever_the_clocks_say() {
    let mut site = Site::new();
    site.lose_every_copy();
    site.deliver("ada", ADA, MARKER);
    let before = site.back_up();
    site.erase();
    site.repository.record_erasure(ERASURE).unwrap();
    assert!(site.repository.erased_from(&before).unwrap().covers(b"/ada"));
    assert!(!site.remains().is_restorable);
}

#[test]
fn another_volumes_erasure_leads_to_one_purge() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    site.deliver_other("bob", BOB);
    let extent = site.extent(&site.back_up(), ADA);
    site.remove_marker("ada", ADA);
    let time = Timestamp { seconds: Utc::now().timestamp() - 60, nanos: 0 };
    let erasure = Erasure { time, volume: VolumeId(1), ..ERASURE };
    site.repository.record_erasure(erasure).unwrap();

    let early = site.back_up_on_day(27);
    site.prune();
    assert_eq!(site.repository.remains_of(erasure).unwrap().backups, [early.id]);
    site.back_up_on_day(28);
    site.prune();
    assert_eq!(site.repository.remains_of(erasure).unwrap(), Remains::default());
    assert!(site.decrypt(extent).is_err());
}

#[test]
fn a_full_backup_whose_trash_has_what_another_volume_has_erased_is_not_clean() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    site.deliver_other("bob", BOB);
    site.back_up();
    site.move_marker_to_trash();
    let time = Timestamp { seconds: Utc::now().timestamp() - 60, nanos: 0 };
    let erasure = Erasure { time, volume: VolumeId(1), ..ERASURE };
    site.repository.record_erasure(erasure).unwrap();

    let extent = site.extent(&site.back_up_with(|it| it.full = true).unwrap(), ADA);
    for _ in 0..3 {
        site.prune();
        let is_clean = site.repository.remains_of(erasure).unwrap() == Remains::default();
        assert!(!is_clean || site.decrypt(extent).is_err());
        site.back_up();
    }
    site.prune();
    assert_eq!(site.repository.remains_of(erasure).unwrap(), Remains::default());
    assert_eq!(site.back_up().uploaded_bytes, 0);
}

#[test]
fn an_erasure_counts_for_another_volumes_running_backup_whatever_its_date() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    let earlier = site.back_up();
    let ahead = Utc::now() + TimeDelta::minutes(5);
    let id = crate::backup::Lock::take(&site.repository.volume(b"/"), ahead, 0).unwrap().backup;
    site.repository
        .record_erasure(Erasure { volume: VolumeId(1), top: "/ada", ..ERASURE })
        .unwrap();
    assert!(site.repository.erased_from(&Summary { id, ..earlier }).unwrap().covers(b"/ada"));
}

#[test]
fn a_restore_fails_if_its_files_are_erased_while_it_runs() {
    let mut site = Site::new();
    site.deliver("ada", ADA, MARKER);
    site.back_up();
    site.repository.record_erasure(ERASURE).unwrap();
    // The record shows once the restore has written the file.
    std::fs::remove_dir_all(site.dir.path().join("catalogs/erasures")).unwrap();
    let into = site.dir.path().join("into");
    let file = into.join("ada");
    site.repository.storage.spoil_listing = Some(Box::new(move |prefix, listed| {
        if prefix.starts_with("erasures") && !file.exists() { Vec::new() } else { listed }
    }));
    let plan = site.repository.plan_restore(b"/", None).unwrap();
    let restored =
        plan.restore(&into, crate::RestoreOptions::default(), &crate::Progress::default());
    assert!(restored.unwrap_err().to_string().contains("erased meanwhile"));
}

#[test]
fn a_record_is_read_back_from_its_name() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..1000 {
        let time = Timestamp { seconds: rng.random(), nanos: rng.random_range(0..1_000_000_000) };
        let history = Epoch(rng.random_range(0..3));
        let name = Record { prefix: "/0a/1b".into(), time, origin: "2c".into(), history }.name();
        let read = Record::parse(&name).unwrap();
        assert_eq!((&*read.prefix, read.time, &*read.origin), ("/0a/1b", time, "2c"));
        assert_eq!(read.history, history);
    }
    assert_eq!(Record::parse("/0a/1.000000002_2c").unwrap().time, TIME);
    // It would hide the whole volume.
    assert!(Record::parse("/1.000000002_2c").is_none());
}
