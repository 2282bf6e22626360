//! Backups of a volume whose index has lost rows on every copy.

use std::collections::BTreeSet;
use std::fs;

use emberfs_backup::{
    Access, BackupOptions, Origin, Progress, Repository, RestoreOptions, Retention, Secret,
};
use emberfs_store::{Gap, Medium, MemoryMedium, VolumeSnapshot, Worker};
use emberfs_types::{
    Change, Edit, Entry, Epoch, Index, Inode, InodeId, Kind, Name, NodeId, Position, Record,
    StoreJob, Timestamp, VolumeId,
};

const VOLUME: VolumeId = VolumeId::ROOT;
const USERS: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Each user has a directory, with an inbox that holds the user's name.
fn volume() -> MemoryMedium {
    let time = Timestamp { seconds: 1, nanos: 0 };
    let inode = |kind, size| Inode { size, links: 1, ..Inode::empty(kind, 0o700, time) };
    let mut edits = vec![Edit::of([Change::PutInode(InodeId::ROOT, inode(Kind::Directory, 0))])];
    for (number, user) in (1..).zip(USERS) {
        let [home, inbox] = [0, 1].map(|it| InodeId(10 * number + it));
        let link = |dir, name: &str, inode, kind| Change::PutEntry {
            dir,
            name: Name::new(name.as_bytes()).unwrap(),
            entry: Entry { inode, kind },
        };
        let changes = vec![
            Change::PutInode(home, inode(Kind::Directory, 0)),
            link(InodeId::ROOT, user, home, Kind::Directory),
            Change::Write { inode: inbox, offset: 0, fresh: true },
            Change::PutInode(inbox, inode(Kind::File, 1)),
            link(home, "inbox", inbox, Kind::File),
        ];
        edits.push(Edit { changes, data: user.into() });
    }
    let record = |(index, edit): (u64, Edit)| Record {
        position: Position { epoch: Epoch(1), index: Index(index) },
        body: edit.encode(),
    };
    let disk = MemoryMedium::new();
    let records = (1..).zip(edits).map(record).collect();
    Worker::open(disk.clone()).unwrap().run(StoreJob::Digest(VOLUME, records));
    disk.sync();
    disk
}

#[test]
fn a_lost_row_costs_a_backup_only_its_neighbours_and_no_restore_hides_the_loss() {
    let sound = volume();
    let keys: Vec<_> = sound.keys().into_iter().filter(|key| key[0] == b'v').collect();
    for around in keys.windows(3) {
        let dir = tempfile::tempdir().unwrap();
        let access =
            Access::from_env(dir.path().join("repo").display().to_string(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let (repository, progress) = (Repository::open(&access).unwrap(), Progress::default());
        let back_up = |disk: &MemoryMedium| {
            let (cluster, path) = ("mail".into(), "/".into());
            let origin =
                Origin { cluster, node: NodeId(1), volume: VOLUME, path, ancestors: vec![] };
            let options = BackupOptions {
                full: false,
                quick: false,
                same_history_only: true,
                accepted_losses: &[],
                run: 0,
                has_every_mount_point: &|_| true,
                bytes_per_second: u64::MAX,
                volumes_below: &|| None,
                skips_damage: &|_| true,
            };
            let snapshot = VolumeSnapshot::open(disk.snapshot(), VOLUME).unwrap().unwrap();
            repository.back_up(&origin, snapshot, options, &progress)
        };
        // Returns whether the restore succeeded, and how many inboxes it brought back.
        let restore = |name: &str| {
            let options =
                RestoreOptions { keep_going: Some(|_, _| {}), ..RestoreOptions::default() };
            let (plan, into) =
                (repository.plan_restore(b"/", None).unwrap(), dir.path().join(name));
            let is_whole = plan.restore(&into, options, &progress).is_ok();
            let read = |user| Some((user, fs::read_to_string(into.join(user).join("inbox")).ok()?));
            let inboxes = USERS.into_iter().filter_map(read);
            (is_whole, inboxes.inspect(|(user, mail)| assert_eq!(user, mail)).count())
        };

        let hurt = sound.fork();
        let (after, before) = (Some(around[0].clone()), Some(around[2].clone()));
        hurt.lose_rows(&Gap { after, before }).unwrap();
        let summary = back_up(&hurt).unwrap();
        assert!(summary.unreadable_bytes > 0);
        let (is_whole, inboxes) = restore("partial");
        assert!(!is_whole && inboxes >= USERS.len() - 2, "{around:?}: {is_whole}, {inboxes}");

        assert_eq!(back_up(&sound).unwrap().unreadable_bytes, 0);
        assert_eq!(restore("repaired"), (true, USERS.len()));
    }
}

#[test]
fn prune_keeps_the_last_backup_of_a_file_although_a_later_one_lacks_no_more_bytes() {
    let sound = volume();
    let keys: Vec<_> = sound.keys().into_iter().filter(|key| key[0] == b'v').collect();
    let lose = |around: &[Vec<u8>]| {
        let (hurt, after, before) =
            (sound.fork(), Some(around[0].clone()), Some(around[2].clone()));
        hurt.lose_rows(&Gap { after, before }).unwrap();
        hurt
    };
    let disks: Vec<_> = keys.windows(3).map(lose).collect();
    let pairs =
        (0..disks.len()).flat_map(|at| [0, 1, 5].map(|step| [at, (at + step) % disks.len()]));
    for pair in pairs {
        let dir = tempfile::tempdir().unwrap();
        let access =
            Access::from_env(dir.path().join("repo").display().to_string(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let (repository, progress) = (Repository::open(&access).unwrap(), Progress::default());
        let (cluster, path) = ("mail".into(), "/".into());
        let origin = Origin { cluster, node: NodeId(1), volume: VOLUME, path, ancestors: vec![] };
        let options = BackupOptions {
            full: true,
            quick: false,
            same_history_only: false,
            accepted_losses: &[],
            run: 0,
            has_every_mount_point: &|_| true,
            bytes_per_second: u64::MAX,
            volumes_below: &|| None,
            skips_damage: &|_| true,
        };
        for at in pair {
            let snapshot = VolumeSnapshot::open(disks[at].snapshot(), VOLUME).unwrap().unwrap();
            repository.back_up(&origin, snapshot, options, &progress).unwrap();
        }
        let users_in_any_backup = || {
            let mut users = BTreeSet::new();
            for backup in repository.list(b"/").unwrap() {
                let plan =
                    repository.plan_restore(b"/", Some(backup.unwrap().0.id.time())).unwrap();
                let options =
                    RestoreOptions { keep_going: Some(|_, _| {}), ..RestoreOptions::default() };
                let into = tempfile::tempdir().unwrap();
                _ = plan.restore(into.path(), options, &progress);
                let has_inbox = |user: &&str| into.path().join(user).join("inbox").exists();
                users.extend(USERS.into_iter().filter(has_inbox));
            }
            users
        };
        let before = users_in_any_backup();
        let pruned = repository.prune_volume("/", Retention::only_last(1));
        assert_eq!(users_in_any_backup(), before, "{pair:?}");
        assert!(pair[0] != pair[1] || pruned.unwrap().kept.len() == 1, "{pair:?} is not pruned");
    }
}
