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
use crate::index::{Index, Part, Value};
use crate::manifest::{Manifest, SavedTrash, Summary};
use crate::repository::VolumeStore;
use crate::{Progress, Result, parallel};

/// How much of a name is kept if it needs a suffix.
const STEM_MAX: usize = Name::MAX - 24;

/// The wanted removals that were below `inside`, each with its path from there.
pub fn find(
    index: &Index<'_>,
    trash: &SavedTrash,
    inside: &Path,
    is_wanted: impl Fn(&Removal) -> bool,
) -> Result<Vec<(PathBuf, Removal)>> {
    let log = download_all(index, open_inode(index, trash.log)?.1)?;
    let removals = Removal::decode_all(trash.span.start, &log);
    if !removals.iter().any(&is_wanted) {
        return Ok(Vec::new());
    }
    let removed = removals.iter().filter(|it| it.kind == Kind::Directory);
    let mut parents: BTreeMap<_, _> =
        removed.map(|it| (it.inode, (it.dir, it.name.clone()))).collect();
    let all = Index::for_scans(index.volume().clone(), index.runs().to_vec());
    let mut rows = all.scan(all.runs().len());
    while let Some((key, value)) = rows.next()? {
        if let (Part::Entry(name), Value::Entry { inode, is_directory: true }) = (key.part, value) {
            parents.insert(inode, (key.inode, name.into()));
        }
    }
    let place = |removal: Removal| {
        let path = path_of(&removal, &parents).strip_prefix(inside).ok()?.to_owned();
        (path != Path::new("")).then_some((path, removal))
    };
    Ok(removals.into_iter().filter(is_wanted).filter_map(place).collect())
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
    let (found, top) =
        (find(index, trash, Path::new(""), |_| true)?, Path::new(&backup.origin.path));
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

/// A removal's path in its volume. If the way is too long or is lost, it starts at a directory's number.
fn path_of(removal: &Removal, parents: &BTreeMap<InodeId, (InodeId, Name)>) -> PathBuf {
    let (mut names, mut at) = (vec![removal.name.clone()], removal.dir);
    while let Some((parent, name)) = parents.get(&at).filter(|_| names.len() < DEPTH_MAX) {
        names.push(name.clone());
        at = *parent;
    }
    names.reverse();
    let start = if at == InodeId::ROOT { String::new() } else { format!("directory-{at}") };
    super::join(Path::new(&start), &names)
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
