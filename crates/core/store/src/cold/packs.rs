//! What a node knows of its packs and slow disks while it runs.
//!
//! The table mirrors the packs' rows as of the last batch. Its lock is never held across a call that
//! may wait for a disk, since digests take it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use emberfs_types::VolumeId;

use super::read_ahead::ReadAhead;
use crate::{Pack, PackId, PackName, Priority, Shelf, ShelfError, ShelfId, TRANSFER_MAX};

/// The packs and the slow disks of one store.
pub struct Packs(Mutex<Table>);

#[derive(Default)]
struct Table {
    entries: BTreeMap<PackId, Entry>,
    shelves: Vec<(Arc<dyn Shelf>, Arc<ReadAhead>)>,
    /// The serial numbers of the snapshots that are open.
    snapshots: BTreeSet<u64>,
    snapshots_made: u64,
    /// The packs that read as damaged if they cannot be reached.
    given_up: BTreeSet<PackId>,
    /// If this is set, no pack is unreachable while these disks are available. It spares a search of
    /// 100,000 packs several times a second.
    sufficient: Option<BTreeSet<ShelfId>>,
}

struct Entry {
    pack: Pack,
    /// The repack that is writing it. A restart ends that, so it is not stored.
    repack: Weak<()>,
    /// Its disk has said that it has no such file, or only a part of it.
    is_missing: bool,
    /// Set once it is durably dead, to the serial number of the first snapshot that cannot reach it.
    retired: Option<u64>,
}

impl Entry {
    /// Nothing brings a dead pack back to life.
    fn is_dead(&self) -> bool {
        self.pack.live == 0 && !self.pack.is_held && self.repack.strong_count() == 0
    }
}

impl Table {
    fn available(&self) -> Vec<ShelfId> {
        let shelves = self.shelves.iter().map(|(disk, _)| disk);
        shelves.filter(|disk| disk.is_available()).map(|disk| disk.id()).collect()
    }

    fn on(&self, disk: ShelfId) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(move |entry| entry.pack.shelf == disk)
    }
}

/// While this lives, no pack that was in use when it was made is deleted.
pub struct Pin {
    pub packs: Arc<Packs>,
    serial: u64,
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.packs.table().snapshots.remove(&self.serial);
    }
}

impl Packs {
    pub(super) fn new(rows: BTreeMap<PackId, Pack>) -> Self {
        let this = Self(Mutex::default());
        this.update(rows.into_values(), &Weak::new());
        this
    }

    /// Adds a disk. It may learn its id later.
    pub fn attach(&self, disk: Arc<dyn Shelf>) {
        self.table().shelves.push((disk, Arc::default()));
    }

    /// Takes a disk away. Its packs are then unavailable.
    pub fn detach(&self, id: ShelfId) {
        let gone: Vec<_> = self.table().shelves.extract_if(.., |(it, _)| it.id() == id).collect();
        for (disk, _) in gone {
            disk.interrupt();
        }
    }

    /// The disks that are attached.
    pub fn shelves(&self) -> Vec<Arc<dyn Shelf>> {
        self.table().shelves.iter().map(|(disk, _)| Arc::clone(disk)).collect()
    }

    /// One of them, if it is available.
    pub fn shelf(&self, id: ShelfId) -> Result<Arc<dyn Shelf>, ShelfError> {
        self.attached(id).map(|(disk, _)| disk)
    }

    /// Every pack that has a row, those that wait to be deleted included.
    pub fn all(&self) -> Vec<Pack> {
        self.table().entries.values().map(|entry| entry.pack).collect()
    }

    /// Some of them. A server has too many to copy them all every second.
    pub(super) fn matching(&self, is_wanted: impl Fn(&Pack) -> bool) -> Vec<Pack> {
        self.table().entries.values().map(|entry| entry.pack).filter(is_wanted).collect()
    }

    /// One of them.
    pub fn get(&self, id: PackId) -> Option<Pack> {
        self.table().entries.get(&id).map(|entry| entry.pack)
    }

    /// The packs with live bytes that can be read now, as far as is known.
    pub fn reachable(&self) -> Vec<Pack> {
        self.live(|entry, is_available| is_available && !entry.is_missing)
    }

    /// The same for one disk.
    pub fn reachable_on(&self, disk: ShelfId) -> Vec<Pack> {
        self.live(|it, is_available| it.pack.shelf == disk && is_available && !it.is_missing)
    }

    /// An attached disk with live bytes of a copy, if there is one.
    pub fn disk_of(&self, volume: VolumeId) -> Option<ShelfId> {
        let table = self.table();
        let own =
            table.entries.values().filter(|it| it.pack.name.volume == volume && it.pack.live > 0);
        own.map(|it| it.pack.shelf).find(|&id| table.shelves.iter().any(|(it, _)| it.id() == id))
    }

    /// Whether any of these disks has a pack that is no longer needed.
    pub fn has_dead_on(&self, disks: &[ShelfId]) -> bool {
        self.table().entries.values().any(|it| it.is_dead() && disks.contains(&it.pack.shelf))
    }

    /// How many packs have rows.
    pub fn count(&self) -> usize {
        self.table().entries.len()
    }

    /// The packs with live bytes that cannot be read.
    pub fn unreachable(&self) -> Vec<Pack> {
        let mut table = self.table();
        let available = table.available();
        if table.sufficient.is_none() {
            let live = table.entries.values().filter(|entry| entry.pack.live > 0);
            table.sufficient = live.map(|it| (!it.is_missing).then_some(it.pack.shelf)).collect();
        }
        table.sufficient.take_if(|disks| !disks.iter().all(|disk| available.contains(disk)));
        if table.sufficient.is_some() {
            return Vec::new();
        }
        drop(table);
        self.live(|entry, is_available| !is_available || entry.is_missing)
    }

    /// Those of them that will not return: their disk has lost them, is itself `lost`, or is not known.
    pub fn gone(&self, lost: &[ShelfId]) -> Vec<Pack> {
        let (mut packs, table) = (self.unreachable(), self.table());
        packs.retain(|pack| {
            let is_missing = table.entries.get(&pack.name.id).is_some_and(|it| it.is_missing);
            is_missing || pack.shelf == ShelfId::UNKNOWN || lost.contains(&pack.shelf)
        });
        packs
    }

    /// The volumes whose copies have packs that cannot be reached.
    pub fn bare(&self) -> BTreeSet<VolumeId> {
        self.unreachable().iter().map(|pack| pack.name.volume).collect()
    }

    /// Lists a disk, and notes which of its packs are missing. Returns the *strays*, with their
    /// lengths: the files that the index does not expect there.
    pub fn survey(&self, disk: ShelfId) -> Result<Vec<(PackName, u64)>, ShelfError> {
        // A pack may be created or deleted while the disk is being listed.
        let before: Vec<_> = self.table().on(disk).map(|entry| entry.pack).collect();
        let mut files = BTreeMap::from_iter(self.shelf(disk)?.list()?);
        let mut table = self.table();
        table.sufficient = None;
        for pack in before {
            let is_missing =
                files.remove(&pack.name).is_none_or(|len| len < pack.len) && pack.live > 0;
            table.entries.entry(pack.name.id).and_modify(|entry| entry.is_missing = is_missing);
        }
        for entry in table.on(disk) {
            files.remove(&entry.pack.name);
        }
        Ok(files.into_iter().collect())
    }

    /// Frees what has been read ahead from each disk that no client has read since the last call.
    pub fn forget_idle_reads(&self) {
        let shelves = self.table().shelves.clone();
        for (_, read_ahead) in shelves {
            read_ahead.forget_if_idle();
        }
    }

    pub(super) fn evict(&self, pack: PackId) {
        let shelves = self.table().shelves.clone();
        for (_, read_ahead) in shelves {
            read_ahead.evict(pack);
        }
    }

    pub(super) fn set_given_up(&self, packs: BTreeSet<PackId>) {
        self.table().given_up = packs;
    }

    pub(super) fn is_given_up(&self, pack: PackId) -> bool {
        self.table().given_up.contains(&pack)
    }

    pub(super) fn read(
        &self,
        id: PackId,
        offset: u64,
        into: &mut [u8],
        priority: Priority,
    ) -> Result<(), ShelfError> {
        let pack = self.get(id).ok_or(ShelfError::Missing)?;
        let (disk, read_ahead) = self.attached(pack.shelf)?;
        let read = |offset: u64, into: &mut [u8]| {
            let mut parts = (offset..).step_by(TRANSFER_MAX).zip(into.chunks_mut(TRANSFER_MAX));
            parts.try_for_each(|(offset, part)| disk.read(pack.name, offset, part, priority))
        };
        let done = match priority {
            Priority::Client => read_ahead.read(&pack, offset, into, read),
            Priority::Background => read(offset, into),
        };
        if done == Err(ShelfError::Missing) {
            let mut table = self.table();
            table.entries.entry(id).and_modify(|entry| entry.is_missing = true);
            table.sufficient = None;
        }
        done
    }

    /// Whether more extents may be pointed to a pack.
    pub(super) fn is_open_to_extents(&self, id: PackId) -> bool {
        let table = self.table();
        let Some(entry) = table.entries.get(&id) else { return false };
        let is_open = entry.pack.is_held || entry.repack.strong_count() > 0;
        is_open && !entry.is_missing && table.available().contains(&entry.pack.shelf)
    }

    /// Notes rows that have been committed. Those that are new belong to `repack`.
    pub(super) fn update(&self, rows: impl Iterator<Item = Pack>, repack: &Weak<()>) {
        let mut table = self.table();
        for pack in rows {
            table.sufficient.take_if(|disks| pack.live > 0 && !disks.contains(&pack.shelf));
            let new = || Entry { pack, repack: repack.clone(), is_missing: false, retired: None };
            table.entries.entry(pack.name.id).or_insert_with(new).pack = pack;
        }
    }

    pub(super) fn forget(&self, packs: &[PackName]) {
        let mut table = self.table();
        for pack in packs {
            table.entries.remove(&pack.id);
        }
    }

    pub(super) fn pin(self: &Arc<Self>) -> Pin {
        let mut table = self.table();
        let serial = table.snapshots_made;
        table.snapshots_made += 1;
        table.snapshots.insert(serial);
        Pin { packs: Arc::clone(self), serial }
    }

    /// The packs that are dead, but perhaps not durably.
    pub(super) fn dying(&self) -> Vec<PackId> {
        let table = self.table();
        let dying = table.entries.iter().filter(|(_, it)| it.is_dead() && it.retired.is_none());
        dying.map(|(&id, _)| id).collect()
    }

    pub(super) fn retire(&self, durably_dead: &[PackId]) {
        let mut table = self.table();
        let serial = table.snapshots_made;
        for id in durably_dead {
            // Another thread may have deleted it meanwhile, and a seed have brought it again.
            if let Some(entry) = table.entries.get_mut(id).filter(|entry| entry.is_dead()) {
                entry.retired.get_or_insert(serial);
            }
        }
    }

    /// The packs of a disk that nothing can ever read again.
    pub(super) fn deletable(&self, disk: ShelfId) -> Vec<PackName> {
        let table = self.table();
        let oldest = table.snapshots.first().copied().unwrap_or(u64::MAX);
        let is_unpinned = |entry: &&Entry| entry.retired.is_some_and(|serial| serial <= oldest);
        table.on(disk).filter(is_unpinned).map(|entry| entry.pack.name).collect()
    }

    fn live(&self, is_wanted: impl Fn(&Entry, bool) -> bool) -> Vec<Pack> {
        let table = self.table();
        let available = table.available();
        let live = table.entries.values().filter(|entry| entry.pack.live > 0);
        live.filter(|it| is_wanted(it, available.contains(&it.pack.shelf)))
            .map(|entry| entry.pack)
            .collect()
    }

    fn attached(&self, id: ShelfId) -> Result<(Arc<dyn Shelf>, Arc<ReadAhead>), ShelfError> {
        let table = self.table();
        let found = table.shelves.iter().find(|(it, _)| it.id() == id && it.is_available());
        found.cloned().ok_or(ShelfError::Unavailable)
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("nothing panics while it holds the table")
    }
}
