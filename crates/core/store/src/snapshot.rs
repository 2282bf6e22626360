//! Reads one volume from a snapshot, in order of inode and a page at a time. Backups use this.

use std::ops::Range;
use std::sync::Arc;

use emberfs_types::{
    Block, Cookie, Damage, Entry, Index, Inode, InodeId, Kind, MetaKey, Name, Position, Timestamp,
    Trash, VolumeId,
};

use crate::changed::{self, Changed};
use crate::extent::Extent;
use crate::key::{self, Table, Versioned};
use crate::lost::{Checked, CopyRow, LostRanges};
use crate::{Rows, View};

/// The most rows that one call returns.
const PAGE_ROWS: usize = 1024;

/// A volume as it was at one position. A read fails wherever damage may have cost a row or a byte.
pub struct VolumeSnapshot<V> {
    view: Checked<V>,
    volume: VolumeId,
    position: Position,
    /// The lost rows that reads pass over.
    passed_over: Option<Arc<LostRanges>>,
}

/// A range of a file that holds data. [`VolumeSnapshot::read`] gives its bytes.
pub struct DataRange {
    /// The offsets in the file.
    pub span: Range<u64>,
    /// The file.
    pub inode: InodeId,
    /// The extent's row, narrowed to `span`.
    row: Vec<u8>,
}

impl<V: View> VolumeSnapshot<V> {
    /// Opens a volume in a view that never changes, unless the copy is incomplete.
    pub fn open(view: V, volume: VolumeId) -> Result<Option<Self>, Damage> {
        let (view, copy) = Checked::of_snapshot(view, volume)?;
        Ok(copy.is_readable().then_some(Self {
            view,
            volume,
            position: copy.digested,
            passed_over: None,
        }))
    }

    /// If rows have been lost and `agrees` says so, has reads pass over them instead of failing.
    /// [`Self::may_lack_inodes`] and [`Self::may_lack_contents`] then say what is incomplete.
    pub fn pass_over_lost_rows(&mut self, agrees: impl FnOnce(Damage) -> bool) {
        if self.view.lost().is_some() && agrees(Damage::Rows(self.volume)) {
            self.passed_over = self.view.take_lost();
        }
    }

    /// Whether [`Self::inodes`] may pass over some.
    pub fn may_lack_inodes(&self) -> bool {
        self.passes_over(Table::Inodes, &(InodeId(0)..InodeId(u64::MAX)))
    }

    /// Whether [`Self::inodes`] may pass over the top directory. The volume would then look empty.
    pub fn may_lack_top(&self) -> bool {
        self.passes_over(Table::Inodes, &(InodeId::ROOT..InodeId::ROOT.next()))
    }

    /// Whether reads may pass over some of an inode's entries or extents.
    pub fn may_lack_contents(&self, inode: InodeId, kind: Kind) -> bool {
        let table = if kind == Kind::Directory { Table::Entries } else { Table::Extents };
        self.passes_over(table, &(inode..inode.next()))
    }

    fn passes_over(&self, table: Table, inodes: &Range<InodeId>) -> bool {
        let overlaps = |lost: &LostRanges| lost.overlaps(&key::groups(self.volume, table, inodes));
        self.passed_over.as_deref().is_some_and(overlaps)
    }

    /// At most `limit` of the inodes, from `first` on, that were made, changed or removed after `earlier`.
    /// Each call reads all of the change log after that record, so `limit` should be large.
    ///
    /// `None` means that the caller must visit every inode: the log does not reach back that far, reads pass over lost rows, or
    /// `earlier` is not known to be in this copy's history. The caller must know that `earlier` is a
    /// position of the same volume in the same cluster.
    pub fn changed_since(
        &self,
        earlier: Position,
        first: InodeId,
        limit: usize,
    ) -> Result<Option<Changed>, Damage> {
        let epoch_ends = CopyRow::read(&self.view, self.volume)?.epoch_ends;
        if self.passed_over.is_some() || !earlier.is_within(self.position, &epoch_ends) {
            return Ok(None);
        }
        changed::since(&self.view, self.volume, earlier.index..self.position.index, first, limit)
    }

    /// Whether a file is known to have got its present `version` from a change to its bytes.
    pub fn was_written_at(&self, file: InodeId, version: Index) -> Result<bool, Damage> {
        changed::has_written(&self.view, self.volume, version, file)
    }

    /// The last record that the snapshot includes.
    pub fn position(&self) -> Position {
        self.position
    }

    /// The state of the volume's trash, if it has one.
    pub fn trash(&self) -> Result<Option<Trash>, Damage> {
        self.view.get(&key::meta(self.volume, MetaKey::Trash), |it| key::decode(it))?.transpose()
    }

    /// The volume's quota, if it has ever had one.
    pub fn quota(&self) -> Result<Option<emberfs_types::Quota>, Damage> {
        self.view.get(&key::meta(self.volume, MetaKey::Quota), |it| key::decode(it))?.transpose()
    }

    /// The volume's part in a standby, if it has ever had one.
    pub fn standby(&self) -> Result<Option<emberfs_types::Standby>, Damage> {
        self.view.get(&key::meta(self.volume, MetaKey::Standby), |it| key::decode(it))?.transpose()
    }

    /// The time of the volume's last erasure. The snapshot has none of the files that were erased.
    pub fn last_erasure(&self) -> Result<Option<Timestamp>, Damage> {
        let key = key::meta(self.volume, MetaKey::LastErasure);
        self.view.get(&key, |it| key::decode(it))?.transpose()
    }

    /// One inode and its version, as [`Self::inodes`] gives them.
    pub fn inode(&self, id: InodeId) -> Result<Option<(Index, Inode)>, Damage> {
        let row = self.view.get(&key::inode(self.volume, id), |it| key::decode(it))?.transpose()?;
        Ok(row.map(|Versioned { version, inode }| (version, inode)))
    }

    /// The next inodes from `first` on, each with the index of the last record that changed it or
    /// anything that it holds.
    pub fn inodes(&self, first: InodeId) -> Result<Vec<(InodeId, Index, Inode)>, Damage> {
        let keys = key::inode(self.volume, first)..key::inode(self.volume, InodeId(u64::MAX));
        self.page(key::borrow(&keys), |key, value| {
            let Versioned { version, inode } = key::decode(value)?;
            Ok(Some((key::inode_of(key)?, version, inode)))
        })
    }

    /// The next entries of a directory, in order of cookie and then of name.
    pub fn entries(
        &self,
        dir: InodeId,
        after: Option<&Name>,
    ) -> Result<Vec<(Name, Entry)>, Damage> {
        self.entries_in(&key::listing(self.volume, dir, after))
    }

    /// The same from a cookie on.
    pub fn entries_from(&self, dir: InodeId, first: Cookie) -> Result<Vec<(Name, Entry)>, Damage> {
        self.entries_in(
            &(key::cookie(self.volume, dir, first)..key::listing(self.volume, dir, None).end),
        )
    }

    fn entries_in(&self, keys: &Range<key::Key>) -> Result<Vec<(Name, Entry)>, Damage> {
        self.page(key::borrow(keys), |key, value| {
            Ok(Some((key::name_of(key)?, key::decode(value)?)))
        })
    }

    /// The first parts of `range` that are not holes, in order.
    pub fn data(&self, inode: InodeId, range: &Range<u64>) -> Result<Vec<DataRange>, Damage> {
        let keys = Extent::keys(self.volume, inode, range);
        self.page(key::borrow(&keys), |key, value| {
            let (whole, extent) = Extent::parse(key, value)?;
            let span = whole.start.max(range.start)..whole.end.min(range.end);
            Ok((!span.is_empty()).then(|| {
                let narrowed = extent.narrow(span.start - whole.start, span.end - span.start);
                DataRange { span, inode, row: key::encode(&narrowed) }
            }))
        })
    }

    /// All the data of the files from `first` on, in order, and the inode before which that ends. It is
    /// `first` itself if that file alone has too much for a page.
    pub fn data_from(&self, first: InodeId) -> Result<(Vec<DataRange>, InodeId), Damage> {
        let mut end = InodeId(u64::MAX);
        let keys = key::groups(self.volume, Table::Extents, &(first..end));
        let mut page = self.page(key::borrow(&keys), |key, value| {
            let (span, inode) = (Extent::parse(key, value)?.0, key::inode_of(key)?);
            Ok(Some(DataRange { span, inode, row: value.into() }))
        })?;
        if let Some(last) = page.get(PAGE_ROWS - 1) {
            end = last.inode;
            page.retain(|range| range.inode < end);
        }
        Ok((page, end))
    }

    /// Appends the bytes of a range to `into`, if their checksum holds.
    pub fn read(&self, range: &DataRange, into: &mut Vec<u8>) -> Result<(), Damage> {
        let extent: Extent<'_> = key::decode(&range.row)?;
        let start = into.len();
        into.resize(start + (range.span.end - range.span.start) as usize, 0);
        let damaged = extent.copy_to(&self.view, &mut into[start..]);
        let damaged = damaged.ok_or(Damage::Unavailable(self.volume))?;
        let Some((first, last)) = damaged.first().zip(damaged.last()) else { return Ok(()) };
        let [start, end] = [first.start, last.end].map(|at| range.span.start + at as u64);
        Err(Damage::Block(self.volume, Block { inode: range.inode, start, end }))
    }

    /// Parses rows until the page is full, or `parse` returns `None`.
    fn page<T>(
        &self,
        keys: Range<&[u8]>,
        parse: impl Fn(&[u8], &[u8]) -> Result<Option<T>, Damage>,
    ) -> Result<Vec<T>, Damage> {
        let (mut rows, mut page) = (self.view.scan(keys), Vec::new());
        while page.len() < PAGE_ROWS
            && let Some((key, value)) = rows.next()?
            && let Some(row) = parse(key, value)?
        {
            page.push(row);
        }
        Ok(page)
    }
}
