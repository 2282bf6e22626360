//! Walks one backup's directories, and restores what they hold.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{io, mem};

use emberfs_types::{InodeId, Name};

use super::contents::download_xattrs;
use super::files::{Files, Link};
use super::follow::Gaps;
use super::half_restored;
use super::marker::{self, Choice};
use super::plan::attributes;
use super::prepare::refusal;
use super::target::Target;
use crate::index::{Attributes, Index, Part, Value};
use crate::manifest::BackupId;
use crate::{Error, Progress, Result, parallel};

/// How many directories are listed side by side.
const DIRECTORIES_AT_ONCE: usize = 1024;
/// How many names wait before their files are restored. The more there are, the more of them are
/// neighbours in a pack. This many take about 100 MB.
const WAITING_MAX: usize = 1 << 19;
/// Limits on the path of a directory below the target. Any user can make a deeper tree, whose restore
/// would overflow the stack, and take time and memory that grow with the square of its depth.
const PATH_BYTES_MAX: usize = 64 << 10;
pub const DEPTH_MAX: usize = 2048;

pub const DISPLACED: &str = "EMBERFS-DISPLACED-";

/// What a directory holds.
#[derive(Default)]
pub struct Listing {
    pub attributes: Option<Attributes>,
    pub directories: Vec<Link>,
    pub files: Vec<Link>,
    /// The directory, if the volume had lost it or some of its entries.
    pub incomplete: Option<InodeId>,
}

impl Listing {
    /// Fails if names are missing, unless the restore is to keep going with the others.
    pub fn expect_whole(&self, target: &Target, path: &Path) -> Result<()> {
        let outcome = self.incomplete.map_or(Ok(()), |dir| Err(Error::Unreadable(dir)));
        target.gaps.iter().filter(|_| outcome.is_err()).for_each(Gaps::note_lost_names);
        target.or_skip(path, outcome).map(drop)
    }

    /// In an exact restore, sets aside the directory's other names, if this is known to have all the right ones.
    fn set_aside_others(
        &self,
        target: &Target,
        dir: &Path,
        volumes: &BTreeSet<PathBuf>,
    ) -> Result<()> {
        if target.exact.is_none()
            || self.incomplete.is_some()
            || self.attributes.is_some_and(|it| it.is_mount_point())
        {
            return Ok(());
        }
        let wanted = self.directories.iter().chain(&self.files).map(|(_, path)| &**path).collect();
        target.or_skip(dir, target.set_aside_others(dir, &wanted, volumes)).map(drop)
    }

    /// Fails if the directory, which has this path in the file system, was half restored. It then leaves
    /// out that restore's marker, which would have the next restore here read old backups.
    pub fn expect_finished(
        &mut self,
        index: &Index<'_>,
        target: &Target,
        path: &Path,
    ) -> Result<()> {
        let (stopping, others): (Vec<_>, Vec<_>) = half_restored::in_listing(index, self, path)?
            .into_iter()
            .partition(|it| it.stops_restore);
        if !others.is_empty() {
            target.note_doubt(path);
        }
        self.files.retain(|(inode, _)| stopping.iter().all(|it| it.marker != *inode));
        if stopping.is_empty() { Ok(()) } else { Err(refusal(&half_restored::reason(path))) }
    }
}

/// Whether a directory lies beyond those limits.
pub fn is_too_deep(path: &Path) -> bool {
    path.as_os_str().len() > PATH_BYTES_MAX || path.iter().count() > DEPTH_MAX
}

pub fn list(index: &Index<'_>, (inode, path): &Link) -> Result<Listing> {
    let (mut rows, mut listing) = (index.inode(*inode), Listing::default());
    while let Some((key, value)) = rows.next()? {
        match (key.part, value) {
            (_, Value::Attributes(attributes)) => listing.attributes = Some(attributes),
            (Part::Entry(name), Value::Entry { inode, is_directory }) => {
                let path = path.join(OsStr::from_bytes(Name::from(name).as_bytes()));
                let list = if is_directory { &mut listing.directories } else { &mut listing.files };
                list.push((inode, path));
            }
            (_, Value::Unreadable) => listing.incomplete = Some(*inode),
            _ => {}
        }
    }
    if listing.attributes.is_none() && *inode != InodeId::ROOT {
        listing.incomplete = Some(*inode);
    }
    Ok(listing)
}

/// The paths that other backups fill. A backup that is older than one of those volumes can have files
/// there. They must not be mixed with the volume's, and may be in no other backup, so they get another name.
#[derive(Clone, Copy)]
pub struct Taken<'a> {
    /// The volumes' top directories.
    pub tops: &'a BTreeSet<PathBuf>,
    /// The backup that gives way. No user could know its id in time to put such a name in it.
    pub backup: BackupId,
    /// Where its files have gone instead.
    pub displaced: &'a RefCell<Vec<PathBuf>>,
}

impl Taken<'_> {
    pub fn make_room(&self, index: &Index<'_>, listing: &mut Listing) {
        let holds_files = |inode| match attributes(index, inode) {
            Ok(Some(found)) => found.size > 0,
            // The restore of the directory will meet the same failure, and report it.
            _ => true,
        };
        let leads_to_top = |path: &PathBuf| {
            self.tops.range::<PathBuf, _>(path..).next().is_some_and(|top| top.starts_with(path))
        };
        let directories = listing.directories.iter_mut();
        let directories =
            directories.filter(|(inode, path)| self.tops.contains(path) && holds_files(*inode));
        let files = listing.files.iter_mut().filter(|(_, path)| leads_to_top(path));
        let mut displaced = self.displaced.borrow_mut();
        let mut named = Vec::new();
        for (inode, path) in directories.chain(files) {
            // A repeated restore must choose the same name, even if it displaces more.
            let further_links = match named.iter().filter(|it| *it == inode).count() {
                0 => String::new(),
                count => format!("-{count}"),
            };
            named.push(*inode);
            path.set_file_name(format!("{DISPLACED}{}-{}{further_links}", self.backup, inode.0));
            displaced.push(path.clone());
        }
    }
}

/// What one walk of a standby's volume does. No name goes until every file has come, since any download may fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pass {
    Adding,
    Removing,
    Both,
}

pub struct Tree<'a> {
    index: &'a Index<'a>,
    target: &'a Target,
    files: Files<'a>,
    /// Decides what it means that another volume was mounted on a directory.
    mount_point: &'a dyn Fn(&Path) -> Result<()>,
    taken: Option<Taken<'a>>,
    /// The path that the target stands for, if the tree must be whole, and the restore's backups.
    whole_path: Option<(PathBuf, &'a Choice)>,
    omits_leftovers: bool,
    is_in_standby: bool,
    pass: Pass,
    /// The listing's directory and the volumes' tops, if an exact restore is to leave nothing else there.
    alone: Option<(&'a Path, &'a BTreeSet<PathBuf>)>,
    waiting_files: Vec<Link>,
    /// Directories get their attributes once all that they hold exists, and in groups that come
    /// after the groups below them.
    waiting_directories: Vec<Vec<(Link, Attributes)>>,
    waiting: usize,
}

impl<'a> Tree<'a> {
    pub fn new(
        index: &'a Index<'a>,
        target: &'a Target,
        progress: &'a Progress,
        mount_point: &'a dyn Fn(&Path) -> Result<()>,
    ) -> Self {
        let files = Files::new(index, target, progress);
        let (taken, waiting_files, waiting_directories, waiting) = Default::default();
        Self {
            index,
            target,
            files,
            mount_point,
            taken,
            whole_path: None,
            omits_leftovers: false,
            is_in_standby: false,
            pass: Pass::Both,
            alone: None,
            waiting_files,
            waiting_directories,
            waiting,
        }
    }

    pub const fn beside(mut self, taken: Taken<'a>) -> Self {
        self.taken = Some(taken);
        self
    }

    /// Leaves out what earlier restores had made for themselves. A marker counts wherever it lies.
    pub const fn without_leftovers(mut self) -> Self {
        self.omits_leftovers = true;
        self
    }

    /// Has the restore fail for a directory below `path` that was half restored when it was backed up,
    /// and finish the earlier restores there that `choice` covers.
    pub fn standing_for(self, path: PathBuf, choice: &'a Choice) -> Self {
        Self { whole_path: Some((path, choice)), ..self }
    }

    /// Has an exact restore set aside all other names at or below `dir`, except in these volumes.
    pub const fn alone_in(mut self, dir: &'a Path, volumes: &'a BTreeSet<PathBuf>) -> Self {
        self.alone = Some((dir, volumes));
        self
    }

    /// Leaves out lock files, and does not enter the volumes of [`Self::alone_in`]. It also leaves out the directories
    /// that are too deep, which any user can make, and notes a doubt in the target.
    pub const fn in_standby(mut self, pass: Pass) -> Self {
        (self.is_in_standby, self.pass) = (true, pass);
        self
    }

    /// Restores all that a listing names. Its own directory exists, and is left to the caller.
    pub fn restore(mut self, mut listing: Listing) -> Result<()> {
        self.adapt(&mut listing);
        self.alone
            .filter(|_| self.pass != Pass::Adding)
            .map_or(Ok(()), |(dir, volumes)| listing.set_aside_others(self.target, dir, volumes))?;
        self.waiting_files = listing.files;
        self.descend(listing.directories)?;
        self.flush()
    }

    /// Leaves a listing with the names that its directory is to have.
    fn adapt(&self, listing: &mut Listing) {
        self.taken.inspect(|it| it.make_room(self.index, listing));
        if self.is_in_standby {
            listing
                .files
                .retain(|it| !it.1.file_name().is_some_and(|it| self.target.is_lock_file(it)));
        }
    }

    fn descend(&mut self, mut directories: Vec<Link>) -> Result<()> {
        if let Some((_, volumes)) = self.alone.filter(|_| self.is_in_standby) {
            if directories.iter().any(|(_, path)| is_too_deep(path)) {
                self.target.note_doubt(Path::new(""));
            }
            directories.retain(|(_, path)| !volumes.contains(path) && !is_too_deep(path));
        }
        directories.sort_unstable_by_key(|&(inode, _)| inode);
        for group in directories.chunks(DIRECTORIES_AT_ONCE) {
            let (index, target) = (self.index, self.target);
            let whole_path = self.whole_path.as_ref();
            let enter = |directory @ (_, path): &Link| {
                if is_too_deep(path) {
                    let start: PathBuf = path.iter().take(4).chain(["...".as_ref()]).collect();
                    return Err(target.error(&start)(io::Error::other(format!(
                        "the path has over {DEPTH_MAX} names or {PATH_BYTES_MAX} bytes. Restore that \
                         part by itself, by a path that leads further down"
                    ))));
                }
                let mut listing = list(index, directory)?;
                listing.expect_whole(target, path)?;
                if let Some((whole, _)) = whole_path {
                    target
                        .or_skip(path, listing.expect_finished(index, target, &whole.join(path)))?;
                }
                let is_new = target.make_directory(path)?;
                if !is_new && let Some(kept) = listing.attributes.filter(|it| !it.is_mount_point())
                {
                    target.restrict(path, &kept)?;
                    if let Some((whole, choice)) = whole_path {
                        marker::take_over(target, path, &whole.join(path), choice)?;
                    }
                }
                Ok((listing, is_new))
            };
            let mut listings = parallel::map(group, |it| target.or_skip(&it.1, enter(it)))?;
            for (listing, _) in listings.iter_mut().flatten() {
                self.adapt(listing);
            }
            if let Some((_, volumes)) =
                self.alone.filter(|_| target.exact.is_some() && self.pass != Pass::Adding)
            {
                parallel::map(group.iter().zip(&listings), |((_, path), listing)| match listing {
                    Some((listing, false)) if !volumes.contains(path) => {
                        listing.set_aside_others(target, path, volumes)
                    }
                    _ => Ok(()),
                })?;
            }
            let (mut below, mut made) = (Vec::new(), Vec::new());
            for (link @ (_, path), listing) in group.iter().zip(listings) {
                let Some((listing, _)) = listing else { continue };
                match listing.attributes {
                    Some(attributes) if attributes.is_mount_point() => (self.mount_point)(path)?,
                    attributes => made.extend(attributes.map(|it| (link.clone(), it))),
                }
                self.waiting += 1 + listing.files.len();
                self.waiting_files.extend(listing.files);
                below.extend(listing.directories);
            }
            self.descend(below)?;
            self.waiting_directories.push(made);
            if self.waiting >= WAITING_MAX {
                self.flush()?;
            }
        }
        Ok(())
    }

    fn flush(&mut self) -> Result<()> {
        let (index, target) = (self.index, self.target);
        if self.omits_leftovers {
            self.waiting_files.retain(|it| !it.1.file_name().is_some_and(marker::is_restores_own));
        }
        if self.pass == Pass::Removing {
            self.waiting_files.clear();
        }
        self.files.restore(mem::take(&mut self.waiting_files))?;
        for group in self.waiting_directories.drain(..) {
            parallel::map(group, |((inode, path), kept)| {
                let xattrs = download_xattrs(index, inode, &kept);
                let finished = xattrs.and_then(|it| target.finish_directory(&path, &kept, &it));
                target.or_skip(&path, finished)
            })?;
        }
        self.waiting = 0;
        Ok(())
    }
}
