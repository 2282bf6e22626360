//! Takes lost rows back from the index that a rebuild has replaced, once that can be read again (R18).
//!
//! The old index is as the copy was at an earlier position. If that has reached the [stamp](crate::lost) of a
//! lost range, the old index is right about every key there that now has no row. All other rows stay as they are.

use std::collections::BTreeMap;
use std::ops::Range;

use emberfs_types::{Damage, InodeId, Position, VolumeId};

use crate::contents::Contents;
use crate::key::{self, Key};
use crate::lost::{CopyRow, covered_by};
use crate::patch::Body;
use crate::ranges::KeyRanges;
use crate::{Batch, Owner, Rows, View};

/// The bytes of files whose extents a store has lost. Only an old index may still say where those lie.
#[derive(PartialEq, Eq)]
pub struct LostContents(KeyRanges);

impl LostContents {
    /// Those of all copies.
    pub fn read(view: &impl View) -> Result<Self, Damage> {
        let copies = CopyRow::read_all(view, key::COPIES)?;
        let (lost, mut extents) =
            (copies.values().flat_map(|it| it.lost.iter()), KeyRanges::default());
        extents.extend(lost.filter(|it| key::is_extent(&it.0.start)).map(|it| (it.0.clone(), ())));
        Ok(Self(extents))
    }

    /// Whether any copy has some.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether this copy has some.
    pub fn affects(&self, volume: VolumeId) -> bool {
        let [.., extents] = key::tables(volume);
        self.0.overlaps(&extents)
    }

    /// Whether the blob that was written for this owner may hold some.
    pub fn overlaps(&self, &Owner { volume, inode, offset, len }: &Owner) -> bool {
        self.0.overlaps(&key::bytes(volume, inode, &(offset..offset + u64::from(len))))
    }
}

/// Some of a copy's lost rows, as an old index has them.
pub struct Reread {
    pub(crate) volume: VolumeId,
    position: Position,
    body: Body,
}

impl Reread {
    /// Reads from `old` what the copy lacks `now`, up to the first error. Each `turn` begins at another range,
    /// so that lasting damage hides nothing.
    pub fn read(now: &impl View, old: &impl View, volume: VolumeId, turn: usize) -> Option<Self> {
        let then = CopyRow::read(old, volume).ok().filter(|it| it.stored.is_readable())?;
        let position = then.stored.digested;
        let mut wanted = unchanged_since(&CopyRow::read(now, volume).ok()?, position);
        then.lost.iter().for_each(|(keys, _)| wanted.remove(keys));
        let mut ranges: Vec<_> = wanted.iter().map(|(keys, ())| keys).collect();
        ranges.rotate_left(turn.checked_rem(wanted.len())?);
        let body = Body::read_until_error(old, ranges);
        (!body.is_empty()).then_some(Self { volume, position, body })
    }

    /// Adds to `batch` the rows that the copy still lacks, and says whether it has lost less then.
    pub(crate) fn apply(
        self,
        view: &impl View,
        batch: &mut impl Batch,
        copy: &mut CopyRow,
    ) -> Result<bool, Damage> {
        let (usable, lost_before) = (unchanged_since(copy, self.position), copy.lost.clone());
        let mut take_missing = |part: &Range<Key>| {
            let mut missing = KeyRanges::default();
            for (keys, ()) in usable.within(part) {
                copy.lost.remove(&keys);
                missing.extend(covered(view, &keys)?.outside(keys).into_iter().map(|it| (it, ())));
            }
            Ok::<_, Damage>(missing)
        };
        for (part, rows) in self.body.rows {
            let missing = take_missing(&part)?;
            for (key, value) in rows.iter().filter(|(key, _)| missing.contains(key)) {
                batch.put(key, value);
            }
        }
        let mut files = BTreeMap::<InodeId, Contents>::new();
        for (part, runs) in self.body.extents {
            let missing = take_missing(&part)?;
            for (inode, run) in runs {
                let span = run.offset..run.offset + run.bytes.len() as u64;
                for (keys, ()) in missing.within(&key::bytes(self.volume, inode, &span)) {
                    let (start, end) = (key::end_of(&keys.start)?, key::end_of(&keys.end)?);
                    let [from, to] = [start, end].map(|it| (it - run.offset) as usize);
                    let file = files.entry(inode).or_default();
                    file.overwrite(start, run.stamp, run.bytes.slice(from..to));
                }
            }
        }
        files.iter().try_for_each(|(&inode, file)| file.apply(view, batch, self.volume, inode))?;
        Ok(copy.lost != lost_before)
    }
}

/// The lost ranges whose missing rows are as they were at `position`. None are if that is of another history.
fn unchanged_since(copy: &CopyRow, position: Position) -> KeyRanges {
    let mut ranges = KeyRanges::default();
    let is_settled = copy.stored.is_readable() && copy.stored.staged.is_none();
    if is_settled && position.is_within(copy.stored.digested, &copy.epoch_ends) {
        let unchanged = copy.lost.iter().filter(|(_, stamp)| *stamp <= position.index);
        ranges.extend(unchanged.map(|(keys, _)| (keys.clone(), ())));
    }
    ranges
}

/// The keys that rows account for, at least among `keys`.
fn covered(view: &impl View, keys: &Range<Key>) -> Result<KeyRanges, Damage> {
    // An extent's key may lie beyond the range.
    let (mut rows, mut all) = (view.scan(&keys.start[..]..key::VOLUMES.end), KeyRanges::default());
    while let Some((key, value)) = rows.next()? {
        let covered = covered_by(key, value)?;
        if covered.start >= keys.end {
            break;
        }
        all.insert(covered, ());
    }
    Ok(all)
}
