//! Finds the directories that a backup has caught in the middle of their restore in place.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, Utc};
use emberfs_types::{InodeId, Kind, Name};
use rustix::process::geteuid;

use super::contents::{download, next_extent, open_inode};
use super::marker::{self, NAME, is_name};
use super::plan::{resolve, top};
use super::tree::{Listing, list};
use super::{MARGIN, join};
use crate::index::{Attributes, Index, Part, Value};
use crate::{Repository, Result, Summary, date};

/// A marker in a backup, which says that its directory is half restored.
pub struct Unfinished {
    pub marker: InodeId,
    pub dir: PathBuf,
    since: DateTime<Utc>,
    /// Another user's marker may be forged, and a renamed directory may only have been put aside. Those are
    /// reported, but keep no file from being restored.
    pub stops_restore: bool,
}

/// The half-restored directories of a backup. This reads its whole index, unless the manifest rules them out.
pub fn half_restored_in(repository: &Repository, backup: &Summary) -> Result<BTreeSet<PathBuf>> {
    if has_no_marker(backup) {
        return Ok(BTreeSet::new());
    }
    let (index, mut files) = (repository.index(backup)?, Vec::new());
    for_each_entry(&index, |dir, name, inode, is_directory| {
        if !is_directory && is_name(OsStr::from_bytes(name.as_bytes())) {
            files.push((dir, inode));
        }
    })?;
    let (mut parents, mut found) = (BTreeMap::new(), BTreeSet::new());
    if !files.is_empty() {
        for_each_entry(&index, |dir, name, inode, is_directory| {
            parents.extend(is_directory.then_some((inode, (dir, name))));
        })?;
    }
    for (dir, file) in files {
        let steps = std::iter::successors(parents.get(&dir), |(above, _)| parents.get(above));
        let mut way: Vec<_> = steps.take(parents.len()).map(|(_, name)| name.clone()).collect();
        way.reverse();
        // Otherwise the directory has been erased or removed.
        if resolve(&index, &way)?.is_some_and(|(reached, _)| reached == dir) {
            let path = join(backup.origin.path.as_ref(), &way);
            found.extend(judge(&index, file, &path)?.map(|it| it.dir));
        }
    }
    Ok(found)
}

fn has_no_marker(backup: &Summary) -> bool {
    backup.addenda.upkeep.marked.as_ref().is_some_and(BTreeSet::is_empty)
}

/// Gives `visit` each entry's directory, its name, its inode, and whether that is a directory.
fn for_each_entry(
    index: &Index<'_>,
    mut visit: impl FnMut(InodeId, Name, InodeId, bool),
) -> Result<()> {
    let all = Index::for_scans(index.volume().clone(), index.runs().to_vec());
    let mut rows = all.scan(all.runs().len());
    while let Some((key, value)) = rows.next()? {
        if let (Part::Entry(name), Value::Entry { inode, is_directory }) = (key.part, value) {
            visit(key.inode, name.into(), inode, is_directory);
        }
    }
    Ok(())
}

/// The markers in the listing of the directory `dir`.
pub fn in_listing(index: &Index<'_>, listing: &Listing, dir: &Path) -> Result<Vec<Unfinished>> {
    let named = listing.files.iter().filter(|(_, path)| path.file_name().is_some_and(is_name));
    named.filter_map(|(inode, _)| judge(index, *inode, dir).transpose()).collect()
}

/// The markers in a backup's directories above `path`, of the restores that began at a time that `counts`.
pub fn above(
    backup: &Summary,
    index: &Index<'_>,
    path: &[Name],
    counts: impl Fn(DateTime<Utc>) -> bool,
) -> Result<Vec<Unfinished>> {
    if has_no_marker(backup) {
        return Ok(Vec::new());
    }
    let (depth, mut found) = (top(backup).len(), Vec::new());
    for end in depth..path.len() {
        let Some((inode, _)) = resolve(index, &path[depth..end])? else { break };
        let listing = list(index, &(inode, PathBuf::new()))?;
        let markers = in_listing(index, &listing, &join(Path::new("/"), &path[..end]))?;
        found.extend(markers.into_iter().filter(|it| counts(it.since)));
        if found.iter().any(|it| it.stops_restore) {
            break;
        }
    }
    Ok(found)
}

/// The directories in the backup `outer` whose unfinished restores keep an inner volume's backup from passing.
pub fn half_restored_around(
    repository: &Repository,
    outer: &Summary,
    inner: &Summary,
) -> Result<Vec<PathBuf>> {
    let counts =
        |since| outer.origin.cluster == inner.origin.cluster && inner.id.time() + MARGIN >= since;
    let found = above(outer, &repository.index(outer)?, &top(inner), counts)?;
    Ok(found.into_iter().map(|it| it.dir).collect())
}

/// Why such a backup does not pass for the directory.
pub fn reason(dir: &Path) -> String {
    format!(
        "the backup of {} lacks files, because it was taken while a restore there was \
         unfinished. Give --at with a time before that restore. For later backups, finish it, \
         or remove {NAME} there",
        dir.display()
    )
}

/// What a file that has a marker's name says of its directory.
fn judge(index: &Index<'_>, file: InodeId, dir: &Path) -> Result<Option<Unfinished>> {
    let Some((text, kept)) = text_in_backup(index, file)? else { return Ok(None) };
    let has_same_path = text.starts_with(&marker::first_line(dir));
    Ok((has_same_path || marker::was_in_place(&text)).then(|| Unfinished {
        marker: file,
        dir: dir.into(),
        since: date(kept.mtime),
        stops_restore: has_same_path && [0, geteuid().as_raw()].contains(&kept.uid),
    }))
}

/// The start of a regular file in a backup, and its attributes.
fn text_in_backup(index: &Index<'_>, inode: InodeId) -> Result<Option<(String, Attributes)>> {
    let (kept, mut rows) = open_inode(index, inode)?;
    if kept.is(Kind::File)
        && let Some((0, extent)) = next_extent(&mut rows)?
    {
        let text = String::from_utf8_lossy(&download(index, &[extent])?[0]).into();
        return Ok(Some((text, kept)));
    }
    Ok(None)
}
