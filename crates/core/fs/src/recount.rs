//! Counts a file's data again in the background, after a cut that could not count it in time.
//!
//! The cut leaves [`MetaKey::Recount`] in the stream, so the duty outlasts its primary. A pass reads
//! one map of the file at a time, and adds whatever is written behind it. So its result is an upper
//! bound, as [`Inode::stored`] must be, and it is exact unless the file was overwritten meanwhile.

use emberfs_types::{Change, Edit, Inode, InodeId, MetaKey, SharedArea, Usage};

use crate::{Miss, Volume};

/// While this many files await a pass, a further one keeps its count.
const DUE_MAX: usize = 4096;

/// The files that await a pass, in order, and the progress of the first.
#[derive(Debug, Default)]
pub(crate) struct Recounts {
    due: Vec<InodeId>,
    pass: Pass,
}

#[derive(Debug, Default)]
struct Pass {
    offset: u64,
    /// An upper bound on the data before that offset.
    at_most: u64,
    /// Whether some of that has been removed since.
    must_repeat: bool,
}

impl Recounts {
    pub fn can_add(&self, inode: InodeId) -> bool {
        self.due.len() < DUE_MAX && !self.due.contains(&inode)
    }

    pub fn add(&mut self, inode: InodeId) {
        self.due.push(inode);
    }

    pub fn remove(&mut self, inode: InodeId) {
        if self.due.first() == Some(&inode) {
            self.pass = Pass::default();
        }
        self.due.retain(|&it| it != inode);
    }

    pub fn note_write(&mut self, inode: InodeId, offset: u64, len: usize) {
        if self.has_passed(inode, offset) {
            self.pass.at_most += (self.pass.offset - offset).min(len as u64);
        }
    }

    pub fn note_punch(&mut self, inode: InodeId, start: u64) {
        self.pass.must_repeat |= self.has_passed(inode, start);
    }

    fn has_passed(&self, inode: InodeId, offset: u64) -> bool {
        offset < self.pass.offset && self.due.first() == Some(&inode)
    }
}

impl Volume {
    /// The file whose data is being counted again.
    pub fn recounting(&self) -> Option<InodeId> {
        self.recounts.due.first().copied()
    }

    /// Counts on, with at most one read. At the file's end, returns the edit that completes the pass.
    /// That is valid only until the next record.
    pub fn recount(&mut self, area: &impl SharedArea) -> Result<Option<Edit>, Miss> {
        let Some(id) = self.recounting() else { return Ok(None) };
        let mut edit = Edit::of([Change::RemoveMeta(MetaKey::Recount(id))]);
        let Some(inode) = self.inode(area, id)?.filter(|it| !it.is_hidden()) else {
            return Ok(Some(edit));
        };
        let rest = self.recounts.pass.offset..inode.size;
        let (count, reached) = self.count_mapped_data(area, id, rest, inode.size, 1)?;
        let pass = &mut self.recounts.pass;
        (pass.offset, pass.at_most) = (reached, pass.at_most + count);
        if reached < inode.size {
            return Ok(None);
        }
        if pass.at_most < inode.stored {
            let freed = Usage { bytes: inode.stored - pass.at_most, files: 0 };
            edit.changes.push(Change::PutInode(id, Inode { stored: pass.at_most, ..inode }));
            edit.changes.push(Change::put_meta(MetaKey::Usage, &self.space.used.minus(freed)));
        }
        edit.changes.extend(pass.must_repeat.then(|| Change::put_meta(MetaKey::Recount(id), &())));
        Ok(Some(edit))
    }
}
