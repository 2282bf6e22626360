//! The tree that a restore would make, for reading without restoring it.
//!
//! It has the same plan, the same directories above volumes and the same displaced names as the restore. It lacks
//! only the files that may have been moved. Wherever the restore would fail, a read of that part fails.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use emberfs_types::{InodeId, Kind, Name, Xattrs};
use quick_cache::sync::Cache;
use rustix::process::{getegid, geteuid};

use super::contents::{download_xattrs, open_inode};
use super::plan::{attributes, resolve, top};
use super::tree::{self, DISPLACED, Listing, Taken};
use super::{
    Directories, RestorePlan, directory_attributes, half_restored, no_backup_of_volume,
    unless_unreachable,
};
use crate::index::{Attributes, Index, Key, Value};
use crate::manifest::Summary;
use crate::{Error, Result, parallel};

/// How many files' attributes one thread looks up at a time.
const PORTION: usize = 32;
const DIRECTORIES_CACHED: usize = 256;

/// Gives a view what it needs of a backup. Erasures can come at any time, so the indexes hide nothing.
pub trait Sources<'a>: Sync {
    fn index(&self, backup: &Summary) -> Result<Arc<Index<'a>>>;

    fn is_erased(&self, backup: &Summary, path: &Path) -> Result<bool>;
}

pub struct View<'a> {
    plan: RestorePlan<'a>,
    /// Where each volume below the path begins, with its place in the plan if it has a backup.
    volumes: BTreeMap<PathBuf, Option<usize>>,
    tops: BTreeSet<PathBuf>,
    above: Directories,
    /// Whether a directory of one of the plan's backups is half restored.
    has_marker: Cache<(usize, InodeId), bool>,
    /// The directories that led to the path.
    pub way: Vec<Attributes>,
    pub top: Node,
}

/// A file or directory in a view.
#[derive(Clone)]
pub struct Node {
    /// Relative to the view's top.
    pub path: PathBuf,
    pub attributes: Attributes,
    /// Only a directory can lack it: one that leads to a volume, or stands for one without a backup.
    pub saved: Option<Saved>,
}

/// Where a backup has a node.
#[derive(Clone)]
pub struct Saved {
    /// The backup's place in the plan.
    backup: usize,
    pub inode: InodeId,
    /// Its path in the file system.
    path: PathBuf,
}

impl<'a> View<'a> {
    pub fn new(plan: RestorePlan<'a>) -> Result<Self> {
        if let Some(doubt) = plan.doubts.first() {
            return Err(Error::Refused(doubt.clone()));
        }
        let is_below = |it: &(usize, &Summary)| top(it.1).len() > plan.path.len();
        let saved = plan.backups.iter().enumerate().filter(is_below);
        let saved = saved.map(|(at, it)| (plan.relative(&top(it)), Some(at)));
        let unsaved = plan.unsaved.iter().map(|top| (plan.relative(top), None));
        let volumes: BTreeMap<_, _> = unsaved.chain(saved).collect();
        let tops = plan.backups.iter().map(|it| plan.relative(&top(it))).collect();
        let above = plan.directories_above_volumes()?;

        let held = plan.outermost()?;
        if let Some(unfinished) = plan.half_restored(held.as_ref())?.first() {
            return Err(Error::Refused(half_restored::reason(&unfinished.dir)));
        }
        let way = plan.way(held.as_ref().map(|(index, _)| index))?;
        let path = plan.whole_path();
        let saved = held.as_ref().map(|(_, start)| Saved { backup: 0, inode: start.inode, path });
        let kept = match &held {
            Some((_, start)) if start.is_directory => start.listing.attributes,
            // A directory that gets a single file stays private.
            Some(_) => {
                let (uid, gid) = (geteuid().as_raw(), getegid().as_raw());
                Some(Attributes {
                    uid,
                    gid,
                    mode: Kind::Directory.mode_bits() | 0o700,
                    ..directory_attributes(None)
                })
            }
            None => None,
        };
        drop(held);
        let attributes = shown(kept, above.get(Path::new("")).map(|it| it.0));
        let top = Node { path: PathBuf::new(), attributes, saved };
        Ok(Self {
            plan,
            volumes,
            tops,
            above,
            has_marker: Cache::new(DIRECTORIES_CACHED),
            way,
            top,
        })
    }

    pub fn backup_of(&self, saved: &Saved) -> &Summary {
        &self.plan.backups[saved.backup]
    }

    pub fn is_erased(&self, sources: &impl Sources<'a>, saved: &Saved) -> Result<bool> {
        sources.is_erased(self.backup_of(saved), &saved.path)
    }

    pub fn child(
        &self,
        sources: &impl Sources<'a>,
        dir: &Node,
        name: &OsStr,
    ) -> Result<Option<Node>> {
        let (path, mut saved) = (dir.path.join(name), None);
        if name.as_bytes().starts_with(DISPLACED.as_bytes()) || self.is_single_file(sources, dir)? {
            saved = self.entries(sources, dir)?.remove(name).flatten();
        } else if let Some((own, key)) = self.contents_of(dir)?.zip(Name::new(name.as_bytes()).ok())
        {
            let index = sources.index(self.backup_of(own))?;
            self.expect_no_marker(&index, own)?;
            if let Some(Value::Entry { inode, .. }) = index.get(&Key::entry(own.inode, key))? {
                saved = Some(Saved { inode, path: own.path.join(name), ..*own });
            } else if index.get(&Key::extent(own.inode, 0))? == Some(Value::Unreadable) {
                return Err(Error::Unreadable(own.inode));
            }
        }
        self.node(sources, path, saved)
    }

    /// What a directory holds, by name. A node that cannot be read gives an error in its place.
    pub fn list(
        &self,
        sources: &impl Sources<'a>,
        dir: &Node,
    ) -> Result<Vec<(OsString, Result<Node>)>> {
        let mut entries = Vec::from_iter(self.entries(sources, dir)?);
        entries.sort_by_key(|(_, saved)| saved.as_ref().map(|it| it.inode));
        if let Some(own) = &dir.saved {
            let inodes = entries.iter().filter_map(|(_, saved)| Some(saved.as_ref()?.inode));
            // Damage costs only the names whose own lookups meet it.
            unless_unreachable(sources.index(self.backup_of(own))?.preload(inodes.collect()))?;
        }
        let portions = parallel::map(entries.chunks(PORTION), |entries| {
            let found = |(name, saved): &(OsString, Option<Saved>)| {
                Some((
                    name.clone(),
                    self.node(sources, dir.path.join(name), saved.clone()).transpose()?,
                ))
            };
            Ok(entries.iter().filter_map(found).collect::<Vec<_>>())
        })?;
        Ok(portions.into_iter().flatten().collect())
    }

    pub fn xattrs(&self, sources: &impl Sources<'a>, node: &Node) -> Result<Xattrs> {
        match (&node.saved, self.above.get(&node.path)) {
            (_, Some((_, xattrs))) if !self.tops.contains(&node.path) => Ok(xattrs.clone()),
            (Some(saved), _) => download_xattrs(
                &*sources.index(self.backup_of(saved))?,
                saved.inode,
                &node.attributes,
            ),
            (None, _) => Ok(Xattrs::default()),
        }
    }

    /// Fails for a directory that is half restored. As in a restore, damage to its other entries does not count.
    fn expect_no_marker(&self, index: &Index<'_>, dir: &Saved) -> Result<()> {
        let marked = &self.backup_of(dir).addenda.upkeep.marked;
        if marked.as_ref().is_some_and(|it| !it.contains(&dir.inode)) {
            return Ok(());
        }
        let look = || {
            let listing = tree::list(index, &(dir.inode, PathBuf::new()));
            match listing.and_then(|it| half_restored::in_listing(index, &it, &dir.path)) {
                Err(error) if error.is_damage() || matches!(error, Error::Unreadable(_)) => {
                    Ok(false)
                }
                found => found.map(|it| !it.is_empty()),
            }
        };
        if self.has_marker.get_or_insert_with(&(dir.backup, dir.inode), look)? {
            return Err(Error::Refused(half_restored::reason(&dir.path)));
        }
        Ok(())
    }

    /// Whether this is the top, and the path is not a directory.
    fn is_single_file(&self, sources: &impl Sources<'a>, dir: &Node) -> Result<bool> {
        let Some(own) = dir.saved.as_ref().filter(|_| dir.path == Path::new("")) else {
            return Ok(false);
        };
        let kept = attributes(&*sources.index(self.backup_of(own))?, own.inode)?;
        Ok(kept.is_some_and(|it| !it.is(Kind::Directory)))
    }

    /// Where a directory's entries are. This fails for a volume that has no backup.
    fn contents_of<'n>(&self, dir: &'n Node) -> Result<Option<&'n Saved>> {
        if self.volumes.get(&dir.path) == Some(&None) || dir.attributes.is_mount_point() {
            return Err(no_backup_of_volume(&self.plan.whole_path().join(&dir.path)));
        }
        Ok(dir.saved.as_ref())
    }

    fn entries(
        &self,
        sources: &impl Sources<'a>,
        dir: &Node,
    ) -> Result<BTreeMap<OsString, Option<Saved>>> {
        let below = self
            .volumes
            .range(dir.path.clone()..)
            .map_while(|(top, _)| top.strip_prefix(&dir.path).ok());
        let mut entries: BTreeMap<_, _> =
            below.filter_map(|it| Some((it.iter().next()?.into(), None))).collect();
        let Some(own) = self.contents_of(dir)? else { return Ok(entries) };
        if self.is_single_file(sources, dir)? {
            entries.extend(own.path.file_name().map(|name| (name.into(), Some(own.clone()))));
            return Ok(entries);
        }
        let backup = self.backup_of(own);
        let index = sources.index(backup)?;
        let mut listing = tree::list(&index, &(own.inode, dir.path.clone()))?;
        listing.incomplete.map_or(Ok(()), |dir| Err(Error::Unreadable(dir)))?;
        if !half_restored::in_listing(&index, &listing, &own.path)?.is_empty() {
            return Err(Error::Refused(half_restored::reason(&own.path)));
        }
        let names = |it: &Listing| -> Vec<(InodeId, OsString)> {
            let links = it.directories.iter().chain(&it.files);
            links
                .map(|(inode, path)| (*inode, path.file_name().unwrap_or_default().into()))
                .collect()
        };
        let saved_names = names(&listing);
        Taken { tops: &self.tops, backup: backup.id, displaced: &RefCell::default() }
            .make_room(&index, &mut listing);
        for ((inode, name), (_, saved_name)) in names(&listing).into_iter().zip(saved_names) {
            entries.insert(name, Some(Saved { inode, path: own.path.join(saved_name), ..*own }));
        }
        Ok(entries)
    }

    /// What is at a path, given what the backup of its directory has there.
    fn node(
        &self,
        sources: &impl Sources<'a>,
        path: PathBuf,
        mut saved: Option<Saved>,
    ) -> Result<Option<Node>> {
        let mut next = self.volumes.range(path.clone()..).map(|(top, _)| top);
        let leads_to_volume = next.next().is_some_and(|top| top.starts_with(&path));
        let is_top = self.tops.contains(&path);
        if let Some(&place) = self.volumes.get(&path) {
            let whole = self.plan.whole_path().join(&path);
            saved = place.map(|backup| Saved { backup, inode: InodeId::ROOT, path: whole });
        }
        let mut kept = None;
        if let Some(own) = &saved {
            if self.is_erased(sources, own)? {
                saved = None;
            } else {
                let index = sources.index(self.backup_of(own))?;
                kept = if is_top {
                    resolve(&index, &[])?.and_then(|it| it.1)
                } else if let known @ Some(_) = index.preloaded(own.inode) {
                    known
                } else {
                    Some(open_inode(&index, own.inode)?.0)
                };
            }
        }
        if !leads_to_volume {
            return Ok(kept.map(|attributes| Node { path, attributes, saved }));
        }
        // Anything but an ordinary directory has been displaced.
        if kept.is_some_and(|it| !it.is(Kind::Directory) || it.is_mount_point()) {
            (kept, saved) = (None, None);
        }
        let above = self.above.get(&path).map(|it| it.0);
        let attributes = if is_top { shown(kept, above) } else { shown(above.or(kept), None) };
        Ok(Some(Node { path, attributes, saved }))
    }
}

/// A directory's attributes. One above a volume has the times that the volume has recorded.
fn shown(kept: Option<Attributes>, above: Option<Attributes>) -> Attributes {
    match (kept, above) {
        (Some(kept), Some(Attributes { atime, mtime, .. })) => Attributes { atime, mtime, ..kept },
        (kept, above) => kept.or(above).unwrap_or_else(|| directory_attributes(None)),
    }
}
