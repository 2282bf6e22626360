//! Gives `ETXTBSY` in the kernel's place.
//!
//! Linux refuses to run a file that is open for writing, and to write one that is running. Since 6.14
//! it does neither for a file whose reads the [gate](super::gate) watches. The invalidator keeps a copy
//! of this table, which it gives to each new daemon.

use std::collections::hash_map::Entry;

use emberfs_types::{FileId, Handle};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// Two uses of a file, each of which excludes the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Use {
    Write,
    Execute,
}

#[derive(Debug, Default)]
pub struct Programs {
    /// The opens that have no reply yet, by the kernel's id for the request.
    opening: FxHashMap<u64, (FileId, Use)>,
    open: FxHashMap<Handle, (FileId, Use)>,
    /// How often each value occurs in those two.
    counts: FxHashMap<(FileId, Use), usize>,
    /// The handles that earlier daemons opened, by the kernel's id for the request.
    inherited: FxHashMap<u64, Handle>,
}

impl Programs {
    pub fn allows(&self, file: FileId, wanted: Use) -> bool {
        let other = if wanted == Use::Write { Use::Execute } else { Use::Write };
        !self.counts.contains_key(&(file, other))
    }

    pub fn begin_open(&mut self, unique: u64, file: FileId, wanted: Use) {
        self.opening.insert(unique, (file, wanted));
        *self.counts.entry((file, wanted)).or_default() += 1;
    }

    pub fn end_open(&mut self, unique: u64) {
        let ended = self.opening.remove(&unique);
        self.uncount(ended);
    }

    pub fn insert(&mut self, handle: Handle, file: FileId, held: Use) {
        *self.counts.entry((file, held)).or_default() += 1;
        let replaced = self.open.insert(handle, (file, held));
        self.uncount(replaced);
    }

    /// Notes a handle that an earlier daemon opened for the request `id`.
    pub fn inherit(&mut self, handle: Handle, file: FileId, held: Use, id: u64) {
        self.insert(handle, file, held);
        self.inherited.insert(id, handle);
    }

    /// Removes such a handle, since the kernel never had the reply.
    pub fn undo_open(&mut self, id: u64, is_lost: impl FnOnce(Handle) -> bool) -> Option<Handle> {
        self.inherited.remove(&id).filter(|&handle| is_lost(handle) && self.remove(handle))
    }

    /// Returns whether the handle had either use.
    pub fn remove(&mut self, handle: Handle) -> bool {
        let removed = self.open.remove(&handle);
        self.uncount(removed);
        removed.is_some()
    }

    fn uncount(&mut self, ended: Option<(FileId, Use)>) {
        if let Some(Entry::Occupied(mut count)) = ended.map(|it| self.counts.entry(it)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
