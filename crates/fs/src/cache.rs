//! Inodes and names as the shared area has them, including that it has none.
//!
//! What the tail knows may be stale here. It is put right as it leaves the tail.

use emberfs_types::{Entry, Inode, InodeId};
use quick_cache::{Weighter, unsync};
use rustc_hash::FxBuildHasher;

use crate::tail::Place;

/// What an item costs beyond its key and value: links, a table slot, and room for both to grow.
const OVERHEAD: usize = 64;

/// A cache of bounded size, which allocates only as it fills.
#[derive(Debug)]
pub(crate) struct Cache {
    inodes: unsync::Cache<InodeId, Option<Inode>, Size, FxBuildHasher>,
    entries: unsync::Cache<Place, Option<Entry>, Size, FxBuildHasher>,
}

impl Cache {
    pub fn new(bytes: usize) -> Self {
        let half = bytes as u64 / 2;
        Self {
            inodes: unsync::Cache::with(
                half,
                Size,
                FxBuildHasher,
                unsync::DefaultLifecycle::default(),
            ),
            entries: unsync::Cache::with(
                half,
                Size,
                FxBuildHasher,
                unsync::DefaultLifecycle::default(),
            ),
        }
    }

    #[expect(clippy::option_option, reason = "that there is no such inode is cached too")]
    pub fn inode(&self, id: InodeId) -> Option<Option<Inode>> {
        self.inodes.get(&id).copied()
    }

    #[expect(clippy::option_option, reason = "that there is no such name is cached too")]
    pub fn entry(&self, place: &Place) -> Option<Option<Entry>> {
        self.entries.get(place).copied()
    }

    pub fn put_inode(&mut self, id: InodeId, inode: Option<Inode>) {
        self.inodes.insert(id, inode);
    }

    pub fn put_entry(&mut self, place: Place, entry: Option<Entry>) {
        self.entries.insert(place, entry);
    }
}

#[derive(Clone)]
struct Size;

impl Weighter<InodeId, Option<Inode>> for Size {
    fn weight(&self, _: &InodeId, _: &Option<Inode>) -> u64 {
        (size_of::<(InodeId, Option<Inode>)>() + OVERHEAD) as u64
    }
}

impl Weighter<Place, Option<Entry>> for Size {
    fn weight(&self, place: &Place, _: &Option<Entry>) -> u64 {
        (size_of::<(Place, Option<Entry>)>() + OVERHEAD + place.name.as_bytes().len()) as u64
    }
}
