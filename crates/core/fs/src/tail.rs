//! The tail: an in-memory overlay with the newest value of each inode, name and byte that
//! undigested records have changed.
//!
//! Removals and holes are values too. The shared area is somewhere between the last reported digest
//! and the end of the stream, and in either case it differs from the current state only in the
//! items kept here. A value may be dropped once the record that set it has been digested, and not
//! before.

use std::collections::{BTreeMap, VecDeque, btree_map, hash_map};
use std::ops::Range;

use bytes::Bytes;
use emberfs_types::{Change, Cookie, Edit, Entry, Index, Inode, InodeId, Kind, Name};
use rustc_hash::FxHashMap;

use crate::Author;
use crate::cache::Section;
use crate::extents::Extents;

/// How many changes an idle tail keeps room for.
const ROOM_KEPT: usize = 256;

/// A name in a directory. It sorts in the order of a listing.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct NameKey {
    pub dir: InodeId,
    pub cookie: Cookie,
    pub name: Name,
}

impl NameKey {
    pub fn new(dir: InodeId, name: &Name) -> Self {
        Self { dir, cookie: name.cookie(), name: name.clone() }
    }
}

/// Enough of a value's history to find, for any process, the last change that another process made.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct History {
    last: Index,
    author: Option<Author>,
    /// The last change by anyone but `author`.
    other: Index,
}

impl History {
    fn record(&mut self, index: Index, author: Option<Author>) {
        if author != self.author {
            self.other = self.last;
            self.author = author;
        }
        self.last = index;
    }

    pub fn last(&self) -> Index {
        self.last
    }

    pub fn last_foreign_to(&self, viewer: Author) -> Index {
        if self.author == Some(viewer) { self.other } else { self.last }
    }
}

/// An inode that the tail has changed.
#[derive(Debug, Default)]
pub(crate) struct TailFile {
    /// `None` once it is reclaimed.
    pub inode: Option<Inode>,
    /// Every change.
    pub whole: History,
    /// Every change except the adding and removing of a directory's names. A call about one name
    /// depends on this history, so that it need not wait for changes to other names.
    pub itself: History,
    pub extents: Extents,
    /// The record that created it, or 0 if that was not in the tail.
    created_at: Index,
}

/// A name that the tail has changed.
#[derive(Debug, Default)]
pub(crate) struct TailName {
    /// `None` if it was removed.
    pub entry: Option<Entry>,
    pub history: History,
}

/// What one change set.
#[derive(Debug)]
enum Key {
    Inode(InodeId),
    Name(NameKey),
    Bytes(InodeId, Range<u64>),
}

/// The changes of one volume's undigested records. Bounded, like them, by the journal.
#[derive(Debug, Default)]
pub(crate) struct Tail {
    files: FxHashMap<InodeId, TailFile>,
    names: BTreeMap<NameKey, TailName>,
    /// In the order of the stream, which is the order in which they retire.
    changes: VecDeque<(Index, Key)>,
    digested: Index,
}

impl Tail {
    pub fn file(&self, inode: InodeId) -> Option<&TailFile> {
        self.files.get(&inode)
    }

    /// The tail's value for a name. A directory stays in the tail as long as any of its names does,
    /// so checking the directory first rules out most lookups cheaply.
    pub fn name(&self, dir: InodeId, name: &Name) -> Option<&TailName> {
        self.file(dir)?;
        self.names.get(&NameKey::new(dir, name))
    }

    /// The changed names of a directory whose cookies are greater than `after`, in order.
    pub fn names(
        &self,
        dir: InodeId,
        after: Cookie,
    ) -> impl Iterator<Item = (&NameKey, Option<Entry>)> {
        let least = Bytes::from_static(b"\x01").try_into().expect("it is a name");
        self.names
            .range(NameKey { dir, cookie: after, name: least }..)
            .take_while(move |(place, _)| place.dir == dir)
            .skip_while(move |(place, _)| place.cookie == after)
            .map(|(place, name)| (place, name.entry))
    }

    /// Whether the inode was created after the last digest, so that the shared area has nothing
    /// about it.
    pub fn holds_all_of(&self, inode: InodeId) -> bool {
        self.file(inode).is_some_and(|file| file.created_at > self.digested)
    }

    /// Adds a record, whose data follows the fragments `ahead`. Inodes from `first_unused` up did not
    /// exist before it. Returns whether it moves or removes a directory, or changes one's own attributes.
    pub fn push(
        &mut self,
        index: Index,
        ahead: &[Bytes],
        edit: &Edit,
        author: Option<Author>,
        first_unused: InodeId,
    ) -> bool {
        let mut changes_directory = false;
        for change in &edit.changes {
            let key = match change {
                Change::PutInode(id, inode) => {
                    let file = self.set_inode(*id, Some(*inode), index, author);
                    if !edit.changes_names_in(*id) {
                        file.itself.record(index, author);
                        changes_directory |= inode.kind == Kind::Directory && *id < first_unused;
                    }
                    if *id >= first_unused {
                        file.created_at = index;
                    }
                    Key::Inode(*id)
                }
                Change::RemoveInode { inode, .. } => {
                    self.set_inode(*inode, None, index, author).itself.record(index, author);
                    Key::Inode(*inode)
                }
                Change::PutEntry { dir, name, entry } => {
                    self.set_name(NameKey::new(*dir, name), Some(*entry), index, author)
                }
                Change::RemoveEntry { dir, name } => {
                    self.set_name(NameKey::new(*dir, name), None, index, author)
                }
                &Change::Write { inode, mut offset, .. } => {
                    for data in ahead.iter().chain([&edit.data]) {
                        let range = offset..offset + data.len() as u64;
                        offset = range.end;
                        let key = self.set_bytes(inode, range, Some(data.clone()), index);
                        self.changes.push_back((index, key));
                    }
                    continue;
                }
                Change::Punch { inode, start, end } => {
                    self.set_bytes(*inode, *start..*end, None, index)
                }
                Change::PutMeta(..) | Change::RemoveMeta(_) | Change::Fragmented(_) => continue,
            };
            self.changes.push_back((index, key));
        }
        changes_directory
    }

    fn set_inode(
        &mut self,
        id: InodeId,
        inode: Option<Inode>,
        index: Index,
        author: Option<Author>,
    ) -> &mut TailFile {
        let file = self.files.entry(id).or_default();
        file.inode = inode;
        file.whole.record(index, author);
        file
    }

    fn set_name(
        &mut self,
        place: NameKey,
        entry: Option<Entry>,
        index: Index,
        author: Option<Author>,
    ) -> Key {
        let name = self.names.entry(place.clone()).or_default();
        name.entry = entry;
        name.history.record(index, author);
        Key::Name(place)
    }

    /// The same edit also puts the inode, so the file is not left without one.
    fn set_bytes(
        &mut self,
        inode: InodeId,
        range: Range<u64>,
        data: Option<Bytes>,
        index: Index,
    ) -> Key {
        self.files.entry(inode).or_default().extents.set(range.clone(), data, index);
        Key::Bytes(inode, range)
    }

    pub fn digested(&mut self, index: Index) {
        self.digested = self.digested.max(index);
    }

    /// Drops about `budget` digested changes, in whole records, and returns whether more are left.
    pub fn retire(&mut self, budget: usize, cache: &Section) -> bool {
        let upto = self.changes.get(budget).map_or(self.digested, |&(index, _)| index);
        let upto = upto.min(self.digested);
        while let Some((index, key)) = self.changes.pop_front_if(|(index, _)| *index <= upto) {
            self.retire_change(index, key, cache);
        }
        self.changes.front().is_some_and(|(index, _)| *index <= self.digested)
    }

    /// Frees the capacity that a burst allocated, once little of it is in use.
    pub fn shrink(&mut self) {
        let wanted = self.changes.len().max(ROOM_KEPT);
        if self.changes.capacity() > 8 * wanted {
            self.changes.shrink_to(2 * wanted);
            self.files.shrink_to(wanted);
        }
    }

    /// Drops one change. A value that a later record has replaced stays until that record is
    /// dropped.
    fn retire_change(&mut self, index: Index, key: Key, cache: &Section) {
        match key {
            Key::Inode(id) => {
                if let hash_map::Entry::Occupied(file) = self.files.entry(id)
                    && file.get().whole.last == index
                {
                    let TailFile { inode, mut extents, .. } = file.remove();
                    cache.put_inode(id, inode);
                    match inode {
                        Some(_) => cache.update_bytes(id, extents.retire(0..u64::MAX, index)),
                        None => cache.remove_bytes(id),
                    }
                }
            }
            Key::Name(place) => {
                if let btree_map::Entry::Occupied(name) = self.names.entry(place)
                    && name.get().history.last == index
                {
                    let (place, name) = name.remove_entry();
                    cache.update_name(&place, name.entry);
                }
            }
            Key::Bytes(id, range) => {
                if let Some(file) = self.files.get_mut(&id) {
                    cache.update_bytes(id, file.extents.retire(range, index));
                }
            }
        }
    }
}
