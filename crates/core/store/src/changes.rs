//! The change log: which keys were changed by the latest records, and by those that another copy has yet
//! to receive. An export [finds](crate::changed) in it what to send, so that it need not visit every file.
//!
//! A copy that is behind may also hold the last sound version of what this one has lost (R18). It may keep
//! that version only if no later record has changed it. Stamps are too coarse to show that: a lost range
//! has the index of the loss, and an extent has that of the last write which a digest merged into it.
//! The change log has the exact keys and indexes.
//!
//! Each digest adds one row, which says what records it covers. Only an unbroken series of rows is
//! used, so a row that was lost, trimmed or never written costs time or precision and nothing else.
//!
//! The oldest rows of a long log are folded into one *summary*, which names a bounded number of spans that
//! hold all their keys.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use emberfs_types::{Change, Damage, Index, InodeId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::key::{self, Key};
use crate::lost::LostRanges;
use crate::ranges::KeyRanges;
use crate::{Batch, Rows, View};

/// Lost ranges are not split into more parts than this, since a chunk may have to name them all.
const PARTS_MAX: usize = 4096;

/// Trimming reads no more than this of the rows that it removes.
const TRIM_BYTES_MAX: usize = 4 << 20;

/// The most spans in a summary.
const SPANS_MAX: usize = PARTS_MAX / 4;

/// What a change is made to.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Target {
    Row(Key),
    Bytes(InodeId, u64, u64),
    File(InodeId),
    /// Any of these keys, at the change's index or before.
    Span(Key, Key),
}

impl Target {
    fn keys(&self, volume: VolumeId) -> Vec<Range<Key>> {
        match *self {
            Self::Row(ref key) => vec![key::only(key)],
            Self::Bytes(inode, start, end) => vec![key::bytes(volume, inode, &(start..end))],
            Self::File(inode) => key::files(volume, &(inode..inode.next())).into(),
            Self::Span(ref start, ref end) => vec![start.clone()..end.clone()],
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Logged {
    pub index: Index,
    pub target: Target,
    is_removal: bool,
}

/// A row of the log. Its key has the index of the last record that it covers.
#[derive(Serialize, Deserialize)]
pub struct Row {
    /// It covers the records after this one.
    pub after: Index,
    /// The last change to each target, oldest first.
    pub changes: Vec<Logged>,
}

/// Collects one digest's row.
pub struct Recorder {
    after: Index,
    count: usize,
    /// The last change to each target: its place among the changes, its record, and whether it removes.
    changes: BTreeMap<Target, (usize, Index, bool)>,
}

impl Recorder {
    /// Starts a row for the records after `after`.
    pub const fn new(after: Index) -> Self {
        Self { after, count: 0, changes: BTreeMap::new() }
    }

    /// Notes a change by the record at `index`, which has `len` bytes of data.
    pub fn note(&mut self, volume: VolumeId, index: Index, change: &Change, len: usize) {
        if index <= self.after {
            return;
        }
        let entry = |dir, name| Target::Row(key::entry(volume, dir, name));
        let (target, is_removal) = match *change {
            Change::PutInode(id, _) => (Target::Row(key::inode(volume, id)), false),
            Change::RemoveInode { inode, .. } => (Target::File(inode), true),
            Change::PutEntry { dir, ref name, .. } => (entry(dir, name), false),
            Change::RemoveEntry { dir, ref name } => (entry(dir, name), true),
            Change::Write { inode, offset, .. } => {
                (Target::Bytes(inode, offset, offset + len as u64), false)
            }
            Change::Punch { inode, start, end } => (Target::Bytes(inode, start, end), true),
            Change::PutMeta(meta, _) => (Target::Row(key::meta(volume, meta)), false),
            Change::RemoveMeta(meta) => (Target::Row(key::meta(volume, meta)), true),
            Change::Fragmented(_) => return,
        };
        self.count += 1;
        self.changes.insert(target, (self.count, index, is_removal));
    }

    /// Adds the row to `batch`, if it covers any record up to `through`.
    pub fn write(self, batch: &mut impl Batch, volume: VolumeId, through: Index) {
        if through > self.after {
            let mut changes = Vec::from_iter(self.changes);
            changes.sort_unstable_by_key(|&(_, (place, ..))| place);
            let logged = |(target, (_, index, is_removal))| Logged { index, target, is_removal };
            let row = Row { after: self.after, changes: changes.into_iter().map(logged).collect() };
            batch.put(&key::changes(volume, through), &key::encode(&row));
        }
    }
}

/// Removes the rows that end after `after`, and no later than `through`.
pub fn trim(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    after: Index,
    through: Index,
) -> Result<(), Damage> {
    if after >= through {
        return Ok(());
    }
    let keys = rows(volume, after, through);
    let (mut rows, mut bytes) = (view.scan(key::borrow(&keys)), 0);
    while let Some((key, value)) = rows.next()? {
        bytes += value.len().max(TRIM_BYTES_MAX / key::POINT_DELETES_MAX);
        if bytes > TRIM_BYTES_MAX {
            batch.delete_range(key..&keys.end);
            break;
        }
        batch.delete(key);
    }
    Ok(())
}

/// Replaces the rows that end after `after`, and no later than `through`, by a summary of their last
/// unbroken series.
pub fn summarize(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    after: Index,
    through: Index,
) -> Result<(), Damage> {
    if after >= through {
        return Ok(());
    }
    let keys = rows(volume, after, through);
    let (mut rows, mut covered) = (view.scan(key::borrow(&keys)), None::<Range<Index>>);
    let mut spans = Vec::new();
    while let Some((key, value)) = rows.next()? {
        let row: Row = key::decode(value)?;
        let start = covered.filter(|it| row.after <= it.end).map(|it| it.start);
        if start.is_none() {
            spans.clear();
        }
        covered = Some(start.unwrap_or(row.after)..Index(key::number_of(key)?));
        spans.extend(row.changes.iter().flat_map(|it| it.target.keys(volume)));
        // This bounds the memory, whatever the rows hold.
        if spans.len() > SPANS_MAX << 8 {
            spans = cover(spans);
        }
    }
    let Some(Range { start, end: index }) = covered else { return Ok(()) };
    trim(view, batch, volume, after, Index(index.0 - 1))?;
    let logged = |it: Range<Key>| Logged {
        index,
        target: Target::Span(it.start, it.end),
        is_removal: false,
    };
    let row = Row { after: start, changes: cover(spans).into_iter().map(logged).collect() };
    batch.put(&key::changes(volume, index), &key::encode(&row));
    Ok(())
}

/// At most [`SPANS_MAX`] disjoint ranges that hold all of these. It leaves the widest gaps open, and among
/// equals the first, for the reason that [`densest`] gives.
fn cover(mut ranges: Vec<Range<Key>>) -> Vec<Range<Key>> {
    ranges.retain(|it| !it.is_empty());
    let ranges = key::coalesce(ranges);
    let shared = |at: usize| common_prefix(&ranges[at - 1].end, &ranges[at].start);
    let mut starts: Vec<_> = (1..ranges.len()).map(|at| (shared(at), at)).collect();
    starts.sort_unstable();
    let starts: BTreeSet<_> = starts.into_iter().take(SPANS_MAX - 1).map(|it| it.1).collect();
    let mut spans = Vec::<Range<Key>>::new();
    for (at, keys) in ranges.into_iter().enumerate() {
        match spans.last_mut() {
            Some(last) if !starts.contains(&at) => last.end = keys.end,
            _ => spans.push(keys),
        }
    }
    spans
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    a.iter().zip(b).take_while(|(a, b)| a == b).count()
}

/// The keys of the rows that end after `after`, and no later than `through`.
pub fn rows(volume: VolumeId, after: Index, through: Index) -> Range<Key> {
    let beyond = |index| key::following(&key::changes(volume, index));
    beyond(after)..beyond(through)
}

/// Shows `visit` the changes after `since`, oldest first, for as long as the log is unbroken. Returns
/// the last record that this has covered.
fn replay(
    view: &impl View,
    volume: VolumeId,
    since: Index,
    mut visit: impl FnMut(Logged),
) -> Result<Index, Damage> {
    let keys = rows(volume, since, Index(u64::MAX));
    let (mut rows, mut reached) = (view.scan(key::borrow(&keys)), since);
    while let Some((key, value)) = rows.next()? {
        let Row { after, changes } = key::decode(value)?;
        if after > reached {
            break;
        }
        changes.into_iter().filter(|change| change.index > since).for_each(&mut visit);
        reached = Index(key::number_of(key)?);
    }
    Ok(reached)
}

/// What the log says of a copy's lost ranges.
pub struct Refined {
    /// The ranges, with stamps that are as exact as the log allows, and without the keys that were removed.
    pub lost: LostRanges,
    /// The parts that it does not show to have been written.
    pub doubtful: KeyRanges,
}

impl Refined {
    fn unaided(lost: &LostRanges) -> Self {
        let mut doubtful = KeyRanges::default();
        doubtful.extend(lost.iter().map(|(keys, _)| (keys.clone(), ())));
        Self { lost: lost.clone(), doubtful }
    }
}

/// Refines the `lost` ranges for a copy that has digested up to `since`.
pub fn refine(
    view: &impl View,
    volume: VolumeId,
    lost: &LostRanges,
    since: Index,
) -> Result<Refined, Damage> {
    let mut exact = LostRanges::default();
    exact.extend(lost.iter().filter(|it| it.1 > since).map(|(keys, _)| (keys.clone(), since)));
    if exact.is_empty() {
        return Ok(Refined::unaided(lost));
    }
    // The keys that keep their stamps from `lost`, because changes have split them into too many parts.
    let mut coarse = KeyRanges::default();
    let mut is_too_fine = false;
    let mut doubtful = KeyRanges::default();
    let reached = replay(view, volume, since, |Logged { index, target, is_removal }| {
        for keys in target.keys(volume).iter().filter(|_| !is_too_fine) {
            for (part, stamp) in lost.within(keys).filter(|&(_, stamp)| stamp > since) {
                if matches!(target, Target::Span(..)) {
                    doubtful.insert(part.clone(), ());
                    exact.insert(part, index.min(stamp));
                } else if is_removal || index > stamp {
                    // What was written after the loss is stored.
                    exact.remove(&part);
                } else {
                    exact.insert(part, index);
                }
            }
        }
        if !is_too_fine && exact.len() + coarse.len() > PARTS_MAX {
            match densest(&exact) {
                Some(keys) => {
                    exact.remove(&keys);
                    coarse.insert(keys, ());
                }
                None => is_too_fine = true,
            }
        }
    })?;
    if is_too_fine {
        return Ok(Refined::unaided(lost));
    }
    for (keys, ()) in coarse.iter() {
        exact.remove(keys);
        exact.extend(lost.within(keys));
        doubtful.extend(lost.within(keys).map(|(keys, _)| (keys, ())));
    }
    let is_unlogged = |it: &&(Range<Key>, Index)| it.1 <= since || it.1 > reached;
    exact.extend(lost.iter().filter(is_unlogged).cloned());
    doubtful.extend(exact.iter().filter(is_unlogged).map(|(keys, _)| (keys.clone(), ())));
    Ok(Refined { lost: exact, doubtful })
}

/// The keys that span a quarter of the allowed number of parts, where those lie closest together. Among
/// equals that is the last span, since new files have high numbers and an importer has none of them.
fn densest(parts: &LostRanges) -> Option<Range<Key>> {
    let ends = parts.iter().skip(PARTS_MAX / 4 - 1).map(|it| &it.0.end);
    let spans = parts.iter().map(|it| &it.0.start).zip(ends);
    let (start, end) = spans.max_by_key(|(start, end)| common_prefix(start, end))?;
    Some(start.clone()..end.clone())
}

/// The bytes that were written after some index.
pub struct Writes {
    /// The log is unbroken up to this record.
    reached: Index,
    by_file: BTreeMap<InodeId, Vec<Range<u64>>>,
    /// The keys of the bytes that a summary shows may have been written.
    spans: KeyRanges,
    volume: VolumeId,
}

impl Writes {
    pub fn read(view: &impl View, volume: VolumeId, since: Index) -> Result<Self, Damage> {
        let mut by_file = BTreeMap::<_, Vec<_>>::new();
        let mut spans = KeyRanges::default();
        let reached = replay(view, volume, since, |change| match change.target {
            Target::Bytes(inode, start, end) => by_file.entry(inode).or_default().push(start..end),
            Target::Span(start, end) => spans.insert(start..end, ()),
            Target::Row(_) | Target::File(_) => {}
        })?;
        Ok(Self { reached, by_file, spans, volume })
    }

    /// The parts of these stored `bytes`, which have this `stamp`, that are known to be older.
    pub fn older_parts(&self, inode: InodeId, bytes: Range<u64>, stamp: Index) -> Vec<Range<u64>> {
        let keys = key::bytes(self.volume, inode, &bytes);
        let offsets =
            |it: Range<Key>| Some(key::end_of(&it.start).ok()?..key::end_of(&it.end).ok()?);
        let unwritten = self.spans.outside(keys).into_iter().filter_map(offsets);
        let parts = unwritten.filter(|_| stamp <= self.reached);
        parts.flat_map(|part| self.unlogged_parts(inode, &part)).collect()
    }

    /// The parts of `bytes` that are not known to have been written.
    pub fn unlogged_parts(&self, inode: InodeId, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let mut parts = vec![bytes.clone()];
        let writes = self.by_file.get(&inode).into_iter().flatten();
        for write in writes.filter(|it| it.start < bytes.end && bytes.start < it.end) {
            let around = |it: Range<u64>| {
                [it.start..it.end.min(write.start), it.start.max(write.end)..it.end]
            };
            parts = parts.into_iter().flat_map(around).filter(|it| !it.is_empty()).collect();
        }
        parts
    }
}
