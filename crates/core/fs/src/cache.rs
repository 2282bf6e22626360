//! The inode and dentry cache in front of the shared area. It also caches the absence of a name.
//!
//! An item may be stale while the tail has a newer value. The cache is updated when that value
//! leaves the tail.
//!
//! All the volumes that an engine leads share one cache, so its size does not grow with their
//! number. Each volume has a section. When a section is dropped its items become unreachable, and
//! are evicted in due course.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use emberfs_types::{Entry, Inode, InodeId, Name};
use quick_cache::{Equivalent, Weighter, unsync};
use rustc_hash::FxBuildHasher;

/// What an item costs beyond its key and value: links, a table slot, and room for both to grow.
const OVERHEAD: usize = 64;

/// Each stripe has its own lock, and stops its users while it grows or rehashes, so none is larger than this.
const STRIPE_BYTES: usize = 128 << 10;

/// A cache of bounded size, which allocates only as it fills. Clones share it.
#[derive(Clone, Debug)]
pub struct Cache(Arc<Tables>);

#[derive(Debug)]
struct Tables {
    sections: AtomicU64,
    inodes: Table<(u64, InodeId), Option<Inode>>,
    entries: Table<Named<Box<[u8]>>, Option<Entry>>,
}

/// A section, a directory and a name. The name is a copy, as a call's may share a whole path's
/// memory. Its hash is weak, but names that are made to collide can fill only one small table.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Named<N>(u64, InodeId, N);

impl Equivalent<Named<Box<[u8]>>> for Named<&[u8]> {
    fn equivalent(&self, Named(section, dir, name): &Named<Box<[u8]>>) -> bool {
        *self == Named(*section, *dir, &**name)
    }
}

impl Cache {
    /// An empty cache that may grow to this size.
    pub fn new(bytes: usize) -> Self {
        let (inodes, entries) = (Table::new(bytes / 2), Table::new(bytes / 2));
        Self(Arc::new(Tables { sections: AtomicU64::new(0), inodes, entries }))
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
        self.tables.entries.get(&Named(self.id, dir, name.as_bytes()))
    }

    pub fn put_inode(&self, id: InodeId, inode: Option<Inode>) {
        self.tables.inodes.put((self.id, id), inode);
    }

    pub fn put_entry(&self, dir: InodeId, name: &Name, entry: Option<Entry>) {
        self.tables.entries.put(Named(self.id, dir, name.as_bytes().into()), entry);
    }
}

type Stripe<K, V> = unsync::Cache<K, V, Size, FxBuildHasher>;

#[derive(Debug)]
struct Table<K, V>(Box<[Mutex<Stripe<K, V>>]>);

impl<K: Eq + Hash, V: Copy> Table<K, V>
where
    Size: Weighter<K, V>,
{
    fn new(bytes: usize) -> Self {
        let count = bytes.div_ceil(STRIPE_BYTES).max(1);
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

    fn get(&self, key: &(impl Hash + Equivalent<K>)) -> Option<V> {
        self.stripe(key).get(key).copied()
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

impl Weighter<Named<Box<[u8]>>, Option<Entry>> for Size {
    fn weight(&self, key: &Named<Box<[u8]>>, entry: &Option<Entry>) -> u64 {
        (size_of_val(key) + size_of_val(entry) + OVERHEAD + key.2.len()) as u64
    }
}
