//! Gives a thin copy its old bytes, while it goes on digesting (R23).
//!
//! An extent is absent only while no record after the horizon has touched it. So its bytes are the same at every
//! position from the horizon to the one that the copy has digested, and a patch from any of those can supply them. A patch
//! is laid only over what is still absent. Digestion therefore never pauses, and a patch may be late or repeated.
//!
//! The bytes go to their final place at once, so they age like any others, and a restart loses none that were flushed.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Block, Damage, Index, InodeId, Lack, VolumeId};

use crate::chunk::Run;
use crate::contents::Contents;
use crate::extent::Extent;
use crate::key::{self, Key};
use crate::patch::{Body, each_extent};
use crate::ranges::KeyRanges;
use crate::{Batch, Rows, View, suspects};

/// The most rows that one search reads.
const ROWS_MAX: usize = 4096;

/// How far a copy has been searched. No extent before this key is absent, and only an import can change that.
pub struct Cursor(Key);

impl Cursor {
    pub fn new(volume: VolumeId) -> Self {
        Self(key::extent(volume, InodeId(0), 0))
    }

    /// Moves up to the first absent extent, and asks for about so many `bytes` from there on.
    pub fn search(
        &mut self,
        view: &impl View,
        volume: VolumeId,
        bytes: usize,
    ) -> Result<Lack, Damage> {
        let [.., extents] = key::tables(volume);
        let keys = self.0.clone()..extents.end;
        let mut rows = view.scan(key::borrow(&keys));
        let (mut wanted, mut found, mut read) = (KeyRanges::default(), 0, 0);
        while read < ROWS_MAX
            && (wanted.is_empty() || found < bytes as u64)
            && let Some((key, value)) = rows.next()?
        {
            let (span, extent) = Extent::parse(key, value)?;
            if extent.is_absent() {
                found += extent.len();
                wanted.insert(key::bytes(volume, key::inode_of(key)?, &span), ());
            } else if wanted.is_empty() {
                // A write may split the next extent, but each part still ends beyond this key.
                self.0 = key::following(key);
            }
            read += 1;
        }
        Ok(match read {
            _ if !wanted.is_empty() => Lack::Bytes(key::encode(&wanted).into()),
            ROWS_MAX => Lack::Unknown,
            _ => Lack::Nothing,
        })
    }
}

/// Adds to `batch` those of a patch's bytes that are absent.
pub fn fill(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    patch: Body,
) -> Result<(), Damage> {
    let mut files = BTreeMap::<InodeId, Contents>::new();
    let runs = patch.extents.into_iter().flat_map(|(_, runs)| runs);
    for (inode, run) in runs.filter(|(_, run)| !run.is_damaged()) {
        let Block { start, end, .. } = run.block(inode);
        for (part, stamp) in absent_in(view, &key::bytes(volume, inode, &(start..end)))? {
            let Run { offset, ref bytes, .. } = run;
            let bytes = bytes.slice((part.start - offset) as usize..(part.end - offset) as usize);
            files.entry(inode).or_default().overwrite(part.start, stamp, bytes);
        }
    }
    files.iter().try_for_each(|(&inode, contents)| contents.apply(view, batch, volume, inode))
}

/// Adds to `batch` damaged blocks in place of what is absent among the bytes of a request, and returns them.
pub fn give_up(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    request: &[u8],
) -> Result<Vec<Block>, Damage> {
    let mut parts = Vec::new();
    // Absent extents only shrink, so each lies wholly within one of these ranges or outside all.
    for (keys, ()) in key::decode::<KeyRanges>(request)?.iter() {
        parts.extend(absent_in(view, keys)?);
    }
    for (block @ Block { inode, start, end }, stamp) in &parts {
        let zeros = Bytes::from(vec![0; (end - start) as usize]);
        let extent = Extent::store(batch, (volume, *inode, *start), *stamp, &zeros).spoiled();
        batch.put(&key::extent(volume, *inode, *end), &key::encode(&extent));
        suspects::record(batch, volume, block);
    }
    Ok(parts.into_iter().map(|(block, _)| block).collect())
}

/// The absent bytes in a range of keys, with their stamps.
fn absent_in(view: &impl View, keys: &Range<Key>) -> Result<Vec<(Block, Index)>, Damage> {
    let mut parts = Vec::new();
    each_extent(view, keys, |inode, start, extent| {
        let block = Block { inode, start, end: start + extent.len() };
        parts.extend(extent.is_absent().then_some((block, extent.stamp)));
        true
    })?;
    Ok(parts)
}
