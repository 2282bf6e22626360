//! Lists the rows of a new backup, or those of [some inodes](super::changes), in order, from a snapshot and the parent's index.
//!
//! What an unchanged inode holds is taken from the parent's index without reading the snapshot. In a
//! file that has changed, each of the parent's extents is kept if the file still has the same bytes
//! there. So a whole scan does not rest on the parent having come from this copy, or even from this cluster.

use std::collections::BTreeSet;
use std::ops::Range;

use emberfs_store::{DataRange, View, VolumeSnapshot};
use emberfs_types::{Index, Inode, InodeId, Kind, Timestamp};

use super::changes::Unvisited;
use super::read_ahead::ReadAhead;
use super::trash::Removed;
use super::upload::Uploader;
use crate::index::{Attributes, Cursor, Extent, Key, Part, Row, Value};
use crate::manifest::{ObjectId, Seen};
use crate::{Error, Result, crypto};

/// Small extents are joined up to this size. Larger ones would compress a little better, but an
/// overwrite of one byte uploads its whole extent again.
const JOINED_MAX: u64 = 16 << 10;
/// How many unreadable bytes stand for lost rows, whose true extent nobody knows.
const LOST_ROWS_BYTES: u64 = 4096;
/// The version of an inode some of whose rows are lost. The next backup does not take it for unchanged.
const INCOMPLETE: Index = Index(u64::MAX);
/// After so many inodes, a scan looks whether the backup has been cancelled.
const CANCEL_CHECK_EVERY: usize = 1024;

pub struct Scan<'a, 'u, 'scope, V> {
    pub snapshot: &'a VolumeSnapshot<V>,
    /// The parent's rows of the inodes that are to be visited.
    pub parent: Cursor<'a>,
    /// The totals of its rows, unless all are to be visited.
    pub unvisited: Option<&'u mut Unvisited>,
    pub seen: &'u mut Seen,
    /// The parent's packs that the new backup may go on using.
    pub reusable: &'a BTreeSet<ObjectId>,
    /// The parent's last index, if the volume's history must include the parent. The parent then has
    /// every inode that has not changed since.
    pub shared_up_to: Option<Index>,
    /// False if the parent may lack inodes all the same, because their rows were lost.
    pub is_parent_whole: bool,
    pub removed: Option<&'a Removed>,
    pub read_ahead: ReadAhead,
    pub uploader: &'u mut Uploader<'scope, 'a, V>,
}

impl<V: View + Sync> Scan<'_, '_, '_, V> {
    pub fn visit_only(mut self, inodes: &BTreeSet<InodeId>) -> Result<()> {
        for (count, &id) in inodes.iter().enumerate() {
            if let Some((version, inode)) = self.snapshot.inode(id)? {
                self.visit(id, version, inode)?;
            }
            if count % CANCEL_CHECK_EVERY == 0 {
                self.uploader.throttle(0)?;
            }
        }
        while self.old_row_if(|_| true)?.is_some() {}
        Ok(())
    }

    pub fn visit_all(mut self) -> Result<()> {
        let mut first = InodeId(0);
        if self.snapshot.may_lack_inodes() {
            self.uploader.count_unreadable(LOST_ROWS_BYTES);
        }
        if self.snapshot.may_lack_top()
            && self.snapshot.inodes(InodeId::ROOT)?.first().is_none_or(|it| it.0 != InodeId::ROOT)
        {
            // Its names lead to everything else. A restore closes it to all but the restoring user.
            let top = Inode::empty(Kind::Directory, 0o700, Timestamp::default());
            self.incomplete(InodeId::ROOT, &Attributes::new(&top, Index(0)))?;
        }
        loop {
            let inodes = self.snapshot.inodes(first)?;
            let Some((last, ..)) = inodes.last() else { return Ok(()) };
            first = last.next();
            for &(id, version, inode) in &inodes {
                self.visit(id, version, inode)?;
            }
            self.uploader.throttle(0)?;
        }
    }

    fn visit(&mut self, id: InodeId, version: Index, inode: Inode) -> Result<()> {
        let attributes = Attributes::new(&inode.unhidden(), version);
        match self.removed {
            _ if inode.links > 0 => self.inode(id, &attributes)?,
            Some(Removed { saved, .. }) if id == saved.log && !saved.span.is_empty() => {
                self.uploader.put(Key::attributes(id), Value::Attributes(attributes))?;
                self.upload(id, saved.span.clone())?;
            }
            Some(removed) if removed.inodes.contains(&id) => self.inode(id, &attributes)?,
            // It is only waiting to be closed or purged.
            _ => return Ok(()),
        }
        self.seen.note(id, &attributes);
        Ok(())
    }

    /// Takes the parent's next row, if its key is wanted.
    fn old_row_if(&mut self, wanted: impl FnOnce(&Key) -> bool) -> Result<Option<Row>> {
        let row = self.parent.next_if(wanted)?;
        if let Some((unvisited, (_, value))) = self.unvisited.as_mut().zip(row.as_ref()) {
            let mismatch = || Error::Damaged("the last backup's manifest".into());
            unvisited.subtract(value).ok_or_else(mismatch)?;
        }
        Ok(row)
    }

    fn inode(&mut self, id: InodeId, attributes: &Attributes) -> Result<()> {
        let (key, value) = (Key::attributes(id), Value::Attributes(*attributes));
        while self.old_row_if(|old| *old < key)?.is_some() {}
        let old = self.old_row_if(|old| *old == key)?.map(|(_, old)| old);
        // The parent has made up the attributes of a top directory whose inode was lost.
        let is_alike = |old: Attributes| {
            old.ctime == attributes.ctime || (id == InodeId::ROOT && old.version == INCOMPLETE)
        };
        if Some(attributes.version) <= self.shared_up_to
            && attributes.links > 0
            && !matches!(old, Some(Value::Attributes(old)) if is_alike(old))
            && (old.is_some() || self.is_parent_whole)
        {
            return Err(Error::OtherHistory);
        }
        let is_unchanged = old == Some(value);
        let kind = if attributes.is(Kind::Directory) { Kind::Directory } else { Kind::File };
        if self.snapshot.may_lack_contents(id, kind) && !(is_unchanged && kind == Kind::Directory) {
            return self.incomplete(id, attributes);
        }
        self.uploader.put(key, value)?;
        if kind == Kind::File {
            return self.file(id, attributes.size, is_unchanged);
        }
        if is_unchanged {
            while let Some((key, value)) = self.old_row_if(|key| key.inode == id)? {
                self.uploader.put(key, value)?;
            }
            return Ok(());
        }
        self.directory(id)
    }

    /// Marks an inode some of whose rows are lost. A directory keeps the entries that are left.
    fn incomplete(&mut self, id: InodeId, attributes: &Attributes) -> Result<()> {
        let marked = Attributes { version: INCOMPLETE, ..*attributes };
        self.uploader.put(Key::attributes(id), Value::Attributes(marked))?;
        if attributes.is(Kind::Directory) {
            self.directory(id)?;
        }
        self.uploader.count_unreadable(attributes.size.max(LOST_ROWS_BYTES));
        self.uploader.put(Key::extent(id, 0), Value::Unreadable)
    }

    fn directory(&mut self, dir: InodeId) -> Result<()> {
        let mut after = None;
        loop {
            let entries = self.snapshot.entries(dir, after.as_ref())?;
            let Some((last, _)) = entries.last() else { return Ok(()) };
            after = Some(last.clone());
            for (name, entry) in entries {
                let (inode, is_directory) = (entry.inode, entry.kind == Kind::Directory);
                self.uploader.put(Key::entry(dir, name), Value::Entry { inode, is_directory })?;
            }
        }
    }

    fn file(&mut self, id: InodeId, size: u64, is_unchanged: bool) -> Result<()> {
        // While this holds, what lies between the extents that are kept is known to be holes.
        let mut keeps_all = is_unchanged;
        let mut done = 0;
        while let Some((key, value)) = self.old_row_if(|key| key.inode == id)? {
            let (&Part::Extent(offset), Value::Extent(extent)) = (&key.part, value) else {
                // What the parent could not read may have been repaired since.
                keeps_all &= value != Value::Unreadable;
                continue;
            };
            if !self.reusable.contains(&extent.pack)
                || !(is_unchanged || self.still_has(id, offset, &extent)?)
            {
                keeps_all = false;
                continue;
            }
            self.read_ahead.interrupt();
            if !keeps_all {
                self.upload(id, done..offset)?;
            }
            self.uploader.put(key, value)?;
            done = offset + u64::from(extent.len);
        }
        if keeps_all { Ok(()) } else { self.upload(id, done..size) }
    }

    /// Whether the file has exactly the extent's bytes at `offset`, with no hole among them.
    fn still_has(&mut self, id: InodeId, offset: u64, extent: &Extent) -> Result<bool> {
        let mut bytes = Vec::with_capacity(extent.len as usize);
        let snapshot = self.snapshot;
        // The upload deals with a damaged block.
        let mut is_sound = true;
        for_each_range(snapshot, id, offset..offset + u64::from(extent.len), |range| {
            is_sound &= snapshot.read(&range, &mut bytes).is_ok();
            Ok(())
        })?;
        self.uploader.throttle(bytes.len() as u64)?;
        Ok(is_sound && bytes.len() == extent.len as usize && crypto::hash(&bytes) == extent.hash)
    }

    fn upload(&mut self, id: InodeId, span: Range<u64>) -> Result<()> {
        let mut joined: Vec<DataRange> = Vec::new();
        self.read_ahead.for_each(self.snapshot, id, span, |range| {
            if let Some((first, last)) = joined.first().zip(joined.last())
                && (last.span.end < range.span.start
                    || range.span.end - first.span.start > JOINED_MAX)
            {
                self.uploader.put_data(id, std::mem::take(&mut joined))?;
            }
            joined.push(range);
            Ok(())
        })?;
        self.uploader.put_data(id, joined)
    }
}

pub fn for_each_range<V: View>(
    snapshot: &VolumeSnapshot<V>,
    inode: InodeId,
    mut span: Range<u64>,
    mut each: impl FnMut(DataRange) -> Result<()>,
) -> Result<()> {
    while !span.is_empty() {
        let ranges = snapshot.data(inode, &span)?;
        span.start = ranges.last().map_or(span.end, |last| last.span.end);
        ranges.into_iter().try_for_each(&mut each)?;
    }
    Ok(())
}
