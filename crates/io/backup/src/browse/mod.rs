//! Reads a path as it was at the time of each of its backups, without restoring it.
//!
//! The backups come and go meanwhile, and paths are erased. An erasure takes effect within a second, also on
//! what is open.

mod fresh;

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use emberfs_types::{Kind, Xattrs};
use quick_cache::sync::Cache;

use crate::erasures::Erased;
use crate::index::{Attributes, Extent, Index};
use crate::manifest::{BackupId, Summary};
use crate::repository::VolumeStore;
use crate::restore::{Node, Sources, View, download, has_path, next_extent, open_inode};
use crate::{Error, Repository, Result, parallel};
use fresh::Fresh;

const ERASURES_LIFE_MAX: Duration = Duration::from_millis(700);
const TIMES_LIFE_MAX: Duration = Duration::from_secs(10);
/// An index can take 90 MB.
const INDEXES_CACHED: usize = 16;
const VIEWS_CACHED: usize = 256;
const BACKUPS_CACHED: usize = 4096;

/// The backups of one path.
pub struct History<'a> {
    repository: &'a Repository,
    path: PathBuf,
    moments: Fresh<Vec<Moment>>,
    /// Whether each backup of a volume above the path has that.
    has_path: Cache<BackupId, Option<Summary>>,
    views: Cache<Moment, Arc<View<'a>>>,
    indexes: Cache<BackupId, Arc<Index<'a>>>,
    erasures: Cache<BackupId, Arc<Fresh<Erased<'a>>>>,
}

/// A time at which the path has a backup, and a digest of the backups that a restore would then choose.
type Moment = (DateTime<Utc>, u64);

/// A file or a directory, as it was at one time.
#[derive(Clone)]
pub struct Item<'a> {
    time: DateTime<Utc>,
    view: Arc<View<'a>>,
    node: Node,
}

/// Where the bytes of a file are.
pub struct Contents<'a> {
    item: Item<'a>,
    /// Each with its offset, in order.
    extents: Vec<(u64, Extent)>,
}

impl Item<'_> {
    /// Its type, owner, mode, size and times.
    pub const fn attributes(&self) -> &Attributes {
        &self.node.attributes
    }

    /// A number that it has in common only with its other hard links at the same time.
    pub fn number(&self) -> u64 {
        let is_file = !self.attributes().is(Kind::Directory);
        match self.node.saved.as_ref().filter(|_| is_file) {
            Some(saved) => digest(&(self.time, self.view.backup_of(saved).id, saved.inode)),
            None => digest(&(self.time, &self.node.path)),
        }
    }

    /// The directories that led to the history's path at that time.
    pub fn way(&self) -> &[Attributes] {
        &self.view.way
    }

    /// Its path below that.
    pub fn path(&self) -> &Path {
        &self.node.path
    }
}

impl Repository {
    /// The backups of `path`. This fails if it has none.
    pub fn history(&self, path: &Path) -> Result<History<'_>> {
        let history = History {
            repository: self,
            path: path.into(),
            moments: Fresh::within(TIMES_LIFE_MAX),
            has_path: Cache::new(BACKUPS_CACHED),
            views: Cache::new(VIEWS_CACHED),
            indexes: Cache::new(INDEXES_CACHED),
            erasures: Cache::new(BACKUPS_CACHED),
        };
        if history.times()?.is_empty() {
            return Err(Error::Refused(format!(
                "the repository has no backup of {}",
                path.display()
            )));
        }
        Ok(history)
    }
}

impl<'a> History<'a> {
    /// The times of the backups, oldest first. Those of one run count as one, which has the time of the last.
    pub fn times(&self) -> Result<Vec<DateTime<Utc>>> {
        Ok(self.moments.get(|| self.read_moments())?.iter().map(|&(time, _)| time).collect())
    }

    /// The path at one of those times.
    pub fn at(&self, time: DateTime<Utc>) -> Result<Option<Item<'a>>> {
        let moments = self.moments.get(|| self.read_moments())?;
        let Some(moment) = moments.iter().find(|it| it.0 == time) else { return Ok(None) };
        let plan = || self.repository.plan_restore(self.path.as_os_str().as_bytes(), Some(time));
        let view = self.views.get_or_insert_with(moment, || View::new(plan()?).map(Arc::new))?;
        Ok(Some(Item { time, node: view.top.clone(), view }))
    }

    /// Whether it has been erased since it was found.
    pub fn is_erased(&self, Item { view, node, .. }: &Item<'a>) -> Result<bool> {
        node.saved.as_ref().map_or(Ok(false), |saved| view.is_erased(self, saved))
    }

    /// What a directory has under a name.
    pub fn child(&self, dir: &Item<'a>, name: &OsStr) -> Result<Option<Item<'a>>> {
        let found = dir.view.child(self, &dir.node, name)?;
        Ok(found.map(|node| Item { time: dir.time, view: Arc::clone(&dir.view), node }))
    }

    /// All that a directory has. What cannot be read gives an error beside its name.
    pub fn list(&self, dir: &Item<'a>) -> Result<Vec<(OsString, Result<Item<'a>>)>> {
        let item = |node| Item { time: dir.time, view: Arc::clone(&dir.view), node };
        Ok(dir
            .view
            .list(self, &dir.node)?
            .into_iter()
            .map(|(name, it)| (name, it.map(item)))
            .collect())
    }

    /// Its extended attributes.
    pub fn xattrs(&self, item: &Item<'a>) -> Result<Xattrs> {
        item.view.xattrs(self, &item.node)
    }

    /// Opens a regular file or a symbolic link.
    pub fn open(&self, item: &Item<'a>) -> Result<Contents<'a>> {
        let mut extents = Vec::new();
        if let Some(saved) = &item.node.saved {
            let index = self.index(item.view.backup_of(saved))?;
            let (_, mut rows) = open_inode(&index, saved.inode)?;
            while let Some(extent) = next_extent(&mut rows)? {
                extents.push(extent);
            }
        }
        Ok(Contents { item: item.clone(), extents })
    }

    /// Up to `len` bytes from `offset`. It gives fewer only at the end of the file.
    pub fn read(
        &self,
        Contents { item, extents }: &Contents<'a>,
        offset: u64,
        len: u64,
    ) -> Result<Vec<u8>> {
        let end = offset.saturating_add(len).min(item.attributes().size);
        let Some(saved) = item.node.saved.as_ref().filter(|_| offset < end) else {
            return Ok(Vec::new());
        };
        let first = extents.partition_point(|(start, it)| start + u64::from(it.len) <= offset);
        let (starts, wanted): (Vec<_>, Vec<_>) =
            extents[first..].iter().take_while(|it| it.0 < end).copied().unzip();
        let mut bytes = vec![0; (end - offset) as usize];
        let index = self.index(item.view.backup_of(saved))?;
        for (start, data) in starts.into_iter().zip(download(&index, &wanted)?) {
            let (from, to) = (start.max(offset), (start + data.len() as u64).min(end));
            let part = &data[(from - start) as usize..(to - start) as usize];
            bytes[(from - offset) as usize..][..part.len()].copy_from_slice(part);
        }
        Ok(bytes)
    }

    /// A backup that has lost its manifest counts too, or an earlier one would pass for the latest.
    fn read_moments(&self) -> Result<Vec<Moment>> {
        let (repository, path) = (self.repository, self.path.as_os_str().as_bytes());
        let volumes = repository.volumes_around(path)?;
        let mut all = repository.lost_backups(path)?;
        all.retain(|(lost, _)| {
            !repository.is_above(lost, path)
                || volumes.iter().any(|(it, _)| it.prefix == lost.prefix)
        });
        all.extend(volumes.iter().flat_map(|(it, ids)| ids.iter().map(|&id| (it.clone(), id))));
        all.sort_by_key(|&(_, id)| id);
        let counts = parallel::map(&all, |(volume, id)| {
            if repository.is_above(volume, path) { self.holds_path(volume, *id) } else { Ok(true) }
        })?;
        let (mut moments, mut chosen) = (Vec::<Moment>::new(), BTreeMap::new());
        let mut last = None::<BackupId>;
        for ((volume, id), _) in all.iter().zip(counts).filter(|&(_, counts)| counts) {
            chosen.insert(&volume.prefix, *id);
            if last
                .replace(*id)
                .is_some_and(|last| last.run() == id.run() || last.time() == id.time())
            {
                moments.pop();
            }
            moments.push((id.time(), digest(&chosen)));
        }
        Ok(moments)
    }

    /// Whether a backup of a volume above has the path, and that has not been erased. A damaged one may have it.
    fn holds_path(&self, volume: &VolumeStore<'a>, id: BackupId) -> Result<bool> {
        let find = || {
            let manifest = volume.manifest(id)?;
            let index = Index::for_lookups(volume.clone(), manifest.runs);
            let has_it = has_path(&index, &manifest.summary, &self.path)? == Some(true);
            Ok(has_it.then_some(manifest.summary))
        };
        match self.has_path.get_or_insert_with::<_, Error>(&id, find) {
            Ok(Some(backup)) => Ok(!Sources::is_erased(self, &backup, &self.path)?),
            Ok(None) => Ok(false),
            Err(error) if error.is_unusable() => Ok(true),
            Err(error) => Err(error),
        }
    }
}

impl<'a> Contents<'a> {
    /// The file.
    pub const fn item(&self) -> &Item<'a> {
        &self.item
    }
}

impl<'a> Sources<'a> for History<'a> {
    fn index(&self, backup: &Summary) -> Result<Arc<Index<'a>>> {
        self.indexes.get_or_insert_with(&backup.id, || {
            let volume = self.repository.volume(backup.origin.path.as_bytes());
            let runs = volume.manifest(backup.id)?.runs;
            Ok(Arc::new(Index::for_lookups(volume, runs)))
        })
    }

    fn is_erased(&self, backup: &Summary, path: &Path) -> Result<bool> {
        let fresh = || Ok::<_, Error>(Arc::new(Fresh::within(ERASURES_LIFE_MAX)));
        let erased = self.erasures.get_or_insert_with(&backup.id, fresh)?;
        Ok(erased.get(|| self.repository.erased_from(backup))?.covers(path.as_os_str().as_bytes()))
    }
}

fn digest(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
