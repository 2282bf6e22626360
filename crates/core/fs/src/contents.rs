//! Calls about a file's bytes.
//!
//! Everything beyond a file's end is a hole, so growing it stores nothing. [`Inode::stored`] may
//! count too much but never too little: archivers skip a file that claims to be all holes. A call
//! that overwrites or punches a file with holes counts the data that it replaces. It waits for the disk
//! to do so only where a quota depends on it.
//!
//! [`Inode::stored`]: emberfs_types::Inode::stored

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Change, Errno, IO_MAX, Index, Kind, MetaKey, Query, Reading, Reply, SharedArea, Write,
};

use crate::fetches::Miss;
use crate::seek::Effort;
use crate::transaction::{File, Outcome, Stop, Transaction, require};
use crate::{FILE_MAX, access};

pub(crate) fn require_regular(file: &File) -> Result<(), Errno> {
    require(!file.is_directory(), Errno::EISDIR)?;
    require(file.inode.kind == Kind::File, Errno::EINVAL)
}

fn end_of(offset: u64, len: u64) -> Result<u64, Errno> {
    offset.checked_add(len).filter(|&end| end <= FILE_MAX).ok_or(Errno::EFBIG)
}

impl<A: SharedArea> Transaction<'_, A> {
    pub fn read(&mut self, file: &File, offset: u64, len: u32) -> Outcome<Reply> {
        if file.inode.kind != Kind::Symlink {
            require_regular(file)?;
        }
        require(len as usize <= IO_MAX, Errno::EINVAL)?;
        // A read of data waits for its commit, even if the data is the reader's own. A read at the
        // end of the file reveals only the size, so it waits like `fstat`.
        if offset == 0 || offset < file.inode.size {
            self.commit_dependency = self.volume.last_change(file.id);
        }
        self.bytes(file, offset, len).map(Reply::Data)
    }

    pub fn bytes(&self, file: &File, offset: u64, asked: u32) -> Outcome<Bytes> {
        let range = &(offset..offset.saturating_add(asked.into()).min(file.inode.size));
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let tail = &self.volume.tail;
        let extents = tail.file(file.id).map(|changed| &changed.extents);
        if let Some(shared) = extents.and_then(|extents| extents.share(range)) {
            return Ok(shared);
        }
        let len = (range.end - range.start) as usize;
        let mut buffer = self.volume.cache.bytes(file.id, range).unwrap_or_default();
        let rest = &(offset + buffer.len() as u64..range.end);
        let is_known = rest.is_empty()
            || tail.holds_all_of(file.id)
            || extents.is_some_and(|extents| extents.cover(rest));
        if !is_known {
            // The length is not clipped to the file's size. Otherwise each append would change the
            // query, and the call would wait for another fetch.
            let query = Query::Bytes { inode: file.id, offset, len: asked };
            let Reading::Bytes(stored) = self.volume.read(self.area, query)? else {
                unreachable!()
            };
            buffer = stored.into();
            buffer.resize(len, 0);
            self.volume.cache.put_bytes(file.id, offset, &buffer);
        }
        buffer.resize(len, 0);
        if let Some(extents) = extents {
            extents.overlay(range, &mut buffer);
        }
        Ok(buffer.into())
    }

    pub fn write(&mut self, file: &File, write: &Write) -> Outcome<Reply> {
        require_regular(file)?;
        require(write.data.len() <= IO_MAX, Errno::EINVAL)?;
        let (offset, len) = (write.offset.unwrap_or(file.inode.size), write.data.len() as u64);
        let end = end_of(offset, len)?;
        if len > 0 {
            // Even an overwrite needs room, until the store has dropped what it replaces.
            self.require_space()?;
            let is_at_quota = self.volume.space.bytes_left().is_some_and(|left| left < len);
            let replaced = self.replaced_data(file, offset..end, is_at_quota)?;
            self.store(file, offset, write.data.clone());
            self.limit_stored(file, file.inode.stored + len - replaced);
            self.drop_setid(file, write.drop_setid);
        }
        // A write has no commit dependency. If an earlier record is lost, this write is lost too,
        // and its author is fenced.
        self.commit_dependency = Index(0);
        Ok(Reply::Written { end })
    }

    pub fn store(&mut self, file: &File, offset: u64, data: Bytes) {
        let inode = self.modify(file);
        inode.size = inode.size.max(offset + data.len() as u64);
        inode.stored = inode.size.min(inode.stored + data.len() as u64);
        self.push(Change::Write { inode: file.id, offset, fresh: offset >= file.inode.size });
        self.edit.data = data;
    }

    /// A lower bound on the data in a range, for a file that has holes. Any other file needs none.
    fn replaced_data(&self, file: &File, range: Range<u64>, may_wait: bool) -> Outcome<u64> {
        let effort = if may_wait { Effort::Whole } else { Effort::Cached };
        Ok(if has_holes(file) { self.count_data(file, range, effort)?.at_least } else { 0 })
    }

    /// An upper bound on the data that is left without a range. Only a quota is worth a wait for
    /// the disk, and a removal must work even where the file's rows are lost. If a quota's
    /// count is inexact, the file is [counted again](crate::recount).
    fn data_without(&mut self, file: &File, range: Range<u64>) -> Outcome<u64> {
        let (stored, has_quota) = (file.inode.stored, self.volume.space.bytes_left().is_some());
        if range.start == 0 && range.end >= file.inode.size {
            return Ok(0);
        } else if !has_holes(file) {
            return Ok(stored);
        }
        let count = |range: Range<u64>| match has_quota
            .then(|| self.count_much_data(file, range.clone()))
        {
            None | Some(Err(Stop::Missed(Miss::Damaged(_)))) => {
                self.count_data(file, range, Effort::Cached)
            }
            Some(counted) => counted,
        };
        let removed = count(range.clone())?;
        let left = stored.saturating_sub(removed.at_least);
        // `stored` may be too high, so what is left is counted too if it is the shorter part.
        let is_most =
            range.end.min(file.inode.size).saturating_sub(range.start) > file.inode.size / 2;
        if removed.at_least == removed.at_most && !is_most {
            return Ok(left);
        }
        let kept = [count(0..range.start)?, count(range.end..file.inode.size)?];
        let is_exact = kept.iter().all(|it| it.at_least == it.at_most);
        let may_recount = self.volume.recounts.can_add(file.id);
        if has_quota && !is_exact && may_recount {
            self.push(Change::put_meta(MetaKey::Recount(file.id), &()));
        }
        Ok(left.min(kept[0].at_most + kept[1].at_most))
    }

    fn limit_stored(&mut self, file: &File, limit: u64) {
        let inode = self.change(file);
        inode.stored = inode.stored.min(limit);
    }

    pub fn truncate(&mut self, file: &File, size: u64) -> Outcome<()> {
        require(size <= FILE_MAX, Errno::EFBIG)?;
        if size > file.inode.size {
            self.require_space()?;
        }
        let left = self.data_without(file, size..file.inode.size)?;
        self.modify(file).size = size;
        self.punch(file, size..file.inode.size);
        self.limit_stored(file, left);
        Ok(())
    }

    /// Reserves nothing, as the store never writes in place.
    pub fn allocate(
        &mut self,
        file: &File,
        offset: u64,
        len: u64,
        zero: bool,
        grow: bool,
        drop_setid: bool,
    ) -> Outcome<Reply> {
        require_regular(file)?;
        require(len > 0, Errno::EINVAL)?;
        let end = end_of(offset, len)?;
        let grows = grow && end > file.inode.size;
        if grows || !zero {
            self.require_space()?;
        }
        self.modify(file).size = if grows { end } else { file.inode.size };
        if zero {
            let left = self.data_without(file, offset..end)?;
            self.punch(file, offset..end.min(file.inode.size));
            self.limit_stored(file, left);
        }
        self.drop_setid(file, drop_setid);
        Ok(Reply::Done)
    }

    /// Makes a hole of a range that lies within the file as it was.
    pub fn punch(&mut self, file: &File, Range { start, end }: Range<u64>) {
        if start < end {
            let inode = self.change(file);
            inode.stored = inode.stored.min(file.inode.size - (end - start));
            self.push(Change::Punch { inode: file.id, start, end });
        }
    }

    fn drop_setid(&mut self, file: &File, asked: bool) {
        if access::must_drop_setid(self.caller(), asked) {
            self.change(file).mode = access::without_setid(self.caller(), &file.inode);
        }
    }
}

/// Whether a file may have both data and holes.
fn has_holes(file: &File) -> bool {
    (1..file.inode.size).contains(&file.inode.stored)
}
