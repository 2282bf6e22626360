//! An extent: a run of a file's bytes, the record that wrote them, and where they are.
//!
//! An extent is a window on a blob, with a checksum for each 4 KiB of the blob. An overwrite therefore
//! splits an extent by narrowing the window, without reading it. So digestion never waits for old
//! contents, never rewrites them, and cannot turn damaged bytes into trusted ones.
//!
//! In a thin copy, an old extent is *absent*: it has a row and no blob. It is neither a hole nor damage.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, Index, InodeId, VolumeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::checksum;
use crate::chunk::Run;
use crate::key::{self, Key};
use crate::{Address, Batch, Owner, ShelfError, View};

/// The largest blob.
pub const EXTENT_MAX: usize = 64 << 10;

/// How many bytes of a blob one checksum covers, and so the most that one bad byte costs.
const CHECKSUM_SPAN: usize = 4 << 10;

/// A blob this small lives in its row. Mail indexes grow by such writes, and are read back many at
/// a time, which then costs one scan and no loads. They stay in a row when they are
/// merged.
pub const INLINE_MAX: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extent<'a> {
    /// No record after this one has changed these bytes.
    pub stamp: Index,
    /// Where the window starts in the blob.
    skip: u32,
    len: u32,
    checksums: SmallVec<[[u8; 4]; EXTENT_MAX / CHECKSUM_SPAN]>,
    #[serde(borrow)]
    blob: Blob<'a>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Blob<'a> {
    Inline(&'a [u8]),
    Stored {
        address: Address,
        len: u32,
    },
    /// It came with version 5.
    Absent,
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
        let owner = Owner { volume, inode, offset, len: bytes.len() as u32 };
        Self::new(stamp, bytes, || batch.store(bytes.clone(), owner))
    }

    /// An extent that holds `bytes`. Unless they fit in its row, `place` says where they are.
    pub fn new(stamp: Index, bytes: &'a [u8], place: impl FnOnce() -> Address) -> Self {
        let mut extent = Self::inline(stamp, bytes);
        if bytes.len() > INLINE_MAX {
            extent.blob = Blob::Stored { address: place(), len: extent.len };
        }
        extent
    }

    /// An extent that holds `bytes` in its row.
    pub fn inline(stamp: Index, bytes: &'a [u8]) -> Self {
        Self {
            stamp,
            skip: 0,
            len: bytes.len() as u32,
            checksums: bytes.chunks(CHECKSUM_SPAN).map(checksum::of).collect(),
            blob: Blob::Inline(bytes),
        }
    }

    /// The same extent as a thin copy with this horizon has it, if that is without its bytes.
    pub fn absent_below(&self, horizon: Index) -> Option<Extent<'static>> {
        let Self { stamp, len, .. } = *self;
        let absent = Extent { stamp, skip: 0, len, checksums: SmallVec::new(), blob: Blob::Absent };
        (stamp <= horizon && !matches!(self.blob, Blob::Inline(_))).then_some(absent)
    }

    pub const fn is_absent(&self) -> bool {
        matches!(self.blob, Blob::Absent)
    }

    /// The window's bytes, if the blob is in the row and passes its checksums.
    pub fn sound_inline_bytes(&self) -> Option<&'a [u8]> {
        let Blob::Inline(blob) = self.blob else { return None };
        let checksums = blob.chunks(CHECKSUM_SPAN).map(checksum::of);
        let window = &blob[self.skip as usize..][..self.len as usize];
        checksums.eq(self.checksums.iter().copied()).then_some(window)
    }

    /// Drops the inline bytes outside the window, which each part of a split row would otherwise repeat.
    pub fn trimmed(self) -> Self {
        self.sound_inline_bytes().map(|bytes| Self::inline(self.stamp, bytes)).unwrap_or(self)
    }

    /// A row's extent, and the bytes of the file that it covers.
    pub fn parse(key: &[u8], value: &'a [u8]) -> Result<(Range<u64>, Self), Damage> {
        let extent: Self = key::decode(value)?;
        let end = key::end_of(key)?;
        let start = end.checked_sub(extent.len.into()).ok_or(Damage::Store)?;
        let blob = extent.blob_len();
        let checksums = if extent.is_absent() { 0 } else { blob.div_ceil(CHECKSUM_SPAN) };
        if blob > EXTENT_MAX
            || extent.checksums.len() != checksums
            || extent.skip as usize + extent.len as usize > blob
        {
            return Err(Damage::Store);
        }
        Ok((start..end, extent))
    }

    /// The keys of the extents that may overlap `bytes`. The upper bound keeps a scan from stepping
    /// over the tombstones that follow.
    pub fn keys(volume: VolumeId, inode: InodeId, bytes: &Range<u64>) -> Range<Key> {
        let after = |end| key::following(&key::extent(volume, inode, end));
        after(bytes.start)..after(bytes.end.saturating_add(EXTENT_MAX as u64))
    }

    /// The part that starts `skip` bytes in and is `len` long.
    pub fn narrow(&self, skip: u64, len: u64) -> Self {
        Self { skip: self.skip + skip as u32, len: len as u32, ..self.clone() }
    }

    /// The length of the window.
    pub fn len(&self) -> u64 {
        self.len.into()
    }

    pub fn address(&self) -> Option<Address> {
        match self.blob {
            Blob::Inline(_) | Blob::Absent => None,
            Blob::Stored { address, .. } => Some(address),
        }
    }

    /// Marks `bytes` bytes of the window as no longer in use.
    pub fn free(&self, batch: &mut impl Batch, bytes: u64) {
        if let Some(address) = self.address() {
            batch.free(address, bytes as u32);
        }
    }

    /// Copies the window to `into`, which is as long. Returns the parts of it that are damaged, or
    /// `None` if it is absent, or in a pack that the view cannot reach.
    #[must_use]
    pub fn copy_to(&self, view: &impl View, into: &mut [u8]) -> Option<Vec<Range<usize>>> {
        let window = self.skip as usize..self.skip as usize + into.len();
        let (first, checked) = (window.start / CHECKSUM_SPAN, self.checked());
        let load = |at: usize, into: &mut [u8]| match self.blob {
            Blob::Inline(blob) => {
                into.copy_from_slice(&blob[at..at + into.len()]);
                Some(true)
            }
            Blob::Stored { address, .. } => {
                let offset = address.offset + at as u64;
                match address.pack().map(|pack| view.load_cold(pack, offset, into)) {
                    None => Some(view.load(Address { offset, ..address }, into)),
                    Some(Ok(())) => Some(true),
                    Some(Err(ShelfError::Damaged)) => Some(false),
                    Some(Err(_)) => None,
                }
            }
            Blob::Absent => None,
        };
        let mut padded = vec![0; if checked == window { 0 } else { checked.len() }];
        let buffer = if checked == window { &mut *into } else { &mut padded };
        let is_loaded = load(checked.start, buffer)?;
        let mut damaged = Vec::new();
        for (number, bytes) in (first..).zip(buffer.chunks_mut(CHECKSUM_SPAN)) {
            let at = number * CHECKSUM_SPAN;
            // One unreadable sector fails a whole read, so the parts are then read singly.
            if !(is_loaded || load(at, bytes)?) || checksum::of(bytes) != self.checksums[number] {
                let end = window.end.min(at + bytes.len());
                damaged.push(at.saturating_sub(window.start)..end - window.start);
            }
        }
        if checked != window {
            into.copy_from_slice(&padded[window.start - checked.start..][..into.len()]);
        }
        if !damaged.is_empty()
            && let Some(pack) = self.address().and_then(Address::pack)
        {
            view.evict(pack);
        }
        Some(damaged)
    }

    /// Where [`Self::copy_to`] reads and how much, if that is in a pack.
    pub fn cold_read(&self) -> Option<(Address, usize)> {
        let (blob, checked) = (self.address()?, self.checked());
        Some((blob.pack()?.at(blob.offset + checked.start as u64), checked.len()))
    }

    /// The window's bytes, split into sound and damaged runs. It lies at `offset` in its file. `None`
    /// is as for [`Self::copy_to`].
    pub fn runs(&self, view: &impl View, offset: u64) -> Option<Vec<Run>> {
        let mut bytes = vec![0; self.len as usize];
        let damaged = self.copy_to(view, &mut bytes)?;
        let (bytes, mut runs, mut reached) = (Bytes::from(bytes), Vec::new(), 0);
        let mut push = |part: Range<usize>, failed_checksum| {
            let (offset, bytes) = (offset + part.start as u64, bytes.slice(part));
            runs.extend((!bytes.is_empty()).then_some(Run {
                offset,
                stamp: self.stamp,
                bytes,
                failed_checksum,
            }));
        };
        for part in damaged {
            push(reached..part.start, None);
            reached = part.end;
            let checksum = self.checksums[(self.skip as usize + part.start) / CHECKSUM_SPAN];
            push(part, Some(checksum));
        }
        push(reached..bytes.len(), None);
        Some(runs)
    }

    /// Returns the same extent with the checksum that its bytes have failed on another copy. It then
    /// reads as damaged here too, and can still tell a third copy what the right bytes are.
    pub fn expecting(mut self, checksum: [u8; 4]) -> Self {
        self.checksums.fill(checksum);
        self
    }

    /// Returns the same extent with wrong checksums, so that it reads as damaged.
    pub fn spoiled(mut self) -> Self {
        self.checksums.iter_mut().for_each(|checksum| checksum[0] = checksum[0].wrapping_add(1));
        self
    }

    /// Where the window begins in the medium, unless the blob is inline.
    pub fn window_address(&self) -> Option<Address> {
        self.address().map(|blob| Address { offset: blob.offset + u64::from(self.skip), ..blob })
    }

    /// The part of the blob that the window's checksums cover.
    fn checked(&self) -> Range<usize> {
        let (start, end) = (self.skip as usize, self.skip as usize + self.len as usize);
        start - start % CHECKSUM_SPAN..end.next_multiple_of(CHECKSUM_SPAN).min(self.blob_len())
    }

    fn blob_len(&self) -> usize {
        match self.blob {
            Blob::Inline(blob) => blob.len(),
            Blob::Stored { len, .. } => len as usize,
            Blob::Absent => self.skip as usize + self.len as usize,
        }
    }
}
