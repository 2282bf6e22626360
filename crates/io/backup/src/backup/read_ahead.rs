//! Finds the data of consecutive files a page at a time.
//!
//! A snapshot's scans leave the cache of the index to the mail. So a scan for each small file would read
//! the same blocks again and again.

use std::collections::VecDeque;
use std::ops::Range;

use emberfs_store::{DataRange, View, VolumeSnapshot};
use emberfs_types::InodeId;

use super::scan::for_each_range;
use crate::Result;

/// After so many files in a row have been uploaded whole, the next probably will be too.
const STREAK_MIN: u32 = 16;

#[derive(Default)]
pub struct ReadAhead {
    streak: u32,
    /// All the data of the files that are yet to come, up to `end`.
    ranges: VecDeque<DataRange>,
    end: Option<InodeId>,
}

impl ReadAhead {
    /// Notes that the parent has some of a file.
    pub fn interrupt(&mut self) {
        self.streak = 0;
    }

    /// As [`for_each_range`]. Files must come in order.
    pub fn for_each<V: View>(
        &mut self,
        snapshot: &VolumeSnapshot<V>,
        id: InodeId,
        span: Range<u64>,
        each: impl FnMut(DataRange) -> Result<()>,
    ) -> Result<()> {
        if span.start > 0 || span.is_empty() {
            return for_each_range(snapshot, id, span, each);
        }
        self.streak = self.streak.saturating_add(1);
        if self.streak > STREAK_MIN && Some(id) >= self.end {
            let (ranges, end) = snapshot.data_from(id)?;
            (self.ranges, self.end) = (ranges.into(), Some(end));
        }
        while self.ranges.pop_front_if(|range| range.inode < id).is_some() {}
        let count = self.ranges.partition_point(|range| range.inode == id);
        if Some(id) < self.end && self.ranges.range(..count).all(|it| it.span.end <= span.end) {
            return self.ranges.drain(..count).try_for_each(each);
        }
        for_each_range(snapshot, id, span, each)
    }
}
