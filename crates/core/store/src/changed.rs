//! Finds out from the [change log](crate::changes) which inodes and names have changed since some record.
//!
//! The log is in the order of records, and its readers need the order of keys. A [`Search`] therefore
//! reads all of the log after that record, and keeps the least keys that fit in its *window*. If some did
//! not fit, another search finds the next window. So memory is bounded however long the log is.
//!
//! A search gives an answer only if the log names the exact keys of every record up to the view's last.

use std::collections::BTreeMap;
use std::ops::Range;

use emberfs_types::{Damage, Index, InodeId, VolumeId};

use crate::changes::{self, Logged, Row, Target};
use crate::key::{self, Key};
use crate::{Rows, View};

/// An inode, or one of its directory entries.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    inode: InodeId,
    entry: Option<Key>,
}

/// What a search is for.
#[derive(Clone, Copy)]
pub struct Scope {
    pub volume: VolumeId,
    /// Only the records after this one count.
    pub since: Index,
    /// The last record that the view has digested.
    pub through: Index,
    /// Whether to find the names that have changed in a directory, and not only the directory.
    pub has_names: bool,
}

/// One pass over the log, which can be made in steps.
pub struct Search {
    /// The log has been read up to this record.
    reached: Index,
    start: Place,
    window: Window,
}

/// All that has changed within a range of keys. The caller takes it out in order.
pub struct Window {
    scope: Scope,
    /// With each inode, the offset of its first byte that has changed, or `u64::MAX`.
    places: BTreeMap<Place, u64>,
    /// The first change beyond the window.
    end: Option<Place>,
}

/// The result of a step of a search.
pub enum Found {
    /// There is more of the log to read.
    Pending(Search),
    Window(Window),
    /// The log lacks some of the records, or has only a summary of them.
    Unknown,
}

impl Search {
    /// Looks for changes to `first` and to the inodes after it.
    pub fn new(scope: Scope, first: InodeId) -> Self {
        Self::starting_at(scope, Place { inode: first, entry: None })
    }

    fn starting_at(scope: Scope, start: Place) -> Self {
        let window = Window { scope, places: BTreeMap::new(), end: None };
        Self { reached: scope.since, start, window }
    }

    /// Reads about `bytes` more of the log, and keeps at most `limit` keys. It leaves out the changes to
    /// each inode up to the index that `known` gives for it.
    pub fn step(
        mut self,
        view: &impl View,
        mut bytes: usize,
        limit: usize,
        known: impl Fn(InodeId) -> Index,
    ) -> Result<Found, Damage> {
        let Scope { volume, since, through, .. } = self.window.scope;
        let keys = changes::rows(volume, self.reached, through.max(self.reached));
        let mut rows = view.scan(key::borrow(&keys));
        while self.reached != through {
            if bytes == 0 {
                return Ok(Found::Pending(self));
            }
            let Some((key, value)) = rows.next()? else { return Ok(Found::Unknown) };
            let Row { after, changes } = key::decode(value)?;
            // Only the first row may begin before the records that are wanted of it.
            if after.max(since) != self.reached {
                return Ok(Found::Unknown);
            }
            for Logged { index, target, .. } in changes.into_iter().filter(|it| it.index > since) {
                let (inode, entry, offset) = match target {
                    Target::Span(..) => return Ok(Found::Unknown),
                    Target::Row(key) if key::is_meta(&key) => continue,
                    Target::Row(key) => {
                        let is_named = self.window.scope.has_names && key::is_entry(&key);
                        (key::inode_of(&key)?, is_named.then_some(key), u64::MAX)
                    }
                    Target::Bytes(inode, start, _) => (inode, None, start),
                    // The inode of a file's extended attributes can be removed and made again.
                    Target::File(inode) => (inode, None, 0),
                };
                if index > known(inode) {
                    self.add(Place { inode, entry }, offset, limit);
                }
            }
            self.reached = Index(key::number_of(key)?);
            bytes = bytes.saturating_sub(value.len());
        }
        Ok(Found::Window(self.window))
    }

    fn add(&mut self, place: Place, offset: u64, limit: usize) {
        let Window { places, end, .. } = &mut self.window;
        if place < self.start || end.as_ref().is_some_and(|end| place >= *end) {
            return;
        }
        places.entry(place).and_modify(|first| *first = offset.min(*first)).or_insert(offset);
        while places.len() > limit.max(1) {
            *end = places.pop_last().map(|(place, _)| place);
        }
    }
}

impl Window {
    /// The first inode that is left, and the offset of its first byte that has changed, if any has.
    pub fn first(&self) -> Option<(InodeId, Option<u64>)> {
        let (place, &offset) = self.places.first_key_value()?;
        Some((place.inode, (offset != u64::MAX).then_some(offset)))
    }

    /// The first inode with a change that has not been taken, in this window or beyond it.
    pub fn next_inode(&self) -> Option<InodeId> {
        self.places.keys().chain(&self.end).next().map(|place| place.inode)
    }

    /// Takes the key of the next entry of `dir`. No inode before `dir` may be left.
    pub fn take_entry(&mut self, dir: InodeId) -> Option<Key> {
        loop {
            let first = self.places.first_entry().filter(|it| it.key().inode == dir)?;
            if let Some(key) = first.remove_entry().0.entry {
                return Some(key);
            }
        }
    }

    /// Drops all that is left of `inode`. No inode before it may be left.
    pub fn finish(&mut self, inode: InodeId) {
        while self.take_entry(inode).is_some() {}
    }

    /// The search for the next window, if this one is used up and is not the last.
    pub fn next_search(&self) -> Option<Search> {
        let start = self.end.as_ref().filter(|_| self.places.is_empty())?;
        Some(Search::starting_at(self.scope, start.clone()))
    }
}

/// Some of the inodes that were made, changed or removed after a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Changed {
    /// The inodes, in order.
    pub inodes: Vec<InodeId>,
    /// The next such inode, if these are not all.
    pub next: Option<InodeId>,
}

/// At most `limit` of the inodes, from `first` on, that differ between two indexes. `None` if the log
/// cannot tell.
pub fn since(
    view: &impl View,
    volume: VolumeId,
    Range { start: since, end: through }: Range<Index>,
    first: InodeId,
    limit: usize,
) -> Result<Option<Changed>, Damage> {
    let search = Search::new(Scope { volume, since, through, has_names: false }, first);
    let Found::Window(window) = search.step(view, usize::MAX, limit, |_| since)? else {
        return Ok(None);
    };
    let inodes = window.places.into_keys().map(|place| place.inode).collect();
    Ok(Some(Changed { inodes, next: window.end.map(|place| place.inode) }))
}

/// Whether the log shows that the record at `index` changed a file's bytes. It may not if a later one did too.
pub fn has_written(
    view: &impl View,
    volume: VolumeId,
    index: Index,
    file: InodeId,
) -> Result<bool, Damage> {
    let keys = changes::rows(volume, Index(index.0.saturating_sub(1)), Index(u64::MAX));
    let mut rows = view.scan(key::borrow(&keys));
    let Some((_, value)) = rows.next()? else { return Ok(false) };
    let is_write =
        |it: &Logged| it.index == index && matches!(it.target, Target::Bytes(id, ..) if id == file);
    Ok(key::decode::<Row>(value)?.changes.iter().any(is_write))
}
