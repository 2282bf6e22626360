//! The file that says that a restore is incomplete, and which backups it reads.
//!
//! An attempt holds the marker's lock from before its first change until after its last, so no two run at
//! once. A later attempt must read the same backups, or the target would hold a mixture of two trees.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, SecondsFormat, Utc};
use emberfs_types::{InodeId, Kind, Name, Removal};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::contents::{download, next_extent, open_inode};
use super::plan::{names, resolve, top};
use super::target::{Target, in_proc};
use super::temporary::Temporaries;
use super::tree::{Listing, list};
use super::{MARGIN, join};
use crate::index::{Attributes, Index, Part, Value};
use crate::{BackupId, Error, Repository, Result, Summary, date};

const NAME: &str = "EMBERFS-RESTORE-INCOMPLETE";
/// The first line has the restored path between these.
const OPENING: &str = "A restore of ";
const CLOSING: &str = " into this directory is running, or has failed. Files are missing. To finish \
    it, give the same command again with --overwrite.\n";

/// The backups that a restore has chosen, by their ids.
#[derive(Clone, Serialize, Deserialize)]
pub struct Choice {
    /// The time that was asked for, as [`Self::time`] gives it.
    pub at: Option<String>,
    pub backups: Vec<String>,
    /// The backups of the other volumes around the path, which say what had been removed.
    pub consulted: Vec<String>,
}

impl Choice {
    /// `all` has the chosen backup of every volume, whether or not it is `read`.
    pub fn new(at: Option<DateTime<Utc>>, read: &[Summary], mut all: BTreeSet<BackupId>) -> Self {
        let backups =
            read.iter().filter_map(|it| all.take(&it.id)).map(|id| id.to_string()).collect();
        Self {
            at: Self::time(at),
            backups,
            consulted: all.iter().map(ToString::to_string).collect(),
        }
    }

    pub fn time(at: Option<DateTime<Utc>>) -> Option<String> {
        at.map(|at| at.to_rfc3339_opts(SecondsFormat::AutoSi, true))
    }
}

/// What the first attempt has decided for all. It is the marker's second line.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    /// Tells this restore's temporary files from those of others.
    pub id: String,
    /// Whether no file was in the way. Only then is a file of the right size and time this restore's own.
    pub found_no_file: bool,
    /// Whether the target held names that have nothing to do with the restore. It then keeps its attributes.
    pub found_other_names: bool,
    pub choice: Choice,
}

pub struct Marker {
    pub name: PathBuf,
    path: PathBuf,
    first_line: String,
    /// What an earlier attempt at the same path has written, if there was one.
    found: Option<String>,
}

impl Marker {
    /// Finds this user's marker of an earlier attempt, or else chooses a name. The backup may hold a file with
    /// the usual one. And the marker of another path's restore must stay, or that restore would look complete.
    pub fn find(
        into: &Path,
        restored: &Path,
        is_in_backup: impl Fn(&Path) -> bool,
    ) -> Result<Self> {
        let (first_line, taken) =
            (first_line(restored), names_in(into).map_err(Error::file(into))?);
        for name in taken.iter().rev() {
            let path = into.join(name);
            let Some(text) = read_own(&path).map_err(Error::file(&path))? else { continue };
            // An attempt that was killed before it had written its terms has restored nothing.
            let is_ours = if first_line.starts_with(&text) {
                !is_in_backup(name)
            } else {
                text.starts_with(&first_line)
            };
            if is_ours {
                return Ok(Self { name: name.clone(), path, first_line, found: Some(text) });
            }
        }
        let mut name = PathBuf::from(NAME);
        while taken.contains(&name) || is_in_backup(&name) {
            name.as_mut_os_string().push("_");
        }
        Ok(Self { path: into.join(&name), name, first_line, found: None })
    }

    pub fn exists(&self) -> bool {
        self.found.is_some()
    }

    /// The terms of the earlier attempt, if it got as far as to write them.
    pub fn terms(&self) -> Result<Option<Terms>> {
        let text = self.found.as_ref().and_then(|text| text.strip_prefix(&self.first_line));
        let terms = text.filter(|text| !text.is_empty()).map(serde_json::from_str).transpose();
        terms.map_err(|_| self.cannot_resume("backups that it does not name"))
    }

    /// The refusal to mix other backups with those of the earlier attempt, which `backups` describes.
    pub fn cannot_resume(&self, backups: &str) -> Error {
        Error::Refused(format!(
            "{} is from an unfinished restore of {backups}. To begin again, restore into an empty \
             directory. To add other backups to the files that are there, remove the marker",
            self.path.display()
        ))
    }

    /// Marks the volume at `top`, which is restored as a part of the target and is backed up by itself. Returns
    /// the marker's path in the target, unless it is that of the volume's own restore.
    pub fn put_in_volume(&self, target: &Target, top: &Path) -> Result<Option<PathBuf>> {
        let path = top.join(&self.name);
        match &self.found {
            None => target.make_note(&path, &self.first_line).map(|()| Some(path)),
            Some(text) => Ok(self.first_line.starts_with(text).then_some(path)),
        }
    }

    /// Locks the marker, and makes it durable with these terms. The lock lasts until the file is closed.
    pub fn claim(&self, target: &Target, terms: &Terms) -> Result<File> {
        let is_busy = || {
            let path = self.path.display();
            Error::Refused(format!("another restore is using {path}. Wait for it, or stop it"))
        };
        let creation = if self.exists() { OFlags::empty() } else { OFlags::CREATE | OFlags::EXCL };
        let mut file = match target.open_in_top(&self.name, OFlags::RDWR | creation) {
            Err(Errno::EXIST | Errno::NOENT) => return Err(is_busy()),
            opened => File::from(opened.map_err(Error::file(&self.path))?),
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => return Err(is_busy()),
            locked => locked.map_err(Error::file(&self.path))?,
        }
        // Another attempt may have written or removed it before this one had the lock.
        let found = self.found.as_deref().unwrap_or_default();
        if text_if_own(&file).map_err(Error::file(&self.path))?.as_deref() != Some(found) {
            return Err(is_busy());
        }
        if let Some(rest) = self.first_line.strip_prefix(found) {
            let terms = serde_json::to_string(terms).expect("the terms are plain data");
            let text = format!("{rest}{terms}\n");
            file.write_all(text.as_bytes()).map_err(Error::file(&self.path))?;
        }
        file.sync_all().map_err(Error::file(&self.path))?;
        target.sync_top().map(|()| file)
    }
}

/// Removes a marker from the target. It is emptied first, since `undelete` may find it in the trash.
pub fn remove(target: &Target, path: &Path) -> Result<()> {
    let file = File::from(
        target.open_beneath(path, OFlags::RDWR | OFlags::NONBLOCK).map_err(target.error(path))?,
    );
    // The directory's owner may have put another file there.
    if text_if_own(&file).map_err(target.error(path))?.is_some_and(|it| it.starts_with(OPENING)) {
        file.set_len(0).map_err(target.error(path))?;
    }
    target.remove(path)
}

/// Whether a removed file is one that a restore had made for itself.
pub fn is_left_by_restore(removal: &Removal) -> bool {
    let name = OsStr::from_bytes(removal.name.as_bytes());
    removal.kind != Kind::Directory && (is_name(name) || Temporaries::maker_of(name).is_some())
}

/// Whether a removed file is a marker that no finished restore has emptied. Nothing shows whether it
/// was still in force, or an operator or release 0.4 had done with it.
pub fn is_unspent_marker(removal: &Removal) -> bool {
    removal.kind == Kind::File
        && !removal.is_empty
        && is_name(OsStr::from_bytes(removal.name.as_bytes()))
}

/// The directories of a backup whose restores in place were unfinished. This reads its whole index.
pub fn half_restored_in(repository: &Repository, backup: &Summary) -> Result<BTreeSet<PathBuf>> {
    let (index, mut found) = (repository.index(backup)?, BTreeSet::new());
    let all = Index::for_scans(index.volume().clone(), index.runs().to_vec());
    let mut rows = all.scan(all.runs().len());
    while let Some((key, value)) = rows.next()? {
        let (Part::Entry(name), Value::Entry { inode, is_directory: false }) = (key.part, value)
        else {
            continue;
        };
        if is_name(OsStr::from_bytes(Name::from(name).as_bytes()))
            && let Some((text, _)) = text_in_backup(&index, inode)?
            && let Some((path, _)) =
                text.strip_prefix(OPENING).and_then(|it| it.split_once(CLOSING))
            && let Ok(inside) = Path::new(path).strip_prefix(&backup.origin.path)
        {
            let way = names(inside.as_os_str().as_bytes()).unwrap_or_default();
            // The text has lost the bytes that are not UTF-8.
            let is_in_place = path.contains(char::REPLACEMENT_CHARACTER)
                || resolve(&index, &way)?.is_some_and(|(dir, _)| dir == key.inode);
            found.extend(is_in_place.then(|| PathBuf::from(path)));
        }
    }
    Ok(found)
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

/// Whether the restore with this id may have a marker in a directory, or in one above it.
pub fn exists_above(dir: &OwnedFd, id: &str) -> io::Result<bool> {
    let id_in = |text: String| Some(serde_json::from_str::<Terms>(text.lines().last()?).ok()?.id);
    for dir in fs::read_link(in_proc(dir))?.ancestors() {
        for name in names_in(dir)? {
            if read_own(&dir.join(name))?.is_none_or(|text| id_in(text).unwrap_or_default() == id) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// If a restore in place of the directory `restored` was unfinished in its backup, when that had begun.
pub fn unfinished_since(
    index: &Index<'_>,
    listing: &Listing,
    restored: &Path,
) -> Result<Option<DateTime<Utc>>> {
    let markers = in_listing(index, listing, restored)?.into_values();
    Ok(markers.filter(is_trusted).map(|it| date(it.mtime)).min())
}

/// Another user's marker may be forged. So it is reported, but keeps no file from being restored.
pub fn is_trusted(marker: &Attributes) -> bool {
    [0, geteuid().as_raw()].contains(&marker.uid)
}

/// The first directory of a backup above `path` whose restore in place was unfinished, and began at a time that `counts`.
pub fn unfinished_above(
    backup: &Summary,
    index: &Index<'_>,
    path: &[Name],
    counts: impl Fn(DateTime<Utc>) -> bool,
) -> Result<Option<PathBuf>> {
    let depth = top(backup).len();
    for end in depth..path.len() {
        let Some((inode, _)) = resolve(index, &path[depth..end])? else { break };
        let listing = list(index, &(inode, PathBuf::new()))?;
        let dir = join(Path::new("/"), &path[..end]);
        if unfinished_since(index, &listing, &dir)?.is_some_and(&counts) {
            return Ok(Some(dir));
        }
    }
    Ok(None)
}

/// The directory in the backup `above` whose unfinished restore keeps an inner volume's backup from passing.
pub fn half_restored_around(
    repository: &Repository,
    above: &Summary,
    inner: &Summary,
) -> Result<Option<PathBuf>> {
    let counts =
        |since| above.origin.cluster == inner.origin.cluster && inner.id.time() + MARGIN >= since;
    unfinished_above(above, &repository.index(above)?, &top(inner), counts)
}

/// Anybody's markers of a restore in place of the directory `restored`.
pub fn in_listing(
    index: &Index<'_>,
    listing: &Listing,
    restored: &Path,
) -> Result<BTreeMap<InodeId, Attributes>> {
    let mut markers = BTreeMap::new();
    for (inode, _) in listing.files.iter().filter(|(_, path)| path.file_name().is_some_and(is_name))
    {
        if let Some((text, kept)) = text_in_backup(index, *inode)?
            && text.starts_with(&first_line(restored))
        {
            markers.insert(*inode, kept);
        }
    }
    Ok(markers)
}

/// Why such a backup does not pass for the directory.
pub fn half_restored(restored: &Path) -> String {
    format!(
        "the backup of {} lacks files, because it was taken while a restore there was \
         unfinished. Give --at with a time before that restore. For later backups, finish it, \
         or remove {NAME} there",
        restored.display()
    )
}

fn first_line(restored: &Path) -> String {
    format!("{OPENING}{}{CLOSING}", restored.display())
}

fn is_name(name: &OsStr) -> bool {
    name.to_str().is_some_and(|name| name.trim_end_matches('_') == NAME)
}

/// The names in a directory that a marker could have, shortest first.
fn names_in(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let mut names = Vec::new();
    for entry in dir.try_exists()?.then(|| fs::read_dir(dir)).transpose()?.into_iter().flatten() {
        names.extend(Some(entry?.file_name()).filter(|name| is_name(name)).map(PathBuf::from));
    }
    names.sort();
    Ok(names)
}

/// What a file holds, unless another user could have written it.
fn read_own(path: &Path) -> io::Result<Option<String>> {
    if !is_own(&fs::symlink_metadata(path)?) {
        return Ok(None);
    }
    let flags = OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    text_if_own(&rustix::fs::open(path, flags, Mode::empty())?.into())
}

fn text_if_own(mut file: &File) -> io::Result<Option<String>> {
    if !is_own(&file.metadata()?) {
        return Ok(None);
    }
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(String::from_utf8(bytes).ok())
}

fn is_own(found: &fs::Metadata) -> bool {
    found.is_file() && found.nlink() > 0 && found.uid() == geteuid().as_raw()
}

#[test]
fn golden() {
    emberfs_golden::Golden::new("restore-marker").json::<Terms>("terms").check();
}
