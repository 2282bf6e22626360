//! Reads of the shared area. Each is one get or one scan, so it never sees half a digest.
//!
//! An engine uses only [`SharedArea::peek`]. Everything else here may wait for the disk.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use emberfs_types::{
    Block, Cookie, Damage, DataMap, Entry, IO_MAX, Inode, InodeId, MetaKey, Name, Query, Reading,
    SharedArea, VolumeId,
};
use serde::de::DeserializeOwned;

use crate::extent::Extent;
use crate::key::{self, Table, Versioned};
use crate::lost::{Checked, LostRows};
use crate::{Medium, NonBlockingRead, PackId, Rows, View, patch};

/// How many rows are preloaded through one view, which keeps old memtables while it lives.
const PRELOAD_STEP: usize = 4096;

/// How many extents one [`Query::NextData`] or [`Query::DataMap`] passes over.
const NEXT_DATA_EXTENTS: usize = 1 << 16;

/// How many pieces a [`DataMap`] has at most.
const PIECES_MAX: usize = 1 << 14;

/// Reads the shared area, while it is being digested into.
#[derive(Clone)]
pub struct Reader<M>(M, Arc<LostRows>);

impl<M: Medium> SharedArea for Reader<M> {
    fn peek(&self, volume: VolumeId, query: &Query) -> Option<Result<Reading, Damage>> {
        let (lost, try_read) = (self.1.get(volume), self.0.try_read());
        let found = VolumeView(Checked::new(&try_read, volume, lost), volume).answer(query);
        (!try_read.gave_up() && !matches!(found, Err(Damage::Unavailable(_)))).then_some(found)
    }
}

impl<M: Medium> Reader<M> {
    pub(crate) fn new(medium: M, lost: Arc<LostRows>) -> Self {
        Self(medium, lost)
    }

    fn of(&self, volume: VolumeId) -> VolumeView<impl View> {
        let lost = self.1.get(volume);
        VolumeView(Checked::new(self.0.view(), volume, lost), volume)
    }

    fn with_packs(&self, volume: VolumeId) -> VolumeView<impl View> {
        let lost = self.1.get(volume);
        VolumeView(Checked::new(self.0.urgent_snapshot(), volume, lost), volume)
    }

    /// Does a [`StoreJob::Fetch`](emberfs_types::StoreJob::Fetch). [`Damage::Unavailable`] means that it is
    /// one for [`Self::fetch_cold`].
    pub fn fetch(&self, volume: VolumeId, query: &Query) -> Result<Reading, Damage> {
        let found = self.of(volume).answer(query)?;
        if let Reading::Entry(Some(entry)) = found {
            // The caller will need the inode next, so load it now to save a second fetch.
            self.inode(volume, entry.inode)?;
        }
        Ok(found)
    }

    /// The same, but reads packs too, and so may wait for a slow disk.
    pub fn fetch_cold(&self, volume: VolumeId, query: &Query) -> Result<Reading, Damage> {
        self.with_packs(volume).answer(query)
    }

    /// Reads what a client would, so that it is cached when one does. Packs are left alone.
    pub fn warm(&self, volume: VolumeId, ranges: &[(InodeId, u64, u32)]) -> Result<(), Damage> {
        for &(inode, offset, len) in ranges {
            self.inode(volume, inode)?;
            if len > 0 {
                match self.of(volume).bytes(inode, offset, IO_MAX.min(len as usize)) {
                    Ok(_) | Err(Damage::Unavailable(_)) => {}
                    Err(damage) => return Err(damage),
                }
            }
        }
        Ok(())
    }

    /// The first pack that a query needs, if it needs any.
    pub fn first_pack(&self, volume: VolumeId, query: &Query) -> Result<Option<PackId>, Damage> {
        let Query::Bytes { inode, offset, len } = *query else { return Ok(None) };
        let block = Block { inode, start: offset, end: offset.saturating_add(len.into()) };
        patch::first_pack(&self.0.view(), volume, &block)
    }

    /// Reads a volume's names and inodes into the caches, in steps. `go_on` gets the size of the
    /// last step, and returns whether to continue.
    pub fn preload(
        &self,
        volume: VolumeId,
        mut go_on: impl FnMut(usize) -> bool,
    ) -> Result<(), Damage> {
        // The names come just before the inodes.
        let mut keys = key::table(volume, Table::Entries)..key::table(volume, Table::Meta);
        let mut bytes = 0;
        while go_on(std::mem::take(&mut bytes)) {
            let (view, step) = (self.0.view(), keys.clone());
            let mut rows = view.scan(key::borrow(&step));
            for _ in 0..PRELOAD_STEP {
                let Some((key, value)) = rows.next()? else { return Ok(()) };
                bytes += key.len() + value.len();
                keys.start = key::following(key);
            }
        }
        Ok(())
    }

    /// As [`Query::Inode`].
    pub fn inode(&self, volume: VolumeId, inode: InodeId) -> Result<Option<Inode>, Damage> {
        self.of(volume).inode(inode)
    }

    /// As [`Query::Entry`].
    pub fn entry(
        &self,
        volume: VolumeId,
        dir: InodeId,
        name: &Name,
    ) -> Result<Option<Entry>, Damage> {
        self.of(volume).entry(dir, name)
    }

    /// As [`Query::List`].
    pub fn list(
        &self,
        volume: VolumeId,
        dir: InodeId,
        after: Cookie,
        limit: usize,
    ) -> Result<Vec<(Name, Entry)>, Damage> {
        self.of(volume).list(dir, after, limit)
    }

    /// As [`Query::Bytes`], into the start of `into`.
    pub fn read(
        &self,
        volume: VolumeId,
        inode: InodeId,
        offset: u64,
        into: &mut [u8],
    ) -> Result<(), Damage> {
        let hot = self.of(volume).bytes(inode, offset, into.len());
        let bytes = match hot {
            Err(Damage::Unavailable(_)) => self.with_packs(volume).bytes(inode, offset, into.len()),
            hot => hot,
        }?;
        into[..bytes.len()].copy_from_slice(&bytes);
        Ok(())
    }

    /// As [`Query::Meta`].
    pub fn metadata(&self, volume: VolumeId) -> Result<Vec<(MetaKey, Bytes)>, Damage> {
        self.of(volume).metadata()
    }
}

/// A view of one volume.
struct VolumeView<V>(Checked<V>, VolumeId);

impl<V: View> VolumeView<V> {
    fn answer(&self, query: &Query) -> Result<Reading, Damage> {
        Ok(match *query {
            Query::Inode(inode) => Reading::Inode(self.inode(inode)?),
            Query::Entry { dir, ref name } => Reading::Entry(self.entry(dir, name)?),
            Query::List { dir, after, limit } => Reading::List(self.list(dir, after, limit)?),
            Query::Bytes { inode, offset, len } => {
                Reading::Bytes(self.bytes(inode, offset, len as usize)?)
            }
            Query::NextData { inode, offset } => Reading::NextData(self.next_data(inode, offset)?),
            Query::DataMap { inode, start, end } => {
                Reading::DataMap(self.data_map(inode, start..end)?.into())
            }
            Query::Meta => Reading::Meta(self.metadata()?),
        })
    }

    fn get<T: DeserializeOwned>(&self, key: &[u8]) -> Result<Option<T>, Damage> {
        self.0.get(key, |value| key::decode(value))?.transpose()
    }

    fn inode(&self, inode: InodeId) -> Result<Option<Inode>, Damage> {
        Ok(self.get::<Versioned>(&key::inode(self.1, inode))?.map(|row| row.inode))
    }

    fn entry(&self, dir: InodeId, name: &Name) -> Result<Option<Entry>, Damage> {
        self.get(&key::entry(self.1, dir, name))
    }

    fn list(
        &self,
        dir: InodeId,
        after: Cookie,
        limit: usize,
    ) -> Result<Vec<(Name, Entry)>, Damage> {
        let from = |cookie| key::cookie(self.1, dir, Cookie(cookie));
        let keys = from(after.0.saturating_add(1))..from(u64::MAX);
        let mut rows = self.0.scan(key::borrow(&keys));
        let mut entries = Vec::new();
        while let Some((key, value)) = rows.next()? {
            let name = key::name_of(key)?;
            if !Cookie::fits(&entries, limit, || name.cookie()) {
                break;
            }
            entries.push((name, key::decode(value)?));
        }
        Ok(entries)
    }

    fn bytes(&self, inode: InodeId, offset: u64, len: usize) -> Result<Bytes, Damage> {
        let (mut bytes, mut damage) = (Vec::new(), None::<Block>);
        let wanted = offset..offset.saturating_add(len as u64);
        let keys = Extent::keys(self.1, inode, &wanted);
        let mut rows = self.0.scan(key::borrow(&keys));
        while let Some((key, value)) = rows.next()? {
            let (span, extent) = Extent::parse(key, value)?;
            let Range { start, end } = span.start.max(wanted.start)..span.end.min(wanted.end);
            if start < end {
                let at = (start - offset) as usize..(end - offset) as usize;
                bytes.resize(at.end, 0);
                let damaged =
                    extent.narrow(start - span.start, end - start).copy_to(&self.0, &mut bytes[at]);
                let damaged = damaged.ok_or(Damage::Unavailable(self.1))?;
                if let Some((first, last)) = damaged.first().zip(damaged.last()) {
                    let (start, end) = (start + first.start as u64, start + last.end as u64);
                    // The scan goes on, so that one repair is enough for the whole read.
                    damage.get_or_insert(Block { inode, start, end }).end = end;
                }
            }
            if end == wanted.end {
                break;
            }
        }
        damage.map_or_else(|| Ok(bytes.into()), |block| Err(Damage::Block(self.1, block)))
    }

    fn next_data(&self, inode: InodeId, offset: u64) -> Result<Option<Range<u64>>, Damage> {
        let keys = Extent::keys(self.1, inode, &(offset..u64::MAX));
        let (mut rows, mut data) = (self.0.scan(key::borrow(&keys)), None::<Range<u64>>);
        for _ in 0..NEXT_DATA_EXTENTS {
            let Some((key, value)) = rows.next()? else { break };
            let (span, _) = Extent::parse(key, value)?;
            match &mut data {
                None => data = Some(span),
                Some(data) if data.end == span.start => data.end = span.end,
                Some(_) => break,
            }
        }
        Ok(data)
    }

    fn data_map(&self, inode: InodeId, range: Range<u64>) -> Result<DataMap, Damage> {
        let keys = Extent::keys(self.1, inode, &range);
        let (mut rows, mut map) = (self.0.scan(key::borrow(&keys)), DataMap::default());
        map.end = range.end;
        for count in 1.. {
            let Some((key, value)) = rows.next()? else { break };
            let (span, _) = Extent::parse(key, value)?;
            let end = span.end;
            if map.push(span) == PIECES_MAX || count == NEXT_DATA_EXTENTS || end >= range.end {
                map.end = end;
                break;
            }
        }
        Ok(map)
    }

    fn metadata(&self) -> Result<Vec<(MetaKey, Bytes)>, Damage> {
        let keys = key::meta_range(self.1, None);
        let mut rows = self.0.scan(key::borrow(&keys));
        let mut metadata = Vec::new();
        while let Some((key, value)) = rows.next()? {
            metadata.push((key::meta_key_of(key)?, Bytes::copy_from_slice(value)));
        }
        metadata.sort_unstable_by_key(|&(meta, _)| meta);
        Ok(metadata)
    }
}
