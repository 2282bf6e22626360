//! The net change to one file's contents, accumulated in memory and then applied to the stored
//! extents.
//!
//! Bytes that are overwritten or punched before the change is applied never reach the medium.
//! Stored extents are read only under the ranges that were cleared, and to merge small rows, so most
//! appends read nothing.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, Index, InodeId, VolumeId};

use crate::extent::{EXTENT_MAX, Extent};
use crate::{Batch, Rows, View, key, merge};

#[derive(Default)]
pub struct Contents {
    /// The ranges whose stored bytes must be removed, as start and end. They neither overlap nor
    /// touch.
    cleared: BTreeMap<u64, u64>,
    /// New bytes, by offset. They do not overlap each other, nor any stored byte that stays.
    spans: BTreeMap<u64, Span>,
}

struct Span {
    stamp: Index,
    bytes: Bytes,
}

impl Contents {
    /// Adds bytes to a range that holds no data.
    pub fn add(&mut self, offset: u64, stamp: Index, bytes: Bytes) {
        if !bytes.is_empty() {
            self.spans.insert(offset, Span { stamp, bytes });
        }
    }

    /// Adds bytes in place of whatever is there.
    pub fn overwrite(&mut self, offset: u64, stamp: Index, bytes: Bytes) {
        self.punch(offset..offset + bytes.len() as u64);
        self.add(offset, stamp, bytes);
    }

    /// Makes a hole.
    pub fn punch(&mut self, hole: Range<u64>) {
        if hole.is_empty() {
            return;
        }
        self.split_at(hole.start);
        self.split_at(hole.end);
        self.spans.extract_if(hole.clone(), |_, _| true).for_each(drop);

        let Range { mut start, mut end } = hole;
        while let Some((&from, &to)) = self.cleared.range(..=end).next_back()
            && to >= start
        {
            self.cleared.remove(&from);
            (start, end) = (start.min(from), end.max(to));
        }
        self.cleared.insert(start, end);
    }

    fn split_at(&mut self, offset: u64) {
        if let Some((&start, span)) = self.spans.range_mut(..offset).next_back()
            && offset - start < span.bytes.len() as u64
        {
            let (stamp, bytes) = (span.stamp, span.bytes.split_off((offset - start) as usize));
            self.spans.insert(offset, Span { stamp, bytes });
        }
    }

    /// Merges adjacent spans, and gives the result the later stamp. An export may then resend one
    /// digest's data needlessly.
    pub fn coalesce(&mut self) {
        if self.spans.len() < 2 {
            return;
        }
        let mut spans = std::mem::take(&mut self.spans).into_iter().peekable();
        while let Some((start, Span { mut stamp, bytes })) = spans.next() {
            let mut len = bytes.len();
            let mut run = vec![bytes];
            while let Some((_, next)) = spans.next_if(|(offset, next)| {
                *offset == start + len as u64 && len + next.bytes.len() <= EXTENT_MAX
            }) {
                stamp = stamp.max(next.stamp);
                len += next.bytes.len();
                run.push(next.bytes);
            }
            let bytes = if run.len() == 1 { run.remove(0) } else { run.concat().into() };
            self.spans.insert(start, Span { stamp, bytes });
        }
    }

    /// Adds the change to `batch`, which must hold no other change to this file's contents.
    pub fn apply(
        &self,
        view: &impl View,
        batch: &mut impl Batch,
        volume: VolumeId,
        inode: InodeId,
    ) -> Result<(), Damage> {
        self.cut(view, batch, volume, inode)?;
        for (&offset, Span { stamp, bytes }) in &self.spans {
            for start in (0..bytes.len()).step_by(EXTENT_MAX) {
                let end = bytes.len().min(start + EXTENT_MAX);
                Extent::put(
                    batch,
                    (volume, inode, offset + start as u64),
                    *stamp,
                    &bytes.slice(start..end),
                );
            }
        }
        Ok(())
    }

    /// Adds to `batch` a [`merge`] of the small rows before the last new bytes, if one is due. It spares
    /// the rows that [`Self::apply`] changes.
    pub fn merge_stored(
        &self,
        view: &impl View,
        batch: &mut impl Batch,
        file: (VolumeId, InodeId),
    ) -> Result<(), Damage> {
        let Some((&start, last)) = self.spans.last_key_value() else { return Ok(()) };
        let is_unchanged = |span: &Range<u64>| {
            self.cleared.range(..span.end).next_back().is_none_or(|(_, &to)| to <= span.start)
        };
        merge::after_write(view, batch, file, start..start + last.bytes.len() as u64, is_unchanged)
    }

    /// Takes the cleared ranges out of the stored extents.
    fn cut(
        &self,
        view: &impl View,
        batch: &mut impl Batch,
        volume: VolumeId,
        inode: InodeId,
    ) -> Result<(), Damage> {
        let key_at = |end| key::extent(volume, inode, end);
        // An extent may lie under several ranges. It is cut once, for all of them.
        let mut done = 0;
        for (&start, &end) in &self.cleared {
            if end <= done {
                continue;
            }
            let keys = Extent::keys(volume, inode, &(start.max(done)..end));
            let mut rows = view.scan(key::borrow(&keys));
            let mut count = 0;
            while let Some((key, value)) = rows.next()? {
                let (span, extent) = Extent::parse(key, value)?;
                if span.start >= end {
                    break;
                }
                count += 1;
                if count <= key::POINT_DELETES_MAX || span.end > end {
                    batch.delete(key);
                }
                let mut lost = span.end - span.start;
                for kept in self.outside_cleared(&span) {
                    let len = kept.end - kept.start;
                    let remains = extent.narrow(kept.start - span.start, len).trimmed();
                    batch.put(&key_at(kept.end), &key::encode(&remains));
                    lost -= len;
                }
                extent.free(batch, lost);
                done = span.end;
            }
            if count > key::POINT_DELETES_MAX {
                // Nothing that remains of an extent ends inside a cleared range.
                let inside = key::following(&key_at(start))..key::following(&key_at(end));
                batch.delete_range(key::borrow(&inside));
            }
        }
        Ok(())
    }

    /// The parts of `span` that are not cleared, last first.
    fn outside_cleared(&self, span: &Range<u64>) -> Vec<Range<u64>> {
        let mut parts = Vec::new();
        let mut end = span.end;
        let overlapping = self.cleared.range(..span.end).rev();
        for (&from, &to) in overlapping.take_while(|&(_, &to)| to > span.start) {
            if to < end {
                parts.push(to..end);
            }
            end = from;
        }
        if span.start < end {
            parts.push(span.start..end);
        }
        parts
    }
}
