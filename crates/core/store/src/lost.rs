//! Records which rows were lost with a damaged index block, so that none is mistaken for absent
//! (R18).
//!
//! The rows themselves are unknown, so each copy keeps the ranges of keys that contained them. A
//! row that is found within such a range was written after the loss, and is valid. But a lookup
//! that finds no row there is an error, until another copy has supplied the range.
//!
//! Each range has a *stamp*, as an extent has: no record after that index has changed a key of the
//! range that now has no row. So a copy that has digested up to the stamp still has what this one
//! lost, and keeps it when it imports from this one. To keep the stamp true, a digest or an import
//! takes every key that it removes out of the range.
//!
//! An extent is keyed by its end. So among extents, a range of keys stands for a range of *bytes*,
//! from an offset in one file to an offset in another.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};

use emberfs_types::planted::{Bug, is_planted};
use emberfs_types::{
    Damage, Index, Position, ResumePoint, Staged, StoredCopy, VolumeId, take_or_default,
};
use serde::{Deserialize, Serialize};

use crate::extent::Extent;
use crate::key::{self, Key};
use crate::ranges::KeyRanges;
use crate::stage::StagedRows;
use crate::writer::FORMAT_WITH_PACKS;
use crate::{Address, Batch, FORMAT, Fault, Medium, Owner, PackId, Rows, ShelfError, View, cold};

/// Removals split a copy's lost ranges into no more than this many. Every digest writes them all.
const RANGES_MAX: usize = 1024;

/// How many epochs' ends a copy remembers.
const EPOCHS_MAX: usize = 16;

/// Ranges whose rows are lost, with their stamps. Each lies within one table of one volume.
pub type LostRanges = KeyRanges<Index>;

impl LostRanges {
    /// Adds a range. Where rows have been lost twice, only the later stamp is true of both losses.
    pub fn add(&mut self, keys: &Range<Key>, stamp: Index) {
        let later: Vec<_> = self.within(keys).filter(|&(_, other)| other > stamp).collect();
        self.insert(keys.clone(), stamp);
        self.extend(later);
    }

    /// Notes that at `index`, `keys` have no rows but those that are stored.
    pub fn mark_known(&mut self, keys: &Range<Key>, index: Index) {
        match self.overlapping(keys) {
            [(range, _)]
                if self.len() >= RANGES_MAX && range.start < keys.start && keys.end < range.end =>
            {
                self.insert(range.clone(), index);
            }
            _ => self.remove(keys),
        }
    }
}

/// The row that describes a copy. Without it all the others are useless, so it is stored twice.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct CopyRow {
    pub stored: StoredCopy,
    pub lost: LostRanges,
    /// As in [`Chunk`](emberfs_types::Chunk).
    pub epoch_ends: Vec<Position>,
    /// The horizon that the copy will have once the import that is staged is in place.
    #[serde(skip)]
    pub staged_horizon: Index,
}

impl CopyRow {
    /// Notes that the next record has been digested.
    pub fn advance(&mut self, position: Position) {
        let previous = std::mem::replace(&mut self.stored.digested, position);
        if previous.epoch != position.epoch && previous.index > Index(0) {
            self.epoch_ends.insert(0, previous);
            self.epoch_ends.truncate(EPOCHS_MAX);
        }
    }

    /// The resume point follows the rest, and then the two horizons. Each is left out if it and all
    /// that follows are empty.
    fn decode(value: &[u8]) -> Result<Self, Damage> {
        let (mut row, mut rest) =
            postcard::take_from_bytes::<Self>(value).map_err(|_| Damage::Store)?;
        let resume: ResumePoint = take_or_default(&mut rest).map_err(|_| Damage::Store)?;
        row.stored.resume = (resume != ResumePoint::default()).then_some(resume);
        (row.stored.horizon, row.staged_horizon) =
            take_or_default(&mut rest).map_err(|_| Damage::Store)?;
        Ok(row)
    }

    pub fn read(view: &impl View, volume: VolumeId) -> Result<Self, Damage> {
        let row = view.get(&key::copy(volume), Self::decode)?;
        Ok(row.transpose()?.unwrap_or_default())
    }

    pub fn read_all(
        view: &impl View,
        keys: Range<&[u8]>,
    ) -> Result<BTreeMap<VolumeId, Self>, Damage> {
        let (mut rows, mut copies) = (view.scan(keys), BTreeMap::new());
        while let Some((key, value)) = rows.next()? {
            copies.insert(key::volume_of(key)?, Self::decode(value)?);
        }
        Ok(copies)
    }

    pub fn write(&mut self, batch: &mut impl Batch, volume: VolumeId) {
        self.stored.has_lost_rows = !self.lost.is_empty();
        let mut value = key::encode(self);
        let horizons = (self.stored.horizon, self.staged_horizon);
        let is_thin = horizons != Default::default();
        if self.stored.resume.is_some() || is_thin {
            value.extend(key::encode(&self.stored.resume.unwrap_or_default()));
        }
        if is_thin {
            value.extend(key::encode(&horizons));
        }
        batch.put(&key::copy(volume), &value);
        batch.put(&key::spare_copy(volume), &value);
    }
}

/// The lost ranges, which the writer shares with readers. A reader checks them before it takes its
/// view, and the writer removes a range only after it has committed the repaired rows.
#[derive(Default)]
pub struct LostRows {
    /// Spares readers the lock on a node that has no damage.
    has_any: AtomicBool,
    by_volume: RwLock<BTreeMap<VolumeId, Arc<LostRanges>>>,
}

impl LostRows {
    pub fn get(&self, volume: VolumeId) -> Option<Arc<LostRanges>> {
        self.has_any.load(Ordering::Acquire).then_some(())?;
        self.by_volume.read().expect("nothing panics under this lock").get(&volume).cloned()
    }

    pub fn set(&self, volume: VolumeId, lost: &LostRanges) {
        if lost.is_empty() && !self.has_any.load(Ordering::Acquire) {
            return;
        }
        let mut by_volume = self.by_volume.write().expect("nothing panics under this lock");
        by_volume.insert(volume, Arc::new(lost.clone()));
        by_volume.retain(|_, lost| !lost.is_empty());
        self.has_any.store(!by_volume.is_empty(), Ordering::Release);
    }
}

/// A view of one volume that fails with [`Damage::Rows`] wherever a lost row could be missed.
pub struct Checked<V> {
    view: V,
    volume: VolumeId,
    lost: Option<Arc<LostRanges>>,
}

impl<V: View> Checked<V> {
    pub fn new(view: V, volume: VolumeId, lost: Option<Arc<LostRanges>>) -> Self {
        Self { view, volume, lost }
    }

    pub fn lost(&self) -> Option<&LostRanges> {
        self.lost.as_deref()
    }

    /// Ends the checks. The caller must then allow for the ranges that this returns.
    pub fn take_lost(&mut self) -> Option<Arc<LostRanges>> {
        self.lost.take()
    }

    /// Takes a view that never changes, and also returns what it holds of the volume.
    pub fn of_snapshot(snapshot: V, volume: VolumeId) -> Result<(Self, StoredCopy), Damage> {
        let CopyRow { stored, lost, .. } = CopyRow::read(&snapshot, volume)?;
        Ok((Self::new(snapshot, volume, (!lost.is_empty()).then(|| lost.into())), stored))
    }
}

impl<V: View> View for Checked<V> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        let is_lost = |lost: &Arc<LostRanges>| lost.contains(key);
        match self.view.get(key, read)? {
            None if self.lost.as_ref().is_some_and(is_lost) => Err(Damage::Rows(self.volume)),
            found => Ok(found),
        }
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        let unseen = self.lost.as_deref().map(|lost| (lost, keys.start.into()..keys.end.into()));
        CheckedScan { rows: self.view.scan(keys), volume: self.volume, unseen }
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.view.load(address, into)
    }

    fn load_cold(&self, pack: PackId, offset: u64, into: &mut [u8]) -> Result<(), ShelfError> {
        self.view.load_cold(pack, offset, into)
    }

    fn evict(&self, pack: PackId) {
        self.view.evict(pack);
    }
}

struct CheckedScan<'a, R> {
    rows: R,
    volume: VolumeId,
    /// The lost ranges if there are any, and the keys that the scan has yet to pass.
    unseen: Option<(&'a LostRanges, Range<Key>)>,
}

impl<R: Rows> Rows for CheckedScan<'_, R> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        let row = self.rows.next()?;
        let Some((lost, unseen)) = &mut self.unseen else { return Ok(row) };
        let covered = match row {
            Some((key, value)) => covered_by(key, value)?,
            None => unseen.end.clone()..unseen.end.clone(),
        };
        let skipped = std::mem::replace(&mut unseen.start, covered.end)..covered.start;
        if lost.overlaps(&skipped) { Err(Damage::Rows(self.volume)) } else { Ok(row) }
    }
}

/// The keys that a row accounts for.
pub fn covered_by(key: &[u8], value: &[u8]) -> Result<Range<Key>, Damage> {
    if !key::is_extent(key) {
        return Ok(key::only(key));
    }
    let (span, _) = Extent::parse(key, value)?;
    Ok(key::extent(key::volume_of(key)?, key::inode_of(key)?, span.start)..key.into())
}

/// Whether a row accounts for any of `keys`.
pub fn has_any(view: &impl View, keys: &Range<Key>) -> Result<bool, Damage> {
    // An extent's key may lie beyond the range.
    let mut rows = view.scan(&keys.start[..]..key::VOLUMES.end);
    while let Some((key, value)) = rows.next()? {
        let covered = covered_by(key, value)?;
        let is_absent = key::is_extent(key) && Extent::parse(key, value)?.1.is_absent();
        if covered.start >= keys.end || (covered.end > keys.start && !is_absent) {
            return Ok(covered.start < keys.end);
        }
    }
    Ok(false)
}

/// A range in which a medium could not read its rows. It lies between two readable rows, or extends
/// to an end of the key space.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The key of the row before.
    pub after: Option<Vec<u8>>,
    /// The key of the row after.
    pub before: Option<Vec<u8>>,
}

/// Records in a rebuilt medium that whatever rows lay in `gaps` are lost. Fails with
/// [`Damage::Store`] if too little is left to say what each copy holds.
pub fn record_gaps(medium: &impl Medium, gaps: &[Gap]) -> Result<(), Fault> {
    let (view, mut batch) = (medium.view(), medium.batch());
    mark_lost(&view, &mut batch, gaps, |_| {})?;
    let format: Option<u32> = view.get(key::FORMAT, |value| key::decode(value))?.transpose()?;
    let has_packs = format != Some(FORMAT) && cold::recount(&view, &mut batch)?;
    if format.is_none() {
        batch.put(key::FORMAT, &key::encode(&if has_packs { FORMAT_WITH_PACKS } else { FORMAT }));
    }
    batch.commit()
}

/// Whether [`record_spliced_gaps`] can deal with the loss of these keys: no row among them accounts for space.
pub fn is_spliceable(keys: Range<&[u8]>) -> bool {
    keys.start >= key::VOLUMES.start
        || (keys.start >= key::CHANGE_LOGS.start && keys.end <= key::CHANGE_LOGS.end)
}

/// As [`record_gaps`], if all that was lost [is spliceable](is_spliceable). It reads the extents of only
/// those volumes that have packs and have lost some.
pub fn record_spliced_gaps(medium: &impl Medium, gaps: &[Gap]) -> Result<(), Fault> {
    let (view, mut batch, mut volumes) = (medium.view(), medium.batch(), Vec::new());
    mark_lost(&view, &mut batch, gaps, |volume| volumes.push(volume))?;
    volumes.into_iter().try_for_each(|volume| cold::recount_volume(&view, &mut batch, volume))?;
    batch.commit()
}

/// Whether any row names a blob in `segment`, to which only these `owners` have written.
pub fn is_segment_named(view: &impl View, segment: u64, owners: &[Owner]) -> Result<bool, Damage> {
    let extents = owners.iter().map(|&Owner { volume, inode, offset, len }| {
        Extent::keys(volume, inode, &(offset..offset + u64::from(len)))
    });
    for keys in extents.chain([key::WITH_BLOBS.start.into()..key::VOLUMES.start.into()]) {
        let mut rows = view.scan(key::borrow(&keys));
        while let Some((key, value)) = rows.next()? {
            if blobs_of(key, value)?.iter().any(|(address, _)| address.segment == segment) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Adds the gaps to each copy's lost ranges, and tells `loses_extents` of the copies that do.
fn mark_lost(
    view: &impl View,
    batch: &mut impl Batch,
    gaps: &[Gap],
    mut loses_extents: impl FnMut(VolumeId),
) -> Result<(), Damage> {
    let covered = |key: &Vec<u8>| {
        // The medium may have left out a row of its own.
        view.get(key, |value| covered_by(key, value))?.unwrap_or_else(|| covered_by(key, &[]))
    };
    let mut unread = KeyRanges::default();
    for Gap { after, before } in gaps {
        let start = after.as_ref().map(covered).transpose()?.map_or_else(Key::new, |it| it.end);
        let end = before.as_ref().map(covered).transpose()?;
        unread.insert(start..end.map_or_else(|| [u8::MAX][..].into(), |it| it.start), ());
    }
    let is_whole = |keys: &Range<&[u8]>| !unread.overlaps(&(keys.start.into()..keys.end.into()));
    let copies =
        [key::COPIES, key::SPARE_COPIES].into_iter().find(is_whole).ok_or(Damage::Store)?;
    for (volume, mut copy) in CopyRow::read_all(view, copies)? {
        let staged_batches = key::staged_rows(volume, 0)..key::staged_rows(volume, u64::MAX);
        if copy.stored.staged == Some(Staged::Whole) && !is_whole(&key::borrow(&staged_batches)) {
            return Err(Damage::Store);
        }
        // Staged batches may be missing, and so may the records of their damaged blocks.
        copy.stored.resume = None;
        let stamp = copy.stored.digested.index;
        for table in key::tables(volume).iter().filter(|_| !is_planted(Bug::ForgetLostRows)) {
            unread.within(table).for_each(|(keys, ())| copy.lost.add(&keys, stamp));
        }
        copy.write(batch, volume);
        let [.., extents] = key::tables(volume);
        if unread.overlaps(&extents) {
            loses_extents(volume);
        }
    }
    Ok(())
}

/// The blobs that a row keeps in use, with their owners. A medium that has lost rows recomputes its
/// space accounting from these.
pub fn blobs_of(key: &[u8], value: &[u8]) -> Result<Vec<(Address, Owner)>, Damage> {
    let mut blobs = Vec::new();
    let mut add = |inode, end: u64, row: &[u8]| {
        let (volume, extent) = (key::volume_of(key)?, key::decode::<Extent<'_>>(row)?);
        let owner = Owner { volume, inode, offset: end - extent.len(), len: extent.len() as u32 };
        blobs.extend(extent.address().map(|address| (address, owner)));
        Ok::<_, Damage>(())
    };
    if key::is_extent(key) {
        add(key::inode_of(key)?, key::end_of(key)?, value)?;
    } else if key::is_staged(key) {
        for (inode, extent) in key::decode::<StagedRows>(value)?.extents() {
            add(inode, extent.span.end, &extent.row)?;
        }
    }
    Ok(blobs)
}
