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
    /// The disks on which a read has missed a pack since they were last listed.
    suspects: BTreeSet<ShelfId>,
    /// Each disk's packs. A search of all 100,000 would keep the lock for milliseconds.
    by_disk: BTreeMap<ShelfId, BTreeSet<PackId>>,
    /// The packs whose disks have said that they have no such file, or only a part of it.
    missing: BTreeSet<PackId>,
    /// The packs that lost rows may name. They stay even if they are dead.
    spared: BTreeSet<PackId>,
}

struct Entry {
    pack: Pack,
    /// The repack that is writing it. A restart ends that, so it is not stored.
    repack: Weak<()>,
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
        self.by_disk.get(&disk).into_iter().flatten().map(|id| &self.entries[id])
    }

    fn remove_from_disk(&mut self, pack: &Pack) {
        self.by_disk.entry(pack.shelf).or_default().remove(&pack.name.id);
    }

    /// Those of some packs that have live bytes, and can be read.
    fn reachable<'a>(&self, entries: impl Iterator<Item = &'a Entry>) -> Vec<Pack> {
        let available = self.available();
        let is_there =
            |it: &Pack| available.contains(&it.shelf) && !self.missing.contains(&it.name.id);
        entries.map(|entry| entry.pack).filter(|it| it.live > 0 && is_there(it)).collect()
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
    pub fn matching(&self, is_wanted: impl Fn(&Pack) -> bool) -> Vec<Pack> {
        self.table().entries.values().map(|entry| entry.pack).filter(is_wanted).collect()
    }

    /// One of them.
    pub fn get(&self, id: PackId) -> Option<Pack> {
        self.table().entries.get(&id).map(|entry| entry.pack)
    }

    /// The packs with live bytes that can be read now, as far as is known.
    pub fn reachable(&self) -> Vec<Pack> {
        let table = self.table();
        table.reachable(table.entries.values())
    }

    /// The same for one disk.
    pub fn reachable_on(&self, disk: ShelfId) -> Vec<Pack> {
        let table = self.table();
        table.reachable(table.on(disk))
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
        let table = self.table();
        disks.iter().flat_map(|&disk| table.on(disk)).any(Entry::is_dead)
    }

    /// How many packs have rows.
    pub fn count(&self) -> usize {
        self.table().entries.len()
    }

    /// The packs with live bytes that cannot be read.
    pub fn unreachable(&self) -> Vec<Pack> {
        let table = self.table();
        let available = table.available();
        let away = table.by_disk.iter().filter(|(disk, _)| !available.contains(disk));
        let ids: BTreeSet<_> = away.flat_map(|(_, packs)| packs).chain(&table.missing).collect();
        ids.into_iter().map(|id| table.entries[id].pack).filter(|pack| pack.live > 0).collect()
    }

    /// Those of them that will not return: their disk has lost them, is itself `lost`, or is not known.
    pub fn gone(&self, lost: &[ShelfId]) -> Vec<Pack> {
        let (mut packs, table) = (self.unreachable(), self.table());
        packs.retain(|pack| {
            let is_missing = table.missing.contains(&pack.name.id);
            is_missing || pack.shelf == ShelfId::UNKNOWN || lost.contains(&pack.shelf)
        });
        packs
    }

    /// The volumes whose copies have packs that cannot be reached.
    pub fn bare(&self) -> BTreeSet<VolumeId> {
        self.unreachable().iter().map(|pack| pack.name.volume).collect()
    }

    /// Whether a read has missed a pack on a disk since the last call. Others may then be gone too.
    pub fn take_suspicion(&self, disk: ShelfId) -> bool {
        self.table().suspects.remove(&disk)
    }

    /// Lists a disk, and notes which of its packs are missing. Returns the *strays*, with their
    /// lengths: the files that the index does not expect there.
    pub fn survey(&self, disk: ShelfId) -> Result<Vec<(PackName, u64)>, ShelfError> {
        // A pack may be created or deleted while the disk is being listed.
        let before: Vec<_> = self.table().on(disk).map(|entry| entry.pack).collect();
        let mut files = BTreeMap::from_iter(self.shelf(disk)?.list()?);
        let mut table = self.table();
        for pack in before {
            let is_missing =
                files.remove(&pack.name).is_none_or(|len| len < pack.len) && pack.live > 0;
            if is_missing && table.entries.contains_key(&pack.name.id) {
                table.missing.insert(pack.name.id);
            } else {
                table.missing.remove(&pack.name.id);
            }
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

    /// Keeps these packs from being deleted, instead of those of the last call.
    pub fn spare(&self, packs: BTreeSet<PackId>) {
        self.table().spared = packs;
    }

    /// Reads a pack that has no row, from the first disk that has it.
    pub fn read_stray(&self, pack: PackName, offset: u64, into: &mut [u8]) -> bool {
        let mut read =
            |disk: &Arc<dyn Shelf>| read_parts(&**disk, pack, offset, into, Priority::Background);
        self.shelves().iter().any(|disk| disk.is_available() && read(disk).is_ok())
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
        let read = |offset, into: &mut [u8]| read_parts(&*disk, pack.name, offset, into, priority);
        let done = match priority {
            Priority::Client => read_ahead.read(&pack, offset, into, read),
            Priority::Background => read(offset, into),
        };
        if done == Err(ShelfError::Missing) {
            let mut table = self.table();
            if table.entries.contains_key(&id) && table.missing.insert(id) {
                table.suspects.insert(pack.shelf);
            }
        }
        done
    }

    /// Whether more extents may be pointed to a pack.
    pub(super) fn is_open_to_extents(&self, id: PackId) -> bool {
        let table = self.table();
        let Some(entry) = table.entries.get(&id) else { return false };
        let is_open = entry.pack.is_held || entry.repack.strong_count() > 0;
        is_open && !table.missing.contains(&id) && table.available().contains(&entry.pack.shelf)
    }

    /// Notes rows that have been committed. Those that are new belong to `repack`.
    pub(super) fn update(&self, rows: impl Iterator<Item = Pack>, repack: &Weak<()>) {
        let mut table = self.table();
        for pack in rows {
            let new = || Entry { pack, repack: repack.clone(), retired: None };
            let old = std::mem::replace(
                &mut table.entries.entry(pack.name.id).or_insert_with(new).pack,
                pack,
            );
            if old.shelf != pack.shelf {
                table.remove_from_disk(&old);
            }
            table.by_disk.entry(pack.shelf).or_default().insert(pack.name.id);
        }
    }

    pub(super) fn forget(&self, packs: &[PackName]) {
        let mut table = self.table();
        for pack in packs {
            table.missing.remove(&pack.id);
            if let Some(entry) = table.entries.remove(&pack.id) {
                table.remove_from_disk(&entry.pack);
            }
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
    pub fn dying(&self) -> Vec<PackId> {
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
        let unpinned = table.on(disk).filter(is_unpinned).map(|entry| entry.pack.name);
        unpinned.filter(|name| !table.spared.contains(&name.id)).collect()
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

fn read_parts(
    disk: &dyn Shelf,
    pack: PackName,
    offset: u64,
    into: &mut [u8],
    priority: Priority,
) -> Result<(), ShelfError> {
    let mut parts = (offset..).step_by(TRANSFER_MAX).zip(into.chunks_mut(TRANSFER_MAX));
    parts.try_for_each(|(offset, part)| disk.read(pack, offset, part, priority))
}
