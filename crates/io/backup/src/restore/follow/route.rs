//! Turns the [difference](super::diff) of two backups into changes by path.
//!
//! It reads only the repository, so a step that is resumed gets the same changes. An erased name and a lock file
//! count as absent. So does whatever lies below a name that is absent.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use emberfs_types::{InodeId, Kind};

use super::Follower;
use super::diff::{self, Delta, Deltas, Entry};
use super::names::{Hints, Link};
use crate::Result;
use crate::index::{Attributes, Extent, Index, Key};
use crate::manifest::{BackupId, Summary};
use crate::restore::plan::attributes;
use crate::restore::tree::{DEPTH_MAX, is_too_deep};

/// An inode and one of its paths.
type Named = (InodeId, PathBuf);

/// How to get from one backup to another.
pub struct Route<'a> {
    pub new: Summary,
    pub index: Index<'a>,
    pub changes: Changes,
    /// The old backup's paths that have been erased.
    pub erased: Vec<PathBuf>,
}

#[derive(Default)]
pub struct Changes {
    /// These three have the old backup's paths. The files that will get another name:
    pub held_files: Vec<Named>,
    pub lost_files: Vec<PathBuf>,
    /// The deepest come first.
    pub lost_directories: Vec<Named>,
    /// The others have the new backup's paths. Each directory comes after its parent, and says if it has been moved.
    pub added_directories: Vec<(Named, bool)>,
    /// The names of the `new_files`, and the further names of the `held_files`.
    pub added_links: Vec<Named>,
    pub new_files: Vec<InodeId>,
    pub patches: Vec<Patch>,
    /// The files that have changed, but keep their old bytes and attributes, since the new backup lacks some bytes.
    pub damaged: Vec<PathBuf>,
    /// The directories below the top whose attributes must be set.
    pub touched: Vec<Named>,
}

/// A change to a regular file that both backups have.
pub struct Patch {
    pub file: Named,
    pub attributes: Attributes,
    pub outdated: Vec<(u64, Extent)>,
    pub written: Vec<(u64, Extent)>,
    /// The bytes of the first few of those.
    pub fetched: Vec<Vec<u8>>,
    pub had_xattrs: bool,
}

impl<'a> Route<'a> {
    /// `None` if only a comparison can tell what to do. It leaves alone the tops of the `inner` volumes, and
    /// if the volume `lacks_deep_directories` already, all that lies too deep.
    pub fn find(
        follower: &Follower<'a>,
        old: BackupId,
        new: BackupId,
        inner: &BTreeSet<PathBuf>,
        lacks_deep_directories: bool,
    ) -> Result<Option<Self>> {
        let repository = follower.repository;
        let volume = repository.volume(follower.path.as_bytes());
        let (old, new) = (volume.manifest(old)?, volume.manifest(new)?);
        if !old.summary.origin.is_like(&new.summary.origin) {
            return Ok(None);
        }
        let scans = [&old, &new].map(|it| Index::for_scans(volume.clone(), it.runs.clone()));
        let Some(mut deltas) = diff::between(&scans[0], &scans[1])? else { return Ok(None) };
        if new.summary.unreadable_bytes > 0 && diff::lack_metadata(&deltas) {
            return Ok(None);
        }
        let [old_index, index] =
            [old.runs, new.runs].map(|it| Index::for_lookups(volume.clone(), it));
        let hidden = |backup, index| repository.erased_from(backup)?.entries(index, follower.path);
        let (was_hidden, is_hidden) =
            (hidden(&old.summary, &old_index)?, hidden(&new.summary, &index)?);
        let Some(erased) = hide(&mut deltas, &old_index, &was_hidden, &is_hidden)? else {
            return Ok(None);
        };

        let hints = Hints(follower.cache);
        // The same runs have been merged on the other side, so this scan is as rare. It drops the stale hints.
        let first = |index: &Index<'_>| Some(index.runs().first()?.tables.first()?.id);
        let mut tree = Names {
            deltas: &deltas,
            was_hidden: &was_hidden,
            follower,
            old: BTreeMap::new(),
            added: BTreeMap::new(),
            lost: BTreeSet::new(),
            lacks_deep_directories,
            has_deep_path: Cell::new(false),
        };
        if first(&old_index) != first(&index) || !tree.locate(&hints, &old_index)? {
            hints.rebuild(&scans[0])?;
            if !tree.locate(&hints, &old_index)? {
                return Ok(None);
            }
        }
        let Some(changes) = tree.changes(inner) else { return Ok(None) };
        let erased = erased.iter().filter_map(|link| tree.path_of(link, Side::Old)).collect();
        hints.add(deltas.iter().flat_map(|(&dir, it)| it.added.iter().map(move |it| (dir, it))))?;
        Ok(Some(Self { new: new.summary, index, changes, erased }))
    }
}

/// Has the deltas lose the erased entries of either backup, which the volume may still have, and add none. Returns
/// those of the old one, or `None` if the new one shows such an entry again.
fn hide(
    deltas: &mut Deltas,
    old_index: &Index<'_>,
    was_hidden: &BTreeSet<Key>,
    is_hidden: &BTreeSet<Key>,
) -> Result<Option<Vec<Link>>> {
    let mut erased = Vec::new();
    for key in was_hidden | is_hidden {
        let dir = key.inode;
        let kept = attributes(old_index, dir)?;
        let delta =
            deltas.entry(dir).or_insert_with(|| Delta { old: kept, new: kept, ..Delta::default() });
        let is_at_key = |it: &Entry| Key::entry(dir, it.name.clone()) == key;
        delta.added.retain(|it| !(is_at_key(it) && is_hidden.contains(&key)));
        let Some(entry) = diff::entry(&key, old_index.get(&key)?) else { continue };
        erased.extend(was_hidden.contains(&key).then(|| (dir, entry.name.clone())));
        if !delta.lost.iter().any(is_at_key) {
            if !is_hidden.contains(&key) {
                return Ok(None);
            }
            delta.lost.push(entry);
        }
    }
    Ok(Some(erased))
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Side {
    Old,
    New,
}

/// The names of the inodes that matter, and of the directories above them.
struct Names<'a> {
    deltas: &'a Deltas,
    was_hidden: &'a BTreeSet<Key>,
    follower: &'a Follower<'a>,
    /// All of an inode's names in the old backup.
    old: BTreeMap<InodeId, BTreeSet<Link>>,
    added: BTreeMap<InodeId, Vec<Link>>,
    lost: BTreeSet<Link>,
    lacks_deep_directories: bool,
    /// Whether a path has been too deep, although none was before. No other is then given.
    has_deep_path: Cell<bool>,
}

impl Names<'_> {
    /// Returns whether the hints have led to every name.
    fn locate(&mut self, hints: &Hints<'_>, index: &Index<'_>) -> Result<bool> {
        (self.old, self.added, self.lost) = Default::default();
        let mut wanted = BTreeSet::new();
        for (&inode, delta) in self.deltas {
            for Entry { name, inode: child, .. } in &delta.added {
                self.added.entry(*child).or_default().push((inode, name.clone()));
            }
            self.lost.extend(delta.lost.iter().map(|it| (inode, it.name.clone())));
            let is_directory = delta.old.is_some_and(|it| it.is(Kind::Directory));
            let has_changed = delta.old.is_some() && delta.new.is_some() && !inode.holds_xattrs();
            wanted.extend((has_changed || is_directory).then_some(inode));
        }
        let is_old = |inode: &InodeId| self.deltas.get(inode).is_none_or(|it| it.old.is_some());
        wanted.extend(self.added.keys().copied().filter(is_old));
        wanted.remove(&InodeId::ROOT);
        let mut are_directories = false;
        while !wanted.is_empty() {
            let found = hints.find(index, &wanted)?;
            for (&inode, names) in &found {
                let kept = match self.deltas.get(&inode) {
                    _ if are_directories => None,
                    Some(delta) => delta.old,
                    None => attributes(index, inode)?,
                };
                let links = kept.filter(|it| !it.is(Kind::Directory)).map_or(1, |it| it.links);
                if names.len() != links as usize {
                    return Ok(false);
                }
            }
            wanted = found.values().flatten().map(|(dir, _)| *dir).collect();
            self.old.extend(found);
            wanted.retain(|it| *it != InodeId::ROOT && !self.old.contains_key(it));
            are_directories = true;
        }
        Ok(true)
    }

    fn links(&self, inode: InodeId, side: Side) -> impl Iterator<Item = &Link> {
        let stays = move |link @ (dir, name): &&Link| match side {
            Side::Old => !self.was_hidden.contains(&Key::entry(*dir, name.clone())),
            Side::New => !self.lost.contains(link),
        };
        let added = self.added.get(&inode).filter(|_| side == Side::New);
        self.old.get(&inode).into_iter().flatten().filter(stays).chain(added.into_iter().flatten())
    }

    /// The path of a name, if its directory has one that is not too deep.
    fn path_of<'n>(&'n self, mut link: &'n Link, side: Side) -> Option<PathBuf> {
        let mut names = vec![&link.1];
        while link.0 != InodeId::ROOT && names.len() <= DEPTH_MAX + 1 {
            link = self.links(link.0, side).next()?;
            names.push(&link.1);
        }
        let path: PathBuf = names.iter().rev().map(|it| OsStr::from_bytes(it.as_bytes())).collect();
        if !self.lacks_deep_directories && is_too_deep(&path) {
            self.has_deep_path.set(true);
        }
        (!self.has_deep_path.get() && !path.parent().is_some_and(is_too_deep)).then_some(path)
    }

    fn paths(&self, inode: InodeId, side: Side) -> impl Iterator<Item = PathBuf> {
        let is_file = !self.is_directory(inode);
        let links = self.links(inode, side).filter(move |it| !(is_file && self.is_lock(it)));
        links.filter_map(move |link| self.path_of(link, side))
    }

    fn is_directory(&self, inode: InodeId) -> bool {
        let kept = self.deltas.get(&inode).and_then(|it| it.new.or(it.old));
        kept.is_some_and(|it| it.is(Kind::Directory))
    }

    fn is_lock(&self, (_, name): &Link) -> bool {
        self.follower.lock_files.iter().any(|it| name.matches(it))
    }

    fn changes(&self, inner: &BTreeSet<PathBuf>) -> Option<Changes> {
        let mut changes = Changes::default();
        let mut added = BTreeMap::<_, Vec<_>>::new();
        for (&dir, delta) in self.deltas {
            let path = |entry: &Entry, side| self.path_of(&(dir, entry.name.clone()), side);
            for (entry, path) in delta.lost.iter().filter_map(|it| Some((it, path(it, Side::Old)?)))
            {
                if entry.is_directory {
                    // A move may bring deep directories within reach, and a removal may take the last.
                    let stays = self.deltas.get(&entry.inode).is_none_or(|it| it.new.is_some());
                    if self.lacks_deep_directories && (stays || is_too_deep(&path)) {
                        return None;
                    }
                    changes.lost_directories.push((entry.inode, path));
                } else if delta.new.is_some() {
                    changes.lost_files.push(path);
                }
            }
            for (entry, path) in
                delta.added.iter().filter_map(|it| Some((it, path(it, Side::New)?)))
            {
                let inode = entry.inode;
                if entry.is_directory {
                    let was_there = self.deltas.get(&inode).is_none_or(|it| it.old.is_some());
                    // What it holds is not in the deltas, and has been removed.
                    if was_there
                        && (self.lacks_deep_directories
                            || self.paths(inode, Side::Old).next().is_none())
                    {
                        return None;
                    }
                    changes.added_directories.push(((inode, path), was_there));
                } else if !self.is_lock(&(dir, entry.name.clone())) {
                    added.entry(inode).or_default().push(path);
                }
            }
        }
        let mut replaced = BTreeSet::new();
        for (&inode, delta) in self.deltas.iter().filter(|it| !it.0.holds_xattrs()) {
            let Some(new) = delta.new.filter(|_| inode != InodeId::ROOT) else { continue };
            if delta.old.is_some_and(|old| (old.mode ^ new.mode) & !0o7777 != 0) {
                return None;
            }
            let Some(path) = self.paths(inode, Side::New).next() else { continue };
            if new.is(Kind::Directory) {
                changes.touched.extend((!inner.contains(&path)).then_some((inode, path)));
                continue;
            }
            let is_there = self.paths(inode, Side::Old).next().is_some();
            let Some(old) = delta.old.filter(|_| is_there) else { continue };
            if delta.is_damaged {
                changes.damaged.push(path);
                continue;
            }
            let Attributes { links, ctime, version, .. } = new;
            if (Attributes { links, ctime, version, ..old }) == new
                && !delta.was_damaged
                && delta.outdated.is_empty()
                && delta.written.is_empty()
                && !self.deltas.contains_key(&inode.xattrs())
            {
                continue;
            }
            if new.is(Kind::File) && !delta.was_damaged {
                let (outdated, written) = (delta.outdated.clone(), delta.written.clone());
                let (file, had_xattrs) = ((inode, path), old.has_xattrs);
                changes.patches.push(Patch {
                    file,
                    attributes: new,
                    outdated,
                    written,
                    fetched: Vec::new(),
                    had_xattrs,
                });
            } else {
                replaced.insert(inode);
                changes.lost_files.extend(self.paths(inode, Side::Old));
                added.insert(inode, self.paths(inode, Side::New).collect());
            }
        }
        for (inode, paths) in added {
            changes.added_links.extend(paths.into_iter().map(|path| (inode, path)));
            match self.paths(inode, Side::Old).next().filter(|_| !replaced.contains(&inode)) {
                Some(held) => changes.held_files.push((inode, held)),
                None => changes.new_files.push(inode),
            }
        }
        // Replacing a file changes its directory's time.
        for (dir, _) in replaced.iter().flat_map(|&inode| self.links(inode, Side::New)) {
            let paths = self.links(*dir, Side::New).filter_map(|it| self.path_of(it, Side::New));
            changes.touched.extend(paths.map(|path| (*dir, path)));
        }
        let depth = |path: &Path| path.iter().count();
        changes.lost_directories.sort_by_key(|(_, path)| Reverse(depth(path)));
        changes.added_directories.sort_by_key(|((_, path), _)| depth(path));
        changes.added_directories.retain(|((_, it), _)| !inner.contains(it) && !is_too_deep(it));
        changes.touched.retain(|(_, path)| !is_too_deep(path));
        (!self.has_deep_path.get()).then_some(changes)
    }
}
