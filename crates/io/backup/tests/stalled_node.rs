//! A node that stalls between taking a snapshot and beginning its backup.

use std::time::Duration;

use chrono::{TimeDelta, Utc};
use emberfs_backup::{Access, BackupOptions, Origin, Progress, Repository, Secret};
use emberfs_store::{Medium, MemoryMedium, VolumeSnapshot, Worker};
use emberfs_types::{
    Change, Edit, Epoch, Index, Inode, InodeId, Kind, NodeId, Position, Record, StoreJob,
    Timestamp, VolumeId,
};

/// A disk with a volume that has only its top directory.
fn empty(volume: VolumeId) -> MemoryMedium {
    let time = Timestamp { seconds: 1, nanos: 0 };
    let top = Inode { links: 1, ..Inode::empty(Kind::Directory, 0o755, time) };
    let record = Record {
        position: Position { epoch: Epoch(1), index: Index(1) },
        body: Edit::of([Change::PutInode(InodeId::ROOT, top)]).encode(),
    };
    let disk = MemoryMedium::new();
    Worker::open(disk.clone()).unwrap().run(StoreJob::Digest(volume, vec![record]));
    disk.sync();
    disk
}

/// A backup is dated when it begins, and not when its snapshot was taken.
#[test]
fn a_stalled_backup_does_not_make_a_new_volume_look_removed() {
    let dir = tempfile::tempdir().unwrap();
    let access = Access::from_env(dir.path().display().to_string(), Secret::generate());
    Repository::init(&access, || Ok(())).unwrap();
    let repository = Repository::open(&access).unwrap();
    let snapshot =
        |volume| VolumeSnapshot::open(empty(volume).snapshot(), volume).unwrap().unwrap();
    let back_up = |volume, path: &str, snapshot, is_current| {
        let (cluster, path) = ("mail".into(), path.into());
        let origin = Origin { cluster, node: NodeId(1), volume, path, ancestors: vec![] };
        let options = BackupOptions {
            full: false,
            quick: false,
            same_history_only: true,
            accepted_losses: &[],
            run: 0,
            // This stands for the primary. The test of a node that is cut off has a real one.
            has_every_mount_point: &|_| is_current,
            bytes_per_second: u64::MAX,
            volumes_below: &|| None,
            skips_damage: &|_| false,
        };
        repository.back_up(&origin, snapshot, options, &Progress::default())
    };
    let is_restored = || {
        let plan = repository.plan_restore(b"/", None).unwrap();
        plan.backups().iter().any(|it| it.origin.path == "/new")
    };

    back_up(VolumeId::ROOT, "/", snapshot(VolumeId::ROOT), true).unwrap();
    let before_the_stall = snapshot(VolumeId::ROOT);
    let new = back_up(VolumeId(1), "/new", snapshot(VolumeId(1)), true).unwrap();
    assert!(is_restored());
    // Dates are in milliseconds, so the stall must last into a later one.
    while Utc::now() < new.id.time() + TimeDelta::milliseconds(1) {
        std::thread::sleep(Duration::from_millis(1));
    }
    let outcome = back_up(VolumeId::ROOT, "/", before_the_stall, false);
    assert!(matches!(outcome, Err(emberfs_backup::Error::Outdated)));
    assert!(is_restored(), "the new volume is taken for a removed one");
}

#[test]
fn a_snapshot_may_lack_a_new_volume_only_within_the_margin() {
    for (margin, is_in_time) in [(Duration::from_mins(10), true), (Duration::ZERO, false)] {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().display().to_string(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let (repository, progress) = (Repository::open(&access).unwrap(), Progress::default());
        let snapshot =
            |volume| VolumeSnapshot::open(empty(volume).snapshot(), volume).unwrap().unwrap();
        let origin = |volume, path: &str| {
            let (cluster, path) = ("mail".into(), path.into());
            Origin { cluster, node: NodeId(1), volume, path, ancestors: vec![] }
        };
        let current = BackupOptions {
            full: false,
            quick: false,
            same_history_only: true,
            accepted_losses: &[],
            run: 0,
            has_every_mount_point: &|_| true,
            bytes_per_second: u64::MAX,
            volumes_below: &|| None,
            skips_damage: &|_| false,
        };
        let overtaken_snapshot = || {
            let new = VolumeId(1);
            repository.back_up(&origin(new, "/new"), snapshot(new), current, &progress)?;
            std::thread::sleep(Duration::from_millis(3));
            Ok(snapshot(VolumeId::ROOT))
        };
        let options = BackupOptions { has_every_mount_point: &|_| false, ..current };
        let root = origin(VolumeId::ROOT, "/");
        let outcome =
            repository.back_up_ahead(margin, &root, overtaken_snapshot, options, &progress);
        assert_eq!(outcome.is_ok(), is_in_time, "{outcome:?}");
        let plan = repository.plan_restore(b"/", None).unwrap();
        assert!(plan.removed().is_empty(), "the new volume is taken for a removed one");
        assert!(!dir.path().join("locks/volume").read_dir().unwrap().any(|it| it.is_ok()));
    }
}
