//! The sending end of a snapshot transfer. It needs to know only the index that the other copy has
//! reached (R14).
//!
//! An export visits inodes in order, and then the metadata entries. It visits only the [`logged`] inodes
//! if it can, and otherwise walks them all. Each chunk is bounded both in bytes and in rows examined.
//! Between chunks, only the snapshot, a cursor and a window of changed keys are kept.
//!
//! An export for a new thin copy sends only the rows of old extents. A thin copy refuses to export to one
//! that needs bytes from below its horizon.

mod grouped;
mod logged;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{
    Chunk, Damage, ExportId, Index, InodeId, Kind, MetaKey, Name, ResumePoint, StoreEvent,
    VolumeId, Wanted,
};

use self::grouped::Grouped;
use crate::changed::Found;
use crate::changes::{self, Refined, Writes};
use crate::chunk::{Body, Item, Page, Progress, Run, Unread};
use crate::cold::{Seeded, Seeks, Sower};
use crate::extent::Extent;
use crate::key::{self, Key, Table, Versioned};
use crate::lost::{CopyRow, LostRanges};
use crate::ranges::KeyRanges;
use crate::stage::Stored;
use crate::{Rows, View};

/// The size limit of a chunk. Each byte counts as one, and each row as [`ROW_COST`].
const CHUNK_BUDGET: usize = 1 << 20;
const ROW_COST: usize = 32;

/// How many changed keys the exports share between their windows. Each takes about 200 bytes.
const WINDOW_KEYS: usize = 1 << 19;

/// The most ranges in [`Body::older`]. Beyond as many, [`Body::doubtful`] names whole runs.
const OLDER_MAX: usize = 4096;

/// Beyond every inode.
const END: InodeId = InodeId(u64::MAX);

/// The exports under way.
pub struct Exports<S> {
    open: BTreeMap<ExportId, Export<S>>,
    budget: usize,
    window_keys: usize,
    logged: u64,
}

impl<S: View> Default for Exports<S> {
    fn default() -> Self {
        Self { open: BTreeMap::new(), budget: CHUNK_BUDGET, window_keys: WINDOW_KEYS, logged: 0 }
    }
}

impl<S: View> Exports<S> {
    /// Sets the approximate size of chunks, so that tests can interrupt the import of a small
    /// volume.
    pub fn set_chunk_bytes(&mut self, bytes: usize) {
        self.budget = bytes.max(1);
    }

    /// Sets how many changed keys are kept in memory, so that tests can fill several windows.
    pub fn set_window_keys(&mut self, keys: usize) {
        self.window_keys = keys;
    }

    /// How many exports have been finished from the change log, without a walk.
    pub fn logged(&self) -> u64 {
        self.logged
    }

    /// Starts an export. Any error is reported by [`Self::next`].
    pub fn begin(&mut self, id: ExportId, snapshot: S, volume: VolumeId, wanted: Wanted) {
        let export = Export {
            snapshot,
            volume,
            since: wanted.since,
            horizon: if wanted.since == Index(0) { wanted.horizon } else { Index(0) },
            removals_only: wanted.removals_only,
            resume: wanted.resume.filter(|_| !wanted.removals_only),
            place: Cursor::default(),
            found: None,
            previous: None,
            lost: None,
            writes: None,
            sower: None,
        };
        self.open.insert(id, export);
    }

    /// Has an export that has just begun send whole packs, to an importer with this list of its own.
    pub fn seed(&mut self, id: ExportId, known: &[u64]) {
        if let Some(export) = self.open.get_mut(&id) {
            export.sower = Sower::new(&export.snapshot, export.volume, known).ok();
        }
    }

    /// Produces an export's next chunk, of at most about `bytes`. The export fails if the copy is
    /// unreadable. Other damage is marked in the chunk, and also reported as an event.
    pub fn next(&mut self, id: ExportId, bytes: usize) -> Vec<StoreEvent> {
        let window_keys = self.window_keys / self.open.len().max(1);
        let next = |export: &mut Export<S>| {
            let chunk = export.next(
                Budget { left: bytes.clamp(1, self.budget), ..Budget::default() },
                window_keys,
            )?;
            let is_last = chunk.as_ref().is_some_and(|chunk| chunk.last);
            self.logged += u64::from(is_last && matches!(export.found, Some(Found::Window(_))));
            Ok(chunk)
        };
        let chunk = self.open.get_mut(&id).map_or(Ok(None), next);
        if !matches!(chunk, Ok(Some(Chunk { last: false, .. }))) {
            self.end(id);
        }
        match chunk {
            Ok(Some(chunk)) => {
                let damage = chunk.damaged.clone().into_iter().map(StoreEvent::Damaged);
                damage.chain([StoreEvent::Exported(id, chunk)]).collect()
            }
            Ok(None) | Err(Damage::Unavailable(_)) => vec![StoreEvent::ExportFailed(id)],
            Err(damage) => vec![StoreEvent::Damaged(damage), StoreEvent::ExportFailed(id)],
        }
    }

    /// Lets go of an export's snapshot.
    pub fn end(&mut self, id: ExportId) {
        self.open.remove(&id);
    }
}

struct Export<S> {
    snapshot: S,
    volume: VolumeId,
    since: Index,
    /// As in [`Wanted`]. It is zero unless `since` is, so absence replaces no bytes of a catching-up copy.
    horizon: Index,
    removals_only: bool,
    /// As in [`Wanted`]. It only spares rows and bytes. Whether the importer may keep what is damaged
    /// here is still judged by `since`, which errs on the safe side.
    resume: Option<ResumePoint>,
    place: Cursor,
    /// How far the search for what has changed has come, from the first chunk on.
    found: Option<Found>,
    /// The checksum of the last chunk.
    previous: Option<u32>,
    /// What the change log says, once it has been needed.
    lost: Option<Refined>,
    writes: Option<Writes>,
    sower: Option<Sower>,
}

/// An export's cursor. Everything before it has been sent.
#[derive(Default)]
struct Cursor {
    inode: InodeId,
    /// How far into that inode, if it is a file.
    offset: u64,
    /// How far into it, if it is a directory.
    name: Option<Name>,
    meta: Option<MetaKey>,
}

/// The room that is left in a chunk, and what it has gathered besides its items.
#[derive(Default)]
struct Budget {
    left: usize,
    seeks: Seeks,
    seeded: Seeded,
}

impl Budget {
    fn spend_on_row(&mut self, bytes: usize) {
        self.left = self.left.saturating_sub(ROW_COST + bytes);
    }

    fn is_spent(&self) -> bool {
        self.left == 0 || self.seeks.fill_a_message()
    }
}

impl<S: View> Export<S> {
    fn next(&mut self, mut budget: Budget, window_keys: usize) -> Result<Option<Chunk>, Damage> {
        let CopyRow { stored: copy, lost, epoch_ends, .. } =
            CopyRow::read(&self.snapshot, self.volume)?;
        if !copy.is_readable() || self.since.max(self.horizon) < copy.horizon {
            return Ok(None);
        }

        if self.removals_only && self.place.inode == END {
            let (damaged, body, is_loss_accepted) = Default::default();
            let snapshot = copy.digested;
            return Ok(Some(Chunk {
                snapshot,
                epoch_ends,
                last: true,
                damaged,
                body,
                is_loss_accepted,
            }));
        }

        if self.resume.is_some_and(|it| !it.is_within(copy.digested, &epoch_ends)) {
            self.resume = Some(ResumePoint::default());
        }

        let mut place = std::mem::take(&mut self.place);
        let found = self.found.take().unwrap_or_else(|| self.search(copy.digested.index, &lost));
        let (items, found) = if let Some(sower) = self.sower.as_mut().filter(|it| !it.has_ended()) {
            budget.seeded.piece = sower.next(&self.snapshot, budget.left)?;
            (Vec::new(), found)
        } else {
            self.items(found, &mut place, &mut budget, window_keys)?
        };
        self.found = Some(found);
        let mut metadata = None;
        if place.inode == END && !self.removals_only {
            let keys = key::meta_range(self.volume, place.meta);
            let parse = |key: &[u8], value: &[u8]| {
                Ok((key::meta_key_of(key)?, Bytes::copy_from_slice(value)))
            };
            metadata = Some(self.page(&keys, &mut place.meta, &mut budget, parse)?);
        }
        self.place = place;

        let refined = match self.lost.take() {
            Some(refined) => refined,
            None => changes::refine(&self.snapshot, self.volume, &lost, self.since)?,
        };
        let unread = self.unread_among(&refined.lost, &items, metadata.is_some())?;
        let (older, mut doubtful) = self.older_damage(&items)?;
        doubtful.extend(unread.lost.iter().flat_map(|(keys, _)| refined.doubtful.within(keys)));
        let body = Body {
            volume: self.volume,
            since: self.since,
            snapshot: copy.digested,
            last: metadata.as_ref().is_some_and(|page| page.ends),
            follows: self.previous,
            unread,
            older,
            doubtful,
            horizon: self.horizon,
            progress: self.resume.map(|point| Progress {
                resumed: (point != ResumePoint::default()).then_some(point),
                reached: (self.place.inode, self.place.offset),
            }),
            items,
            metadata,
            seeded: budget.seeded,
        };
        self.lost = Some(refined);
        let (chunk, checksum) = body.seal(epoch_ends);
        self.previous = Some(checksum);
        Ok(Some(chunk))
    }

    /// The index up to which the importer has the bytes of this inode before `end`, if it has staged
    /// them, or else everything.
    fn known_before(&self, inode: InodeId, end: u64) -> Index {
        let staged = self.resume.filter(|it| (inode, end) <= (it.inode, it.offset));
        staged.map_or(self.since, |it| it.since.max(self.since))
    }

    /// The damaged bytes of these items that are sent only because a digest merged them with later ones,
    /// and those of which that may be true too.
    fn older_damage(&mut self, items: &[Item<Run>]) -> Result<(KeyRanges, KeyRanges), Damage> {
        let (mut older, mut doubtful) = (KeyRanges::default(), KeyRanges::default());
        for item in items {
            let Item::File { id, extents, .. } = item else { continue };
            for run in extents.iter().filter(|run| run.is_damaged()) {
                let writes = match &mut self.writes {
                    Some(writes) => writes,
                    none => none.insert(Writes::read(&self.snapshot, self.volume, self.since)?),
                };
                let block = run.block(*id);
                let parts = writes.older_parts(*id, block.start..block.end, run.stamp);
                let keys = |bytes: &Range<u64>| (key::bytes(self.volume, *id, bytes), ());
                older.extend(parts.iter().take(OLDER_MAX.saturating_sub(older.len())).map(keys));
                let parts = writes.unlogged_parts(*id, &(block.start..block.end));
                if doubtful.len() + parts.len() <= OLDER_MAX {
                    doubtful.extend(parts.iter().map(keys));
                } else {
                    doubtful.extend([keys(&(block.start..block.end))]);
                }
            }
        }
        Ok((older, doubtful))
    }

    /// The keys whose rows a chunk with these items may wrongly leave out.
    fn unread_among(
        &self,
        lost: &LostRanges,
        items: &[Item<Run>],
        has_metadata: bool,
    ) -> Result<Unread, Damage> {
        let mut among = Vec::new();
        let keys = |table, inodes: &Range<InodeId>| key::groups(self.volume, table, inodes);
        for item in items.iter().filter(|_| !lost.is_empty()) {
            match item {
                Item::File { id, .. } => {
                    among.extend(lost.within(&keys(Table::Extents, &(*id..id.next()))));
                }
                Item::Directory { id, .. } | Item::Names { id, .. } => {
                    among.extend(lost.within(&keys(Table::Entries, &(*id..id.next()))));
                }
                // Without an inode's row, none of its contents are sent. Any change to them would
                // have changed that row too, so they share its stamp.
                Item::Absent(inodes) => {
                    for (rows, stamp) in lost.within(&keys(Table::Inodes, inodes)) {
                        let first_from = |key: &Key| {
                            key::inode_of(key).map(|id| {
                                if key.len() > key::GROUP_PREFIX { id.next() } else { id }
                            })
                        };
                        let inodes = first_from(&rows.start)?..first_from(&rows.end)?;
                        among.extend(key::files(self.volume, &inodes).map(|keys| (keys, stamp)));
                    }
                }
            }
        }
        among.extend(lost.within(&key::meta_range(self.volume, None)).filter(|_| has_metadata));
        let mut unread = Unread::default();
        for (keys, stamp) in among {
            if stamp <= self.since {
                unread.unchanged.insert(keys, ());
            } else {
                unread.lost.insert(keys, stamp);
            }
        }
        Ok(unread)
    }

    fn walk(&self, place: &mut Cursor, budget: &mut Budget) -> Result<Vec<Item<Run>>, Damage> {
        let keys = key::inode(self.volume, place.inode)..key::inode(self.volume, END);
        let mut rows = self.snapshot.scan(key::borrow(&keys));
        // If every file is to be sent, one scan of all extents saves a seek for each.
        let sends_all = !self.removals_only
            && self.known_before(place.inode, place.offset.saturating_add(1)) == Index(0);
        let all = self.extents_from(place).start..key::extent(self.volume, END, 0);
        let mut extents = sends_all.then(|| Grouped::new(self.snapshot.scan(key::borrow(&all))));
        let mut items = Vec::new();
        while !budget.is_spent() {
            let found = rows.next()?;
            let id = found.map_or(Ok(END), |(key, _)| key::inode_of(key))?;
            if place.inode < id {
                items.push(Item::Absent(place.inode..id));
                place.inode = id;
            }
            let Some((_, value)) = found else { break };
            let row: Versioned = key::decode(value)?;
            let changed = row.version > self.known_before(id, u64::MAX) && !self.removals_only;
            budget.spend_on_row(if changed { value.len() } else { 0 });
            if changed {
                let (item, ends) = match (row.inode.kind, &mut extents) {
                    (Kind::Directory, _) => self.directory(place, row, budget)?,
                    (_, Some(all)) => {
                        self.file_from(all.within(self.extents_from(place)), place, row, budget)?
                    }
                    (_, None) => self.file(place, row, budget)?,
                };
                items.push(item);
                if !ends {
                    break;
                }
            }
            *place = Cursor { inode: id.next(), ..Cursor::default() };
        }
        Ok(items)
    }

    /// Returns the next part of a file, and whether it is the last. Extents that the other copy
    /// already has are omitted: they lie between the holes and the extents that are sent.
    fn file(
        &self,
        place: &mut Cursor,
        row: Versioned,
        budget: &mut Budget,
    ) -> Result<(Item<Run>, bool), Damage> {
        let keys = self.extents_from(place);
        self.file_from(&mut self.snapshot.scan(key::borrow(&keys)), place, row, budget)
    }

    /// The keys of the extents that the file at the cursor has from there on.
    fn extents_from(&self, place: &Cursor) -> Range<Key> {
        Extent::keys(self.volume, place.inode, &(place.offset..u64::MAX))
    }

    /// As [`Self::file`], given a scan of those keys.
    fn file_from(
        &self,
        rows: &mut impl Rows,
        place: &mut Cursor,
        row: Versioned,
        budget: &mut Budget,
    ) -> Result<(Item<Run>, bool), Damage> {
        let id = place.inode;
        let (mut holes, mut extents) = (Vec::new(), Vec::new());
        let ends = loop {
            let Some((key, value)) = rows.next()? else {
                holes.push(place.offset..u64::MAX);
                break true;
            };
            let (span, extent) = Extent::parse(key, value)?;
            if place.offset < span.start {
                holes.push(place.offset..span.start);
            }
            place.offset = span.end;
            let is_news = extent.stamp > self.known_before(id, span.end);
            if is_news && let Some(row) = self.row_without_bytes(&extent, value) {
                budget.spend_on_row(row.len());
                budget.seeded.rows.push((id, Stored { span, row }));
            } else if is_news {
                budget.spend_on_row(extent.len() as usize);
                extent.cold_read().inspect(|&read| budget.seeks.note(read));
                let runs = extent.runs(&self.snapshot, span.start);
                extents.extend(runs.ok_or(Damage::Unavailable(self.volume))?);
            } else {
                budget.spend_on_row(0);
            }
            if budget.is_spent() {
                break false;
            }
        };
        Ok((Item::File { id, row, holes, extents }, ends))
    }

    /// The importer's row for an extent whose bytes it has in a pack already, or does without.
    fn row_without_bytes(&self, extent: &Extent<'_>, value: &[u8]) -> Option<Bytes> {
        let is_delivered = self.sower.as_ref().is_some_and(|it| it.has_delivered(extent));
        let delivered = is_delivered.then(|| Bytes::copy_from_slice(value));
        delivered.or_else(|| Some(key::encode(&extent.absent_below(self.horizon)?).into()))
    }

    /// The next part of a directory, and whether it is the last.
    fn directory(
        &self,
        place: &mut Cursor,
        row: Versioned,
        budget: &mut Budget,
    ) -> Result<(Item<Run>, bool), Damage> {
        let keys = key::listing(self.volume, place.inode, place.name.as_ref());
        let parse = |key: &[u8], value: &[u8]| Ok((key::name_of(key)?, key::decode(value)?));
        let listing = self.page(&keys, &mut place.name, budget, parse)?;
        let ends = listing.ends;
        Ok((Item::Directory { id: place.inode, row, listing }, ends))
    }

    /// The first rows of `keys`, at least one if there are any. Moves `reached` past them.
    fn page<K: Clone, V>(
        &self,
        keys: &Range<Key>,
        reached: &mut Option<K>,
        budget: &mut Budget,
        parse: impl Fn(&[u8], &[u8]) -> Result<(K, V), Damage>,
    ) -> Result<Page<K, V>, Damage> {
        let mut page = Page { after: reached.take(), rows: Vec::new(), ends: true };
        let mut rows = self.snapshot.scan(key::borrow(keys));
        while let Some((key, value)) = rows.next()? {
            if budget.is_spent() && !page.rows.is_empty() {
                page.ends = false;
                break;
            }
            page.rows.push(parse(key, value)?);
            budget.spend_on_row(key.len() + value.len());
        }
        *reached = page.rows.last().map(|(name, _)| name.clone());
        Ok(page)
    }
}
