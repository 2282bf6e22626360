//! The row that describes a pack.

use std::collections::BTreeMap;
use std::ops::Range;

use crc_fast::{CrcAlgorithm, Digest};
use emberfs_types::{Damage, Timestamp, VolumeId};
use serde::{Deserialize, Serialize};

use crate::{Batch, PackId, PackName, Rows, ShelfId, View, blobs_of, key};

/// What the index knows of a pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pack {
    /// Its file.
    pub name: PackName,
    /// Its disk, or [`ShelfId::UNKNOWN`] if its row was lost and no disk has been found to have it.
    pub shelf: ShelfId,
    /// Which turn of the lap rewrites it.
    pub bin: u8,
    /// When the repack that wrote it began. The packs of one repack are a *generation*.
    pub written: Timestamp,
    /// Its length, once it has been written.
    pub len: u64,
    /// How many of its bytes extents point to.
    pub live: u64,
    /// Its [`PackHash`], unless it is unfinished or its row was lost.
    pub hash: Option<u64>,
    /// Whether it is kept, even across a restart, for an import that is to point to it.
    pub is_held: bool,
}

impl Pack {
    /// A pack that has yet to be written.
    pub(crate) fn unwritten(name: PackName, shelf: ShelfId) -> Self {
        let written = Timestamp::default();
        Self { name, shelf, bin: 0, written, len: 0, live: 0, hash: None, is_held: false }
    }

    /// Reads one row.
    pub fn read(view: &impl View, id: PackId) -> Result<Option<Self>, Damage> {
        view.get(&key::pack(id), |value| key::decode(value))?.transpose()
    }

    pub(crate) fn read_all(view: &impl View) -> Result<BTreeMap<PackId, Self>, Damage> {
        let (mut rows, mut packs) = (view.scan(key::PACKS), BTreeMap::new());
        while let Some((_, value)) = rows.next()? {
            let pack: Self = key::decode(value)?;
            packs.insert(pack.name.id, pack);
        }
        Ok(packs)
    }

    pub(crate) fn write(&self, batch: &mut impl Batch) {
        batch.put(&key::pack(self.name.id), &key::encode(self));
    }
}

/// The CRC-64 of a whole pack.
pub struct PackHash(Box<Digest>);

impl Default for PackHash {
    fn default() -> Self {
        Self(Box::new(Digest::new(CrcAlgorithm::Crc64Nvme)))
    }
}

impl PackHash {
    /// Adds the next bytes.
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The hash of the bytes so far.
    pub fn value(&self) -> u64 {
        self.0.finalize()
    }
}

/// Counts the live bytes of packs afresh in an index that has been rebuilt, and gives a row to each
/// pack that has lost its own. Returns whether there are any packs.
pub fn recount(view: &impl View, batch: &mut impl Batch) -> Result<bool, Damage> {
    count(view, batch, Pack::read_all(view)?, &[key::WITH_BLOBS])
}

/// As [`recount`], for the packs of one volume, none of which has lost its row.
pub fn recount_volume(
    view: &impl View,
    batch: &mut impl Batch,
    volume: VolumeId,
) -> Result<(), Damage> {
    let mut packs = Pack::read_all(view)?;
    packs.retain(|_, pack| pack.name.volume == volume);
    if !packs.is_empty() {
        let staged = key::staged_rows(volume, 0)..key::staged_rows(volume, u64::MAX);
        let [.., extents] = key::tables(volume);
        count(view, batch, packs, &[key::borrow(&staged), key::borrow(&extents)])?;
    }
    Ok(())
}

/// Writes the `packs` with the live bytes that the rows in `ranges` name.
fn count(
    view: &impl View,
    batch: &mut impl Batch,
    mut packs: BTreeMap<PackId, Pack>,
    ranges: &[Range<&[u8]>],
) -> Result<bool, Damage> {
    for pack in packs.values_mut() {
        pack.live = 0;
    }
    for keys in ranges {
        let mut rows = view.scan(keys.clone());
        while let Some((key, value)) = rows.next()? {
            for (address, owner) in blobs_of(key, value)? {
                let Some(id) = address.pack() else { continue };
                let name = PackName { volume: owner.volume, id };
                let lost = || Pack::unwritten(name, ShelfId::UNKNOWN);
                packs.entry(id).or_insert_with(lost).live += u64::from(owner.len);
            }
        }
    }
    for pack in packs.values() {
        pack.write(batch);
    }
    Ok(!packs.is_empty())
}

#[test]
fn golden() {
    let mut hash = PackHash::default();
    hash.update(b"pack");
    emberfs_golden::Golden::new("packs")
        .postcard::<Pack>("pack")
        .bytes("hash", hash.value().to_le_bytes())
        .text("format", &crate::writer::FORMAT_WITH_PACKS.to_string())
        .check();
}
