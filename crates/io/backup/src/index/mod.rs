//! A backup's index: a log-structured merge tree whose tables are objects.
//!
//! An index is a few sorted runs. Where several have a row with the same key, the newest run wins.
//! Each backup keeps the older runs of its parent, and adds one.

mod row;
mod selection;
mod writer;

use std::collections::BTreeSet;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use emberfs_types::{Cookie, InodeId};
use quick_cache::sync::Cache;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::crypto::Block;
use crate::manifest::ObjectId;
use crate::repository::VolumeStore;
pub use row::{Attributes, Extent, Key, Part, Row, Value};
pub use selection::Selection;
pub use writer::RunWriter;

/// These bound the memory of an open index to about 90 MB.
const TABLES_CACHED: usize = 32;
const FOOTERS_CACHED: usize = 1024;
const BLOCKS_CACHED: usize = 2048;
const ATTRIBUTES_CACHED: usize = 1 << 16;

/// Tables whose keys follow one another.
#[derive(Clone, Serialize, Deserialize)]
pub struct Run {
    pub tables: Vec<Table>,
}

impl Run {
    fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.footer.end()).sum()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub id: ObjectId,
    first: Key,
    footer: Block,
}

/// The first key of each of a table's blocks, and where the block is.
type Footer = Vec<(Key, Block)>;

/// How many of a parent's runs the next backup keeps. It merges the others into its own run.
///
/// A run is merged once the newer runs together are as large (size-tiered compaction). So both the
/// number of runs and the number of times that a row is uploaded are logarithmic.
pub fn runs_to_keep(runs: &[Run]) -> usize {
    let newer = |at: usize| runs[at + 1..].iter().map(Run::bytes).sum::<u64>();
    (0..runs.len()).find(|&at| newer(at) >= runs[at].bytes()).unwrap_or(runs.len())
}

/// Reads an index.
pub struct Index<'a> {
    volume: VolumeStore<'a>,
    runs: Vec<Run>,
    cache: TableCache,
    /// The keys of the rows that reads pass over.
    hidden: BTreeSet<Key>,
    /// See [`Self::preload`].
    preloaded: OnceLock<Cache<InodeId, Attributes>>,
}

enum TableCache {
    /// For a scan of everything, which downloads whole tables.
    Tables(Cache<ObjectId, Bytes>),
    /// For lookups, which download single blocks.
    Blocks { footers: Cache<ObjectId, Arc<Footer>>, rows: Cache<(ObjectId, u32), Arc<Vec<Row>>> },
}

impl<'a> Index<'a> {
    pub fn for_scans(volume: VolumeStore<'a>, runs: Vec<Run>) -> Self {
        let cache = TableCache::Tables(Cache::new(TABLES_CACHED));
        Self { volume, runs, cache, hidden: BTreeSet::new(), preloaded: OnceLock::new() }
    }

    pub fn for_lookups(volume: VolumeStore<'a>, runs: Vec<Run>) -> Self {
        let (footers, rows) = (Cache::new(FOOTERS_CACHED), Cache::new(BLOCKS_CACHED));
        Self {
            volume,
            runs,
            cache: TableCache::Blocks { footers, rows },
            hidden: BTreeSet::new(),
            preloaded: OnceLock::new(),
        }
    }

    pub fn without(self, hidden: BTreeSet<Key>) -> Self {
        Self { hidden, ..self }
    }

    pub fn volume(&self) -> &VolumeStore<'a> {
        &self.volume
    }

    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    /// All the rows that the oldest `runs` runs make up.
    pub fn scan(&self, runs: usize) -> Cursor<'_> {
        self.cursor(&self.runs[..runs], &Key::range(InodeId(0)..InodeId(u64::MAX)))
    }

    /// The inode of each row and tombstone that is not in the oldest `runs` runs.
    pub fn inodes_above(&self, runs: usize) -> impl Iterator<Item = Result<InodeId>> {
        let rows = |run| self.rows(run, Key::range(InodeId(0)..InodeId(u64::MAX)));
        self.runs[runs..].iter().flat_map(rows).map(|row| Ok(row?.0.inode))
    }

    /// The rows of one inode.
    pub fn inode(&self, inode: InodeId) -> Cursor<'_> {
        self.cursor(&self.runs, &Key::range(inode..inode.next()))
    }

    /// The entries of a directory whose names have this cookie.
    pub fn entries_at(&self, dir: InodeId, cookie: Cookie) -> Cursor<'_> {
        let next = Cookie(cookie.0.saturating_add(1));
        self.cursor(&self.runs, &(Key::first_entry(dir, cookie)..Key::first_entry(dir, next)))
    }

    /// Reads the attributes of many inodes with far fewer requests than their lookups would take.
    pub fn preload(&self, mut inodes: BTreeSet<InodeId>) -> Result<()> {
        let known = self.preloaded.get_or_init(|| Cache::new(ATTRIBUTES_CACHED));
        inodes.retain(|inode| !known.contains_key(inode));
        let selection = Selection::new(self, &inodes);
        let mut rows = selection.scan(self.runs.len());
        while let Some((key, value)) = rows.next()? {
            if let Value::Attributes(attributes) = value {
                known.insert(key.inode, attributes);
            }
        }
        Ok(())
    }

    pub fn preloaded(&self, inode: InodeId) -> Option<Attributes> {
        self.preloaded.get()?.get(&inode)
    }

    pub fn get(&self, key: &Key) -> Result<Option<Value>> {
        let end = Key::attributes(key.inode.next());
        for run in self.runs.iter().rev() {
            if let Some((found, value)) =
                self.rows(run, key.clone()..end.clone()).next().transpose()?
                && found == *key
            {
                return Ok(Some(value).filter(|value| *value != Value::Tombstone));
            }
        }
        Ok(None)
    }

    fn cursor<'b>(&'b self, runs: &'b [Run], keys: &Range<Key>) -> Cursor<'b> {
        Cursor::new(runs.iter().map(|run| self.rows(run, keys.clone())))
    }

    /// One run's rows with these keys. Blocks are read only as they are reached.
    fn rows<'b>(&'b self, run: &'b Run, keys: Range<Key>) -> Rows<'b> {
        let tables = &run.tables[overlapping(&run.tables, |table| &table.first, &keys)];
        Box::new(tables.iter().flat_map(move |table| {
            let keys = keys.clone();
            flatten(self.footer(table).map(move |footer| {
                overlapping(&footer, |(first, _)| first, &keys).flat_map(move |at| {
                    flatten(self.block(table, footer[at].1).map(|rows| {
                        let before = |bound: &Key| rows.partition_point(|(key, _)| key < bound);
                        let wanted = before(&keys.start)..before(&keys.end);
                        let rows = wanted.map(move |at| rows[at].clone());
                        rows.filter(move |(key, _)| !self.hidden.contains(key)).map(Ok)
                    }))
                })
            }))
        }))
    }

    fn footer(&self, table: &Table) -> Result<Arc<Footer>> {
        let read = || self.read(table.id, table.footer);
        match &self.cache {
            TableCache::Tables(_) => read(),
            TableCache::Blocks { footers, .. } => footers.get_or_insert_with(&table.id, read),
        }
    }

    fn block(&self, table: &Table, block: Block) -> Result<Arc<Vec<Row>>> {
        let read = || self.read(table.id, block);
        match &self.cache {
            TableCache::Tables(_) => read(),
            TableCache::Blocks { rows, .. } => {
                rows.get_or_insert_with(&(table.id, block.offset), read)
            }
        }
    }

    fn read<T: DeserializeOwned>(&self, table: ObjectId, block: Block) -> Result<Arc<T>> {
        let (cipher, storage) = (self.volume.cipher(table), self.volume.storage());
        let sealed = if let TableCache::Tables(tables) = &self.cache {
            let whole = tables.get_or_insert_with(&table, || storage.get(&cipher.object))?;
            let sealed = whole.get(block.offset as usize..block.end() as usize);
            whole.slice_ref(sealed.ok_or_else(|| cipher.damaged())?)
        } else {
            let range = (cipher.object.clone(), block.offset.into()..block.end());
            storage.get_ranges(&[range])?.remove(0)
        };
        cipher.open_value(block.offset, &sealed).map(Arc::new)
    }
}

/// Which of these consecutive parts, each known by its first key, may hold some of `keys`.
fn overlapping<T>(parts: &[T], first: impl Fn(&T) -> &Key, keys: &Range<Key>) -> Range<usize> {
    let start = parts.partition_point(|part| *first(part) <= keys.start).saturating_sub(1);
    start..parts.partition_point(|part| *first(part) < keys.end)
}

/// The items of an iterator that could be made, or else the error.
fn flatten<T>(items: Result<impl Iterator<Item = Result<T>>>) -> impl Iterator<Item = Result<T>> {
    let (items, error) = match items {
        Ok(items) => (Some(items), None),
        Err(error) => (None, Some(Err(error))),
    };
    items.into_iter().flatten().chain(error)
}

type Rows<'a> = Box<dyn Iterator<Item = Result<Row>> + 'a>;

/// Merges runs, and yields in order the rows that are neither replaced nor deleted.
pub struct Cursor<'a> {
    /// Newest first.
    runs: Vec<Peekable<Rows<'a>>>,
    next: Option<Row>,
}

impl<'a> Cursor<'a> {
    fn new(oldest_first: impl DoubleEndedIterator<Item = Rows<'a>>) -> Self {
        Self { runs: oldest_first.rev().map(Iterator::peekable).collect(), next: None }
    }

    pub fn next(&mut self) -> Result<Option<Row>> {
        self.next_if(|_| true)
    }

    /// Takes the next row, if there is one and its key is wanted.
    pub fn next_if(&mut self, wanted: impl FnOnce(&Key) -> bool) -> Result<Option<Row>> {
        while self.next.is_none()
            && let Some(row) = self.merge()?
        {
            self.next = Some(row).filter(|(_, value)| *value != Value::Tombstone);
        }
        Ok(self.next.take_if(|(key, _)| wanted(key)))
    }

    fn merge(&mut self) -> Result<Option<Row>> {
        // An error sorts first, and of equal keys the newest run's does.
        let heads = self.runs.iter_mut().enumerate().filter_map(|(at, run)| {
            run.peek().map(|row| (row.as_ref().ok().map(|(key, _)| key), at))
        });
        let Some((_, newest)) = heads.min() else { return Ok(None) };
        let row = self.runs[newest].next().expect("it has been peeked at")?;
        for older in &mut self.runs[newest + 1..] {
            older.next_if(|other| other.as_ref().is_ok_and(|(key, _)| *key == row.0));
        }
        Ok(Some(row))
    }
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("backup-index")
        .postcard::<Vec<row::Row>>("rows")
        .postcard::<Footer>("footer")
        .check();
}
