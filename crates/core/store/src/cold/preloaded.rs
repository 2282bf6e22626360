//! Reads many cold extents in few requests, in the order in which they lie on the disk.

use std::collections::BTreeMap;
use std::ops::Range;

use emberfs_types::Damage;

use super::seeks::SKIP_MAX;
use crate::{Address, PackId, Rows, ShelfError, TRANSFER_MAX, View};

/// A view with some parts of packs in memory. It loads any others as the view under it does.
pub struct Preloaded<V> {
    view: V,
    parts: BTreeMap<(Address, usize), Vec<u8>>,
}

impl<V: View> Preloaded<V> {
    /// Loads these parts of packs. One that fails is left for the caller's own read to meet.
    pub fn new(view: V, mut wanted: Vec<(Address, usize)>) -> Self {
        wanted.sort_unstable();
        let (mut wanted, mut parts) = (wanted.into_iter().peekable(), BTreeMap::new());
        while let Some(first @ (start, len)) = wanted.next() {
            let (mut run, mut end) = (vec![first], start.offset + len as u64);
            while let Some(next @ (at, len)) = wanted.next_if(|&(at, len)| {
                at.segment == start.segment
                    && at.offset <= end + SKIP_MAX
                    && (at.offset - start.offset) as usize + len <= TRANSFER_MAX
            }) {
                end = end.max(at.offset + len as u64);
                run.push(next);
            }
            let mut bytes = vec![0; (end - start.offset) as usize];
            if start.pack().is_some_and(|id| view.load_cold(id, start.offset, &mut bytes).is_ok()) {
                for part @ (at, len) in run {
                    parts.insert(part, bytes[(at.offset - start.offset) as usize..][..len].into());
                }
            }
        }
        Self { view, parts }
    }
}

impl<V: View> View for Preloaded<V> {
    fn get<T>(&self, key: &[u8], read: impl FnOnce(&[u8]) -> T) -> Result<Option<T>, Damage> {
        self.view.get(key, read)
    }

    fn scan(&self, keys: Range<&[u8]>) -> impl Rows {
        self.view.scan(keys)
    }

    fn load(&self, address: Address, into: &mut [u8]) -> bool {
        self.view.load(address, into)
    }

    fn load_cold(&self, pack: PackId, offset: u64, into: &mut [u8]) -> Result<(), ShelfError> {
        let Some(bytes) = self.parts.get(&(pack.at(offset), into.len())) else {
            return self.view.load_cold(pack, offset, into);
        };
        into.copy_from_slice(bytes);
        Ok(())
    }
}
