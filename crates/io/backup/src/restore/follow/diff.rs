//! Finds what differs between the indexes of two backups, by inode.
//!
//! Both lie on the same older runs. So only the inodes that have a row in one of the newer runs are read.

use std::collections::{BTreeMap, BTreeSet};

use emberfs_types::{InodeId, Kind, Name};

use crate::Result;
use crate::index::{Attributes, Cursor, Extent, Index, Key, Part, Selection, Value};

/// These bound the memory. With more inodes to read, all are scanned, and with more changes there is no difference.
const SELECTED_MAX: usize = 1 << 20;
const ROWS_MAX: usize = 1 << 22;

/// What has become of one inode. Without a name it counts as absent, although the trash may have it.
#[derive(Default)]
pub struct Delta {
    pub old: Option<Attributes>,
    pub new: Option<Attributes>,
    /// The entries that only the old directory has, and those that only the new one has.
    pub lost: Vec<Entry>,
    pub added: Vec<Entry>,
    /// Likewise the extents, by offset, if the file is in both backups.
    pub outdated: Vec<(u64, Extent)>,
    pub written: Vec<(u64, Extent)>,
    /// Whether the old backup lacks some of its data, and whether the new one does.
    pub was_damaged: bool,
    pub is_damaged: bool,
}

#[derive(Clone)]
pub struct Entry {
    pub name: Name,
    pub inode: InodeId,
    pub is_directory: bool,
}

pub type Deltas = BTreeMap<InodeId, Delta>;

/// `None` if too much differs.
pub fn between(old: &Index<'_>, new: &Index<'_>) -> Result<Option<Deltas>> {
    let first_table = |run: &crate::index::Run| run.tables.first().map(|table| table.id);
    let pairs = old.runs().iter().zip(new.runs());
    let shared = pairs.take_while(|(old, new)| first_table(old) == first_table(new)).count();
    let mut inodes = BTreeSet::new();
    for inode in old.inodes_above(shared).chain(new.inodes_above(shared)).take_while(|_| shared > 0)
    {
        if inodes.insert(inode?) && inodes.len() > SELECTED_MAX {
            break;
        }
    }
    let (old_runs, new_runs) = (old.runs().len(), new.runs().len());
    if shared == 0 || inodes.len() > SELECTED_MAX {
        return compare(old.scan(old_runs), new.scan(new_runs));
    }
    let (old, new) = (Selection::new(old, &inodes), Selection::new(new, &inodes));
    compare(old.scan(old_runs), new.scan(new_runs))
}

fn compare(mut old_rows: Cursor<'_>, mut new_rows: Cursor<'_>) -> Result<Option<Deltas>> {
    let (mut deltas, mut count) = (Deltas::new(), 0);
    let (mut next_old, mut next_new) = (old_rows.next()?, new_rows.next()?);
    // An inode's attributes come before its other rows.
    let mut current = (None, None);
    let mut damaged = BTreeMap::<InodeId, [bool; 2]>::new();
    while let Some(key) = next_old.iter().chain(&next_new).map(|(key, _)| key).min().cloned() {
        let [old, new] = [&mut next_old, &mut next_new]
            .map(|row| row.take_if(|(found, _)| *found == key).map(|(_, value)| value));
        if old.is_some() {
            next_old = old_rows.next()?;
        }
        if new.is_some() {
            next_new = new_rows.next()?;
        }
        if key.part == Part::Attributes {
            current = (named(old), named(new));
        }
        let (old, new) = (old.filter(|_| current.0.is_some()), new.filter(|_| current.1.is_some()));
        for (side, _) in [old, new].iter().enumerate().filter(|it| *it.1 == Some(Value::Unreadable))
        {
            damaged.entry(key.inode).or_default()[side] = true;
        }
        if is_same(old, new) {
            continue;
        }
        count += 1;
        if count > ROWS_MAX {
            return Ok(None);
        }
        let delta = deltas.entry(key.inode).or_default();
        (delta.old, delta.new) = current;
        delta.lost.extend(entry(&key, old));
        delta.added.extend(entry(&key, new));
        if current.0.is_some() && current.1.is_some() {
            delta.outdated.extend(extent(&key, old));
            delta.written.extend(extent(&key, new));
        }
    }
    for (inode, sides) in damaged {
        if let Some(delta) = deltas.get_mut(&inode) {
            [delta.was_damaged, delta.is_damaged] = sides;
        }
    }
    Ok(Some(deltas))
}

/// Whether the new backup lacks more than bytes of files, as far as the deltas show. What it lacks would look removed.
pub fn lack_metadata(deltas: &Deltas) -> bool {
    let mut lost = BTreeMap::<InodeId, u32>::new();
    deltas.values().flat_map(|it| &it.lost).for_each(|it| *lost.entry(it.inode).or_default() += 1);
    deltas.iter().any(|(inode, delta)| match (delta.old, delta.new) {
        (_, Some(new)) => delta.is_damaged && (new.is(Kind::Directory) || inode.holds_xattrs()),
        (Some(old), None) if !inode.holds_xattrs() => {
            lost.get(inode) != Some(&if old.is(Kind::Directory) { 1 } else { old.links })
        }
        _ => false,
    })
}

/// A backup may have uploaded the same bytes again.
fn is_same(old: Option<Value>, new: Option<Value>) -> bool {
    match (old, new) {
        (Some(Value::Extent(old)), Some(Value::Extent(new))) => {
            (old.len, old.hash) == (new.len, new.hash)
        }
        _ => old == new,
    }
}

fn named(value: Option<Value>) -> Option<Attributes> {
    let Value::Attributes(attributes) = value? else { return None };
    (attributes.links > 0).then_some(attributes)
}

pub fn entry(key: &Key, value: Option<Value>) -> Option<Entry> {
    let (Part::Entry(name), Value::Entry { inode, is_directory }) = (&key.part, value?) else {
        return None;
    };
    Some(Entry { name: name.clone().into(), inode, is_directory })
}

fn extent(key: &Key, value: Option<Value>) -> Option<(u64, Extent)> {
    let (&Part::Extent(offset), Value::Extent(extent)) = (&key.part, value?) else { return None };
    Some((offset, extent))
}
