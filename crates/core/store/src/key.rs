//! The rows of the shared area. Numbers in keys are big-endian, and values are postcard.
//!
//! ```text
//! 'c' volume                          CopyRow, which describes the copy
//! 'd' volume inode start end          nothing: the key names a block that was damaged
//! 'f'                                 the format
//! 'l' volume index                    a row of the change log
//! 'p' pack                            Pack
//! 's' volume number                   Staged batch, of an import that is staged
//! 'v' volume 'd' inode cookie name    Entry
//! 'v' volume 'i' inode                Versioned inode
//! 'v' volume 'n' key                  a metadata entry's bytes
//! 'v' volume 'x' inode end            Extent
//! 'z' volume                          the same as 'c', in another block of the index
//! ```
//!
//! Inodes lie together, apart from what they hold, so that a cached block of them serves many
//! `stat`s and an export can compare versions without passing over contents. An extent is keyed by
//! where it *ends*, so that the first one at or after any offset is found by a forward seek.

use std::ops::Range;

use emberfs_types::{Block, Cookie, Damage, Index, Inode, InodeId, MetaKey, Name, VolumeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Batch, PackId, Rows, View};

/// The rows of one file or directory share a prefix of this length, and most scans stay within one
/// such group. A medium can use it for prefix filters.
pub const GROUP_PREFIX: usize = 14;

/// Keys that start with this byte are reserved for the medium's own use.
pub const MEDIUM_KEYS: u8 = b'm';
/// Keys that start with this byte are reserved for the medium's records of the owners of blobs.
pub const SUMMARY_KEYS: u8 = b'o';

pub const FORMAT: &[u8] = b"f";
pub const COPIES: Range<&[u8]> = b"c"..b"d";
pub const SPARE_COPIES: Range<&[u8]> = b"z"..b"{";
pub const CHANGE_LOGS: Range<&[u8]> = b"l"..b"m";
pub const PACKS: Range<&[u8]> = b"p"..b"q";
/// The staged batches and the volumes.
pub const WITH_BLOBS: Range<&[u8]> = b"s"..b"w";
pub const VOLUMES: Range<&[u8]> = b"v"..b"w";

/// How many rows are removed one by one before a range is removed instead.
pub const POINT_DELETES_MAX: usize = 1024;

/// How many rows [`visit_some`] reads.
const VISITS_MAX: usize = 4096;

pub type Key = SmallVec<[u8; 32]>;

/// The kinds of row that a volume has.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Table {
    Entries = b'd',
    Inodes = b'i',
    Meta = b'n',
    Extents = b'x',
}

/// An inode, and the record that last changed it or anything it holds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Versioned {
    pub version: Index,
    pub inode: Inode,
}

pub fn copy(volume: VolumeId) -> Key {
    join(&[b"c", &volume.0.to_be_bytes()])
}

pub fn pack(pack: PackId) -> Key {
    join(&[b"p", &pack.bits().to_be_bytes()])
}

pub fn spare_copy(volume: VolumeId) -> Key {
    join(&[b"z", &volume.0.to_be_bytes()])
}

/// The keys of a volume's change log, and those of all its tables.
pub fn keys_of(volume: VolumeId) -> [Range<Vec<u8>>; 2] {
    let first = |kind, next| join(&[&[kind], &volume.0.to_be_bytes(), &[next]]).to_vec();
    (*b"lv").map(|kind| first(kind, 0)..first(kind, u8::MAX))
}

/// The keys that a volume's rows can have, table by table.
pub fn tables(volume: VolumeId) -> [Range<Key>; 4] {
    let [entries, inodes, extents] = files(volume, &(InodeId(0)..InodeId(u64::MAX)));
    [entries, inodes, meta_range(volume, None), extents]
}

/// The keys of the rows that these inodes have in a table.
pub fn groups(volume: VolumeId, table: Table, inodes: &Range<InodeId>) -> Range<Key> {
    let first = |inode| match table {
        Table::Extents => extent(volume, inode, 0),
        _ => group(volume, table, inode),
    };
    first(inodes.start)..first(inodes.end)
}

/// The keys of all rows that these inodes have.
pub fn files(volume: VolumeId, inodes: &Range<InodeId>) -> [Range<Key>; 3] {
    [Table::Entries, Table::Inodes, Table::Extents].map(|table| groups(volume, table, inodes))
}

pub fn changes(volume: VolumeId, through: Index) -> Key {
    join(&[b"l", &volume.0.to_be_bytes(), &through.0.to_be_bytes()])
}

pub fn staged_rows(volume: VolumeId, number: u64) -> Key {
    join(&[b"s", &volume.0.to_be_bytes(), &number.to_be_bytes()])
}

pub fn suspect(volume: VolumeId, block: &Block) -> Key {
    let numbers = [block.inode.0, block.start, block.end].map(u64::to_be_bytes);
    join(&[b"d", &volume.0.to_be_bytes(), numbers.as_flattened()])
}

/// The keys of all of a volume's suspect blocks.
pub fn suspects(volume: VolumeId) -> Range<Key> {
    let first = |inode| suspect(volume, &Block { inode: InodeId(inode), start: 0, end: 0 });
    first(0)..first(u64::MAX)
}

pub fn table(volume: VolumeId, table: Table) -> Key {
    join(&[b"v", &volume.0.to_be_bytes(), &[table as u8]])
}

pub fn group(volume: VolumeId, table: Table, inode: InodeId) -> Key {
    join(&[b"v", &volume.0.to_be_bytes(), &[table as u8], &inode.0.to_be_bytes()])
}

pub fn inode(volume: VolumeId, inode: InodeId) -> Key {
    group(volume, Table::Inodes, inode)
}

pub fn entry(volume: VolumeId, dir: InodeId, name: &Name) -> Key {
    join(&[&cookie(volume, dir, name.cookie()), name.as_bytes()])
}

/// Just before the entries with this cookie.
pub fn cookie(volume: VolumeId, dir: InodeId, cookie: Cookie) -> Key {
    join(&[&group(volume, Table::Entries, dir), &cookie.0.to_be_bytes()])
}

/// The keys of a directory's entries, from just after `after` on.
pub fn listing(volume: VolumeId, dir: InodeId, after: Option<&Name>) -> Range<Key> {
    let start = match after {
        Some(name) => following(&entry(volume, dir, name)),
        None => cookie(volume, dir, Cookie::START),
    };
    start..cookie(volume, dir, Cookie(u64::MAX))
}

pub fn meta(volume: VolumeId, meta: MetaKey) -> Key {
    join(&[&table(volume, Table::Meta), &encode(&meta)])
}

/// The keys of a volume's metadata entries, from just after `after` on.
pub fn meta_range(volume: VolumeId, after: Option<MetaKey>) -> Range<Key> {
    let all = table(volume, Table::Meta);
    let end = join(&[&all, &[u8::MAX]]);
    after.map_or(all, |after| following(&meta(volume, after)))..end
}

pub fn extent(volume: VolumeId, inode: InodeId, end: u64) -> Key {
    join(&[&group(volume, Table::Extents, inode), &end.to_be_bytes()])
}

/// The range of keys that stands for these bytes of a file.
pub fn bytes(volume: VolumeId, inode: InodeId, bytes: &Range<u64>) -> Range<Key> {
    extent(volume, inode, bytes.start)..extent(volume, inode, bytes.end)
}

/// The least key that is greater than `key`.
pub fn following(key: &[u8]) -> Key {
    join(&[key, &[0]])
}

/// The range that holds `key` and no other.
pub fn only(key: &[u8]) -> Range<Key> {
    key.into()..following(key)
}

/// The same keys, as disjoint ranges in order.
pub fn coalesce<K: Ord + Clone>(mut ranges: Vec<Range<K>>) -> Vec<Range<K>> {
    ranges.sort_unstable_by(|a, b| a.start.cmp(&b.start));
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches && last.end < next.end {
            last.end.clone_from(&next.end);
        }
        touches
    });
    ranges
}

pub fn borrow(keys: &Range<Key>) -> Range<&[u8]> {
    &keys.start..&keys.end
}

#[inline]
fn join(parts: &[&[u8]]) -> Key {
    let (mut buffer, mut len) = ([0; 32], 0);
    for part in parts {
        let Some(place) = buffer.get_mut(len..len + part.len()) else {
            return parts.concat().into();
        };
        place.copy_from_slice(part);
        len += part.len();
    }
    Key::from_buf_and_len(buffer, len)
}

pub fn volume_of(key: &[u8]) -> Result<VolumeId, Damage> {
    field(key, 1).map(|bytes| VolumeId(u32::from_be_bytes(bytes)))
}

/// The number of a staged batch, or the index of a row of the change log.
pub fn number_of(key: &[u8]) -> Result<u64, Damage> {
    field(key, 5).map(u64::from_be_bytes)
}

pub fn block_of(suspect: &[u8]) -> Result<Block, Damage> {
    let number = |at| field(suspect, at).map(u64::from_be_bytes);
    Ok(Block { inode: InodeId(number(5)?), start: number(13)?, end: number(21)? })
}

pub fn is_extent(key: &[u8]) -> bool {
    key.first() == Some(&b'v') && key.get(5) == Some(&(Table::Extents as u8))
}

pub fn is_meta(key: &[u8]) -> bool {
    key.get(5) == Some(&(Table::Meta as u8))
}

pub fn is_staged(key: &[u8]) -> bool {
    key.first() == Some(&b's')
}

pub fn is_entry(key: &[u8]) -> bool {
    key.get(5) == Some(&(Table::Entries as u8))
}

pub fn inode_of(key: &[u8]) -> Result<InodeId, Damage> {
    field(key, 6).map(|bytes| InodeId(u64::from_be_bytes(bytes)))
}

pub fn end_of(key: &[u8]) -> Result<u64, Damage> {
    field(key, GROUP_PREFIX).map(u64::from_be_bytes)
}

pub fn name_of(key: &[u8]) -> Result<Name, Damage> {
    Name::new(key.get(GROUP_PREFIX + 8..).unwrap_or_default()).map_err(|_| Damage::Store)
}

pub fn meta_key_of(key: &[u8]) -> Result<MetaKey, Damage> {
    decode(key.get(6..).unwrap_or_default())
}

fn field<const N: usize>(key: &[u8], at: usize) -> Result<[u8; N], Damage> {
    key.get(at..).and_then(<[u8]>::first_chunk).copied().ok_or(Damage::Store)
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(96)).expect("a vector grows")
}

pub fn decode<'a, T: Deserialize<'a>>(value: &'a [u8]) -> Result<T, Damage> {
    postcard::from_bytes(value).map_err(|_| Damage::Store)
}

/// Calls `visit` on the first few rows in `keys`, and takes them out of the range. That is then empty if
/// there are no more.
pub fn visit_some(
    view: &impl View,
    keys: &mut Range<Key>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<(), Damage>,
) -> Result<(), Damage> {
    let (all, mut count) = (keys.clone(), 0);
    let mut rows = view.scan(borrow(&all));
    while let Some((key, value)) = rows.next()? {
        if count == VISITS_MAX {
            keys.start = key.into();
            return Ok(());
        }
        visit(key, value)?;
        count += 1;
    }
    keys.start.clone_from(&keys.end);
    Ok(())
}

/// Removes a row. A Maildir creates and removes names endlessly, and its listing must not step over
/// a tombstone for each. So a directory entry is always retracted, even when it is being replaced.
pub fn remove(batch: &mut impl Batch, key: &[u8]) {
    if is_entry(key) { batch.retract(key) } else { batch.delete(key) }
}

/// Removes the rows in `keys`, calls `each` on every one, and returns whether there were any. The
/// batch stays small however many rows there are.
pub fn clear<B: Batch>(
    view: &impl View,
    batch: &mut B,
    keys: Range<&[u8]>,
    mut each: impl FnMut(&mut B, &[u8], &[u8]) -> Result<(), Damage>,
) -> Result<bool, Damage> {
    let mut rows = view.scan(keys.clone());
    let mut count = 0;
    while let Some((key, value)) = rows.next()? {
        each(batch, key, value)?;
        count += 1;
        if count <= POINT_DELETES_MAX {
            remove(batch, key);
        }
    }
    if count > POINT_DELETES_MAX {
        batch.delete_range(keys);
    }
    Ok(count > 0)
}
