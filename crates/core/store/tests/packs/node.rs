//! A store with two slow disks, all in memory.

use std::collections::BTreeMap;

use emberfs_store::{
    Choice, Medium, MemoryMedium, MemoryShelf, Pack, Repack, RepackError, Rows, Shelf, ShelfId,
    Tiered, View, Worker, blobs_of, rewrites_of,
};
use emberfs_types::{Damage, InodeId, Kind, Name, Query, Reading, StoreEvent, StoreJob, Timestamp};

use crate::support::{History, VOLUME};

pub const DAY: i64 = 86_400;

pub struct Node {
    pub hot: MemoryMedium,
    pub disks: [MemoryShelf; 2],
    pub medium: Tiered<MemoryMedium>,
    pub worker: Worker<Tiered<MemoryMedium>>,
    pub now: Timestamp,
}

impl Node {
    pub fn new() -> Self {
        let disks = [1, 2].map(|id| MemoryShelf::new(ShelfId(id)));
        Self::open(MemoryMedium::new(), disks, Timestamp { seconds: 20_000 * DAY, nanos: 0 })
    }

    /// A node whose first slow disk has all the contents of a history, durably.
    pub fn aged(history: &History) -> Self {
        let mut node = Self::new();
        node.digest(history);
        node.age();
        node
    }

    pub fn open(hot: MemoryMedium, disks: [MemoryShelf; 2], now: Timestamp) -> Self {
        let medium = Tiered::open(hot.clone()).unwrap();
        for disk in &disks {
            medium.packs().attach(std::sync::Arc::new(disk.clone()));
        }
        Self { worker: Worker::open(medium.clone()).unwrap(), hot, disks, medium, now }
    }

    /// The node that starts if this one loses power now. This one goes on.
    pub fn after_power_loss(&self, index_was_flushed: bool) -> Self {
        let (hot, disks) = (self.hot.fork(), self.disks.each_ref().map(MemoryShelf::fork));
        if index_was_flushed {
            hot.sync();
        }
        hot.crash();
        disks.iter().for_each(MemoryShelf::crash);
        Self::open(hot, disks, self.now)
    }

    pub fn digested(&self) -> usize {
        self.worker.stored().get(&VOLUME).map_or(0, |copy| copy.digested.index.0 as usize)
    }

    pub fn digest(&mut self, history: &History) {
        let job = StoreJob::Digest(VOLUME, history.records[self.digested()..].to_vec());
        assert!(matches!(self.run_without_slow_disks(job)[..], [StoreEvent::Digested(..)]));
    }

    pub fn run_without_slow_disks(&mut self, job: StoreJob) -> Vec<StoreEvent> {
        let before = self.calls();
        let events = self.worker.run(job);
        assert_eq!(self.calls(), before, "the job has touched a slow disk");
        events
    }

    pub fn begin(&mut self, choice: Choice, disk: usize) -> Repack<MemoryMedium> {
        self.now.seconds += 1;
        let seed = self.now.seconds.cast_unsigned();
        Repack::new(&self.medium, VOLUME, choice, self.disks[disk].id(), self.now, seed)
    }

    pub fn step(&mut self, repack: &mut Repack<MemoryMedium>) -> Result<bool, RepackError> {
        let (before, mut has_written) = (self.calls(), false);
        let done = repack.step(|| {
            has_written = true;
            self.worker.writer()
        });
        assert!(!has_written || self.calls() == before, "the writer has waited for a slow disk");
        done
    }

    /// Returns the damage that it met.
    pub fn repack(&mut self, choice: Choice, disk: usize) -> Result<Vec<Damage>, RepackError> {
        let mut repack = self.begin(choice, disk);
        while self.step(&mut repack)? {}
        Ok(repack.take_damage())
    }

    pub fn age(&mut self) {
        assert_eq!(self.repack(Choice::EVERYTHING, 0), Ok(vec![]));
        self.hot.sync();
        assert_eq!(self.hot.usage().1, 0);
    }

    pub fn move_to(&mut self, disk: usize) -> Vec<Damage> {
        let rewrites = rewrites_of(&self.packs()).into_iter();
        rewrites.flat_map(|(_, choice)| self.repack(choice, disk).unwrap()).collect()
    }

    pub fn delete_dead_packs(&mut self) {
        self.medium.retire_dead_packs().unwrap();
        for disk in self.disks.iter().filter(|disk| disk.is_available()) {
            self.medium.delete_retired_packs(disk.id(), || self.worker.writer()).unwrap();
        }
    }

    pub fn packs(&self) -> Vec<Pack> {
        self.medium.packs().all()
    }

    pub fn read(&self, inode: InodeId, len: u32) -> Result<Reading, Damage> {
        self.worker.reader().fetch_cold(VOLUME, &Query::Bytes { inode, offset: 0, len })
    }

    /// Checks the bytes, the live counts, and that no file lacks a row.
    pub fn check(&self, history: &History) {
        history.check(&self.worker.reader(), self.digested());
        let (view, mut live) = (self.hot.snapshot(), BTreeMap::new());
        let mut rows = view.scan(&[0][..]..&[u8::MAX][..]);
        while let Some((key, value)) = rows.next().unwrap() {
            for (address, owner) in blobs_of(key, value).unwrap() {
                *live.entry(address.pack()).or_default() += u64::from(owner.len);
            }
        }
        let counted = self.packs().into_iter().map(|pack| (Some(pack.name.id), pack.live));
        let counted = counted.chain([(None, self.hot.usage().1)]).filter(|(_, live)| *live > 0);
        assert_eq!(counted.collect::<BTreeMap<_, _>>(), live);
        for disk in &self.disks {
            assert_eq!(self.medium.packs().survey(disk.id()), Ok(vec![]));
        }
        assert!(self.medium.packs().bare().is_empty());
    }

    /// Also checks that nothing dead stays. No repack may be under way.
    pub fn check_at_rest(&mut self, history: &History) {
        self.delete_dead_packs();
        self.check(history);
        assert!(self.packs().iter().all(|pack| pack.live > 0));
    }

    fn calls(&self) -> u64 {
        self.disks.iter().map(MemoryShelf::calls).sum()
    }
}

/// Adds a message of so many bytes to a folder.
pub fn deliver(history: &mut History, folder: InodeId, len: usize) -> InodeId {
    let file = history.create(Kind::File);
    history.append(file, len);
    history.link(folder, name_of(file), file);
    file
}

pub fn name_of(file: InodeId) -> Name {
    Name::new(file.to_string().as_bytes()).unwrap()
}

/// A history with one folder, which has so many messages of 10,000 bytes.
pub fn folder_of(messages: usize) -> (History, Vec<InodeId>) {
    let mut history = History::default();
    let folder = history.create(Kind::Directory);
    let files = (0..messages).map(|_| deliver(&mut history, folder, 10_000)).collect();
    (history, files)
}
