//! The file that says that a restore is incomplete, and which backups it reads.
//!
//! An attempt holds the marker's lock from before its first change until after its last, so no two run at
//! once. A later attempt must read the same backups, or the target would hold a mixture of two trees.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Seek, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use chrono::{DateTime, SecondsFormat, Utc};
use emberfs_types::{Kind, Removal};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

use super::target::{Target, in_proc};
use super::temporary::Temporaries;
use crate::{BackupId, Error, Result, Summary};

pub const NAME: &str = "EMBERFS-RESTORE-INCOMPLETE";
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
    /// Whether the target had the restored path. It may have been renamed since.
    #[serde(default)]
    pub is_in_place: bool,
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
    /// the marker's path in the target, unless it is that of the volume's own restore, and must stay.
    pub fn put_in_volume(
        &self,
        target: &Target,
        top: &Path,
        choice: &Choice,
    ) -> Result<Option<PathBuf>> {
        let path = top.join(&self.name);
        match &self.found {
            None => target.make_note(&path, &self.first_line)?,
            Some(text) if self.first_line.starts_with(text) => {}
            Some(_) => match lock_if_covered(target, &path, &self.first_line, choice)? {
                Some(file) => {
                    file.set_len(self.first_line.len() as u64).map_err(target.error(&path))?;
                }
                None => return Ok(None),
            },
        }
        Ok(Some(path))
    }

    /// Locks the marker, and makes it durable with these terms. The lock lasts until the file is closed.
    pub fn claim(&self, target: &Target, terms: &Terms) -> Result<File> {
        let is_busy = || {
            let path = self.path.display();
            Error::Refused(format!(
                "another restore is using {path}. Wait for it, or stop it. If its node has just died, try again in a few seconds"
            ))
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

/// Removes the markers of earlier restores of `restored`, which has just been entered at `dir` below the target,
/// if `choice` has all their backups. This restore finishes those, and its own marker says the same.
pub fn take_over(target: &Target, dir: &Path, restored: &Path, choice: &Choice) -> Result<()> {
    for path in &target.markers_in(dir) {
        if let Some(_lock) = lock_if_covered(target, path, &first_line(restored), choice)? {
            remove(target, path)?;
            // This removes their temporary files.
            target.enter(dir)?;
        }
    }
    Ok(())
}

/// Locks this user's marker that has this first line, unless its restore is running or reads other backups.
fn lock_if_covered(
    target: &Target,
    path: &Path,
    first_line: &str,
    choice: &Choice,
) -> Result<Option<File>> {
    let Some(file) = open_regular(target, path, OFlags::RDWR) else { return Ok(None) };
    let is_covered = |text: String| {
        let is_read = |it: Terms| it.choice.backups.iter().all(|id| choice.backups.contains(id));
        text.starts_with(first_line) && terms_in(&text).is_some_and(is_read)
    };
    // A running restore locks its marker before it writes its terms, and would fail if this came first.
    let read = || (&file).rewind().and_then(|()| text_if_own(&file)).map_err(target.error(path));
    let is_taken = read()?.is_some_and(is_covered)
        && file.try_lock().is_ok()
        && read()?.is_some_and(is_covered);
    Ok(is_taken.then_some(file))
}

/// Whether a file below the target is the marker of anybody's restore.
pub fn is_marker(target: &Target, path: &Path) -> bool {
    let mut start = [0; OPENING.len()];
    let file = open_regular(target, path, OFlags::RDONLY);
    file.is_some_and(|mut it| it.read_exact(&mut start).is_ok()) && start == OPENING.as_bytes()
}

/// A user can give a marker's name to anything, which must not fail the restore.
fn open_regular(target: &Target, path: &Path, flags: OFlags) -> Option<File> {
    let file = File::from(target.open_beneath(path, flags | OFlags::NONBLOCK).ok()?);
    file.metadata().is_ok_and(|it| it.is_file()).then_some(file)
}

/// Whether a removed file is one that a restore had made for itself.
pub fn is_left_by_restore(removal: &Removal) -> bool {
    removal.kind != Kind::Directory && is_restores_own(OsStr::from_bytes(removal.name.as_bytes()))
}

/// Whether this is the name of a marker or of a temporary file.
pub fn is_restores_own(name: &OsStr) -> bool {
    is_name(name) || Temporaries::maker_of(name).is_some()
}

/// Whether a removed file is a marker that no finished restore has emptied. Nothing shows whether it
/// was still in force, or an operator or release 0.4 had done with it.
pub fn is_unspent_marker(removal: &Removal) -> bool {
    removal.kind == Kind::File
        && !removal.is_empty
        && is_name(OsStr::from_bytes(removal.name.as_bytes()))
}

/// Whether the restore with this id may have a marker in a directory, or in one above it.
pub fn exists_above(dir: &OwnedFd, id: &str) -> io::Result<bool> {
    let id_in = |text: String| terms_in(&text).map(|it| it.id);
    for dir in fs::read_link(in_proc(dir))?.ancestors() {
        for name in names_in(dir)? {
            if read_own(&dir.join(name))?.is_none_or(|text| id_in(text).unwrap_or_default() == id) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Whether this is the marker of a restore in place, whatever path its directory has by now.
pub fn was_in_place(text: &str) -> bool {
    terms_in(text).is_some_and(|it| it.is_in_place)
}

fn terms_in(text: &str) -> Option<Terms> {
    serde_json::from_str(text.lines().last()?).ok()
}

pub fn first_line(restored: &Path) -> String {
    format!("{OPENING}{}{CLOSING}", restored.display())
}

/// Whether a name is that of a restore's marker.
pub fn is_name(name: &OsStr) -> bool {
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
