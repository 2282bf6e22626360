//! Stages an import beside the existing copy until all of it has arrived (R14).
//!
//! A chunk's contents are stored at once, as their final blobs. The changes to the copy's rows are
//! kept in *staged batches*, under separate keys. So only rows are written twice, and the copy
//! stays unchanged for as long as the import could still lose its source.
//!
//! A copy that has forfeited its old state has nothing to protect, so its chunks may [`bypass`] the stage.
//!
//! A staged batch owns its blobs. It is unpacked or discarded in the same atomic batch that removes
//! it, so each is processed exactly once, even across a crash.

use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, Index, InodeId, MetaKey, VolumeId};
use serde::{Deserialize, Serialize};

use crate::chunk::{Body, Item, Page, Run, Unread};
use crate::cold::Seeded;
use crate::extent::Extent;
use crate::lost::LostRanges;
use crate::{Batch, Rows, View, import, key};

/// Keeps a batch small even when every item removes a great deal.
pub const ITEMS_PER_BATCH: usize = 256;

/// The part of a chunk that is applied in one batch.
#[derive(Serialize, Deserialize)]
pub struct StagedRows {
    contents: StagedContents,
    /// That of the whole chunk.
    unread: Unread,
}

#[derive(Serialize, Deserialize)]
enum StagedContents {
    Items(Vec<Item<Stored>>),
    Meta(Page<MetaKey, Bytes>),
}

/// An extent whose blob has been stored, and the row that it will have.
#[derive(Serialize, Deserialize)]
pub struct Stored {
    pub span: Range<u64>,
    pub row: Bytes,
}

impl StagedRows {
    /// Adds a chunk to `batch`, as staged batches numbered from `first` on. Returns the next number.
    pub fn pack(batch: &mut impl Batch, body: Body, first: u64) -> u64 {
        let mut items = store_all(batch, body.volume, body.items, body.seeded);
        let next_few = || Some(items.by_ref().take(ITEMS_PER_BATCH).collect::<Vec<_>>());
        let lots = std::iter::from_fn(next_few).take_while(|items| !items.is_empty());
        let parts = lots.map(StagedContents::Items).chain(body.metadata.map(StagedContents::Meta));
        let staged_batches: Vec<_> =
            parts.map(|contents| Self { contents, unread: body.unread.clone() }).collect();
        drop(items);
        for (number, staged_rows) in (first..).zip(&staged_batches) {
            batch.put(&key::staged_rows(body.volume, number), &key::encode(staged_rows));
        }
        first + staged_batches.len() as u64
    }

    /// Adds to `batch` the removal of the first staged batch from `first` on, and returns that
    /// batch with its number.
    pub fn take(
        view: &impl View,
        batch: &mut impl Batch,
        volume: VolumeId,
        first: u64,
    ) -> Result<Option<(u64, Self)>, Damage> {
        let keys = key::staged_rows(volume, first)..key::staged_rows(volume, u64::MAX);
        let mut rows = view.scan(key::borrow(&keys));
        let Some((key, value)) = rows.next()? else { return Ok(None) };
        batch.delete(key);
        Ok(Some((key::number_of(key)?, key::decode(value)?)))
    }

    /// Adds the changes to `batch`, and brings the copy's `lost` ranges forward to the `snapshot`.
    pub fn unpack(
        &self,
        view: &impl View,
        batch: &mut impl Batch,
        volume: VolumeId,
        snapshot: Index,
        lost: &mut LostRanges,
    ) -> Result<(), Damage> {
        let (unchanged, has_lost_rows) = (&self.unread.unchanged, !lost.is_empty());
        let mut described = Vec::new();
        match &self.contents {
            StagedContents::Items(items) => {
                // Only the first item may continue an inode of the batch before.
                let (first, rest) = items.split_at(items.len().min(1));
                let are_new = !has_lost_rows && import::are_new(view, volume, rest)?;
                if are_new {
                    import::add_new(batch, volume, rest);
                }
                for it in if are_new { first } else { items } {
                    described.extend(import::item(
                        view,
                        batch,
                        volume,
                        it,
                        unchanged,
                        has_lost_rows,
                    )?);
                }
            }
            StagedContents::Meta(page) => {
                described = import::metadata(view, batch, volume, page, unchanged)?;
            }
        }
        for keys in described.into_iter().flat_map(|keys| unchanged.outside(keys)) {
            lost.mark_known(&keys, snapshot);
        }
        self.unread.lost.iter().for_each(|(keys, stamp)| lost.add(keys, *stamp));
        Ok(())
    }

    pub fn discard(&self, batch: &mut impl Batch) -> Result<(), Damage> {
        for (_, Stored { span, row }) in self.extents() {
            key::decode::<Extent<'_>>(row)?.free(batch, span.end - span.start);
        }
        Ok(())
    }

    /// The extents whose blobs it owns, and their files.
    pub fn extents(&self) -> impl Iterator<Item = (InodeId, &Stored)> {
        let items =
            if let StagedContents::Items(items) = &self.contents { &items[..] } else { &[] };
        let files = items.iter().filter_map(|item| match item {
            Item::File { id, extents, .. } => Some((*id, extents)),
            _ => None,
        });
        files.flat_map(|(id, extents)| extents.iter().map(move |extent| (id, extent)))
    }
}

/// Whether all of a chunk could be put in place at once, in a copy that has lost no rows. It must only add rows,
/// but for its first item, which may continue an inode of the chunk before.
pub fn only_adds(view: &impl View, body: &Body) -> Result<bool, Damage> {
    Ok(body.metadata.is_none()
        && body.unread.lost.is_empty()
        && import::are_new(view, body.volume, body.items.get(1..).unwrap_or_default())?)
}

/// Adds to `batch` a chunk that [only adds](only_adds), without staging it.
pub fn bypass(view: &impl View, batch: &mut impl Batch, body: Body) -> Result<(), Damage> {
    let items: Vec<_> = store_all(batch, body.volume, body.items, body.seeded).collect();
    let Some((first, rest)) = items.split_first() else { return Ok(()) };
    import::item(view, batch, body.volume, first, &body.unread.unchanged, false)?;
    import::add_new(batch, body.volume, rest);
    Ok(())
}

/// Stores a chunk's contents, and gives each item all its extents.
fn store_all(
    batch: &mut impl Batch,
    volume: VolumeId,
    items: Vec<Item<Run>>,
    seeded: Seeded,
) -> impl Iterator<Item = Item<Stored>> {
    let mut seeded = seeded.rows.into_iter().peekable();
    items.into_iter().map(move |item| {
        let mut item = store(batch, volume, item);
        while let Item::File { id, extents, .. } = &mut item
            && let Some((_, extent)) = seeded.next_if(|(inode, _)| inode == id)
        {
            extents.push(extent);
        }
        item
    })
}

fn store(batch: &mut impl Batch, volume: VolumeId, item: Item<Run>) -> Item<Stored> {
    match item {
        Item::Absent(inodes) => Item::Absent(inodes),
        Item::Directory { id, row, listing } => Item::Directory { id, row, listing },
        Item::Names { id, row, names } => Item::Names { id, row, names },
        Item::File { id, row, holes, extents } => {
            let store = |run: &Run| {
                let extent = Extent::store(batch, (volume, id, run.offset), run.stamp, &run.bytes);
                let row = key::encode(&match run.failed_checksum {
                    Some(checksum) => extent.expecting(checksum),
                    None => extent,
                });
                Stored { span: run.offset..run.offset + run.bytes.len() as u64, row: row.into() }
            };
            Item::File { id, row, holes, extents: extents.iter().map(store).collect() }
        }
    }
}
