//! Walks one backup's directories, and restores what they hold.

use std::ffi::OsStr;
use std::mem;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use emberfs_types::Name;

use super::contents::download_xattrs;
use super::files::{Files, Link};
use super::target::Target;
use crate::index::{Attributes, Index, Part, Value};
use crate::{Progress, Result, parallel};

/// How many directories are listed side by side.
const DIRECTORIES_AT_ONCE: usize = 1024;
/// How many names wait before their files are restored. The more there are, the more of them are
/// neighbours in a pack. This many take about 100 MB.
const WAITING_MAX: usize = 1 << 19;

/// What a directory holds.
#[derive(Default)]
pub struct Listing {
    pub attributes: Option<Attributes>,
    pub directories: Vec<Link>,
    pub files: Vec<Link>,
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
            _ => {}
        }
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
            let listings = parallel::map(group, |directory| {
                target.make_directory(&directory.1)?;
                list(index, directory)
            })?;
            let (mut below, mut made) = (Vec::new(), Vec::new());
            for (link @ (_, path), listing) in group.iter().zip(listings) {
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
                target.finish_directory(&path, &kept, &download_xattrs(index, inode, &kept)?)
            })?;
        }
        self.waiting = 0;
        Ok(())
    }
}
