//! The cache in front of the shared area. It holds inodes, names, the absence of names, the small
//! directories that have been listed, and the range of each file that was last read.
//!
//! An item, a name in a listing, or a byte of a range may be stale while the tail has a newer value. The cache is
//! updated when that value leaves the tail.
//!
//! All the volumes that an engine leads share one cache, so its size does not grow with their
//! number. Each volume has a section. When a section is dropped its items become unreachable, and
//! are evicted in due course.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use emberfs_types::{Cookie, Entry, Inode, InodeId, Name};
use quick_cache::{Equivalent, Weighter, unsync};
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

use crate::cached_listing::CachedListing;
use crate::tail::NameKey;

/// What an item costs beyond its key and value: links, a table slot, and room for both to grow.
const OVERHEAD: usize = 64;

/// Each stripe has its own lock, and stops its users while it grows or rehashes, so a stripe of
/// small items is no larger than this.
const STRIPE_BYTES: usize = 128 << 10;

/// The longest range of a file that is cached. Dovecot reads two files whole in every delivery: an index log
/// of up to 1 MB, and a list that has 54 bytes for each message.
const RANGE_MAX: usize = 2 << 20;
/// A stripe of ranges or listings has few items, so it can be larger than the longest.
const RANGE_STRIPE_BYTES: usize = 2 * RANGE_MAX;
const LISTING_STRIPE_BYTES: usize = 1 << 20;
/// The longest range until the file is read again. A long message would otherwise evict many logs.
const FIRST_RANGE_MAX: usize = 128 << 10;
/// Appends lengthen a range only this far beyond what has been read of it.
const UNREAD_MAX: u64 = 32 << 10;

/// A cache of bounded size, which allocates only as it fills. Clones share it.
#[derive(Clone, Debug)]
pub struct Cache(Arc<Tables>);

#[derive(Debug)]
struct Tables {
    sections: AtomicU64,
    inodes: Table<(u64, InodeId), Option<Inode>>,
    entries: Table<Named<OwnedName>, Option<Entry>>,
    listings: Table<(u64, InodeId), CachedListing>,
    ranges: Table<(u64, InodeId), CachedRange>,
}

/// Consecutive bytes of a file, with zeros for holes.
#[derive(Debug)]
struct CachedRange {
    start: u64,
    bytes: Vec<u8>,
    /// The offset at which it must end.
    limit: u64,
    /// The end of the furthest read.
    read: Cell<u64>,
}

impl CachedRange {
    fn end(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    /// Lays data, or a hole, over `range`. Data that runs past the end lengthens the cached range,
    /// so that a log which is being appended to stays cached.
    fn update(&mut self, range: Range<u64>, data: Option<&[u8]>) {
        if data.is_some()
            && (range.start..range.end).contains(&self.end())
            && range.end <= self.limit.min(self.read.get() + UNREAD_MAX)
        {
            self.bytes.resize((range.end - self.start) as usize, 0);
        }
        let (from, to) = (range.start.max(self.start), range.end.min(self.end()));
        if from < to {
            let relative_to = |base: u64| (from - base) as usize..(to - base) as usize;
            let target = &mut self.bytes[relative_to(self.start)];
            match data {
                Some(data) => target.copy_from_slice(&data[relative_to(range.start)]),
                None => target.fill(0),
            }
        }
    }
}

/// A section, a directory and a name. The name is a copy, as a call's may share a whole path's
/// memory. Its hash is weak, but names that are made to collide can fill only one small table.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Named<N>(u64, InodeId, N);

/// A short name lies in its item, which spares each lookup a miss of the processor's cache.
type OwnedName = SmallVec<[u8; 24]>;

impl Equivalent<Named<OwnedName>> for Named<&[u8]> {
    fn equivalent(&self, Named(section, dir, name): &Named<OwnedName>) -> bool {
        *self == Named(*section, *dir, &**name)
    }
}

impl Cache {
    /// An empty cache that may grow to this size.
    pub fn new(bytes: usize) -> Self {
        let inodes = Table::new(bytes / 8 * 3, STRIPE_BYTES);
        let entries = Table::new(bytes / 4, STRIPE_BYTES);
        let listings = Table::new(bytes / 8, LISTING_STRIPE_BYTES);
        let ranges = Table::new(bytes / 4, RANGE_STRIPE_BYTES);
        Self(Arc::new(Tables { sections: AtomicU64::new(0), inodes, entries, listings, ranges }))
    }

    pub(crate) fn section(&self) -> Section {
        Section { tables: Arc::clone(&self.0), id: self.0.sections.fetch_add(1, Relaxed) + 1 }
    }
}

/// The part of the cache that is one volume's, for one epoch.
#[derive(Debug)]
pub(crate) struct Section {
    tables: Arc<Tables>,
    id: u64,
}

impl Section {
    #[expect(clippy::option_option, reason = "that there is no such inode is cached too")]
    pub fn inode(&self, id: InodeId) -> Option<Option<Inode>> {
        self.tables.inodes.get(&(self.id, id))
    }

    #[expect(clippy::option_option, reason = "that there is no such name is cached too")]
    pub fn entry(&self, dir: InodeId, name: &Name) -> Option<Option<Entry>> {
        (self.tables.entries.get(&Named(self.id, dir, name.as_bytes())))
            .or_else(|| self.with_listing(dir, |listing| listing.get(name)))
    }

    /// As [`Query::List`](emberfs_types::Query::List).
    pub fn page(&self, dir: InodeId, after: Cookie, limit: usize) -> Option<Vec<(Name, Entry)>> {
        self.with_listing(dir, |listing| listing.page(after, limit))
    }

    fn with_listing<T>(&self, dir: InodeId, look: impl FnOnce(&CachedListing) -> T) -> Option<T> {
        let key = (self.id, dir);
        self.tables.listings.stripe(&key).get(&key).map(look)
    }

    /// Caches all the names that the shared area has in a directory.
    pub fn put_listing(&self, dir: InodeId, all: &[(Name, Entry)]) {
        if let Some(listing) = CachedListing::new(all) {
            self.tables.listings.put((self.id, dir), listing);
        }
    }

    /// Takes in a name that is leaving the tail.
    pub fn update_name(&self, NameKey { dir, cookie, name }: &NameKey, entry: Option<Entry>) {
        self.put_entry(*dir, name, entry);
        let key = (self.id, *dir);
        let mut stripe = self.tables.listings.stripe(&key);
        match stripe.peek_mut(&key) {
            None => return,
            Some(mut listing) if listing.has_room() => return listing.set(*cookie, name, entry),
            Some(_) => {}
        }
        // A listing that grew in place would not make its stripe evict anything.
        let (_, mut listing) = stripe.remove(&key).expect("it was just found");
        listing.set(*cookie, name, entry);
        if !listing.is_too_long() {
            stripe.insert(key, listing);
        }
    }

    pub fn put_inode(&self, id: InodeId, inode: Option<Inode>) {
        self.tables.inodes.put((self.id, id), inode);
    }

    pub fn put_entry(&self, dir: InodeId, name: &Name, entry: Option<Entry>) {
        self.tables.entries.put(Named(self.id, dir, OwnedName::from_slice(name.as_bytes())), entry);
    }

    /// The cached bytes at the start of `range`, which may be fewer than all of it.
    pub fn bytes(&self, id: InodeId, range: &Range<u64>) -> Option<Vec<u8>> {
        let key = (self.id, id);
        let stripe = self.tables.ranges.stripe(&key);
        let cached = stripe.get(&key)?;
        let rest = cached.bytes.get(range.start.checked_sub(cached.start)? as usize..)?;
        cached.read.update(|read| read.max(range.end));
        Some(rest[..rest.len().min((range.end - range.start) as usize)].to_vec())
    }

    /// Caches what has been read. A read that continues the cached range is added to it.
    pub fn put_bytes(&self, id: InodeId, start: u64, bytes: &[u8]) {
        let (key, end) = ((self.id, id), start + bytes.len() as u64);
        let continues = |cached: &CachedRange| {
            (cached.start..=cached.end()).contains(&start) && end <= cached.limit
        };
        if bytes.len() <= FIRST_RANGE_MAX {
            let cached = self.tables.ranges.take(&key);
            let goes_back = cached.as_ref().is_some_and(|it| start < it.start);
            let limit = start + if goes_back { RANGE_MAX } else { FIRST_RANGE_MAX } as u64;
            let empty = CachedRange { start, bytes: Vec::new(), limit, read: end.into() };
            let mut cached = cached.filter(continues).unwrap_or(empty);
            cached.read.update(|read| read.max(end));
            cached.update(start..end, Some(bytes));
            self.tables.ranges.put(key, cached);
        }
    }

    /// Applies the writes and holes that are leaving the tail to the file's cached range, if it has
    /// one.
    pub fn update_bytes(
        &self,
        id: InodeId,
        extents: impl Iterator<Item = (Range<u64>, Option<Bytes>)>,
    ) {
        let key = (self.id, id);
        for (range, data) in extents {
            let mut stripe = self.tables.ranges.stripe(&key);
            match stripe.peek_mut(&key) {
                None => continue,
                Some(mut cached) if range.end <= cached.start + cached.bytes.capacity() as u64 => {
                    cached.update(range, data.as_deref());
                    continue;
                }
                Some(_) => {}
            }
            // A range that grew in place would not make its stripe evict anything.
            let (_, mut cached) = stripe.remove(&key).expect("it was just found");
            cached.update(range, data.as_deref());
            stripe.insert(key, cached);
        }
    }

    pub fn remove_bytes(&self, id: InodeId) {
        self.tables.ranges.take(&(self.id, id));
    }
}

type Stripe<K, V> = unsync::Cache<K, V, Size, FxBuildHasher>;

#[derive(Debug)]
struct Table<K, V>(Box<[Mutex<Stripe<K, V>>]>);

impl<K: Eq + Hash, V> Table<K, V>
where
    Size: Weighter<K, V>,
{
    fn new(bytes: usize, stripe_bytes: usize) -> Self {
        let count = bytes.div_ceil(stripe_bytes).max(1);
        let (each, lifecycle) = ((bytes / count) as u64, unsync::DefaultLifecycle::default);
        Self(
            (0..count)
                .map(|_| Stripe::with(each, Size, FxBuildHasher, lifecycle()).into())
                .collect(),
        )
    }

    /// Chosen by bits of the hash that the stripe itself does not use.
    fn stripe(&self, key: &impl Hash) -> MutexGuard<'_, Stripe<K, V>> {
        let middle = (FxBuildHasher.hash_one(key) >> 24) as u32;
        self.0[(middle as usize * self.0.len()) >> 32].lock().expect("a panic ends the daemon")
    }

    fn get(&self, key: &(impl Hash + Equivalent<K>)) -> Option<V>
    where
        V: Copy,
    {
        self.stripe(key).get(key).copied()
    }

    fn take(&self, key: &K) -> Option<V> {
        self.stripe(key).remove(key).map(|(_, value)| value)
    }

    fn put(&self, key: K, value: V) {
        self.stripe(&key).insert(key, value);
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<(u64, InodeId), Option<Inode>> for Size {
    fn weight(&self, key: &(u64, InodeId), inode: &Option<Inode>) -> u64 {
        (size_of_val(key) + size_of_val(inode) + OVERHEAD) as u64
    }
}

impl Weighter<Named<OwnedName>, Option<Entry>> for Size {
    fn weight(&self, key: &Named<OwnedName>, entry: &Option<Entry>) -> u64 {
        let on_heap = if key.2.spilled() { key.2.len() } else { 0 };
        (size_of_val(key) + size_of_val(entry) + OVERHEAD + on_heap) as u64
    }
}

impl Weighter<(u64, InodeId), CachedRange> for Size {
    fn weight(&self, key: &(u64, InodeId), range: &CachedRange) -> u64 {
        (size_of_val(key) + size_of_val(range) + OVERHEAD + range.bytes.capacity()) as u64
    }
}

impl Weighter<(u64, InodeId), CachedListing> for Size {
    fn weight(&self, key: &(u64, InodeId), listing: &CachedListing) -> u64 {
        (size_of_val(key) + size_of_val(listing) + OVERHEAD + listing.weight()) as u64
    }
}
