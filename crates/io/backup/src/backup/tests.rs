//! Backups that visit only what has changed.

use std::collections::BTreeMap;

use emberfs_types::{Change, Edit, Inode, InodeId, Kind, MetaKey, Name, Removal, Trash};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::BackupId;
use crate::index::{Index, Part, Row, Value};
use crate::test_site::Site;

const TRASH_LOG: InodeId = InodeId(5);

/// A volume that changes at random.
struct History {
    site: Site,
    rng: StdRng,
    sizes: BTreeMap<InodeId, usize>,
    trash: Trash,
}

impl History {
    fn new(seed: u64, files: usize) -> Self {
        let (rng, trash) =
            (StdRng::seed_from_u64(seed), Trash { log: TRASH_LOG, ..Trash::default() });
        let mut history = Self { site: Site::new(), rng, sizes: BTreeMap::new(), trash };
        (0..files).for_each(|_| history.deliver());
        history
    }

    fn bytes(&mut self) -> Vec<u8> {
        (0..self.rng.random_range(1..200)).map(|_| self.rng.random()).collect()
    }

    fn deliver(&mut self) {
        let (inode, mail) = (InodeId(10 + self.site.records), self.bytes());
        self.sizes.insert(inode, mail.len());
        self.site.deliver(&inode.0.to_string(), inode, &mail);
    }

    fn write(&mut self, inode: InodeId, offset: u64, data: Vec<u8>, after: Inode) {
        let changes =
            vec![Change::Write { inode, offset, fresh: false }, Change::PutInode(inode, after)];
        self.site.digest(&Edit { changes, data: data.into() });
    }

    fn step(&mut self) {
        let (&inode, &size) = self.sizes.iter().choose(&mut self.rng).unwrap();
        let name = inode.0.to_string();
        match self.rng.random_range(0..5) {
            0 => {
                let (offset, data) = (self.rng.random_range(0..=size), self.bytes());
                self.sizes.insert(inode, size.max(offset + data.len()));
                self.write(inode, offset as u64, data, self.site.file(self.sizes[&inode]));
            }
            1 => {
                self.sizes.remove(&inode);
                self.site.unlink(&name, Change::RemoveInode { inode, size: size as u64 });
            }
            2 => {
                self.sizes.remove(&inode);
                let (offset, time) = (self.trash.tail, self.site.now);
                self.site
                    .unlink(&name, Change::PutInode(inode, self.site.file(size).hidden(offset)));
                let (dir, name) = (InodeId::ROOT, Name::new(name.as_bytes()).unwrap());
                let removal = Removal {
                    span: 0..0,
                    time,
                    dir,
                    inode,
                    kind: Kind::File,
                    is_empty: false,
                    name,
                };
                self.trash.tail += removal.encode().len() as u64;
                let log = self.site.file(self.trash.tail as usize).hidden(0);
                self.write(TRASH_LOG, offset, removal.encode(), log);
                self.site.digest(&Edit::of([Change::put_meta(MetaKey::Trash, &self.trash)]));
            }
            _ => self.deliver(),
        }
    }
}

fn has_visited_all(site: &Site) -> bool {
    let manifest = site.last_manifest();
    manifest.seen.last_whole_scan == Some(manifest.summary.id)
}

/// The last backup's rows other than extents, and its files' bytes. Checks its manifest's totals too.
fn contents(site: &Site) -> (Vec<Row>, BTreeMap<InodeId, Vec<u8>>) {
    let Manifest { summary, runs, objects, .. } = site.last_manifest();
    let tables = runs.iter().flat_map(|run| &run.tables);
    let mut live: BTreeMap<_, _> = tables.map(|it| (it.id, objects[&it.id].size)).collect();
    let index = Index::for_scans(site.repository.volume(b"/"), runs);
    let (mut cursor, mut totals) = (index.scan(index.runs().len()), (0, 0));
    let (mut rows, mut files) = (Vec::new(), BTreeMap::<_, Vec<u8>>::new());
    while let Some((key, value)) = cursor.next().unwrap() {
        if let (Part::Extent(offset), Value::Extent(extent)) = (&key.part, value) {
            *live.entry(extent.pack).or_default() += u64::from(extent.block.len);
            totals.1 += u64::from(extent.len);
            let file = files.entry(key.inode).or_default();
            assert!(file.len() as u64 <= *offset);
            file.resize(*offset as usize, 0);
            file.extend(site.decrypt(extent).unwrap());
        } else {
            totals.0 += u64::from(matches!(value, Value::Attributes(it) if it.links > 0));
            rows.push((key, value));
        }
    }
    assert_eq!((summary.files, summary.bytes), totals);
    assert_eq!(live, objects.into_iter().map(|(id, it)| (id, it.live)).collect());
    (rows, files)
}

#[test]
fn a_backup_of_the_logged_inodes_equals_a_whole_scan() {
    let mut logged = 0;
    for seed in 0..4 {
        let (mut history, mut twin) = (History::new(seed, 700), Site::new());
        for _ in 0..12 {
            (0..1 << history.rng.random_range(0..8) >> 1).for_each(|_| history.step());
            twin.disk = history.site.disk.clone();
            let (ours, theirs) = (history.site.back_up(), twin.back_up());
            assert!(has_visited_all(&twin) && ours.is_full == theirs.is_full);
            assert!(contents(&history.site) == contents(&twin), "seed {seed}");
            twin.edit_last_manifest(|it| it.seen.last_whole_scan = None);
            logged += usize::from(!has_visited_all(&history.site));
        }
    }
    assert!(logged > 30, "only {logged} backups used the log");
}

#[test]
fn a_backup_after_a_delivery_reads_little_of_the_index_until_a_day_has_passed() {
    let mut history = History::new(1, 1);
    // Many files, of which the directory that changes has few.
    let inodes = (1000..100_000).map(|id| Change::PutInode(InodeId(id), history.site.file(0)));
    history.site.digest(&Edit::of(inodes));
    (0..16).for_each(|_| history.deliver());
    history.site.back_up();
    let mut read_by_next = |age| {
        history.deliver();
        let site = &history.site;
        let then = Some(BackupId::new(Utc::now() - age, None));
        site.edit_last_manifest(|it| it.seen.last_whole_scan = then);
        let stored: u64 = site.last_manifest().objects.values().map(|it| it.size).sum();
        let before = site.repository.downloaded_bytes();
        site.back_up();
        // So small a volume is also scrubbed whole.
        site.repository.downloaded_bytes() - before - stored
    };
    let [early, late] = [23, 24].map(|hours| read_by_next(TimeDelta::hours(hours)));
    assert!(5 * early < late, "{early} and {late} bytes");
}

#[test]
fn a_history_that_repeats_the_parents_positions_is_not_taken_for_the_parents() {
    for (lost, redone) in (1..12).flat_map(|lost| [(lost, lost), (lost, 40)]) {
        let (mut history, mut twin) = (History::new(lost, 100), Site::new());
        let image = (history.site.disk.fork(), history.site.records, history.sizes.clone());
        (0..lost).for_each(|_| history.step());
        history.site.back_up();
        (history.site.disk, history.site.records, history.sizes) = image;
        history.trash.tail = 0;
        (0..3 * redone).for_each(|_| history.deliver());
        history.site.back_up_with(|it| it.same_history_only = false).unwrap();
        twin.disk = history.site.disk.clone();
        twin.back_up();
        assert!(contents(&history.site) == contents(&twin), "{lost} and {redone}");
    }
}

#[test]
fn a_lock_at_the_same_position_does_not_pass_for_a_shared_history() {
    let (mut history, mut twin) = (History::new(1, 100), Site::new());
    // The lease that comes with a lock gives a file a new version, and leaves its `ctime`.
    let lock = Edit::of([Change::PutInode(InodeId(6), history.site.file(0))]);
    history.site.digest(&lock);
    let image = (history.site.disk.fork(), history.site.records);
    history.deliver();
    history.site.digest(&lock);
    history.site.back_up();
    (history.site.disk, history.site.records) = image;
    history.deliver();
    history.site.digest(&lock);
    history.site.back_up_with(|it| it.same_history_only = false).unwrap();
    twin.disk = history.site.disk.clone();
    twin.back_up();
    assert!(contents(&history.site) == contents(&twin), "the backup has the other history's mail");
}

#[test]
fn a_mount_point_that_has_not_changed_is_still_seen() {
    let mut history = History::new(1, 10);
    let mount_point = Inode { device: 7, ..Inode::empty(Kind::Directory, 0o755, history.site.now) };
    history.site.digest(&Edit::of([Change::PutInode(InodeId(6), mount_point)]));
    history.site.back_up();
    history.deliver();
    history.site.back_up();
    assert!(!has_visited_all(&history.site) && history.site.last_manifest().seen.has_mount_points);
}
