//! Searches the decrypted packs of a repository for an erased message.

use chrono::{TimeDelta, Utc};
use emberfs_store::{Medium, MemoryMedium, VolumeSnapshot, Worker};
use emberfs_types::{Change, Edit, Entry, Epoch, Inode, Kind, MetaKey, NodeId, Position, StoreJob};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;

use super::*;
use crate::index::Extent;
use crate::{Access, BackupOptions, Origin, Progress, Retention, Secret};

const ADA: InodeId = InodeId(10);
const BOB: InodeId = InodeId(11);
const MARKER: &[u8] = b"a message that is to be erased";
const TIME: Timestamp = Timestamp { seconds: 1, nanos: 2 };
const ERASURE: Erasure<'static> =
    Erasure { path: "/ada", time: TIME, cluster: "mail", volume: VolumeId::ROOT, top: "/" };

struct Site {
    disk: MemoryMedium,
    records: u64,
    repository: Repository,
    _dir: TempDir,
}

impl Site {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let access = Access::from_env(dir.path().display().to_string(), Secret::generate());
        Repository::init(&access, || Ok(())).unwrap();
        let repository = Repository::open(&access).unwrap();
        Self { disk: MemoryMedium::new(), records: 0, repository, _dir: dir }
    }

    fn digest(&mut self, edit: &Edit) {
        self.records += 1;
        let position = Position { epoch: Epoch(1), index: emberfs_types::Index(self.records) };
        let records = vec![emberfs_types::Record { position, body: edit.encode() }];
        Worker::open(self.disk.clone()).unwrap().run(StoreJob::Digest(VolumeId::ROOT, records));
    }

    fn deliver(&mut self, name: &str, inode: InodeId, mail: &[u8]) {
        let (name, size) = (Name::new(name.as_bytes()).unwrap(), mail.len() as u64);
        let file = Inode { size, stored: size, ..Inode::empty(Kind::File, 0o600, TIME) };
        let mut edit = Edit::of([
            top(),
            Change::PutInode(inode, file),
            Change::PutEntry { dir: InodeId::ROOT, name, entry: Entry { inode, kind: Kind::File } },
            Change::Write { inode, offset: 0, fresh: true },
        ]);
        edit.data = mail.to_vec().into();
        self.digest(&edit);
    }

    fn erase(&mut self) {
        self.digest(&Edit::of([
            top(),
            Change::RemoveEntry { dir: InodeId::ROOT, name: Name::new(&b"ada"[..]).unwrap() },
            Change::RemoveInode { inode: ADA, size: MARKER.len() as u64 },
            Change::put_meta(MetaKey::LastErasure, &TIME),
        ]));
    }

    /// Takes a backup as the schedule does.
    fn back_up(&self) -> Summary {
        let (cluster, path, volume) = ("mail".into(), "/".into(), VolumeId::ROOT);
        let origin = Origin { cluster, node: NodeId(1), volume, path, ancestors: vec![] };
        let options = BackupOptions {
            full: false,
            same_history_only: true,
            run: 0,
            has_every_mount_point: &|_| true,
            bytes_per_second: u64::MAX,
            volumes_below: &|| None,
            skips_damage: &|_| false,
        };
        let snapshot = VolumeSnapshot::open(self.disk.snapshot(), volume).unwrap().unwrap();
        self.repository.back_up(&origin, snapshot, options, &Progress::default()).unwrap()
    }

    /// Takes a backup as if the last full one were so many days old.
    fn back_up_on_day(&self, day: i64) -> Summary {
        let volume = self.repository.volume(b"/");
        let mut parent = volume.manifest(volume.backups().unwrap().pop().unwrap()).unwrap();
        parent.summary.addenda.chain.start =
            Some(BackupId::new(Utc::now() - TimeDelta::days(day), None));
        volume.put_manifest(&parent).unwrap();
        self.back_up()
    }

    fn decrypt(&self, Extent { pack, block, .. }: Extent) -> Result<Vec<u8>> {
        let cipher = self.repository.volume(b"/").cipher(pack);
        let pack = self.repository.storage.get(&cipher.object)?;
        cipher.open(block.offset, &pack[block.offset as usize..block.end() as usize])
    }
}

fn top() -> Change {
    Change::PutInode(InodeId::ROOT, Inode::empty(Kind::Directory, 0o755, TIME))
}

#[test]
fn an_erased_marker_is_nowhere_once_the_backups_before_the_next_full_one_are_pruned() {
    let (mut site, mut other_mail) = (Site::new(), vec![0_u8; 9000]);
    // This keeps most of the pack in use, so an ordinary backup would go on sharing it.
    StdRng::seed_from_u64(1).fill(&mut other_mail[..]);
    site.deliver("ada", ADA, MARKER);
    site.deliver("bob", BOB, &other_mail);
    let first = site.back_up();
    let found = site.repository.index(&first).unwrap().get(&Key::extent(ADA, 0));
    let Ok(Some(Value::Extent(extent))) = found else { panic!("{found:?}") };
    assert!(!site.back_up_on_day(100).is_full);

    site.erase();
    let remains = || site.repository.remains_of(ERASURE).unwrap();
    assert!(remains().is_restorable);
    site.repository.record_erasure(ERASURE).unwrap();
    assert!(!remains().is_restorable);
    // The primary's clock was far behind those that dated the backups.
    assert!(site.repository.plan_restore(b"/ada", None).is_err());

    let only_last = Retention { last: 1, daily: 0, monthly: 0 };
    let early = site.back_up_on_day(27);
    site.repository.prune_volume("/", only_last).unwrap();
    assert_eq!(remains().backups, [early.id]);
    assert_eq!(site.decrypt(extent).unwrap(), MARKER);

    let full = site.back_up_on_day(28);
    site.repository.prune_volume("/", only_last).unwrap();
    assert_eq!((remains(), full.bytes), (Remains::default(), 9000));
    let objects = site.repository.volume(b"/").objects().unwrap();
    assert!(objects.keys().all(|object| object.backup == full.id));
    assert!(!site.back_up_on_day(100).is_full);
}

#[test]
fn a_record_is_read_back_from_its_name() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..1000 {
        let time = Timestamp { seconds: rng.random(), nanos: rng.random_range(0..1_000_000_000) };
        let name = Record { prefix: "/0a/1b".into(), time, origin: "2c".into() }.name();
        let read = Record::parse(&name).unwrap();
        assert_eq!((&*read.prefix, read.time, &*read.origin), ("/0a/1b", time, "2c"));
    }
    assert_eq!(Record::parse("/0a/1.000000002_2c").unwrap().time, TIME);
    // It would hide the whole volume.
    assert!(Record::parse("/1.000000002_2c").is_none());
}
