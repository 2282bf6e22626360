//! `SEEK_DATA` and `SEEK_HOLE`. A hole is exactly what was never written, or has been punched.

use std::ops::Range;

use emberfs_types::{Errno, Query, Reading, Reply, SharedArea};

use crate::contents::require_regular;
use crate::transaction::{File, Outcome, Transaction, require};

/// After so many reads of the shared area, the rest of the file counts as data, as POSIX allows.
const QUERIES_MAX: usize = 64;

impl<A: SharedArea> Transaction<'_, A> {
    pub fn seek(&mut self, file: &File, mut offset: u64, hole: bool) -> Outcome<Reply> {
        require_regular(file)?;
        let (size, tail) = (file.inode.size, &self.volume.tail);
        require(offset < size, Errno::ENXIO)?;
        let mut queries = 0;
        while offset < size {
            let changed = tail.file(file.id).and_then(|it| it.extents.first_ending_after(offset));
            let (is_data, end) = match changed {
                Some((span, is_data)) if span.start <= offset => (is_data, span.end),
                _ => {
                    let unchanged_until = changed.map_or(size, |(span, _)| span.start);
                    let (is_data, end) = match self.stored_data(file, offset, &mut queries)? {
                        Some(data) if data.start <= offset => (true, data.end),
                        data => (false, data.map_or(size, |data| data.start)),
                    };
                    (is_data, end.min(unchanged_until))
                }
            };
            if is_data != hole {
                return Ok(Reply::Offset(offset));
            }
            offset = end;
        }
        require(hole, Errno::ENXIO)?;
        Ok(Reply::Offset(size))
    }

    /// How many bytes of a range are known to be data. That is too few if the file has very many
    /// holes there, or if the shared area would have to be waited for and `may_wait` is false.
    pub fn count_data(&self, file: &File, range: Range<u64>, may_wait: bool) -> Outcome<u64> {
        let (mut offset, end) = (range.start, range.end.min(file.inode.size));
        let (tail, mut data, mut queries) = (self.volume.tail.file(file.id), 0, 0);
        while offset < end {
            let changed = tail.and_then(|it| it.extents.first_ending_after(offset));
            let (is_data, until) = match changed {
                Some((span, is_data)) if span.start <= offset => (is_data, span.end),
                _ => {
                    let unchanged_until = changed.map_or(end, |(span, _)| span.start);
                    let stored = match self.stored_data(file, offset, &mut queries) {
                        Ok(stored) if queries <= QUERIES_MAX => stored,
                        Err(miss) if may_wait => return Err(miss),
                        _ => None,
                    };
                    let (is_data, until) = match stored {
                        Some(data) if data.start <= offset => (true, data.end),
                        data => (false, data.map_or(end, |data| data.start)),
                    };
                    (is_data, until.min(unchanged_until))
                }
            };
            data += if is_data { until.min(end) - offset } else { 0 };
            offset = until;
        }
        Ok(data)
    }

    fn stored_data(
        &self,
        file: &File,
        offset: u64,
        queries: &mut usize,
    ) -> Outcome<Option<Range<u64>>> {
        if self.volume.tail.holds_all_of(file.id) {
            return Ok(None);
        }
        *queries += 1;
        if *queries > QUERIES_MAX {
            return Ok(Some(offset..u64::MAX));
        }
        let query = Query::NextData { inode: file.id, offset };
        let Reading::NextData(data) = self.volume.read(self.area, query)? else { unreachable!() };
        Ok(data)
    }
}
