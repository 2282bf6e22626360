//! Adds packs to any [`Medium`], so that the simulator and a real node share all of their logic.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use emberfs_types::Damage;

use super::packs::Pin;
use crate::writer::FORMAT_WITH_PACKS;
use crate::{
    Address, Batch, Fault, Medium, NonBlockingRead, Owner, Pack, PackId, Packs, Priority, Rows,
    ShelfError, View, key,
};

/// A medium whose blobs may also lie in packs. Its clones are the same medium.
#[derive(Clone)]
pub struct Tiered<M> {
    hot: M,
    packs: Arc<Packs>,
}

impl<M: Medium> Tiered<M> {
    /// Reads the rows of the packs. No disk is attached yet.
    pub fn open(hot: M) -> Result<Self, Damage> {
        let packs = Arc::new(Packs::new(Pack::read_all(&hot.view())?));
        Ok(Self { hot, packs })
    }

    /// The packs and their disks.
    pub fn packs(&self) -> &Packs {
        &self.packs
    }

    /// Lets a snapshot of the medium underneath read packs. `take` must make a new one.
    pub fn snapshot_with(
        &self,
        priority: Priority,
        take: impl FnOnce(&M) -> M::Snapshot,
    ) -> TieredSnapshot<M::Snapshot> {
        let pin = self.packs.pin();
        TieredSnapshot { hot: take(&self.hot), pin, priority }
    }

    /// Makes the index durable if packs have died, so that they can be deleted.
    pub fn retire_dead_packs(&self) -> Result<(), Fault> {
        let dying = self.packs.dying();
        if !dying.is_empty() {
            self.hot.make_durable()?;
            self.packs.retire(&dying);
        }
        Ok(())
    }

    pub(super) fn pack_batch(&self) -> TieredBatch<'_, impl Batch> {
        let (changed, repack) = Default::default();
        TieredBatch { hot: self.hot.batch(), packs: &self.packs, changed, repack, is_sound: true }
    }
}

impl<M: Medium> Medium for Tiered<M> {
    type Snapshot = TieredSnapshot<M::Snapshot>;

    fn view(&self) -> impl View {
        self.hot.view()
    }

    fn try_read(&self) -> impl NonBlockingRead {
        self.hot.try_read()
    }

    fn snapshot(&self) -> Self::Snapshot {
        self.snapshot_with(Priority::Background, M::snapshot)
    }

    fn urgent_snapshot(&self) -> Self::Snapshot {
        self.snapshot_with(Priority::Client, M::snapshot)
    }

    fn batch(&self) -> impl Batch {
        self.pack_batch()
    }

    fn make_durable(&self) -> Result<(), Fault> {
        self.hot.make_durable()
    }
}

/// A [`Tiered`] medium as it was at one moment. Loading from a pack waits for a slow disk.
pub struct TieredSnapshot<S> {
    hot: S,
    pin: Pin,
    priority: Priority,
}

impl<S> TieredSnapshot<S> {
    /// The snapshot of the medium underneath.
    pub fn hot(&self) -> &S {
        &self.hot
    }
}

impl<S: View> View for TieredSnapshot<S> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        self.hot.get(key, read)
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        self.hot.scan(keys)
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.hot.load(address, into)
    }

    fn load_cold(&self, pack: PackId, offset: u64, into: &mut [u8]) -> Result<(), ShelfError> {
        let packs = &self.pin.packs;
        let read = packs.read(pack, offset, into, self.priority);
        read.map_err(|error| if packs.is_given_up(pack) { ShelfError::Damaged } else { error })
    }

    fn evict(&self, pack: PackId) {
        self.pin.packs.evict(pack);
    }
}

/// A batch that keeps the packs' rows up to date.
pub struct TieredBatch<'a, B> {
    hot: B,
    packs: &'a Packs,
    /// The rows as they will be.
    changed: BTreeMap<PackId, Pack>,
    /// The owner of the packs that it adds.
    pub(super) repack: Weak<()>,
    /// False if more bytes of a pack have been freed than were live.
    is_sound: bool,
}

impl<B: Batch> TieredBatch<'_, B> {
    /// Adds or replaces a pack's row. Releases that know no packs then refuse the store.
    pub(super) fn put_pack(&mut self, pack: Pack) {
        self.hot.put(key::FORMAT, &key::encode(&FORMAT_WITH_PACKS));
        self.changed.insert(pack.name.id, pack);
    }

    fn row(&mut self, id: PackId) -> Option<&mut Pack> {
        match self.changed.entry(id) {
            Entry::Occupied(row) => Some(row.into_mut()),
            Entry::Vacant(row) => Some(row.insert(self.packs.get(id)?)),
        }
    }
}

impl<B: Batch> Batch for TieredBatch<'_, B> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.hot.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.hot.delete(key);
    }

    fn retract(&mut self, key: &[u8]) {
        self.hot.retract(key);
    }

    fn delete_range(&mut self, keys: Range<&[u8]>) {
        self.hot.delete_range(keys);
    }

    fn store(&mut self, blob: Bytes, owner: Owner) -> Address {
        self.hot.store(blob, owner)
    }

    fn free(&mut self, address: Address, bytes: u32) {
        let Some(id) = address.pack() else { return self.hot.free(address, bytes) };
        match self.row(id).filter(|pack| pack.live >= bytes.into()) {
            Some(pack) => pack.live -= u64::from(bytes),
            None => self.is_sound = false,
        }
    }

    fn refer(&mut self, address: Address, bytes: u32) -> bool {
        let open = address.pack().filter(|&id| self.packs.is_open_to_extents(id));
        let pack = open.and_then(|id| self.row(id));
        pack.filter(|it| it.hash.is_some()).map(|it| it.live += u64::from(bytes)).is_some()
    }

    fn commit(mut self) -> Result<(), Fault> {
        if !self.is_sound {
            return Err(Damage::Store.into());
        }
        for pack in self.changed.values() {
            pack.write(&mut self.hot);
        }
        self.hot.commit()?;
        if !self.changed.is_empty() {
            self.packs.update(self.changed.into_values(), &self.repack);
        }
        Ok(())
    }
}
