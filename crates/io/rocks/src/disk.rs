//! The production [`Medium`]: rows in RocksDB, and blobs in segment files.
//!
//! A batch's blobs are written before its rows, and every flush of the index first syncs the
//! segments, even a flush that RocksDB starts by itself. So a durable row never points to bytes
//! that are not durable.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use emberfs_host::give_way;
use emberfs_store::{
    Address, Batch, Fault, GROUP_PREFIX, MEDIUM_KEYS, Medium, NonBlockingRead, Owner, Rows, View,
};
use emberfs_types::Damage;
use rocksdb::perf::{PerfContext, PerfMetric};
use rocksdb::properties::{self, PropName};
use rocksdb::{
    BottommostLevelCompaction, CompactOptions, DB, DBRawIterator, ErrorKind, ReadOptions,
    WriteBatch, WriteOptions,
};

use crate::config::{Config, Sizes, index_options};
use crate::freeing::HeldTables;
use crate::non_blocking::InMemory;
use crate::segments::{Pin, Segments, SnapshotPin, Usage};
use crate::spare_manifest::SpareManifest;
use crate::writeback::Writeback;
use crate::{OpenError, damaged_tables, lock, spare_tables, summary, sys};

/// The directory of the index, within that of the store.
pub const INDEX: &str = "index";

/// Stepping over this many tombstones costs a scan some hundreds of microseconds.
const MANY_TOMBSTONES: u64 = 1024;

/// A handle on an open store. The store closes when the last one is dropped.
#[derive(Clone)]
pub struct Disk(Arc<Open>);

struct Open {
    index: DB,
    /// Set if the disk was too full to open the index for writing.
    is_read_only: bool,
    /// Set once RocksDB has exceeded a quota, or found no descriptor. It resumes by itself only after `ENOSPC`.
    has_given_up: AtomicBool,
    failures_for_room: Arc<AtomicU64>,
    segments: Segments,
    segment_bytes: u64,
    table: Mutex<Table>,
    held_tables: Mutex<HeldTables>,
    spare_manifest: Mutex<SpareManifest>,
    /// Set when a read has had to step over many tombstones.
    met_tombstones: AtomicBool,
}

/// The segments as of the last batch that was committed.
struct Table {
    usage: BTreeMap<u64, Usage>,
    /// Where the next blob goes.
    tail: Address,
    /// That segment, once it has been created.
    file: Option<Arc<File>>,
}

impl Table {
    fn closed(&self) -> impl Iterator<Item = (u64, Usage)> {
        self.usage.range(..self.tail.segment).map(|(&segment, &usage)| (segment, usage))
    }

    fn close_tail(&mut self) {
        (self.tail, self.file) = (Address { segment: self.tail.segment + 1, offset: 0 }, None);
    }
}

struct Background {
    writeback: Arc<Writeback>,
    failures_for_room: Arc<AtomicU64>,
}

impl sys::Listener for Background {
    fn before_flush(&self) {
        self.writeback.sync();
    }

    /// A failed compaction changes nothing. If RocksDB remembered it, it would demand room for twice the input of the
    /// next, although one that drops deleted rows needs little.
    fn excuses(&self, is_of_compaction: bool, error: &str) -> bool {
        let lacks_room = error.contains(NO_SPACE) || error.contains(NO_DESCRIPTOR);
        self.failures_for_room.fetch_add(lacks_room.into(), SeqCst);
        lacks_room && is_of_compaction
    }
}

impl Disk {
    pub(crate) fn open(
        dir: &Path,
        index: &str,
        config: &Config,
        sizes: Sizes,
    ) -> Result<Self, OpenError> {
        let segments = Segments::open(&dir.join("segments"))?;
        let found = list_segments(&segments)?;
        let index = dir.join(index);
        let has_index = index.join("CURRENT").try_exists()?;
        if !found.is_empty() && !has_index {
            return Err(OpenError::Damaged("its index is missing".into()));
        }

        let mut options = index_options(config, sizes).map_err(io::Error::other)?;
        options.create_if_missing(true);
        let (writeback, failures_for_room) = (Arc::clone(&segments.writeback), Arc::default());
        let failures = Arc::clone(&failures_for_room);
        sys::listen(&mut options, Background { writeback, failures_for_room: failures });
        let mut opened = DB::open(&options, &index);
        let is_read_only = opened.as_ref().is_err_and(is_full) && has_index;
        if is_read_only {
            tracing::warn!("the disk is full, so the shared area is read-only until it has room");
            opened = DB::open_for_read_only(&options, &index, false);
        }
        let index = opened.map_err(open_error)?;
        crate::sync_parent(index.path())?;

        let usage = read_usage(&index).map_err(emberfs_store::OpenError::from)?;
        let last = found.iter().chain(usage.keys()).max();
        let tail = Address { segment: last.map_or(0, |last| last + 1), offset: 0 };
        let table = Mutex::new(Table { usage, tail, file: None });
        Ok(Self(Arc::new(Open {
            index,
            is_read_only,
            has_given_up: false.into(),
            failures_for_room,
            segments,
            segment_bytes: sizes.segment,
            table,
            held_tables: Mutex::default(),
            spare_manifest: Mutex::default(),
            met_tombstones: false.into(),
        })))
    }

    /// Reclaims the space that a crash left unreferenced. Call it only after checking the store's
    /// format.
    pub(crate) fn tidy(&self) -> io::Result<()> {
        let (found, table) = (self.0.segments.list()?, lock(&self.0.table));
        let unused: Vec<_> =
            found.iter().copied().filter(|it| !table.usage.contains_key(it)).collect();
        // This must not stop a start on a full disk. A summary that stays behind only wastes room.
        _ = summary::deletion(&self.0.index, &unused).map(|rows| self.0.write(rows));
        self.0.segments.trim(&found, &table.usage)
    }

    /// The owners of every blob that was written to a segment.
    pub(crate) fn owners(&self, segment: u64) -> Result<Vec<Owner>, Damage> {
        summary::read(&self.0.index, segment)
    }

    pub(crate) fn index_path(&self) -> &Path {
        self.0.index.path()
    }

    /// A snapshot whose blobs are read from the disk, and not from the page cache.
    pub(crate) fn uncached_snapshot(&self) -> Snapshot {
        let mut snapshot = self.snapshot();
        snapshot.is_uncached = true;
        snapshot
    }

    /// Whether the index takes no write until it is opened again.
    pub(crate) fn is_read_only(&self) -> bool {
        self.0.is_read_only || self.0.has_given_up.load(Relaxed)
    }

    /// Brings the spare copies up to date after a flush or a compaction, as far as it can.
    pub(crate) fn refresh_spares(&self) {
        // 256 KiB, but for a very small disk.
        let bytes_min = self.0.segment_bytes as usize / 256;
        let is_urgent = || self.0.segments.writeback.is_urgent();
        let copy_tables = || spare_tables::refresh(&self.0.index, bytes_min, is_urgent);
        // The lock also keeps two threads from copying tables at once.
        if let Err(error) = lock(&self.0.spare_manifest).refresh(self.0.index.path(), copy_tables) {
            tracing::debug!(%error, "cannot copy a file of the index");
        }
    }

    pub(crate) fn segments(&self) -> &Segments {
        &self.0.segments
    }

    /// Gradually frees the tables that compactions have replaced, unless space is tight.
    pub(crate) fn free_old_tables(&self, is_tight: bool) {
        let mut tables = lock(&self.0.held_tables);
        if is_tight || tables.refresh(self.0.index.path()).is_err() {
            tables.release();
        }
    }

    /// The segments that are no longer appended to.
    pub(crate) fn closed_segments(&self) -> Vec<(u64, Usage)> {
        lock(&self.0.table).closed().collect()
    }

    /// Has the next blob begin a segment, and returns its number. No batch may be open.
    pub(crate) fn close_tail(&self) -> u64 {
        let mut table = lock(&self.0.table);
        if table.tail.offset > 0 {
            table.close_tail();
        }
        table.tail.segment
    }

    /// The last key and the size of each table of the index, in order.
    pub(crate) fn table_ends(&self) -> Vec<(Vec<u8>, u64)> {
        let tables = self.0.index.live_files().into_iter().flatten();
        let mut ends: Vec<_> =
            tables.filter_map(|it| Some((it.end_key?, it.size as u64))).collect();
        ends.sort_unstable();
        ends
    }

    /// Rewrites every table with any of these keys, and says whether that has succeeded.
    pub(crate) fn compact(&self, keys: Range<&[u8]>) -> bool {
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        // The call has no result. But RocksDB refuses writes after any failure that has not been excused.
        let failures = || self.0.write(WriteBatch::default()).map(|()| self.failures_for_room());
        let Ok(before) = failures() else { return false };
        self.0.index.compact_range_opt(Some(keys.start), Some(keys.end), &options);
        failures().is_ok_and(|after| after == before)
    }

    /// How many flushes and compactions have failed because the disk, or the table of descriptors, was full.
    pub(crate) fn failures_for_room(&self) -> u64 {
        self.0.failures_for_room.load(SeqCst)
    }

    /// Turns automatic compactions on or off, and with them all waiting for them. Returns false if that is in doubt.
    /// A full disk only keeps RocksDB from writing the new value to a file, which we never read.
    pub(crate) fn set_compacting(&self, is_on: bool) -> bool {
        let value = if is_on { "false" } else { "true" };
        self.0.index.set_options(&[("disable_auto_compactions", value)]).is_ok()
    }

    /// Makes every flush, and every write that has to wait, fail with [`Fault::Full`] from now on.
    pub(crate) fn end_writing(&self) {
        self.0.index.cancel_all_background_work(false);
    }

    /// All segments together.
    pub(crate) fn usage(&self) -> Usage {
        let add = |a: Usage, b: &Usage| Usage { len: a.len + b.len, used: a.used + b.used };
        lock(&self.0.table).usage.values().fold(Usage::default(), add)
    }

    /// Whether reads have lately been slowed by tombstones that a flush would clear away.
    pub(crate) fn has_many_tombstones(&self) -> bool {
        self.0.met_tombstones.swap(false, Relaxed)
            && self.property(properties::NUM_DELETES_ACTIVE_MEM_TABLE) >= MANY_TOMBSTONES
    }

    /// One of the figures that RocksDB keeps.
    pub(crate) fn property(&self, name: &PropName) -> u64 {
        self.0.index.property_int_value(name).ok().flatten().unwrap_or(0)
    }
}

/// A directory that cannot be read has lost its segments, unless the error [passes](crate::read_errors).
pub fn list_segments(segments: &Segments) -> Result<Vec<u64>, OpenError> {
    segments.list().map_err(|error| {
        if crate::is_disk_error(&error) {
            OpenError::Damaged(format!("its segments cannot be listed: {error}"))
        } else {
            error.into()
        }
    })
}

fn usage_key(segment: u64) -> Vec<u8> {
    [&[MEDIUM_KEYS][..], &segment.to_be_bytes()].concat()
}

pub fn put_usage(rows: &mut WriteBatch, segment: u64, usage: Usage) {
    if usage.used == 0 {
        rows.delete(usage_key(segment));
    } else {
        rows.put(usage_key(segment), postcard::to_stdvec(&usage).expect("a vector grows"));
    }
}

fn read_usage(index: &DB) -> Result<BTreeMap<u64, Usage>, Damage> {
    let mut usage = BTreeMap::new();
    let mut rows = Scan::new(index, ReadOptions::default(), &[MEDIUM_KEYS]..&[MEDIUM_KEYS + 1]);
    while let Some((key, value)) = rows.next()? {
        let segment = key[1..].try_into().map(u64::from_be_bytes).map_err(|_| Damage::Store)?;
        usage.insert(segment, postcard::from_bytes(value).map_err(|_| Damage::Store)?);
    }
    Ok(usage)
}

impl Medium for Disk {
    type Snapshot = Snapshot;

    fn view(&self) -> impl View {
        Latest { open: &self.0, _pin: self.0.segments.pin(), tombstones: tombstones_passed() }
    }

    fn try_read(&self) -> impl NonBlockingRead {
        InMemory::new(&self.0.index, &self.0.segments)
    }

    fn snapshot(&self) -> Snapshot {
        let pin = self.0.segments.pin_for_snapshot();
        let rows = OwnedSnapshot::new(Arc::clone(&self.0), |open| open.index.snapshot());
        // A batch writes only to the tail, and moves that only after its rows have been written.
        pin.store(lock(&self.0.table).tail.segment, SeqCst);
        Snapshot { rows, pin, is_uncached: false }
    }

    fn batch(&self) -> impl Batch {
        let start = lock(&self.0.table).tail;
        let (rows, blobs, owners, freed) = Default::default();
        DiskBatch { open: &self.0, rows, blobs, owners, freed, start, end: start }
    }

    fn make_durable(&self) -> Result<(), Fault> {
        let closed = self.closed_segments().into_iter();
        let empty: Vec<_> = closed.filter(|(_, usage)| usage.used == 0).map(|(id, _)| id).collect();
        // Once a full disk has stopped RocksDB, it takes a second to refuse each requested flush,
        // and resumes only when none is pending. It refuses a write at once. So this write comes
        // first, even if it is empty.
        self.0.write(summary::deletion(&self.0.index, &empty)?)?;
        // A flush that finds no descriptor costs a restart, so it waits while there is none.
        if File::open(self.index_path()).is_err_and(|error| lacks_descriptor(&error)) {
            return Err(Fault::Full);
        }
        self.0.index.flush().map_err(|error| self.0.fault(&error))?;
        self.refresh_spares();
        let mut table = lock(&self.0.table);
        let empty = empty.into_iter().filter_map(|id| table.usage.remove(&id).map(|_| id));
        self.0.segments.retire(empty.collect());
        Ok(())
    }
}

struct Latest<'a> {
    open: &'a Open,
    _pin: Pin,
    /// [`tombstones_passed`], when the view was made.
    tombstones: u64,
}

/// How many tombstones this thread's scans have stepped over.
pub fn tombstones_passed() -> u64 {
    thread_local!(static COUNTS: PerfContext = PerfContext::default());
    COUNTS.with(|counts| counts.metric(PerfMetric::InternalDeleteSkippedCount))
}

impl Drop for Latest<'_> {
    fn drop(&mut self) {
        if tombstones_passed() - self.tombstones >= MANY_TOMBSTONES {
            self.open.met_tombstones.store(true, Relaxed);
        }
    }
}

impl View for Latest<'_> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        let value = self.open.index.get_pinned(key).map_err(|error| damage(&error))?;
        Ok(value.map(|value| read(&value)))
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        Scan::new(&self.open.index, ReadOptions::default(), keys)
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.open.load(address, into)
    }
}

type IndexSnapshot<'a> = rocksdb::Snapshot<'a>;

self_cell::self_cell! {
    struct OwnedSnapshot {
        owner: Arc<Open>,
        #[covariant]
        dependent: IndexSnapshot,
    }
}

/// The store as it was at one moment. Only background work reads one, so each read may give way.
pub struct Snapshot {
    rows: OwnedSnapshot,
    pub(crate) pin: SnapshotPin,
    is_uncached: bool,
}

impl View for Snapshot {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        give_way();
        let value = self.rows.borrow_dependent().get_pinned(key).map_err(|error| damage(&error))?;
        Ok(value.map(|value| read(&value)))
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.rows.borrow_dependent());
        options.fill_cache(false);
        GivingWay(Scan::new(&self.rows.borrow_owner().index, options, keys))
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        give_way();
        let open = self.rows.borrow_owner();
        if self.is_uncached {
            open.segments.evict_if_false(address, into);
        }
        open.load(address, into)
    }
}

struct GivingWay<'a>(Scan<'a>);

impl Rows for GivingWay<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        give_way();
        self.0.next()
    }
}

impl Open {
    fn write(&self, rows: WriteBatch) -> Result<(), Fault> {
        if self.is_read_only {
            return Err(Fault::Full);
        }
        let mut options = WriteOptions::default();
        options.disable_wal(true);
        self.index.write_opt(rows, &options).map_err(|error| self.fault(&error))
    }

    /// Damage makes the node restart, so a shortage of resources must not be mistaken for it.
    fn fault(&self, error: &rocksdb::Error) -> Fault {
        let is_final = says(error, [OVER_QUOTA, NO_DESCRIPTOR]);
        if is_final || is_full(error) || error.kind() == ErrorKind::ShutdownInProgress {
            self.has_given_up.fetch_or(is_final, Relaxed);
            return Fault::Full;
        }
        assert!(is_damage(error), "cannot write the index of the shared area: {error}");
        damage(error).into()
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        let read = self.segments.read(address, into);
        read.inspect_err(|error| tracing::warn!(?address, %error, "cannot read a blob")).is_ok()
    }
}

pub struct Scan<'a> {
    rows: DBRawIterator<'a>,
    started: bool,
}

impl<'a> Scan<'a> {
    pub fn new(index: &'a DB, mut options: ReadOptions, keys: Range<&[u8]>) -> Self {
        // Within one group, filters rule out the tables that have nothing of it.
        let group = keys.start.get(..GROUP_PREFIX).filter(|group| keys.end.starts_with(group));
        options.set_total_order_seek(group.is_none());
        options.set_prefix_same_as_start(group.is_some());
        options.set_iterate_upper_bound(keys.end);
        let mut rows = index.raw_iterator_opt(options);
        rows.seek(keys.start);
        Self { rows, started: false }
    }

    #[expect(clippy::type_complexity, reason = "as in `Rows`")]
    pub fn step(&mut self) -> Result<Option<(&[u8], &[u8])>, rocksdb::Error> {
        if std::mem::replace(&mut self.started, true) {
            self.rows.next();
        }
        match self.rows.item() {
            None => self.rows.status().map(|()| None),
            row => Ok(row),
        }
    }
}

impl Rows for Scan<'_> {
    fn next(&mut self) -> Result<Option<(&[u8], &[u8])>, Damage> {
        self.step().map_err(|error| damage(&error))
    }
}

/// A batch in memory. Its blobs will lie from `start` to `end`.
struct DiskBatch<'a> {
    open: &'a Open,
    rows: WriteBatch,
    blobs: Vec<Bytes>,
    owners: Vec<Owner>,
    /// By segment.
    freed: BTreeMap<u64, u64>,
    start: Address,
    end: Address,
}

impl Batch for DiskBatch<'_> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        give_way();
        self.rows.put(key, value);
    }

    fn delete(&mut self, key: &[u8]) {
        self.rows.delete(key);
    }

    fn retract(&mut self, key: &[u8]) {
        self.rows.single_delete(key);
    }

    fn delete_range(&mut self, keys: Range<&[u8]>) {
        self.rows.delete_range(keys.start, keys.end);
    }

    fn store(&mut self, blob: Bytes, owner: Owner) -> Address {
        let address = self.end;
        self.end.offset += blob.len() as u64;
        self.blobs.push(blob);
        self.owners.push(owner);
        address
    }

    fn free(&mut self, address: Address, bytes: u32) {
        *self.freed.entry(address.segment).or_default() += u64::from(bytes);
    }

    fn commit(mut self) -> Result<(), Fault> {
        self.write_blobs().map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Fault::Full,
            _ if lacks_descriptor(&error) => Fault::Full,
            _ => panic!("cannot write a segment of the shared area: {error}"),
        })?;

        summary::add(&mut self.rows, self.start, &self.owners);
        let changed = self.changed_usage()?;
        for (&segment, usage) in &changed {
            put_usage(&mut self.rows, segment, *usage);
        }
        give_way();
        self.open.write(self.rows)?;
        give_way();

        let mut table = lock(&self.open.table);
        table.usage.extend(changed);
        table.tail = self.end;
        if self.end.offset >= self.open.segment_bytes {
            table.close_tail();
        }
        Ok(())
    }
}

impl DiskBatch<'_> {
    /// If the batch then fails, the tail stays where it was and the next writes over these.
    fn write_blobs(&self) -> io::Result<()> {
        if self.blobs.is_empty() {
            return Ok(());
        }
        let segments = &self.open.segments;
        let file = lock(&self.open.table).file.clone();
        let file = file.map_or_else(|| segments.create(self.start.segment), Ok)?;
        lock(&self.open.table).file = Some(Arc::clone(&file));
        // Truncate a partly written batch, because on a full disk the index needs the space more.
        let give_back = |_: &io::Error| drop(file.set_len(self.start.offset));
        segments.write(&file, self.start, &self.blobs).inspect_err(give_back)
    }

    /// The usage of each segment that the batch touches, as it will be.
    fn changed_usage(&self) -> Result<BTreeMap<u64, Usage>, Damage> {
        let table = lock(&self.open.table);
        assert_eq!(table.tail, self.start, "there is one batch at a time");
        let before = |segment| table.usage.get(&segment).copied().unwrap_or_default();
        let mut changed = BTreeMap::new();
        if self.end != self.start {
            let used = before(self.end.segment).used + self.end.offset - self.start.offset;
            changed.insert(self.end.segment, Usage { len: self.end.offset, used });
        }
        for (&segment, &freed) in &self.freed {
            let usage = changed.entry(segment).or_insert_with(|| before(segment));
            usage.used = usage.used.checked_sub(freed).ok_or(Damage::Store)?;
        }
        Ok(changed)
    }
}

/// RocksDB distinguishes the causes of an I/O error only in its message.
fn says<const N: usize>(error: &rocksdb::Error, phrases: [&str; N]) -> bool {
    phrases.iter().any(|phrase| error.as_ref().contains(phrase))
}

const NO_SPACE: &str = "No space left on device";
const OVER_QUOTA: &str = "Disk quota exceeded";
/// The text of `ENFILE` begins with this too.
const NO_DESCRIPTOR: &str = "Too many open files";

pub fn lacks_descriptor(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

fn is_full(error: &rocksdb::Error) -> bool {
    says(error, [NO_SPACE, OVER_QUOTA])
}

pub fn open_error(error: rocksdb::Error) -> OpenError {
    if is_damage(&error) {
        damaged_tables::note(&error);
        OpenError::Damaged(error.into_string())
    } else {
        io::Error::other(error).into()
    }
}

pub fn is_damage(error: &rocksdb::Error) -> bool {
    matches!(error.kind(), ErrorKind::Corruption | ErrorKind::NotFound)
        || says(
            error,
            [
                "Input/output error",
                "Structure needs cleaning",
                "Bad message",
                "No such file or directory",
            ],
        )
}

pub fn damage(error: &rocksdb::Error) -> Damage {
    tracing::error!(%error, "cannot read the index of the shared area");
    damaged_tables::note(error);
    Damage::Store
}
