//! Backups, prunes and restores in a store whose every listing may be empty, partial or out of date.

use std::collections::BTreeMap;
use std::sync::Mutex;

use emberfs_store::{Medium, MemoryMedium, VolumeSnapshot, Worker};
use emberfs_types::{
    Change, Edit, Epoch, Index, Inode, InodeId, Kind, NodeId, Position, Record, StoreJob,
    Timestamp, VolumeId,
};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::storage::Listed;
use crate::{Access, BackupId, BackupOptions, Origin, Progress, Repository, Retention, Secret};

const KEEP: Retention = Retention::only_last(3);

/// With seed 0, every listing is empty.
fn spoil_listings(repository: &mut Repository, seed: u64) {
    let state = Mutex::new((SmallRng::seed_from_u64(seed), BTreeMap::<_, Vec<Vec<Listed>>>::new()));
    repository.storage.spoil_listing = Some(Box::new(move |prefix, listed| {
        let (rng, earlier) = &mut *state.lock().unwrap();
        let earlier = earlier.entry(prefix.to_owned()).or_default();
        earlier.push(listed);
        let mut listed = earlier.choose(rng).unwrap().clone();
        let share = if seed == 0 { 0.0 } else { *[0.0, 0.5, 1.0, 1.0].choose(rng).unwrap() };
        listed.retain(|_| rng.random_bool(share));
        listed
    }));
}

/// Backs up a volume that has gained a file in each round. `meanwhile` runs once the backup has its lock.
fn back_up(
    repository: &Repository,
    volume: u32,
    round: u64,
    meanwhile: impl Fn() + Sync,
) -> BackupId {
    let (disk, path, volume) = (MemoryMedium::new(), format!("/{volume}"), VolumeId(volume));
    let record = |index| {
        let (inode, empty) =
            (InodeId(1 + index), Inode::empty(Kind::File, 0, Timestamp::default()));
        let changes = vec![
            Change::PutInode(inode, Inode { size: 4, stored: 4, ..empty }),
            Change::Write { inode, offset: 0, fresh: true },
        ];
        let position = Position { epoch: Epoch(1), index: Index(index) };
        Record { position, body: Edit { changes, data: "mail".into() }.encode() }
    };
    Worker::open(disk.clone())
        .unwrap()
        .run(StoreJob::Digest(volume, (1..=round).map(record).collect()));
    disk.sync();
    let origin =
        Origin { cluster: "mail".into(), node: NodeId(1), volume, path, ancestors: vec![] };
    let has_every_mount_point = &|_| {
        meanwhile();
        true
    };
    let options = BackupOptions {
        full: false,
        quick: false,
        same_history_only: true,
        accepted_losses: &[],
        run: 0,
        bytes_per_second: u64::MAX,
        volumes_below: &|| None,
        has_every_mount_point,
        skips_damage: &|_| false,
    };
    let snapshot = VolumeSnapshot::open(disk.snapshot(), volume).unwrap().unwrap();
    let backup = repository.back_up(&origin, snapshot, options, &Progress::default()).unwrap();
    assert_eq!(backup.is_full, round == 1);
    backup.id
}

fn open_twice(dir: &std::path::Path) -> [Repository; 2] {
    let access = Access::from_env(dir.to_str().unwrap().into(), Secret::generate());
    Repository::init(&access, || Ok(())).unwrap();
    [(); 2].map(|()| Repository::open(&access).unwrap())
}

fn good_backups(repository: &Repository) -> Vec<BackupId> {
    let verified = repository.verify(b"/", &Progress::default()).unwrap();
    assert!(verified.iter().all(|it| it.bad_objects.is_empty()), "{verified:?}");
    verified.iter().map(|it| it.id).collect()
}

#[test]
fn no_listing_costs_a_backup_or_hides_one() {
    for seed in 0..8 {
        let dir = tempfile::tempdir().unwrap();
        let ([sound, mut spoilt], mut made) = (open_twice(dir.path()), [vec![], vec![]]);
        spoil_listings(&mut spoilt, seed);
        let prune = || drop(spoilt.prune(b"/", KEEP, false).unwrap());
        for round in 1..=6 {
            (1..).zip(&mut made).for_each(|(it, ids)| ids.push(back_up(&spoilt, it, round, prune)));
            prune();
            let good = good_backups(&sound);
            let mut kept = made.iter().flat_map(|ids| ids.iter().rev().take(KEEP.last));
            assert!(kept.all(|id| good.contains(id)), "seed {seed}");
            assert_eq!(good_backups(&spoilt), good, "seed {seed}");
            let plan = spoilt.plan_restore(b"/", None).unwrap();
            let newest = made.iter().filter_map(|ids| ids.last());
            assert!(plan.backups().iter().map(|it| &it.id).eq(newest), "seed {seed}");
        }
    }
}

#[test]
fn prune_spares_a_running_backup_whose_lock_is_not_listed() {
    let dir = tempfile::tempdir().unwrap();
    let [sound, mut spoilt] = open_twice(dir.path());
    spoilt.storage.spoil_listing =
        Some(Box::new(|prefix, listed| if prefix.starts_with("data") { listed } else { vec![] }));
    let volume = sound.volume(b"/");
    let backup = crate::backup::Lock::take(&volume, chrono::Utc::now(), 0).unwrap().backup;
    volume.put_object(crate::manifest::ObjectId { backup, number: 0 }, vec![0]).unwrap();
    assert_eq!(spoilt.prune_volume("/", KEEP).unwrap().freed_bytes, 0);
}

#[test]
fn prune_spares_a_running_backup_whose_lock_is_neither_listed_nor_in_a_catalog() {
    for earlier in 0..3 {
        let dir = tempfile::tempdir().unwrap();
        let [sound, mut spoilt] = open_twice(dir.path());
        spoilt.storage.spoil_listing =
            Some(Box::new(|prefix, all| if prefix.starts_with("data") { all } else { vec![] }));
        (1..=earlier).for_each(|round| _ = back_up(&sound, 1, round, || ()));
        let volume = sound.volume(b"/1");
        let backup = crate::backup::Lock::take(&volume, chrono::Utc::now(), 0).unwrap().backup;
        volume.put_object(crate::manifest::ObjectId { backup, number: 0 }, vec![0]).unwrap();
        std::fs::remove_dir_all(dir.path().join("catalogs")).unwrap();
        assert_eq!(spoilt.prune_volume("/1", KEEP).unwrap().freed_bytes, 0);
    }
}

#[test]
fn prune_spares_an_unlisted_backup_that_is_in_no_catalog() {
    let dir = tempfile::tempdir().unwrap();
    let [sound, mut spoilt] = open_twice(dir.path());
    spoilt.storage.spoil_listing =
        Some(Box::new(|prefix, listed| if prefix.starts_with("data") { listed } else { vec![] }));
    let made = [1, 2].map(|round| back_up(&sound, 1, round, || ()));
    std::fs::remove_dir_all(dir.path().join("catalogs")).unwrap();
    spoilt.prune_volume("/1", KEEP).unwrap();
    assert_eq!(good_backups(&sound), made);
}

#[test]
fn an_unlisted_backup_is_found_although_a_stalled_node_writes_its_catalog_afterwards() {
    for earlier in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        let [sound, mut spoilt] = open_twice(dir.path());
        (1..=earlier).for_each(|round| _ = back_up(&sound, 1, round, || ()));
        let (name, newest) = (sound.volume(b"/1").catalog_name(), std::cell::OnceCell::new());
        let stall = |stored: &super::Lines| {
            newest.get_or_init(|| back_up(&sound, 1, earlier + 1, || ()));
            Ok(stored | &["stalled".into()].into())
        };
        super::update(&sound.storage, &name, stall).unwrap();
        spoil_listings(&mut spoilt, 0);
        let plan = spoilt.plan_restore(b"/1", None).unwrap();
        assert_eq!(Some(&plan.backups()[0].id), newest.get());
    }
}
