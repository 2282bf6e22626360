//! Reads of the shared area. Each is one get or one scan, and so sees whole digests.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Cookie, Damage, Entry, IO_MAX, Inode, InodeId, Name, NoteKey, SharedArea, VolumeId,
};
use serde::de::DeserializeOwned;

use crate::extent::Extent;
use crate::key::{self, Versioned};
use crate::{Medium, Rows, View};

/// Reads the shared area, while it is being digested into.
#[derive(Clone)]
pub struct Reader<M>(M);

impl<M: Medium> Reader<M> {
    pub(crate) fn new(medium: M) -> Self {
        Self(medium)
    }

    /// Reads what a client would, so that it is cached when one does.
    pub fn warm(&self, volume: VolumeId, ranges: &[(InodeId, u64, u32)]) -> Result<(), Damage> {
        let mut bytes = Vec::new();
        for &(inode, offset, len) in ranges {
            bytes.resize(IO_MAX.min(len as usize), 0);
            self.inode(volume, inode)?;
            self.read(volume, inode, offset, &mut bytes)?;
        }
        Ok(())
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Damage> {
        self.0.view().get(key, |value| key::decode(value))?.transpose()
    }
}

impl<M: Medium> SharedArea for Reader<M> {
    fn inode(&self, volume: VolumeId, inode: InodeId) -> Result<Option<Inode>, Damage> {
        Ok(self.get::<Versioned>(&key::inode(volume, inode))?.map(|row| row.inode))
    }

    fn entry(&self, volume: VolumeId, dir: InodeId, name: &Name) -> Result<Option<Entry>, Damage> {
        self.get(&key::entry(volume, dir, name))
    }

    fn list(
        &self,
        volume: VolumeId,
        dir: InodeId,
        after: Cookie,
        limit: usize,
    ) -> Result<Vec<(Name, Entry)>, Damage> {
        let from = |cookie| key::cookie(volume, dir, Cookie(cookie));
        let keys = from(after.0.saturating_add(1))..from(u64::MAX);
        let view = self.0.view();
        let mut rows = view.scan(key::borrow(&keys));
        let mut entries = Vec::new();
        while entries.len() < limit
            && let Some((key, value)) = rows.next()?
        {
            entries.push((key::name_of(key)?, key::decode(value)?));
        }
        Ok(entries)
    }

    fn read(
        &self,
        volume: VolumeId,
        inode: InodeId,
        offset: u64,
        into: &mut [u8],
    ) -> Result<(), Damage> {
        let wanted = offset..offset.saturating_add(into.len() as u64);
        let keys = Extent::keys(volume, inode, &wanted);
        let view = self.0.view();
        let mut rows = view.scan(key::borrow(&keys));
        while let Some((key, value)) = rows.next()? {
            let (span, extent) = Extent::parse(key, value)?;
            let Range { start, end } = span.start.max(wanted.start)..span.end.min(wanted.end);
            if start < end {
                let into = &mut into[(start - offset) as usize..(end - offset) as usize];
                if !extent.narrow(start - span.start, end - start).copy_to(&view, into) {
                    into.fill(0);
                    return Err(Damage::File(volume, inode));
                }
            }
            if end == wanted.end {
                break;
            }
        }
        Ok(())
    }

    fn notes(&self, volume: VolumeId) -> Result<Vec<(NoteKey, Bytes)>, Damage> {
        let keys = key::notes(volume, None);
        let view = self.0.view();
        let mut rows = view.scan(key::borrow(&keys));
        let mut notes = Vec::new();
        while let Some((key, value)) = rows.next()? {
            notes.push((key::note_of(key)?, Bytes::copy_from_slice(value)));
        }
        notes.sort_unstable_by_key(|&(note, _)| note);
        Ok(notes)
    }
}
