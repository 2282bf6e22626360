//! `SEEK_DATA` and `SEEK_HOLE`. A hole is exactly what was never written, or has been punched.

use std::ops::Range;
use std::sync::Arc;

use emberfs_types::{DataMap, Errno, InodeId, Query, Reading, Reply, SharedArea};

use crate::contents::require_regular;
use crate::transaction::{File, Outcome, Transaction, require};
use crate::{Miss, Volume};

/// After so many reads of the shared area with no undigested change between them, the rest up to the next such
/// change is not looked at. A seek takes it for data, as POSIX allows.
const QUERIES_MAX: usize = 64;

/// What a pass through a file, in the order of its offsets, has learned from the shared area.
#[derive(Default)]
struct Pass {
    /// The latest answer: a stored hole reaches up to this range of data. Both end at `u64::MAX` if no data follows.
    stored: Range<u64>,
    queries: usize,
}

/// How far a pass goes to learn what is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Effort {
    /// It waits for no read.
    Cached,
    /// It waits for [`QUERIES_MAX`] reads between any two undigested changes.
    Whole,
}

/// Bounds on the bytes of data in a range.
#[derive(Default)]
pub(crate) struct DataCount {
    pub at_least: u64,
    pub at_most: u64,
}

impl Volume {
    /// Counts the data in a range of a file of this size, as far as so many reads reach. Returns the count, and
    /// that offset. Each read maps thousands of pieces. A call is planned afresh after each, so this visits none.
    pub(crate) fn count_mapped_data(
        &self,
        area: &impl SharedArea,
        inode: InodeId,
        Range { start: mut offset, end }: Range<u64>,
        size: u64,
        queries_max: usize,
    ) -> Result<(u64, u64), Miss> {
        let (mut stored, mut queries, mut count) = (Arc::<DataMap>::default(), 0..queries_max, 0);
        while offset < end {
            let changed =
                self.tail.file(inode).and_then(|it| it.extents.first_ending_after(offset));
            let unchanged_until = changed.as_ref().map_or(end, |(span, _)| span.start.min(end));
            let (until, data) = match changed {
                Some((span, is_data)) if span.start <= offset => {
                    let until = span.end.min(end);
                    (until, if is_data { until - offset } else { 0 })
                }
                _ if self.tail.holds_all_of(inode) => (unchanged_until, 0),
                _ if offset < stored.end => {
                    let until = unchanged_until.min(stored.end);
                    (until, stored.before(until) - stored.before(offset))
                }
                _ if queries.next().is_some() => {
                    // Otherwise each append would change the query, and the call would wait for another fetch.
                    let end = if end == size { u64::MAX } else { end };
                    let query = Query::DataMap { inode, start: offset, end };
                    let Reading::DataMap(map) = self.read(area, query)? else {
                        unreachable!("a reading is of its query's kind")
                    };
                    stored = map;
                    continue;
                }
                _ => break,
            };
            (count, offset) = (count + data, until);
        }
        Ok((count, offset))
    }
}

impl<A: SharedArea> Transaction<'_, A> {
    pub fn seek(&mut self, file: &File, mut offset: u64, hole: bool) -> Outcome<Reply> {
        require_regular(file)?;
        let (size, mut pass) = (file.inode.size, Pass::default());
        require(offset < size, Errno::ENXIO)?;
        while offset < size {
            let (is_data, end) = self.span_at(file, offset, &mut pass, Effort::Whole)?;
            if is_data.unwrap_or(true) != hole {
                return Ok(Reply::Offset(offset));
            }
            offset = end;
        }
        require(hole, Errno::ENXIO)?;
        Ok(Reply::Offset(size))
    }

    /// How many bytes of a range are data. The bounds differ if the file has very many holes
    /// there, or if the answer would take more `effort`.
    pub fn count_data(&self, file: &File, range: Range<u64>, effort: Effort) -> Outcome<DataCount> {
        let (mut offset, end) = (range.start, range.end.min(file.inode.size));
        let (mut count, mut pass) = (DataCount::default(), Pass::default());
        while offset < end {
            let (is_data, until) = self.span_at(file, offset, &mut pass, effort)?;
            let len = until.min(end) - offset;
            count.at_least += if is_data == Some(true) { len } else { 0 };
            count.at_most += if is_data == Some(false) { 0 } else { len };
            offset = until;
        }
        Ok(count)
    }

    /// As [`Self::count_data`], for a range that may be long. It waits for at most [`QUERIES_MAX`] reads in all.
    pub fn count_much_data(&self, file: &File, range: Range<u64>) -> Outcome<DataCount> {
        let (size, end) = (file.inode.size, range.end.min(file.inode.size));
        let (at_least, reached) = self.volume.count_mapped_data(
            self.area,
            file.id,
            range.start..end,
            size,
            QUERIES_MAX,
        )?;
        Ok(DataCount { at_least, at_most: at_least + end.saturating_sub(reached) })
    }

    /// Whether the byte at `offset` is data, if that is known, and up to where the same holds.
    fn span_at(
        &self,
        file: &File,
        offset: u64,
        pass: &mut Pass,
        effort: Effort,
    ) -> Outcome<(Option<bool>, u64)> {
        let tail = &self.volume.tail;
        let changed = tail.file(file.id).and_then(|it| it.extents.first_ending_after(offset));
        let unchanged_until = match changed {
            Some((span, is_data)) if span.start <= offset => {
                pass.queries = 0;
                return Ok((Some(is_data), span.end));
            }
            changed => changed.map_or(u64::MAX, |(span, _)| span.start),
        };
        if tail.holds_all_of(file.id) {
            return Ok((Some(false), unchanged_until));
        }
        if offset >= pass.stored.end {
            pass.queries += 1;
            let query = Query::NextData { inode: file.id, offset };
            match (pass.queries <= QUERIES_MAX).then(|| self.volume.read(self.area, query)) {
                Some(Ok(Reading::NextData(data))) => {
                    pass.stored = data.unwrap_or(u64::MAX..u64::MAX);
                }
                Some(Ok(_)) => unreachable!("a reading is of its query's kind"),
                Some(Err(miss)) if effort != Effort::Cached => return Err(miss.into()),
                _ => return Ok((None, unchanged_until)),
            }
        }
        let is_data = pass.stored.start <= offset;
        let end = if is_data { pass.stored.end } else { pass.stored.start };
        Ok((Some(is_data), end.min(unchanged_until)))
    }
}
