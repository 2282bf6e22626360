//! Lists a directory, by merging the shared area's names with the tail's.
//!
//! Both are ordered by cookie, and both scans start at the caller's cookie. So a page costs only
//! its own length plus the removed names that it skips, wherever it lies in the directory.

use std::cell::LazyCell;

use emberfs_types::{Cookie, Entry, Name, Query, Reading, Reply, SharedArea};

use crate::transaction::{File, Outcome, Transaction};

/// The highest limit of a page, which keeps a reply well below the size of a read.
const PAGE_MAX: usize = 2048;

/// The fewest names to ask the area for, in case the tail has removed many in a row.
const BATCH_MIN: usize = 32;

impl<A: SharedArea> Transaction<'_, A> {
    pub fn list(&mut self, dir: &File, after: Cookie, limit: usize) -> Outcome<Reply> {
        self.require_open_directory(dir)?;
        self.depend_on_all_of(dir);
        let limit = limit.min(PAGE_MAX);
        let batch_len = limit.max(BATCH_MIN);
        let tail = &self.volume.tail;
        let mut changed = tail.names(dir.id, after).peekable();
        let mut entries = Vec::with_capacity(limit.min(dir.inode.size as usize));

        // Where the area's next batch starts, while it may have one.
        let mut cursor = (dir.inode.size > 0 && !tail.holds_all_of(dir.id)).then_some(after);
        while let Some(after) = cursor.filter(|_| entries.len() < limit) {
            let batch = self.stored_names(dir, after, batch_len)?;
            cursor =
                batch.last().filter(|_| batch.len() >= batch_len).map(|(name, _)| name.cookie());
            for (name, entry) in batch {
                let cookie = LazyCell::new(|| name.cookie());
                let mut superseded = false;
                while let Some((place, entry)) = changed.next_if(|(place, _)| {
                    (place.cookie, &place.name) <= (*cookie, &name)
                        && Cookie::fits(&entries, limit, || place.cookie)
                }) {
                    superseded = place.name == name;
                    entries.extend(entry.map(|entry| (place.name.clone(), entry)));
                }
                if !superseded && Cookie::fits(&entries, limit, || *cookie) {
                    entries.push((name, entry));
                }
            }
        }
        while let Some((place, entry)) =
            changed.next_if(|(place, _)| Cookie::fits(&entries, limit, || place.cookie))
        {
            entries.extend(entry.map(|entry| (place.name.clone(), entry)));
        }
        Ok(Reply::Listing { parent: dir.inode.parent, entries })
    }

    /// As [`Query::List`]. The result is current only for names that are not in the tail.
    fn stored_names(&self, dir: &File, after: Cookie, limit: usize) -> Outcome<Vec<(Name, Entry)>> {
        if let Some(page) = self.volume.cache.page(dir.id, after, limit) {
            return Ok(page);
        }
        let query = Query::List { dir: dir.id, after, limit };
        let Reading::List(page) = self.volume.read(self.area, query)? else { unreachable!() };
        if after == Cookie::START && page.len() < limit {
            self.volume.cache.put_listing(dir.id, &page);
        }
        Ok(page)
    }
}
