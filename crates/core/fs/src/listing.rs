//! Lists a directory, by merging the shared area's names with the tail's.
//!
//! Both are ordered by cookie, and both scans start at the caller's cookie. So a page costs only
//! its own length plus the removed names that it skips, wherever it lies in the directory.

use emberfs_types::{Cookie, Query, Reading, Reply, SharedArea};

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
        let mut entries = Vec::new();

        // Where the area's next batch starts, while it may have one.
        let mut cursor = (dir.inode.size > 0 && !tail.holds_all_of(dir.id)).then_some(after);
        while let Some(after) = cursor.filter(|_| entries.len() < limit) {
            let query = Query::List { dir: dir.id, after, limit: batch_len };
            let Reading::List(batch) = self.volume.read(self.area, query)? else { unreachable!() };
            cursor =
                batch.last().filter(|_| batch.len() >= batch_len).map(|(name, _)| name.cookie());
            for (name, entry) in batch {
                let stored = (name.cookie(), &name);
                let mut superseded = false;
                while let Some((place, entry)) = changed.next_if(|(place, _)| {
                    (place.cookie, &place.name) <= stored
                        && Cookie::fits(&entries, limit, || place.cookie)
                }) {
                    superseded = place.name == name;
                    entries.extend(entry.map(|entry| (place.name.clone(), entry)));
                }
                if !superseded && Cookie::fits(&entries, limit, || stored.0) {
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
}
