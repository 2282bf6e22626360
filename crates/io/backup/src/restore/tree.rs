//! Walks one backup's directories, and restores what they hold.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{io, mem};

use emberfs_types::{InodeId, Name};

use super::contents::download_xattrs;
use super::files::{Files, Link};
use super::target::Target;
use crate::index::{Attributes, Index, Part, Value};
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
        target.or_skip(path, outcome).map(drop)
    }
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

pub struct Tree<'a> {
    index: &'a Index<'a>,
    target: &'a Target,
    files: Files<'a>,
    /// Decides what it means that another volume was mounted on a directory.
    mount_point: &'a dyn Fn(&Path) -> Result<()>,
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
        let (waiting_files, waiting_directories, waiting) = Default::default();
        Self { index, target, files, mount_point, waiting_files, waiting_directories, waiting }
    }

    /// Restores all that a listing names. Its own directory exists, and is left to the caller.
    pub fn restore(mut self, listing: Listing) -> Result<()> {
        self.waiting_files = listing.files;
        self.descend(listing.directories)?;
        self.flush()
    }

    fn descend(&mut self, mut directories: Vec<Link>) -> Result<()> {
        directories.sort_unstable_by_key(|&(inode, _)| inode);
        for group in directories.chunks(DIRECTORIES_AT_ONCE) {
            let (index, target) = (self.index, self.target);
            let enter = |directory @ (_, path): &Link| {
                if path.as_os_str().len() > PATH_BYTES_MAX || path.iter().count() > DEPTH_MAX {
                    let start: PathBuf = path.iter().take(4).chain(["...".as_ref()]).collect();
                    return Err(target.error(&start)(io::Error::other(format!(
                        "the path has over {DEPTH_MAX} names or {PATH_BYTES_MAX} bytes. Restore that \
                         part by itself, by a path that leads further down"
                    ))));
                }
                let listing = list(index, directory)?;
                listing.expect_whole(target, path)?;
                target.make_directory(path).map(|()| listing)
            };
            let listings = parallel::map(group, |it| target.or_skip(&it.1, enter(it)))?;
            let (mut below, mut made) = (Vec::new(), Vec::new());
            for (link @ (_, path), listing) in group.iter().zip(listings) {
                let Some(listing) = listing else { continue };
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
