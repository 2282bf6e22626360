//! The receiving end of a snapshot transfer: makes part of a copy match the exported items.
//!
//! No extent or directory entry is ever stored without its inode, even in an incomplete copy. So a
//! range without inodes has nothing else to remove, unless the copy has lost rows.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Damage, Index, InodeId, MetaKey, VolumeId};

use crate::chunk::{Item, Page};
use crate::contents::Contents;
use crate::extent::Extent;
use crate::key::{self, Key, Table};
use crate::ranges::KeyRanges;
use crate::stage::Stored;
use crate::{Batch, Rows, View, changes};

/// Whether the copy has no row of these items' inodes, as a new copy has not. This takes three seeks, where
/// [`item`] takes one or two for each file.
pub fn are_new<E>(view: &impl View, volume: VolumeId, items: &[Item<E>]) -> Result<bool, Damage> {
    let Some((first, last)) = items.first().zip(items.last()) else { return Ok(true) };
    for keys in key::files(volume, &(first.inodes().start..last.inodes().end)) {
        if view.scan(key::borrow(&keys)).next()?.is_some() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Adds items that [are new](are_new).
pub fn add_new(batch: &mut impl Batch, volume: VolumeId, items: &[Item<Stored>]) {
    // A medium takes rows fastest in the order of their keys, so each table has its own pass.
    for item in items {
        let mut put =
            |id, name, entry| batch.put(&key::entry(volume, id, name), &key::encode(entry));
        match item {
            Item::Directory { id, listing, .. } => {
                listing.rows.iter().for_each(|(name, entry)| put(*id, name, entry));
            }
            Item::Names { id, names, .. } => {
                let present =
                    names.iter().filter_map(|(name, entry)| Some((name, entry.as_ref()?)));
                present.for_each(|(name, entry)| put(*id, name, entry));
            }
            Item::Absent(_) | Item::File { .. } => {}
        }
    }
    for item in items {
        if let Item::File { id, row, .. }
        | Item::Directory { id, row, .. }
        | Item::Names { id, row, .. } = item
        {
            batch.put(&key::inode(volume, *id), &key::encode(row));
        }
    }
    for item in items {
        let Item::File { id, extents, .. } = item else { continue };
        for extent in extents {
            batch.put(&key::extent(volume, *id, extent.span.end), &extent.row);
        }
    }
}

/// Applies an item, but keeps the copy's rows in the `unchanged` ranges. Returns the ranges in which
/// the item says what rows there are, those included.
pub fn item(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    item: &Item<Stored>,
    unchanged: &KeyRanges,
    has_lost_rows: bool,
) -> Result<Vec<Range<Key>>, Damage> {
    match item {
        Item::Absent(inodes) => {
            for keys in unchanged.outside(key::groups(volume, Table::Inodes, inodes)) {
                let inodes = key::inode_of(&keys.start)?..key::inode_of(&keys.end)?;
                remove(view, batch, volume, &inodes, has_lost_rows)?;
            }
            Ok(key::files(volume, inodes).into())
        }
        Item::File { id, row, holes, extents } => {
            batch.put(&key::inode(volume, *id), &key::encode(row));
            let holes: Vec<_> = holes.iter().map(|hole| key::bytes(volume, *id, hole)).collect();
            let mut contents = Contents::default();
            for keys in holes.iter().flat_map(|hole| unchanged.outside(hole.clone())) {
                contents.punch(key::end_of(&keys.start)?..key::end_of(&keys.end)?);
            }
            for extent in extents {
                contents.punch(extent.span.clone());
            }
            contents.apply(view, batch, volume, *id)?;
            for extent in extents {
                batch.put(&key::extent(volume, *id, extent.span.end), &extent.row);
            }
            Ok(holes)
        }
        Item::Directory { id, row, listing } => {
            batch.put(&key::inode(volume, *id), &key::encode(row));
            let rows = listing.rows.iter();
            let rows =
                rows.map(|(name, entry)| (key::entry(volume, *id, name), key::encode(entry)));
            let keys = key::listing(volume, *id, listing.after.as_ref());
            page(view, batch, keys, &rows.collect(), listing.ends, unchanged)
        }
        Item::Names { id, row, names } => {
            batch.put(&key::inode(volume, *id), &key::encode(row));
            let mut described = Vec::new();
            for (name, entry) in names {
                let (key, wanted) =
                    (key::entry(volume, *id, name), entry.as_ref().map(key::encode));
                // A name that was put over itself could not be retracted.
                if view.get(&key, |_| ())?.is_some() {
                    key::remove(batch, &key);
                }
                if let Some(value) = wanted {
                    batch.put(&key, &value);
                }
                described.push(key::only(&key));
            }
            Ok(described)
        }
    }
}

/// As [`item`], for metadata entries.
pub fn metadata(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    entries: &Page<MetaKey, Bytes>,
    unchanged: &KeyRanges,
) -> Result<Vec<Range<Key>>, Damage> {
    let rows = entries.rows.iter().map(|(meta, value)| (key::meta(volume, *meta), value.to_vec()));
    let keys = key::meta_range(volume, entries.after);
    page(view, batch, keys, &rows.collect(), entries.ends, unchanged)
}

/// Unless the page `ends`, it covers `keys` only up to its last row.
fn page(
    view: &impl View,
    batch: &mut impl Batch,
    mut keys: Range<Key>,
    rows: &BTreeMap<Key, Vec<u8>>,
    ends: bool,
    unchanged: &KeyRanges,
) -> Result<Vec<Range<Key>>, Damage> {
    if !ends && let Some((last, _)) = rows.last_key_value() {
        keys.end = key::following(last);
    }
    replace(view, batch, &keys, rows, unchanged)?;
    Ok(vec![keys])
}

/// Removes up to `limit` files, starting at `first`, and returns the next file. After the last
/// file, it also removes the metadata entries, the records of suspect blocks and the change log.
pub fn erase(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    first: InodeId,
    limit: usize,
) -> Result<Option<InodeId>, Damage> {
    let end = InodeId(u64::MAX);
    let keys = key::inode(volume, first)..key::inode(volume, end);
    let mut rows = view.scan(key::borrow(&keys));
    let mut next = None;
    for _ in 0..=limit {
        next = rows.next()?.map(|(key, _)| key::inode_of(key)).transpose()?;
        if next.is_none() {
            for keys in [key::meta_range(volume, None), key::suspects(volume)] {
                key::clear(view, batch, key::borrow(&keys), |_, _, _| Ok(()))?;
            }
            changes::trim(view, batch, volume, Index(0), Index(u64::MAX))?;
            break;
        }
    }
    remove(view, batch, volume, &(first..next.unwrap_or(end)), true)?;
    Ok(next)
}

fn remove(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
    inodes: &Range<InodeId>,
    may_lack_inodes: bool,
) -> Result<(), Damage> {
    let keys =
        |table| key::group(volume, table, inodes.start)..key::group(volume, table, inodes.end);
    if key::clear(view, batch, key::borrow(&keys(Table::Inodes)), |_, _, _| Ok(()))?
        || may_lack_inodes
    {
        key::clear(view, batch, key::borrow(&keys(Table::Entries)), |_, _, _| Ok(()))?;
        key::clear(view, batch, key::borrow(&keys(Table::Extents)), |batch, key, value| {
            let (span, extent) = Extent::parse(key, value)?;
            extent.free(batch, span.end - span.start);
            Ok(())
        })?;
    }
    Ok(())
}

/// Makes `wanted` the only rows in `keys`, but for those in the `kept` ranges. Rows that are already
/// correct are left alone.
pub fn replace(
    view: &impl View,
    batch: &mut impl Batch,
    keys: &Range<Key>,
    wanted: &BTreeMap<Key, Vec<u8>>,
    kept: &KeyRanges,
) -> Result<(), Damage> {
    let mut missing: BTreeMap<_, _> = wanted.iter().map(|(key, value)| (&key[..], value)).collect();
    let mut stale = 0;
    let mut rows = view.scan(key::borrow(keys));
    while let Some((key, value)) = rows.next()? {
        match missing.get(key) {
            Some(&right) if right == value => drop(missing.remove(key)),
            Some(_) => key::remove(batch, key),
            None if kept.contains(key) => {}
            None if stale < key::POINT_DELETES_MAX || kept.overlaps(keys) => {
                stale += 1;
                key::remove(batch, key);
            }
            None => {
                batch.delete_range(key::borrow(keys));
                missing.extend(wanted.iter().map(|(key, value)| (&key[..], value)));
                break;
            }
        }
    }
    for (key, value) in missing {
        batch.put(key, value);
    }
    Ok(())
}
