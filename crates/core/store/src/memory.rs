//! A medium in memory, for the simulator and for tests. It can crash, be copied and be damaged.
//!
//! Its state is made of persistent maps, so a snapshot, a checkpoint or a copy costs nothing.

use std::ops::{Bound, Range};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use emberfs_types::{Block, Damage, InodeId, VolumeId};
use rpds::{RedBlackTreeMapSync as Map, RedBlackTreeSetSync as Set};

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::{
    Address, Batch, Fault, Gap, Medium, NonBlockingRead, Owner, Rows, View, blobs_of, record_gaps,
};

/// A disk in memory. Its clones are the same disk; see [`Self::fork`].
#[derive(Clone, Default)]
pub struct MemoryMedium(Arc<Mutex<Disk>>);

#[derive(Clone, Default)]
struct Disk {
    now: State,
    durable: State,
}

/// The contents of a [`MemoryMedium`] at one moment.
#[derive(Clone, Default)]
pub struct State {
    rows: Map<Key, Bytes>,
    /// The rows that have been replaced, and so may not be retracted.
    replaced: Set<Key>,
    /// Each blob is its own segment, and is stored with its number of live bytes and its owner.
    blobs: Map<u64, (Bytes, u32, Owner)>,
    blobs_made: u64,
    damaged: bool,
}

impl MemoryMedium {
    /// An empty disk.
    pub fn new() -> Self {
        Self::default()
    }

    /// Another disk with the same contents, durable and not.
    #[must_use]
    pub fn fork(&self) -> Self {
        Self(Arc::new(Mutex::new(self.disk().clone())))
    }

    /// Makes everything durable, as a real medium may at any time without being asked.
    pub fn sync(&self) {
        let mut disk = self.disk();
        disk.durable = disk.now.clone();
    }

    /// Loses what is not durable. Whatever had the disk open must be opened again.
    pub fn crash(&self) {
        let mut disk = self.disk();
        disk.now = disk.durable.clone();
    }

    /// Damages the first extent of a file, and says whether it had one.
    pub fn damage_file(&self, volume: VolumeId, inode: InodeId) -> bool {
        let mut disk = self.disk();
        disk.durable.damage_file(volume, inode);
        disk.now.damage_file(volume, inode)
    }

    /// The files of a volume that have contents, and so can be given to [`Self::damage_file`].
    pub fn files(&self, volume: VolumeId) -> Vec<InodeId> {
        let (now, [.., extents]) = (self.snapshot(), key::tables(volume));
        let rows = now.range(key::borrow(&extents));
        let mut files: Vec<_> = rows.filter_map(|(key, _)| key::inode_of(key).ok()).collect();
        files.dedup();
        files
    }

    /// The ranges of a volume's files that are stored in blobs, and so can be given to [`Self::flip`].
    pub fn stored_blocks(&self, volume: VolumeId) -> Vec<(Block, Address)> {
        let (now, [.., extents]) = (self.snapshot(), key::tables(volume));
        let block = |(key, value): (&Key, &Bytes)| {
            let (Range { start, end }, extent) = Extent::parse(key, value).ok()?;
            Some((Block { inode: key::inode_of(key).ok()?, start, end }, extent.window_address()?))
        };
        now.range(key::borrow(&extents)).filter_map(block).collect()
    }

    /// Inverts one byte of a blob, if that is still there. Doing so again undoes the damage.
    pub fn flip(&self, address: Address) {
        let Disk { now, durable } = &mut *self.disk();
        for (blob, ..) in
            [now, durable].into_iter().filter_map(|it| it.blobs.get_mut(&address.segment))
        {
            let mut bytes = blob.to_vec();
            bytes[address.offset as usize] ^= u8::MAX;
            *blob = bytes.into();
        }
    }

    /// The keys of all rows, in order.
    pub fn keys(&self) -> Vec<Vec<u8>> {
        self.snapshot().rows.keys().map(|key| key.to_vec()).collect()
    }

    /// Loses the rows in a gap, and then does what a node does when it rebuilds its index. Whatever
    /// had the disk open must be opened again.
    pub fn lose_rows(&self, gap: &Gap) -> Result<(), Fault> {
        let (now, mut batch) = (self.snapshot(), self.batch());
        let is_lost = |key: &[u8]| {
            gap.after.as_deref().is_none_or(|it| it < key)
                && gap.before.as_deref().is_none_or(|it| key < it)
        };
        for (key, value) in now.rows.iter().filter(|(key, _)| is_lost(key)) {
            batch.delete(key);
            for (address, owner) in blobs_of(key, value)? {
                if address.pack().is_none() {
                    batch.free(address, owner.len);
                }
            }
        }
        batch.commit()?;
        record_gaps(self, std::slice::from_ref(gap))?;
        self.make_durable()
    }

    /// Makes every read of a row fail, for good.
    pub fn damage_store(&self) {
        let mut disk = self.disk();
        disk.durable.damaged = true;
        disk.now.damaged = true;
    }

    /// How many rows there are, and how many bytes of blobs are in use.
    pub fn usage(&self) -> (usize, u64) {
        let now = self.snapshot();
        (now.rows.size(), now.blobs.values().map(|&(_, used, _)| u64::from(used)).sum())
    }

    /// The owners of the blobs that are in use.
    pub fn owners(&self) -> Vec<Owner> {
        self.snapshot().blobs.values().map(|&(.., owner)| owner).collect()
    }

    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().expect("nothing panics while it holds the disk")
    }
}

impl State {
    fn damage_file(&mut self, volume: VolumeId, inode: InodeId) -> bool {
        let first = self.rows.range(Extent::keys(volume, inode, &(0..u64::MAX))).next();
        let Some((key, value)) = first else { return false };
        let (_, extent) = Extent::parse(key, value).expect("the row is an extent");
        self.rows.insert_mut(key.clone(), key::encode(&extent.spoiled()).into());
        true
    }

    fn range(&self, keys: Range<&[u8]>) -> impl Iterator<Item = (&Key, &Bytes)> {
        let bounds = (Bound::Included(Key::from(keys.start)), Bound::Excluded(Key::from(keys.end)));
        (keys.start < keys.end).then(|| self.rows.range(bounds)).into_iter().flatten()
    }
}

impl Medium for MemoryMedium {
    type Snapshot = State;

    fn view(&self) -> impl View {
        self.snapshot()
    }

    fn try_read(&self) -> impl NonBlockingRead {
        self.snapshot()
    }

    fn snapshot(&self) -> State {
        self.disk().now.clone()
    }

    fn batch(&self) -> impl Batch {
        MemoryBatch { medium: self, state: self.snapshot() }
    }

    fn make_durable(&self) -> Result<(), Fault> {
        if self.disk().now.damaged {
            return Err(Damage::Store.into());
        }
        self.sync();
        Ok(())
    }
}

impl View for State {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        if self.damaged {
            return Err(Damage::Store);
        }
        Ok(self.rows.get(key).map(|value| read(value)))
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        Scan {
            rows: self.range(keys).map(|(key, value)| (key.clone(), value.clone())),
            at: None,
            damaged: self.damaged,
        }
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        let Some((blob, ..)) = self.blobs.get(&address.segment) else { return false };
        into.copy_from_slice(&blob[address.offset as usize..][..into.len()]);
        true
    }
}

impl NonBlockingRead for State {
    fn gave_up(&self) -> bool {
        false
    }
}

struct Scan<I> {
    rows: I,
    at: Option<(Key, Bytes)>,
    damaged: bool,
}

impl<I: Iterator<Item = (Key, Bytes)>> Rows for Scan<I> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        if self.damaged {
            return Err(Damage::Store);
        }
        self.at = self.rows.next();
        Ok(self.at.as_ref().map(|(key, value)| (&key[..], &value[..])))
    }
}

/// The state as it will be if the batch is committed.
struct MemoryBatch<'a> {
    medium: &'a MemoryMedium,
    state: State,
}

impl Batch for MemoryBatch<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        if self.state.rows.contains_key(key) && !self.state.replaced.contains(key) {
            self.state.replaced.insert_mut(key.into());
        }
        self.state.rows.insert_mut(key.into(), Bytes::copy_from_slice(value));
    }

    fn delete(&mut self, key: &[u8]) {
        self.state.rows.remove_mut(key);
        self.state.replaced.remove_mut(key);
    }

    fn retract(&mut self, key: &[u8]) {
        assert!(!self.state.replaced.contains(key), "retracting could bring back an older value");
        self.state.rows.remove_mut(key);
    }

    fn delete_range(&mut self, keys: Range<&[u8]>) {
        for (key, _) in self.state.clone().range(keys) {
            self.delete(key);
        }
    }

    fn store(&mut self, blob: Bytes, owner: Owner) -> Address {
        let (segment, used) = (self.state.blobs_made, blob.len() as u32);
        self.state.blobs_made += 1;
        self.state.blobs.insert_mut(segment, (blob, used, owner));
        Address { segment, offset: 0 }
    }

    fn free(&mut self, address: Address, bytes: u32) {
        let (_, used, _) = self.state.blobs.get_mut(&address.segment).expect("the blob is in use");
        *used = used.checked_sub(bytes).expect("a byte is freed once");
        if *used == 0 {
            self.state.blobs.remove_mut(&address.segment);
        }
    }

    fn commit(self) -> Result<(), Fault> {
        if self.state.damaged {
            return Err(Damage::Store.into());
        }
        self.medium.disk().now = self.state;
        Ok(())
    }
}
