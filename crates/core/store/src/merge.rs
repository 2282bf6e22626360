//! Merges the rows that a file's small appends have left, so that a log is read in few rows.
//!
//! Each digest makes a row of what was appended since the last, and a row costs a reader as much as
//! some kilobytes do. So a small write that reaches the end of a [`STRIDE`] merges the small rows
//! that end in that stride. An appended byte is rewritten at most once, and large writes merge nothing.
//!
//! Only rows that hold their own bytes are merged, and the result holds its bytes too. So no blob is
//! read, stored or freed. Only rows that adjoin and pass their checksums are merged, so a hole, a lost
//! row or a damaged byte stays what it was. The result has the latest stamp of its parts, as if one
//! digest had written them all.

use std::ops::Range;

use emberfs_types::{Damage, Index, InodeId, VolumeId};

use crate::extent::{Extent, INLINE_MAX};
use crate::key::{self, Key};
use crate::{Batch, Rows, View};

/// A longer stride leaves more rows unmerged at a file's end. This one leaves the fewest in all for
/// a thousand appends of 60 bytes.
const STRIDE: u64 = 2 << 10;

/// Adds to `batch` the merges that writing these bytes calls for. The batch may change only those stored
/// extents of the file that `is_unchanged` rejects.
pub fn after_write(
    view: &impl View,
    batch: &mut impl Batch,
    (volume, inode): (VolumeId, InodeId),
    Range { start, end }: Range<u64>,
    is_unchanged: impl Fn(&Range<u64>) -> bool,
) -> Result<(), Damage> {
    if end - start > INLINE_MAX as u64 || start / STRIDE == end / STRIDE {
        return Ok(());
    }
    let key_at = |end| key::extent(volume, inode, end);
    let keys = key_at(start - start % STRIDE)..key::following(&key_at(start));
    let (mut rows, mut merged) = (view.scan(key::borrow(&keys)), Merged::default());
    while let Some((key, value)) = rows.next()? {
        let (span, extent) = Extent::parse(key, value)?;
        if extent.len() <= INLINE_MAX as u64
            && is_unchanged(&span)
            && let Some(bytes) = extent.sound_inline_bytes()
        {
            if merged.end != span.start {
                std::mem::take(&mut merged).write(batch);
            }
            merged.keys.push(key.into());
            merged.bytes.extend_from_slice(bytes);
            (merged.end, merged.stamp) = (span.end, merged.stamp.max(extent.stamp));
        }
    }
    merged.write(batch);
    Ok(())
}

/// Adjoining rows, and the extent that is to replace them.
#[derive(Default)]
struct Merged {
    keys: Vec<Key>,
    bytes: Vec<u8>,
    end: u64,
    stamp: Index,
}

impl Merged {
    fn write(self, batch: &mut impl Batch) {
        let Some((last, others @ [_, ..])) = self.keys.split_last() else { return };
        for key in others {
            batch.delete(key);
        }
        batch.put(last, &key::encode(&Extent::inline(self.stamp, &self.bytes)));
    }
}
