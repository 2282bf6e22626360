//! Exports only the inodes and names that the change log says have changed.
//!
//! The importer differs from the snapshot only in keys that a record after `since` has changed, whatever
//! it has staged or forfeited since. Each such key is sent as the snapshot has it. That includes a file
//! or a name that was made and removed again, because an earlier import may have brought it.

use emberfs_types::{Damage, Index, InodeId, Kind};

use super::{Budget, Cursor, END, Export};
use crate::View;
use crate::changed::{Found, Scope, Search, Window};
use crate::chunk::{Item, Run};
use crate::key::{self, Versioned};
use crate::lost::LostRanges;

/// A chunk may read this many bytes of the log for each byte that it may hold.
const LOG_BYTES_PER_BYTE: usize = 4;

impl<S: View> Export<S> {
    /// Begins to search the log, unless only a walk can give the importer what it needs.
    pub(super) fn search(&self, through: Index, lost: &LostRanges) -> Found {
        // An importer that has digested nothing may hold any remains of an erased copy. And only a walk
        // tells an importer which rows this copy has lost.
        if self.since.0 == 0 || !lost.is_empty() {
            return Found::Unknown;
        }
        let scope = Scope {
            volume: self.volume,
            since: self.since,
            through,
            has_names: !self.removals_only,
        };
        Found::Pending(Search::new(scope, InodeId(0)))
    }

    /// The items of the next chunk, and what is then left of the search. A chunk has no items while the
    /// log is being read, so that other exports get their turns and the importer sees progress.
    pub(super) fn items(
        &self,
        mut found: Found,
        place: &mut Cursor,
        budget: &mut Budget,
        window_keys: usize,
    ) -> Result<(Vec<Item<Run>>, Found), Damage> {
        if let Found::Pending(search) = found {
            let known = |inode| self.known_before(inode, u64::MAX);
            let bytes = budget.left.saturating_mul(LOG_BYTES_PER_BYTE);
            found = search.step(&self.snapshot, bytes, window_keys, known)?;
        }
        match found {
            Found::Pending(_) => Ok((Vec::new(), found)),
            Found::Unknown => Ok((self.walk(place, budget)?, found)),
            Found::Window(mut window) => {
                let items = self.changed(&mut window, place, budget)?;
                let next = window.next_search();
                Ok((items, next.map_or(Found::Window(window), Found::Pending)))
            }
        }
    }

    fn changed(
        &self,
        window: &mut Window,
        place: &mut Cursor,
        budget: &mut Budget,
    ) -> Result<Vec<Item<Run>>, Damage> {
        let mut items = Vec::new();
        loop {
            let inode = window.next_inode().unwrap_or(END);
            if inode != place.inode {
                *place = Cursor { inode, ..Cursor::default() };
            }
            // An inode is left unfinished only if the budget is spent, so none gets two items.
            let Some((id, offset)) = window.first().filter(|_| !budget.is_spent()) else {
                return Ok(items);
            };
            let mut len = 0;
            let row = self.snapshot.get(&key::inode(self.volume, id), |value| {
                len = value.len();
                key::decode::<Versioned>(value)
            })?;
            budget.spend_on_row(len);
            let (item, ends) = match (row.transpose()?, offset) {
                (None, _) => {
                    let adjoins = |it: &mut _| matches!(it, Item::Absent(it) if it.end == id);
                    match items.pop_if(adjoins) {
                        Some(Item::Absent(before)) => (Item::Absent(before.start..id.next()), true),
                        _ => (Item::Absent(id..id.next()), true),
                    }
                }
                (Some(_), _) if self.removals_only => {
                    window.finish(id);
                    continue;
                }
                (Some(row), _) if row.inode.kind == Kind::Directory => {
                    (self.names(window, id, row, budget)?, false)
                }
                (Some(row), _) if row.inode.kind == Kind::Directory => {
                    self.directory(place, row, budget)?
                }
                (Some(row), Some(offset)) => {
                    place.offset = place.offset.max(offset);
                    self.file(place, row, budget)?
                }
                (Some(row), None) => {
                    (Item::File { id, row, holes: Vec::new(), extents: Vec::new() }, true)
                }
            };
            items.push(item);
            if ends {
                window.finish(id);
            }
        }
    }

    /// Takes the next of a directory's changed names out of the window, and at least one if there is any.
    fn names(
        &self,
        window: &mut Window,
        id: InodeId,
        row: Versioned,
        budget: &mut Budget,
    ) -> Result<Item<Run>, Damage> {
        let mut names = Vec::new();
        while let Some(key) = window.take_entry(id) {
            let entry = self.snapshot.get(&key, |value| key::decode(value))?.transpose()?;
            names.push((key::name_of(&key)?, entry));
            budget.spend_on_row(key.len());
            if budget.is_spent() {
                break;
            }
        }
        Ok(Item::Names { id, row, names })
    }
}
