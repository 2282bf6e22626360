//! The tracker's one record for each file. An empty record is removed.
//!
//! A node may have hundreds of thousands of idle files open. So a round looks at the records that have been added
//! to lately, and at only a few of the others.

use std::collections::BTreeMap;
use std::ops::Bound;

use emberfs_types::{FileId, Handle, Instant, ShardId, VolumeId};
use rustc_hash::{FxHashMap, FxHashSet};

use super::invalidations::PendingInvalidation;
use super::resizing::Truncation;
use crate::page_cache::refreshes::Refreshes;
use crate::page_cache::sizes::Sizes;

/// For how many rounds a record is looked at after a change. A closed file loses its callback within two.
const RECENT_ROUNDS: u8 = 5;
/// How many of the other records of a shard one round looks at.
pub const SWEPT_MAX: usize = 256;

#[derive(Debug, Default)]
pub struct Files([ShardFiles; ShardId::COUNT]);

#[derive(Debug, Default)]
struct ShardFiles {
    records: BTreeMap<FileId, Record>,
    /// With the rounds that are left. A file stays while it has an invalidation.
    recent: FxHashMap<FileId, u8>,
    /// Where the sweep over the others goes on.
    sweep_from: Option<FileId>,
}

#[derive(Debug, Default)]
pub struct Record {
    /// A file that was opened before a restart has this once it has been written.
    pub open: Option<OpenFile>,
    pub cached: Option<Cached>,
    pub truncation: Option<Truncation>,
    /// While an `fallocate` is extending the file: whether a lookup has been put off for it.
    pub extension: Option<bool>,
    /// The invalidation in progress, and at most two that follow it.
    pub invalidations: Vec<PendingInvalidation>,
}

/// A file on which the kernel has descriptors.
#[derive(Debug)]
pub struct OpenFile {
    pub handles: FxHashSet<Handle>,
    pub sizes: Sizes,
    pub refreshes: Refreshes,
    /// A late reply may have given the kernel an old size, of which the primary knows nothing.
    pub was_crossed: bool,
    /// The mode, owner and group in the last reply.
    pub rights: Option<(u16, u32, u32)>,
    /// The kernel is being made to keep those, or a size that it has discarded many times.
    pub is_taking_rights: bool,
    /// It was first opened with `O_DIRECT`, and so has no [backing file](crate::backing).
    pub lacks_backing: bool,
}

/// A *tracked* file: one that the kernel could read from its cache. The invalidator knows it too.
#[derive(Debug, Default)]
pub struct Cached {
    pub has_pages: bool,
    /// It has been tracked since an earlier daemon.
    pub is_inherited: bool,
    /// With pages, the greatest size that the invalidator's lookups may report. A limit lasts only while the
    /// file has a callback without a break, so no change beyond it has been acknowledged.
    pub size_limit: Option<u64>,
    /// Until then, a call that has read an old size may yet reach the gate.
    pub in_doubt_until: Instant,
}

impl OpenFile {
    /// Without a `size`, the kernel may have any.
    pub fn new(size: Option<u64>) -> Self {
        Self {
            handles: FxHashSet::default(),
            sizes: Sizes::new(size),
            refreshes: Refreshes::default(),
            was_crossed: false,
            rights: None,
            is_taking_rights: false,
            lacks_backing: false,
        }
    }
}

impl Record {
    const fn is_empty(&self) -> bool {
        matches!(self, Self { open: None, cached: None, truncation: None, extension: None, .. })
            && self.invalidations.is_empty()
    }
}

impl Files {
    fn shard(&mut self, volume: VolumeId) -> &mut ShardFiles {
        &mut self.0[ShardId::of(volume).index()]
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|shard| shard.records.is_empty())
    }

    pub fn get(&self, file: FileId) -> Option<&Record> {
        self.0[ShardId::of(file.volume).index()].records.get(&file)
    }

    pub fn get_mut(&mut self, file: FileId) -> Option<&mut Record> {
        self.shard(file.volume).records.get_mut(&file)
    }

    /// A file's record, to add something to it.
    pub fn entry(&mut self, file: FileId) -> &mut Record {
        let shard = self.shard(file.volume);
        shard.recent.insert(file, RECENT_ROUNDS);
        shard.records.entry(file).or_default()
    }

    /// Makes a change that may leave a record empty.
    pub fn change<T>(&mut self, file: FileId, change: impl FnOnce(&mut Record) -> T) -> T {
        let record = self.entry(file);
        let outcome = change(record);
        if record.is_empty() {
            let shard = self.shard(file.volume);
            shard.records.remove(&file);
            shard.recent.remove(&file);
        }
        outcome
    }

    /// Likewise, once for each record that is due in a shard's round.
    pub fn change_due(&mut self, shard: ShardId, mut change: impl FnMut(FileId, &mut Record)) {
        let ShardFiles { records, recent, sweep_from } = &mut self.0[shard.index()];
        let from = sweep_from.map_or(Bound::Unbounded, Bound::Included);
        let mut swept = records.range((from, Bound::Unbounded)).map(|(&file, _)| file);
        for file in swept.by_ref().take(SWEPT_MAX) {
            recent.entry(file).or_insert(1);
        }
        *sweep_from = swept.next();
        recent.retain(|&file, rounds| {
            let record = records.get_mut(&file).expect("only records are listed");
            change(file, record);
            if record.is_empty() {
                records.remove(&file);
                return false;
            }
            *rounds -= u8::from(record.invalidations.is_empty());
            *rounds > 0
        });
        recent.shrink_to(2 * recent.len().max(SWEPT_MAX));
    }

    pub fn open(&self, file: FileId) -> Option<&OpenFile> {
        self.get(file)?.open.as_ref()
    }

    pub fn open_mut(&mut self, file: FileId) -> Option<&mut OpenFile> {
        self.get_mut(file)?.open.as_mut()
    }

    pub fn cached(&self, file: FileId) -> Option<&Cached> {
        self.get(file)?.cached.as_ref()
    }

    pub fn cached_mut(&mut self, file: FileId) -> Option<&mut Cached> {
        self.get_mut(file)?.cached.as_mut()
    }

    pub fn cached_in(&mut self, volume: VolumeId) -> impl Iterator<Item = (FileId, &mut Cached)> {
        let records = self.shard(volume).records.range_mut(FileId::all_in(volume));
        records.filter_map(|(&file, it)| Some((file, it.cached.as_mut()?)))
    }

    pub fn invalidations(&self, file: FileId) -> &[PendingInvalidation] {
        self.get(file).map_or(&[], |it| &it.invalidations)
    }

    pub fn invalidations_mut(&mut self, file: FileId) -> &mut [PendingInvalidation] {
        self.get_mut(file).map_or(&mut [], |it| &mut it.invalidations)
    }

    pub fn take_invalidations(&mut self, file: FileId) -> Vec<PendingInvalidation> {
        self.change(file, |it| std::mem::take(&mut it.invalidations))
    }
}
