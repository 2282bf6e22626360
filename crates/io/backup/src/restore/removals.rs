//! Restores the removed files that one backup holds, each under the path that it had.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use emberfs_types::{InodeId, Kind, Name, Removal};

use super::contents::{download_all, download_xattrs, open_inode};
use super::files::Files;
use super::plan::attributes;
use super::target::Target;
use super::tree::DEPTH_MAX;
use crate::index::{Cursor, Index, Key, Part, Value};
use crate::manifest::{Manifest, SavedTrash, Summary};
use crate::repository::VolumeStore;
use crate::{Progress, Result, parallel};

/// How much of a name is kept if it needs a suffix.
const STEM_MAX: usize = Name::MAX - 24;

/// Some directories, each with its parent and its name there.
#[derive(Default)]
pub struct Parents(BTreeMap<InodeId, (InodeId, Name)>);

impl Parents {
    /// A backup's directories at and below a path, and those on the way to it.
    pub fn around(index: &Index<'_>, inside: &[Name]) -> Result<Self> {
        let (mut all, mut at) = (BTreeMap::new(), InodeId::ROOT);
        for name in inside {
            let entry = index.get(&Key::entry(at, name.clone()))?;
            let Some(Value::Entry { inode, is_directory: true }) = entry else {
                return Ok(Self(all));
            };
            all.insert(inode, (at, name.clone()));
            at = inode;
        }
        let mut level = vec![at];
        while !level.is_empty() {
            let found = parallel::map(level, |dir| Self::in_rows(index.inode(dir)))?;
            let found = found.into_iter().flat_map(|it| it.0);
            level = found
                .filter_map(|(dir, it)| all.insert(dir, it).is_none().then_some(dir))
                .collect();
        }
        Ok(Self(all))
    }

    fn in_rows(mut rows: Cursor<'_>) -> Result<Self> {
        let mut all = BTreeMap::new();
        while let Some((key, value)) = rows.next()? {
            if let (Part::Entry(name), Value::Entry { inode, is_directory: true }) =
                (key.part, value)
            {
                all.insert(inode, (key.inode, name.into()));
            }
        }
        Ok(Self(all))
    }
}

/// The removals of one backup, and where its directories were.
pub struct Log {
    removals: Vec<Removal>,
    parents: Parents,
}

impl Log {
    pub fn read(
        index: &Index<'_>,
        trash: &SavedTrash,
        is_wanted: impl Fn(&Removal) -> bool,
    ) -> Result<Self> {
        let log = download_all(index, open_inode(index, trash.log)?.1)?;
        let (mut removals, mut parents) =
            (Removal::decode_all(trash.span.start, &log), Parents::default());
        if removals.iter().any(&is_wanted) {
            let all = Index::for_scans(index.volume().clone(), index.runs().to_vec());
            parents = Parents::in_rows(all.scan(all.runs().len()))?;
            let removed = removals.iter().filter(|it| it.kind == Kind::Directory);
            parents.0.extend(removed.map(|it| (it.inode, (it.dir, it.name.clone()))));
        }
        removals.retain(is_wanted);
        Ok(Self { removals, parents })
    }

    pub const fn is_empty(&self) -> bool {
        self.removals.is_empty()
    }

    /// A removal's path in its volume. If the way is too long or is lost, it starts at a directory's number,
    /// and comes with `false`. Nothing records the rename of a directory, so the path may have been another
    /// one at the time. The directories in `other` count as being where that has them.
    fn path_of(&self, removal: &Removal, other: &Parents) -> (PathBuf, bool) {
        let (mut names, mut at) = (vec![removal.name.clone()], removal.dir);
        let parent_of = |dir| other.0.get(&dir).or_else(|| self.parents.0.get(&dir));
        while let Some((parent, name)) = parent_of(at).filter(|_| names.len() < DEPTH_MAX) {
            names.push(name.clone());
            at = *parent;
        }
        names.reverse();
        let start = if at == InodeId::ROOT { String::new() } else { format!("directory-{at}") };
        (super::join(Path::new(&start), &names), at == InodeId::ROOT)
    }

    /// The removals at or below `inside`, by this backup's directories or by one of `others`, each with the path
    /// that it gets from there. Also returns false if a removal's way is lost, so that it may be one of them.
    pub fn select(
        &self,
        inside: &Path,
        others: &[&Parents],
        is_erased: impl Fn(&Path, &Removal) -> bool,
    ) -> (Vec<(PathBuf, Removal)>, bool) {
        let (mut found, mut is_whole, own) = (Vec::new(), true, Parents::default());
        for removal in &self.removals {
            let views = [&own].into_iter().chain(others.iter().copied());
            let (paths, are_known): (Vec<_>, Vec<_>) =
                views.map(|it| self.path_of(removal, it)).unzip();
            let Some(path) = paths.iter().find(|it| it.starts_with(inside)) else {
                is_whole &= are_known.contains(&true);
                continue;
            };
            if !is_erased(&paths[0], removal) && !is_erased(path, removal) {
                // As in any restore, a path that is no directory keeps its name.
                let is_file = path == inside && removal.kind != Kind::Directory;
                let depth = inside.iter().count() - usize::from(is_file);
                found.push((path.iter().skip(depth).collect(), removal.clone()));
            }
        }
        (found, is_whole)
    }
}

/// Whether a backup holds a removal at or below `path`, which starts at the top of the file system.
pub fn has_in_trash(
    volume: &VolumeStore<'_>,
    Manifest { summary, runs, .. }: Manifest,
    path: &[u8],
) -> Result<bool> {
    let found = all_of(&Index::for_lookups(volume.clone(), runs), &summary)?;
    Ok(found.iter().any(|(it, _)| it.starts_with(OsStr::from_bytes(path))))
}

/// The removals whose files a backup holds, each with its path from the top of the file system.
pub fn held_in_trash(
    volume: &VolumeStore<'_>,
    Manifest { summary, runs, .. }: &Manifest,
) -> Result<Vec<(PathBuf, Removal)>> {
    let index = Index::for_lookups(volume.clone(), runs.clone());
    without_erased(&index, all_of(&index, summary)?)
}

fn all_of(index: &Index<'_>, backup: &Summary) -> Result<Vec<(PathBuf, Removal)>> {
    let Some(trash) = backup.addenda.trash.as_ref().filter(|it| !it.span.is_empty()) else {
        return Ok(Vec::new());
    };
    let (found, _) = Log::read(index, trash, |_| true)?.select(Path::new(""), &[], |_, _| false);
    let top = Path::new(&backup.origin.path);
    Ok(found.into_iter().map(|(path, removal)| (top.join(path), removal)).collect())
}

/// Leaves out the removals whose files an erasure has freed. The directories above the erased path may have
/// other names by now, so the path alone does not show them all.
pub fn without_erased(
    index: &Index<'_>,
    found: Vec<(PathBuf, Removal)>,
) -> Result<Vec<(PathBuf, Removal)>> {
    let held = parallel::map(found, |it| Ok(attributes(index, it.1.inode)?.map(|_| it)))?;
    Ok(held.into_iter().flatten().collect())
}

/// A path that was removed more than once gets the later file, and the others a suffix.
pub fn restore(
    index: &Index<'_>,
    found: &[(PathBuf, Removal)],
    into: &Path,
    target: &Target,
    progress: &Progress,
) -> Result<()> {
    let mut directories = BTreeMap::new();
    for (path, removal) in found {
        path.ancestors().skip(1).for_each(|above| _ = directories.entry(above).or_insert(None));
        if removal.kind == Kind::Directory {
            directories.insert(path, Some(removal.inode));
        }
    }
    let whole = |path: &Path| into.components().chain(path.components()).collect::<PathBuf>();
    for path in directories.keys().map(|path| whole(path)) {
        target.or_skip(&path, target.make_directory(&path))?;
    }
    let (mut taken, mut links) = (directories.keys().copied().collect::<BTreeSet<_>>(), Vec::new());
    for (path, Removal { span, inode, name, .. }) in
        found.iter().rev().filter(|it| it.1.kind != Kind::Directory)
    {
        let mut place = whole(path);
        if !taken.insert(path) {
            let stem = &name.as_bytes()[..name.as_bytes().len().min(STEM_MAX)];
            let suffix = format!(".~{}~", span.start);
            place.set_file_name(OsStr::from_bytes(&[stem, suffix.as_bytes()].concat()));
        }
        links.push((*inode, place));
    }
    Files::new(index, target, progress).restore(links)?;
    for (path, inode) in
        directories.iter().rev().filter_map(|(it, inode)| Some((whole(it), (*inode)?)))
    {
        let finished = open_inode(index, inode).and_then(|(kept, _)| {
            target.finish_directory(&path, &kept, &download_xattrs(index, inode, &kept)?)
        });
        target.or_skip(&path, finished)?;
    }
    Ok(())
}
