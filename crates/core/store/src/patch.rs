//! Repairs damaged blocks and lost rows from another copy (R18).
//!
//! The damaged copy [reports](report) what it lacks, as ranges of keys. Another copy
//! [reads](read_patch) the parts of those ranges that it has intact. The damaged copy
//! [applies](Body::apply) the patch once it has digested exactly as far as the source had, so the
//! rows describe the same state.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Block, Chunk, Damage, DamageReport, ExportId, InodeId, Patch, StoreEvent, VolumeId,
};
use serde::{Deserialize, Serialize};

use crate::checksum;
use crate::chunk::{Item, Run};
use crate::cold::Seeks;
use crate::contents::Contents;
use crate::extent::{EXTENT_MAX, Extent};
use crate::key::{self, Key};
use crate::lost::{CopyRow, LostRanges};
use crate::ranges::KeyRanges;
use crate::{Address, Batch, PackId, Rows, View, import};

/// The size limit of a patch. Each byte counts as one, and each row as [`ROW_COST`]. A patch is filled
/// in the order of keys, so it must hold the thousand blocks that a copy works on at a time. Otherwise
/// readers of the first files would keep those of the last waiting.
const PATCH_BUDGET: usize = 1024 * ((4 << 10) + ROW_COST);
const ROW_COST: usize = 32;

/// A report names no more files than this.
const FILES_MAX: usize = 16;

/// Each part holds everything that the source has within a range of keys.
type Parts<T> = Vec<(Range<Key>, T)>;

/// What a [`Patch`] carries.
#[derive(Default, Serialize, Deserialize)]
pub struct Body {
    pub rows: Parts<BTreeMap<Key, Vec<u8>>>,
    pub extents: Parts<Vec<(InodeId, Run)>>,
}

/// What reading a patch has met in packs.
#[derive(Default)]
struct ColdReads {
    seeks: Seeks,
    is_any_unavailable: bool,
}

/// The parts of a block that exist, and do not read correctly.
///
/// The writer's view cannot read packs, so it takes a suspect part of one for damaged. The patch then
/// puts that part in a segment, which does no harm if it was sound.
pub fn damaged_parts(
    view: &impl View,
    volume: VolumeId,
    block: &Block,
) -> Result<Vec<Block>, Damage> {
    let mut parts = Vec::new();
    each_extent(view, &keys_of(volume, block), |inode, offset, extent| {
        match extent.runs(view, offset) {
            Some(runs) => {
                parts
                    .extend(runs.iter().filter(|run| run.is_damaged()).map(|run| run.block(inode)));
            }
            None if extent.is_absent() => {}
            None => parts.push(Block { inode, start: offset, end: offset + extent.len() }),
        }
        true
    })?;
    Ok(parts)
}

/// The first pack that holds part of a block, if any does.
pub fn first_pack(
    view: &impl View,
    volume: VolumeId,
    block: &Block,
) -> Result<Option<PackId>, Damage> {
    let mut pack = None;
    each_extent(view, &keys_of(volume, block), |_, _, extent| {
        pack = extent.address().and_then(Address::pack);
        pack.is_none()
    })?;
    Ok(pack)
}

/// Reports what a copy lacks: these damaged blocks, and its lost rows.
pub fn report(
    view: &impl View,
    volume: VolumeId,
    blocks: BTreeSet<Block>,
) -> Result<DamageReport, Damage> {
    let CopyRow { stored, lost, .. } = CopyRow::read(view, volume)?;
    let mut wanted = KeyRanges::default();
    wanted.extend(lost.iter().map(|(keys, _)| (keys.clone(), ())));
    wanted.extend(blocks.iter().map(|block| (keys_of(volume, block), ())));
    let mut files = BTreeSet::new();
    for (keys, ()) in wanted.iter().filter(|(keys, ())| !key::is_meta(&keys.start)) {
        let inodes = key::inode_of(&keys.start)?.0..=key::inode_of(&keys.end)?.0;
        files.extend(inodes.take(FILES_MAX).map(InodeId));
    }
    Ok(DamageReport {
        blocks: blocks.into_iter().collect(),
        has_lost_rows: stored.has_lost_rows,
        files: files.into_iter().take(FILES_MAX).collect(),
        request: key::encode(&wanted).into(),
    })
}

/// Does a [`StoreJob::ReadPatch`](emberfs_types::StoreJob::ReadPatch), and also reports the damage
/// that it meets.
pub fn read_patch(
    snapshot: &impl View,
    volume: VolumeId,
    id: ExportId,
    request: &[u8],
) -> Vec<StoreEvent> {
    let mut damage = Vec::new();
    let patch = try_read_patch(snapshot, volume, request, &mut damage).unwrap_or_else(|error| {
        damage.push(error);
        None
    });
    damage
        .into_iter()
        .map(StoreEvent::Damaged)
        .chain([StoreEvent::PatchRead(volume, id, patch)])
        .collect()
}

fn try_read_patch(
    snapshot: &impl View,
    volume: VolumeId,
    request: &[u8],
    damage: &mut Vec<Damage>,
) -> Result<Option<Patch>, Damage> {
    let CopyRow { stored, lost, .. } = CopyRow::read(snapshot, volume)?;
    let Some(mut wanted) = key::decode::<KeyRanges>(request).ok().filter(|_| stored.is_readable())
    else {
        return Ok(None);
    };
    lost.iter().for_each(|(keys, _)| wanted.remove(keys));
    let (mut body, mut cold) = (Body::default(), ColdReads::default());
    body.add(snapshot, wanted.iter().map(|(keys, ())| keys), &mut cold, damage)?;
    body.extents.retain(|(keys, _)| !keys.is_empty());
    let is_empty = body.is_empty();
    // An empty patch says that this copy lacks the bytes, after which it may be erased.
    if is_empty && cold.is_any_unavailable {
        return Ok(None);
    }
    Ok(Some(Patch {
        snapshot: stored.digested,
        body: if is_empty { Bytes::new() } else { body.seal() },
    }))
}

impl Body {
    /// The sound parts of `ranges`, up to the first row that cannot be read.
    pub fn read_until_error(view: &impl View, ranges: Vec<&Range<Key>>) -> Self {
        let mut body = Self::default();
        _ = body.add(view, ranges, &mut ColdReads::default(), &mut Vec::new());
        body
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.extents.iter().all(|(keys, _)| keys.is_empty())
    }

    fn add<'a>(
        &mut self,
        view: &impl View,
        ranges: impl IntoIterator<Item = &'a Range<Key>>,
        cold: &mut ColdReads,
        damage: &mut Vec<Damage>,
    ) -> Result<(), Damage> {
        let mut budget = PATCH_BUDGET;
        for keys in ranges {
            if budget == 0 {
                break;
            } else if key::is_extent(&keys.start) {
                self.add_extents(view, keys, &mut budget, cold, damage)?;
            } else {
                self.add_rows(view, keys, &mut budget)?;
            }
        }
        Ok(())
    }

    fn add_rows(
        &mut self,
        view: &impl View,
        keys: &Range<Key>,
        budget: &mut usize,
    ) -> Result<(), Damage> {
        let (mut scan, mut rows, mut end) =
            (view.scan(key::borrow(keys)), BTreeMap::new(), keys.end.clone());
        while let Some((key, value)) = scan.next()? {
            if *budget == 0 {
                end = key.into();
                break;
            }
            *budget = budget.saturating_sub(ROW_COST + key.len() + value.len());
            rows.insert(key.into(), value.to_vec());
        }
        self.rows.push((keys.start.clone()..end, rows));
        Ok(())
    }

    /// Adds the sound bytes within `keys`. Damaged, absent or unavailable ones end one part, and the next begins
    /// after them.
    fn add_extents(
        &mut self,
        view: &impl View,
        keys: &Range<Key>,
        budget: &mut usize,
        cold: &mut ColdReads,
        damage: &mut Vec<Damage>,
    ) -> Result<(), Damage> {
        let volume = key::volume_of(&keys.start)?;
        let (mut part, mut runs) = (keys.clone(), Vec::new());
        each_extent(view, keys, |inode, offset, extent| {
            if *budget == 0 {
                part.end = key::extent(volume, inode, offset);
                return false;
            }
            let mut leave_out = |block: Block, runs: &mut Vec<_>| {
                let Range { start, end } = keys_of(volume, &block);
                let before = std::mem::replace(&mut part.start, end)..start;
                self.extents.push((before, std::mem::take(runs)));
            };
            let Some(found) = extent.runs(view, offset) else {
                cold.is_any_unavailable |= !extent.is_absent();
                leave_out(Block { inode, start: offset, end: offset + extent.len() }, &mut runs);
                return true;
            };
            extent.cold_read().inspect(|&read| cold.seeks.note(read));
            for run in found {
                if run.is_damaged() {
                    damage.push(Damage::Block(volume, run.block(inode)));
                    leave_out(run.block(inode), &mut runs);
                } else {
                    let cost = if cold.seeks.fill_a_message() { *budget } else { run.bytes.len() };
                    *budget = budget.saturating_sub(ROW_COST + cost);
                    runs.push((inode, run));
                }
            }
            true
        })?;
        self.extents.push((part, runs));
        Ok(())
    }

    /// Encodes the patch with a checksum, which protects it from end to end.
    fn seal(&self) -> Bytes {
        checksum::prepend(&key::encode(self)).into()
    }

    pub fn open(sealed: &[u8]) -> Option<Self> {
        key::decode(checksum::verify(sealed)?).ok()
    }

    /// Adds the repair to `batch`, and takes what it covers out of `lost`.
    pub fn apply(
        self,
        view: &impl View,
        batch: &mut impl Batch,
        volume: VolumeId,
        lost: &mut LostRanges,
    ) -> Result<(), Damage> {
        for (keys, rows) in self.rows {
            lost.remove(&keys);
            import::replace(view, batch, &keys, &rows, &KeyRanges::default())?;
        }
        let mut files = BTreeMap::<InodeId, Contents>::new();
        for (keys, runs) in self.extents {
            lost.remove(&keys);
            each_extent(view, &keys, |inode, offset, extent| {
                files.entry(inode).or_default().punch(offset..offset + extent.len());
                true
            })?;
            for (inode, run) in runs {
                files.entry(inode).or_default().overwrite(run.offset, run.stamp, run.bytes);
            }
        }
        files.iter().try_for_each(|(&inode, contents)| contents.apply(view, batch, volume, inode))
    }
}

/// The importer's own sound bytes under the damaged runs of a chunk, by file and offset. The writer cannot
/// read packs, so these are read for it beforehand.
#[derive(Default)]
pub struct OwnBytes(BTreeMap<(InodeId, u64), Bytes>);

impl OwnBytes {
    /// The first pack that has any. If there is none, the writer needs no help.
    pub fn first_pack(view: &impl View, chunk: &Chunk) -> Option<PackId> {
        damaged_blocks(chunk).find_map(|(volume, block)| first_pack(view, volume, block).ok()?)
    }

    /// Reads those that can be reached. It leaves damage to the index for the import to meet.
    pub fn read(snapshot: &impl View, chunk: &Chunk) -> Self {
        let mut own = BTreeMap::new();
        for (volume, block) in damaged_blocks(chunk) {
            _ = each_extent(snapshot, &keys_of(volume, block), |inode, offset, extent| {
                let runs = extent.runs(snapshot, offset).into_iter().flatten();
                own.extend(
                    runs.filter(|it| !it.is_damaged()).map(|it| ((inode, it.offset), it.bytes)),
                );
                true
            });
        }
        Self(own)
    }

    fn lay_over(&self, &Block { inode, start, end }: &Block, bytes: &mut [u8]) {
        for (&(_, offset), own) in self.0.range((inode, start)..(inode, end)) {
            let len = own.len().min((end - offset) as usize);
            bytes[(offset - start) as usize..][..len].copy_from_slice(&own[..len]);
        }
    }
}

fn damaged_blocks(chunk: &Chunk) -> impl Iterator<Item = (VolumeId, &Block)> {
    chunk.damaged.iter().filter_map(|damage| match damage {
        Damage::Block(volume, block) => Some((*volume, block)),
        _ => None,
    })
}

/// Lays the importer's own bytes over each damaged run of a chunk, and keeps the result if it passes
/// the checksum that the run has failed. A source sends unchanged bytes if its digest merged them
/// with later ones, so the importer may have all of a run, or only the part before an append.
pub fn mend(
    view: &impl View,
    read: &OwnBytes,
    volume: VolumeId,
    items: &mut [Item<Run>],
) -> Result<(), Damage> {
    for item in items {
        let Item::File { id, extents, .. } = item else { continue };
        for run in extents.iter_mut().filter(|run| run.is_damaged()) {
            let mut own = run.bytes.to_vec();
            read.lay_over(&run.block(*id), &mut own);
            each_extent(view, &keys_of(volume, &run.block(*id)), |_, offset, extent| {
                let part = &mut own[(offset - run.offset) as usize..][..extent.len() as usize];
                extent.copy_to(view, part).is_none_or(|damaged| damaged.is_empty())
            })?;
            if run.failed_checksum == Some(checksum::of(&own)) {
                (run.bytes, run.failed_checksum) = (own.into(), None);
            }
        }
    }
    Ok(())
}

fn keys_of(volume: VolumeId, &Block { inode, start, end }: &Block) -> Range<Key> {
    key::bytes(volume, inode, &(start..end))
}

/// Calls `visit` with the file, offset and extent of each extent in `keys`, trimmed to that range,
/// until it returns false.
pub fn each_extent(
    view: &impl View,
    keys: &Range<Key>,
    mut visit: impl FnMut(InodeId, u64, Extent<'_>) -> bool,
) -> Result<(), Damage> {
    let place = |key: &[u8]| Ok::<_, Damage>((key::inode_of(key)?, key::end_of(key)?));
    let (volume, first, last) =
        (key::volume_of(&keys.start)?, place(&keys.start)?, place(&keys.end)?);
    let beyond = key::extent(volume, last.0, last.1.saturating_add(EXTENT_MAX as u64));
    let scanned = key::following(&keys.start)..key::following(&beyond);
    let mut rows = view.scan(key::borrow(&scanned));
    while let Some((key, value)) = rows.next()? {
        let (inode, (span, extent)) = (key::inode_of(key)?, Extent::parse(key, value)?);
        let (start, end) = ((inode, span.start).max(first), (inode, span.end).min(last));
        if start >= end
            || !visit(inode, start.1, extent.narrow(start.1 - span.start, end.1 - start.1))
        {
            break;
        }
    }
    Ok(())
}
