//! Compares the copies of a volume. The processes read only through the primary, so this is what
//! shows that the other two would have given the same answers.

use std::collections::BTreeMap;

use bytes::Bytes;
use emberfs_store::Reader;
use emberfs_types::{
    Cookie, Damage, Entry, FileId, Inode, InodeId, MetaKey, Name, NodeId, Removal, Timestamp,
    Trash, Usage, VolumeId, read_meta,
};

use crate::Failure;
use crate::machine::Store;
use crate::world::World;

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Clone, Copy)]
enum Key {
    Meta(MetaKey),
    File(InodeId),
}

#[derive(Debug, PartialEq)]
enum Item {
    Meta(Bytes),
    File(Option<Inode>, Vec<(Name, Entry)>, Bytes),
}

impl World {
    /// Call only once each copy has digested the same records.
    pub fn compare_copies(&mut self) -> Result<(), Failure> {
        let (mut purged, mut watched) = (0, 0);
        for placement in &self.map.placements {
            let volume = placement.volume;
            let mut first: Option<(NodeId, BTreeMap<Key, Item>)> = None;
            for &node in placement.copies.iter().filter(|&&node| !self.machine(node).is_gone) {
                let differs = |how: String| Failure::Copies { volume, node, how };
                let store = self.machine(node).disks.open_store();
                let (store, _) = store.map_err(|error| differs(error.to_string()))?;
                let copy = read(&store.reader(), volume).map_err(|it| differs(it.to_string()))?;
                check_usage(&copy).map_err(differs)?;
                let Some((other, expected)) = &first else {
                    if let Some(Item::Meta(trash)) = copy.get(&Key::Meta(MetaKey::Trash)) {
                        purged += u64::from(read_meta::<Trash>(trash).unwrap().head > 0);
                    }
                    for (dir, listing) in listings(&copy, volume) {
                        let compared = self.watchers.check(dir, &listing);
                        watched += compared.map_err(Failure::Misled)?;
                    }
                    first = Some((node, copy));
                    continue;
                };
                let mut keys = expected.keys().chain(copy.keys());
                if let Some(key) = keys.find(|key| expected.get(key) != copy.get(key)) {
                    let [here, there] = [&copy, expected].map(|it| format!("{:?}", it.get(key)));
                    return Err(differs(format!(
                        "{key:?} is {here:.600}; node {other} has {there:.600}"
                    )));
                }
            }
        }
        self.coverage.purged_trashes = purged;
        self.coverage.watched_names = watched;
        Ok(())
    }
}

/// Each directory's names, with the times at which their files were made.
fn listings(
    copy: &BTreeMap<Key, Item>,
    volume: VolumeId,
) -> impl Iterator<Item = (FileId, BTreeMap<Name, Timestamp>)> {
    let made = |(name, entry): &(Name, Entry)| match copy.get(&Key::File(entry.inode))? {
        Item::File(inode, ..) => Some((name.clone(), (*inode)?.atime)),
        Item::Meta(_) => None,
    };
    copy.iter().filter_map(move |it| match it {
        (&Key::File(inode), Item::File(_, names, _)) => {
            Some((FileId { volume, inode }, names.iter().filter_map(made).collect()))
        }
        _ => None,
    })
}

/// Checks that the recorded usage, which quotas are enforced on, is the sum over the copy's files.
fn check_usage(copy: &BTreeMap<Key, Item>) -> Result<(), String> {
    let (mut recorded, mut counted) = (Usage::default(), Usage::default());
    let (mut trash, mut hidden) = (Trash::default(), Usage::default());
    for (key, item) in copy {
        match (key, item) {
            (Key::Meta(MetaKey::Usage), Item::Meta(value)) => recorded = read_meta(value).unwrap(),
            (Key::Meta(MetaKey::Trash), Item::Meta(value)) => trash = read_meta(value).unwrap(),
            (&Key::File(id), _) if id == trash.log => {}
            (_, Item::File(Some(inode), ..)) if inode.is_hidden() => {
                hidden = hidden.plus(Usage { bytes: inode.stored, files: 1 });
            }
            (&Key::File(id), Item::File(Some(inode), ..)) if id != InodeId::ROOT => {
                counted = Usage { bytes: counted.bytes + inode.stored, files: counted.files + 1 };
            }
            _ => {}
        }
    }
    if trash.held != hidden {
        return Err(format!("{trash:?} should hold {hidden:?}"));
    }
    if recorded == counted { Ok(()) } else { Err(format!("{recorded:?} should be {counted:?}")) }
}

/// The metadata entries, and every file that a name or a metadata entry leads to.
fn read(area: &Reader<Store>, volume: VolumeId) -> Result<BTreeMap<Key, Item>, Damage> {
    let mut items = BTreeMap::new();
    let mut unread = vec![InodeId::ROOT];
    for (key, value) in area.metadata(volume)? {
        if key == MetaKey::Trash {
            let Trash { log, head, tail, .. } = read_meta(&value).unwrap();
            let mut bytes = vec![0; (tail - head) as usize];
            area.read(volume, log, head, &mut bytes)?;
            let removals = Removal::decode_all(head, &bytes);
            assert_eq!(removals.last().map_or(head, |it| it.span.end), tail, "the log is torn");
            unread.extend(removals.iter().map(|it| it.inode).chain([log]));
        }
        items.insert(Key::Meta(key), Item::Meta(value));
        if let MetaKey::Orphan(inode) = key {
            unread.push(inode);
        }
    }
    while let Some(inode) = unread.pop() {
        let attributes = area.inode(volume, inode)?;
        let entries = area.list(volume, inode, Cookie::START, usize::MAX)?;
        unread.extend(entries.iter().map(|(_, entry)| entry.inode));
        // Reads a little too far, to find what a truncation should have removed.
        let mut contents = vec![0; attributes.map_or(0, |it| it.size as usize) + (16 << 10)];
        area.read(volume, inode, 0, &mut contents)?;
        items.insert(Key::File(inode), Item::File(attributes, entries, contents.into()));
    }
    Ok(items)
}
