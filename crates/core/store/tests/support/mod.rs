//! A volume's history, written as a primary would write it, and the model that says what it means.

#![allow(dead_code, reason = "each test binary uses its own part")]

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_store::{Medium, Reader, Worker};
use emberfs_types::{
    Change, Chunk, Cookie, Edit, Entry, Epoch, ExportId, Index, Inode, InodeId, Kind, MetaKey,
    Name, Position, Record, SessionId, StoreEvent, StoreJob, Timestamp, VolumeId, Wanted,
};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, RngCore, SeedableRng};

pub const VOLUME: VolumeId = VolumeId(7);

/// What a read leaves in a hole. No write contains it.
const HOLE: u8 = 0;

#[derive(Clone, Default)]
pub struct History {
    pub records: Vec<Record>,
    inodes: BTreeMap<InodeId, Inode>,
    names: BTreeMap<(InodeId, Name), Entry>,
    metadata: BTreeMap<MetaKey, Bytes>,
    made: u64,
    removed_files: Vec<InodeId>,
    /// How many losses have been accepted. Each begins an epoch.
    losses: u64,
}

impl History {
    pub fn random(rng: &mut SmallRng, records: usize) -> Self {
        let mut history = Self::default();
        history.grow(rng, records);
        history
    }

    /// Adds at least so many random records.
    pub fn grow(&mut self, rng: &mut SmallRng, records: usize) {
        let end = self.records.len() + records;
        while self.records.len() < end {
            self.random_step(rng);
        }
    }

    fn random_step(&mut self, rng: &mut SmallRng) {
        let mut any = |kind| {
            let of_kind = self.inodes.iter().filter(|(_, inode)| inode.kind == kind);
            of_kind.map(|(&id, inode)| (id, inode.size)).choose(rng)
        };
        let (file, dir) = (any(Kind::File), any(Kind::Directory));
        let len = [8, 600, 9_000, 150_000][rng.random_range(0..7) / 2];
        let len = rng.random_range(0..len);
        let name = Name::new(format!("{}", rng.random_range(0..6)).as_bytes()).unwrap();
        let meta = MetaKey::Orphan(InodeId(rng.random_range(0..5) * 100));
        match (rng.random_range(0..24), file, dir) {
            (0..4, Some((id, size)), _) => self.write(id, size, len),
            (4, Some((id, size)), _) => self.write(id, size + rng.random_range(0..70_000), len),
            (5..10, Some((id, size)), _) => self.write(id, rng.random_range(0..=size), len),
            (10, Some((id, size)), _) => self.truncate(id, rng.random_range(0..=size + 100)),
            (11, Some((id, size)), _) => {
                let start = rng.random_range(0..=size);
                self.punch(id, start, size.min(start + len as u64));
            }
            (12, Some((id, _)), _) | (13, _, Some((id, _))) => self.remove(id),
            (14..17, Some((id, _)), Some((dir, _))) => self.link(dir, name, id),
            (17, _, Some((dir, _))) => self.unlink(dir, name),
            (18, ..) => self.meta(meta, Some(noise(rng.random(), len % 100))),
            (19, ..) => self.meta(meta, None),
            (20 | 21, ..) => drop(self.create(Kind::File)),
            (22, ..) => drop(self.create(Kind::Directory)),
            _ => {}
        }
    }

    pub fn create(&mut self, kind: Kind) -> InodeId {
        self.made += 1;
        self.create_as(InodeId(self.made), kind)
    }

    /// Makes a removed file again, as happens to the inode of a file's extended attributes.
    pub fn revive_a_file(&mut self, rng: &mut SmallRng) {
        if let Some(id) = self.removed_files.pop() {
            self.create_as(id, Kind::File);
            self.write(id, rng.random_range(0..1000), 10);
        }
    }

    /// Gives up the records that `kept` lacks, and goes on in a new epoch.
    pub fn accept_loss(&mut self, kept: &Self) {
        *self = Self { losses: self.losses + 1, ..kept.clone() };
    }

    pub fn create_as(&mut self, id: InodeId, kind: Kind) -> InodeId {
        let time = Timestamp { seconds: 1_800_000_000, nanos: 1 << 29 };
        let inode =
            Inode { uid: 1000, gid: 1000, writer: SessionId(1), ..Inode::empty(kind, 0o600, time) };
        self.inodes.insert(id, inode);
        self.change(id, 0, None, Bytes::new());
        id
    }

    pub fn write(&mut self, inode: InodeId, offset: u64, len: usize) {
        let size = self.inodes[&inode].size;
        let write = Change::Write { inode, offset, fresh: offset >= size };
        let data = noise(self.records.len() as u64, len);
        self.change(inode, size.max(offset + len as u64), Some(write), data);
    }

    pub fn append(&mut self, inode: InodeId, len: usize) {
        self.write(inode, self.inodes[&inode].size, len);
    }

    pub fn truncate(&mut self, inode: InodeId, start: u64) {
        let end = self.inodes[&inode].size;
        let punch = (start < end).then_some(Change::Punch { inode, start, end });
        self.change(inode, start, punch, Bytes::new());
    }

    pub fn punch(&mut self, inode: InodeId, start: u64, end: u64) {
        let size = self.inodes[&inode].size;
        self.change(inode, size, Some(Change::Punch { inode, start, end }), Bytes::new());
    }

    pub fn link(&mut self, dir: InodeId, name: Name, inode: InodeId) {
        let entry = Entry { inode, kind: Kind::File };
        self.names.insert((dir, name.clone()), entry);
        self.change(dir, 0, Some(Change::PutEntry { dir, name, entry }), Bytes::new());
    }

    pub fn unlink(&mut self, dir: InodeId, name: Name) {
        self.names.remove(&(dir, name.clone()));
        self.change(dir, 0, Some(Change::RemoveEntry { dir, name }), Bytes::new());
    }

    pub fn remove(&mut self, inode: InodeId) {
        let names: Vec<_> = self.names.keys().filter(|(dir, _)| *dir == inode).cloned().collect();
        for (dir, name) in names {
            self.unlink(dir, name);
        }
        let Inode { size, kind, .. } = self.inodes.remove(&inode).unwrap();
        self.removed_files.extend((kind == Kind::File).then_some(inode));
        self.push([Change::RemoveInode { inode, size }], Bytes::new());
    }

    pub fn meta(&mut self, meta: MetaKey, value: Option<Bytes>) {
        self.metadata.insert(meta, Bytes::new());
        let change = value.map_or(Change::RemoveMeta(meta), |value| Change::PutMeta(meta, value));
        self.push([change], Bytes::new());
    }

    pub fn remove_everything(&mut self) {
        for inode in self.inodes.clone().into_keys() {
            self.remove(inode);
        }
        for meta in self.metadata.clone().into_keys() {
            self.meta(meta, None);
        }
    }

    fn change(&mut self, id: InodeId, size: u64, change: Option<Change>, data: Bytes) {
        let inode = self.inodes.get_mut(&id).unwrap();
        inode.size = size;
        inode.ctime.seconds += 1;
        let put = Change::PutInode(id, *inode);
        self.push(change.into_iter().chain([put]), data);
    }

    fn push(&mut self, changes: impl IntoIterator<Item = Change>, data: Bytes) {
        let position = Position { epoch: Epoch(1 + self.losses), index: self.end().next() };
        let body = Edit { changes: changes.into_iter().collect(), data }.encode();
        self.records.push(Record { position, body });
    }

    pub fn end(&self) -> Index {
        Index(self.records.len() as u64)
    }

    /// A job that digests everything after `index`.
    pub fn after(&self, index: Index) -> StoreJob {
        StoreJob::Digest(VOLUME, self.records[index.0 as usize..].to_vec())
    }

    /// The same, while another copy has only the records up to `behind`.
    pub fn ahead_of(&self, behind: Index, index: Index) -> StoreJob {
        StoreJob::DigestAhead(VOLUME, self.records[index.0 as usize..].to_vec(), behind)
    }

    /// Checks that `area` holds exactly what the first `records` records say.
    pub fn check(&self, area: &Reader<impl Medium>, records: usize) {
        let mut model = Model::default();
        for record in &self.records[..records] {
            model.apply(Edit::decode(&record.body).unwrap());
        }
        for id in (1..=self.made).map(InodeId) {
            assert_eq!(area.inode(VOLUME, id).unwrap(), model.inodes.get(&id).copied());
            check_contents(area, id, model.contents.remove(&id).unwrap_or_default());
            check_listing(area, id, model.names.remove(&id).unwrap_or_default());
        }
        assert_eq!(area.metadata(VOLUME).unwrap(), Vec::from_iter(model.metadata));
    }
}

#[derive(Default)]
struct Model {
    inodes: BTreeMap<InodeId, Inode>,
    contents: BTreeMap<InodeId, Vec<u8>>,
    names: BTreeMap<InodeId, BTreeMap<Name, Entry>>,
    metadata: BTreeMap<MetaKey, Bytes>,
}

impl Model {
    fn apply(&mut self, Edit { changes, data }: Edit) {
        for change in changes {
            match change {
                Change::PutInode(id, inode) => drop(self.inodes.insert(id, inode)),
                Change::RemoveInode { inode, size } => {
                    self.inodes.remove(&inode);
                    self.bytes(inode, 0, size).fill(HOLE);
                }
                Change::PutEntry { dir, name, entry } => {
                    self.names.entry(dir).or_default().insert(name, entry);
                }
                Change::RemoveEntry { dir, name } => {
                    self.names.entry(dir).or_default().remove(&name);
                }
                Change::Write { inode, offset, .. } => {
                    self.bytes(inode, offset, offset + data.len() as u64).copy_from_slice(&data);
                }
                Change::Punch { inode, start, end } => self.bytes(inode, start, end).fill(HOLE),
                Change::PutMeta(meta, value) => drop(self.metadata.insert(meta, value)),
                Change::RemoveMeta(meta) => drop(self.metadata.remove(&meta)),
                Change::Fragmented(_) => unreachable!("histories have whole writes"),
            }
        }
    }

    fn bytes(&mut self, inode: InodeId, start: u64, end: u64) -> &mut [u8] {
        let bytes = self.contents.entry(inode).or_default();
        bytes.resize(bytes.len().max(end as usize), HOLE);
        &mut bytes[start as usize..end as usize]
    }
}

fn check_contents(area: &Reader<impl Medium>, id: InodeId, mut expected: Vec<u8>) {
    // Odd pieces, so that reads start and end inside extents, and one goes past the end.
    const PIECE: usize = 70_001;
    expected.resize((expected.len() + 100).next_multiple_of(100), HOLE);
    for (number, expected) in expected.chunks(PIECE).enumerate() {
        let mut found = vec![HOLE; expected.len()];
        area.read(VOLUME, id, (number * PIECE) as u64, &mut found).unwrap();
        assert!(found == expected, "piece {number} of inode {id} differs");
    }
}

fn check_listing(area: &Reader<impl Medium>, dir: InodeId, names: BTreeMap<Name, Entry>) {
    let mut expected = Vec::from_iter(names);
    expected.sort_by_cached_key(|(name, _)| name.cookie());
    let mut after = Cookie::START;
    for page in expected.chunks(3) {
        assert_eq!(area.list(VOLUME, dir, after, 3).unwrap(), page);
        for (name, entry) in page {
            assert_eq!(area.entry(VOLUME, dir, name).unwrap(), Some(*entry));
            after = name.cookie();
        }
    }
    assert_eq!(area.list(VOLUME, dir, after, 3).unwrap(), []);
}

fn noise(seed: u64, len: usize) -> Bytes {
    let mut bytes = vec![0; len];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes.into_iter().map(|byte| byte.max(HOLE + 1)).collect()
}

/// All the chunks of an export.
pub fn export<M: Medium>(source: &mut Worker<M>, wanted: Wanted) -> Vec<Chunk> {
    let id = ExportId(1);
    source.run(StoreJob::BeginExport(id, VOLUME, wanted));
    let mut chunks: Vec<Chunk> = Vec::new();
    while !chunks.last().is_some_and(|chunk| chunk.last) {
        match source.run(StoreJob::Export(id, usize::MAX)).pop() {
            Some(StoreEvent::Exported(_, chunk)) => chunks.push(chunk),
            other => panic!("the export failed: {other:?}"),
        }
    }
    source.run(StoreJob::EndExport(id));
    chunks
}

/// Takes one step of unstaging, and says whether there is more to do.
pub fn unstage<M: Medium>(worker: &mut Worker<M>) -> bool {
    match worker.run(StoreJob::Unstage(VOLUME))[..] {
        [StoreEvent::Unstaged(VOLUME, copy)] => copy.staged.is_some(),
        ref other => panic!("{other:?}"),
    }
}
