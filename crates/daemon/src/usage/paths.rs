//! Finds the paths of inodes in a snapshot, without a walk of the volume.
//!
//! A directory knows its parent. A file has a [hint](NameHint), which fits one directory number in four million,
//! and one name in 256 there. So a file costs a few lookups, and each directory above it one listing.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use emberfs_admin::usage::{Report, TOP_MAX};
use emberfs_store::{View, VolumeSnapshot};
use emberfs_types::{Damage, InodeId, Kind, Name, NameHint, Usage};

/// With [`TOP_MAX`], it keeps an answer within one message.
const PATH_MAX: usize = 2048;

struct Finder<'a, V> {
    snapshot: &'a VolumeSnapshot<V>,
    /// No inode has this number, or a greater one.
    end: InodeId,
    /// The directories that have each hash.
    by_hash: HashMap<u32, Vec<InodeId>>,
    /// The names of the directories inside each directory.
    children: HashMap<InodeId, HashMap<InodeId, Name>>,
}

pub fn find<V: View>(snapshot: &VolumeSnapshot<V>, inodes: &[InodeId]) -> Result<Report, Damage> {
    let mut end = InodeId(1 << 22);
    while !snapshot.inodes(end)?.is_empty() {
        end.0 *= 2;
    }
    let mut finder = Finder { snapshot, end, by_hash: HashMap::new(), children: HashMap::new() };
    let row = |&inode| Ok((finder.path(inode)?.unwrap_or_default(), Usage::default()));
    let largest = inodes.iter().take(TOP_MAX.into()).map(row).collect::<Result<_, _>>()?;
    Ok(Report { largest, ..Report::default() })
}

impl<V: View> Finder<'_, V> {
    fn path(&mut self, mut at: InodeId) -> Result<Option<Vec<u8>>, Damage> {
        let mut path = Vec::new();
        while at != InodeId::ROOT && path.len() <= PATH_MAX {
            let Some((dir, name)) = self.name(at)? else { return Ok(None) };
            (at, path) = (dir, [b"/", name.as_bytes(), &path].concat());
        }
        let inside = path.get(1..).unwrap_or(b".");
        Ok((inside.len() < PATH_MAX).then(|| inside.to_vec()))
    }

    /// One of an inode's names, and the directory that has it.
    fn name(&mut self, id: InodeId) -> Result<Option<(InodeId, Name)>, Damage> {
        let Some((_, inode)) = self.snapshot.inode(id)? else { return Ok(None) };
        if inode.kind == Kind::Directory {
            let name = self.children(inode.parent)?.get(&id).cloned();
            return Ok(name.map(|name| (inode.parent, name)));
        }
        let Some(hint) = inode.name_hint() else { return Ok(None) };
        for dir in self.directories(hint)? {
            let mut page = self.snapshot.entries_from(dir, hint.cookies().start)?;
            while let Some((last, _)) = page.last() {
                if let Some((name, _)) = page.iter().find(|it| it.1.inode == id) {
                    return Ok(Some((dir, name.clone())));
                } else if !hint.cookies().contains(&last.cookie()) {
                    break;
                }
                page = self.snapshot.entries(dir, Some(last))?;
            }
        }
        Ok(None)
    }

    fn directories(&mut self, hint: NameHint) -> Result<Vec<InodeId>, Damage> {
        if let Entry::Vacant(place) = self.by_hash.entry(hint.dir_hash()) {
            let mut found = Vec::new();
            for id in hint.directories().take_while(|&it| it < self.end) {
                let inode = self.snapshot.inode(id)?;
                found.extend(inode.filter(|it| it.1.kind == Kind::Directory).map(|_| id));
            }
            place.insert(found);
        }
        Ok(self.by_hash[&hint.dir_hash()].clone())
    }

    fn children(&mut self, dir: InodeId) -> Result<&HashMap<InodeId, Name>, Damage> {
        if let Entry::Vacant(place) = self.children.entry(dir) {
            let (mut names, mut page) = (HashMap::new(), self.snapshot.entries(dir, None)?);
            while let Some((last, _)) = page.last() {
                let dirs = page.iter().filter(|it| it.1.kind == Kind::Directory);
                names.extend(dirs.map(|(name, entry)| (entry.inode, name.clone())));
                page = self.snapshot.entries(dir, Some(last))?;
            }
            place.insert(names);
        }
        Ok(&self.children[&dir])
    }
}
