//! An extent: a run of a file's bytes, the record that wrote them, and where they are.
//!
//! An extent is a window on a blob, and its checksum covers the whole blob. An overwrite therefore
//! splits an extent by narrowing the window, without reading it. So digestion never waits for old
//! contents, never rewrites them, and cannot turn damaged bytes into trusted ones.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, Index, InodeId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::key::{self, Key};
use crate::{Address, Batch, Owner, View};

/// The largest blob, and so the most that is read to check one byte.
pub const EXTENT_MAX: usize = 64 << 10;

/// A blob this small lives in its row. Mail indexes grow by such writes, and are read back many at
/// a time, which then costs one scan and no loads.
pub const INLINE_MAX: usize = 512;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent<'a> {
    /// No record after this one has changed these bytes.
    pub stamp: Index,
    /// Where the window starts in the blob.
    skip: u32,
    len: u32,
    checksum: u32,
    #[serde(borrow)]
    blob: Blob<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Blob<'a> {
    Inline(&'a [u8]),
    Stored { address: Address, len: u32 },
}

impl<'a> Extent<'a> {
    /// Adds an extent that holds `bytes`, at an offset of a file.
    pub fn put(
        batch: &mut impl Batch,
        at: (VolumeId, InodeId, u64),
        stamp: Index,
        bytes: &'a Bytes,
    ) {
        let extent = Self::store(batch, at, stamp, bytes);
        let (volume, inode, offset) = at;
        batch.put(&key::extent(volume, inode, offset + bytes.len() as u64), &key::encode(&extent));
    }

    /// Stores `bytes` for an offset of a file. The batch must also get a row that holds the extent.
    pub fn store(
        batch: &mut impl Batch,
        (volume, inode, offset): (VolumeId, InodeId, u64),
        stamp: Index,
        bytes: &'a Bytes,
    ) -> Self {
        let len = bytes.len() as u32;
        let blob = if bytes.len() <= INLINE_MAX {
            Blob::Inline(bytes)
        } else {
            Blob::Stored {
                address: batch.store(bytes.clone(), Owner { volume, inode, offset, len }),
                len,
            }
        };
        Self { stamp, skip: 0, len, checksum: crc_fast::crc32_iscsi(bytes), blob }
    }

    /// A row's extent, and the bytes of the file that it covers.
    pub fn parse(key: &[u8], value: &'a [u8]) -> Result<(Range<u64>, Self), Damage> {
        let extent: Self = key::decode(value)?;
        let end = key::end_of(key)?;
        let start = end.checked_sub(extent.len.into()).ok_or(Damage::Store)?;
        let blob = extent.blob_len();
        if blob > EXTENT_MAX || extent.skip as usize + extent.len as usize > blob {
            return Err(Damage::Store);
        }
        Ok((start..end, extent))
    }

    /// The keys of the extents that may overlap `bytes`. The bound keeps a scan from wading through
    /// what was deleted further on.
    pub fn keys(volume: VolumeId, inode: InodeId, bytes: &Range<u64>) -> Range<Key> {
        let after = |end| key::following(&key::extent(volume, inode, end));
        after(bytes.start)..after(bytes.end.saturating_add(EXTENT_MAX as u64))
    }

    /// The part that starts `skip` bytes in and is `len` long.
    pub fn narrow(self, skip: u64, len: u64) -> Self {
        Self { skip: self.skip + skip as u32, len: len as u32, ..self }
    }

    pub fn address(&self) -> Option<Address> {
        match self.blob {
            Blob::Inline(_) => None,
            Blob::Stored { address, .. } => Some(address),
        }
    }

    /// Gives up `bytes` of the window.
    pub fn free(&self, batch: &mut impl Batch, bytes: u64) {
        if let Some(address) = self.address() {
            batch.free(address, bytes as u32);
        }
    }

    /// Copies the window to `into`, which is as long, and says whether it is sound.
    #[must_use]
    pub fn copy_to(&self, view: &impl View, into: &mut [u8]) -> bool {
        let sound = |blob: &[u8]| crc_fast::crc32_iscsi(blob) == self.checksum;
        let window = self.skip as usize..self.skip as usize + into.len();
        match self.blob {
            Blob::Inline(blob) => {
                into.copy_from_slice(&blob[window]);
                sound(blob)
            }
            Blob::Stored { address, len } if len == self.len => {
                view.load(address, into) && sound(into)
            }
            Blob::Stored { address, len } => {
                let mut blob = vec![0; len as usize];
                let loaded = view.load(address, &mut blob);
                into.copy_from_slice(&blob[window]);
                loaded && sound(&blob)
            }
        }
    }

    /// The window's bytes, if they are sound.
    pub fn bytes(&self, view: &impl View) -> Option<Bytes> {
        let mut bytes = vec![0; self.len as usize];
        self.copy_to(view, &mut bytes).then(|| bytes.into())
    }

    /// The same extent, but no longer matching its blob.
    pub fn spoiled(self) -> Self {
        Self { checksum: self.checksum.wrapping_add(1), ..self }
    }

    fn blob_len(&self) -> usize {
        match self.blob {
            Blob::Inline(blob) => blob.len(),
            Blob::Stored { len, .. } => len as usize,
        }
    }
}
